//! How to reach other nodes: those in the roster, and those still in use that have left it.

use std::cell::RefCell;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use driftline_arbiter::Entry;
use driftline_core::{Duty, NodeId, Roster, Zone};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::Identity;

/// Longer than the core remembers anything about a silent node.
const UNLISTED_FOR_MAX: Duration = Duration::from_secs(15 * 60);

#[derive(Default)]
pub(crate) struct Peers {
    listed: FxHashMap<NodeId, Entry>,
    /// A node that has left may only be cut off from the arbiter, and a node may dial before its
    /// joining is heard of. Each comes with the time of its last use.
    unlisted: FxHashMap<NodeId, (Entry, Instant)>,
    pub names: Names,
}

/// The listed nodes by the hashes of their names, oldest first, for programs to look up.
#[derive(Clone, Default)]
pub(crate) struct Names(Rc<RefCell<Listing>>);

#[derive(Default)]
struct Listing {
    nodes: Vec<(u64, NodeId)>,
    /// The few that are not open.
    duties: FxHashMap<NodeId, Duty>,
}

impl Names {
    /// Those to which a process can move.
    pub fn open(&self) -> Vec<NodeId> {
        let Listing { nodes, duties } = &*self.0.borrow();
        nodes.iter().map(|it| it.1).filter(|node| !duties.contains_key(node)).collect()
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        let hash = xxh3_64(name.as_bytes());
        self.0.borrow().nodes.iter().rfind(|it| it.0 == hash).map(|it| it.1)
    }
}

impl Peers {
    /// Returns the nodes whose addresses those that joined have taken over.
    pub fn update(&mut self, joined: Vec<Entry>, left: &[NodeId]) -> Vec<NodeId> {
        let now = Instant::now();
        self.unlisted.retain(|_, (_, used)| now - *used < UNLISTED_FOR_MAX);
        for entry in left.iter().filter_map(|node| self.listed.remove(node)) {
            self.unlisted.insert(entry.id, (entry, now));
        }
        let taken: FxHashSet<_> = joined.iter().map(|entry| entry.address).collect();
        let Listing { nodes: names, duties } = &mut *self.names.0.borrow_mut();
        if !left.is_empty() {
            names.retain(|(_, node)| self.listed.contains_key(node));
            duties.retain(|node, _| self.listed.contains_key(node));
        }
        for entry in joined {
            if !self.listed.contains_key(&entry.id) {
                names.push((xxh3_64(entry.name.as_bytes()), entry.id));
            }
            match entry.duty {
                Duty::Open => duties.remove(&entry.id),
                duty => duties.insert(entry.id, duty),
            };
            self.unlisted.remove(&entry.id);
            self.listed.insert(entry.id, entry);
        }
        let unlisted = self.unlisted.values().map(|(entry, _)| entry);
        unlisted.filter(|entry| taken.contains(&entry.address)).map(|entry| entry.id).collect()
    }

    /// Notes a node that has introduced itself over a link.
    pub fn meet(&mut self, entry: Entry) {
        if !self.listed.contains_key(&entry.id) {
            self.unlisted.insert(entry.id, (entry, Instant::now()));
        }
    }

    pub fn find(&mut self, node: NodeId) -> Option<&Entry> {
        self.listed.get(&node).or_else(|| {
            let (entry, used) = self.unlisted.get_mut(&node)?;
            *used = Instant::now();
            Some(&*entry)
        })
    }

    pub fn has_one_at(&self, ip: IpAddr) -> bool {
        let unlisted = self.unlisted.values().map(|(entry, _)| entry);
        self.listed.values().chain(unlisted).any(|entry| entry.address.ip() == ip)
    }

    pub fn knows(&self, node: NodeId) -> bool {
        self.listed.contains_key(&node) || self.unlisted.contains_key(&node)
    }

    /// As the roster shows it.
    pub fn duty(&self, node: NodeId) -> Option<Duty> {
        self.listed.get(&node).map(|entry| entry.duty)
    }

    pub fn listed(&self) -> impl ExactSizeIterator<Item = Identity> {
        self.listed.values().map(Identity::from)
    }

    /// Those that have lately left the roster, and whose names nobody has taken since.
    pub fn departed(&self) -> impl Iterator<Item = &Entry> {
        let names: FxHashSet<_> = self.listed.values().map(|entry| &entry.name).collect();
        let recent = self.unlisted.values().filter(|(_, used)| used.elapsed() < UNLISTED_FOR_MAX);
        recent.map(|(entry, _)| entry).filter(move |entry| !names.contains(&entry.name))
    }

    pub fn named(&self, name: &str) -> Option<&Entry> {
        let listed = self.names.find(name).and_then(|node| self.listed.get(&node));
        listed.or_else(|| {
            let namesakes = self.unlisted.values().filter(|(entry, _)| entry.name == name);
            namesakes.max_by_key(|(_, used)| used).map(|(entry, _)| entry)
        })
    }

    pub fn roster(&self) -> Roster {
        let zone = |entry: &Entry| Zone(xxh3_64(entry.zone.as_bytes()) as u32);
        let roster: Roster = self.listed.values().map(|entry| (entry.id, zone(entry))).collect();
        roster.with_duties(self.names.0.borrow().duties.iter().map(|(&node, &duty)| (node, duty)))
    }
}

impl From<&Entry> for Identity {
    fn from(entry: &Entry) -> Self {
        let (name, zone) = (entry.name.clone(), entry.zone.clone());
        Self { id: entry.id, name, zone, address: entry.address, duty: entry.duty }
    }
}
