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
use crate::times::Places;

pub(crate) struct Resting {
    me: NodeId,
    peers: Table<Rest>,
    /// Those of them that are watched.
    watched: Places,
    /// When the hubs were last reached, and when the links last overran a queue if that was lately. Both are as
    /// of the latest sweep.
    pub vouched: Option<Time>,
    overrun: Option<Time>,
}

impl Resting {
    pub fn new(me: NodeId, members: usize) -> Self {
        let (peers, watched) = (Table::default(), Places::none(members));
        Self { me, peers, watched, vouched: None, overrun: None }
    }

    pub fn len(&self) -> usize {
        self.peers.len()
    }

    /// How many of them are watched.
    pub fn watched(&self) -> usize {
        self.watched.count()
    }

    pub fn statuses(&self) -> impl Iterator<Item = PeerStatus> {
        self.peers.iter().filter_map(|(&node, rest)| rest.status(node))
    }

    pub fn wake(&mut self, node: NodeId, awake: &mut Table<Peer>, evidence: &Evidence) {
        if let Some(rest) = self.peers.swap_remove(&node) {
            let peer = rest.wake(self.me, node, self.vouched, self.overrun, evidence);
            peer.contact.place().into_iter().for_each(|place| self.watched.set(place, false));
            awake.insert(node, peer);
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
        self.watched = Places::none(evidence.roster.listing().nodes.len());
        let watched = self.peers.iter().filter(|(_, rest)| rest.is_watched);
        for place in watched.filter_map(|(&node, _)| evidence.roster.place(node)) {
            self.watched.set(place, true);
        }
    }

    /// Begins a sweep.
    pub fn wake_due(&mut self, now: Time, own: Own, awake: &mut Table<Peer>, evidence: &Evidence) {
        let is_unvouched = own.hubs_reached.is_none() && self.vouched.is_some();
        if is_unvouched || own.overrun.is_some() != self.overrun.is_some() {
            self.wake_where(awake, evidence, |_, rest| rest.is_watched);
            awake.values_mut().for_each(|peer| peer.wait = None);
        }
        let stale = evidence.stale(now).filter(|&place| self.watched.contains(place));
        let stale = Vec::from_iter(stale.map(|place| evidence.roster.listing().nodes[place]));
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
            let place = peer.contact.place();
            place.into_iter().for_each(|place| self.watched.set(place, rest.is_watched));
            self.peers.insert(node, rest);
            false
        });
        if awake.capacity() > 4 * awake.len().max(4) {
            awake.shrink_to(2 * awake.len());
        }
        evidence.proofs().earliest(&self.watched).map_or(Time::NEVER, |proof| proof + FRESH)
    }
}
