//! The timer of a dial or a channel that is waiting for an answer.

use std::time::Duration;

use driftline_mesh::{STALL, Time};

use crate::limits::{BACKOFF_MAX, LONG_AGO};

/// This many timeouts come without a longer wait, or a few losses in a row would make a stall.
const QUICK_TIMEOUTS: u32 = 2;

#[derive(Clone, Copy)]
pub(crate) struct Retry {
    /// When the wait began or last made progress, and when it becomes a stall. Both leave out the time
    /// for which the first repeat was held back, since one lost packet says nothing of the path.
    since: Time,
    stalls_at: Time,
    due: Time,
    /// Nor is it due before this, if the peer has been absent during this wait.
    spared_until: Option<Time>,
    /// The answer was not there by `due`, and the question has not yet been sent again.
    is_overdue: bool,
    /// How many answers in a row have been overdue.
    timeouts: u32,
    /// The peer has answered a probe during this wait.
    is_answered: bool,
}

impl Retry {
    pub fn new(now: Time, timeout: Duration) -> Self {
        let stalls_at = now + (3 * timeout).clamp(STALL, 2 * STALL);
        Self {
            since: now,
            stalls_at,
            due: now + timeout,
            spared_until: None,
            is_overdue: false,
            timeouts: 0,
            is_answered: false,
        }
    }

    /// The peer has answered, but what is awaited has not come.
    pub fn answered(self, now: Time, timeout: Duration) -> Self {
        let is_answered = self.is_answered || self.timeouts > 0;
        Self {
            since: self.since,
            stalls_at: self.stalls_at,
            is_answered,
            ..Self::new(now, timeout)
        }
    }

    /// Something else has come from the peer, so a cut may have healed, and a long back-off ends.
    pub fn heard(self, now: Time, timeout: Duration) -> Self {
        Self { due: self.due.min(now + timeout), ..self }
    }

    /// The next repeat waits for as long as the peer has been `absent`, or for nothing if it is no longer.
    pub fn spare(&mut self, now: Time, absent: Option<Time>) {
        self.spared_until =
            absent.map(|since| now + now.since(since)).or(self.spared_until.map(|_| now));
    }

    pub fn since(&self) -> Time {
        self.since
    }

    pub fn stalls_at(&self) -> Option<Time> {
        (!self.is_overdue || self.is_silent()).then_some(self.stalls_at)
    }

    /// When the answer becomes overdue, unless it is already.
    pub fn due(&self) -> Option<Time> {
        (!self.is_overdue).then_some(self.due.max(self.spared_until.unwrap_or(LONG_AGO)))
    }

    pub fn timeouts(&self) -> u32 {
        self.timeouts
    }

    /// Whether a repeat has gone unanswered too, so that the peer may be dead.
    pub fn is_silent(&self) -> bool {
        self.timeouts > 1 || self.spared_until.is_some()
    }

    /// Whether what is missing was probably lost to a cut, or to a filter that lets only probes by.
    /// Neither says anything of queues.
    pub fn was_cut(&self) -> bool {
        self.timeouts > 4 || self.is_answered || self.spared_until.is_some()
    }

    /// Returns whether the answer has just become overdue.
    pub fn on_time(&mut self, now: Time) -> bool {
        let has_expired = self.due().is_some_and(|due| due <= now);
        self.is_overdue |= has_expired;
        self.timeouts = self.timeouts.saturating_add(has_expired.into());
        has_expired
    }

    pub fn on_sent(&mut self, now: Time, timeout: Duration) {
        if !self.is_silent() {
            let held_back = now.since(self.due);
            (self.since, self.stalls_at) = (self.since + held_back, self.stalls_at + held_back);
        }
        let doubled = timeout * (1 << self.timeouts.saturating_sub(QUICK_TIMEOUTS).min(8));
        (self.due, self.is_overdue) = (now + doubled.min(BACKOFF_MAX).max(timeout), false);
    }
}
