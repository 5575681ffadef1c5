//! How to reach other nodes: those in the roster, and those still in use that have left it.
//!
//! Heartbeats need no link, so no handshake would keep out those of a node whose certificate is
//! revoked or has expired. The heartbeat thread is told to forget such a node, until the arbiter or a
//! new link shows that it has a good certificate again.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use driftline_arbiter::Entry;
use driftline_core::{Duty, NodeId, Roster, Zone};
use driftline_pki::{Certificate, Revoked};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::liveness::to_mesh;
use crate::{Error, Identity};

/// Longer than the core remembers anything about a silent node.
const UNLISTED_FOR_MAX: Duration = Duration::from_secs(15 * 60);
/// So many forgotten nodes keep their names.
const FORGOTTEN_MAX: usize = 4_096;

#[derive(Default)]
pub(crate) struct Peers {
    listed: FxHashMap<NodeId, Arc<Entry>>,
    /// A node that has left may only be cut off from the arbiter, and a node may dial before its
    /// joining is heard of. Each comes with the time of its last use.
    unlisted: FxHashMap<NodeId, (Arc<Entry>, Cell<Instant>)>,
    /// The unlisted nodes that have only dialled. News of the roster can be late, so such a node
    /// may be a later run than any that the roster brings for its address.
    never_listed: FxHashSet<NodeId>,
    /// The unlisted nodes whose entries are only a third node's word. They can be dialled, but get no
    /// key for heartbeats: the third node may have put in one of its own, to outlast its revocation.
    hearsay: FxHashSet<NodeId>,
    /// By name, the latest of the runs that have left the roster.
    last_runs: FxHashMap<String, NodeId>,
    /// The names of the nodes that have been forgotten, the latest first. An operator may yet declare one dead.
    forgotten: VecDeque<(NodeId, String)>,
    /// Those that the arbiter misses. This node may never have seen them.
    pub missing: Vec<(NodeId, String)>,
    /// What the heartbeat thread has yet to be told: the nodes that are new, and those forgotten.
    pub changes: Vec<(NodeId, Option<Arc<Entry>>)>,
    pub names: Names,
    revoked: Revoked,
    /// When the first of the certificates that have been seen to hold will expire.
    next_expiry: Option<Certificate>,
    /// The last to expire of those that have. It holds again if the clock was wrong, and is set back.
    last_expiry: Option<Certificate>,
}

/// The listed nodes by the hashes of their names, oldest first, for programs to look up.
#[derive(Clone, Default)]
pub struct Names(Rc<RefCell<Listing>>);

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

    /// Those that are not being drained.
    pub fn staying(&self) -> Vec<NodeId> {
        let Listing { nodes, duties } = &*self.0.borrow();
        let stays = |node: &NodeId| duties.get(node).is_none_or(|it| !it.is_leaving());
        nodes.iter().map(|it| it.1).filter(stays).collect()
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        let hash = xxh3_64(name.as_bytes());
        self.0.borrow().nodes.iter().rfind(|it| it.0 == hash).map(|it| it.1)
    }
}

