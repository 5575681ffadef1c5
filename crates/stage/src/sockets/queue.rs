//! The bytes that are on their way from one socket to another, in the same kernel.
//!
//! They are copied and stay where they are, in case the move is called off.

use std::io;
use std::os::fd::OwnedFd;

use bytes::Bytes;
use rustix::event::PollFlags;
use rustix::io::ioctl_fionread;
use rustix::net::sockopt::{
    set_socket_oobinline, set_socket_reuseaddr, socket_oobinline, socket_reuseaddr, socket_type,
};
use rustix::net::{RecvFlags, SendFlags, Shutdown, SocketType, recv, send, shutdown};
use serde::{Deserialize, Serialize};

use super::options::with_room_for;
use super::socket_calls::{
    expects_seal, is_at_mark, number, readiness, refuses_bytes, seal_ahead, seal_of, set_number,
    state, tcp_info, unacknowledged_bytes,
};

const TCP_RECEIVE_QUEUE: i32 = 1;
const TCP_SEND_QUEUE: i32 = 2;
const TCP_REPAIR_OFF_WITHOUT_PROBE: i32 = -1;
/// What the program finds in its new socket at once. The anchor brings the rest.
const HEAD_BYTES_MAX: usize = 64 << 10;
/// The kernel goes on passing bytes between two sockets until one is empty or the other full.
const LOOKS_MAX: usize = 100;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Queue {
    pub bytes: Bytes,
    /// The sender has shut its side down.
    pub is_ended: bool,
}

impl Queue {
    /// Nobody may read or write either socket meanwhile.
    pub fn between(sender: &OwnedFd, receiver: &OwnedFd) -> io::Result<Self> {
        if !is_tcp(sender) {
            let is_ended = readiness(receiver).contains(PollFlags::RDHUP);
            let bytes = if expects_seal(receiver) {
                without_seal(receiver)
            } else {
                unread(receiver, usize::MAX)
            };
            return Ok(Self { bytes: bytes?.into(), is_ended });
        }
        let is_ended = has_shut_writing(sender);
        if unacknowledged_bytes(sender)? <= usize::from(is_ended) {
            return Ok(Self { bytes: unread(receiver, usize::MAX)?.into(), is_ended });
        }
        // What the sender keeps overlaps what the receiver has, and TCP's numbers tell by how much.
        let (kept, end) = unacknowledged(sender)?;
        let received = || in_repair(receiver, TCP_RECEIVE_QUEUE, || sequence(receiver));
        for _ in 0..LOOKS_MAX {
            let (before, mut bytes) = (received()?, unread(receiver, usize::MAX)?);
            if received()? == before {
                let missing = (end.wrapping_sub(before) as usize).saturating_sub(is_ended.into());
                bytes.extend(&kept[kept.len().checked_sub(missing).ok_or_else(uncopied)?..]);
                return Ok(Self { bytes: bytes.into(), is_ended });
            }
        }
        Err(uncopied())
    }

    /// For a socket that stays with an anchor: the start of what is unread, and what it sends. A program
    /// that has been told that there are bytes to read must find some.
    pub fn around(socket: &OwnedFd) -> io::Result<[Self; 2]> {
        let sent = Self { bytes: Bytes::new(), is_ended: has_shut_writing(socket) };
        Ok([Self::left_in(socket, HEAD_BYTES_MAX)?, sent])
    }

    /// Up to `most` of the bytes that have reached a socket whose peer is out of sight.
    fn left_in(socket: &OwnedFd, most: usize) -> io::Result<Self> {
        let ready = readiness(socket);
        let bytes = Bytes::from(unread(socket, most)?);
        let is_ended = ready & (PollFlags::RDHUP | PollFlags::ERR) == PollFlags::RDHUP;
        Ok(Self { is_ended: is_ended && bytes.len() < most, bytes })
    }

    pub fn refill(&self, sender: &OwnedFd) -> io::Result<()> {
        self.refill_and(sender, || ())
    }

