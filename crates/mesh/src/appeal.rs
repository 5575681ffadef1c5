//! The last chance of a peer that is about to be given up, where packets are being lost.
//!
//! If half of all packets are lost, the few probes or knocks of a deadline all fail for one living peer in
//! a hundred. Fifty do so for one in a million. A living peer answers one of the first, so an *appeal* of
//! that many costs little, and it fits into the end of the deadline.

use std::time::Duration;

use crate::datagram::{Body, Hops, Knock, Path, Purpose};
use crate::driver::NodeId;
use crate::limits::*;
use crate::output::Output;
use crate::own_health::OwnHealth;
use crate::time::Time;

pub(crate) struct Appeal {
    path: Path,
    /// Why the peer will soon be lost, if it will.
    charge: Option<Charge>,
    /// The rounds since there has been one, when the latest was sent, and when the next is or was due.
    rounds: u32,
    last_round: Time,
    next_round: Time,
    udp_doubted: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Charge {
    Silent,
    /// Only a packet of full size can refute this.
    Stuck,
}

impl Appeal {
    pub fn new(me: NodeId, peer: NodeId) -> Self {
        let path = Path { origin: me, target: peer, hops: Hops::None };
        let [last_round, next_round, udp_doubted] = [Time::LONG_AGO; 3];
        Self { path, charge: None, rounds: 0, last_round, next_round, udp_doubted }
    }

    /// Takes the readings of the clocks by which the peer is lost.
    pub fn follow(&mut self, now: Time, silent_for: Duration, stuck_for: Duration) {
        let clocks = [(Charge::Stuck, stuck_for), (Charge::Silent, silent_for)];
        let charge = clocks.into_iter().find(|it| it.1 + APPEAL >= DEADLINE).map(|it| it.0);
        if std::mem::replace(&mut self.charge, charge).and(charge).is_none() {
            (self.rounds, self.next_round) =
                (0, now + (DEADLINE - APPEAL) - silent_for.max(stuck_for).min(DEADLINE));
        }
    }

    /// A direct knock has come back. One of full size shows that the link is only unlucky, for however long.
    pub fn on_passed(&mut self, now: Time, knock: Knock) {
        if knock.is_padded && now.since(knock.stamp) < APPEAL {
            (self.rounds, self.next_round) = (0, now);
        }
    }

    /// Something between the two has taken TCP, which it does only where UDP fails.
    pub fn doubt_udp(&mut self, now: Time) {
        self.udp_doubted = now;
    }

    pub fn is_under_way(&self) -> bool {
        self.rounds > 0
    }

    /// Every round has had time to be answered.
    pub fn has_failed(&self, now: Time) -> bool {
        self.rounds >= APPEAL_ROUNDS && now.since(self.last_round) >= SUSPICION
    }

    /// When the next round fell due, if it has. Without any sign of loss there is none, since
    /// the appeals of all its peers would bury a node that is only short of a core.
    pub fn due(&self, now: Time, own: OwnHealth) -> Option<Time> {
        let is_open = self.charge.is_some() && self.rounds < APPEAL_ROUNDS;
        let has_grounds = own.is_lossy || own.may_be_lossy || self.takes_tcp(now, own);
        (is_open && has_grounds && self.next_round <= now).then_some(self.next_round)
    }

    pub fn round(&mut self, now: Time, own: OwnHealth, probe: Body, out: &mut Output) {
        (self.rounds, self.last_round) = (self.rounds + 1, now);
        self.next_round = self.next_round + SWEEP;
        let is_stuck = self.charge == Some(Charge::Stuck);
        let by_udp = if is_stuck { Knock::by_udp(self.path, now, Purpose::Stall) } else { probe };
        for _ in 0..APPEAL_COPIES {
            out.send(self.path.target, by_udp.clone());
            // A lifeline waits ever longer after each loss, and a fresh connection does not.
            if self.takes_tcp(now, own) && !own.is_narrow {
                out.send(self.path.target, Knock::by_tcp(self.path, now, Purpose::Stall, is_stuck));
            }
        }
    }

    fn takes_tcp(&self, now: Time, own: OwnHealth) -> bool {
        own.lacks_udp || now.since(self.udp_doubted) < STRAIN_MEMORY
    }
}
