//! The calls on sockets that both halves of a stage need, and that `rustix` lacks.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::path::PathBuf;

pub(crate) use driftline_node::sys::is_at_mark;
use driftline_twin::trace::Thread;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt::{socket_domain, socket_type};
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketAddrAny, SocketType, getpeername, getsockname, recv,
    send,
};
use serde::{Deserialize, Serialize};

/// The kernel's numbers for the states of TCP.
pub(crate) mod state {
    pub const ESTABLISHED: u8 = 1;
    pub const SYN_SENT: u8 = 2;
    pub const SYN_RECEIVED: u8 = 3;
    pub const FIN_WAIT_1: u8 = 4;
    pub const FIN_WAIT_2: u8 = 5;
    pub const CLOSED: u8 = 7;
    pub const CLOSE_WAIT: u8 = 8;
    pub const LAST_ACK: u8 = 9;
    pub const LISTEN: u8 = 10;
    pub const CLOSING: u8 = 11;
}

/// Tells one end of an open TCP connection from all others, since the kernel lets no two in one network have the
/// same addresses. A socket whose connection has ended keeps its addresses, which a later one may have too. So it
/// has no `Ends`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ends {
    network: u64,
    local: SocketAddr,
    peer: SocketAddr,
}

impl Ends {
    pub fn of(socket: impl AsFd) -> Option<Self> {
        let canonical = |address: SocketAddrAny| {
            SocketAddr::try_from(address).ok().map(|it| (it.ip().to_canonical(), it.port()).into())
        };
        // This is the call that fails once the connection has ended.
        let peer = canonical(getpeername(&socket).ok()??)?;
        let local = canonical(getsockname(&socket).ok()?)?;
        (tcp_info(&socket).tcpi_state != 0).then(|| Self {
            network: network_of(&socket),
            local,
            peer,
        })
    }

    /// Its own and its peer's, if it is in the network of this other socket.
    pub fn addresses_beside(&self, other: impl AsFd) -> Option<[SocketAddr; 2]> {
        (network_of(&other) == self.network).then_some([self.local, self.peer])
    }

    /// Those of its peer, if that is in the same network.
    pub fn of_peer(socket: impl AsFd) -> Option<Self> {
        Self::of(socket).map(|it| Self { local: it.peer, peer: it.local, ..it })
    }
}

/// No other socket has it until the machine restarts, whereas the numbers of inodes come round again.
pub(crate) fn cookie(socket: impl AsFd) -> io::Result<u64> {
    long_number(socket, libc::SO_COOKIE)
}

pub(crate) fn network_of(socket: impl AsFd) -> u64 {
    long_number(socket, libc::SO_NETNS_COOKIE).unwrap_or_default()
}

pub(crate) fn is_unix(socket: impl AsFd) -> bool {
    socket_domain(socket) == Ok(AddressFamily::UNIX)
}

/// Whether nothing more can be sent on a Unix stream, by its own choice or its peer's.
pub(crate) fn refuses_bytes(socket: impl AsFd) -> bool {
    socket_type(&socket) == Ok(SocketType::STREAM)
        && send(socket, &[], SendFlags::DONTWAIT | SendFlags::NOSIGNAL) == Err(Errno::PIPE)
}

/// Whether a TCP socket reads no more by its own choice, and not by its peer's.
pub(super) fn has_shut_reading(socket: impl AsFd) -> bool {
    let awaits_fin = [state::ESTABLISHED, state::FIN_WAIT_1, state::FIN_WAIT_2];
    readiness(&socket).contains(PollFlags::RDHUP)
        && awaits_fin.contains(&tcp_info(socket).tcpi_state)
}

pub(super) fn check_has_not_failed(connection: impl AsFd) -> io::Result<()> {
    if readiness(connection).contains(PollFlags::ERR) {
        return Err(io::Error::other("one of its connections has just failed; try again"));
    }
    Ok(())
}

/// For the far end of a Unix stand-in: from now on it may have the supervisor's *seal* behind the program's
/// bytes. See `far_unix`. The option means nothing else to such a socket, and both halves of a stage see it.
pub(crate) fn expect_seal(far: impl AsFd) -> io::Result<()> {
    set_number(far, libc::SOL_SOCKET, libc::SO_PRIORITY, 1)
}

pub(crate) fn expects_seal(far: impl AsFd) -> bool {
    number(far, libc::SOL_SOCKET, libc::SO_PRIORITY).is_ok_and(|it| it == 1)
}

