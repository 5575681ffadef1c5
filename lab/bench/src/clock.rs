//! The history's clock, which every process of a run shares; a run's timeline, and an alarm, on it.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use driftline_history::Correction;
pub use driftline_history::{Nanos, now};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000 * MILLISECOND;

pub fn nanos(seconds: f64) -> Nanos {
    (seconds * SECOND as f64) as Nanos
}

pub fn seconds(span: Nanos) -> f64 {
    span as f64 / SECOND as f64
}

/// When to wake for something that is due `at`. Never earlier, because our clock is read first;
/// but a corrected clock may outrun this machine's timers, so then it errs on the early side.
pub fn instant(at: Nanos) -> Instant {
    let left = at.saturating_sub(now());
    let early = if Correction::is_adopted() { left / 1_024 } else { 0 };
    Instant::now() + Duration::from_nanos(left - early)
}

/// Waits for sockets or for an exact time. A poll's own timeout rounds up to a millisecond, which
/// would count against every wait that is measured from when it was due.
pub struct Poller {
    poll: Poll,
    events: Events,
    alarm: OwnedFd,
}

impl Poller {
    const ALARM: Token = Token(usize::MAX);

    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let alarm = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        let source = &mut SourceFd(&alarm.as_raw_fd());
        poll.registry().register(source, Self::ALARM, Interest::READABLE)?;
        Ok(Self { poll, events: Events::with_capacity(1024), alarm })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Watches both kinds of edge on `socket`, until it is closed.
    pub fn watch(&self, socket: &impl AsRawFd, token: usize) -> io::Result<()> {
        let both = Interest::READABLE | Interest::WRITABLE;
        self.registry().register(&mut SourceFd(&socket.as_raw_fd()), Token(token), both)
    }

    /// Returns the tokens that have had an edge, as soon as there is one, and at `until` at the latest.
    pub fn wait(&mut self, until: Nanos) -> io::Result<Vec<usize>> {
        // A time of zero would switch the alarm off.
        let at = until.max(1);
        let it_value = Timespec { tv_sec: (at / SECOND) as i64, tv_nsec: (at % SECOND) as i64 };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::ABSTIME, &once)?;
        match self.poll.poll(&mut self.events, None) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let tokens = self.events.iter().map(|event| event.token());
        Ok(tokens.filter(|&token| token != Self::ALARM).map(|token| token.0).collect())
    }
}

/// Things to do at given times. Those of one instant come in the order in which they were added.
pub struct Agenda<T> {
    items: std::collections::BTreeMap<(Nanos, u64), T>,
    added: u64,
}

impl<T> Agenda<T> {
    pub fn add(&mut self, at: Nanos, item: T) {
        self.items.insert((at, self.added), item);
        self.added += 1;
    }

    pub fn next_at(&self) -> Option<Nanos> {
        self.items.first_key_value().map(|(&(at, _), _)| at)
    }

    /// Takes the earliest item that is due by `now`, with the time at which it was due.
    pub fn take_due(&mut self, now: Nanos) -> Option<(Nanos, T)> {
        let first = self.items.first_entry().filter(|first| first.key().0 <= now)?;
        Some((first.key().0, first.remove()))
    }
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { items: Default::default(), added: 0 }
    }
}

/// The instants that divide a run.
#[derive(Clone, Copy, Debug)]
pub struct Timeline {
    /// When the warm-up begins.
    pub start: Nanos,
    pub zero: Nanos,
    pub end: Nanos,
}

impl Timeline {
    /// The instant that a workload calls `time_s`.
    pub fn at(self, time_s: f64) -> Nanos {
        if time_s < 0.0 { self.zero - nanos(-time_s) } else { self.zero + nanos(time_s) }
    }

    pub fn measures(self, at: Nanos) -> bool {
        (self.zero..self.end).contains(&at)
    }
}
