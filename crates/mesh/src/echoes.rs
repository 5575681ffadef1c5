//! How far the network has got with what this node has sent, and whether a queue is building up in it.
//!
//! A queue keeps its packets in order. So until some node has echoed a later stamp, a question may only be
//! waiting there, and to ask again would lengthen the wait. A queue that fills gives itself away by round
//! trips that grow. Those of a long path stay alike, and a node that wakes answers its oldest question first.

use std::time::Duration;

use crate::limits::*;
use crate::time::Time;

pub(crate) struct Echoes {
    /// The latest of this node's stamps that any other has echoed directly, and when that echo came.
    sent: Time,
    came: Time,
    /// When the first heartbeat was sent since then.
    asked: Time,
    /// When the links last stalled behind a burst of their own.
    burst: Time,
    quickest: Duration,
    /// While every echo is slow, the round trip from which their growth is measured.
    base: Option<Duration>,
    /// When they were last found to have grown, unless a quick one has come since.
    grown: Time,
}

impl Echoes {
    pub fn new(now: Time) -> Self {
        let (quickest, base, grown) = (DEADLINE, None, Time::LONG_AGO);
        Self {
            sent: now,
            came: now,
            asked: Time::NEVER,
            burst: Time::LONG_AGO,
            quickest,
            base,
            grown,
        }
    }

    pub fn on_burst(&mut self, now: Time) {
        self.burst = now;
    }

    pub fn on_heartbeat(&mut self, now: Time) {
        self.asked = self.asked.min(now);
    }

    /// A question that was `sent` at that time has had a direct answer.
    pub fn on_answer(&mut self, now: Time, sent: Time, by_udp: bool) {
        if sent <= self.sent || sent > now {
            return;
        }
        self.asked = Time::NEVER;
        let round_trip = now.since(sent);
        // A node that wakes sends all its answers at once.
        let is_steady = self.base.is_some() && now.since(self.came) >= SWEEP;
        (self.came, self.sent, self.quickest) = (now, sent, self.quickest.min(round_trip));
        let base = self.base.map_or(round_trip, |base| base.min(round_trip));
        (self.base, self.grown) = match round_trip {
            it if it < self.quickest + QUEUEING => (None, Time::LONG_AGO),
            // A carrier that repeats turns each loss into a delay, which says nothing of a queue.
            _ if !by_udp => return,
            it if it >= base + GROWTH => (Some(it), now),
            it if it >= self.quickest + BACKLOG && is_steady => (Some(base), now),
            _ => (Some(base), self.grown),
        };
    }

    /// A link's packet has come out of a queue.
    pub fn on_late_packet(&mut self, now: Time) {
        if self.are_stale(now) {
            (self.came, self.grown) = (now, now);
        }
    }

    /// The backlog is so long that heartbeats come back too late to count.
    pub fn prove_nothing(&self, now: Time) -> bool {
        self.show_backlog(now) && self.are_stale(now)
    }

    /// A heartbeat has gone unanswered after a burst, and no other echo has come meanwhile. Once all evidence
    /// is stale too, a cut is likelier than a queue, and the search for a way round it cannot wait.
    pub fn may_be_queued(&self, now: Time) -> bool {
        now.since(self.asked) >= SUSPICION && now.since(self.came.min(self.burst)) < FRESH
    }

    /// A queue has built up, and has not drained. It still delivers, so this node is not cut off.
    pub fn show_backlog(&self, now: Time) -> bool {
        now.since(self.grown) < STRAIN_MEMORY
            && now.since(self.came) < FRESH + self.came.since(self.sent)
    }

    fn are_stale(&self, now: Time) -> bool {
        now.since(self.sent) >= ECHO_AGE_MAX
    }
}
