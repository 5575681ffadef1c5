//! The timer of a dial or a channel that is waiting for an answer.

use std::time::Duration;

use driftline_mesh::{STALL, Time};

use crate::limits::BACKOFF_MAX;

/// This many timeouts come without a longer wait, or a few losses in a row would make a stall.
const QUICK_TIMEOUTS: u32 = 2;

#[derive(Clone, Copy)]
pub(crate) struct Retry {
    /// When the wait began, or last made progress.
    pub since: Time,
    /// When the wait becomes a stall.
    pub stalls_at: Time,
    /// When the answer is overdue. `None` once it is, until the question has been sent again.
    pub due: Option<Time>,
    /// How many answers in a row have been overdue.
    pub timeouts: u32,
}

impl Retry {
    pub fn new(now: Time, timeout: Duration) -> Self {
        let stalls_at = now + (2 * timeout).clamp(STALL, 2 * STALL);
        Self { since: now, stalls_at, due: Some(now + timeout), timeouts: 0 }
    }

    /// Returns whether the answer has just become overdue.
    pub fn on_time(&mut self, now: Time) -> bool {
        let is_overdue = self.due.take_if(|due| *due <= now).is_some();
        self.timeouts = self.timeouts.saturating_add(is_overdue.into());
        is_overdue
    }

    pub fn on_sent(&mut self, now: Time, timeout: Duration) {
        let doubled = timeout * (1 << self.timeouts.saturating_sub(QUICK_TIMEOUTS).min(8));
        self.due = Some(now + doubled.min(BACKOFF_MAX).max(timeout));
    }

    /// Whether a repeat has gone unanswered too, so that the peer may be dead.
    pub fn is_silent(&self) -> bool {
        self.timeouts > 1
    }
}
