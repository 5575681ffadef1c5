//! The command's side.
//!
//! Its own node may have stopped, so every node that it calls tells it what is revoked. Before it gives a node its
//! streams it also asks a few others, since a stolen one would not tell of itself.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread;
use std::time::Duration;

use driftline_core::NodeId;
use driftline_pki::{HolderKey, IssuedPass, Revoked, is_reserved, server_name};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ClientConnection};
use socket2::{Domain, Socket, Type};

use super::{
    Api, Claim, GREETING_TIME_MAX, Greeting, MARK, Timed, WELCOME_BYTES_MAX, lock, receive, send,
    splice,
};
use crate::Identity;
use crate::control::{Client, Request, Response};

const WITNESSES: usize = 4;
const WITNESSES_TIME_MAX: Duration = Duration::from_secs(1);

/// A pass and its key. It needs nothing more of the node that has issued it.
#[derive(Clone)]
pub struct Dialler {
    key: Arc<HolderKey>,
    papers: Arc<Mutex<Arc<Papers>>>,
    /// The node of each connection that is open.
    called: Arc<Mutex<Vec<Weak<Identity>>>>,
    /// The latest certificate of each node that was called. It stands for all connections to that, through a rotation.
    shown: Arc<Mutex<HashMap<NodeId, Vec<CertificateDer<'static>>>>>,
    revoked: Arc<Mutex<Revoked>>,
    roster: Arc<Mutex<Vec<Identity>>>,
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
        let claim: Claim = driftline_codec::decode(&issued.pass.claim).map_err(io::Error::other)?;
        let config = issued.client_config().map_err(io::Error::other)?.into();
        Ok(Self { issued: *issued, config, from: claim.from }.into())
    }
}

impl Dialler {
    /// `issuer` is a client of a node of this machine.
    pub fn new(issuer: &mut Client, timeout: Duration) -> io::Result<Self> {
        let key = HolderKey::generate().map_err(io::Error::other)?;
        let papers = Papers::ask(issuer, &key, timeout)?;
        let revoked = Arc::new(papers.issued.revoked.clone().into());
        let (called, shown, roster) = Default::default();
        let dialler = Self {
            key: key.into(),
            papers: Arc::new(papers.into()),
            called,
            shown,
            revoked,
            roster,
        };
        dialler.learn_roster(issuer, timeout).map(|()| dialler)
    }

    pub fn learn_roster(&self, from: &mut Client, timeout: Duration) -> io::Result<()> {
        let answer = from.call(Request::Roster, timeout).map_err(io::Error::other)?;
        let Response::Roster(nodes) = answer else {
            return Err(io::Error::other(from.unexpected()));
        };
        *lock(&self.roster) = nodes;
        Ok(())
    }

    pub fn roster(&self) -> Vec<Identity> {
        lock(&self.roster).clone()
    }

    /// Gets a fresh pass, with what is revoked by now. If the issuer has a new certificate, the open
    /// connections go on under that.
    pub fn renew(&self, issuer: &mut Client, timeout: Duration) -> io::Result<()> {
        let new = Papers::ask(issuer, &self.key, timeout)?;
        lock(&self.revoked).add(&new.issued.revoked);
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
        self.ask_witnesses(node);
        self.dial(node, Api::Client)
    }

    pub fn control(&self, node: &Identity) -> io::Result<Client> {
        let socket = self.dial(node, Api::Control)?;
        socket.set_nonblocking(true)?;
        Ok(Client::over(mio::net::UnixStream::from_std(socket), format!("node {}", node.name)))
    }

    /// If none answers in time the command goes on, as does a node that has lost the arbiter.
    fn ask_witnesses(&self, about: &Identity) {
        let mut others = self.roster();
        others.retain(|it| it.name != about.name);
        others.sort_by_key(|it| (it.address.ip() == about.address.ip(), it.id.0 ^ about.id.0));
        let (asking, ended) = mpsc::channel::<()>();
        for witness in others.into_iter().take(WITNESSES) {
            let (dialler, asking) = (self.clone(), asking.clone());
            thread::Builder::new().spawn(move || drop((dialler.control(&witness), asking))).ok();
        }
        drop(asking);
        ended.recv_timeout(WITNESSES_TIME_MAX).ok();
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
        lock(&self.shown).insert(node.id, tls.peer_certificates().unwrap_or_default().to_vec());
        let dialler = self.clone();
        thread::Builder::new().spawn(move || {
            splice::run(tls.into(), far, near, || dialler.still_trusts(&node));
            drop(node);
        })?;
        Ok(theirs)
    }

    /// If its certificate is revoked, it may have a new one.
    fn still_trusts(&self, node: &Identity) -> bool {
        let is_revoked = lock(&self.revoked).covers(&lock(&self.shown)[&node.id]);
        !is_revoked || self.control(node).is_ok()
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
            || lock(&self.revoked).covers(tls.peer_certificates().unwrap_or_default())
        {
            return Err(io::Error::other("its certificate is revoked, or is no node's"));
        }
        let proof = self.key.prove(&tls).map_err(io::Error::other)?;
        let mut stream = rustls::Stream::new(&mut tls, &mut socket);
        send(&mut stream, &Greeting { api, pass: papers.issued.pass.clone(), proof })?;
        let welcome: Result<Revoked, String> = receive(&mut stream, WELCOME_BYTES_MAX)?;
        lock(&self.revoked).add(&welcome.map_err(io::Error::other)?);
        Ok(tls)
    }
}
