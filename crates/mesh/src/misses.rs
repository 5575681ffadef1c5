//! Whether packets are being lost on paths that work, whatever loses them.
//!
//! A heartbeat or a direct probe is a *miss* once its node has answered a later one. The dead cause none.
//! A cut that heals causes many, but all of those were sent before the first that was answered. Only
//! on a lossy network do misses go on after that.

use std::collections::{BTreeSet, VecDeque};

use crate::datagram::{Knock, Purpose};
use crate::driver::NodeId;
use crate::limits::*;
use crate::time::Time;

/// One answer after a long silence must not outweigh all the others.
const MISSES_IN_A_ROW_MAX: usize = 3;

pub(crate) struct Misses {
    /// To whom each recent question went and when, unless it or a later one has been answered.
    unanswered: BTreeSet<(NodeId, Time)>,
    pruned: Time,
    /// Those that have only just been answered, and when. Answers to earlier ones may still follow.
    answered: VecDeque<(Time, (NodeId, Time))>,
    /// How many misses came before each of the latest answers.
    counts: [u8; 32],
    /// When the questions were sent that ended the last few spells of misses, latest first.
    recoveries: [Time; 3],
    /// When there were last many.
    proven: Time,
    /// When a knock last came back by UDP, and the first and the latest of those since that did by TCP.
    by_udp: Time,
    by_tcp: Option<[Time; 2]>,
    /// When one of an appeal's last came back.
    rescued: Time,
}

impl Misses {
    pub fn new() -> Self {
        let (unanswered, answered, counts, by_tcp) = Default::default();
        let ([pruned, proven, by_udp, rescued], recoveries) =
            ([Time::LONG_AGO; 4], [Time::LONG_AGO; 3]);
        Self { unanswered, pruned, answered, counts, recoveries, proven, by_udp, by_tcp, rescued }
    }

    pub fn on_sent(&mut self, now: Time, to: NodeId) {
        while let Some((_, (node, sent))) =
            self.answered.pop_front_if(|it| now.since(it.0) >= SWEEP)
        {
            self.count_before(node, sent);
        }
        if now.since(self.pruned) >= DEADLINE {
            self.unanswered.retain(|it| now.since(it.1) < DEADLINE);
            self.pruned = now;
        }
        self.unanswered.insert((to, now));
    }

    /// The node has answered the question that was `sent` at that time.
    pub fn on_answer(&mut self, now: Time, from: NodeId, sent: Time) {
        self.answered.extend(self.unanswered.take(&(from, sent)).map(|it| (now, it)));
    }

    pub fn on_knock_passed(&mut self, now: Time, knock: Knock, is_appealing: bool) {
        if knock.by_udp {
            (self.by_udp, self.by_tcp) = (now, None);
        } else if knock.stamp > self.by_udp {
            self.by_tcp = Some([self.by_tcp.map_or(now, |[first, _]| first), now]);
        }
        if is_appealing && knock.purpose == Purpose::Stall {
            self.rescued = now;
        }
    }

    /// There are more than a loss of 5% usually brings.
    pub fn are_several(&self) -> bool {
        self.count() >= MISSES_SEVERAL
    }

    /// There have lately been so many that a few more say nothing of a peer, and no one cut explains them.
    pub fn are_many(&self, now: Time) -> bool {
        now.since(self.proven) < CONGESTION_MEMORY
    }

    /// There are about as many as answers.
    pub fn are_rife(&self) -> bool {
        self.count() >= 2 * MISSES_MANY
    }

    pub fn lacks_udp(&self) -> bool {
        self.by_tcp.is_some()
    }

    /// TCP turns losses into delays. Those look like a full network, or bring living peers to their appeals.
    pub fn are_hidden_by_tcp(&self, now: Time, is_congested: bool) -> bool {
        self.by_tcp.is_some_and(|[first, latest]| latest.since(first) >= PROBE)
            && (is_congested || now.since(self.rescued) < STRAIN_MEMORY)
    }

    fn count(&self) -> u8 {
        self.counts.iter().sum()
    }

    fn count_before(&mut self, node: NodeId, sent: Time) {
        let missed = self.unanswered.extract_if((node, Time::LONG_AGO)..(node, sent), |_| true);
        let (count, latest) = missed.fold((0, Time::LONG_AGO), |(count, _), it| (count + 1, it.1));
        self.counts.rotate_right(1);
        self.counts[0] = MISSES_IN_A_ROW_MAX.min(count) as u8;
        if latest > self.recoveries[0] {
            self.recoveries.rotate_right(1);
            self.recoveries[0] = sent;
        }
        if self.count() >= MISSES_MANY && sent.since(self.recoveries[2]) < CONGESTION_MEMORY {
            self.proven = self.recoveries[0];
        }
    }
}
