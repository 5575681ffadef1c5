//! The kernel socket of one relay. No call on it waits for the peer.

use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::event::PollFlags;
use rustix::io::{Errno, Result};
use rustix::net::sockopt::{
    set_socket_keepalive, set_socket_linger, set_socket_oobinline, set_tcp_cork, set_tcp_keepidle,
    set_tcp_nodelay, socket_domain, socket_keepalive, socket_type,
};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketType, UCred, recv, recvmsg, sendmsg,
};

use super::records::{Kind, Piece};
use super::unread::Unread;
use crate::sockets::socket_calls::{
    expects_seal, is_at_mark, readiness, refuses_bytes, seal_ahead, seal_of, set_number, state,
    tcp_info, unacknowledged_bytes,
};
use crate::sockets::{has_peer_closed, is_peer_blocked};

/// A peer that vanishes in silence must not hold a relay for ever.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);

pub(super) struct Socket {
    file: OwnedFd,
    pub is_unix: bool,
    pub has_messages: bool,
    /// A Unix server may ask who has sent each message, and must not be told that it was the node.
    sender: Option<UCred>,
    /// Only an anchor's Unix socket has it.
    unread: Option<Unread>,
}

impl Socket {
    /// From now on even the node's death resets a TCP connection.
    pub fn new(file: OwnedFd, sender: Option<UCred>) -> Result<Self> {
        let is_unix = socket_domain(&file)? == AddressFamily::UNIX;
        set_socket_oobinline(&file, true)?;
        set_number(&file, libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1).ok();
        if is_unix {
            // With these off, only a descriptor can be attached to what is read.
            for name in
                [libc::SO_PASSCRED, libc::SO_PASSSEC, libc::SO_PASSPIDFD, libc::SO_TIMESTAMP]
            {
                set_number(&file, libc::SOL_SOCKET, name, 0).ok();
            }
        } else {
            set_socket_linger(&file, Some(Duration::ZERO))?;
            set_tcp_cork(&file, false)?;
            set_tcp_nodelay(&file, true)?;
            if !socket_keepalive(&file)? {
                set_tcp_keepidle(&file, KEEPALIVE_AFTER)?;
                set_socket_keepalive(&file, true)?;
            }
        }
        let has_messages = socket_type(&file)? != SocketType::STREAM;
        Ok(Self { file, is_unix, has_messages, sender: sender.filter(|_| is_unix), unread: None })
    }

    /// Makes it an anchor's. Its first `copied` bytes have gone along with the program.
    pub fn anchor(&mut self, copied: usize) -> Result<()> {
        self.unread = self.is_unix.then(Unread::default);
        let mut skipped = vec![0; copied];
        if copied == 0 {
            return Ok(());
        } else if recv(&self, &mut skipped[..], self.read_flags())?.0 != copied {
            return Err(Errno::NODATA);
        }
        let Some(unread) = &self.unread else { return Ok(()) };
        unread.keep_last(self.as_fd(), &mut skipped, false)
    }

    /// For a Unix socket. The kernel counts one byte too many while it frees the last buffer. A close
    /// frees those that are unread too, but leaves an error first.
    pub fn has_peer_read_all(&self) -> bool {
        unacknowledged_bytes(self).is_ok_and(|it| it <= 1)
            && !readiness(self).contains(PollFlags::ERR)
    }

    /// For a Unix socket whose peer has accepted it. False if that cannot be told.
    pub fn has_peer_closed(&self) -> bool {
        has_peer_closed(&self.file)
    }

    pub fn keeps_unread(&self) -> bool {
        self.unread.as_ref().is_some_and(Unread::is_kept)
    }

    /// Whether what is kept leaves a server with a small buffer no room to write.
    pub fn blocks_peer(&self) -> bool {
        self.keeps_unread() && is_peer_blocked(&self.file)
    }

    pub fn on_receipt(&self, count: u64) {
        self.unread.iter().for_each(|it| it.on_receipt(self.as_fd(), count));
    }

    pub fn send(&self, piece: &Piece) -> Result<usize> {
        let mut flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        flags.set(SendFlags::OOB, piece.kind == Kind::Urgent);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
        let mut extras = SendAncillaryBuffer::new(&mut space);
        self.sender.map(|sender| extras.push(SendAncillaryMessage::ScmCredentials(sender)));
        sendmsg(self, &[IoSlice::new(&piece.data)], &mut extras, flags)
    }

    /// For a Unix socket: the error that a send would get. An empty message would be sent, so that is probed by one
    /// which cannot be read. The kernel looks at the connection first.
    pub fn probe(&self) -> Option<Errno> {
        if !self.has_messages {
            return refuses_bytes(self).then_some(Errno::PIPE);
        }
        let flags = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL;
        // SAFETY: the kernel checks the address.
        unsafe { libc::send(self.file.as_raw_fd(), std::ptr::null(), 1, flags) };
        Errno::from_io_error(&std::io::Error::last_os_error())
            .filter(|it| [Errno::PIPE, Errno::CONNRESET].contains(it))
    }

