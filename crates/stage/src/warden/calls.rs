//! What is left of a system call that was interrupted by stopping its thread.
//!
//! The kernel starts most calls again by itself. But it ends `epoll_wait` with `EINTR`, it returns
//! early from a long write to a pipe, and it keeps the deadline of a sleep where no move can carry
//! it. A program that handles no signals may never look for any of that. So the rest of such a call is
//! worked out here, and `threads` has the thread do it before it returns to the program.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, FileType, OFlags, StatxFlags, fcntl_getfl, statx};
use serde::{Deserialize, Serialize};

use super::clocks::Clocks;
use super::holdings::field;
use super::sleep::Sleep;
use super::trace::{Registers, Thread};
use crate::socket_calls;

/// The kernel's own results for a call that it is to start again: unless a handler forbids that, in
/// any case, unless a handler runs, and from a deadline that it has kept.
pub(super) const ERESTARTSYS: i64 = -512;
pub(super) const ERESTARTNOINTR: i64 = -513;
pub(super) const ERESTARTNOHAND: i64 = -514;
pub(super) const ERESTART_RESTARTBLOCK: i64 = -516;
pub(super) const EINTR: i64 = -(libc::EINTR as i64);

/// Their numbers on x86-64. Other processors do not have these calls.
const SYS_POLL: i64 = 7;
const SYS_EPOLL_WAIT: i64 = 232;
/// These end with `EINTR`, most of them only on a socket that has a timeout, and have then done nothing.
const TRANSFERS: [i64; 16] = [
    libc::SYS_accept,
    libc::SYS_accept4,
    libc::SYS_connect,
    libc::SYS_recvmmsg,
    libc::SYS_sendmmsg,
    libc::SYS_semop,
    libc::SYS_semtimedop,
    libc::SYS_io_uring_enter,
    libc::SYS_read,
    libc::SYS_readv,
    libc::SYS_recvfrom,
    libc::SYS_recvmsg,
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_sendto,
    libc::SYS_sendmsg,
];
const RECEIVES: [i64; 4] = [libc::SYS_read, libc::SYS_readv, libc::SYS_recvfrom, libc::SYS_recvmsg];
const WALL_CLOCKS: [i32; 4] =
    [libc::CLOCK_REALTIME, libc::CLOCK_MONOTONIC, libc::CLOCK_BOOTTIME, libc::CLOCK_TAI];
/// The kernel moves no more in one call.
const TRANSFER_BYTES_MAX: u64 = 0x7fff_f000;
pub(super) const SYSCALL_BYTES: u64 = 2;
/// A function may keep data this far below its stack pointer.
const RED_ZONE_BYTES: u64 = 128;

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Rest {
    /// The registers say all that the kernel needs.
    Nothing,
    /// The call starts again before any handler runs, and a signal that waits then interrupts it.
    Again,
    /// It waits until the program's monotonic clock shows this.
    Until(Duration),
    /// It waits without a limit, and no handler may run before it has begun again.
    Endless,
    /// How many bytes are done, and the address and the length of each buffer that is left.
    Bytes(u64, VecDeque<(u64, u64)>),
    /// A `sendfile` or the like has copied `done` bytes, and the node has taken the next `kept` as well. The
    /// call is made again for just those, so that the program is told of them.
    Copy { done: u64, kept: u64 },
    /// The kernel resumes a wait of some kind, which only it can do.
    Unknown,
}

/// Which argument of a call says how long it waits.
enum Timeout {
    Milliseconds(usize),
    Timespec(usize),
    /// It waits for ever or until a given time, so it can simply start again.
    Absent,
}

impl Rest {
    /// The thread has just been stopped. This may change its registers to those of a call that starts
    /// again.
    pub fn of(thread: Thread, registers: &mut Registers, sleep: &Sleep, clocks: &Clocks) -> Self {
        let result = registers.result();
        if registers.call() == libc::SYS_restart_syscall && is_interruption(result) {
            match resumed_call(&sleep.place, registers.arguments()) {
                Some(number) => registers.set_call(number),
                None => return Self::Unknown,
            }
        }
        let (number, arguments) = (registers.call(), registers.arguments());
        match result {
            _ if number < 0 || registers.is_wound_back() => Self::Nothing,
            ERESTARTNOINTR | ERESTARTNOHAND => Self::Again,
            EINTR | ERESTART_RESTARTBLOCK => {
                let Some(timeout) = Timeout::of(number, arguments) else {
                    return if result == EINTR { Self::Nothing } else { Self::Unknown };
                };
                registers.set_result(ERESTARTNOHAND);
                let left = time_left(thread, registers, &timeout, sleep);
                // Read any earlier, the clock would leave out time that has been counted as slept.
                let now = clocks.read()[0];
                left.and_then(|left| now.checked_add(left)).map_or(Self::Nothing, Self::Until)
            }
            1.. => {
                let Some(buffers) = buffers(thread, number, arguments) else {
                    return Self::Nothing;
                };
                let mut rest = Self::Bytes(0, buffers);
                let is_short = rest.goes_on(result);
                match rest {
                    _ if !is_short => Self::Nothing,
                    _ if waits_for_all(thread, number, arguments) => rest,
                    Self::Bytes(done, left) if RECEIVES.contains(&number) => {
                        Self::up_to_low_mark(done, left, low_mark(thread, number, arguments))
                    }
                    _ => Self::Nothing,
                }
            }
            _ => Self::Nothing,
        }
    }

