//! The doors that a service has on this node, and those that it would take over.
//!
//! The homes of a service share a machine, whose kernel gives a port to one of them at a time. So each
//! keeps trying the ports of the others, and has one as soon as its daemon has died. The machine's other
//! nodes are its heirs, which try them only while no home is left. None tries a port that a drain has closed
//! (`closed_doors`).

use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, ProcessId, Reply};
use driftline_node::Identity;
use driftline_node::program::Context;
use driftline_node::tcp::is_privileged;

use super::{DoorState, DoorStatus, Services, Spec};
use crate::door::{InboundDoor, Label, Route};

const RETRY: Duration = Duration::from_millis(500);
const ONLY_A_PEERS_WORD: &str =
    ", and it takes no other node's word for one; make the service anew on its machine";

pub(super) struct Ports {
    services: Rc<Services>,
    route: Route,
    all: Vec<Port>,
    is_heir: bool,
    /// The service's identifier.
    service: u64,
}

struct Port {
    /// In the spec.
    index: usize,
    address: SocketAddr,
    /// The spec puts it on this node.
    is_own: bool,
    /// Another node's is worth trying once it has been open, unless a drain has closed it.
    is_wanted: bool,
    state: State,
}

enum State {
    Closed {
        report: DoorState,
        retry_at: Instant,
    },
    /// The door lives while its route does.
    Open {
        route: Weak<Route>,
        spawn: CallId,
        door: Option<ProcessId>,
    },
}

impl Ports {
    /// `given` has the ports that doors on port 0 were given before.
    pub fn new(
        here: &str,
        services: Rc<Services>,
        spec: &Spec,
        (service, name): (u64, String),
        given: &[(usize, u16)],
    ) -> Self {
        let doors = spec.doors.iter().enumerate();
        let is_heir = spec.is_heir(here);
        let shares_ports = is_heir || spec.is_home(here);
        let near = doors.filter(|(_, it)| it.node == here || (it.fails_over && shares_ports));
        let all = near.map(|(index, door)| {
            let given = given.iter().find(|it| it.0 == index).map(|it| it.1);
            let (mut address, is_own) = (door.listen, door.node == here);
            address.set_port(given.unwrap_or(address.port()));
            let state = State::closed(DoorState::Absent, Duration::ZERO);
            Port { index, address, is_own, is_wanted: is_own, state }
        });
        let route = Route { name, is_service: true, tells_peers: spec.is_server };
        Self { services, route, all: all.collect(), is_heir, service }
    }

    pub fn is_empty(&self) -> bool {
        let is_idle = |it: &Port| !it.is_wanted && matches!(it.state, State::Closed { .. });
        self.all.iter().all(|port| self.is_heir && is_idle(port))
    }

    pub fn are_closed(&self) -> bool {
        self.all.iter().all(|port| matches!(port.state, State::Closed { .. }))
    }

    /// Whether a door has been spawned that could not be closed yet.
    pub fn is_opening(&self) -> bool {
        self.all.iter().any(|port| matches!(port.state, State::Open { door: None, .. }))
    }

    pub fn report(&self) -> Vec<(usize, SocketAddr, DoorState)> {
        let state = |port: &Port| match &port.state {
            State::Closed { report, .. } if port.is_own || self.is_heir && port.is_wanted => {
                Some(report.clone())
            }
            State::Closed { report, .. } => {
                Some(report.clone()).filter(|it| *it == DoorState::Draining)
            }
            State::Open { .. } if self.is_drained() => Some(DoorState::Draining),
            State::Open { door, .. } => door.map(|_| DoorState::Open),
        };
        self.all.iter().filter_map(|port| Some((port.index, port.address, state(port)?))).collect()
    }

    /// The leader knows this of every door.
    pub fn hear(&mut self, doors: &[DoorStatus]) {
        for port in self.all.iter_mut().filter(|port| !port.is_own) {
            match doors.get(port.index) {
                Some(DoorStatus { state: DoorState::Open, address, .. }) => {
                    // Only a port that the spec leaves free is for another node to name.
                    if port.address.port() == 0 {
                        port.address.set_port(address.port());
                    }
                    port.is_wanted |= !self.is_heir;
                }
                Some(DoorStatus { state: DoorState::Draining, .. }) => port.is_wanted = false,
                _ => {}
            }
        }
    }

