//! The cluster's members, in the two orders on which all nodes agree without speaking.

use std::sync::Arc;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::Table;
use crate::driver::NodeId;
use crate::limits::{WITNESS_ROWS_MAX, WITNESSES_FEW, WITNESSES_PER_NODE};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    /// Nodes that fail together.
    pub zone: u32,
    /// It is about to be switched off, so it is no witness or relay if another node can be.
    pub draining: bool,
}

/// One version of the roster.
///
/// Those who can serve are laid out in rows of √N columns, or fewer. The witness of a column is its
/// first node in reach. Neighbours in a row are in different zones, if there are several.
pub struct Roster {
    listing: Listing,
    places: Table<u32>,
    /// The rows, one after another.
    servers: Vec<NodeId>,
    /// The others, which relay only if those cannot.
    draining: Vec<NodeId>,
    columns: usize,
}

/// The members by zone, so that a zone that falls silent is one run in a table of ages.
#[derive(Clone)]
pub(crate) struct Listing {
    pub version: u64,
    pub nodes: Arc<[NodeId]>,
}

impl Roster {
    pub fn new(members: impl IntoIterator<Item = Member>) -> Self {
        let mut members: Vec<_> = members.into_iter().collect();
        members.sort_by_cached_key(|member| (member.zone, hash(member.id), member.id));
        let nodes: Arc<[NodeId]> = members.iter().map(|member| member.id).collect();
        let mut version = Xxh3Default::new();
        nodes.iter().for_each(|node| version.update(&node.0.to_le_bytes()));

        let is_any_open = members.iter().any(|member| !member.draining);
        let draining = members.extract_if(.., |member| member.draining && is_any_open);
        let draining = draining.map(|member| member.id).collect();
        let zones = members.chunk_by(|a, b| a.zone == b.zone);
        let zone_count = zones.clone().count();
        let mut servers: Vec<_> = zones.flat_map(|zone| zone.iter().enumerate()).collect();
        servers.sort_by_key(|&(rank, _)| rank);
        let root = servers.len().saturating_sub(1).isqrt() + 1;
        let root = root.min(WITNESSES_FEW.max(root / 2));
        // A column that lay in one zone would lose all its rows at once.
        let is_aligned = root > WITNESSES_PER_NODE && zone_count > 1 && root % zone_count == 0;
        let root = root + usize::from(is_aligned);
        Self {
            draining,
            places: nodes.iter().copied().zip(0..).collect(),
            listing: Listing { version: version.digest(), nodes },
            columns: root.max(WITNESSES_PER_NODE).min(servers.len()),
            servers: servers.into_iter().map(|(_, member)| member.id).collect(),
        }
    }

    /// The witnesses while every node is in reach.
    pub fn witnesses(&self) -> &[NodeId] {
        &self.servers[..self.columns]
    }

    pub(crate) fn listing(&self) -> &Listing {
        &self.listing
    }

    pub(crate) fn place(&self, node: NodeId) -> Option<usize> {
        self.places.get(&node).map(|&place| place as usize)
    }

    /// Whether peers that do not answer are to be spared.
    pub(crate) fn is_large(&self) -> bool {
        self.listing().nodes.len() > crate::limits::FEW_MEMBERS
    }

    /// Whether the node is draining, and others can serve in its place.
    pub(crate) fn is_draining(&self, node: NodeId) -> bool {
        self.draining.contains(&node)
    }

    pub(crate) fn columns(&self) -> usize {
        self.columns
    }

    pub(crate) fn column(&self, column: usize) -> impl ExactSizeIterator<Item = NodeId> + Clone {
        self.servers[column..].iter().copied().step_by(self.columns).take(WITNESS_ROWS_MAX)
    }

    /// The nodes that may become witnesses.
    pub(crate) fn first_rows(&self) -> &[NodeId] {
        &self.servers[..self.servers.len().min(WITNESS_ROWS_MAX * self.columns)]
    }

    pub(crate) fn row_of(&self, node: NodeId) -> Option<usize> {
        let mut rows = self.servers.chunks(self.columns.max(1)).take(WITNESS_ROWS_MAX);
        rows.position(|row| row.contains(&node))
    }

    /// The nodes that could relay between two, in an order that is the same from both sides.
    pub(crate) fn relays(&self, a: NodeId, b: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let start = (hash(a) ^ hash(b)).checked_rem(self.servers.len() as u64).unwrap_or(0);
        let (before, after) = self.servers.split_at(start as usize);
        after
            .iter()
            .chain(before)
            .chain(&self.draining)
            .copied()
            .filter(move |&node| node != a && node != b)
    }
}

pub(crate) fn hash(node: NodeId) -> u64 {
    xxh3_64(&node.0.to_le_bytes())
}