    /// A read waits for as many bytes as `SO_RCVLOWAT` says, if it has room for them.
    fn up_to_low_mark(done: u64, mut left: VecDeque<(u64, u64)>, mark: u64) -> Self {
        let mut owed = mark.saturating_sub(done);
        left.retain_mut(|(_, length)| {
            *length = owed.min(*length);
            owed -= *length;
            *length > 0
        });
        if left.is_empty() { Self::Nothing } else { Self::Bytes(done, left) }
    }

    /// `None` unless the thread has just been stopped in a copy, of which the node has kept so many bytes.
    pub fn of_copy(at: &Registers, kept: usize) -> Option<Self> {
        let done = at.result().max(0) as u64;
        (kept > 0 && is_copy(at.call())).then_some(Self::Copy { done, kept: kept as u64 })
    }

    /// The registers with which the thread makes its next call, or `None` if it is to make none.
    pub fn next_call(&self, thread: Thread, at: Registers, now: Duration) -> Option<Registers> {
        let (mut number, mut arguments) = (at.call(), at.arguments());
        match self {
            Self::Nothing | Self::Unknown => return None,
            Self::Again | Self::Endless => {}
            Self::Until(deadline) => {
                let left = deadline.saturating_sub(now);
                match Timeout::of(number, arguments)? {
                    Timeout::Milliseconds(index) => {
                        let milliseconds = left.as_nanos().div_ceil(1_000_000);
                        arguments[index] = milliseconds.min(i32::MAX as u128) as u64;
                    }
                    Timeout::Timespec(index) => {
                        arguments[index] = at.stack().checked_sub(RED_ZONE_BYTES + 16)?;
                        let seconds = left.as_secs().min(i64::MAX as u64);
                        thread.write(arguments[index], &[seconds, left.subsec_nanos().into()])?;
                    }
                    Timeout::Absent => {}
                }
            }
            Self::Copy { kept, .. } => {
                arguments[if number == libc::SYS_sendfile { 3 } else { 4 }] = *kept;
            }
            Self::Bytes(_, buffers) => {
                let ([descriptor, _, flags, ..], &(address, length)) =
                    (arguments, buffers.front()?);
                match number {
                    libc::SYS_getrandom => (arguments[0], arguments[1]) = (address, length),
                    libc::SYS_sendfile => arguments[3] = length,
                    libc::SYS_readv => {
                        (number, arguments) =
                            (libc::SYS_read, [descriptor, address, length, 0, 0, 0])
                    }
                    libc::SYS_sendmsg | libc::SYS_recvmsg => {
                        number = if number == libc::SYS_sendmsg {
                            libc::SYS_sendto
                        } else {
                            libc::SYS_recvfrom
                        };
                        arguments = [descriptor, address, length, flags, 0, 0];
                    }
                    _ => {
                        number = if number == libc::SYS_writev { libc::SYS_write } else { number };
                        (arguments[1], arguments[2]) = (address, length);
                    }
                }
            }
        }
        Some(at.calling(at.instruction().wrapping_sub(SYSCALL_BYTES), number, arguments))
    }

    /// Takes in the result of a call, and says whether to make another.
    pub fn goes_on(&mut self, result: i64) -> bool {
        let Self::Bytes(done, buffers) = self else { return is_interruption(result) };
        let mut count = result.max(0) as u64;
        *done = done.saturating_add(count);
        buffers.retain_mut(|(address, length)| {
            let part = count.min(*length);
            (*address, *length, count) = (address.wrapping_add(part), *length - part, count - part);
            *length > 0
        });
        !buffers.is_empty() && (result > 0 || is_interruption(result))
    }

    /// What the program is told. A call that has moved bytes returns their count, whatever ended it.
    pub fn result(&self, last: i64) -> i64 {
        match *self {
            Self::Bytes(done, _) => done as i64,
            Self::Copy { done: 0, .. } if last == EINTR => ERESTARTSYS,
            Self::Copy { done: done @ 1.., .. } => (done as i64).saturating_add(last.max(0)),
            _ => last,
        }
    }
}

