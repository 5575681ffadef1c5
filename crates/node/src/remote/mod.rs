//! Connections that a command makes by itself to the node of another machine.
//!
//! A tunnel ends with the node that it starts from, so a command that must outlast its own node asks
//! that for a pass, and shows it to others over TLS. To them it is the same user as through a tunnel.
//! At each end a thread joins the connection to a Unix socket, so neither the client library nor the
//! daemon's loop knows of the network.

mod dialler;
mod server;
mod splice;

use std::io::{self, Read, Write};
use std::net::{IpAddr, TcpStream};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use driftline_codec::Version;
use driftline_pki::Pass;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::dialler::Dialler;
pub(crate) use self::server::{Caller, Server};
use crate::users::Owner;

/// The first byte, by which a node tells such a connection from the others at its port.
pub(crate) const MARK: u8 = 0xD9;
const GREETING_TIME_MAX: Duration = Duration::from_secs(3);
const GREETING_BYTES_MAX: usize = 64 << 10;
const WELCOME_BYTES_MAX: usize = 16 << 20;

/// Which of a node's two sockets a connection stands for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Api {
    Control,
    Client,
}

/// What a pass says of its holder.
#[derive(Serialize, Deserialize)]
struct Claim {
    user: Owner,
    /// The issuer's address. A pass is of no use on another machine.
    from: IpAddr,
}

/// The caller's first message. The answer is a `Result<Revoked, String>`.
#[derive(Serialize, Deserialize)]
struct Greeting {
    api: Api,
    pass: Pass,
    proof: Vec<u8>,
}

/// A socket whose reads and writes all end by one deadline, however slowly the other end trickles.
struct Timed<'a>(&'a TcpStream, Instant);

impl<'a> Timed<'a> {
    fn for_greeting(socket: &'a TcpStream) -> io::Result<Self> {
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        Ok(Self(socket, Instant::now() + GREETING_TIME_MAX))
    }

    fn time_left(&self) -> io::Result<Duration> {
        self.1.checked_duration_since(Instant::now()).ok_or(io::ErrorKind::TimedOut.into())
    }
}

impl Read for Timed<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.set_read_timeout(Some(self.time_left()?))?;
        self.0.read(buffer)
    }
}

impl Write for Timed<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.0.set_write_timeout(Some(self.time_left()?))?;
        self.0.write(data)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The sender's newest version, a length, and the message.
fn send(to: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let body = driftline_codec::encode_in_both(message)?;
    let header = [Version::newest().into(), body.len() as u32].map(u32::to_le_bytes);
    to.write_all(&[header.as_flattened(), &body].concat())?;
    to.flush()
}

fn receive<T: DeserializeOwned>(from: &mut impl Read, bytes_max: usize) -> io::Result<T> {
    let mut header = [[0; 4]; 2];
    from.read_exact(header.as_flattened_mut())?;
    let [theirs, length] = header.map(u32::from_le_bytes);
    Version::shared_with(theirs)?;
    if length as usize > bytes_max {
        return Err(io::Error::other("its greeting is too long"));
    }
    let mut body = vec![0; length as usize];
    from.read_exact(&mut body)?;
    driftline_codec::decode(&body).map_err(io::Error::other)
}
