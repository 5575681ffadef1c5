//! Services: workers behind doors, kept running by the cluster itself. `docs/services.md` says what users get.
//!
//! A service is on the disks of its doors' nodes, and of enough others to make three. Each of those runs
//! a `controller` for it, a process of the service's user, which opens that node's doors (`ports`). The
//! one that holds a name at the arbiter is the `leader`. It keeps the copies up (`followers`), and starts,
//! moves and retires the workers (`worker_pool`). A `worker` outlives its leader, and reports to the next.
//!
//! The arbiter stores nothing of a service, since it keeps nothing on disk.

mod channel;
mod controller;
mod followers;
mod leader;
mod naming;
mod placement;
mod ports;
mod protocol;
mod replicas;
mod store;
mod worker;
mod worker_pool;

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

pub use driftline_api::control::service::*;
use mio::Waker;

use self::controller::Controller;
use self::protocol::Start;
pub use self::protocol::ToWorker;
use self::replicas::Replicas;
use self::store::Store;
pub use self::worker::{Membership, WORKER_KIND, WorkerSpec};
use crate::Identity;
use crate::control::Refusal;
use crate::door::Doors;
use crate::program::{Launch, Programs};
use crate::users::{Owner, Source};

const CONTROLLER_KIND: &str = "controller";

/// What the daemon and its controllers share.
pub(crate) struct Services {
    doors: Rc<Doors>,
    replicas: RefCell<Replicas>,
    pub phase: Cell<Phase>,
    /// Only nodes that run a controller keep this copy of it. None means that it has changed.
    roster: RefCell<Option<Rc<[Identity]>>>,
    wants_roster: Cell<bool>,
    /// How often this node has entered the roster anew, and so may have lost its names to others.
    registrations: Cell<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Open,
    /// The doors close, and the controllers leave once other nodes have their copies.
    Draining,
    /// After SIGTERM. The doors stay open for the next daemon, and the copies stay on the disk.
    Restarting,
}

/// A service on this node's disk whose controller does not run.
pub(crate) struct Dormant {
    pub key: Key,
    /// It has yet to be looked up.
    pub owner: Owner,
    pub is_on_kernels_word: bool,
    pub came_through: Vec<String>,
    desired: Desired,
    spec: Arc<Spec>,
}

impl Dormant {
    pub fn launch(&self) -> Launch {
        let (name, spec) = (self.key.name.clone(), Spec::clone(&self.spec));
        Start::FromDisk.launch(&Definition { name, desired: self.desired, spec })
    }
}

impl Services {
    pub fn load(directory: PathBuf, doors: Rc<Doors>, waker: Arc<Waker>) -> Rc<Self> {
        let replicas = Replicas::load(Store::new(directory, waker)).into();
        let (roster, wants_roster, registrations) = Default::default();
        let phase = Phase::Open.into();
        Rc::new(Self { doors, replicas, phase, roster, wants_roster, registrations })
    }

    pub fn register(self: &Rc<Self>, programs: &mut Programs) {
        let services = self.clone();
        let launch = move |arguments| Controller::launch(services.clone(), &arguments);
        programs.offer(CONTROLLER_KIND, launch, |_| Err("a controller never moves".to_owned()));
    }

    /// For each turn of the daemon's loop.
    pub fn attend(&self, roster: impl FnOnce() -> Rc<[Identity]>) {
        self.replicas.borrow_mut().save();
        if self.wants_roster.take() {
            self.roster.replace(Some(roster()));
        }
    }

    pub fn on_roster(&self) {
        let was_used = self.roster.take().is_some();
        self.wants_roster.set(was_used && self.counts().0 > 0);
    }

    pub fn on_reregistered(&self) {
        self.registrations.update(|count| count + 1);
    }

    /// How many controllers run here, and how many workers those that lead lack.
    pub fn counts(&self) -> (u64, u64) {
        let replicas = self.replicas.borrow();
        let lacking = replicas.iter().filter_map(|(_, entry)| {
            let workers = &entry.lead.as_ref()?.status.workers;
            let ready = workers.iter().filter(|it| it.is_ready && !it.is_retiring).count();
            Some(u64::from(entry.desired().workers).saturating_sub(ready as u64))
        });
        (replicas.iter().filter(|it| it.1.running.is_some()).count() as u64, lacking.sum())
    }

    pub fn dormant(&self, here: &str) -> Vec<Dormant> {
        let replicas = self.replicas.borrow();
        let idle = replicas.iter().filter(|(_, entry)| entry.running.is_none());
        idle.filter_map(|(key, entry)| {
            let live = entry.live()?;
            Some(Dormant {
                key: key.clone(),
                owner: live.owner.clone().claimed_by(live.vouched_by.as_deref().unwrap_or(here)),
                is_on_kernels_word: live.vouched_by.is_none(),
                came_through: live.came_through.clone(),
                desired: entry.desired(),
                spec: live.spec.clone(),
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

    /// What is to be launched as `caller` to create a service.
    pub fn creation(&self, caller: &Owner, definition: &Definition) -> Result<Launch, String> {
        definition.check()?;
        if caller.source == Source::AdminKey {
            return Err("the administrator's key starts no program".to_owned());
        }
        Ok(Start::New.launch(definition))
    }

    pub fn check_room(&self, key: &Key, is_service: bool) -> Result<(), Refusal> {
        self.replicas.borrow().check_room(key, is_service)
    }

    pub fn list(&self, mut is_wanted: impl FnMut(&Key) -> bool) -> Vec<Replica> {
        self.replicas.borrow().iter().filter(|it| is_wanted(it.0)).map(|it| it.1.view()).collect()
    }

    pub fn change(&self, key: &Key, desired: Desired) -> Result<(), String> {
        check_name(&key.name).and_then(|()| desired.check())?;
        self.replicas.borrow_mut().change(key, desired);
        Ok(())
    }

    pub fn log(&self, key: &Key, from: u64) -> Option<(u64, Vec<LogLine>)> {
        Some(self.replicas.borrow_mut().get(key)?.lead.as_ref()?.lines_from(from))
    }

    /// Deletes the copies that a stolen node could have planted. Their controllers are killed as any process is.
    pub fn forget_from(&self, node: &str) {
        let mut replicas = self.replicas.borrow_mut();
        let is_its =
            |live: &store::Live| live.came_through.iter().any(|it| it.eq_ignore_ascii_case(node));
        let planted = replicas.iter().filter(|(_, entry)| entry.live().is_some_and(is_its));
        let planted: Vec<_> = planted.map(|(key, _)| key.clone()).collect();
        planted.iter().for_each(|key| replicas.forget(key));
    }

    /// None until the daemon's next turn, if it has just changed or was not wanted before.
    fn roster(&self) -> Option<Rc<[Identity]>> {
        let roster = self.roster.borrow().clone();
        self.wants_roster.set(roster.is_none());
        roster
    }
}

fn encode(value: &impl serde::Serialize) -> bytes::Bytes {
    driftline_codec::encode(value).expect("plain data can be encoded").into()
}
