//! Services: workers behind doors, kept running by the cluster itself. `docs/services.md` says what users get.
//!
//! A service is on the disks of its doors' nodes, and of enough others to make three. Each of those runs
//! a `controller` for it, a process of the service's user, which opens that node's doors (`ports`). The
//! one that holds a name at the arbiter is the `leader`. It keeps the copies up (`followers`), and starts,
//! moves and retires the workers (`worker_pool`). A `worker` outlives its leader, and reports to the next.
//!
//! Every other node that a command has reached keeps only what is desired of the name, for later commands and
//! for a leader's `envoy`.
//!
//! The arbiter stores nothing of a service, since it keeps nothing on disk.

#![deny(unsafe_code)]

mod abandonment;
mod caller;
mod channel;
mod controller;
pub mod door;
mod election;
mod envoy;
mod errands;
mod followers;
mod front;
mod isolation;
mod last_lines;
mod leader;
mod log;
mod obituaries;
mod orphans;
mod output;
mod placement;
mod ports;
mod protocol;
mod replicas;
mod store;
mod worker;
mod worker_pool;

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use driftline_core::{NodeId, ProcessId};
use driftline_node::control::service::*;
use driftline_node::control::{Departing, Refusal};
use driftline_node::front::Dormant;
use driftline_node::program::Programs;
use driftline_node::users::{Owner, Tenants, Unshown};
use driftline_node::{Identity, RosterCache};
use mio::Waker;

use self::caller::Caller;
pub use self::channel::{Channel, Heard};
use self::controller::Controller;
pub use self::front::register;
use self::last_lines::LastLines;
use self::protocol::Start;
pub use self::protocol::ToWorker;
use self::replicas::Replicas;
use self::store::Store;
pub use self::worker::{Membership, WORKER_KIND, WorkerSpec};
use crate::door::Doors;

/// A client creates a service by launching this kind on each of its homes, with [`creation`]. It gives
/// each the writing end of a pipe, which is closed once the controller runs, or has said why it cannot.
pub const CONTROLLER_KIND: &str = "controller";

/// What the daemon and its controllers share.
pub(crate) struct Services {
    doors: Rc<Doors>,
    replicas: RefCell<Replicas>,
    last_logs: RefCell<log::LastLogs>,
    last_lines: RefCell<LastLines>,
    pub unshown: Unshown,
    errands: RefCell<errands::Errands>,
    inquiries: RefCell<orphans::Inquiries>,
    obituaries: RefCell<obituaries::Obituaries>,
    /// The node is being drained, so the controllers leave once other nodes have their copies.
    pub is_leaving: Cell<bool>,
    /// It is so on SIGTERM, which unlike `drain` does not ask that its ports stay closed.
    pub is_restarting: Cell<bool>,
    /// For the daemon to close: their controllers have ended.
    pub unwanted_doors: RefCell<Vec<ProcessId>>,
    /// The connections at the doors have yet to be told.
    pub has_just_been_cut_off: Cell<bool>,
    roster: Rc<RosterCache>,
    /// How often this node has given up another.
    losses: Cell<u64>,
    /// No node at all has answered the mesh lately.
    is_isolated: Cell<bool>,
    /// How often this node has come back into the roster.
    returns: Cell<u64>,
}

impl Services {
    pub fn load(
        state_dir: &Path,
        doors: Rc<Doors>,
        waker: Arc<Waker>,
        roster: Rc<RosterCache>,
        unshown: Unshown,
    ) -> Rc<Self> {
        let replicas = Replicas::load(Store::new(state_dir.join("services"), waker.clone())).into();
        let last_lines =
            LastLines::load(Store::new(state_dir.join("stderr"), waker), unshown.clone());
        let (is_leaving, is_restarting, unwanted_doors, has_just_been_cut_off) = Default::default();
        Rc::new(Self {
            doors,
            replicas,
            last_logs: RefCell::default(),
            last_lines: last_lines.into(),
            unshown,
            errands: RefCell::default(),
            inquiries: RefCell::default(),
            obituaries: RefCell::default(),
            is_leaving,
            is_restarting,
            unwanted_doors,
            has_just_been_cut_off,
            roster,
            losses: Cell::default(),
            is_isolated: Cell::default(),
            returns: Cell::default(),
        })
    }

    pub fn register(self: &Rc<Self>, programs: &mut Programs) {
        let services = self.clone();
        let launch = move |arguments| Controller::launch(services.clone(), &arguments);
        programs.offer(CONTROLLER_KIND, launch, |_| Err("a controller never moves".to_owned()));
    }

    /// The tunnels that the daemon is to open now: to which node, for whom, and their near ends.
    pub fn tunnels_due(&self, here: NodeId) -> Vec<(NodeId, Owner, Departing)> {
        let (mut errands, mut obituaries) =
            (self.errands.borrow_mut(), self.obituaries.borrow_mut());
        if !obituaries.is_empty()
            && let Some(roster) = self.roster()
        {
            obituaries.pump(&mut errands, here, &roster);
        }
        std::mem::take(&mut errands.undialled)
    }

    /// For about once a second.
    pub fn attend_callers(&self) {
        let untied = self.replicas.borrow_mut().untie_ended_callers();
        for record in untied {
            record.live.inspect(|it| self.on_untied(&it.owner, &record.key, record.desired));
        }
    }

    /// For about once a second.
    pub fn attend_orphans(&self, here: NodeId, tenants: &Tenants) {
        tenants.orphans.borrow_mut().retain(|it| it.strong_count() > 0);
        let orphans = Vec::from_iter(tenants.orphans.borrow().iter().filter_map(|it| it.upgrade()));
        let roster = orphans.first().and_then(|_| self.roster()).unwrap_or_default();
        let books = (&mut *self.replicas.borrow_mut(), &mut *self.errands.borrow_mut());
        self.inquiries.borrow_mut().next_round(&orphans, books, (here, &roster));
    }

