//! Peers in the order of a time: that of their timers, or of their turns to send.

use std::collections::BTreeSet;

use driftline_mesh::{NodeId, Time};

#[derive(Default)]
pub(crate) struct Schedule(BTreeSet<(Time, NodeId)>);

impl Schedule {
    /// Moves the peer from one time to another. `None` is outside the schedule.
    pub fn shift(&mut self, peer: NodeId, from: Option<Time>, to: Option<Time>) {
        if from != to {
            if let Some(from) = from {
                self.0.remove(&(from, peer));
            }
            self.0.extend(to.map(|to| (to, peer)));
        }
    }

    pub fn first(&self) -> Option<(Time, NodeId)> {
        self.0.first().copied()
    }

    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().map(|&(_, peer)| peer)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
