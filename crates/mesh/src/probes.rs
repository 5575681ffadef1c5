//! The probes to one peer, and the passing on of other nodes' probes.

use std::time::Duration;

use crate::datagram::{Body, Datagram, Hops, Path, Span, UNTAGGED};
use crate::driver::{Epoch, NodeId, Order};
use crate::limits::*;
use crate::output::Output;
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
    /// Its latest answer said that its main loop is behind.
    pub peer_lags: bool,
    /// How long that answer took, and the least that any has, by the number of nodes that passed it on.
    round_trip: Duration,
    quickest: [Duration; 3],
    /// When an answer last showed a queue, and when one showed a long queue or told of links that overrun one.
    queued: Time,
    pub congested: Time,
    rounds: usize,
    /// What probes are to say of the frames for the peer, and when they are to say that it was last heard.
    pub stuck_for: Option<Span>,
    pub heard: Time,
}

/// Probes that have not been answered.
#[derive(Clone, Copy)]
struct Inquiry {
    since: Time,
    last_round: Time,
    /// How many direct probes have been sent, and how many rounds in the time that a deadline leaves.
    sent: u32,
    rounds: u32,
}

/// What a resting peer keeps of its probes: how long the latest answer took, and the quickest ones.
pub(crate) struct Timings {
    round_trip: Span,
    quickest: [Span; 3],
    peer_lags: bool,
}

