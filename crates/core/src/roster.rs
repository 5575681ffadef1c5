//! The nodes of the cluster, and placement among them by rendezvous hashing.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::id::{Id, NodeId};

/// Nodes that fail together. The driver derives it from the operator's label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Zone(pub u32);

/// One node's view of who is in the cluster. It may be stale; only placement depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    zones: BTreeMap<NodeId, Zone>,
}

impl FromIterator<(NodeId, Zone)> for Roster {
    fn from_iter<I: IntoIterator<Item = (NodeId, Zone)>>(nodes: I) -> Self {
        Self { zones: nodes.into_iter().collect() }
    }
}

impl Roster {
    pub fn zone(&self, node: NodeId) -> Option<Zone> {
        self.zones.get(&node).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.zones.contains_key(&node)
    }

    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + '_ {
        self.zones.keys().copied()
    }

    /// The `count` nodes that `key` ranks highest, best first.
    pub(crate) fn top(&self, key: Id, count: usize) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.nodes().collect();
        nodes.sort_by_cached_key(|&node| Reverse(affinity(key, node)));
        nodes.truncate(count);
        nodes.shrink_to_fit();
        nodes
    }
}

/// How strongly `key` draws `node`: the same on every node, in every release.
pub(crate) fn affinity(key: Id, node: NodeId) -> u64 {
    xxh3_64([key.birth.0, key.serial, node.0].map(u64::to_le_bytes).as_flattened())
}
