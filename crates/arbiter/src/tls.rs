//! Opening and accepting the arbiter's connections, with a certificate on both sides.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use driftline_codec::Version;
use driftline_pki::Credentials;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsStream;

use crate::background::set_server_priority;
use crate::channel::{Channel, REPLY_BYTES_MAX, REQUEST_BYTES_MAX};
use crate::keys::Keys;
use crate::wire::Hello;
use crate::{CERTIFICATE_NAME, Error, Ration, complain};

const PROTOCOL: &[u8] = b"driftline-arbiter";
pub const HELLO_PATIENCE: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// A whole cluster may dial at once.
const BACKLOG: u32 = 4096;
/// A caller must have said hello by the time that so many more have come.
const CALLERS_MAX: usize = BACKLOG as usize;
/// After a whole cluster's worth, more than one caller in this long is a flood. Anyone can call, and
/// their handshakes would starve a node on the same machine, so the server then gives its priority up.
const CALLER_GAP: Duration = Duration::from_millis(1);
/// It takes it back this long after the flood.
const FLOOD_MEMORY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Dialer {
    pub keys: Keys,
    arbiter: ServerName<'static>,
    source: Option<IpAddr>,
}

impl Dialer {
    /// Connections come from `source`, so that they share the fate of the host that has it.
    pub fn new(credentials: &Credentials, source: Option<IpAddr>) -> Result<Self, Error> {
        Self::with(Keys::new(credentials, PROTOCOL)?, source)
    }

    pub fn with(keys: Keys, source: Option<IpAddr>) -> Result<Self, Error> {
        Ok(Self { keys, arbiter: driftline_pki::server_name(CERTIFICATE_NAME)?, source })
    }

    pub async fn dial(&self, address: SocketAddr) -> io::Result<Channel> {
        let socket = socket_for(address)?;
        if let Some(source) = self.source.filter(|source| source.is_ipv4() == address.is_ipv4()) {
            socket.bind((source, 0).into())?;
        }
        let stream = socket.connect(address).await?;
        stream.set_nodelay(true)?;
        let standing = self.keys.standing();
        let stream = self.keys.connector().connect(self.arbiter.clone(), stream).await?;
        Channel::new(compare_versions(stream.into()).await?, standing, REPLY_BYTES_MAX)
    }
}

pub struct Listener {
    socket: TcpListener,
    pub keys: Keys,
    pub address: SocketAddr,
}

impl Listener {
    /// Must be called within a runtime.
    pub fn bind(address: SocketAddr, credentials: &Credentials) -> Result<Self, Error> {
        require_name(credentials, CERTIFICATE_NAME)?;
        let keys = Keys::new(credentials, PROTOCOL)?;
        let listen = || {
            let socket = socket_for(address)?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            Ok((socket.local_addr()?, socket.listen(BACKLOG)?))
        };
        let (address, socket) = listen().map_err(|source| Error::Listen { address, source })?;
        Ok(Self { socket, keys, address })
    }

    /// Runs `handle` in a task of its own for each caller who says hello. Never returns.
    pub async fn serve<H, F>(self, handle: H)
    where
        H: FnOnce(Channel, Hello) -> F + Clone + Send + 'static,
        F: Future<Output = io::Result<()>> + Send,
    {
        let mut porch = VecDeque::new();
        let (callers, mut flooded_until) = (Ration::new(BACKLOG, CALLER_GAP), None);
        loop {
            let accepted = match flooded_until {
                Some(end) => timeout_at(end, self.socket.accept()).await.ok(),
                None => Some(self.socket.accept().await),
            };
            let Some(accepted) = accepted else {
                flooded_until = None;
                set_server_priority(true);
                continue;
            };
            let (stream, caller) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    complain!(%error, "the arbiter cannot accept a connection");
                    sleep(ACCEPT_RETRY).await;
                    continue;
                }
            };
            if !callers.allows_one()
                && flooded_until.replace(Instant::now() + FLOOD_MEMORY).is_none()
            {
                set_server_priority(false);
            }
            // Making room, where refusing would let idle connections lock the real ones out.
            let (place, evicted) = oneshot::channel::<()>();
            porch.push_front(place);
            porch.truncate(CALLERS_MAX);
            let (keys, handle) = (self.keys.clone(), handle.clone());
            tokio::spawn(async move {
                let outcome = async {
                    let (channel, hello) = tokio::select! {
                        greeted = timeout(HELLO_PATIENCE, greet(&keys, stream)) => greeted??,
                        _ = evicted => return Err(ErrorKind::TimedOut.into()),
                    };
                    tokio::select! {
                        biased;
                        error = channel.standing.clone().until_lost() => Err(error),
                        outcome = handle(channel, hello) => outcome,
                    }
                };
                match outcome.await {
                    Err(error) if is_misconduct(&error) => {
                        complain!(%caller, %error, "the arbiter turned a caller away");
                    }
                    outcome => tracing::trace!(%caller, ?outcome, "a connection ended"),
                }
            });
        }
    }
}

pub fn require_name(credentials: &Credentials, name: &str) -> Result<(), Error> {
    credentials.check()?;
    credentials.is_for(name)?.then_some(()).ok_or_else(|| Error::WrongCertificate(name.to_owned()))
}

async fn greet(keys: &Keys, stream: TcpStream) -> io::Result<(Channel, Hello)> {
    let (standing, acceptor) = (keys.standing(), keys.acceptor()?);
    stream.set_nodelay(true)?;
    let stream = compare_versions(acceptor.accept(stream).await?.into()).await?;
    let mut channel = Channel::new(stream, standing, REQUEST_BYTES_MAX)?;
    let hello = channel.receive().await?;
    Ok((channel, hello))
}

/// Both sides start with their newest version, which is all that distant releases need agree on.
async fn compare_versions(mut stream: TlsStream<TcpStream>) -> io::Result<TlsStream<TcpStream>> {
    stream.write_u32(Version::newest().into()).await?;
    stream.flush().await?;
    Version::shared_with(stream.read_u32().await?)?;
    Ok(stream)
}

fn is_misconduct(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::PermissionDenied)
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}
