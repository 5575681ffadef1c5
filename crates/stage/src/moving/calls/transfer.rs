//! The rest of a call that moves bytes, or that waits for as long as its socket's timeout says.
//!
//! It keeps three things of the call that the program made: its count, its deadline, and an error that the
//! kernel would have left in the socket for the next call.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::event::PollFlags;
use rustix::fs::{AtFlags, CWD, FileType, OFlags, StatxFlags, statx};
use rustix::io::ioctl_fionread;
use rustix::net::SocketType;
use rustix::net::sockopt::{Timeout, socket_timeout, socket_type};
use serde::{Deserialize, Serialize};

use super::{ERESTARTSYS, SYS_POLL, is_interruption, room_below};
use crate::moving::holdings::{duplicate, field};
use crate::moving::parking::is_filtered;
use crate::sockets::socket_calls::{is_at_mark, is_unix, number, readiness};
use crate::supervisor::preload::MARK_NANOSECONDS;
use crate::supervisor::size_limit;
use driftline_twin::trace::{Registers, Thread};

/// The kernel moves no more in one call.
const TRANSFER_BYTES_MAX: u64 = 0x7fff_f000;
/// `poll` counts a whole `SO_RCVLOWAT` from the bytes that are unread, so it cannot wait for the rest of one.
const LOW_MARK_LOOK_MS: u64 = 10;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Transfer {
    done: u64,
    /// How much a peek has seen. It has taken nothing, so its rest is the whole call again.
    peeked: u64,
    /// The address and the length of each buffer that the call has yet to get through before it returns.
    buffers: VecDeque<(u64, u64)>,
    /// By the program's monotonic clock.
    pub deadline: Option<Duration>,
    /// The timeout, if the kernel begins that anew whenever it has sent something.
    renewal: Option<Duration>,
    /// A call that has moved no byte takes its socket's error, and one that has leaves it. So the rest is
    /// made only once `poll` has shown that it will move some.
    guards_error: bool,
    /// What the program is told in place of the count.
    failure: Option<i64>,
}

/// A call on a descriptor, as its thread has made it.
#[derive(Clone, Copy)]
pub(super) struct Call {
    pub thread: Thread,
    pub number: i64,
    pub arguments: [u64; 6],
}

impl Transfer {
    /// For a call that was interrupted before it had done anything. `None` unless its socket has a timeout.
    pub(super) fn unbegun(call: Call, began: impl FnOnce() -> Duration) -> Option<Self> {
        call.timeout()
            .map(|_| Self::new(call, call.awaited().unwrap_or_default()).timed(call, began))
    }

    /// For a call that has returned this count. `None` unless it would have gone on.
    pub(super) fn short(call: Call, count: u64, began: impl FnOnce() -> Duration) -> Option<Self> {
        call.has_room_beyond(count).then_some(())?;
        if call.is_short_peek(count) {
            return Some(
                Self { peeked: count, ..Self::new(call, VecDeque::new()) }.timed(call, began),
            );
        }
        let mut rest = Self::new(call, call.awaited()?);
        rest.advance(call, count);
        (!rest.buffers.is_empty() && call.may_be_interrupted()).then(|| rest.timed(call, began))
    }

    fn new(call: Call, buffers: VecDeque<(u64, u64)>) -> Self {
        let guards_error = call.stream().is_some_and(|it| call.receives() || !is_unix(&it));
        Self {
            done: 0,
            peeked: 0,
            buffers,
            deadline: None,
            renewal: None,
            guards_error,
            failure: None,
        }
    }

    fn timed(self, call: Call, began: impl FnOnce() -> Duration) -> Self {
        let Some(timeout) = call.timeout() else { return self };
        let renews = call.number == libc::SYS_sendfile || !self.guards_error;
        Self { deadline: began().checked_add(timeout), renewal: renews.then_some(timeout), ..self }
    }

