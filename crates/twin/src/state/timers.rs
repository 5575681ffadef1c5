//! The timers of `alarm`, `setitimer` and `timer_create`.
//!
//! A twin's clocks go on through the move, so a timer keeps its deadline where the kernel takes one.
//! Elsewhere it gets the time that it had left, and is late by the length of the move, but never early.

use std::{fmt, io};

use rustix::time::{ClockId, clock_getres};
use serde::{Deserialize, Serialize};

use super::signals::Queue;
use super::{line, malformed, refusal, require};
use crate::script::{Data, Outcome, Script};
use crate::trace::Thread;
use crate::{args, procfs};

/// How often the timers are read before a move gives up on a quiet instant between two signals.
pub(super) const READINGS_MAX: usize = 8;
const NANOS: u64 = 1_000_000_000;
const PR_TIMER_CREATE_RESTORE_IDS: i32 = 77;
const INTERVAL_TIMERS: [i32; 3] = [libc::ITIMER_REAL, libc::ITIMER_VIRTUAL, libc::ITIMER_PROF];
pub(super) const CLOCKS: [i32; 3] =
    [libc::CLOCK_REALTIME, libc::CLOCK_MONOTONIC, libc::CLOCK_BOOTTIME];

/// Which timers a process has.
#[derive(Serialize, Deserialize)]
pub(super) struct Timers {
    posix: Vec<Posix>,
    has_intervals: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Posix {
    pub id: i32,
    pub clock: i32,
    /// The start of its `struct sigevent`.
    event: [u64; 3],
}

/// What they showed in the last stop.
#[derive(Serialize, Deserialize)]
pub(super) struct Readings {
    /// The program's monotonic clock, just afterwards.
    now: [u64; 2],
    /// Each one's `struct itimerval`.
    intervals: [[u64; 4]; 3],
    posix: Vec<Setting>,
}

/// In nanoseconds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Setting {
    pub interval: u64,
    /// Zero if it is not armed.
    pub value: u64,
    pub is_absolute: bool,
}

impl Timers {
    pub fn ask(
        script: &mut Script,
        first: Thread,
    ) -> io::Result<impl FnOnce(&Outcome) -> Self + use<>> {
        let posix = Posix::all_of(first)?;
        let are_plain = posix.iter().all(|it| CLOCKS.contains(&it.clock));
        require(are_plain, first, "has a timer on processor time or on an alarm clock")?;
        let intervals = ask_intervals(script);
        Ok(move |done: &Outcome| Self {
            posix,
            has_intervals: intervals.into_iter().any(|it| done.words(it) != [0; 4]),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.posix.is_empty() && !self.has_intervals
    }

    /// Returns a test of whether the timers got their ids. Before Linux 6.15 they are numbered from zero.
    pub fn give(
        &self,
        script: &mut Script,
        readings: &Readings,
    ) -> impl FnOnce(&Outcome) -> bool + use<> {
        // The twin's clock may be a little behind, and no time that was left may count from before `now`.
        let now = script.words(&readings.now);
        let until = args![libc::CLOCK_MONOTONIC, libc::TIMER_ABSTIME, now, 0];
        script.call(libc::SYS_clock_nanosleep, until);
        for (which, value) in INTERVAL_TIMERS.into_iter().zip(readings.intervals) {
            let value = if which == libc::ITIMER_REAL { value } else { less_a_tick(value) };
            let value = script.words(&value);
            script.call(libc::SYS_setitimer, args![which, value, 0]);
        }
        let mut ids = Vec::new();
        script.try_call(libc::SYS_prctl, args![PR_TIMER_CREATE_RESTORE_IDS, 1, 0, 0, 0]);
        for (timer, setting) in self.posix.iter().zip(&readings.posix) {
            let event = script.words(&[&timer.event[..], &[0; 5]].concat());
            let id = script.words(&[timer.id as u64]);
            script.call(libc::SYS_timer_create, args![timer.clock, event, id]);
            let (flags, value) = setting.write(script);
            script.call(libc::SYS_timer_settime, args![id.load(), flags, value, 0]);
            ids.push((id, timer.id as u64));
        }
        script.try_call(libc::SYS_prctl, args![PR_TIMER_CREATE_RESTORE_IDS, 0, 0, 0, 0]);
        |done| ids.into_iter().all(|(got, wanted)| done.words(got) == [wanted])
    }
}

impl Posix {
    pub fn all_of(process: Thread) -> io::Result<Vec<Self>> {
        let listing = procfs::read(format!("/proc/{}/timers", process.0))?;
        let listing = String::from_utf8_lossy(&listing);
        let lines: Vec<_> = listing.lines().collect();
        let all = lines.chunks(4).map(|it| Self::parse(&it.join("\n")));
        let mut all: Vec<_> = all.collect::<Option<_>>().ok_or_else(malformed)?;
        all.sort_by_key(|it| it.id);
        Ok(all)
    }

    pub fn signal(&self) -> i32 {
        self.event[1] as i32
    }

    /// A held thread that can take its signal, if it sends one.
    pub fn addressee(&self) -> Option<Thread> {
        let sends = (self.event[1] >> 32) as i32 != libc::SIGEV_NONE;
        Some(Thread(self.event[2] as i32)).filter(|it| sends && it.mask().is_some())
    }

    /// Whether `Overruns` can take its signal alone, and set it back on any node.
    pub fn is_countable_among(&self, all: &[Self]) -> bool {
        let is_rival = |it: &Self| it.id != self.id && it.signal() == self.signal();
        CLOCKS.contains(&self.clock) && !all.iter().any(is_rival)
    }

    fn parse(entry: &str) -> Option<Self> {
        let (signal, value) = line(entry, "signal:").split_once('/')?;
        let (how, whom) = line(entry, "notify:").split_once('.')?;
        let how = match how {
            "signal/pid" => libc::SIGEV_SIGNAL,
            "none/pid" => libc::SIGEV_NONE,
            "thread/pid" => libc::SIGEV_THREAD,
            "signal/tid" => libc::SIGEV_THREAD_ID,
            _ => return None,
        };
        let signal = signal.parse::<u32>().ok().map_or(0, u64::from);
        Some(Self {
            id: line(entry, "ID:").parse().ok()?,
            clock: line(entry, "ClockID:").parse().ok()?,
            event: [
                u64::from_str_radix(value, 16).ok()?,
                (how as u64) << 32 | signal,
                whom.parse().ok()?,
            ],
        })
    }
}

impl fmt::Display for Posix {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "timer {} on clock {}, with the event {:x?}", self.id, self.clock, self.event)
    }
}

