//! Names, what each stands for, and who keeps it.

use std::collections::{BTreeMap, BTreeSet};

use driftline_core::{Answer, Binding, NodeId};
use serde::{Deserialize, Serialize};

const NAMES_MAX: usize = 500_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Names {
    bound: BTreeMap<String, Bound>,
    kept: BTreeMap<NodeId, BTreeSet<String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Bound {
    binding: Binding,
    /// Never empty; the latest is last.
    keepers: Vec<NodeId>,
}

impl Names {
    pub fn is_sound(&self) -> bool {
        let keeps =
            |node, name| self.bound.get(name).is_some_and(|bound| bound.keepers.contains(node));
        self.bound.values().all(|bound| !bound.keepers.is_empty())
            && self.kept.iter().all(|(node, names)| names.iter().all(|name| keeps(node, name)))
    }

    pub fn len(&self) -> usize {
        self.bound.len()
    }

    pub fn resolve(&self, name: &str) -> Answer {
        self.bound.get(name).map_or(Answer::Unbound, |bound| Answer::Bound {
            binding: bound.binding,
            keeper: *bound.keepers.last().expect("a bound name has a keeper"),
        })
    }

    pub fn keep(&mut self, name: String, binding: Binding, node: NodeId) -> Answer {
        if self.bound.len() >= NAMES_MAX && !self.bound.contains_key(&name) {
            return Answer::Unavailable;
        }
        let bound = self.bound.entry(name.clone()).or_insert(Bound { binding, keepers: vec![] });
        if bound.binding == binding {
            bound.keepers.retain(|&keeper| keeper != node);
            bound.keepers.push(node);
            self.kept.entry(node).or_default().insert(name.clone());
        }
        self.resolve(&name)
    }

    pub fn release(&mut self, name: &str, binding: Binding, node: NodeId) {
        if self.bound.get(name).is_some_and(|bound| bound.binding == binding)
            && self.kept.get_mut(&node).is_some_and(|names| names.remove(name))
        {
            self.drop_keeper(name, node);
        }
    }

    pub fn release_all(&mut self, node: NodeId) {
        for name in self.kept.remove(&node).unwrap_or_default() {
            self.drop_keeper(&name, node);
        }
    }

    fn drop_keeper(&mut self, name: &str, node: NodeId) {
        let bound = self.bound.get_mut(name).expect("a kept name is bound");
        bound.keepers.retain(|&keeper| keeper != node);
        if bound.keepers.is_empty() {
            self.bound.remove(name);
        }
    }
}
