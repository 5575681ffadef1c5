//! Doors and services, as the daemon sees them.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::rc::Rc;
use std::time::Instant;

use driftline_core::NodeId;
use driftline_node::control::service::{Key, LogLine, Request, Response};
use driftline_node::control::{Destination, Refusal};
use driftline_node::front::{Change, Client, DoorsState, Dormant, Front, Orders, Setup};
use driftline_node::program::{Program, Programs};
use driftline_node::systemd::Systemd;
use driftline_node::users::Tenants;

use crate::Services;
use crate::door::{Doors, InboundDoor, Kept, OutboundDoor, Route};

/// Gives a node doors and services.
pub fn register(programs: &mut Programs) {
    programs.front = Some(start);
}

fn start(setup: Setup, programs: &mut Programs) -> Rc<dyn Front> {
    let kept = Kept::inherit(setup.control, setup.stored);
    let doors = Doors::new(setup.door_bytes, setup.door_descriptors, setup.names, kept);
    doors.register(programs);
    let services =
        Services::load(setup.state_dir, doors, setup.waker, programs.roster(), setup.unshown);
    services.register(programs);
    services
}

impl Front for Services {
    fn attend(&self, here: NodeId, losses: u64, is_isolated: bool) -> Orders {
        self.losses.set(losses);
        self.is_isolated.set(is_isolated);
        self.replicas.borrow_mut().save();
        self.last_lines.borrow_mut().save();
        Orders {
            tunnels: self.tunnels_due(here),
            doors_to_close: self.unwanted_doors.take(),
            wake_connections: self.has_just_been_cut_off.take(),
        }
    }

    fn do_chores(&self, now: Instant, here: NodeId, tenants: &Tenants) {
        self.doors.kept.borrow_mut().drop_unclaimed(now);
        self.attend_callers();
        self.attend_orphans(here, tenants);
    }

    fn on_change(&self, change: Change) {
        match change {
            Change::Reregistered => self.returns.update(|returns| returns + 1),
            Change::Leaving(is_leaving) => self.is_leaving.set(is_leaving),
            Change::Restarting => self.is_restarting.set(true),
            Change::Exiting => self.last_lines.borrow_mut().save_before_exit(),
            Change::KillFrom(purge) => self.purge(purge),
            Change::KillHereFrom(purge) => self.release_copies_hit_by(purge),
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

    fn dormant(&self, here: &str) -> Vec<Dormant> {
        Services::dormant(self, here)
    }

    fn note_cannot_run(&self, key: &Key, why: String) {
        Services::note_cannot_run(self, key, why);
    }

    fn on_request(
        &self,
        Client { user: caller, is_admin, pid }: Client,
        request: Request,
    ) -> Result<(Response, Option<Request>), Refusal> {
        let may_reach = |key: &Key| is_admin || key.owner == caller.uid;
        if let Request::CallerEnded(key, service) = &request
            && may_reach(key)
        {
            self.unshown.discard((key.owner, service.id));
        }
        let response = match request {
            Request::List(only) => {
                let is_wanted =
                    |key: &Key| may_reach(key) && only.as_ref().is_none_or(|it| it == key);
                Response::Replicas(self.list(is_wanted))
            }
            Request::Change(key, _)
            | Request::Update(key, _)
            | Request::Untie(key, _)
            | Request::CallerEnded(key, _)
            | Request::Unshown { key, .. }
            | Request::Tie(key, _)
            | Request::Log { key, .. }
                if !may_reach(&key) =>
            {
                return Err(Refusal::Denied("that is another user's service".to_owned()));
            }
            Request::Update(key, _) | Request::Untie(key, _) | Request::CallerEnded(key, _)
                if self.known(&key).is_none() =>
            {
                Response::Known(None)
            }
            Request::Change(key, desired)
            | Request::Update(key, desired)
            | Request::CallerEnded(key, desired) => {
                let before = self.known(&key);
                self.check_room(&key, false)?;
                self.change(&key, desired).map_err(Refusal::Failed)?;
                Response::Known(before.and(self.known(&key)))
            }
            Request::Untie(key, desired) => {
                self.on_untied(caller, &key, desired);
                Response::Known(self.known(&key))
            }
            Request::Unshown { key, id, shown } => {
                let (unshown, service) = (&self.unshown, (key.owner, id));
                let next = unshown.next(service, shown);
                Response::Unshown {
                    next: next.map(|(worker, offset, bytes)| LogLine::Output {
                        worker,
                        offset,
                        bytes,
                    }),
                    has_workers: unshown.has_workers(service),
                }
            }
            Request::Tie(key, id) => {
                let unknown = || Refusal::Failed("this node does not know the service".to_owned());
                let desired = self.on_tied(&key, id, pid).ok_or_else(unknown)?;
                return Ok((Response::Done, Some(Request::Untie(key, desired))));
            }
            Request::Log { key, from, caller_of } => {
                let not_led = || Refusal::Failed("this node does not lead the service".to_owned());
                let (first, lines) = self.log(&key, from, caller_of).ok_or_else(not_led)?;
                Response::Log(first, lines)
            }
        };
        Ok((response, None))
    }
}
