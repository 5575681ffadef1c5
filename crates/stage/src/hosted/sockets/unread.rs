//! What an anchor leaves unread in a Unix socket, so that the kernel resets its server when it would have.
//!
//! That takes a close with bytes unread. So the last byte or message is only peeked at, until the stage sends
//! a *receipt*: the count of all that its program has read. An empty message counts as one.

use std::cell::Cell;
use std::os::fd::BorrowedFd;

use rustix::io::{Errno, Result, ioctl_fionread};
use rustix::net::{RecvFlags, recv};

#[derive(Default)]
pub(super) struct Unread {
    /// The size of what has been passed on and is still in the socket.
    kept: Cell<Option<usize>>,
    passed_on: Cell<u64>,
    receipt: Cell<u64>,
}

impl Unread {
    pub fn is_kept(&self) -> bool {
        self.kept.get().is_some()
    }

    /// Whether nothing new has come behind what is kept.
    pub fn is_all(&self, socket: BorrowedFd) -> bool {
        self.kept.get().is_some_and(|kept| ioctl_fionread(socket) == Ok(kept as u64))
    }

    /// Reads what has been peeked at, but for its last byte, or for the whole of a message.
    pub fn keep_last(&self, socket: BorrowedFd, peeked: &mut [u8], is_message: bool) -> Result<()> {
        let kept = if is_message { peeked.len() } else { 1 };
        let rest = peeked.len() - kept;
        if rest > 0 && recv(socket, &mut peeked[..rest], RecvFlags::DONTWAIT)?.0 != rest {
            return Err(Errno::NOTSUP);
        }
        self.kept.set(Some(kept));
        Ok(())
    }

    pub fn on_passed_on(&self, socket: BorrowedFd, count: usize) {
        self.passed_on.update(|it| it + count.max(1) as u64);
        self.on_receipt(socket, self.receipt.get());
    }

    pub fn on_receipt(&self, socket: BorrowedFd, count: u64) {
        self.receipt.set(count);
        if count >= self.passed_on.get() {
            self.release(socket);
        }
    }

    pub fn release(&self, socket: BorrowedFd) {
        if self.kept.take().is_some() {
            recv(socket, &mut [0], RecvFlags::DONTWAIT).ok();
        }
    }
}