    pub fn on_roster(&mut self, spec: &Spec, roster: impl FnOnce() -> Option<Rc<[Identity]>>) {
        if self.is_heir
            && let Some(roster) = roster()
        {
            let is_due = spec.needs_an_heir(&roster);
            self.all.iter_mut().for_each(|port| port.is_wanted = port.is_own || is_due);
        }
    }

    /// Says whether the call was one of its own.
    pub fn completed(&mut self, call: CallId, result: &Result<Reply, CallError>) -> bool {
        self.all.iter_mut().any(|port| match (&mut port.state, result) {
            (State::Open { spawn, door, .. }, Ok(Reply::Spawned(child))) if *spawn == call => {
                door.replace(*child).is_none()
            }
            _ => false,
        })
    }

    /// Opens those that are closed, unless the node is being drained.
    pub fn tend(&mut self, cx: &mut Context) {
        let is_leaving = self.services.is_leaving.get();
        for at in 0..self.all.len() {
            let Port { index, address, is_own, is_wanted, ref state } = self.all[at];
            // The last daemon may have taken it over, and no other node can open it while it is kept here.
            let is_wanted = is_wanted
                || self.services.doors.kept.borrow().has(Label::Port(cx.owner.uid, address));
            let ended = if self.is_drained() { DoorState::Draining } else { DoorState::Absent };
            let failed = |why| (State::closed(DoorState::Failed(why), RETRY), address);
            (self.all[at].state, self.all[at].address) = match state {
                State::Open { route, .. } if route.strong_count() == 0 => {
                    (State::closed(ended, RETRY), address)
                }
                State::Closed { retry_at, .. }
                    if is_wanted && !is_leaving && *retry_at <= Instant::now() =>
                {
                    let mark =
                        self.services.closed_doors.borrow().mark_of(cx.user(), self.service, index);
                    match !is_own && mark.exists() {
                        true => (State::closed(DoorState::Absent, RETRY), address),
                        false => self.open(cx, address, mark).unwrap_or_else(failed),
                    }
                }
                _ => continue,
            };
        }
    }

    fn is_drained(&self) -> bool {
        self.services.is_leaving.get() && !self.services.is_restarting.get()
    }

    fn open(
        &self,
        cx: &mut Context,
        address: SocketAddr,
        mark: PathBuf,
    ) -> Result<(State, SocketAddr), String> {
        if is_privileged(address.port()) && !cx.tenants.users.is_admin(cx.owner) {
            let hint = cx.owner.peer().map_or("", |_| ONLY_A_PEERS_WORD);
            return Err(format!("port {} is for the node's administrators{hint}", address.port()));
        }
        cx.tenants.check_place(cx.owner, 0)?;
        let kept = self.services.doors.kept.borrow_mut().take(Label::Port(cx.owner.uid, address));
        let listener = kept.map_or_else(|| InboundDoor::bind(address), |port| Ok(port.into()))?;
        let shared = Rc::new(self.route.clone());
        let route = Rc::downgrade(&shared);
        let (door, address) = InboundDoor::new(listener, shared, self.services.doors.clone())?;
        self.services.closed_doors.borrow_mut().on_opened(route.clone(), mark);
        let command = format!("door {address} to {}", self.route.name);
        let spawn = cx.spawn_pinned(Vec::new(), command, Box::new(door));
        Ok((State::Open { route, spawn, door: None }, address))
    }
}

impl Drop for Ports {
    fn drop(&mut self) {
        for port in &self.all {
            if let State::Open { door, .. } = port.state {
                self.services.unwanted_doors.borrow_mut().extend(door);
            }
        }
    }
}

impl State {
    fn closed(report: DoorState, pause: Duration) -> Self {
        Self::Closed { report, retry_at: Instant::now() + pause }
    }
}