    /// Says what is desired of the service, if this node knows of it.
    pub fn on_tied(&self, key: &Key, id: u64, pid: Option<u32>) -> Option<Desired> {
        self.replicas.borrow_mut().tie(key, id, pid.and_then(Caller::seen_now))
    }

    /// The service's caller has ended.
    pub fn on_untied(&self, user: &Owner, key: &Key, service: Desired) {
        self.replicas.borrow_mut().change(key, service.removed());
        self.unshown.discard((key.owner, service.id));
        let news = Request::CallerEnded(key.clone(), service.removed());
        self.obituaries.borrow_mut().add(user, key.clone(), news);
    }

    pub fn dormant(&self, here: &str) -> Vec<Dormant> {
        let replicas = self.replicas.borrow();
        let idle = replicas.iter().filter(|(_, entry)| entry.running.is_none());
        idle.filter_map(|(key, entry)| {
            let live = entry.live()?;
            let (name, spec) = (key.name.clone(), live.spec.clone());
            let (desired, purges) = (entry.desired(), entry.known().purges);
            let launch = move || {
                let (name, spec) = (name.clone(), Spec::clone(&spec));
                Start::FromDisk.launch(&Definition { name, desired, spec }, &purges)
            };
            Some(Dormant {
                key: key.clone(),
                owner: live.owner.clone().claimed_by(live.vouched_by.as_deref().unwrap_or(here)),
                is_on_kernels_word: live.vouched_by.is_none(),
                came_through: live.came_through.clone(),
                launch: Box::new(launch),
            })
        })
        .collect()
    }

    pub fn note_cannot_run(&self, key: &Key, why: String) {
        if let Some(entry) = self.replicas.borrow_mut().get(key)
            && entry.cannot_run.replace(why.clone()).is_none()
        {
            tracing::warn!(user = key.owner, "cannot run the service `{}`: {why}", key.name);
        }
    }

    pub fn check_room(&self, key: &Key, is_service: bool) -> Result<(), Refusal> {
        self.replicas.borrow().check_room(key, is_service)
    }

    pub fn list(&self, mut is_wanted: impl FnMut(&Key) -> bool) -> Vec<Replica> {
        let (replicas, obituaries) = (self.replicas.borrow(), self.obituaries.borrow());
        let wanted = replicas.iter().filter(|it| is_wanted(it.0));
        wanted.map(|(key, entry)| entry.view(obituaries.has(key))).collect()
    }

    pub fn known(&self, key: &Key) -> Option<Known> {
        self.replicas.borrow_mut().get(key).map(|entry| entry.known())
    }

    /// For a removal that no command will take to the other nodes.
    pub fn remove_everywhere(&self, user: &Owner, key: &Key, service: Desired) {
        self.replicas.borrow_mut().change(key, service.removed());
        self.obituaries.borrow_mut().add(
            user,
            key.clone(),
            Request::Update(key.clone(), service.removed()),
        );
    }

    pub fn change(&self, key: &Key, desired: Desired) -> Result<(), String> {
        check_name(&key.name).and_then(|()| desired.check())?;
        self.replicas.borrow_mut().change(key, desired);
        Ok(())
    }

    pub fn log(&self, key: &Key, from: u64, caller_of: Option<u64>) -> Option<(u64, Vec<LogLine>)> {
        let mut replicas = self.replicas.borrow_mut();
        let log = replicas.get(key)?.lead.as_mut().map(|lead| &mut lead.log);
        match log.filter(|it| caller_of.is_none() || it.is_for == caller_of) {
            Some(log) => Some(log.read(from, caller_of.is_some())),
            None => self.last_logs.borrow_mut().read(key, caller_of?, from),
        }
    }

    /// Deletes the copies that a stolen node could have planted. Their controllers are killed as any process is.
    /// A service that began on that node has no honest copy, so it is removed.
    pub fn purge(&self, purge: &Purge) {
        let entry =
            |(key, it): (&Key, &replicas::Entry)| (key.clone(), it.desired(), it.live().cloned());
        let all = Vec::from_iter(self.replicas.borrow().iter().map(entry));
        let began_there = |live: &store::Live| {
            live.came_through.first().is_some_and(|it| it.eq_ignore_ascii_case(&purge.node))
        };
        for (key, desired, live) in all {
            match live.filter(began_there) {
                Some(live) => self.remove_everywhere(&live.owner, &key, desired),
                None => self.replicas.borrow_mut().purge(&key, std::slice::from_ref(purge)),
            }
        }
    }

    /// As `purge`, but it leaves the services' other copies alone.
    pub fn release_copies_hit_by(&self, purge: &Purge) {
        let mut replicas = self.replicas.borrow_mut();
        let hit = replicas.iter().filter(|it| it.1.live().is_some_and(|it| it.is_hit_by(purge)));
        Vec::from_iter(hit.map(|it| it.0.clone())).iter().for_each(|key| replicas.release(key));
    }

    /// None until the daemon's next turn, if it has just changed or was not wanted before.
    fn roster(&self) -> Option<Rc<[Identity]>> {
        self.roster.get()
    }
}

/// The arguments of a controller that creates a service.
pub fn creation(definition: &Definition) -> bytes::Bytes {
    Start::New.launch(definition, &[]).arguments
}

fn encode(value: &impl serde::Serialize) -> bytes::Bytes {
    postcard::to_stdvec(value).expect("plain data can be encoded").into()
}
