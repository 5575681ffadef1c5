//! Whether a full queue is dropping this node's heartbeats.
//!
//! A death or a cut is clean: each witness answers every time or never. Only a path that works and is
//! overloaded loses some heartbeats and passes later ones. So a miss counts once its witness has answered
//! again, and only beside a second sign of a queue, which a path that is merely lossy does not give.

use std::time::Duration;

use crate::driver::NodeId;
use crate::limits::*;
use crate::time::Time;

/// A brief cut loses all heartbeats in a row, and must not count as many drops.
const MISSES_IN_A_ROW_MAX: usize = 3;

pub(crate) struct Drops {
    quickest: Duration,
    /// To whom each recent heartbeat went and when, unless it or a later one has been answered.
    unanswered: Vec<(NodeId, Time)>,
    /// A bit for each of the last 32 heartbeats that count, which is set if it was dropped.
    outcomes: u32,
    /// When a drop was last found.
    latest: Time,
    /// When an answer last came that had met no queue.
    quick: Time,
    /// How many answers in a row have been late.
    late_answers: u8,
}

impl Drops {
    pub fn new() -> Self {
        Self {
            quickest: DEADLINE,
            unanswered: Vec::new(),
            outcomes: 0,
            latest: Time::LONG_AGO,
            quick: Time::LONG_AGO,
            late_answers: 0,
        }
    }

    pub fn on_sent(&mut self, now: Time, witness: NodeId) {
        self.unanswered.retain(|it| now.since(it.1) < DEADLINE);
        self.unanswered.push((witness, now));
    }

    /// A witness has answered the heartbeat that was `sent` at that time.
    pub fn on_answer(&mut self, now: Time, witness: NodeId, sent: Time, is_overrun: bool) {
        let earlier = self.unanswered.extract_if(.., |it| it.0 == witness && it.1 <= sent);
        let missed = earlier.filter(|it| it.1 < sent).count();
        let round_trip = now.since(sent);
        self.quickest = self.quickest.min(round_trip);
        // An answer that is later still has more likely waited for the end of a pause.
        let is_queued =
            is_overrun || (self.quickest + QUEUEING..ECHO_AGE_MAX).contains(&round_trip);
        if round_trip < self.quickest + QUEUEING {
            self.quick = now;
        }
        let is_late = round_trip >= self.quickest + LATE_ANSWER;
        self.late_answers = if is_late { self.late_answers.saturating_add(1) } else { 0 };
        if is_queued && missed > 0 {
            // A queue holds every answer up. Behind a policer only those are slow that a lifeline has repeated.
            if is_overrun || now.since(self.quick) >= FRESH {
                self.outcomes = !(!self.outcomes << missed.min(MISSES_IN_A_ROW_MAX));
            }
            self.latest = now;
        }
        self.outcomes <<= 1;
    }

    pub fn latest(&self) -> Time {
        self.latest
    }

    /// One has lately been dropped, and none answered quickly. Behind a policer only a lifeline's are slow.
    pub fn is_queue_standing(&self, now: Time) -> bool {
        now.since(self.latest) < DEADLINE && now.since(self.quick) >= FRESH
    }

    /// Every answer has long been late, so most of those that are missing are only on their way.
    pub fn is_queue_deep(&self) -> bool {
        usize::from(self.late_answers) >= 2 * WITNESSES_PER_NODE
    }

    /// So many are dropped that the silence of a peer says little.
    pub fn are_many(&self, now: Time) -> bool {
        self.outcomes.count_ones() >= DROPS_MANY && now.since(self.latest) < FRESH
    }
}
