//! Whether the path to one peer is congested, to judge by how long its answers to probes take.
//!
//! A queue that overflows drops most large packets and lets small ones by. For seconds on end that
//! looks like a wrong MTU or a filter on TCP, and only the time that packets stand in the queue tells
//! it from those. A path that is merely long takes as long, but takes the same time every time.
//!
//! A short queue adds too little time to be told by that alone. It shows when the links of either node
//! get their bytes through only by repeating many packets, which no filter brings about.

use std::time::Duration;

use crate::datagram::Hops;
use crate::limits::*;
use crate::time::Time;

pub(crate) struct Congestion {
    /// The shortest round trip so far, by the number of nodes that passed the probe on.
    shortest: [Duration; 3],
    /// Since when every answer has been slow.
    slow_since: Option<Time>,
    /// When one last came too soon to have stood in a queue.
    quick: Time,
    /// When answers last showed a queue.
    confirmed: Time,
    /// When the links of either node were last known to overrun it.
    overrun: Time,
}

impl Congestion {
    pub fn new() -> Self {
        Self {
            shortest: [DEADLINE; 3],
            slow_since: None,
            quick: Time::LONG_AGO,
            confirmed: Time::LONG_AGO,
            overrun: Time::LONG_AGO,
        }
    }

    /// The latest answer was slow, on a path that has lately had a queue.
    pub fn is_present(&self, now: Time) -> bool {
        self.slow_since.is_some() && self.is_recent(now)
    }

    /// How often to probe while frames are stuck.
    pub fn probe_gap(&self, now: Time) -> Duration {
        if self.slow_since.is_some() == self.is_recent(now) { PROBE } else { SUSPICION }
    }

    /// One slow answer may be chance, and a peer that wakes from a pause gives many at once. So only
    /// a probe that was sent after a slow answer can show a queue.
    pub fn on_answer(&mut self, now: Time, sent: Time, hops: Hops, is_overrun: bool) {
        if is_overrun {
            self.overrun = now;
        }
        self.note(now, sent, now.since(sent), hops, is_overrun);
    }

    /// This node's links overrun a queue, which may be what has dropped the probes for so long.
    pub fn on_unanswered_in_overrun(&mut self, now: Time) {
        (self.slow_since, self.confirmed) = (self.slow_since.or(Some(now)), now);
        self.overrun = now;
    }

    /// This node's links overran a queue at that time, so frames for any peer may be waiting for its budget.
    pub fn on_own_overrun(&mut self, time: Time) {
        self.overrun = self.overrun.max(time);
    }

    /// Frames may take seconds, in the network or in either node, even if probes are quick.
    pub fn delays_frames(&self, now: Time) -> bool {
        self.is_recent(now) || now.since(self.overrun) < CONGESTION_MEMORY
    }

    /// Such a queue may drop most packets of any size.
    pub fn is_overrun(&self, now: Time) -> bool {
        self.is_present(now) && now.since(self.overrun) < CONGESTION_MEMORY
    }

    /// A direct knock that makes its own connection takes two round trips.
    pub fn on_knock(&mut self, now: Time, sent: Time) {
        let round_trip = now.since(sent) / 2;
        if round_trip >= LONG_ROUND_TRIP {
            self.note(now, sent, round_trip, Hops::None, false);
        }
    }

    /// Whether nothing has come back quickly since then, on a path that has turned out to have a queue.
    pub fn was_present_since(&self, now: Time, since: Time) -> bool {
        self.is_present(now) && self.quick < since
    }

    fn note(&mut self, now: Time, sent: Time, round_trip: Duration, hops: Hops, is_overrun: bool) {
        let relays = match hops {
            Hops::None => 0,
            Hops::One(_) => 1,
            Hops::Two(..) => 2,
        };
        let shortest = &mut self.shortest[relays];
        *shortest = round_trip.min(*shortest);
        let is_queued = is_overrun && round_trip >= SHORT_QUEUE;
        let is_slow = is_queued || round_trip >= LONG_ROUND_TRIP * (relays as u32 + 1);
        self.slow_since = self.slow_since.or(Some(now)).filter(|_| is_slow);
        if !is_slow && round_trip < LONG_ROUND_TRIP {
            self.quick = now;
        }
        let is_repeated = self.slow_since.is_some_and(|since| sent >= since);
        if is_queued || is_repeated && round_trip >= *shortest + JITTER {
            self.confirmed = now;
        }
    }

    pub fn is_recent(&self, now: Time) -> bool {
        now.since(self.confirmed) < CONGESTION_MEMORY
    }
}
