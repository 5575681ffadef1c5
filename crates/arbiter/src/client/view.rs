//! The roster as this node has been told it, and the changes that bring that up to date.
//!
//! When a node finds itself entered anew, its peers are probably in the same plight: the arbiter is
//! a new generation, or was cut off from them all. So for a while their absence is only *doubted*,
//! and they stay in the node's roster unless another node takes their name.

use std::collections::{BTreeMap, HashMap};

use driftline_core::NodeId;
use xxhash_rust::xxh3::xxh3_64;

use super::Event;
use crate::wire::{Change, Entry, Update};

/// Counted in renewals, which only pass while the arbiter serves: about a lease.
const DOUBT_RENEWALS: u8 = 4;

/// Stands for a node's name, of which thousands of daemons would otherwise each keep thousands.
type NameHash = u64;
/// Stands for all of an entry, so that a change to any part of it is passed on.
type EntryHash = u64;

#[derive(Default)]
pub struct View {
    /// Includes the doubted.
    listed: HashMap<NodeId, (NameHash, EntryHash)>,
    doubted: HashMap<NameHash, NodeId>,
    doubt_renewals: u8,
}

/// The net effect of some changes.
#[derive(Default)]
struct Delta(BTreeMap<NodeId, Touched>);

struct Touched {
    /// Its entry before the first of the changes, if it was listed.
    before: Option<EntryHash>,
    after: Option<Entry>,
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
                    self.doubted.extend(self.listed.get(&node).map(|&(name, _)| (name, node)));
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
        self.remove(entry.id, delta);
        self.listed.insert(entry.id, (name, hash(&entry)));
        delta.0.entry(entry.id).and_modify(|touched| touched.after = Some(entry));
    }

    fn remove(&mut self, node: NodeId, delta: &mut Delta) {
        let before = self.listed.remove(&node).map(|(_, entry)| entry);
        delta.0.entry(node).or_insert(Touched { before, after: None }).after = None;
    }
}

impl Delta {
    fn into_event(self) -> Option<Event> {
        let (mut joined, mut left) = (Vec::new(), Vec::new());
        for (node, Touched { before, after }) in self.0 {
            match after {
                Some(entry) if before != Some(hash(&entry)) => joined.push(entry),
                None if before.is_some() => left.push(node),
                Some(_) | None => {}
            }
        }
        (!joined.is_empty() || !left.is_empty()).then_some(Event::Roster { joined, left })
    }
}

fn hash(entry: &Entry) -> EntryHash {
    let encoded = driftline_codec::encode_in(Some(driftline_codec::Version::newest()), entry);
    xxh3_64(&encoded.expect("an entry can be encoded"))
}

#[cfg(test)]
mod tests {
    use driftline_core::Duty;
    use driftline_pki::Authority;

    use super::*;

    #[test]
    fn a_renewed_certificate_is_passed_on_and_an_unchanged_entry_is_not() {
        let authority = Authority::generate().unwrap();
        let [old, renewed] = [(); 2].map(|()| Entry {
            id: NodeId(1),
            name: "n1".into(),
            zone: String::new(),
            address: ([127, 0, 0, 1], 7400).into(),
            sign_key: [0; 32],
            give_up: Default::default(),
            certificate: authority.issue("n1", &[]).unwrap().certificate().unwrap(),
            duty: Duty::Open,
        });
        let mut view = View::default();
        view.apply(Update::Whole(vec![old.clone()]));
        assert!(view.apply(Update::Whole(vec![old])).is_none());

        let event = view.apply(Update::Changes(vec![Change::Joined(renewed.clone())]));
        assert!(matches!(event, Some(Event::Roster { joined, .. }) if joined == [renewed]));
    }
}
