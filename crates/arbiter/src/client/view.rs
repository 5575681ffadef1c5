//! The roster as this node has been told it, and the changes that bring that up to date.
//!
//! When a node finds itself entered anew, its peers are probably in the same plight: the arbiter is
//! a new generation, or was cut off from them all. So for a while their absence is only *doubted*,
//! and they stay in the node's roster unless another node takes their name.

use std::collections::{BTreeMap, HashMap, HashSet};

use driftline_core::NodeId;
use xxhash_rust::xxh3::xxh3_64;

use super::Event;
use crate::wire::{Change, Entry, Update};

/// Counted in renewals, which only pass while the arbiter serves: about a lease.
const DOUBT_RENEWALS: u8 = 4;

/// Stands for a node's name, of which thousands of daemons would otherwise each keep thousands.
type NameHash = u64;

#[derive(Default)]
pub struct View {
    /// Includes the doubted.
    listed: HashMap<NodeId, NameHash>,
    doubted: HashMap<NameHash, NodeId>,
    doubt_renewals: u8,
}

/// The net effect of some changes.
#[derive(Default)]
struct Delta {
    joined: BTreeMap<NodeId, Entry>,
    left: HashSet<NodeId>,
}

impl View {
    pub fn begin_doubt(&mut self) {
        self.doubt_renewals = DOUBT_RENEWALS;
    }

    pub fn renewed(&mut self) -> Option<Event> {
        self.doubt_renewals = self.doubt_renewals.saturating_sub(1);
        let mut delta = Delta::default();
        if self.doubt_renewals == 0 {
            for node in std::mem::take(&mut self.doubted).into_values() {
                self.remove(node, &mut delta);
            }
        }
        delta.into_event()
    }

    pub fn apply(&mut self, update: Update) -> Option<Event> {
        let changes = match update {
            Update::Changes(changes) => changes,
            Update::Whole(entries) => {
                let all_leave = self.listed.keys().copied().map(Change::Left);
                all_leave.chain(entries.into_iter().map(Change::Joined)).collect()
            }
        };
        let mut delta = Delta::default();
        for change in changes {
            match change {
                Change::Joined(entry) => self.join(entry, &mut delta),
                Change::Left(node) if self.doubt_renewals == 0 => self.remove(node, &mut delta),
                Change::Left(node) => {
                    self.doubted.extend(self.listed.get(&node).map(|&name| (name, node)));
                }
            }
        }
        delta.into_event()
    }

    fn join(&mut self, entry: Entry, delta: &mut Delta) {
        let name = xxh3_64(entry.name.as_bytes());
        if let Some(namesake) = self.doubted.remove(&name) {
            self.remove(namesake, delta);
        }
        if self.listed.insert(entry.id, name).is_none() && !delta.left.remove(&entry.id) {
            delta.joined.insert(entry.id, entry);
        }
    }

    fn remove(&mut self, node: NodeId, delta: &mut Delta) {
        if self.listed.remove(&node).is_some() && delta.joined.remove(&node).is_none() {
            delta.left.insert(node);
        }
    }
}

impl Delta {
    fn into_event(self) -> Option<Event> {
        (!self.joined.is_empty() || !self.left.is_empty()).then(|| Event::Roster {
            joined: self.joined.into_values().collect(),
            left: self.left.into_iter().collect(),
        })
    }
}
