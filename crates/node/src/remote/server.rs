//! The node's side: issuing passes, and a thread for each caller.
//!
//! Callers that have yet to show a pass are bounded here. The others count against their users' quotas,
//! since a thread ends when the daemon closes its Unix socket.

use std::io;
use std::net::{IpAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;

use driftline_arbiter::complain;
use driftline_pki::{Credentials, Error, IssuedPass, PublicKey, Trust};
use mio::Waker;
use rustls::{ServerConfig, ServerConnection};
use tracing::debug;

use super::{Api, Claim, Greeting, Timed, receive, send, splice};
use crate::Identity;
use crate::users::Owner;

const PENDING_MAX: usize = 256;
const PENDING_OF_AN_ADDRESS_MAX: usize = 32;

pub(crate) struct Server {
    credentials: Credentials,
    config: Arc<ServerConfig>,
    shared: Arc<Shared>,
    /// The address of each caller that the daemon has not yet admitted.
    pending: Vec<Weak<IpAddr>>,
}

struct Shared {
    trust: Mutex<Trust>,
    callers: Mutex<Vec<Caller>>,
    waker: Arc<Waker>,
}

/// A command that has shown a good pass.
pub(crate) struct Caller {
    pub api: Api,
    pub socket: UnixStream,
    pub claim: Owner,
    _pending: Arc<IpAddr>,
}

impl Server {
    pub fn new(credentials: &Credentials, waker: Arc<Waker>) -> Result<Self, Error> {
        let shared =
            Shared { trust: credentials.trust()?.into(), callers: Mutex::default(), waker };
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

    /// Connections whose passes came from a node that is no longer trusted end within a second.
    pub fn set_trust(&self, trust: &Trust) {
        *lock(&self.shared.trust) = trust.clone();
    }

    pub fn issue(&self, us: &Identity, user: &Owner, key: PublicKey) -> Result<IssuedPass, Error> {
        let claim = Claim { user: user.clone(), from: us.address.ip() };
        let claim = driftline_codec::encode_in_both(&claim).expect("a claim can be encoded");
        self.credentials.issue_pass(&us.name, key, claim, &self.shared.trust())
    }

    /// One for which there is no room is dropped, and calls again.
    pub fn accept(&mut self, socket: TcpStream) -> io::Result<()> {
        let from = Arc::new(socket.peer_addr()?.ip());
        self.pending.retain(|it| it.strong_count() > 0);
        let neighbours = self.pending.iter().filter(|it| it.upgrade().as_ref() == Some(&from));
        if self.pending.len() >= PENDING_MAX || neighbours.count() >= PENDING_OF_AN_ADDRESS_MAX {
            return Err(io::Error::other("too many commands are calling"));
        }
        self.pending.push(Arc::downgrade(&from));
        let (shared, config) = (self.shared.clone(), self.config.clone());
        let serve = move || {
            let address = *from;
            let (Ok(why) | Err(why)) = shared.serve(socket, config, from);
            debug!("the connection of a command at {address} has ended: {why}");
        };
        thread::Builder::new().name("remote".into()).spawn(serve).map(drop)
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
        from: Arc<IpAddr>,
    ) -> io::Result<io::Error> {
        let mut socket = Timed::for_greeting(&far)?;
        let mut mark = [0];
        io::Read::read_exact(&mut socket, &mut mark)?;
        let mut tls = ServerConnection::new(config).map_err(io::Error::other)?;
        let mut stream = rustls::Stream::new(&mut tls, &mut socket);
        let checked = receive(&mut stream).map_err(|it| it.to_string()).and_then(|greeting| {
            let claim = self.check(&greeting, stream.conn, *from).map_err(|why| {
                complain!("refused the pass of a command at {from}: {why}");
                format!("the pass was refused: {why}")
            })?;
            Ok((greeting, claim))
        });
        send(&mut stream, &checked.as_ref().map(|_| ()))?;
        let (Greeting { api, pass, .. }, claim) = checked.map_err(io::Error::other)?;

        let (near, socket) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        lock(&self.callers).push(Caller { api, socket, claim, _pending: from });
        self.waker.wake()?;
        Ok(splice::run(tls.into(), far, near, || pass.is_issuer_trusted(&self.trust())))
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

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
