//! What this node says of itself in every sign: that it is behind on its links, or short of CPU.

use std::time::Duration;

use crate::limits::ms;
use crate::time::Time;

/// A node is strained if two ticks in a row come this late. A pause delays only one.
const TICK_LATE: Duration = ms(100);
const STRAINED_FOR: Duration = ms(3_000);
/// Outlasts the time between two signs.
pub(crate) const BEHIND_FOR: Duration = ms(2_000);

#[derive(Clone, Copy, Default)]
pub(crate) struct Condition {
    pub behind: Option<Time>,
    strained: Option<Time>,
    /// How late the last tick came.
    pub lateness: Duration,
}

impl Condition {
    pub fn note_tick(&mut self, now: Time, due: Time) {
        let before = std::mem::replace(&mut self.lateness, now.since(due));
        if before.min(self.lateness) >= TICK_LATE {
            self.strained = Some(now);
        }
    }

    pub fn is_behind(self, now: Time) -> bool {
        self.behind.is_some_and(|at| now.since(at) < BEHIND_FOR)
    }

    pub fn is_strained(self, now: Time) -> bool {
        self.strained.is_some_and(|at| now.since(at) < STRAINED_FOR)
    }
}
