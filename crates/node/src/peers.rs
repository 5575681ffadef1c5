//! How to reach other nodes: those in the roster, and those still in use that have left it.

use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftline_arbiter::Entry;
use driftline_core::{Duty, NodeId, Roster, Zone};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::Identity;
use crate::liveness::to_mesh;

/// Longer than the core remembers anything about a silent node.
const UNLISTED_FOR_MAX: Duration = Duration::from_secs(15 * 60);

#[derive(Default)]
pub(crate) struct Peers {
    listed: FxHashMap<NodeId, Arc<Entry>>,
    /// A node that has left may only be cut off from the arbiter, and a node may dial before its
    /// joining is heard of. Each comes with the time of its last use.
    unlisted: FxHashMap<NodeId, (Arc<Entry>, Cell<Instant>)>,
    /// What the heartbeat thread has yet to be told: the nodes that are new, and those forgotten.
    pub changes: Vec<(NodeId, Option<Arc<Entry>>)>,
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
        for entry in left.iter().filter_map(|node| self.listed.remove(node)) {
            self.unlisted.insert(entry.id, (entry, Cell::new(now)));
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
            let entry = Arc::new(entry);
            self.changes.push((entry.id, Some(entry.clone())));
            self.listed.insert(entry.id, entry);
        }
        let unlisted = self.unlisted.values().map(|(entry, _)| entry);
        unlisted.filter(|entry| taken.contains(&entry.address)).map(|entry| entry.id).collect()
    }

    /// Forgets the nodes that left the roster long ago, unless they are still in use.
    pub fn forget_departed(&mut self, is_in_use: impl Fn(NodeId) -> bool) {
        let forgotten = self.unlisted.extract_if(|&node, (_, used)| {
            used.get().elapsed() >= UNLISTED_FOR_MAX && !is_in_use(node)
        });
        self.changes.extend(forgotten.map(|(node, _)| (node, None)));
    }

    /// Notes a node that has introduced itself over a link.
    pub fn meet(&mut self, entry: Entry) {
        if self.find(entry.id).is_none() {
            let entry = Arc::new(entry);
            self.changes.push((entry.id, Some(entry.clone())));
            self.unlisted.insert(entry.id, (entry, Cell::new(Instant::now())));
        }
    }

    pub fn find(&self, node: NodeId) -> Option<&Entry> {
        self.listed.get(&node).map(Arc::as_ref).or_else(|| {
            let (entry, used) = self.unlisted.get(&node)?;
            used.set(Instant::now());
            Some(&**entry)
        })
    }

    /// The nodes that have this address.
    pub fn at(&self, ip: IpAddr) -> impl Iterator<Item = &Arc<Entry>> {
        let unlisted = self.unlisted.values().map(|(entry, _)| entry);
        self.listed.values().chain(unlisted).filter(move |entry| entry.address.ip() == ip)
    }

    /// As the roster shows it.
    pub fn duty(&self, node: NodeId) -> Option<Duty> {
        self.listed.get(&node).map(|entry| entry.duty)
    }

    pub fn listed(&self) -> impl ExactSizeIterator<Item = Identity> {
        self.listed.values().map(|entry| Identity::from(&**entry))
    }

    /// Those that have lately left the roster, and whose names nobody has taken since.
    pub fn departed(&self) -> impl Iterator<Item = &Entry> {
        let names: FxHashSet<_> = self.listed.values().map(|entry| &entry.name).collect();
        let recent =
            self.unlisted.values().filter(|(_, used)| used.get().elapsed() < UNLISTED_FOR_MAX);
        recent.map(|(entry, _)| &**entry).filter(move |entry| !names.contains(&entry.name))
    }

    pub fn named(&self, name: &str) -> Option<&Entry> {
        let listed = self.names.find(name).and_then(|node| self.listed.get(&node));
        let found = listed.or_else(|| {
            let namesakes = self.unlisted.values().filter(|(entry, _)| entry.name == name);
            namesakes.max_by_key(|(_, used)| used.get()).map(|(entry, _)| entry)
        });
        found.map(Arc::as_ref)
    }

    pub fn roster(&self) -> Roster {
        let roster: Roster = self.listed.values().map(|entry| (entry.id, zone(entry))).collect();
        roster.with_duties(self.names.0.borrow().duties.iter().map(|(&node, &duty)| (node, duty)))
    }

    pub fn mesh_roster(&self) -> driftline_mesh::Roster {
        driftline_mesh::Roster::new(self.listed.values().map(|entry| driftline_mesh::Member {
            id: to_mesh(entry.id),
            zone: zone(entry).0,
            draining: entry.duty.is_leaving(),
        }))
    }
}

/// The nodes that a cluster with these members has as its witnesses, while all are in reach.
pub fn witnesses<'a>(members: impl Iterator<Item = &'a Identity>) -> Vec<NodeId> {
    let roster = driftline_mesh::Roster::new(members.map(|member| driftline_mesh::Member {
        id: to_mesh(member.id),
        zone: zone_named(&member.zone).0,
        draining: member.duty.is_leaving(),
    }));
    roster.witnesses().iter().copied().map(crate::liveness::from_mesh).collect()
}

fn zone(entry: &Entry) -> Zone {
    zone_named(&entry.zone)
}

fn zone_named(name: &str) -> Zone {
    Zone(xxh3_64(name.as_bytes()) as u32)
}

impl From<&Entry> for Identity {
    fn from(entry: &Entry) -> Self {
        let (name, zone) = (entry.name.clone(), entry.zone.clone());
        Self { id: entry.id, name, zone, address: entry.address, duty: entry.duty }
    }
}