impl Peers {
    /// Returns the nodes that have left the roster, and whose addresses those that joined have taken over.
    pub fn update(&mut self, joined: Vec<Entry>, left: &[NodeId]) -> Vec<NodeId> {
        let now = Instant::now();
        for entry in left.iter().filter_map(|node| self.listed.remove(node)) {
            if self.names.find(&entry.name) == Some(entry.id) {
                self.last_runs.insert(entry.name.clone(), entry.id);
            }
            self.unlisted.insert(entry.id, (entry, Cell::new(now)));
        }
        let is_new = |entry: &&Entry| !self.listed.contains_key(&entry.id);
        let taken: FxHashSet<_> = joined.iter().filter(is_new).map(|entry| entry.address).collect();
        let listing = self.names.clone();
        let Listing { nodes: names, duties } = &mut *listing.0.borrow_mut();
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
            self.never_listed.remove(&entry.id);
            self.hearsay.remove(&entry.id);
            let entry = Arc::new(entry);
            self.publish(&entry);
            self.listed.insert(entry.id, entry);
        }
        let unlisted = self.unlisted.values().map(|(entry, _)| entry);
        let departed = unlisted.filter(|entry| !self.never_listed.contains(&entry.id));
        departed.filter(|entry| taken.contains(&entry.address)).map(|entry| entry.id).collect()
    }

    /// Forgets the nodes that left the roster long ago, unless they are still in use.
    pub fn forget_departed(&mut self, is_in_use: impl Fn(NodeId) -> bool) {
        let forgotten = self.unlisted.extract_if(|&node, (_, used)| {
            used.get().elapsed() >= UNLISTED_FOR_MAX && !is_in_use(node)
        });
        for (node, (entry, _)) in forgotten {
            self.changes.push((node, None));
            self.forgotten.push_front((node, entry.name.clone()));
        }
        self.forgotten.truncate(FORGOTTEN_MAX);
        self.last_runs.retain(|_, node| self.unlisted.contains_key(node));
        self.never_listed.retain(|node| self.unlisted.contains_key(node));
        self.hearsay.retain(|node| self.unlisted.contains_key(node));
    }

    /// The node's name, though it may have left long ago.
    pub fn last_name(&self, node: NodeId) -> Option<&str> {
        let mut gone = self.forgotten.iter().chain(&self.missing);
        let forgotten = || gone.find(|it| it.0 == node).map(|it| it.1.as_str());
        self.find(node).map(|entry| entry.name.as_str()).or_else(forgotten)
    }

    /// Notes a node that has introduced itself over a link.
    pub fn meet(&mut self, entry: Entry) {
        match self.find(entry.id).cloned() {
            None => self.add_unlisted(entry),
            // The link has proven the name and the certificate, and the node's word is good for the rest.
            Some(Entry { name, certificate, .. }) if self.hearsay.remove(&entry.id) => {
                self.add_unlisted(Entry { name, certificate, ..entry });
            }
            Some(_) => {}
        }
    }

    /// Notes what a third node has said of one that is unknown.
    pub fn hear_of(&mut self, entry: Entry) {
        if self.find(entry.id).is_none() {
            self.hearsay.insert(entry.id);
            self.add_unlisted(Entry { certificate: Certificate::default(), ..entry });
        }
    }

    /// As `hear_of`, for one that left the roster before this node started.
    pub fn hear_of_departure(
        &mut self,
        Identity { id, name, zone, address, duty }: Identity,
        age: Duration,
    ) {
        let is_new = !self.listed.contains_key(&id) && !self.unlisted.contains_key(&id);
        if is_new && driftline_pki::server_name(&name).is_ok() && !zone.contains(char::is_control) {
            let (sign_key, certificate, give_up) = Default::default();
            self.hear_of(Entry { id, name, zone, address, duty, sign_key, certificate, give_up });
            let used = &self.unlisted[&id].1;
            used.update(|now| now.checked_sub(age).unwrap_or(now));
        }
    }

    pub fn departures(&self) -> Vec<(Identity, Duration)> {
        self.departed().map(|it| (it.into(), self.unlisted[&it.id].1.get().elapsed())).collect()
    }

    pub fn is_hearsay(&self, node: NodeId) -> bool {
        self.hearsay.contains(&node)
    }

    fn add_unlisted(&mut self, entry: Entry) {
        let entry = Arc::new(entry);
        self.publish(&entry);
        self.never_listed.insert(entry.id);
        self.unlisted.insert(entry.id, (entry, Cell::new(Instant::now())));
    }

    /// The node has shown this certificate over a link.
    pub fn on_certificate(&mut self, node: NodeId, certificate: Certificate) {
        let unlisted = self.unlisted.get_mut(&node).map(|(entry, _)| entry);
        if let Some(entry) = self.listed.get_mut(&node).or(unlisted)
            && entry.certificate != certificate
        {
            Arc::make_mut(entry).certificate = certificate;
            let entry = entry.clone();
            self.publish(&entry);
        }
    }

    /// Judges every node's certificate again.
    pub fn review(&mut self, revoked: &Revoked, now: SystemTime) {
        (self.revoked, self.next_expiry, self.last_expiry) = (revoked.clone(), None, None);
        let unlisted = self.unlisted.values().map(|(entry, _)| entry);
        let all: Vec<_> = self.listed.values().chain(unlisted).cloned().collect();
        all.iter().for_each(|entry| self.publish_at(now, entry));
    }

    pub fn watch_expiry(&mut self, certificate: &Certificate) {
        if self.next_expiry.as_ref().is_none_or(|it| it.outlasts(certificate)) {
            self.next_expiry = Some(certificate.clone());
        }
    }

    /// Whether a certificate has expired since the last `review`, or holds again.
    pub fn needs_review(&self, now: SystemTime) -> bool {
        self.next_expiry.as_ref().is_some_and(|it| it.has_expired_at(now))
            || self.last_expiry.as_ref().is_some_and(|it| !it.has_expired_at(now))
    }

    fn publish(&mut self, entry: &Arc<Entry>) {
        self.publish_at(SystemTime::now(), entry);
    }

    fn publish_at(&mut self, now: SystemTime, entry: &Arc<Entry>) {
        let certificate = &entry.certificate;
        let holds = certificate.holds_at(now, &self.revoked);
        if holds {
            self.watch_expiry(certificate);
        } else if certificate.has_expired_at(now)
            && self.last_expiry.as_ref().is_none_or(|it| certificate.outlasts(it))
        {
            self.last_expiry = Some(certificate.clone());
        }
        let has_key = holds && !self.is_hearsay(entry.id);
        self.changes.push((entry.id, has_key.then(|| entry.clone())));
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

    /// Two nodes that gave each other up at different times could let a stage run beside its own rerun. Most of
    /// the others decide, since a node that has been refused may be listed until its lease ends.
    pub fn check_give_up(&self, me: NodeId, ours: Duration) -> Result<(), Error> {
        let others = self.listed.values().filter(|it| it.id != me);
        let (same, different): (Vec<_>, Vec<_>) = others.partition(|it| it.give_up == ours);
        match different.first().filter(|_| different.len() > same.len()) {
            Some(it) => {
                Err(Error::GiveUpDiffers { ours, theirs: it.give_up, node: it.name.clone() })
            }
            None => Ok(()),
        }
    }

    pub fn listed(&self) -> impl ExactSizeIterator<Item = Identity> {
        self.listed.values().map(|entry| Identity::from(&**entry))
    }

    /// Those that have lately left the roster, and whose names nobody has taken since.
    pub fn departed(&self) -> impl Iterator<Item = &Entry> {
        let names: FxHashSet<_> = self.listed.values().map(|entry| &entry.name).collect();
        let recent =
            self.unlisted.values().filter(|(_, used)| used.get().elapsed() < UNLISTED_FOR_MAX);
        let is_last = |it: &Entry| self.last_runs.get(&it.name).is_none_or(|&last| last == it.id);
        recent.map(|(entry, _)| &**entry).filter(move |it| !names.contains(&it.name) && is_last(it))
    }

    /// Whether it has left the roster, and another run there has its address.
    pub fn is_superseded(&self, node: NodeId) -> bool {
        let left = self.unlisted.get(&node).filter(|_| !self.never_listed.contains(&node));
        left.is_some_and(|(gone, _)| self.listed.values().any(|it| it.address == gone.address))
    }

    /// The run that the roster lists under this node's name, if that is another.
    pub fn namesake_of(&self, node: &Identity) -> Option<&Entry> {
        let listed = self.names.find(&node.name).filter(|&it| it != node.id)?;
        self.listed.get(&listed).map(Arc::as_ref)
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
        let roster = roster.with_missing(self.missing.iter().map(|it| it.0));
        roster.with_duties(self.names.0.borrow().duties.iter().map(|(&node, &duty)| (node, duty)))
    }

    pub fn mesh_roster(&self) -> driftline_mesh::Roster {
        for_the_mesh(&self.roster())
    }
}