/// No program has a reason to send these bytes.
pub(crate) fn seal_of(far: impl AsFd) -> Vec<u8> {
    [b"\xd2\x1fsealed", &cookie(far).unwrap_or_default().to_ne_bytes()[..]].concat()
}

/// The size of the seal, if that is the next thing to be read from this far end.
pub(crate) fn seal_ahead(far: impl AsFd) -> Option<u64> {
    // On a socket for messages, a peek would take the error.
    let is_sound =
        socket_type(&far) == Ok(SocketType::STREAM) || !readiness(&far).contains(PollFlags::ERR);
    let (mut next, flags) = ([0; 32], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    let (size, _) = (is_sound && expects_seal(&far)).then(|| recv(&far, &mut next, flags))?.ok()?;
    let seal = seal_of(far);
    next[..size].starts_with(&seal).then_some(seal.len() as u64)
}

fn long_number(socket: impl AsFd, name: i32) -> io::Result<u64> {
    let value = option(socket, libc::SOL_SOCKET, name, size_of::<u64>())?;
    Ok(u64::from_ne_bytes(value.try_into().unwrap_or_default()))
}

/// Some options must be asked for with their exact size.
pub(crate) fn option(socket: impl AsFd, level: i32, name: i32, size: usize) -> io::Result<Vec<u8>> {
    let (mut value, mut size) = (vec![0_u8; size], size as libc::socklen_t);
    let socket = socket.as_fd().as_raw_fd();
    // SAFETY: the kernel writes at most `size` bytes.
    check(unsafe { libc::getsockopt(socket, level, name, value.as_mut_ptr().cast(), &mut size) })?;
    value.resize(size as usize, 0);
    Ok(value)
}

pub(crate) fn set_option(socket: impl AsFd, level: i32, name: i32, value: &[u8]) -> io::Result<()> {
    let (socket, size) = (socket.as_fd().as_raw_fd(), value.len() as libc::socklen_t);
    // SAFETY: the kernel reads `size` bytes.
    check(unsafe { libc::setsockopt(socket, level, name, value.as_ptr().cast(), size) })
}

pub(crate) fn number(socket: impl AsFd, level: i32, name: i32) -> io::Result<i32> {
    let value = option(socket, level, name, size_of::<i32>())?;
    Ok(i32::from_ne_bytes(value.try_into().unwrap_or_default()))
}

pub(crate) fn set_number(socket: impl AsFd, level: i32, name: i32, value: i32) -> io::Result<()> {
    set_option(socket, level, name, &value.to_ne_bytes())
}

/// All zeros for a socket of another kind.
pub(crate) fn tcp_info(socket: impl AsFd) -> libc::tcp_info {
    let size = size_of::<libc::tcp_info>();
    let mut bytes = option(socket, libc::SOL_TCP, libc::TCP_INFO, size).unwrap_or_default();
    bytes.resize(size, 0);
    // SAFETY: the structure is plain numbers, and there are enough bytes.
    unsafe { bytes.as_ptr().cast::<libc::tcp_info>().read_unaligned() }
}

/// What has been written and is not yet acknowledged. A FIN counts as a byte.
pub(crate) fn unacknowledged_bytes(socket: impl AsFd) -> io::Result<usize> {
    ask(socket, libc::TIOCOUTQ).map(|count| count as usize)
}

/// Unlike any other way to ask, this leaves a waiting error where it is.
pub(crate) fn readiness(socket: impl AsFd) -> PollFlags {
    let wanted = PollFlags::IN | PollFlags::OUT | PollFlags::PRI | PollFlags::RDHUP;
    let mut watched = [PollFd::new(&socket, wanted)];
    rustix::io::retry_on_intr(|| poll(&mut watched, Some(&Timespec::default()))).ok();
    watched[0].revents()
}

fn ask(socket: impl AsFd, request: libc::Ioctl) -> io::Result<i32> {
    let mut answer = 0;
    // SAFETY: the request writes one number.
    check(unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), request, &raw mut answer) })?;
    Ok(answer)
}

fn check(result: i32) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// What `/proc` calls the file that is the first argument, if the thread is in one of these `calls`.
pub(super) fn file_in_call(thread: Thread, calls: &[i64]) -> Option<PathBuf> {
    let call = thread.text("syscall");
    let mut words = call.split_whitespace();
    calls.contains(&words.next()?.parse().ok()?).then_some(())?;
    let number = i32::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()?;
    std::fs::read_link(format!("/proc/{}/fd/{number}", thread.0)).ok()
}