/// An answer, as the mesh has timed it.
#[derive(Clone, Copy)]
pub(crate) struct Reply {
    pub echo: Time,
    pub hops: Hops,
    pub by_udp: bool,
    /// Without the time that it spent in the sockets of the two nodes.
    pub round_trip: Duration,
    /// Set if the peer's main loop has lately been behind.
    pub lag: Option<Duration>,
    /// The links of either node have lately overrun a queue.
    pub is_overrun: bool,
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
            round_trip: Duration::ZERO,
            quickest: [DEADLINE; 3],
            queued: Time::LONG_AGO,
            congested: Time::LONG_AGO,
            rounds: 0,
            stuck_for: None,
            heard: Time::LONG_AGO,
        }
    }

    pub fn resume(me: NodeId, peer: NodeId, timings: Timings) -> Self {
        let Timings { round_trip, quickest, peer_lags } = timings;
        Self {
            round_trip: round_trip.get(),
            quickest: quickest.map(Span::get),
            peer_lags,
            ..Self::new(me, peer)
        }
    }

    /// What `resume` needs, if nothing else is worth keeping. The node's links last overran a queue then.
    pub fn rest(&self, now: Time, overrun: Option<Time>) -> Option<Timings> {
        let is_congested = self.is_congested(now) && Some(self.congested) != overrun;
        let is_direct =
            self.answered_directly == self.answered || now.since(self.answered) >= DETOUR_MEMORY;
        let is_quiet = self.inquiry.is_none() && self.stuck_for.is_none() && !self.is_queued(now);
        (is_quiet && is_direct && !is_congested).then(|| Timings {
            round_trip: self.round_trip.into(),
            quickest: self.quickest.map(Span::from),
            peer_lags: self.peer_lags,
        })
    }

    /// For how long probes have gone unanswered, if any has.
    pub fn unanswered_for(&self, now: Time) -> Option<Duration> {
        self.inquiry.map(|inquiry| now.since(inquiry.since))
    }

    /// Whether the peer has had time to answer two probes, so that one lost packet explains nothing.
    pub fn are_ignored(&self, now: Time) -> bool {
        self.inquiry
            .is_some_and(|it| now.since(it.since) >= self.patience() && it.sent + it.rounds > 1)
    }

    /// Whether so many have been in vain that no loss of packets is likely to be the reason.
    pub fn show_a_cut(&self) -> bool {
        self.inquiry.is_some_and(|inquiry| inquiry.rounds >= ROUNDS_IN_VAIN)
    }

    /// How long a probe may go unanswered before the peer is suspected.
    pub fn patience(&self) -> Duration {
        (DEADLINE - FRESH).min(SUSPICION + 3 * self.round_trip)
    }

    pub fn is_queued(&self, now: Time) -> bool {
        now.since(self.queued) < DEADLINE
    }

    pub fn is_congested(&self, now: Time) -> bool {
        now.since(self.congested) < CONGESTION_MEMORY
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

    /// When the last round was, if it is time for another.
    pub fn round_due(&self, now: Time, gap: Duration) -> Option<Time> {
        let gap = |it: &Inquiry| if it.last_round == it.since { ROUND } else { gap };
        self.inquiry.filter(|it| now.since(it.last_round) >= gap(it)).map(|it| it.last_round)
    }

    /// Probes directly. A peer that gets no rounds may be in reach only of one of the `relays`, so
    /// every third probe goes through one, if there are any.
    pub fn ask(
        &mut self,
        now: Time,
        epoch: Epoch,
        relays: impl Iterator<Item = NodeId> + Clone,
        out: &mut Output,
    ) {
        let new = Inquiry { since: now, last_round: now, sent: 0, rounds: 0 };
        let inquiry = self.inquiry.get_or_insert(new);
        let turn = inquiry.sent as usize;
        (inquiry.sent, self.last_direct) = (inquiry.sent + 1, now);
        let relay = (turn % 3 == 2).then(|| in_turn(relays, turn / 3)).flatten();
        out.send(relay.unwrap_or(self.path.target), self.probe(now, epoch));
    }

    /// Probes directly, and through the next of this node's witnesses and the next `width` of the pair's
    /// relays. The first round goes through the node that last helped.
    pub fn round(
        &mut self,
        now: Time,
        epoch: Epoch,
        width: usize,
        witnesses: impl Iterator<Item = NodeId> + Clone,
        relays: impl Iterator<Item = NodeId> + Clone,
        out: &mut Output,
    ) {
        let Some(inquiry) = &mut self.inquiry else { return };
        let mut helper = self.helper.filter(|_| inquiry.last_round == inquiry.since);
        inquiry.last_round = now;
        inquiry.rounds += u32::from(now.since(inquiry.since) < DEADLINE - FRESH);
        let (peer, probe) = (self.path.target, self.probe(now, epoch));
        let witness = in_turn(witnesses.filter(|&node| node != peer), self.rounds + 1);
        [Some(peer), witness].into_iter().flatten().for_each(|to| out.send(to, probe.clone()));
        for _ in 0..relays.clone().take(width).count().max(1) {
            self.rounds += 1;
            let relay = helper.take().or_else(|| in_turn(relays.clone(), self.rounds));
            relay.filter(|&it| Some(it) != witness).inspect(|&to| out.send(to, probe.clone()));
        }
    }

    /// Probes over the open link.
    pub fn carry(&self, now: Time, epoch: Epoch, out: &mut Output) {
        let datagram = Datagram(self.probe(now, epoch));
        out.order(Order::Carry { peer: self.path.target, datagram });
    }

    pub fn probe(&self, stamp: Time, epoch: Epoch) -> Body {
        let (path, stuck, deaf) = (self.path, self.stuck_for, stamp.since(self.heard).into());
        Body::Probe { path, stamp, epoch, stuck, deaf, tag: UNTAGGED }
    }

    /// Returns whether the answer is prompt: no queue can be dropping large packets.
    pub fn time(&mut self, now: Time, reply: Reply) -> bool {
        let (relays, took) = (reply.hops.count(), reply.round_trip);
        self.note_round_trip(reply.hops, took);
        let is_queued = took >= self.quickest[relays] + JITTER;
        if reply.is_overrun || is_queued && took >= SUSPICION * (relays as u32 + 1) {
            self.congested = now;
        }
        if is_queued || reply.is_overrun && took >= SHORT_QUEUE {
            self.queued = now;
        }
        self.queued != now
    }

    pub fn note_round_trip(&mut self, hops: Hops, took: Duration) {
        self.quickest[hops.count()] = took.min(self.quickest[hops.count()]);
    }

    /// Returns whether it has settled an inquiry.
    pub fn on_answer(&mut self, reply: Reply) -> bool {
        let Reply { echo, round_trip, lag, .. } = reply;
        match reply.hops {
            Hops::None => self.answered_directly = self.answered_directly.max(echo),
            Hops::One(helper) => self.helper = Some(helper),
            Hops::Two(..) => {}
        }
        // Of the answers to one round, the first has come by the quickest path.
        if echo > self.answered {
            (self.answered, self.round_trip, self.peer_lags) = (echo, round_trip, lag.is_some());
        }
        self.inquiry.take_if(|inquiry| echo >= inquiry.since).is_some()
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
