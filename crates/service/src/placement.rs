//! The nodes on which a leader may start something, and those that it avoids for a while.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use driftline_core::{Duty, NodeId};
use driftline_node::Identity;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Longer than a dead node stays in the roster.
const AVOIDED_FOR: Duration = Duration::from_secs(15);

pub(super) struct Placement {
    avoided: HashMap<NodeId, Instant>,
    seed: u64,
}

impl Placement {
    pub fn new(seed: u64) -> Self {
        Self { avoided: HashMap::new(), seed }
    }

    /// Something was lost there, or could not start there.
    pub fn avoid(&mut self, node: NodeId) {
        let now = Instant::now();
        self.avoided.retain(|_, until| now < *until);
        self.avoided.insert(node, now + AVOIDED_FOR);
    }

    fn avoids(&self, node: NodeId) -> bool {
        self.avoided.get(&node).is_some_and(|until| Instant::now() < *until)
    }

    /// The open node of the lowest rank that is not avoided. Ties are broken differently each time.
    pub fn choose<'a, Rank: Ord>(
        &mut self,
        nodes: impl Iterator<Item = &'a Identity>,
        rank: impl Fn(&Identity) -> Rank,
    ) -> Option<NodeId> {
        let nodes = nodes.filter(|it| it.duty == Duty::Open);
        let seed = self.draw();
        let lot = |node: &Identity| xxh3_64_with_seed(&node.id.0.to_le_bytes(), seed);
        nodes.filter(|it| !self.avoids(it.id)).min_by_key(|it| (rank(it), lot(it))).map(|it| it.id)
    }

    pub fn draw(&mut self) -> u64 {
        self.seed = xxh3_64_with_seed(&[], self.seed);
        self.seed
    }
}
