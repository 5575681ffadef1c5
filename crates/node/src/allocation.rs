//! What a user or a scheduler has allowed a program: its nodes, and its cores and memory on each.
//!
//! It only ever narrows what the node's quotas allow, so the node can take it on the program's word.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

const NAMES_SHOWN: usize = 4;

/// Services keep it on disk with the names of its fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Allocation {
    pub nodes: NodeSet,
    /// The program is within all of them, the outermost first.
    pub pools: Vec<Pool>,
}

/// The names of the nodes on which a program may run. The default allows every node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSet(Option<Arc<BTreeSet<String>>>);

/// Cores and memory that all of one user's programs with this key share, on each node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Pool {
    pub key: u64,
    pub limits: Limits,
    /// The nodes that have other limits.
    pub exceptions: BTreeMap<String, Limits>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Limits {
    pub millicores: Option<u32>,
    pub memory_bytes: Option<u64>,
}

impl Allocation {
    /// Each is a level of cgroups.
    pub const POOLS_MAX: usize = 8;

    pub fn limits_memory(&self) -> bool {
        self.pools.iter().any(|it| it.limits.memory_bytes.is_some())
    }

    /// Each pool's key and its limits on that node, which are never above those of an outer pool.
    pub(crate) fn pools_on(&self, node: &str) -> Vec<(u64, Limits)> {
        let narrow = |outer: &mut Limits, pool: &Pool| {
            let own = names_of(node).find_map(|it| pool.exceptions.get(it)).unwrap_or(&pool.limits);
            outer.millicores = outer.millicores.into_iter().chain(own.millicores).min();
            outer.memory_bytes = outer.memory_bytes.into_iter().chain(own.memory_bytes).min();
            Some((pool.key, *outer))
        };
        self.pools.iter().scan(Limits::default(), narrow).collect()
    }
}

impl NodeSet {
    pub fn of(names: impl IntoIterator<Item = String>) -> Self {
        Self(Some(Arc::new(names.into_iter().collect())))
    }

    pub fn is_bound(&self) -> bool {
        self.0.is_some()
    }

    pub fn allows(&self, node: &str) -> bool {
        self.0.as_ref().is_none_or(|all| names_of(node).any(|it| all.contains(it)))
    }

    /// Whether it has no other.
    pub fn is_only(&self, node: &str) -> bool {
        self.0.as_ref().is_some_and(|all| all.len() == 1) && self.allows(node)
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().flat_map(|all| all.iter()).map(String::as_str)
    }
}

impl fmt::Display for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(all) = &self.0 else { return write!(f, "every node") };
        write!(f, "{}", Vec::from_iter(self.names().take(NAMES_SHOWN)).join(", "))?;
        match all.len().saturating_sub(NAMES_SHOWN) {
            0 => Ok(()),
            more => write!(f, " and {more} more"),
        }
    }
}

/// A node is named after its host, and schedulers leave the host's domain out.
pub fn names_of(node: &str) -> impl Iterator<Item = &str> {
    [node].into_iter().chain(node.split_once('.').map(|it| it.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_without_a_domain_means_the_host_in_any_domain() {
        let set = NodeSet::of(["a".into(), "b.east".into()]);
        let allowed = ["a", "a.east", "ab", "b", "b.east", "b.west"].map(|it| set.allows(it));
        assert_eq!(allowed, [true, true, false, false, true, false]);
    }

    #[test]
    fn an_inner_pool_gets_no_more_than_the_outer_one_has_on_that_node() {
        let cores = |count| Limits { millicores: Some(count), memory_bytes: None };
        let outer = Pool { key: 1, limits: cores(4), exceptions: [("b".into(), cores(1))].into() };
        let inner = Pool { key: 2, limits: cores(2), ..Pool::default() };
        let allocation = Allocation { pools: vec![outer, inner], ..Allocation::default() };
        assert_eq!(allocation.pools_on("a"), [(1, cores(4)), (2, cores(2))]);
        assert_eq!(allocation.pools_on("b.east"), [(1, cores(1)), (2, cores(1))]);
    }
}
