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
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;

use crate::channel::{Channel, REPLY_BYTES_MAX, REQUEST_BYTES_MAX};
use crate::keys::Keys;
use crate::wire::Hello;
use crate::{CERTIFICATE_NAME, Error, complain};

const PROTOCOL: &[u8] = b"driftline-arbiter";
const HELLO_PATIENCE: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// A whole cluster may dial at once.
const BACKLOG: u32 = 4096;
/// A caller must have said hello by the time that so many more have come.
const CALLERS_MAX: usize = BACKLOG as usize;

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

    /// For a node or a command, which speaks whatever the member does.
    pub async fn dial(&self, address: SocketAddr) -> io::Result<Channel> {
        self.open(address, true).await
    }

    /// For a member. All read what each writes to the log, so each must know the others' versions.
    pub async fn dial_as_member(&self, address: SocketAddr) -> io::Result<Channel> {
        self.open(address, false).await
    }

    async fn open(&self, address: SocketAddr, follows: bool) -> io::Result<Channel> {
        let socket = socket_for(address)?;
        if let Some(source) = self.source.filter(|source| source.is_ipv4() == address.is_ipv4()) {
            socket.bind((source, 0).into())?;
        }
        let stream = socket.connect(address).await?;
        stream.set_nodelay(true)?;
        let standing = self.keys.standing();
        let mut stream = self.keys.connector().connect(self.arbiter.clone(), stream).await?.into();
        let theirs = read_version(&mut stream).await?;
        let mut channel = Channel::new(stream, standing, REPLY_BYTES_MAX)?;
        channel.version = follows.then_some(theirs);
        Ok(channel)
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
        let mut pending = VecDeque::new();
        loop {
            let (stream, caller) = match self.socket.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    complain!(%error, "the arbiter cannot accept a connection");
                    sleep(ACCEPT_RETRY).await;
                    continue;
                }
            };
            // Making room, where refusing would let idle connections lock the real ones out.
            let (place, evicted) = oneshot::channel::<()>();
            pending.push_front(place);
            pending.truncate(CALLERS_MAX);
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
    credentials.is_for(name)?.then_some(()).ok_or_else(|| Error::WrongCertificate(name.to_owned()))
}

async fn greet(keys: &Keys, stream: TcpStream) -> io::Result<(Channel, Hello)> {
    let (standing, acceptor) = (keys.standing(), keys.acceptor()?);
    stream.set_nodelay(true)?;
    let mut stream = TlsStream::from(acceptor.accept(stream).await?);
    stream.write_u32(Version::spoken().number().into()).await?;
    let mut channel = Channel::new(stream, standing, REQUEST_BYTES_MAX)?;
    let hello = channel.receive().await?;
    Ok((channel, hello))
}

/// A member starts with its version, which is all that different releases need agree on.
async fn read_version(stream: &mut TlsStream<TcpStream>) -> io::Result<Version> {
    let number = stream.read_u32().await?;
    Version::new(number).map_err(|mismatch| io::Error::new(ErrorKind::InvalidData, mismatch))
}

fn is_misconduct(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::PermissionDenied)
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}
