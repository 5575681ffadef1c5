//! `--churn`: random moves at a steady pace.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use driftline_client::Node;
use driftline_core::NodeId;
use driftline_stage::Order;
use rand::seq::{IteratorRandom, SliceRandom};

use super::Member;
use crate::allocation::Grant;

pub(super) struct Churn {
    /// The time between moves, and when the next is due.
    pace: Option<(Duration, Instant)>,
}

impl Churn {
    pub fn new(rate: Option<NonZeroU32>) -> Self {
        let period = rate.map(|rate| Duration::from_secs(1) / rate.get().min(10_000));
        Self { pace: period.map(|period| (period, Instant::now() + period)) }
    }

    pub fn time_left(&self) -> Duration {
        self.pace.map_or(Duration::MAX, |(_, due)| due.saturating_duration_since(Instant::now()))
    }

    /// Orders a move if one is due. It is skipped if every member is moving or has only just moved,
    /// since a program that is frozen again at once never gets anything done.
    pub fn stir(&mut self, node: &Node, grant: &Grant, members: &mut [Member]) {
        let now = Instant::now();
        let Some((period, due)) = self.pace.as_mut().filter(|(_, due)| *due <= now) else { return };
        *due = (*due + *period).max(now);
        let taken: Vec<_> =
            members.iter().filter(|it| it.line.is_some()).map(|it| it.node).collect();
        let idle = members.iter_mut().filter(|it| {
            it.line.is_some() && it.name.is_some() && it.moving.is_none() && it.rested <= now
        });
        let Some(member) = idle.choose(&mut rand::rng()) else { return };
        let mut nodes: Vec<_> = node.nodes().into_iter().flatten().map(NodeId).collect();
        let home = nodes.first().copied();
        nodes.shuffle(&mut rand::rng());
        nodes.retain(|&node| node != member.node && grant.allows(node));
        // As at the start: a node for each member, and this command's own only if it must be.
        if let Some(&target) =
            nodes.iter().min_by_key(|&it| (Some(*it) == home, taken.contains(it)))
        {
            member.moving = Some(now);
            member.order(Order::Move(target));
        }
    }
}