    /// The number and the arguments of the call that the thread is to make next.
    pub(super) fn next_call(&self, call: Call, at: &Registers) -> Option<(i64, [u64; 6])> {
        let Call { thread, number, mut arguments } = call;
        if self.done == 0 {
            return Some((number, arguments));
        }
        let (descriptor, &(address, length)) = (arguments[0], self.buffers.front()?);
        // A sandbox may forbid any call that the program does not make itself.
        let socket = call.stream().filter(|_| !is_filtered(thread));
        if let Some(socket) = socket.as_ref().filter(|it| self.must_poll(call, it)) {
            let (room, events) = (room_below(at)?, call.events().bits());
            thread.write(room, &[u64::from(events) << 32 | u64::from(descriptor as u32)])?;
            let limit = if call.low_mark(socket) > 1 { LOW_MARK_LOOK_MS } else { u64::MAX };
            let limit = if call.is_at_end(socket) { 0 } else { limit };
            return Some((SYS_POLL, [room, 1, limit, 0, 0, 0]));
        }
        let flags = u64::from(call.flags().cast_unsigned());
        let with = |number, flags| Some((number, [descriptor, address, length, flags, 0, 0]));
        match number {
            libc::SYS_getrandom => (arguments[0], arguments[1]) = (address, length),
            libc::SYS_sendfile => arguments[3] = length,
            libc::SYS_recvmmsg => (arguments[1], arguments[2]) = (address, length),
            libc::SYS_recvfrom | libc::SYS_recvmsg => return with(libc::SYS_recvfrom, flags),
            libc::SYS_pread64 | libc::SYS_preadv | libc::SYS_preadv2
                if arguments[3] as i64 >= 0 =>
            {
                return with(libc::SYS_pread64, arguments[3].wrapping_add(self.done));
            }
            _ if call.receives() => return with(libc::SYS_read, 0),
            // A send that has moved bytes raises no `SIGPIPE`.
            _ if socket.is_some() || [libc::SYS_sendto, libc::SYS_sendmsg].contains(&number) => {
                return with(libc::SYS_sendto, flags | libc::MSG_NOSIGNAL as u64);
            }
            _ => return with(libc::SYS_write, 0),
        }
        Some((number, arguments))
    }

    /// Takes in the registers with which that call has ended, and says whether to make another.
    pub(super) fn goes_on(&mut self, call: Call, ended: &Registers, now: Duration) -> bool {
        let (result, is_poll) = (ended.result(), ended.call() == SYS_POLL);
        let is_short_peek = result > 0 && call.is_short_peek(result as u64);
        if is_short_peek {
            self.peeked = result as u64;
        } else if result > 0 && !is_poll {
            self.advance(call, result as u64);
            self.deadline = self.renewal.and_then(|it| now.checked_add(it)).or(self.deadline);
        }
        let waits_on = match result {
            _ if is_interruption(result) || is_short_peek => true,
            0.. if is_poll => call.stream().is_some_and(|it| !call.is_at_end(&it)),
            1.. => !self.buffers.is_empty(),
            _ => false,
        };
        let is_late = self.deadline.is_some_and(|it| it <= now);
        if waits_on && is_late && self.count() == 0 {
            let is_tcp_connect =
                call.number == libc::SYS_connect && call.socket().is_some_and(|it| !is_unix(&it));
            self.failure =
                Some(-i64::from(if is_tcp_connect { libc::EINPROGRESS } else { libc::EAGAIN }));
        }
        // The loss came just after the `poll`. Nothing can put it back, and the count alone would hide it.
        let is_loss =
            [libc::ECONNRESET, libc::ETIMEDOUT].map(|it| -i64::from(it)).contains(&result);
        self.failure = self.failure.or((self.guards_error && is_loss).then_some(result));
        waits_on && !is_late
    }

    /// What the program is told.
    pub(super) fn result(&self, last: i64) -> i64 {
        self.failure.unwrap_or(if self.count() > 0 { self.count() as i64 } else { last })
    }

    fn count(&self) -> u64 {
        self.done.max(self.peeked)
    }

    fn must_poll(&self, call: Call, socket: &OwnedFd) -> bool {
        let missing: u64 = self.buffers.iter().map(|it| it.1).sum();
        let has_all = call.receives() && ioctl_fionread(socket).is_ok_and(|it| it >= missing);
        let is_ready = has_all || readiness(socket).intersects(call.events() | PollFlags::ERR);
        self.guards_error && (!is_ready || call.is_at_end(socket))
    }

    fn advance(&mut self, call: Call, mut count: u64) {
        let stride = if call.number == libc::SYS_recvmmsg { size_of::<libc::mmsghdr>() } else { 1 };
        self.done = self.done.saturating_add(count);
        self.buffers.retain_mut(|(address, length)| {
            let part = count.min(*length);
            *address = address.wrapping_add(part * stride as u64);
            (*length, count) = (*length - part, count - part);
            *length > 0
        });
    }
}

impl Call {
    pub fn of(thread: Thread, at: &Registers) -> Self {
        Self { thread, number: at.call(), arguments: at.arguments() }
    }

    /// That of its socket. With one, the kernel ends an interrupted call with `EINTR`.
    pub fn timeout(self) -> Option<Duration> {
        let kind = match self.number {
            libc::SYS_accept | libc::SYS_accept4 => Timeout::Recv,
            libc::SYS_connect | libc::SYS_sendmmsg => Timeout::Send,
            _ if self.receives() => Timeout::Recv,
            _ if self.sends() => Timeout::Send,
            _ => return None,
        };
        socket_timeout(self.socket()?, kind).ok()?
    }

