//! Finding out for workers without a leader whether their service has been removed.
//!
//! They have missed that if their node, or their leader's, was silent then. Any node that answered knows it.

use std::collections::BTreeMap;
use std::rc::Rc;

use driftline_core::NodeId;
use driftline_node::Identity;
use driftline_node::users::Orphan;

use super::errands::{Errand, Errands, Outcome};
use super::replicas::Replicas;
use super::{Desired, Key, Request};

#[derive(Default)]
pub(super) struct Inquiries {
    /// One node is asked about each service in a round. A silent one is given up at the next.
    asked: BTreeMap<Key, Errand>,
    rounds: usize,
}

impl Inquiries {
    pub fn next_round(
        &mut self,
        orphans: &[Rc<Orphan>],
        (replicas, errands): (&mut Replicas, &mut Errands),
        (here, roster): (NodeId, &[Identity]),
    ) {
        let answer = |(key, errand): (Key, Errand)| match errand.poll()? {
            Outcome::Answered(known) => Some((key, known?.desired)),
            Outcome::Denied | Outcome::Failed => None,
        };
        let answers =
            BTreeMap::from_iter(std::mem::take(&mut self.asked).into_iter().filter_map(answer));
        self.rounds += 1;
        let others = Vec::from_iter(roster.iter().filter(|it| it.id != here));
        let next = others.get((here.0 as usize).wrapping_add(self.rounds) % others.len().max(1));
        for orphan in orphans {
            let key = Key { owner: orphan.user.uid, name: orphan.name.clone() };
            let known = replicas.get(&key).map(|it| it.desired()).max(answers.get(&key).copied());
            if known.is_some_and(|it| (it.id, it.is_removed) > (orphan.id, false)) {
                orphan.is_removed.set(true);
            } else if let Some(node) = next.filter(|_| super::check_name(&key.name).is_ok()) {
                let request = Request::Update(key.clone(), Desired::NOTHING);
                self.asked
                    .entry(key)
                    .or_insert_with(|| errands.send(node.id, &orphan.user, request));
            }
        }
    }
}
