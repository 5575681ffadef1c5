//! The command's side.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use driftline_pki::{HolderKey, IssuedPass, is_reserved, server_name};
use rustls::{ClientConfig, ClientConnection};
use socket2::{Domain, Socket, Type};

use super::{Api, Claim, GREETING_TIME_MAX, Greeting, MARK, Timed, receive, send, splice};
use crate::Identity;
use crate::control::{Client, Request, Response};

/// A pass and its key. It needs nothing more of the node that has issued it.
pub struct Dialler {
    key: HolderKey,
    issued: IssuedPass,
    config: Arc<ClientConfig>,
    from: IpAddr,
}

impl Dialler {
    /// `issuer` is a client of a node of this machine.
    pub fn new(issuer: &mut Client, timeout: Duration) -> io::Result<Self> {
        let key = HolderKey::generate().map_err(io::Error::other)?;
        let answer = issuer.call(Request::Pass(key.public_key()), timeout);
        let Response::Pass(issued) = answer.map_err(io::Error::other)? else {
            return Err(io::Error::other(issuer.unexpected()));
        };
        let claim: Claim = driftline_codec::decode(&issued.pass.claim).map_err(io::Error::other)?;
        let config = issued.client_config().map_err(io::Error::other)?.into();
        Ok(Self { key, issued: *issued, config, from: claim.from })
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
        let socket = Socket::new(Domain::for_address(node.address), Type::STREAM, None)?;
        crate::sys::defer_port_choice(&socket)?;
        socket.bind(&SocketAddr::new(self.from, 0).into())?;
        socket.connect_timeout(&node.address.into(), GREETING_TIME_MAX)?;
        socket.send(&[MARK])?;
        let far = TcpStream::from(socket);
        let tls = self.greet(&far, &node.name, api)?;
        let (near, theirs) = UnixStream::pair()?;
        thread::Builder::new().spawn(move || splice::run(tls.into(), far, near, || true))?;
        Ok(theirs)
    }

    fn greet(&self, far: &TcpStream, name: &str, api: Api) -> io::Result<ClientConnection> {
        let server = server_name(name).map_err(io::Error::other)?;
        let mut tls =
            ClientConnection::new(self.config.clone(), server).map_err(io::Error::other)?;
        let mut socket = Timed::for_greeting(far)?;
        tls.complete_io(&mut socket)?;
        // The arbiter writes the roster, and could list itself in it.
        if is_reserved(name)
            || self.issued.revoked.covers(tls.peer_certificates().unwrap_or_default())
        {
            return Err(io::Error::other("its certificate is revoked, or is no node's"));
        }
        let proof = self.key.prove(&tls).map_err(io::Error::other)?;
        let mut stream = rustls::Stream::new(&mut tls, &mut socket);
        send(&mut stream, &Greeting { api, pass: self.issued.pass.clone(), proof })?;
        receive::<Result<(), String>>(&mut stream)?.map_err(io::Error::other)?;
        Ok(tls)
    }
}
