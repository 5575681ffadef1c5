//! Messages over TLS, each a 32-bit length and then its postcard encoding. Only `wait` blocks.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use driftline_pki::{certifies, server_name};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::clock::{Nanos, now};
use crate::process::{decode, encode};

/// The harness and the agents all show a certificate for this name.
pub const CERTIFICATE_NAME: &str = "bench";
const MESSAGE_BYTES_MAX: usize = 64 << 20;

pub struct Wire {
    socket: TcpStream,
    tls: Connection,
    received: Vec<u8>,
    parsed: usize,
}

impl Wire {
    /// What is sent waits for the connection and the handshake.
    pub fn connect(address: SocketAddr, config: &Arc<ClientConfig>) -> io::Result<Self> {
        let name = server_name(CERTIFICATE_NAME).map_err(io::Error::other)?;
        let tls = ClientConnection::new(Arc::clone(config), name).map_err(io::Error::other)?;
        Self::new(mio::net::TcpStream::connect(address)?.into(), tls.into())
    }

    pub fn accept(socket: TcpStream, config: &Arc<ServerConfig>) -> io::Result<Self> {
        let tls = ServerConnection::new(Arc::clone(config)).map_err(io::Error::other)?;
        Self::new(socket, tls.into())
    }

    fn new(socket: TcpStream, mut tls: Connection) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        tls.set_buffer_limit(None);
        Ok(Self { socket, tls, received: Vec::new(), parsed: 0 })
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Queues `message` for the next `flush`.
    pub fn send(&mut self, message: &impl Serialize) {
        let body = encode(message);
        let framed = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
        self.tls.writer().write_all(&framed).expect("the buffer has no limit");
    }

    /// Writes as much as the socket takes, and returns whether that was everything.
    pub fn flush(&mut self) -> io::Result<bool> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
        }
        Ok(true)
    }

    /// `None` means that the socket is drained.
    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        loop {
            if let Some(message) = self.parse()? {
                return Ok(Some(message));
            }
            match self.tls.read_tls(&mut self.socket) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                result => result?,
            };
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            self.received.drain(..std::mem::take(&mut self.parsed));
            let held = self.received.len();
            self.received.resize(held + state.plaintext_bytes_to_read(), 0);
            self.tls.reader().read_exact(&mut self.received[held..])?;
        }
    }

    /// Flushes, and waits for the next message until `deadline`.
    pub fn receive_by<T: DeserializeOwned>(&mut self, deadline: Nanos) -> io::Result<Option<T>> {
        loop {
            let message = self.receive()?;
            self.flush()?;
            let left = deadline.saturating_sub(now());
            if message.is_some() || left == 0 {
                return Ok(message);
            }
            self.wait(None, left)?;
        }
    }

    /// Waits until there may be something to do for this wire, or to read from `other`.
    pub fn wait(&self, other: Option<BorrowedFd>, most: Nanos) -> io::Result<()> {
        let mut flags = PollFlags::IN;
        flags.set(PollFlags::OUT, self.tls.wants_write());
        let others = other.map(|other| PollFd::from_borrowed_fd(other, PollFlags::IN));
        let own = PollFd::from_borrowed_fd(self.socket.as_fd(), flags);
        wait_for(&mut others.into_iter().chain([own]).collect::<Vec<_>>(), most)
    }

    fn parse<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some((header, rest)) = self.received[self.parsed..].split_first_chunk() else {
            return Ok(None);
        };
        let certificate = self.tls.peer_certificates().and_then(<[_]>::first);
        let length = u32::from_le_bytes(*header) as usize;
        if self.parsed == 0 && !certificate.is_some_and(|it| certifies(it, CERTIFICATE_NAME)) {
            return Err(io::Error::other(format!(
                "its certificate is not for `{CERTIFICATE_NAME}`"
            )));
        } else if length > MESSAGE_BYTES_MAX {
            return Err(io::Error::other(format!("a message of {length} bytes is too long")));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        self.parsed += header.len() + length;
        decode(body).map(Some).map_err(io::Error::other)
    }
}

pub fn wait_for(sockets: &mut [PollFd], most: Nanos) -> io::Result<()> {
    match poll(sockets, Timespec::try_from(Duration::from_nanos(most)).ok().as_ref()) {
        Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
