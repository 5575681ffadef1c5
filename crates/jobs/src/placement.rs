//! Keeping a job's two keepers apart, and finding a node that takes one.

use std::time::{Duration, Instant};

use driftline_core::{Duty, MoveRefusal, NodeId};
use driftline_node::Identity;

const PAUSE_MIN: Duration = Duration::from_millis(200);
/// Each try sends all the unread output.
const PAUSE_MAX: Duration = Duration::from_secs(10);

/// How much can fail without taking both.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Separation {
    None,
    Nodes,
    Zones,
}

/// A keeper's tries to move, since it came to this node. It asks each node once in a round.
#[derive(Default)]
pub(super) struct Search {
    pub target: Option<NodeId>,
    pub refusers: Vec<NodeId>,
    /// Those of them that gave no answer.
    pub silent: Vec<NodeId>,
    pub paused_until: Option<Instant>,
    last_pause: Duration,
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

impl Search {
    pub fn on_refused(&mut self, why: &MoveRefusal) {
        let target = self.target.take();
        match why {
            // These say nothing of the target.
            MoveRefusal::AlreadyMoving | MoveRefusal::NotQuiet | MoveRefusal::NoVerdict => {
                self.paused_until = Some(Instant::now() + PAUSE_MIN);
            }
            MoveRefusal::TargetSilent => {
                self.silent.extend(target);
                self.refusers.extend(target);
            }
            _ => self.refusers.extend(target),
        }
    }

    pub fn end_round(&mut self) {
        let last_pause = (2 * self.last_pause).clamp(PAUSE_MIN, PAUSE_MAX);
        let paused_until = Some(Instant::now() + last_pause);
        *self = Self { paused_until, last_pause, ..Self::default() };
    }
}

/// One of the open `nodes` that are furthest from `peer`, if they are further than `now`.
/// Among those it shuns the `avoided`, and the last of them most.
pub(super) fn further_from<'a>(
    nodes: impl IntoIterator<Item = &'a Identity>,
    peer: &Identity,
    now: Separation,
    avoided: &[NodeId],
) -> Option<&'a Identity> {
    let fit =
        nodes.into_iter().filter(|it| it.duty == Duty::Open && Separation::of(it, peer) > now);
    let liking = |node| (!avoided.contains(&node), avoided.last() != Some(&node));
    fit.max_by_key(|it| (Separation::of(it, peer), liking(it.id), fastrand::u64(..)))
}