    /// Whether it has returned this count from a peek that waits for more, and so can simply begin again.
    fn is_short_peek(self, count: u64) -> bool {
        let wanted = libc::MSG_PEEK | libc::MSG_WAITALL;
        let may_get_more = |it: OwnedFd| {
            let ready = readiness(&it);
            let is_open = !ready.intersects(PollFlags::RDHUP | PollFlags::ERR);
            !is_unix(&it)
                && !ready.contains(PollFlags::PRI)
                && !number(&it, libc::SOL_SOCKET, libc::SO_PEEK_OFF).is_ok_and(|it| it >= 0)
                && (is_open || ioctl_fionread(&it).is_ok_and(|it| it > count))
        };
        self.flags() & (wanted | libc::MSG_DONTWAIT) == wanted
            && self.has_room_beyond(count)
            && self.stream().is_some_and(may_get_more)
            && self.blocks()
    }

    fn has_room_beyond(self, count: u64) -> bool {
        let total =
            |all: VecDeque<(u64, u64)>| all.iter().fold(0, |sum, it| it.1.saturating_add(sum));
        self.buffers().map(total) > Some(count)
    }

    fn receives(self) -> bool {
        use libc::{SYS_pread64, SYS_preadv, SYS_preadv2, SYS_read, SYS_readv};
        [SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2].contains(&self.number)
            || [libc::SYS_recvfrom, libc::SYS_recvmsg, libc::SYS_recvmmsg].contains(&self.number)
    }

    fn sends(self) -> bool {
        use libc::{SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_write, SYS_writev};
        [SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2].contains(&self.number)
            || [libc::SYS_sendto, libc::SYS_sendmsg, libc::SYS_sendfile].contains(&self.number)
    }

    /// As those of `send` and `recv`.
    fn flags(self) -> i32 {
        let [_, _, third, fourth, _, sixth] = self.arguments.map(|it| it as i32);
        match self.number {
            libc::SYS_sendmsg | libc::SYS_recvmsg => third,
            libc::SYS_sendto | libc::SYS_recvfrom | libc::SYS_recvmmsg => fourth,
            libc::SYS_preadv2 | libc::SYS_pwritev2 if sixth & libc::RWF_NOWAIT != 0 => {
                libc::MSG_DONTWAIT
            }
            _ => 0,
        }
    }

    fn events(self) -> PollFlags {
        if self.receives() { PollFlags::IN } else { PollFlags::OUT }
    }

    /// Those of its buffers that it gets through unless a signal, a timeout or an error ends it.
    fn awaited(self) -> Option<VecDeque<(u64, u64)>> {
        let mut buffers = self.buffers()?;
        let mut owed = self.least()?;
        buffers.retain_mut(|(_, length)| {
            *length = owed.min(*length);
            owed -= *length;
            *length > 0
        });
        Some(buffers)
    }

    fn buffers(self) -> Option<VecDeque<(u64, u64)>> {
        use libc::{SYS_preadv, SYS_preadv2, SYS_pwritev, SYS_pwritev2, SYS_readv, SYS_writev};
        let [first, second, third, fourth, ..] = self.arguments;
        let most = libc::UIO_MAXIOV as u64;
        let [list, count] = match self.number {
            libc::SYS_getrandom => return Some([(first, second)].into()),
            libc::SYS_sendfile => return Some([(0, fourth)].into()),
            libc::SYS_recvmmsg => return Some([(second, u64::from(third as u32))].into()),
            libc::SYS_recvmsg | libc::SYS_sendmsg => self.thread.words(second.checked_add(16)?)?,
            it if [SYS_readv, SYS_preadv, SYS_preadv2, SYS_writev, SYS_pwritev, SYS_pwritev2]
                .contains(&it) =>
            {
                [second, third]
            }
            _ if self.receives() || self.sends() => return Some([(second, third)].into()),
            _ => return None,
        };
        let bytes = self.thread.read(list, 16 * count.min(most) as usize)?;
        let word = u64::from_ne_bytes;
        Some(bytes.as_chunks().0.chunks_exact(2).map(|it| (word(it[0]), word(it[1]))).collect())
    }

