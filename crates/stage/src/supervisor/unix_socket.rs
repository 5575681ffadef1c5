//! Making the node's ends of a program's Unix sockets.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, bind, socket_with};

use super::user::User;

pub(super) const FLAGS: SocketFlags = SocketFlags::NONBLOCK.union(SocketFlags::CLOEXEC);

const BACKLOG: i32 = 128;

const SO_PASSRIGHTS: i32 = 83;

/// The kernel doubles it. The node must keep as much, in case the program has yet to accept.
const SEND_BUFFER_BYTES: usize = 96 << 10;

/// Runs in a child. The program will see the user who calls `listen` as its peer.
pub(super) fn listen(path: &Path, user: &User) -> io::Result<Vec<OwnedFd>> {
    user.join_namespaces()?;
    let listener = socket_with(AddressFamily::UNIX, SocketType::STREAM, FLAGS, None)?;
    prepare(&listener)?;
    bind(&listener, &SocketAddrUnix::new(path)?)?;
    user.run_as.assume()?;
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(vec![listener])
}

/// Readies a socket of the node's. A descriptor cannot be carried, so the kernel is asked to refuse to
/// pass one, which it can since Linux 6.16.
pub(super) fn prepare(socket: &OwnedFd) -> io::Result<()> {
    let (off, size) = (0_i32, size_of::<i32>() as libc::socklen_t);
    let (number, value) = (socket.as_raw_fd(), (&raw const off).cast());
    // SAFETY: the call reads a number of that size.
    unsafe { libc::setsockopt(number, libc::SOL_SOCKET, SO_PASSRIGHTS, value, size) };
    Ok(set_socket_send_buffer_size(socket, SEND_BUFFER_BYTES)?)
}
