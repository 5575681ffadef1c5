//! What the nodes counted in the measured time, as the difference between two readings of each.

use driftline_core::Mark;
use driftline_node::control::{NodeUsage, Request};

use super::control::Asked;
use super::rig::Rig;

/// The counts that the report needs, for one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub directory_lookups: u64,
    pub desk_messages: u64,
    /// At the latest reading.
    pub peers: u64,
}

/// A node that is killed takes with it what it counted since the last reading.
pub struct Marks {
    /// `None` before a node's first reading, which only sets where to count from.
    latest: Vec<Option<Counts>>,
    pub totals: Vec<Counts>,
    unanswered: usize,
}

impl Marks {
    pub fn new(nodes: u32) -> Self {
        let nodes = nodes as usize;
        Self { latest: vec![None; nodes], totals: vec![Counts::default(); nodes], unanswered: 0 }
    }

    pub fn read_all(&mut self, rig: &mut Rig) {
        for node in 0..rig.world.workload.nodes {
            self.unanswered += usize::from(rig.control.ask(node, Asked::Marks, Request::Usage));
        }
    }

    /// `usage` is missing if the node died before it answered.
    pub fn answered(&mut self, node: u32, usage: Option<NodeUsage>) {
        self.unanswered -= 1;
        let Some(usage) = usage else { return };
        let count = |mark: Mark| {
            usage.marks.iter().find(|(name, _)| name == mark.name()).map_or(0, |(_, count)| *count)
        };
        let directory_lookups = count(Mark::DirectoryLookup);
        let desk_messages = count(Mark::DeskMessage);
        let reading = Counts { directory_lookups, desk_messages, peers: usage.core.peers };
        if let Some(before) = self.latest[node as usize].replace(reading) {
            let total = &mut self.totals[node as usize];
            total.directory_lookups += directory_lookups.saturating_sub(before.directory_lookups);
            total.peers = reading.peers;
            total.desk_messages += desk_messages.saturating_sub(before.desk_messages);
        }
    }

    /// Its next run counts from zero.
    pub fn node_died(&mut self, node: u32) {
        if let Some(latest) = &mut self.latest[node as usize] {
            *latest = Counts::default();
        }
    }

    pub fn are_read(&self) -> bool {
        self.unanswered == 0
    }
}
