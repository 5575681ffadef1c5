//! The nodes that hold a lease, the latest changes among them, and those that have lost theirs and may be alive.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use driftline_core::{Duty, NodeId};
use driftline_pki::Certificate;
use serde::{Deserialize, Serialize};

use crate::register::contents::Nodes;
use crate::wire::{Change, Entry, Serial};

/// A node that has missed more changes than this is sent the whole roster.
pub const CHANGES_KEPT: usize = 4096;
/// One is enough to keep a sharer waiting. The others are named once these are accounted for.
const MISSING_NAMED: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    leases: BTreeMap<NodeId, Lease>,
    by_name: BTreeMap<String, NodeId>,
    changes: u64,
    latest: VecDeque<Change>,
    /// By name, so there are no more of them than of certificates.
    missing: Nodes,
    /// It has been told which nodes the last generation had.
    has_recalled: bool,
    /// Until then, the names that it has listed and the runs that were declared dead. What the last
    /// generation knew of those is out of date.
    outdated: (BTreeSet<String>, BTreeSet<NodeId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Lease {
    entry: Entry,
    /// The number of the change that let the node in.
    since: u64,
    last_tick: u64,
    serial: Serial,
    newest_protocol: u8,
}

impl Roster {
    pub fn entries(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.leases.values().map(|lease| &lease.entry)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.leases.contains_key(&node)
    }

    pub fn entry(&self, node: NodeId) -> Option<&Entry> {
        self.leases.get(&node).map(|lease| &lease.entry)
    }

    pub fn name_of(&self, node: NodeId) -> Option<&str> {
        self.entry(node).map(|entry| entry.name.as_str())
    }

    pub fn last_run_of(&self, name: &str) -> Option<NodeId> {
        self.named(name).or(self.missing.get(name).map(|it| it.0))
    }

    pub fn named(&self, name: &str) -> Option<NodeId> {
        self.by_name.get(name).copied()
    }

    pub fn all_read(&self, protocol: u8) -> bool {
        self.leases.values().all(|it| crate::protocol::reads(it.newest_protocol, protocol))
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn changes_since(&self, seen: u64) -> Option<Vec<Change>> {
        let missed = usize::try_from(self.changes.checked_sub(seen)?).ok()?;
        Some(self.latest.range(self.latest.len().checked_sub(missed)?..).cloned().collect())
    }

    pub fn expired(&self, tick: u64) -> Vec<NodeId> {
        let expired = self.leases.values().filter(|lease| lease.last_tick < tick);
        expired.map(|lease| lease.entry.id).collect()
    }

    /// A node that was drained has no copy of any stream.
    pub fn on_expired(&mut self, node: NodeId) {
        if let Some(entry) = self.entry(node).filter(|entry| entry.duty != Duty::Drained) {
            self.missing.insert(entry.name.clone(), (node, entry.address));
        }
    }

    pub fn on_dead(&mut self, node: NodeId) {
        self.missing.retain(|_, (id, _)| *id != node);
        if !self.has_recalled && self.outdated.1.len() < CHANGES_KEPT {
            self.outdated.1.insert(node);
        }
    }

    /// The nodes that may have a copy of a stream or a job. The register keeps them for the next generation.
    pub fn nodes_to_remember(&self) -> Nodes {
        let listed = self.entries().filter(|it| it.duty != Duty::Drained);
        listed
            .map(|it| (it.name.clone(), (it.id, it.address)))
            .chain(self.missing.clone())
            .collect()
    }

    /// The last generation's nodes are missing until they are accounted for. Only the first call counts.
    pub fn recall(&mut self, nodes: &Nodes) {
        if std::mem::replace(&mut self.has_recalled, true) {
            return;
        }
        let (names, dead) = std::mem::take(&mut self.outdated);
        let taken = BTreeSet::from_iter(self.entries().map(|it| it.address));
        let absent = nodes.iter().filter(|(name, (id, address))| {
            !names.contains(*name) && !dead.contains(id) && !taken.contains(address)
        });
        self.missing.extend(absent.map(|(name, &run)| (name.clone(), run)));
    }

    pub fn has_recalled(&self) -> bool {
        self.has_recalled
    }

    /// Whether no node that it does not list can have a stream or a name.
    pub fn is_everyone(&self) -> bool {
        self.has_recalled && self.missing.is_empty()
    }

    pub fn missing_count(&self) -> usize {
        self.missing.len()
    }

    pub fn all_missing(&self) -> impl Iterator<Item = NodeId> {
        self.missing.values().map(|&(id, _)| id)
    }

    pub fn missing(&self) -> impl Iterator<Item = (NodeId, String)> {
        self.missing.iter().take(MISSING_NAMED).map(|(name, &(id, _))| (id, name.clone()))
    }

    /// Neither the node nor its name may be listed yet. It stays only if it is renewed.
    pub fn insert(&mut self, entry: Entry, newest_protocol: u8) {
        self.missing.retain(|name, (_, address)| *name != entry.name && *address != entry.address);
        self.outdated.0.extend((!self.has_recalled).then(|| entry.name.clone()));
        self.record(Change::Joined(entry.clone()));
        self.by_name.insert(entry.name.clone(), entry.id);
        let lease =
            Lease { entry, since: self.changes, last_tick: 0, serial: Serial(0), newest_protocol };
        self.leases.insert(lease.entry.id, lease);
    }

    /// Returns the number of the change that let the node in, if it is listed.
    pub fn renew(&mut self, node: NodeId, last_tick: u64) -> Option<u64> {
        let lease = self.leases.get_mut(&node)?;
        lease.last_tick = last_tick;
        Some(lease.since)
    }

    /// Whether the node is listed and this is its latest message so far, which it then becomes.
    pub fn admit_serial(&mut self, node: NodeId, serial: Serial) -> bool {
        let lease = self.leases.get_mut(&node).filter(|lease| lease.serial < serial);
        lease.map(|lease| lease.serial = serial).is_some()
    }

    /// Takes over the parts of a listed node's entry that can change.
    pub fn update(&mut self, node: NodeId, duty: Duty, certificate: Certificate) {
        let differs =
            |it: &&mut Lease| it.entry.duty != duty || it.entry.certificate != certificate;
        if let Some(lease) = self.leases.get_mut(&node).filter(differs) {
            (lease.entry.duty, lease.entry.certificate) = (duty, certificate);
            let change = Change::Joined(lease.entry.clone());
            self.record(change);
        }
    }

    pub fn remove(&mut self, node: NodeId) {
        if let Some(lease) = self.leases.remove(&node) {
            self.by_name.remove(&lease.entry.name);
            self.record(Change::Left(node));
        }
    }

    fn record(&mut self, change: Change) {
        self.changes += 1;
        self.latest.push_back(change);
        if self.latest.len() > CHANGES_KEPT {
            self.latest.pop_front();
        }
    }
}
