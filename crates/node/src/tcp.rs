//! Non-blocking TCP, as links and doors both use it.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, Type};

use crate::sys;

/// The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: i32 = 8192;

pub fn socket(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)
}

/// For a connection between nodes. A path may drop larger packets in silence, and the kernel would repeat
/// them for ever. The limit holds for both directions.
pub fn socket_for_any_path(address: SocketAddr) -> io::Result<Socket> {
    const PACKET_BYTES_MAX: u32 = 1_024;
    let socket = socket(address)?;
    socket.set_tcp_mss(PACKET_BYTES_MAX - if address.is_ipv4() { 40 } else { 60 })?;
    Ok(socket)
}

/// Begins a connection from that address of this machine's.
pub fn connect(socket: Socket, from: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    sys::defer_port_choice(&socket)?;
    socket.bind(&SocketAddr::new(from, 0).into())?;
    match socket.connect(&to.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = socket(address)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// The kernel keeps these ports for root, and the node may be root.
pub fn is_privileged(port: u16) -> bool {
    (1..1024).contains(&port)
}

/// Whether a connection that was begun has been made.
pub fn is_connected(stream: &TcpStream) -> io::Result<bool> {
    if let Some(error) = stream.take_error()? {
        return Err(error);
    }
    match stream.peer_addr() {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == ErrorKind::NotConnected => Ok(false),
        Err(error) => Err(error),
    }
}

/// Decides whether closing the socket, even by dying, resets the connection.
pub fn set_reset_on_close(socket: &impl AsFd, reset: bool) -> io::Result<()> {
    SockRef::from(socket).set_linger(reset.then_some(Duration::ZERO))
}

/// Writes so that the next write does not join this one's buffer. The kernel looks at
/// `TCP_NOTSENT_LOWAT` only when it starts a buffer, and would let each grow to 64 KiB.
pub fn write_apart(socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    SockRef::from(socket).send_with_flags(bytes, libc::MSG_EOR | libc::MSG_NOSIGNAL)
}

/// `None` if the operation would have had to wait.
pub fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        other => other.map(Some),
    }
}
