//! Doors and services, as the daemon sees them.

use std::io;
use std::mem::take;
use std::net::SocketAddr;
use std::path::Path;
use std::rc::Rc;
use std::time::Instant;

use driftline_node::control::service::{Definition, Key, Request, Response, Spec, check_name};
use driftline_node::control::{Destination, Refusal};
use driftline_node::front::{Answer, Change, Client, DoorsState, Dormant, Front, Orders, Setup};
use driftline_node::program::{Program, Programs};
use driftline_node::systemd::Systemd;

use crate::caller::Caller;
use crate::closed_doors::ClosedDoors;
use crate::collector::{COLLECTOR_KIND, Collector};
use crate::controller::Controller;
use crate::courier::Courier;
use crate::door::{Doors, InboundDoor, Kept, OutboundDoor, Route};
use crate::protocol::Start;
use crate::registry::{Order, Registry};
use crate::replicas::{Entry, Lead, Replicas};
use crate::store::Store;
use crate::{CONTROLLER_KIND, COURIER_KIND, Services, stored_stderr};

/// Gives a node doors and services.
pub fn register(programs: &mut Programs) {
    programs.front = Some(start);
}

fn start(setup: Setup, programs: &mut Programs) -> Rc<dyn Front> {
    let kept = Kept::inherit(setup.control, setup.stored);
    let doors = Doors::new(setup.door_bytes, setup.door_descriptors, setup.names, kept);
    doors.register(programs);
    stored_stderr::migrate(&setup.state_dir.join("stderr"));
    let services = Rc::new(Services {
        doors,
        closed_doors: ClosedDoors::new(setup.control).into(),
        replicas: Replicas::load(Store::new(setup.state_dir.join("services"), setup.waker)).into(),
        registry: Registry::new(setup.register).into(),
        collectors: Default::default(),
        is_leaving: false.into(),
        is_restarting: false.into(),
        unwanted_doors: Default::default(),
        has_just_been_cut_off: false.into(),
        roster: programs.roster(),
        losses: 0.into(),
        is_isolated: false.into(),
    });
    let (for_controllers, for_collectors) = (services.clone(), services.clone());
    let launch = move |arguments| Controller::launch(for_controllers.clone(), &arguments);
    programs.offer(CONTROLLER_KIND, launch, |_| Err("a controller never moves".to_owned()));
    let for_couriers = services.clone();
    let launch = move |arguments| Courier::launch(for_couriers.clone(), &arguments);
    programs.offer(COURIER_KIND, launch, |_| Err("a courier never moves".to_owned()));
    let decode = move |state: bytes::Bytes| Collector::decode(for_collectors.clone(), &state);
    programs.offer(COLLECTOR_KIND, decode.clone(), decode);
    services
}

impl Front for Services {
    fn attend(&self, losses: u64, suspects_any: bool, is_isolated: bool) -> Orders {
        if self.losses.replace(losses) != losses || suspects_any {
            self.doors.missed_a_node_at.set(Some(Instant::now()));
        }
        self.is_isolated.set(is_isolated);
        let (mut registry, mut replicas) = (self.registry.borrow_mut(), self.replicas.borrow_mut());
        registry.pump(&mut replicas);
        replicas.save();
        let mut to_wake = take(&mut replicas.to_wake);
        to_wake.append(&mut self.collectors.borrow_mut().to_wake);
        Orders {
            replies: take(&mut registry.replies),
            to_wake,
            has_dormant: take(&mut replicas.has_dormant),
            doors_to_close: self.unwanted_doors.take(),
            wake_connections: self.has_just_been_cut_off.take(),
        }
    }

    fn do_chores(&self, now: Instant) {
        self.doors.kept.borrow_mut().drop_unclaimed(now);
        let ended = self.replicas.borrow().ended_callers();
        ended.iter().for_each(|(key, id)| self.untie(key, *id));
    }

    fn on_change(&self, change: Change) {
        match change {
            Change::Leaving(is_leaving) => {
                if self.is_leaving.replace(is_leaving) && !is_leaving {
                    self.closed_doors.borrow().clear();
                }
            }
            Change::ClosingDoors => self.closed_doors.borrow().mark_all(),
            Change::Restarting => self.is_restarting.set(true),
            Change::KillFrom(purge) => self.replicas.borrow_mut().purge(purge, true),
            Change::KillHereFrom(purge) => self.replicas.borrow_mut().purge(purge, false),
        }
    }

    fn set_strained(&self, is_strained: bool) {
        self.doors.inbound.set_strained(is_strained);
    }

    fn set_waiting_since(&self, since: Option<Instant>) {
        self.doors.inbound.set_waiting_since(since);
    }

    fn doors(&self) -> DoorsState {
        let doors = &self.doors;
        DoorsState {
            awaits_connections: doors.kept.borrow().awaits_connections(),
            is_owing: doors.inbound.is_owing() || doors.outbound.is_owing(),
            is_handing_over: doors.is_handing_over.get(),
        }
    }

    fn hand_doors_over(&self) -> bool {
        !self.doors.is_handing_over.replace(true)
    }

    fn bequeath(&self, control: &Path, systemd: Option<&Systemd>) -> io::Result<()> {
        self.doors.kept.take().bequeath(control, systemd)
    }

