//! The table of peers, and which of them a sweep need not look at.
//!
//! A node has hundreds of peers, and usually nothing against any. Such a peer *rests*: a sweep reads only
//! the age of its evidence. It is roused by any change to it, when that evidence grows old, when the hubs
//! stop answering for its path, and when the node's links begin or cease to overrun a queue.

use std::ops::Deref;

use crate::Table;
use crate::driver::NodeId;
use crate::evidence::Evidence;
use crate::limits::FRESH;
use crate::own_health::OwnHealth;
use crate::peer::Peer;
use crate::time::Time;

#[derive(Default)]
pub(crate) struct Peers {
    table: Table<Peer>,
    /// In the order of the table.
    states: Vec<State>,
    /// When the hubs were last reached, as of the latest sweep. `None` while no peer may rest.
    vouched: Option<Time>,
    /// When the links had last overrun a queue by then, if that was lately.
    overrun: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Awake,
    /// With its place in the roster, if it is watched.
    Resting(Option<u32>),
}

/// A resting peer's proofs may be out of date here.
impl Deref for Peers {
    type Target = Table<Peer>;

    fn deref(&self) -> &Self::Target {
        &self.table
    }
}

impl Peers {
    pub fn vouched(&self) -> Option<Time> {
        self.vouched
    }

    pub fn rouse(&mut self, node: NodeId, evidence: &Evidence) -> Option<&mut Peer> {
        Some(self.rouse_at(self.table.get_index_of(&node)?, evidence))
    }

    pub fn rouse_or_add(
        &mut self,
        node: NodeId,
        evidence: &Evidence,
        new: impl FnOnce() -> Peer,
    ) -> &mut Peer {
        let index = self.table.get_index_of(&node).unwrap_or_else(|| {
            self.states.push(State::Awake);
            self.table.insert_full(node, new()).0
        });
        self.rouse_at(index, evidence)
    }

    pub fn rouse_at(&mut self, index: usize, evidence: &Evidence) -> &mut Peer {
        let peer = &mut self.table[index];
        if std::mem::replace(&mut self.states[index], State::Awake) != State::Awake {
            peer.refresh(evidence);
            peer.vouch(self.vouched, evidence);
            self.overrun.into_iter().for_each(|time| peer.on_own_overrun(time));
        }
        peer
    }

    pub fn rouse_all(&mut self, evidence: &Evidence) -> impl Iterator<Item = &mut Peer> {
        (0..self.states.len()).for_each(|index| _ = self.rouse_at(index, evidence));
        self.table.values_mut()
    }

    /// It rouses all, as must be done before their places in the roster change.
    pub fn retain(&mut self, evidence: &Evidence, keep: impl FnMut(&NodeId, &mut Peer) -> bool) {
        _ = self.rouse_all(evidence);
        self.table.retain(keep);
        self.states.truncate(self.table.len());
    }

    pub fn awake(&self) -> impl Iterator<Item = (&NodeId, &Peer)> {
        self.table.iter().zip(&self.states).filter(|it| *it.1 == State::Awake).map(|it| it.0)
    }

    /// With their indexes.
    pub fn awake_mut(&mut self) -> impl Iterator<Item = (usize, &mut Peer)> {
        self.table.values_mut().enumerate().filter(|it| self.states[it.0] == State::Awake)
    }

    /// Begins a sweep.
    pub fn rouse_due(&mut self, now: Time, own: OwnHealth, evidence: &Evidence) {
        let concerns_all = own.hubs_reached.is_none() || own.is_overrun != self.overrun.is_some();
        for index in 0..self.states.len() {
            if concerns_all || self.states[index].stale_at(evidence) <= now {
                self.rouse_at(index, evidence);
            }
        }
        evidence.returned_nodes().for_each(|node| _ = self.rouse(node, evidence));
        (self.vouched, self.overrun) = (own.hubs_reached, own.is_overrun.then_some(own.overrun));
    }

    /// Ends a sweep, and returns when the next is due unless newer evidence comes.
    pub fn put_to_rest(&mut self, now: Time, evidence: &Evidence) -> Time {
        let dues = self.table.iter_mut().zip(&mut self.states).map(|((node, peer), state)| {
            if *state == State::Awake {
                if self.vouched.is_none() || !peer.may_rest(now, self.overrun.is_some(), evidence) {
                    return peer.due(now, evidence);
                }
                let place = evidence.roster.place(*node).filter(|_| peer.is_watched());
                *state = State::Resting(place.map(|it| it as u32));
            }
            state.stale_at(evidence)
        });
        dues.min().unwrap_or(Time::NEVER)
    }
}

impl State {
    fn stale_at(self, evidence: &Evidence) -> Time {
        match self {
            Self::Resting(Some(place)) => evidence.proof_at(place as usize) + FRESH,
            Self::Resting(None) | Self::Awake => Time::NEVER,
        }
    }
}
