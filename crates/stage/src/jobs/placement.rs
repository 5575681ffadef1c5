//! Keeping a job's two keepers apart.

use driftline_core::{Duty, NodeId};
use driftline_node::Identity;

/// How much can fail without taking both.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Separation {
    None,
    Nodes,
    Zones,
}

impl Separation {
    pub fn of(one: &Identity, other: &Identity) -> Self {
        match (one.id == other.id, one.zone == other.zone) {
            (true, _) => Self::None,
            (false, true) => Self::Nodes,
            (false, false) => Self::Zones,
        }
    }
}

/// One of the open nodes that are furthest from `peer`, if they are further than `here` is.
/// Among those it shuns the `avoided`, and the last of them most.
pub(super) fn further_from(
    roster: &[Identity],
    peer: &Identity,
    here: &Identity,
    avoided: &[NodeId],
) -> Option<NodeId> {
    let is_further = |it: &&Identity| Separation::of(it, peer) > Separation::of(here, peer);
    let fit = roster.iter().filter(|it| it.duty == Duty::Open).filter(is_further);
    let liking = |node| (!avoided.contains(&node), avoided.last() != Some(&node));
    fit.max_by_key(|it| (Separation::of(it, peer), liking(it.id), fastrand::u64(..)))
        .map(|it| it.id)
}
