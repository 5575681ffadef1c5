//! The probes to one peer, and the passing on of other nodes' probes.

use std::time::Duration;

use crate::datagram::{Body, Datagram, Hops, Path, UNTAGGED};
use crate::driver::{Epoch, NodeId, Order};
use crate::limits::*;
use crate::output::Output;
use crate::own_health::OwnHealth;
use crate::time::Time;

pub(crate) struct Probes {
    path: Path,
    inquiry: Option<Inquiry>,
    last_direct: Time,
    /// When the latest probe that was answered had been sent, by any path and by the direct one.
    pub answered: Time,
    pub answered_directly: Time,
    /// A node through which the peer has answered.
    pub helper: Option<NodeId>,
    /// What its latest answer said of its main loop.
    pub peer_lags: bool,
    peer_lag: Duration,
    /// How long that answer took.
    pub round_trip: Duration,
    rounds: usize,
    /// When the ration last put a probe off, and whether that one is still waiting.
    denied: Time,
    pub is_waiting: bool,
    /// What probes are to say of the frames for the peer.
    pub frames_are_stuck: bool,
}

/// Probes that have not been answered.
#[derive(Clone, Copy)]
struct Inquiry {
    since: Time,
    last_round: Time,
    /// Direct ones.
    sent: u32,
    /// When the first of those was sent since witnesses last heard the peer, and how many came before it.
    unheard: Option<(Time, u32)>,
}

impl Probes {
    pub fn new(me: NodeId, peer: NodeId) -> Self {
        Self {
            path: Path { origin: me, target: peer, hops: Hops::None },
            inquiry: None,
            last_direct: Time::LONG_AGO,
            answered: Time::LONG_AGO,
            answered_directly: Time::LONG_AGO,
            helper: None,
            peer_lags: false,
            peer_lag: Duration::ZERO,
            round_trip: Duration::ZERO,
            rounds: 0,
            denied: Time::LONG_AGO,
            is_waiting: false,
            frames_are_stuck: false,
        }
    }

    pub fn unanswered_since(&self) -> Option<Time> {
        self.inquiry.map(|inquiry| inquiry.since)
    }

    /// The peer's main loop is taken to have dealt with all that reached it before this time.
    pub fn served(&self, members: u32) -> Time {
        // No knock goes out in a respite, so nothing could set the link's clock back.
        match (self.is_waiting || self.respite(members) > PROBE, self.peer_lags) {
            (true, _) => Time::LONG_AGO,
            (false, true) => self.answered - self.peer_lag,
            (false, false) => Time::NEVER,
        }
    }

    /// How long a stuck link waits before it asks again. Its clock stands meanwhile, and the probes of a crowd
    /// would take the very core that the peer's main loop lacks.
    pub fn respite(&self, members: u32) -> Duration {
        match self.peer_lags && members >= CROWD_MEMBERS_MIN {
            true => RESPITE_MAX.min(self.peer_lag * RESPITE_LAGS),
            false => Duration::ZERO,
        }
    }

    /// Whether the peer has had time to answer two probes, so that one lost packet explains nothing.
    pub fn are_ignored(&self, now: Time, is_congested: bool) -> bool {
        let patience = self.patience(is_congested);
        self.unanswered_since().is_some_and(|since| now.since(since) >= patience)
    }

    /// How long a probe may go unanswered before the peer is suspected.
    pub fn patience(&self, is_congested: bool) -> Duration {
        let most = if is_congested { CONGESTED_SUSPICION } else { 4 * SUSPICION };
        most.min(SUSPICION + 3 * self.round_trip)
    }

    /// When the last round was, if it is time for another.
    pub fn round_due(&self, now: Time) -> Option<Time> {
        self.inquiry.map(|inquiry| inquiry.last_round).filter(|&last| now.since(last) >= ROUND)
    }

    /// The next direct probe is due at once, and the peer has the full time to answer it.
    pub fn start_over(&mut self) {
        self.inquiry = None;
    }

    /// The next direct probe is due at once, unless the last has had no time to be answered.
    pub fn hasten(&mut self, now: Time) {
        if now.since(self.last_direct) >= ROUND {
            self.last_direct = self.last_direct.min(now - PROBE);
        }
    }

    /// When the last direct probe was sent, if it is time for another.
    pub fn direct_due(&self, now: Time) -> Option<Time> {
        Some(self.last_direct).filter(|&last| self.inquiry.is_none() || now.since(last) >= PROBE)
    }

    /// The peer has been asked once more, by a direct probe or by its appeal.
    pub fn count(&mut self, now: Time) {
        let new = Inquiry { since: now, last_round: now, sent: 0, unheard: None };
        let inquiry = self.inquiry.get_or_insert(new);
        inquiry.unheard.get_or_insert((now, inquiry.sent));
        inquiry.sent += 1;
    }

    pub fn put_off(&mut self, now: Time) {
        (self.is_waiting, self.denied) = (true, now);
    }

