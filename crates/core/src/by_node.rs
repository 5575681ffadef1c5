//! Finds the entries of a table that name a node, when many nodes are reset or lost in a row.
//!
//! Walking the whole table for each would stop a full node for seconds when it loses hundreds of peers.
//! An index that was always kept would cost every write. So this one is built once questions recur,
//! and dropped at the next sweep.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use crate::id::NodeId;

/// So many questions between two sweeps walk the table. Peers' releases bring about one, and an index costs
/// a few walks.
const WALKS_MAX: usize = 3;

pub(crate) struct ByNode<K> {
    walks: usize,
    /// It may also list entries that no longer name the node, or are gone.
    index: Option<BTreeMap<NodeId, Vec<K>>>,
    /// The entries that have changed since they were indexed.
    stale: BTreeSet<K>,
}

impl<K> Default for ByNode<K> {
    fn default() -> Self {
        Self { walks: 0, index: None, stale: BTreeSet::new() }
    }
}

impl<K: Ord + Copy> ByNode<K> {
    /// Call it whenever an entry is added, or may have come to name another node.
    pub fn on_change(&mut self, key: K) {
        if self.index.is_some() {
            self.stale.insert(key);
        }
    }

    pub fn forget(&mut self) {
        *self = Self::default();
    }

    /// `all` gives the table's keys, and `named` the nodes that an entry names, unless it is gone.
    pub fn find<N: IntoIterator<Item = NodeId>>(
        &mut self,
        node: NodeId,
        all: impl Iterator<Item = K>,
        named: impl Fn(K) -> Option<N>,
    ) -> Vec<K> {
        let names_it = |&key: &K| named(key).into_iter().flatten().any(|it| it == node);
        if self.walks < WALKS_MAX {
            self.walks += 1;
            return BTreeSet::from_iter(all.filter(names_it)).into_iter().collect();
        }
        let unindexed = self.index.is_none().then_some(all).into_iter().flatten();
        let index = self.index.get_or_insert_default();
        for key in unindexed.chain(take(&mut self.stale)) {
            for node in named(key).into_iter().flatten() {
                index.entry(node).or_default().push(key);
            }
        }
        let Some(keys) = index.get_mut(&node) else { return Vec::new() };
        keys.sort_unstable();
        keys.dedup();
        keys.retain(names_it);
        keys.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn the_table_is_walked_only_a_few_times_for_all_nodes_and_changes_are_found() {
        let table: Vec<_> = (0..1000).map(|key| Cell::new(NodeId(key / 2))).collect();
        let (mut by_node, looks) = (ByNode::default(), Cell::new(0));
        let find = |by_node: &mut ByNode<usize>, node| {
            by_node.find(NodeId(node), 0..table.len(), |key| {
                looks.update(|count| count + 1);
                Some([table[key].get()])
            })
        };
        assert!((0..500).all(|node| find(&mut by_node, node).len() == 2));
        assert!(looks.get() <= 5_000, "{} looks", looks.get());
        table[0].set(NodeId(3));
        by_node.on_change(0);
        assert_eq!((find(&mut by_node, 0), find(&mut by_node, 3)), (vec![1], vec![0, 6, 7]));
    }
}
