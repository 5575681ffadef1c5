//! The node's side: issuing passes, and a thread for each caller.
//!
//! Callers that have yet to show a pass are bounded here. The others count against their users' quotas,
//! since a thread ends when the daemon closes its Unix socket.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Shutdown, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::thread;

use driftline_arbiter::complain;
use driftline_pki::{Credentials, Error, IssuedPass, Pass, PublicKey, Trust};
use mio::Waker;
use rustls::{ServerConfig, ServerConnection};
use tracing::debug;

use super::{Api, Claim, GREETING_BYTES_MAX, Greeting, Timed, lock, receive, send, splice};
use crate::Identity;
use crate::users::Owner;

const PENDING_MAX: usize = 256;

pub(crate) struct Server {
    credentials: Credentials,
    config: Arc<ServerConfig>,
    shared: Arc<Shared>,
    /// The callers that the daemon has not yet admitted, oldest first.
    pending: Vec<Weak<Pending>>,
}

struct Pending {
    from: IpAddr,
    socket: TcpStream,
    has_passed: AtomicBool,
}

struct Shared {
    trust: Mutex<Trust>,
    callers: Mutex<Vec<Caller>>,
    /// The latest that each connected command has shown. It stands for all that command's connections.
    passes: Mutex<Vec<Weak<Mutex<Pass>>>>,
    waker: Arc<Waker>,
}

/// A command that has shown a good pass.
pub(crate) struct Caller {
    pub api: Api,
    pub socket: UnixStream,
    pub claim: Owner,
    _pending: Arc<Pending>,
}

impl Server {
    pub fn new(credentials: &Credentials, waker: Arc<Waker>) -> Result<Self, Error> {
        let (callers, passes) = Default::default();
        let shared = Shared { trust: credentials.trust()?.into(), callers, passes, waker };
        Ok(Self {
            credentials: credentials.clone(),
            config: credentials.server_config_for_passes()?.into(),
            shared: shared.into(),
            pending: Vec::new(),
        })
    }

    pub fn reload(&mut self, credentials: &Credentials) -> Result<(), Error> {
        self.config = credentials.server_config_for_passes()?.into();
        self.credentials = credentials.clone();
        Ok(())
    }

    /// Connections whose passes came from a node that is no longer trusted stand still within a second.
    pub fn set_trust(&self, trust: &Trust) {
        *lock(&self.shared.trust) = trust.clone();
    }

    pub fn issue(&self, us: &Identity, user: &Owner, key: PublicKey) -> Result<IssuedPass, Error> {
        let claim = Claim { user: user.clone(), from: us.address.ip() };
        let claim = driftline_codec::encode_in_both(&claim).expect("a claim can be encoded");
        self.credentials.issue_pass(&us.name, key, claim, &self.shared.trust())
    }

    pub fn accept(&mut self, socket: TcpStream) -> io::Result<()> {
        let (address, has_passed) = (socket.peer_addr()?.ip(), AtomicBool::new(false));
        let from = Arc::new(Pending { from: address, socket: socket.try_clone()?, has_passed });
        self.pending.retain(|it| it.strong_count() > 0);
        if self.pending.len() >= PENDING_MAX {
            self.make_room().ok_or_else(|| io::Error::other("too many commands are calling"))?;
        }
        self.pending.push(Arc::downgrade(&from));
        let (shared, config) = (self.shared.clone(), self.config.clone());
        let serve = move || {
            let (Ok(why) | Err(why)) = shared.serve(socket, config, from);
            debug!("the connection of a command at {address} has ended: {why}");
        };
        thread::Builder::new().name("remote".into()).spawn(serve).map(drop)
    }

    /// A caller is known only by its address until it has shown its pass, so to refuse the newcomer would let one
    /// user's idle connections keep out all of a machine's. The most crowded address loses its oldest caller.
    fn make_room(&mut self) -> Option<()> {
        let callers = Vec::from_iter(self.pending.iter().filter_map(Weak::upgrade));
        let mut counts = HashMap::<_, isize>::new();
        callers.iter().for_each(|it| *counts.entry(it.from).or_default() += 1);
        let unknown = callers.iter().filter(|it| !it.has_passed.load(Ordering::Relaxed));
        let loser = unknown.min_by_key(|it| -counts[&it.from])?;
        self.pending.retain(|it| it.as_ptr() != Arc::as_ptr(loser));
        loser.socket.shutdown(Shutdown::Both).ok();
        Some(())
    }

    pub fn take_callers(&self) -> Vec<Caller> {
        std::mem::take(&mut lock(&self.shared.callers))
    }

    /// For one whose user has yet to be looked up.
    pub fn put_back(&self, caller: Caller) {
        lock(&self.shared.callers).push(caller);
    }
}

impl Shared {
    fn trust(&self) -> Trust {
        lock(&self.trust).clone()
    }

    /// Fails if the caller is not let in, and otherwise says how its connection has ended.
    fn serve(
        &self,
        far: TcpStream,
        config: Arc<ServerConfig>,
        pending: Arc<Pending>,
    ) -> io::Result<io::Error> {
        let from = pending.from;
        let mut socket = Timed::for_greeting(&far)?;
        let mut mark = [0];
        io::Read::read_exact(&mut socket, &mut mark)?;
        let mut tls = ServerConnection::new(config).map_err(io::Error::other)?;
        let mut stream = rustls::Stream::new(&mut tls, &mut socket);
        let checked = receive(&mut stream, GREETING_BYTES_MAX)
            .map_err(|it| it.to_string())
            .and_then(|greeting| {
                let claim = self.check(&greeting, stream.conn, from).map_err(|why| {
                    complain!("refused the pass of a command at {from}: {why}");
                    format!("the pass was refused: {why}")
                })?;
                pending.has_passed.store(true, Ordering::Relaxed);
                Ok((greeting, claim))
            });
        send(&mut stream, &checked.as_ref().map(|_| self.trust().revoked))?;
        let (Greeting { api, pass, .. }, claim) = checked.map_err(io::Error::other)?;
        let pass = self.keep(pass);

        let (near, socket) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        lock(&self.callers).push(Caller { api, socket, claim, _pending: pending });
        self.waker.wake()?;
        Ok(splice::run(tls.into(), far, near, || lock(&pass).is_issuer_trusted(&self.trust())))
    }

    fn keep(&self, pass: Pass) -> Arc<Mutex<Pass>> {
        let mut passes = lock(&self.passes);
        passes.retain(|it| it.strong_count() > 0);
        let mut all = passes.iter().filter_map(Weak::upgrade);
        if let Some(earlier) = all.find(|it| lock(it).says_the_same_as(&pass)) {
            *lock(&earlier) = pass;
            return earlier;
        }
        let pass = Arc::new(Mutex::new(pass));
        passes.push(Arc::downgrade(&pass));
        pass
    }

    fn check(
        &self,
        Greeting { pass, proof, .. }: &Greeting,
        tls: &ServerConnection,
        from: IpAddr,
    ) -> Result<Owner, &'static str> {
        pass.check(&self.trust(), tls, proof)?;
        let claim: Claim = driftline_codec::decode(&pass.claim).map_err(|_| "it is malformed")?;
        if claim.from != from {
            return Err("it was issued on another machine");
        }
        Ok(claim.user.claimed_by(&pass.issuer))
    }
}
