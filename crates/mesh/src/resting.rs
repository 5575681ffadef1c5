//! The peers against which there is nothing, which is nearly all of a node's hundreds.
//!
//! Such a peer keeps a tenth of its state, and a sweep does not look at it. It wakes at any news of it, when its
//! evidence grows old, when the hubs stop answering for its path, and when the node's links begin or cease to
//! overrun a queue.

use crate::Table;
use crate::driver::{NodeId, PeerStatus};
use crate::evidence::Evidence;
use crate::limits::FRESH;
use crate::peer::{Own, Peer, Rest};
use crate::time::Time;

pub(crate) struct Resting {
    me: NodeId,
    peers: Table<Rest>,
    /// Whether one of them is watched, by place in the roster.
    watched: Vec<bool>,
    /// When the hubs were last reached, and when the links last overran a queue if that was lately. Both are as
    /// of the latest sweep.
    pub vouched: Option<Time>,
    overrun: Option<Time>,
}

impl Resting {
    pub fn new(me: NodeId, members: usize) -> Self {
        let (peers, watched) = (Table::default(), vec![false; members]);
        Self { me, peers, watched, vouched: None, overrun: None }
    }

    pub fn len(&self) -> usize {
        self.peers.len()
    }

    pub fn statuses(&self) -> impl Iterator<Item = PeerStatus> {
        self.peers.iter().filter_map(|(&node, rest)| rest.status(node))
    }

    pub fn wake(&mut self, node: NodeId, awake: &mut Table<Peer>, evidence: &Evidence) {
        if let Some(rest) = self.peers.swap_remove(&node) {
            evidence.roster.place(node).into_iter().for_each(|place| self.watched[place] = false);
            awake.insert(node, rest.wake(self.me, node, self.vouched, self.overrun, evidence));
        }
    }

    pub fn wake_where(
        &mut self,
        awake: &mut Table<Peer>,
        evidence: &Evidence,
        is_concerned: impl Fn(NodeId, &Rest) -> bool,
    ) {
        let nodes = self.peers.iter().filter(|it| is_concerned(*it.0, it.1)).map(|it| *it.0);
        Vec::from_iter(nodes).into_iter().for_each(|node| self.wake(node, awake, evidence));
    }

    /// The places have changed, and the peers that have none any more have been woken.
    pub fn set_roster(&mut self, evidence: &Evidence) {
        let is_watched = |node| self.peers.get(node).is_some_and(|it| it.is_watched);
        self.watched = evidence.roster.listing().nodes.iter().map(is_watched).collect();
    }

    /// Begins a sweep.
    pub fn wake_due(&mut self, now: Time, own: Own, awake: &mut Table<Peer>, evidence: &Evidence) {
        let is_unvouched = own.hubs_reached.is_none() && self.vouched.is_some();
        if is_unvouched || own.overrun.is_some() != self.overrun.is_some() {
            self.wake_where(awake, evidence, |_, rest| rest.is_watched);
            awake.values_mut().for_each(|peer| peer.wait = None);
        }
        let stale = self.proofs(evidence).filter(|it| it.1 + FRESH <= now);
        let stale = Vec::from_iter(stale.map(|it| evidence.roster.listing().nodes[it.0]));
        let nodes = stale.into_iter().chain(evidence.returned_nodes());
        nodes.for_each(|node| self.wake(node, awake, evidence));
        (self.vouched, self.overrun) = (own.hubs_reached, own.overrun);
    }

    /// Ends a sweep. Returns when the evidence of a resting peer is first due to grow old.
    pub fn admit(
        &mut self,
        now: Time,
        own: Own,
        awake: &mut Table<Peer>,
        evidence: &Evidence,
    ) -> Time {
        awake.retain(|&node, peer| {
            let rest = peer.wait.is_none().then(|| peer.rest(now, own, evidence));
            let Some(rest) = rest.flatten() else { return true };
            let place = evidence.roster.place(node);
            place.into_iter().for_each(|place| self.watched[place] = rest.is_watched);
            self.peers.insert(node, rest);
            false
        });
        if awake.capacity() > 4 * awake.len().max(4) {
            awake.shrink_to(2 * awake.len());
        }
        self.proofs(evidence).map(|it| it.1).min().map_or(Time::NEVER, |proof| proof + FRESH)
    }

    /// Of the watched ones, with their places.
    fn proofs(&self, evidence: &Evidence) -> impl Iterator<Item = (usize, Time)> {
        let all = evidence.proofs().iter().copied().enumerate().zip(&self.watched);
        all.filter_map(|(proof, &is_watched)| is_watched.then_some(proof))
    }
}