    /// `None` at the end. The socket must have been found to be `ready` for reading: a read ends before
    /// an urgent byte only if it begins with another.
    pub fn receive(&self, ready: PollFlags, buffer: &mut [u8]) -> Result<Option<(Kind, usize)>> {
        let Some(unread) = &self.unread else { return self.read(ready, buffer) };
        if !ready.contains(PollFlags::ERR) && unread.is_all(self.as_fd()) {
            return if ready.contains(PollFlags::RDHUP) { Ok(None) } else { Err(Errno::AGAIN) };
        }
        unread.release(self.as_fd());
        let peeked = self.read(ready, buffer)?;
        if let Some((_, count)) = peeked {
            unread.keep_last(self.as_fd(), &mut buffer[..count], self.has_messages)?;
            unread.on_passed_on(self.as_fd(), count);
        }
        Ok(peeked)
    }

    fn read_flags(&self) -> RecvFlags {
        RecvFlags::DONTWAIT
            | if self.unread.is_some() { RecvFlags::PEEK } else { RecvFlags::empty() }
    }

    fn read(&self, ready: PollFlags, buffer: &mut [u8]) -> Result<Option<(Kind, usize)>> {
        let is_urgent = ready.contains(PollFlags::PRI) && is_at_mark(self);
        let mut most = if is_urgent { 1 } else { buffer.len() };
        if self.is_unix && self.unread.is_none() {
            match self.bytes_before_seal(ready, buffer)? {
                Some(count) => most = most.min(count),
                None => return Ok(None),
            }
        }
        let buffer = IoSliceMut::new(&mut buffer[..most]);
        let mut extras = RecvAncillaryBuffer::default();
        let read = recvmsg(self, &mut [buffer], &mut extras, self.read_flags())?;
        if self.is_unix && read.flags.contains(ReturnFlags::CTRUNC) {
            return Err(Errno::NOTSUP);
        } else if read.flags.contains(ReturnFlags::TRUNC) {
            return Err(Errno::MSGSIZE);
        }
        Ok(match read.bytes {
            0 if !self.has_messages || ready.contains(PollFlags::RDHUP) && self.is_empty() => None,
            count if self.has_messages => Some((Kind::Message, count)),
            count => Some((if is_urgent { Kind::Urgent } else { Kind::Bytes }, count)),
        })
    }

    /// How much can be read from a far end without taking any of its seal. `None` at the end. The seal stays unread,
    /// unless another thread of the program has sent more behind it.
    fn bytes_before_seal(&self, ready: PollFlags, buffer: &mut [u8]) -> Result<Option<usize>> {
        // A seal is announced before it is sent, so one that is not expected after this count lies beyond it.
        let queued = rustix::io::ioctl_fionread(self)? as usize;
        if queued > 0 && !expects_seal(self) {
            return Ok(Some(if self.has_messages { buffer.len() } else { queued }));
        }
        let (size, _) = recv(self, &mut *buffer, RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
        let seal = seal_of(self);
        match memchr::memmem::find(&buffer[..size], &seal) {
            Some(0) if rustix::io::ioctl_fionread(self)? as usize > seal.len() => {
                recv(self, &mut buffer[..seal.len()], RecvFlags::DONTWAIT)?;
                self.bytes_before_seal(ready, buffer)
            }
            Some(0) if ready.contains(PollFlags::RDHUP) => Ok(None),
            Some(0) => Err(Errno::AGAIN),
            _ if self.has_messages => Ok(Some(buffer.len())),
            Some(place) => Ok(Some(place)),
            // The last bytes of a full buffer may be its first.
            None if size == buffer.len() => Ok(Some(size - seal.len())),
            None => Ok((size > 0).then_some(size)),
        }
    }

    /// Whether all that was sent is in the peer's socket, or never will be.
    pub fn has_delivered_all(&self) -> bool {
        self.is_unix
            || unacknowledged_bytes(self).unwrap_or(0) == 0
            || tcp_info(self).tcpi_state == state::CLOSED
    }

    /// Makes its peer's sends fail, and says whether that has left any unread.
    pub fn refuse_rest(&self) -> bool {
        rustix::net::shutdown(self, rustix::net::Shutdown::Read).ok();
        rustix::io::ioctl_fionread(self).unwrap_or(0) > seal_ahead(self).unwrap_or(0)
    }

    pub fn close(self, is_reset: bool) {
        if !is_reset {
            set_socket_linger(&self, None).ok();
        }
    }

    fn is_empty(&self) -> bool {
        rustix::io::ioctl_fionread(self).unwrap_or(0) == 0
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}