    /// The peer was alive at that time, whatever became of earlier probes.
    pub fn on_proof(&mut self, proof: Time) {
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.unheard.take_if(|it| it.0 < proof);
        }
    }

    /// Silence since `proof` counts against a peer that the ration has kept waiting only once it has
    /// been asked. With no witness to agree it is asked twice, since a datagram is easily lost.
    pub fn has_asked(&self, now: Time, proof: Time, own: OwnHealth) -> bool {
        let waited = self.unanswered_since().map_or(Duration::ZERO, |since| now.since(since));
        // A suspicion outlasts the witnesses' word that the peer is back, but the silence began anew then.
        let waited = waited.min(now.since(proof + FRESH));
        // Its thread may have stood still since it was last heard, for a time that nothing bounds.
        if own.starved >= proof && now.since(own.starved) < CROWDED_LAST_CALL {
            return false;
        }
        if own.is_backlogged && now.since(proof) < BACKLOGGED_DEADLINE {
            return false;
        }
        if own.is_swamped {
            return self.inquiry.and_then(|it| it.unheard).is_some_and(|(first, before)| {
                waited.min(now.since(first)) >= CROWDED_LAST_CALL
                    && self.unanswered(now) >= before + CROWDED_PROBES_MIN
            });
        }
        if own.is_overloaded {
            return waited >= OVERLOADED_LAST_CALL;
        }
        let needed = if own.has_witness { 1 } else { 2 };
        self.denied < proof + FRESH || own.is_isolated || self.unanswered(now) >= needed
    }

    /// How many probes in a row have had time to be answered, and have not been.
    pub fn unanswered(&self, now: Time) -> u32 {
        let is_pending = now.since(self.last_direct) < WAKING;
        self.inquiry.map_or(0, |inquiry| inquiry.sent - u32::from(is_pending))
    }

    pub fn ask(&mut self, now: Time, epoch: Epoch, out: &mut Output) {
        self.send(now, self.path.target, epoch, out);
    }

    fn send(&mut self, now: Time, to: NodeId, epoch: Epoch, out: &mut Output) {
        self.count(now);
        self.last_direct = now;
        out.send(to, self.probe(now, epoch));
    }

    /// As `ask`, for a peer that gets no rounds. It may be in reach only of a relay, so every
    /// third probe goes through one.
    pub fn notify(
        &mut self,
        now: Time,
        epoch: Epoch,
        relays: impl Iterator<Item = NodeId> + Clone,
        out: &mut Output,
    ) {
        let turn = self.inquiry.map_or(0, |inquiry| inquiry.sent as usize);
        let relay = in_turn(relays, turn / 3).filter(|_| turn % 3 == 2);
        self.send(now, relay.unwrap_or(self.path.target), epoch, out);
    }

    /// Adds to the round that has just been sent, for a peer that has time for only a few.
    pub fn widen(
        &mut self,
        now: Time,
        epoch: Epoch,
        relays: impl Iterator<Item = NodeId> + Clone,
        out: &mut Output,
    ) {
        for _ in 1..relays.clone().count().min(LAST_CALL_RELAYS) {
            self.rounds += 1;
            let relay = in_turn(relays.clone(), self.rounds).expect("there are relays");
            out.send(relay, self.probe(now, epoch));
        }
    }

    /// Probes directly, over the link, and through the next of this node's witnesses and of the
    /// pair's relays. The first round goes through the node that last helped.
    pub fn round(
        &mut self,
        now: Time,
        epoch: Epoch,
        is_linked: bool,
        witnesses: impl Iterator<Item = NodeId> + Clone,
        relays: impl Iterator<Item = NodeId> + Clone,
        out: &mut Output,
    ) {
        let Some(inquiry) = &mut self.inquiry else { return };
        let is_first = inquiry.last_round == inquiry.since;
        inquiry.last_round = now;
        self.rounds += 1;
        let peer = self.path.target;
        let witness = in_turn(witnesses.filter(|&node| node != peer), self.rounds);
        let relay = in_turn(relays, self.rounds);
        let relay = self.helper.filter(|_| is_first).or(relay).filter(|&it| Some(it) != witness);
        let probe = self.probe(now, epoch);
        for to in [Some(peer), witness, relay].into_iter().flatten() {
            out.send(to, probe.clone());
        }
        if is_linked {
            self.carry(now, epoch, out);
        }
    }

    /// Probes over the open link.
    pub fn carry(&self, now: Time, epoch: Epoch, out: &mut Output) {
        let datagram = Datagram(self.probe(now, epoch));
        out.order(Order::Carry { peer: self.path.target, datagram });
    }

    pub fn probe(&self, stamp: Time, epoch: Epoch) -> Body {
        Body::Probe { path: self.path, stamp, epoch, stuck: self.frames_are_stuck, tag: UNTAGGED }
    }

    pub fn on_answer(&mut self, now: Time, echo: Time, hops: Hops, lag: Option<Duration>) {
        match hops {
            Hops::None => self.answered_directly = self.answered_directly.max(echo),
            Hops::One(helper) => self.helper = Some(helper),
            Hops::Two(..) => {}
        }
        // Of the answers to one round, the first has come by the quickest path.
        if echo > self.answered {
            self.round_trip = now.since(echo);
            (self.answered, self.peer_lags) = (echo, lag.is_some());
            self.peer_lag = lag.unwrap_or_default();
        }
        self.inquiry.take_if(|inquiry| echo >= inquiry.since);
    }
}

/// Passes on a probe for another node: straight to it, and also to `source`, the witness from which
/// this node has its evidence of it.
pub(crate) fn pass_on(
    me: NodeId,
    path: Path,
    source: Option<NodeId>,
    probe: impl Fn(Path) -> Body,
    out: &mut Output,
) {
    let (hops, source) = match path.hops {
        _ if path.contains(me) => return,
        Hops::None => (Hops::One(me), source.filter(|&source| !path.contains(source))),
        Hops::One(first) => (Hops::Two(first, me), None),
        Hops::Two(..) => return,
    };
    for to in [Some(path.target), source].into_iter().flatten() {
        out.send(to, probe(Path { hops, ..path }));
    }
}

pub(crate) fn in_turn(
    mut nodes: impl Iterator<Item = NodeId> + Clone,
    turn: usize,
) -> Option<NodeId> {
    nodes.nth(turn.checked_rem(nodes.clone().count())?)
}