    fn inbound_door(
        &self,
        listen: SocketAddr,
        name: String,
    ) -> Result<(Box<dyn Program>, SocketAddr), String> {
        let route = Route { name, is_service: false, tells_peers: false };
        let (door, address) =
            InboundDoor::new(InboundDoor::bind(listen)?, route.into(), self.doors.clone())?;
        Ok((Box::new(door), address))
    }

    fn outbound_door(
        &self,
        name: String,
        allow: Vec<Destination>,
    ) -> Result<Box<dyn Program>, String> {
        Ok(Box::new(OutboundDoor::new(name, allow, self.doors.clone())))
    }

    fn service_count(&self) -> usize {
        self.replicas.borrow().iter().count()
    }

    fn working_services(&self) -> Vec<u64> {
        let replicas = self.replicas.borrow();
        let is_up =
            |name: &str| self.roster().is_some_and(|all| all.iter().any(|it| it.name == name));
        let works = |it: &&Entry| {
            it.lead.as_ref().zip(it.live()).is_some_and(|(Lead { status, .. }, live)| {
                status.has_a_worker()
                    && !status.fails_to_start(live.spec.is_server)
                    && !status.lacks_a_door(is_up)
            })
        };
        replicas.iter().map(|it| it.1).filter(works).map(|it| it.desired().id).collect()
    }

    fn dormant(&self, here: &str) -> Vec<Dormant> {
        let replicas = self.replicas.borrow();
        let idle = replicas.iter().filter(|(_, it)| it.controller.is_none() && it.is_runnable());
        idle.filter_map(|(key, entry)| {
            let live = entry.live()?;
            let (name, desired, spec) = (key.name.clone(), entry.desired(), live.spec.clone());
            let launch = move || {
                let (name, spec) = (name.clone(), Spec::clone(&spec));
                Start::FromDisk.launch(&Definition { name, desired, spec, since: None }, &[])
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

    fn note_cannot_run(&self, key: &Key, why: String) {
        if let Some(entry) = self.replicas.borrow_mut().get(key)
            && entry.problem.replace(why.clone()).is_none()
        {
            tracing::warn!(user = key.owner, "cannot run the service `{}`: {why}", key.name);
        }
    }

    fn on_request(&self, client: Client, request: Request) -> Result<Answer, Refusal> {
        let Client { asker, user, is_admin, pid } = client;
        let may_reach = |key: &Key| is_admin || key.owner == user.uid;
        let later = |order| {
            self.registry.borrow_mut().submit(Some(asker), user.uid, order).map(|()| Answer::Later)
        };
        Ok(Answer::Now(match request {
            Request::List(only) => {
                let is_wanted = |key| may_reach(key) && only.as_ref().is_none_or(|it| it == key);
                let replicas = self.replicas.borrow();
                let wanted = replicas.iter().filter(|it| is_wanted(it.0));
                Response::Replicas(wanted.map(|it| it.1.view()).collect())
            }
            Request::Registered(Some(key)) if !may_reach(&key) => {
                Response::Registered(Ok(Vec::new()))
            }
            Request::Registered(only) => {
                return later(Order::Read(only, (!is_admin).then_some(user.uid)));
            }
            Request::Purge(purge) if is_admin => return later(Order::Purge(purge)),
            Request::Purge(_) => {
                return Err(Refusal::Denied("that is for the node's administrators".to_owned()));
            }
            Request::Change(key, _)
            | Request::Update(key, ..)
            | Request::Tie(key, _)
            | Request::Untie(key, _)
            | Request::Log { key, .. }
            | Request::Streams(key, _)
            | Request::Stderr { key, .. }
                if !may_reach(&key) =>
            {
                return Err(Refusal::Denied("that is another user's service".to_owned()));
            }
            Request::Change(key, desired) => {
                desired.check().map_err(Refusal::Failed)?;
                return later(Order::Change(key, desired));
            }
            Request::Update(key, id, step) => return later(Order::Update(key, id, step)),
            Request::Tie(key, id) => {
                check_name(&key.name).map_err(Refusal::Failed)?;
                let mut replicas = self.replicas.borrow_mut();
                replicas.check_room(&key)?;
                if !replicas.tie(&key, id, pid.and_then(Caller::seen_now)) {
                    return Err(Refusal::Failed("another service has the name here".to_owned()));
                }
                return Ok(Answer::Tied(Request::Untie(key, id)));
            }
            Request::Untie(key, id) => {
                check_name(&key.name).map_err(Refusal::Failed)?;
                self.untie(&key, id);
                Response::Done
            }
            Request::Log { key, from } => {
                let not_led = || Refusal::Failed("this node does not lead the service".to_owned());
                let mut replicas = self.replicas.borrow_mut();
                let lead = replicas.get(&key).and_then(|it| it.lead.as_ref());
                let (first, lines) = lead.ok_or_else(not_led)?.log.read(from);
                Response::Log(first, lines)
            }
            Request::Streams(key, id) => {
                Response::Streams(self.collectors.borrow().streams(&key, id))
            }
            Request::Stderr { key, id, stream, offset } => {
                Response::Stderr(self.collectors.borrow_mut().read(&key, id, stream, offset))
            }
        }))
    }
}