impl Timeout {
    /// `None` for a call that an interruption does not leave as if it had never been made.
    fn of(number: i64, arguments: [u64; 6]) -> Option<Self> {
        let [first, second, ..] = arguments.map(|it| it as i32);
        Some(match number {
            SYS_POLL => Self::Milliseconds(2),
            SYS_EPOLL_WAIT | libc::SYS_epoll_pwait => Self::Milliseconds(3),
            libc::SYS_nanosleep => Self::Timespec(0),
            libc::SYS_rt_sigtimedwait => Self::Timespec(2),
            libc::SYS_clock_nanosleep if second & libc::TIMER_ABSTIME == 0 => {
                if WALL_CLOCKS.contains(&first) { Self::Timespec(2) } else { Self::Absent }
            }
            libc::SYS_futex if second & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT => {
                Self::Timespec(3)
            }
            libc::SYS_epoll_pwait2 => Self::Timespec(3),
            libc::SYS_io_getevents => Self::Timespec(4),
            libc::SYS_clock_nanosleep | libc::SYS_futex => Self::Absent,
            _ if TRANSFERS.contains(&number) => Self::Absent,
            _ => return None,
        })
    }
}

/// These use up what they write, so they cannot begin anew. Their callers expect a short count.
pub(super) fn is_copy(number: i64) -> bool {
    [libc::SYS_splice, libc::SYS_sendfile, libc::SYS_copy_file_range].contains(&number)
}

/// Whether such a call can wait for a time that counts from its start.
pub(super) fn may_be_timed(number: i64, arguments: [u64; 6]) -> bool {
    number == libc::SYS_restart_syscall
        || Timeout::of(number, arguments).is_some_and(|it| !matches!(it, Timeout::Absent))
}

/// Whether the kernel can resume this timed wait by itself.
pub(super) fn keeps_deadline(number: i64) -> bool {
    [SYS_POLL, libc::SYS_nanosleep, libc::SYS_clock_nanosleep, libc::SYS_futex].contains(&number)
}

/// Whether the thread was interrupted in an `epoll_pwait` that blocks signals of its own choice.
pub(super) fn has_own_mask(at: &Registers) -> bool {
    [libc::SYS_epoll_pwait, libc::SYS_epoll_pwait2].contains(&at.call())
        && at.result() == ERESTARTNOHAND
        && at.arguments()[4] != 0
}

/// `None` unless a thread with the registers `now` is resuming a wait like the one that it was left to
/// resume with `then`. Otherwise this says whether it has entered the kernel again for that.
pub(super) fn is_resuming(now: &Registers, then: &Registers) -> Option<bool> {
    (now.arguments() == then.arguments() && now.stack() == then.stack()).then_some(())?;
    match then.instruction().wrapping_sub(now.instruction()) {
        0 if now.result() == ERESTART_RESTARTBLOCK => Some(now.call() == libc::SYS_restart_syscall),
        SYSCALL_BYTES if now.result() == libc::SYS_restart_syscall => Some(false),
        _ => None,
    }
}

fn is_interruption(result: i64) -> bool {
    result == EINTR || (ERESTART_RESTARTBLOCK..=ERESTARTSYS).contains(&result)
}

/// Never less than the truth, or `None` if the wait has no such limit.
fn time_left(thread: Thread, at: &Registers, timeout: &Timeout, sleep: &Sleep) -> Option<Duration> {
    let arguments = at.arguments();
    let time_at = |address| {
        let [seconds, nanoseconds] = thread.words(address)?;
        Some(Duration::new(seconds, (nanoseconds % 1_000_000_000) as u32))
    };
    let whole = match *timeout {
        Timeout::Milliseconds(index) => {
            Duration::from_millis(u64::try_from(arguments[index] as i32).ok()?)
        }
        Timeout::Timespec(index) => {
            // A sleep can ask to be told what is left.
            let is_sleep = [libc::SYS_nanosleep, libc::SYS_clock_nanosleep].contains(&at.call());
            if is_sleep && arguments[index + 1] != 0 {
                return time_at(arguments[index + 1]);
            }
            time_at(arguments[index])?
        }
        Timeout::Absent => return None,
    };
    Some(whole.saturating_sub(sleep.length(thread, [at.stack(), at.instruction()])))
}

/// A wait that was stopped and continued has lost its number, but not its arguments. `place` is the
/// function of the kernel's in which it slept.
fn resumed_call(place: &str, [first, ..]: [u64; 6]) -> Option<i64> {
    if place.contains("nanosleep") {
        // The id of a clock of processor time is a negative `int`, which can look like an address.
        let is_clock = (first as i64) < 4096 || place.contains("cpu");
        Some(if is_clock { libc::SYS_clock_nanosleep } else { libc::SYS_nanosleep })
    } else if place.contains("futex") {
        Some(libc::SYS_futex)
    } else {
        place.contains("poll").then_some(SYS_POLL)
    }
}