impl Readings {
    pub fn ask(script: &mut Script, timers: &Timers) -> impl FnOnce(&Outcome) -> Self + use<> {
        let ask = |timer: &Posix| {
            let left = script.room(size_of::<libc::itimerspec>());
            script.call(libc::SYS_timer_gettime, args![timer.id, left]);
            // Machines differ in their time of day, and nothing shows whether the timer was set by that.
            (left, (timer.clock != libc::CLOCK_REALTIME).then(|| ask_clock(script, timer.clock)))
        };
        let posix: Vec<_> = timers.posix.iter().map(ask).collect();
        let (intervals, now) = (ask_intervals(script), ask_clock(script, libc::CLOCK_MONOTONIC));
        move |done| {
            let setting = |(left, now): (Data, Option<Data>)| {
                Setting::new(done.words(left), now.map(|it| nanoseconds(done.words(it))))
            };
            Self {
                now: done.words(now),
                intervals: intervals.map(|it| done.words(it)),
                posix: posix.into_iter().map(setting).collect(),
            }
        }
    }

    /// A timer whose signal is pending goes on only when that is taken. So the twin's is made to have just
    /// rung. `rung` has the ids of those POSIX timers, which then send their signals themselves.
    pub fn ring(
        &mut self,
        first: Thread,
        timers: &Timers,
        shared: &Queue,
        rung: &[i32],
    ) -> io::Result<()> {
        if let [seconds, microseconds, 0, left @ 0] = &mut self.intervals[0]
            && (*seconds, *microseconds) != (0, 0)
        {
            require(
                shared.has(libc::SIGALRM),
                first,
                "has ignored the signal of its interval timer",
            )?;
            *left = 1;
        }
        for id in rung {
            let index = timers.posix.iter().position(|it| it.id == *id);
            let setting =
                index.map(|it| &mut self.posix[it]).filter(|it| it.interval > 0 || it.value == 0);
            let setting = setting.ok_or_else(|| {
                refusal(first, "has a signal waiting from a timer that it has changed")
            })?;
            let is_counted =
                index.is_some_and(|it| timers.posix[it].is_countable_among(&timers.posix));
            require(setting.interval == 0 || is_counted, first, "has timers that share a signal")?;
            let last = if setting.is_absolute {
                setting.value.saturating_sub(setting.interval)
            } else {
                0
            };
            setting.value = last.max(1);
        }
        Ok(())
    }
}

impl Setting {
    /// From a `struct itimerspec` with the time that was left. It keeps its deadline if the clock has been
    /// read since.
    pub fn new([one, two, three, four]: [u64; 4], now: Option<u64>) -> Self {
        let left = nanoseconds([three, four]);
        let now = now.filter(|_| left > 0);
        let value = left.saturating_add(now.unwrap_or(0));
        Self { interval: nanoseconds([one, two]), value, is_absolute: now.is_some() }
    }

    /// The flags and the value for `timer_settime` or `timerfd_settime`.
    pub fn write(&self, script: &mut Script) -> (i32, Data) {
        let parts = [self.interval, self.value].map(|it| [it / NANOS, it % NANOS]);
        (self.is_absolute.into(), script.words(parts.as_flattened()))
    }
}

pub(super) fn nanoseconds([seconds, nanoseconds]: [u64; 2]) -> u64 {
    seconds.saturating_mul(NANOS).saturating_add(nanoseconds)
}

pub(super) fn ask_clock(script: &mut Script, clock: i32) -> Data {
    let now = script.room(size_of::<libc::timespec>());
    script.call(libc::SYS_clock_gettime, args![clock, now]);
    now
}

/// The kernel adds a tick to each timer on processor time that is set, which would add up over many moves.
fn less_a_tick(timer @ [one, two, seconds, microseconds]: [u64; 4]) -> [u64; 4] {
    let tick = clock_getres(ClockId::MonotonicCoarse).tv_nsec as u64;
    match nanoseconds([seconds, microseconds.saturating_mul(1000)]) {
        0 => timer,
        left => {
            let left = left.saturating_sub(tick).max(1000);
            [one, two, left / NANOS, left % NANOS / 1000]
        }
    }
}

fn ask_intervals(script: &mut Script) -> [Data; 3] {
    INTERVAL_TIMERS.map(|which| {
        let value = script.room(size_of::<libc::itimerval>());
        script.call(libc::SYS_getitimer, args![which, value]);
        value
    })
}
