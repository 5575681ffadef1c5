//! Whether a full queue is dropping this node's heartbeats.
//!
//! A death or a cut is clean: each witness answers every time or never. Only a path that works and is
//! overloaded loses some heartbeats and passes later ones. So a miss counts once its witness has answered
//! again, and only beside a second sign of a queue, which a path that is merely lossy does not give.

use std::time::Duration;

use crate::Table;
use crate::driver::NodeId;
use crate::limits::*;
use crate::time::Time;

/// A brief cut loses all heartbeats in a row, and must not count as many drops.
const MISSES_IN_A_ROW_MAX: usize = 2;

pub(crate) struct Drops {
    quickest: Duration,
    /// When the latest heartbeat that each witness has answered was sent.
    answered: Table<Time>,
    /// When the latest were found, oldest first.
    found: [Time; DROPS_MANY],
}

impl Drops {
    pub fn new() -> Self {
        Self { quickest: DEADLINE, answered: Table::default(), found: [Time::LONG_AGO; DROPS_MANY] }
    }

    /// A witness has answered the heartbeat that was `sent` at that time.
    pub fn on_answer(&mut self, now: Time, witness: NodeId, sent: Time, is_overrun: bool) {
        self.answered.retain(|_, latest| now.since(*latest) < CONGESTION_MEMORY);
        let latest = self.answered.entry(witness).or_insert(sent);
        let missed = sent.since(*latest + HEARTBEAT / 2).div_duration_f32(HEARTBEAT) as usize;
        *latest = sent.max(*latest);
        let round_trip = now.since(sent);
        self.quickest = self.quickest.min(round_trip);
        // An answer that is later still has more likely waited for the end of a pause.
        if is_overrun || (self.quickest + QUEUEING..ECHO_AGE_MAX).contains(&round_trip) {
            let count = missed.min(MISSES_IN_A_ROW_MAX);
            self.found[..count].fill(now);
            self.found.rotate_left(count);
        }
    }

    pub fn latest(&self) -> Time {
        self.found[DROPS_MANY - 1]
    }

    /// So many are dropped that the silence of a peer says little.
    pub fn are_many(&self, now: Time) -> bool {
        now.since(self.found[0]) < DEADLINE
    }
}