fn buffers(thread: Thread, number: i64, arguments: [u64; 6]) -> Option<VecDeque<(u64, u64)>> {
    let [first, second, third, fourth, ..] = arguments;
    let [list, count] = match number {
        libc::SYS_getrandom => return Some([(first, second)].into()),
        libc::SYS_read | libc::SYS_write | libc::SYS_sendto | libc::SYS_recvfrom => {
            return Some([(second, third)].into());
        }
        libc::SYS_sendfile => return Some([(0, fourth.min(TRANSFER_BYTES_MAX))].into()),
        libc::SYS_readv | libc::SYS_writev => [second, third],
        libc::SYS_recvmsg | libc::SYS_sendmsg => thread.words(second.checked_add(16)?)?,
        _ => return None,
    };
    let bytes = thread.read(list, 16 * count.min(libc::UIO_MAXIOV as u64) as usize)?;
    let word = u64::from_ne_bytes;
    Some(bytes.as_chunks().0.chunks_exact(2).map(|it| (word(it[0]), word(it[1]))).collect())
}

/// Whether only a signal or an error makes the call return before it has done all that it was asked.
fn waits_for_all(thread: Thread, number: i64, arguments: [u64; 6]) -> bool {
    let [descriptor, _, third, fourth, ..] = arguments.map(|it| it as i32);
    let link = format!("/proc/{}/fd/{descriptor}", thread.0);
    // From the cache, since asking a FUSE file would wait for its server.
    let file = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok();
    let kind = file.map(|it| FileType::from_raw_mode(it.stx_mode.into()));
    let info = thread.text(&format!("fdinfo/{descriptor}"));
    let flags = field(&info, "flags:").and_then(|it| u32::from_str_radix(it, 8).ok());
    let blocks = flags.is_some_and(|it| it & OFlags::NONBLOCK.bits() == 0);
    // These are `/dev/zero`, `/dev/full` and the two random ones.
    let is_endless = kind == Some(FileType::CharacterDevice)
        && file
            .is_some_and(|it| it.stx_rdev_major == 1 && [5, 7, 8, 9].contains(&it.stx_rdev_minor));
    match number {
        libc::SYS_getrandom => true,
        libc::SYS_read => is_endless,
        libc::SYS_write | libc::SYS_writev => {
            blocks && matches!(kind, Some(FileType::Fifo | FileType::Socket))
        }
        libc::SYS_sendto => blocks && fourth & libc::MSG_DONTWAIT == 0,
        libc::SYS_sendmsg => blocks && third & libc::MSG_DONTWAIT == 0,
        libc::SYS_sendfile => blocks && kind == Some(FileType::Socket),
        libc::SYS_readv => false,
        _ => {
            let flags = if number == libc::SYS_recvmsg { third } else { fourth };
            let asked = flags & (libc::MSG_WAITALL | libc::MSG_DONTWAIT | libc::MSG_PEEK);
            blocks && asked == libc::MSG_WAITALL && stream(thread, descriptor).is_some()
        }
    }
}

/// The fewest bytes with which this call returns from a socket, unless that has ended.
fn low_mark(thread: Thread, number: i64, arguments: [u64; 6]) -> u64 {
    let flags = match number {
        libc::SYS_recvmsg => arguments[2] as i32,
        libc::SYS_recvfrom => arguments[3] as i32,
        _ => 0,
    };
    let waits = |socket: &OwnedFd| {
        flags & (libc::MSG_DONTWAIT | libc::MSG_PEEK | libc::MSG_OOB) == 0
            && fcntl_getfl(socket).is_ok_and(|it| !it.contains(OFlags::NONBLOCK))
    };
    let socket = stream(thread, arguments[0] as i32).filter(waits);
    socket
        .and_then(|it| socket_calls::number(it, libc::SOL_SOCKET, libc::SO_RCVLOWAT).ok())
        .map_or(1, |mark| mark as u64)
}

/// The socket, if it is a stream. A short datagram is whole, whatever the flags of the call that received it.
fn stream(thread: Thread, descriptor: i32) -> Option<OwnedFd> {
    let name = std::fs::read_link(format!("/proc/{}/fd/{descriptor}", thread.0)).ok()?;
    let process = thread.first().filter(|_| name.to_string_lossy().starts_with("socket:"))?;
    let socket = super::holdings::duplicate(process.0, descriptor).ok();
    socket.filter(|it| rustix::net::sockopt::socket_type(it) == Ok(rustix::net::SocketType::STREAM))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resumed_sleep_on_processor_time_is_not_taken_for_a_plain_one() {
        let arguments = [u64::from(-6_i32 as u32), 0, 0, 0, 0, 0];
        assert_eq!(resumed_call("do_cpu_nanosleep", arguments), Some(libc::SYS_clock_nanosleep));
        assert_eq!(resumed_call("do_nanosleep", arguments), Some(libc::SYS_nanosleep));
    }
}