    pub fn refill_and(&self, sender: &OwnedFd, before_end: impl FnOnce()) -> io::Result<()> {
        let (size, flags) = (self.bytes.len(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        let room = size + unacknowledged_bytes(sender).unwrap_or(0);
        if size > 0 && with_room_for(sender, room, || send(sender, &self.bytes, flags))? != size {
            return Err(io::Error::other(format!(
                "{size} bytes do not fit in a socket; see net.core.wmem_max"
            )));
        }
        if self.is_ended {
            before_end();
            shutdown(sender, Shutdown::Write)?;
        }
        Ok(())
    }
}

fn is_tcp(socket: &OwnedFd) -> bool {
    tcp_info(socket).tcpi_state != 0
}

pub(super) fn has_shut_writing(socket: &OwnedFd) -> bool {
    if is_tcp(socket) {
        return ![state::ESTABLISHED, state::CLOSE_WAIT].contains(&tcp_info(socket).tcpi_state);
    }
    refuses_bytes(socket)
}

fn unread(socket: &OwnedFd, most: usize) -> io::Result<Vec<u8>> {
    let ready = readiness(socket);
    if socket_type(socket)? != SocketType::STREAM {
        let has_one = ready & (PollFlags::IN | PollFlags::RDHUP) == PollFlags::IN;
        let why = "it has messages waiting in a socket, and can move once they have been read";
        return match has_one || ioctl_fionread(socket)? > 0 {
            true => Err(io::Error::other(why)),
            false => Ok(Vec::new()),
        };
    }
    // Otherwise the count would end at an urgent byte, as a copy does.
    let was_inline = socket_oobinline(socket)?;
    set_socket_oobinline(socket, true)?;
    let count = ioctl_fionread(socket);
    set_socket_oobinline(socket, was_inline)?;
    let count = most.min(count? as usize);
    if ready.contains(PollFlags::PRI) || is_at_mark(socket) {
        return Err(uncopied());
    }
    Some(peek(socket, count)?).filter(|it| it.len() == count).ok_or_else(uncopied)
}

fn without_seal(far: &OwnedFd) -> io::Result<Vec<u8>> {
    if seal_ahead(far) == Some(ioctl_fionread(far)?) {
        return Ok(Vec::new());
    }
    let (mut bytes, seal) = (unread(far, usize::MAX)?, seal_of(far));
    if let Some(start) = memchr::memmem::find(&bytes, &seal) {
        bytes.drain(start..start + seal.len());
    }
    Ok(bytes)
}

/// With the number that follows them.
fn unacknowledged(sender: &OwnedFd) -> io::Result<(Vec<u8>, u32)> {
    in_repair(sender, TCP_SEND_QUEUE, || {
        Ok((peek(sender, unacknowledged_bytes(sender)?)?, sequence(sender)?))
    })
}

fn peek(socket: &OwnedFd, most: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; most];
    if most > 0 {
        let (count, _) = recv(socket, &mut bytes[..], RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
        bytes.truncate(count);
    }
    Ok(bytes)
}

/// The number after the last byte of the queue that is in repair.
fn sequence(socket: &OwnedFd) -> io::Result<u32> {
    number(socket, libc::SOL_TCP, libc::TCP_QUEUE_SEQ).map(i32::cast_unsigned)
}

/// The socket must be in a network that the stage's factory has made.
fn in_repair<T>(
    socket: &OwnedFd,
    queue: i32,
    look: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let reuses = socket_reuseaddr(socket)?;
    set_number(socket, libc::SOL_TCP, libc::TCP_REPAIR, 1)?;
    let seen =
        set_number(socket, libc::SOL_TCP, libc::TCP_REPAIR_QUEUE, queue).and_then(|()| look());
    set_number(socket, libc::SOL_TCP, libc::TCP_REPAIR, TCP_REPAIR_OFF_WITHOUT_PROBE)?;
    set_socket_reuseaddr(socket, reuses)?;
    seen
}

fn uncopied() -> io::Error {
    io::Error::other(
        "it has an urgent byte, or others that cannot be copied, waiting in a socket; it can move \
         once they have been read",
    )
}