pub(crate) fn for_the_mesh(roster: &Roster) -> driftline_mesh::Roster {
    driftline_mesh::Roster::new(roster.members().map(|(node, zone, duty)| driftline_mesh::Member {
        id: to_mesh(node),
        zone: zone.0,
        draining: duty.is_leaving(),
    }))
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

#[cfg(test)]
mod tests {
    use driftline_pki::{Authority, Which};

    use super::*;

    #[test]
    fn late_news_of_an_earlier_run_does_not_supersede_the_one_that_has_dialled() {
        let certificate = Authority::generate().unwrap().issue("n1", &[]).unwrap().certificate();
        let first = Entry {
            id: NodeId(1),
            name: "n1".into(),
            zone: String::new(),
            address: ([127, 0, 0, 1], 7400).into(),
            sign_key: [0; 32],
            certificate: certificate.unwrap(),
            duty: Duty::Open,
            give_up: Duration::ZERO,
        };
        let run = |id, duty| Entry { id: NodeId(id), duty, ..first.clone() };
        let mut peers = Peers::default();
        peers.update(vec![run(1, Duty::Open)], &[]);
        peers.meet(run(3, Duty::Open));

        assert_eq!(peers.update(vec![run(1, Duty::Draining)], &[]), []);
        assert_eq!(peers.update(vec![run(2, Duty::Open)], &[NodeId(1)]), [NodeId(1)]);
        assert!(peers.update(vec![run(3, Duty::Open)], &[NodeId(2)]).contains(&NodeId(2)));
        assert!(peers.update(vec![run(4, Duty::Open)], &[NodeId(3)]).contains(&NodeId(3)));
    }

    #[test]
    fn a_third_node_cannot_give_another_a_key_for_heartbeats() {
        let certificate = Authority::generate().unwrap().issue("n1", &[]).unwrap().certificate();
        let genuine = Entry {
            id: NodeId(1),
            name: "n1".into(),
            zone: String::new(),
            address: ([127, 0, 0, 1], 7400).into(),
            sign_key: [1; 32],
            certificate: certificate.unwrap(),
            duty: Duty::Open,
            give_up: Duration::ZERO,
        };
        let keys = |peers: &Peers| -> Vec<_> {
            peers.changes.iter().filter_map(|(_, entry)| Some(entry.as_ref()?.sign_key)).collect()
        };
        let mut peers = Peers::default();
        peers.hear_of(Entry { sign_key: [2; 32], ..genuine.clone() });
        peers.on_certificate(genuine.id, genuine.certificate.clone());
        assert!(peers.find(genuine.id).is_some() && keys(&peers).is_empty());

        peers.meet(genuine.clone());
        assert_eq!(keys(&peers), [genuine.sign_key]);
    }

    #[test]
    fn keys_for_heartbeats_come_back_when_a_clock_that_was_far_ahead_is_set_right() {
        let mut authority = Authority::generate().unwrap();
        let day = Duration::from_secs(24 * 3600);
        let mut entry = |id, days| {
            authority.lifetime = days * day;
            Entry {
                id: NodeId(id),
                name: "n".into(),
                zone: String::new(),
                address: ([127, 0, 0, 1], id as u16).into(),
                sign_key: [0; 32],
                certificate: authority.issue("n", &[]).unwrap().certificate().unwrap(),
                duty: Duty::Open,
                give_up: Duration::ZERO,
            }
        };
        let mut peers = Peers::default();
        peers.update(vec![entry(1, 2), entry(2, 4)], &[]);
        for (days_ahead, keys) in [(5, [false, false]), (3, [false, true]), (0, [true, true])] {
            let now = SystemTime::now() + days_ahead * day;
            assert!(peers.needs_review(now), "{days_ahead} days ahead");
            peers.review(&Revoked::default(), now);
            let last_change = |id| peers.changes.iter().rfind(|it| it.0 == NodeId(id)).unwrap();
            assert_eq!([1, 2].map(|id| last_change(id).1.is_some()), keys);
            assert!(!peers.needs_review(now));
        }
    }

    #[test]
    fn a_revoked_node_has_no_key_for_heartbeats_until_it_shows_a_new_certificate() {
        let (mut authority, mut peers) = (Authority::generate().unwrap(), Peers::default());
        let entry = |authority: &Authority, id, name: &str| Entry {
            id: NodeId(id),
            name: name.into(),
            zone: String::new(),
            address: ([127, 0, 0, 1], id as u16).into(),
            sign_key: [0; 32],
            certificate: authority.issue(name, &[]).unwrap().certificate().unwrap(),
            duty: Duty::Open,
            give_up: Duration::ZERO,
        };
        let stolen = entry(&authority, 1, "stolen");
        peers.update(vec![stolen.clone(), entry(&authority, 2, "honest")], &[]);
        let has_key = |peers: &Peers, id| {
            peers.changes.iter().rfind(|(node, _)| *node == NodeId(id)).unwrap().1.is_some()
        };
        assert!(has_key(&peers, 1));

        authority.revoke("stolen", Which::All).unwrap();
        let revoked = authority.issue("us", &[]).unwrap().trust().unwrap().revoked;
        peers.review(&revoked, SystemTime::now());
        assert!(!has_key(&peers, 1) && has_key(&peers, 2));
        peers.update(vec![Entry { duty: Duty::Cordoned, ..stolen }], &[]);
        assert!(!has_key(&peers, 1));
        peers.on_certificate(NodeId(1), entry(&authority, 1, "stolen").certificate);
        assert!(has_key(&peers, 1));
    }
}
