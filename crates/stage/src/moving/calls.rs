//! What is left of a system call that was interrupted by stopping its thread.
//!
//! The kernel starts most calls again by itself. But it ends `epoll_wait` with `EINTR`, it returns
//! early from a long write to a pipe, and it keeps the deadline of a sleep where no move can carry
//! it. A program that handles no signals may never look for any of that. So the rest of such a call is
//! worked out here, and `threads` has the thread do it before it returns to the program.

mod transfer;

use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::transfer::{Call, Transfer};
use super::clocks::Clocks;
use super::sleep::Sleep;
use driftline_twin::trace::{Registers, Thread};

/// The kernel's own results for a call that it is to start again: unless a handler forbids that, in
/// any case, unless a handler runs, and from a deadline that it has kept.
pub(crate) const ERESTARTSYS: i64 = -512;
pub(crate) const ERESTARTNOINTR: i64 = -513;
pub(crate) const ERESTARTNOHAND: i64 = -514;
pub(crate) const ERESTART_RESTARTBLOCK: i64 = -516;
pub(crate) const EINTR: i64 = -(libc::EINTR as i64);

/// Their numbers on x86-64. Other processors do not have these calls.
const SYS_POLL: i64 = 7;
const SYS_EPOLL_WAIT: i64 = 232;
/// These end with `EINTR`, most of them only on a socket that has a timeout, and have then done nothing.
const TRANSFERS: [i64; 18] = [
    libc::SYS_accept,
    libc::SYS_accept4,
    libc::SYS_connect,
    libc::SYS_recvmmsg,
    libc::SYS_sendmmsg,
    libc::SYS_semop,
    libc::SYS_io_uring_enter,
    libc::SYS_read,
    libc::SYS_readv,
    libc::SYS_recvfrom,
    libc::SYS_recvmsg,
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_sendto,
    libc::SYS_sendmsg,
    libc::SYS_sendfile,
    libc::SYS_preadv2,
    libc::SYS_pwritev2,
];
const WALL_CLOCKS: [i32; 4] =
    [libc::CLOCK_REALTIME, libc::CLOCK_MONOTONIC, libc::CLOCK_BOOTTIME, libc::CLOCK_TAI];
pub(crate) const SYSCALL_BYTES: u64 = 2;
/// A function may keep data this far below its stack pointer.
const RED_ZONE_BYTES: u64 = 128;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Rest {
    /// The registers say all that the kernel needs.
    Nothing,
    /// The call starts again before any handler runs, and a signal that waits then interrupts it.
    Again,
    /// It waits until the program's monotonic clock shows this.
    Until(Duration),
    /// It waits without a limit, and no handler may run before it has begun again.
    Endless,
    Transfer(Transfer),
    /// A `sendfile` or the like has copied `done` bytes, and the node has taken the next `kept` as well. The
    /// call is made again for just those, so that the program is told of them.
    Copy {
        done: u64,
        kept: u64,
    },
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
        let (call, frame) =
            (Call::of(thread, registers), [registers.stack(), registers.instruction()]);
        let began = || {
            let slept = sleep.length(thread, frame);
            clocks.read()[0].saturating_sub(slept)
        };
        match result {
            _ if number < 0 || registers.is_wound_back() => Self::Nothing,
            ERESTARTNOINTR | ERESTARTNOHAND => Self::Again,
            EINTR if let Some(rest) = Transfer::unbegun(call, began) => Self::Transfer(rest),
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
                Transfer::short(call, result as u64, began).map_or(Self::Nothing, Self::Transfer)
            }
            _ => Self::Nothing,
        }
    }

    /// When the warden must end the call that it has the thread make, since no argument can say that.
    pub fn alarm(&self) -> Option<Duration> {
        if let Self::Transfer(it) = self { it.deadline } else { None }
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
                        arguments[index] = room_below(&at)?;
                        let seconds = left.as_secs().min(i64::MAX as u64);
                        thread.write(arguments[index], &[seconds, left.subsec_nanos().into()])?;
                    }
                    Timeout::Absent => {}
                }
            }
            Self::Copy { kept, .. } => {
                arguments[if number == libc::SYS_sendfile { 3 } else { 4 }] = *kept;
            }
            Self::Transfer(it) => (number, arguments) = it.next_call(Call::of(thread, &at), &at)?,
        }
        Some(at.calling(at.instruction().wrapping_sub(SYSCALL_BYTES), number, arguments))
    }

    /// Takes in the registers with which such a call has `ended`, and says whether to make another.
    pub fn goes_on(
        &mut self,
        thread: Thread,
        at: &Registers,
        ended: &Registers,
        now: Duration,
    ) -> bool {
        match self {
            Self::Transfer(it) => it.goes_on(Call::of(thread, at), ended, now),
            _ => is_interruption(ended.result()),
        }
    }

    /// What the program is told. A call that has moved bytes returns their count, whatever ended it.
    pub fn result(&self, last: i64) -> i64 {
        match *self {
            Self::Transfer(ref it) => it.result(last),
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
            libc::SYS_epoll_pwait2 | libc::SYS_semtimedop => Self::Timespec(3),
            libc::SYS_io_getevents => Self::Timespec(4),
            libc::SYS_clock_nanosleep | libc::SYS_futex => Self::Absent,
            _ if TRANSFERS.contains(&number) => Self::Absent,
            _ => return None,
        })
    }
}

/// These use up what they write, so they cannot begin anew. Their callers expect a short count.
pub(crate) fn is_copy(number: i64) -> bool {
    [libc::SYS_splice, libc::SYS_sendfile, libc::SYS_copy_file_range].contains(&number)
}

/// Whether such a call can wait for a time that counts from its start.
pub(crate) fn may_be_timed(thread: Thread, number: i64, arguments: [u64; 6]) -> bool {
    number == libc::SYS_restart_syscall
        || Timeout::of(number, arguments).is_some_and(|it| !matches!(it, Timeout::Absent))
        || Call { thread, number, arguments }.timeout().is_some()
}

/// Whether the kernel can resume this timed wait by itself.
pub(crate) fn keeps_deadline(number: i64) -> bool {
    [SYS_POLL, libc::SYS_nanosleep, libc::SYS_clock_nanosleep, libc::SYS_futex].contains(&number)
}

/// Whether the thread was interrupted in an `epoll_pwait` that blocks signals of its own choice.
pub(crate) fn has_own_mask(at: &Registers) -> bool {
    [libc::SYS_epoll_pwait, libc::SYS_epoll_pwait2].contains(&at.call())
        && at.result() == ERESTARTNOHAND
        && at.arguments()[4] != 0
}

/// `None` unless a thread with the registers `now` is resuming a wait like the one that it was left to
/// resume with `then`. Otherwise this says whether it has entered the kernel again for that.
pub(crate) fn is_resuming(now: &Registers, then: &Registers) -> Option<bool> {
    (now.arguments() == then.arguments() && now.stack() == then.stack()).then_some(())?;
    match then.instruction().wrapping_sub(now.instruction()) {
        0 if now.result() != ERESTART_RESTARTBLOCK => None,
        0 if now.call() == libc::SYS_restart_syscall => Some(true),
        0 if now.whole_call() == then.whole_call() => Some(false),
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

/// The address of sixteen bytes on the thread's stack that a call of the warden's may use.
fn room_below(at: &Registers) -> Option<u64> {
    at.stack().checked_sub(RED_ZONE_BYTES + 16)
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
