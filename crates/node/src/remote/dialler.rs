//! The command's side.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use driftline_pki::{HolderKey, IssuedPass, is_reserved, server_name};
use rustls::{ClientConfig, ClientConnection};
use socket2::{Domain, Socket, Type};

use super::{Api, Claim, GREETING_TIME_MAX, Greeting, MARK, Timed, lock, receive, send, splice};
use crate::Identity;
use crate::control::{Client, Request, Response};

/// A pass and its key. It needs nothing more of the node that has issued it.
pub struct Dialler {
    key: HolderKey,
    papers: Mutex<Arc<Papers>>,
    /// The node of each connection that is open.
    called: Mutex<Vec<Weak<Identity>>>,
}

struct Papers {
    issued: IssuedPass,
    config: Arc<ClientConfig>,
    from: IpAddr,
}

impl Papers {
    fn ask(issuer: &mut Client, key: &HolderKey, timeout: Duration) -> io::Result<Arc<Self>> {
        let answer = issuer.call(Request::Pass(key.public_key()), timeout);
        let Response::Pass(issued) = answer.map_err(io::Error::other)? else {
            return Err(io::Error::other(issuer.unexpected()));
        };
        let claim: Claim = postcard::from_bytes(&issued.pass.claim).map_err(io::Error::other)?;
        let config = issued.client_config().map_err(io::Error::other)?.into();
        Ok(Self { issued: *issued, config, from: claim.from }.into())
    }
}

impl Dialler {
    /// `issuer` is a client of a node of this machine.
    pub fn new(issuer: &mut Client, timeout: Duration) -> io::Result<Self> {
        let key = HolderKey::generate().map_err(io::Error::other)?;
        let papers = Papers::ask(issuer, &key, timeout)?.into();
        Ok(Self { key, papers, called: Mutex::default() })
    }

    /// Gets a fresh pass, with what is revoked by now. If the issuer has a new certificate, the open
    /// connections go on under that.
    pub fn renew(&self, issuer: &mut Client, timeout: Duration) -> io::Result<()> {
        let new = Papers::ask(issuer, &self.key, timeout)?;
        let old = std::mem::replace(&mut *lock(&self.papers), new.clone());
        if !new.issued.pass.has_the_certificate_of(&old.issued.pass) {
            let called = Vec::from_iter(lock(&self.called).iter().filter_map(Weak::upgrade));
            // A silent node must not keep the others waiting.
            thread::scope(|scope| {
                called.iter().for_each(|node| _ = scope.spawn(|| self.control(node).ok()));
            });
        }
        Ok(())
    }

    /// Returns what stands for a connection to that node's socket for clients.
    pub fn client_socket(&self, node: &Identity) -> io::Result<UnixStream> {
        self.dial(node, Api::Client)
    }

    pub fn control(&self, node: &Identity) -> io::Result<Client> {
        let socket = self.dial(node, Api::Control)?;
        socket.set_nonblocking(true)?;
        Ok(Client::over(mio::net::UnixStream::from_std(socket), format!("node {}", node.name)))
    }

    fn dial(&self, node: &Identity, api: Api) -> io::Result<UnixStream> {
        let node = Arc::new(node.clone());
        lock(&self.called).retain(|it| it.strong_count() > 0);
        lock(&self.called).push(Arc::downgrade(&node));
        let papers = lock(&self.papers).clone();
        let socket = Socket::new(Domain::for_address(node.address), Type::STREAM, None)?;
        crate::sys::defer_port_choice(&socket)?;
        socket.bind(&SocketAddr::new(papers.from, 0).into())?;
        socket.connect_timeout(&node.address.into(), GREETING_TIME_MAX)?;
        socket.send(&[MARK])?;
        let far = TcpStream::from(socket);
        let tls = self.greet(&papers, &far, &node.name, api)?;
        let (near, theirs) = UnixStream::pair()?;
        thread::Builder::new().spawn(move || {
            splice::run(tls.into(), far, near, || true);
            drop(node);
        })?;
        Ok(theirs)
    }

    fn greet(
        &self,
        papers: &Papers,
        far: &TcpStream,
        name: &str,
        api: Api,
    ) -> io::Result<ClientConnection> {
        let server = server_name(name).map_err(io::Error::other)?;
        let mut tls =
            ClientConnection::new(papers.config.clone(), server).map_err(io::Error::other)?;
        let mut socket = Timed::for_greeting(far)?;
        tls.complete_io(&mut socket)?;
        // The arbiter writes the roster, and could list itself in it.
        if is_reserved(name)
            || papers.issued.revoked.covers(tls.peer_certificates().unwrap_or_default())
        {
            return Err(io::Error::other("its certificate is revoked, or is no node's"));
        }
        let proof = self.key.prove(&tls).map_err(io::Error::other)?;
        let mut stream = rustls::Stream::new(&mut tls, &mut socket);
        send(&mut stream, &Greeting { api, pass: papers.issued.pass.clone(), proof })?;
        receive::<Result<(), String>>(&mut stream)?.map_err(io::Error::other)?;
        Ok(tls)
    }
}
