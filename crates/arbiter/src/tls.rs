//! Opening and accepting the arbiter's connections, with a certificate on both sides.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use driftline_core::PROTOCOL_VERSION;
use driftline_pki::Credentials;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::channel::{Channel, REPLY_BYTES_MAX, REQUEST_BYTES_MAX};
use crate::wire::Hello;
use crate::{CERTIFICATE_NAME, Error, Mismatch};

const PROTOCOL: &[u8] = b"driftline-arbiter";
const HELLO_PATIENCE: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// A whole cluster may dial at once.
const BACKLOG: u32 = 4096;

#[derive(Clone)]
pub struct Dialer {
    connector: TlsConnector,
    arbiter: ServerName<'static>,
    source: Option<IpAddr>,
}

impl Dialer {
    /// Connections come from `source`, so that they share the fate of the host that has it.
    pub fn new(credentials: &Credentials, source: Option<IpAddr>) -> Result<Self, Error> {
        let mut config = credentials.client_config()?;
        config.alpn_protocols = vec![PROTOCOL.to_vec()];
        let arbiter = driftline_pki::server_name(CERTIFICATE_NAME)?;
        Ok(Self { connector: Arc::new(config).into(), arbiter, source })
    }

    pub async fn dial(&self, address: SocketAddr) -> io::Result<Channel> {
        let socket = socket_for(address)?;
        if let Some(source) = self.source.filter(|source| source.is_ipv4() == address.is_ipv4()) {
            socket.bind((source, 0).into())?;
        }
        let stream = socket.connect(address).await?;
        stream.set_nodelay(true)?;
        let stream = self.connector.connect(self.arbiter.clone(), stream).await?;
        Ok(Channel::new(compare_versions(stream.into()).await?, REPLY_BYTES_MAX))
    }
}

pub struct Listener {
    socket: TcpListener,
    acceptor: TlsAcceptor,
    pub address: SocketAddr,
}

impl Listener {
    /// Must be called within a runtime.
    pub fn bind(address: SocketAddr, credentials: &Credentials) -> Result<Self, Error> {
        require_name(credentials, CERTIFICATE_NAME)?;
        let mut config = credentials.server_config()?;
        config.alpn_protocols = vec![PROTOCOL.to_vec()];
        let listen = || {
            let socket = socket_for(address)?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            Ok((socket.local_addr()?, socket.listen(BACKLOG)?))
        };
        let (address, socket) = listen().map_err(|source| Error::Listen { address, source })?;
        Ok(Self { socket, acceptor: Arc::new(config).into(), address })
    }

    /// Runs `handle` in a task of its own for each caller who says hello. Never returns.
    pub async fn serve<H, F>(self, handle: H)
    where
        H: FnOnce(Channel, Hello) -> F + Clone + Send + 'static,
        F: Future<Output = io::Result<()>> + Send,
    {
        loop {
            let (stream, caller) = match self.socket.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "the arbiter cannot accept a connection");
                    sleep(ACCEPT_RETRY).await;
                    continue;
                }
            };
            let (acceptor, handle) = (self.acceptor.clone(), handle.clone());
            tokio::spawn(async move {
                let outcome = async {
                    let (channel, hello) =
                        timeout(HELLO_PATIENCE, greet(acceptor, stream)).await??;
                    handle(channel, hello).await
                };
                match outcome.await {
                    Err(error) if is_misconduct(&error) => {
                        tracing::warn!(%caller, %error, "the arbiter turned a caller away");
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

async fn greet(acceptor: TlsAcceptor, stream: TcpStream) -> io::Result<(Channel, Hello)> {
    stream.set_nodelay(true)?;
    let stream = compare_versions(acceptor.accept(stream).await?.into()).await?;
    let mut channel = Channel::new(stream, REQUEST_BYTES_MAX);
    let hello = channel.receive().await?;
    Ok((channel, hello))
}

/// Both sides start with their version, which is all that different releases need agree on.
async fn compare_versions(mut stream: TlsStream<TcpStream>) -> io::Result<TlsStream<TcpStream>> {
    stream.write_u32(PROTOCOL_VERSION).await?;
    stream.flush().await?;
    match stream.read_u32().await? {
        PROTOCOL_VERSION => Ok(stream),
        theirs => Err(io::Error::new(ErrorKind::InvalidData, Mismatch { theirs })),
    }
}

fn is_misconduct(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::PermissionDenied)
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}
