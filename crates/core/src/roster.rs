//! The nodes of the cluster, and placement among them by rendezvous hashing.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::id::{Id, NodeId};

/// Nodes that fail together. The driver derives it from the operator's label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Zone(pub u32);

/// How much of the cluster's work a node takes. Each node says so for itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    #[default]
    Open,
    /// No process may move to it.
    Cordoned,
    /// It is handing everything over, and is a mirror, a desk or a shard only if no other can be.
    Draining,
    /// It has nothing and takes nothing, so it can be switched off.
    Drained,
}

impl Duty {
    pub fn is_leaving(self) -> bool {
        self >= Self::Draining
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Cordoned => "cordoned",
            Self::Draining => "draining",
            Self::Drained => "drained",
        }
    }
}

/// One node's view of who is in the cluster. It may be stale; only placement depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    zones: BTreeMap<NodeId, Zone>,
    /// Of the few that are not open.
    duties: BTreeMap<NodeId, Duty>,
    missing: Vec<NodeId>,
}

impl FromIterator<(NodeId, Zone)> for Roster {
    fn from_iter<I: IntoIterator<Item = (NodeId, Zone)>>(nodes: I) -> Self {
        Self { zones: nodes.into_iter().collect(), ..Self::default() }
    }
}

impl Roster {
    /// How many nodes a search of them all asks on each slow tick. Each may need a new link, so they are
    /// few, but a turn of the roster takes 64 ticks at most.
    pub(crate) fn asked_per_tick(&self) -> usize {
        self.nodes().len().div_ceil(64).max(2)
    }

    pub fn with_duties(mut self, duties: impl IntoIterator<Item = (NodeId, Duty)>) -> Self {
        self.duties.extend(duties);
        self.duties.retain(|_, duty| *duty != Duty::Open);
        self
    }

    /// Adds some of the nodes whose leases have run out, and that may be alive for all that the arbiter knows.
    pub fn with_missing(self, nodes: impl IntoIterator<Item = NodeId>) -> Self {
        Self { missing: nodes.into_iter().collect(), ..self }
    }

    pub(crate) fn missing(&self) -> &[NodeId] {
        &self.missing
    }

    pub fn duty(&self, node: NodeId) -> Duty {
        self.duties.get(&node).copied().unwrap_or_default()
    }

    pub(crate) fn is_leaving(&self, node: NodeId) -> bool {
        self.duty(node).is_leaving()
    }

    pub fn zone(&self, node: NodeId) -> Option<Zone> {
        self.zones.get(&node).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.zones.contains_key(&node)
    }

    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + '_ {
        self.zones.keys().copied()
    }

    /// In the same order, without looking each up.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, Zone, Duty)> + '_ {
        self.zones.iter().map(|(&node, &zone)| (node, zone, self.duty(node)))
    }

    /// The `count` nodes that `key` ranks highest, best first, of those that stay if any does.
    pub(crate) fn top(&self, key: Id, count: usize) -> Vec<NodeId> {
        let mut nodes = self.top_and_draining(key, count);
        if nodes.iter().any(|&node| !self.is_leaving(node)) {
            nodes.retain(|&node| !self.is_leaving(node));
        }
        nodes.truncate(count);
        nodes
    }

    /// With those that were among them before they began to drain, which some may not have heard.
    pub(crate) fn top_and_draining(&self, key: Id, count: usize) -> Vec<NodeId> {
        let nodes = self.nodes().filter(|&node| self.duty(node) != Duty::Drained);
        let ranked = nodes.map(|node| (Reverse(affinity(key, node)), node));
        let mut nodes = first(count + self.duties.len(), ranked.collect());
        let mut staying = (0..nodes.len()).filter(|&at| !self.is_leaving(nodes[at]));
        nodes.truncate(staying.nth(count).unwrap_or(nodes.len()));
        nodes.shrink_to_fit();
        nodes
    }
}

/// The `count` nodes of the least ranks, in order. Every node does this at each change of the roster.
pub(crate) fn first<Rank: Ord>(count: usize, mut ranked: Vec<(Rank, NodeId)>) -> Vec<NodeId> {
    if count < ranked.len() {
        ranked.select_nth_unstable(count);
        ranked.truncate(count);
    }
    ranked.sort_unstable();
    ranked.iter().map(|it| it.1).collect()
}

/// How strongly `key` draws `node`: the same on every node, in every release.
pub(crate) fn affinity(key: Id, node: NodeId) -> u64 {
    xxh3_64([key.birth.0, key.serial, node.0].map(u64::to_le_bytes).as_flattened())
}
