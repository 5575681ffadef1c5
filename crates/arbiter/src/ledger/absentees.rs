//! The lasting names of nodes whose leases have run out.
//!
//! Such a node may only be cut off, and its processes may have done what the next holder of the name would not
//! know of. So the name goes to no other endpoint until the node is back, has restarted or is declared dead.

use std::collections::BTreeMap;

use driftline_core::{Binding, NodeId};
use serde::{Deserialize, Serialize};

/// A name that ends so outlasts its keepers' leases.
pub const LASTING_SUFFIX: &str = "/#lasting";
/// Past it, those of the node that has been absent longest are free.
const CLAIMS_MAX: usize = 100_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Absentees(Vec<Absentee>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Absentee {
    id: NodeId,
    name: String,
    claims: BTreeMap<String, Binding>,
    /// It is back, and has until this tick to keep them again.
    until: Option<u64>,
}

impl Absentees {
    pub fn on_expired(&mut self, id: NodeId, name: &str, kept: Vec<(String, Binding)>) {
        let earlier = self.0.extract_if(.., |it| it.id == id).flat_map(|it| it.claims);
        let claims = BTreeMap::from_iter(earlier.chain(kept).filter(|it| is_lasting(&it.0)));
        if !claims.is_empty() {
            self.0.push(Absentee { id, name: name.to_owned(), claims, until: None });
            while self.0.iter().map(|it| it.claims.len()).sum::<usize>() > CLAIMS_MAX {
                self.0.remove(0);
            }
        }
    }

    /// Any other run of that name has ended.
    pub fn on_listed(&mut self, id: NodeId, name: &str, until: u64) {
        self.0.retain(|it| it.name != name || it.id == id);
        self.0.iter_mut().filter(|it| it.id == id).for_each(|it| it.until = Some(until));
    }

    pub fn on_dead(&mut self, id: NodeId) {
        self.0.retain(|it| it.id != id);
    }

    pub fn on_tick(&mut self, tick: u64) {
        self.0.retain(|it| it.until.is_none_or(|until| tick <= until));
    }

    pub fn withhold(&self, name: &str, from: Binding) -> bool {
        let claims = |it: &Absentee| it.claims.get(name).is_some_and(|&it| it != from);
        is_lasting(name) && self.0.iter().any(claims)
    }
}

fn is_lasting(name: &str) -> bool {
    name.ends_with(LASTING_SUFFIX)
}
