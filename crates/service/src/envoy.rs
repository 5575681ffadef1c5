//! How a leader catches up on what was changed while its copies were down or cut off.
//!
//! A change is put on every node that answers, but a node without a copy runs nothing that could tell a
//! leader. So a leader that may have missed one asks each node in turn. That also leaves the name there, so
//! that it is taken on nodes which no command has told.

use std::collections::{HashMap, HashSet};

use driftline_core::NodeId;
use driftline_node::Identity;

use super::Known;
use super::errands::{Errand, Outcome};
use super::placement::Placement;

const TRIPS: usize = 2;
/// So many are out at once until the leader has caught up, so that silent nodes do not hold it up.
const URGENT_TRIPS: usize = 16;

pub(super) struct Envoys {
    heard: HashMap<NodeId, Answer>,
    /// Apart from the leader's own, so that a node which fails an envoy still gets workers.
    placement: Placement,
    trips: Vec<Errand>,
    /// They count as heard, so catching up does not wait for them. They may well be dead.
    asked_again: HashSet<NodeId>,
}

#[derive(PartialEq)]
enum Answer {
    Knew,
    DidNotKnow,
    Denied,
}

impl Envoys {
    /// Those that are `heard` need no envoy.
    pub fn new(heard: impl IntoIterator<Item = NodeId>, seed: u64) -> Self {
        let heard = heard.into_iter().map(|it| (it, Answer::Knew)).collect();
        Self {
            heard,
            placement: Placement::new(seed),
            trips: Vec::new(),
            asked_again: HashSet::new(),
        }
    }

    /// Every other node is to be asked again.
    pub fn start_over(&mut self, here: NodeId) {
        self.heard.retain(|node, _| *node == here);
        self.asked_again.clear();
    }

    pub fn ask_again(&mut self, node: NodeId) {
        if self.heard.remove(&node).is_some() {
            self.asked_again.insert(node);
        }
    }

    /// It has said that it does not admit the service's user.
    pub fn was_denied_by(&self, node: NodeId) -> bool {
        self.heard.get(&node) == Some(&Answer::Denied)
    }

    pub fn is_idle(&self) -> bool {
        self.trips.is_empty()
    }

    /// `may_know_more` says that a node has none of the leader's copies. Returns whether the leader has caught up: one
    /// such node knew the name, or none is left to ask.
    pub fn pump(
        &mut self,
        roster: &[Identity],
        may_know_more: impl Fn(&Identity) -> bool,
        mut send: impl FnMut(NodeId) -> Errand,
    ) -> bool {
        let others = || roster.iter().filter(|it| may_know_more(it));
        let is_due = |it: &Identity| {
            !self.heard.contains_key(&it.id)
                && !self.asked_again.contains(&it.id)
                && !self.placement.avoids(it.id)
        };
        let has_caught_up = others().any(|it| self.heard.get(&it.id) == Some(&Answer::Knew))
            || !others().any(is_due);
        while self.trips.len() < if has_caught_up { TRIPS } else { URGENT_TRIPS } {
            let is_asked =
                |node| self.heard.contains_key(&node) || self.trips.iter().any(|it| it.to == node);
            let unasked = roster.iter().filter(|it| !is_asked(it.id));
            let Some(to) = self.placement.choose_of_any_duty(unasked, |it| !may_know_more(it))
            else {
                break;
            };
            self.trips.push(send(to));
        }
        if self.heard.len() > 2 * roster.len() {
            let listed = HashSet::<_>::from_iter(roster.iter().map(|it| it.id));
            self.heard.retain(|node, _| listed.contains(node));
            self.asked_again.retain(|node| listed.contains(node));
        }
        has_caught_up
    }

    /// What nodes have said of the name since the last call.
    pub fn answers(&mut self) -> Vec<Known> {
        let mut answers = Vec::new();
        self.trips.retain(|trip| {
            match trip.poll() {
                None => return true,
                Some(Outcome::Failed) => self.placement.avoid(trip.to),
                Some(Outcome::Denied) => _ = self.heard.insert(trip.to, Answer::Denied),
                Some(Outcome::Answered(known)) => {
                    self.heard.insert(
                        trip.to,
                        if known.is_some() { Answer::Knew } else { Answer::DidNotKnow },
                    );
                    answers.extend(known);
                }
            }
            false
        });
        answers
    }
}

#[cfg(test)]
mod tests {
    use driftline_core::Duty;

    use super::*;

    #[test]
    fn a_leader_waits_for_a_node_that_it_has_never_heard_but_not_for_one_that_it_asks_again() {
        let (id, address) = (NodeId(2), ([127, 0, 0, 1], 1).into());
        let roster =
            [Identity { id, name: "n2".into(), zone: "z".into(), address, duty: Duty::Open }];
        for was_heard in [false, true] {
            let mut envoys = Envoys::new(was_heard.then_some(id), 0);
            envoys.ask_again(id);
            assert_eq!(envoys.pump(&roster, |_| true, Errand::unsent), was_heard);
            assert!(!envoys.is_idle());
        }
    }
}
