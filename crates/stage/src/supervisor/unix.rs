//! Making the Unix sockets between a program and its node, and making them anew after a move.
//!
//! Each is made by a child with the user's rights, in the stage's network. So it reaches nothing that
//! the user could not, the program sees its own user as the peer, and CRIU finds it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::net::sockopt::{
    Timeout, set_socket_send_buffer_size, set_socket_timeout, socket_timeout,
};
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketType, connect, recv, send,
    socket_with, socketpair,
};
use rustix::thread::CapabilitySet;

use super::holdings::Holdings;
use super::unix_socket::{FLAGS, prepare};
use super::{Supervisor, child};
use crate::network::UnixSocket;
use crate::supervisor_socket::{FILES_MAX, FromSupervisor};

const TIMEOUTS: [Timeout; 2] = [Timeout::Recv, Timeout::Send];

impl Supervisor {
    /// Connects to the socket at which the program listens, and gives that to the node.
    pub(super) fn dial(&mut self, path: usize, connection: u64) -> io::Result<()> {
        let dialled = child::run(|| {
            self.user.assume(CapabilitySet::empty())?;
            let path = self.declared.path(path).ok_or(rustix::io::Errno::INVAL)?;
            let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, FLAGS, None)?;
            prepare(&socket)?;
            connect(&socket, &SocketAddrUnix::new(path)?)?;
            Ok(vec![socket])
        });
        let errno = dialled.as_ref().err().map(|it| it.raw_os_error().unwrap_or(libc::EIO));
        let files: Vec<_> = dialled.iter().flatten().map(AsFd::as_fd).collect();
        self.socket.send(&FromSupervisor::Dialled { connection, errno }, &files)
    }

    /// The stopped program's sockets whose peers are the node's, which have the inodes `far`.
    pub(super) fn describe_unix(
        &self,
        far: &[u64],
        holdings: &Holdings,
    ) -> io::Result<Vec<UnixSocket>> {
        let mut sockets = Vec::new();
        for (&far, network) in far.iter().zip(self.network.iter().cycle()) {
            // A socket that the program has closed, or has yet to accept, has no inode.
            let Some(inode) = network.diagnostics.unix_peer(far)? else { continue };
            let socket = holdings.socket(inode).ok_or_else(|| {
                io::Error::other("it is passing a connection from one process to another")
            })??;
            let mut unread = vec![0; rustix::io::ioctl_fionread(&socket)? as usize];
            let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT;
            if !unread.is_empty() && recv(&socket, &mut unread[..], flags)?.0 != unread.len() {
                return Err(io::Error::other(
                    "it has bytes in a Unix socket that cannot be copied",
                ));
            }
            sockets.push(UnixSocket {
                far,
                inode,
                unread: unread.into(),
                is_nonblocking: fcntl_getfl(&socket)?.contains(OFlags::NONBLOCK),
                timeouts: [
                    socket_timeout(&socket, TIMEOUTS[0])?,
                    socket_timeout(&socket, TIMEOUTS[1])?,
                ],
            });
        }
        Ok(sockets)
    }

    /// Makes a pair for each, gives the node its ends, and returns the program's.
    pub(super) fn remake_unix(&self, sockets: &[UnixSocket]) -> io::Result<Vec<OwnedFd>> {
        let mut programs = Vec::new();
        for batch in sockets.chunks(FILES_MAX / 2 - 1) {
            let mut ends = child::run(|| {
                self.user.assume(CapabilitySet::empty())?;
                let pairs = batch.iter().map(remake).collect::<io::Result<(Vec<_>, Vec<_>)>>()?;
                Ok(pairs.0.into_iter().chain(pairs.1).collect())
            })?;
            if ends.len() != 2 * batch.len() {
                return Err(rustix::io::Errno::MFILE.into());
            }
            programs.extend(ends.split_off(batch.len()));
            let rejoined = FromSupervisor::Rejoined(batch.iter().map(|it| it.far).collect());
            self.socket.send(&rejoined, &Vec::from_iter(ends.iter().map(AsFd::as_fd)))?;
        }
        Ok(programs)
    }
}

/// Returns the node's end and the program's.
fn remake(old: &UnixSocket) -> io::Result<(OwnedFd, OwnedFd)> {
    let (node, program) = socketpair(AddressFamily::UNIX, SocketType::STREAM, FLAGS, None)?;
    set_socket_send_buffer_size(&node, old.unread.len())?;
    if send(&node, &old.unread, SendFlags::DONTWAIT)? != old.unread.len() {
        return Err(io::Error::other("the bytes in one of its Unix sockets do not fit"));
    }
    prepare(&node)?;
    fcntl_setfl(&program, if old.is_nonblocking { OFlags::NONBLOCK } else { OFlags::empty() })?;
    for (kind, timeout) in TIMEOUTS.into_iter().zip(old.timeouts) {
        set_socket_timeout(&program, kind, timeout)?;
    }
    Ok((node, program))
}