    /// How much it waits for, if it has room for that. `None` if it returns with whatever it gets.
    fn least(self) -> Option<u64> {
        if self.number == libc::SYS_getrandom {
            return Some(TRANSFER_BYTES_MAX);
        }
        let link = format!("/proc/{}/fd/{}", self.thread.0, self.descriptor());
        // From the cache, since asking a FUSE file would wait for its server.
        let file = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).ok()?;
        let (flags, is_copy) = (self.flags(), self.number == libc::SYS_sendfile);
        let waits_for_all = match FileType::from_raw_mode(file.stx_mode.into()) {
            FileType::CharacterDevice => match (file.stx_rdev_major, file.stx_rdev_minor) {
                // These are `/dev/zero`, `/dev/full` and the two random ones.
                (1, 5 | 7..=9) => !is_copy,
                // Terminals.
                (4 | 5 | 136..=143, _) => self.sends() && !is_copy && self.blocks(),
                _ => false,
            },
            FileType::RegularFile
                if file.stx_ino == 1 && file.stx_mtime.tv_nsec == MARK_NANOSECONDS =>
            {
                self.sends() && !is_copy && size_limit::of(self.thread).is_some()
            }
            // Such is a standard input that the client serves. The kernel asks for a megabyte of it at a time.
            FileType::RegularFile => self.receives() && file.stx_ino == 1,
            FileType::Fifo => self.sends() && !is_copy && self.blocks(),
            FileType::Socket if flags & libc::MSG_DONTWAIT != 0 || !self.blocks() => false,
            FileType::Socket if self.sends() => true,
            FileType::Socket if self.number == libc::SYS_recvmmsg => {
                flags & libc::MSG_WAITFORONE == 0
            }
            FileType::Socket
                if flags & (libc::MSG_PEEK | libc::MSG_OOB | libc::MSG_ERRQUEUE) == 0 =>
            {
                let socket = self.stream()?;
                if flags & libc::MSG_WAITALL == 0 {
                    return Some(self.low_mark(&socket));
                }
                true
            }
            _ => false,
        };
        waits_for_all.then_some(TRANSFER_BYTES_MAX)
    }

    /// A `recvmmsg` also returns early at its own limit, or for an error. It leaves that in its socket for the next
    /// call, and on some kernels an interruption too, which is taken out here.
    fn may_be_interrupted(self) -> bool {
        let take_error = |it| number(it, libc::SOL_SOCKET, libc::SO_ERROR).ok();
        let is_ours = |error: i32| [0, super::EINTR, ERESTARTSYS].contains(&-i64::from(error));
        let is_open = |it: &OwnedFd| !readiness(it).contains(PollFlags::HUP);
        self.number != libc::SYS_recvmmsg
            || self.thread.words(self.arguments[4]) != Some([0, 0])
                && self.socket().filter(is_open).and_then(take_error).is_some_and(is_ours)
    }

    /// Whether the call, which has moved bytes, would return now.
    fn is_at_end(self, socket: &OwnedFd) -> bool {
        let ready = readiness(socket);
        if !self.receives() {
            return ready.contains(PollFlags::HUP);
        }
        // The rest has no room for descriptors, and would drop them.
        let has_descriptors = || field(&self.info(), "scm_fds:").is_some_and(|it| it != "0");
        ready.contains(PollFlags::RDHUP) && ioctl_fionread(socket).unwrap_or(0) == 0
            || is_at_mark(socket)
            || self.number == libc::SYS_recvmsg && has_descriptors()
    }

    fn low_mark(self, socket: &OwnedFd) -> u64 {
        let mark = number(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT).ok();
        mark.filter(|_| self.receives()).map_or(1, |it| it as u64)
    }

    fn blocks(self) -> bool {
        let flags = field(&self.info(), "flags:").and_then(|it| u32::from_str_radix(it, 8).ok());
        flags.is_some_and(|it| it & OFlags::NONBLOCK.bits() == 0)
    }

    /// A short datagram is whole, whatever the flags of the call that received it.
    fn stream(self) -> Option<OwnedFd> {
        let is_for_bytes = ![libc::SYS_getrandom, libc::SYS_recvmmsg].contains(&self.number);
        self.socket().filter(|it| is_for_bytes && socket_type(it) == Ok(SocketType::STREAM))
    }

    /// No other file is duplicated, since to close that might wait for its server.
    fn socket(self) -> Option<OwnedFd> {
        let link = format!("/proc/{}/fd/{}", self.thread.0, self.descriptor());
        std::fs::read_link(link).ok()?.to_str()?.starts_with("socket:").then_some(())?;
        duplicate(self.thread.first()?.0, self.descriptor()).ok()
    }

    fn info(self) -> String {
        self.thread.text(&format!("fdinfo/{}", self.descriptor()))
    }

    fn descriptor(self) -> i32 {
        self.arguments[0] as i32
    }
}
