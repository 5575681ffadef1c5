//! The process that stands for a service on each node that has a copy of it.
//!
//! It keeps this node's doors open, and holds the workers' listener, so that connections wait while
//! there is no worker. It also makes servers' own connections, as their user. It leads the service if it can take the leader's name, and otherwise follows.

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Framing, NodeId, Opened, Reply, Request};

use super::channel::{Channel, Heard};
use super::leader::{CHURN_TIMER, Leader, ServiceInfo};
use super::naming::{Attempt, BACKLOG, SharedListener};
use super::ports::Ports;
use super::protocol::{ControllerReport, Start, ToFollower, ToLeader};
use super::store::Live;
use super::{Definition, Desired, Key, Phase, Services};
use crate::door::OutboundDoor;
use crate::program::{Anchor, Context, Program};
use crate::users::{REASON_CHARS_MAX, Use, visible};

const TICK: Duration = Duration::from_millis(100);
// The leader has a timer too, `CHURN_TIMER`.
const TICK_TIMER: u64 = 0;
const ACCEPT_TIMER: u64 = 1;
/// What a leader gives to a controller that it starts.
const RECRUITER: Descriptor = Descriptor(0);

pub(super) struct Unstarted(Rc<Services>, Definition, Start);

pub(super) enum Controller {
    Unstarted(Box<Unstarted>),
    Running(Box<Running>),
    Exiting,
}

pub(super) struct Running {
    info: ServiceInfo,
    ports: Ports,
    /// The workers'.
    listener: SharedListener,
    /// The door for the workers' own connections, unless they need none or were given another.
    way_out: Option<(SharedListener, OutboundDoor)>,
    role: Role,
    is_new: bool,
    registrations: u64,
}

enum Role {
    Electing(Attempt),
    Following(Follower),
    Leading(Box<Leader>),
}

struct Follower {
    channel: Channel,
    leader: Option<NodeId>,
    told: Option<ControllerReport>,
    is_released: bool,
}

impl Controller {
    pub fn launch(services: Rc<Services>, arguments: &Bytes) -> Result<Box<dyn Program>, String> {
        let (mut definition, start): (Definition, _) = driftline_codec::decode(arguments)
            .map_err(|error| format!("its definition is malformed: {error}"))?;
        definition.check()?;
        // Administrators see these on their terminals.
        let spec = &mut definition.spec;
        for text in spec.doors.iter_mut().map(|it| &mut it.node).chain([&mut spec.command.title]) {
            *text = visible(text, REASON_CHARS_MAX);
        }
        Ok(Box::new(Self::Unstarted(Box::new(Unstarted(services, definition, start)))))
    }

    fn step(&mut self, cx: &mut Context) {
        if let Self::Running(running) = self
            && !running.step(cx)
        {
            running.resign(cx);
            cx.call(Request::Exit);
            *self = Self::Exiting;
        }
    }
}

impl Program for Controller {
    fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::Service)
    }

    fn start(&mut self, cx: &mut Context) {
        let Self::Unstarted(unstarted) = std::mem::replace(self, Self::Exiting) else { return };
        let start = unstarted.2;
        match Running::start(cx, *unstarted) {
            Ok(running) => {
                *self = Self::Running(Box::new(running));
                self.timer(cx, TICK_TIMER);
            }
            Err(known) => {
                if start == Start::Recruited {
                    let mut channel = Channel::new(RECRUITER);
                    channel.send(&ToLeader::Declined(known));
                    channel.close(cx);
                }
                cx.call(Request::Exit);
            }
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        if let Self::Running(running) = self
            && running.completed(cx, call, result)
        {
            self.step(cx);
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        if let Self::Running(running) = self
            && let Some(at) = running.ports.accept(cx)
        {
            cx.set_timer(ACCEPT_TIMER, at);
        }
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        let Self::Running(running) = self else { return };
        match (key, &mut running.role) {
            (ACCEPT_TIMER, _) => self.ready(cx),
            (CHURN_TIMER, Role::Leading(leader)) => leader.churn(cx, &running.info),
            (TICK_TIMER, _) => {
                cx.set_timer(TICK_TIMER, Instant::now() + TICK);
                self.step(cx);
            }
            _ => {}
        }
    }
}

impl Running {
    fn start(
        cx: &mut Context,
        Unstarted(services, definition, start): Unstarted,
    ) -> Result<Self, Desired> {
        let key = Key { owner: cx.owner.uid, name: definition.name.clone() };
        let id = definition.desired.id;
        let name = |name: String| {
            let named = cx.tenants.users.resolve(cx.owner, &name, Use::Make);
            named.map(|it| it.name).map_err(|_| definition.desired)
        };
        let leader_name = name(format!("service/{}", key.name))?;
        let listener_name = name(format!("service/{}/{id:x}", key.name))?;
        let command = &definition.spec.command;
        let needs_way_out = command.port.is_some() && command.outbound_door.is_none();
        let way_out_name = needs_way_out.then(|| format!("{listener_name}/out"));
        let live = Live {
            spec: definition.spec.clone().into(),
            owner: crate::users::Owner { source: Default::default(), ..cx.owner.clone() },
            vouched_by: cx.owner.peer().map(String::from),
            came_through: cx.came_through.to_vec(),
            ports: Vec::new(),
        };
        let mut replicas = services.replicas.borrow_mut();
        replicas.admit(&key, definition.desired, live)?;
        let given = replicas.get(&key).and_then(|it| Some(it.live()?.ports.clone()));
        drop(replicas);
        let (doors, given) = (services.doors.clone(), given.unwrap_or_default());
        Ok(Self {
            ports: Ports::new(cx, doors, (id, &definition.spec), listener_name.clone(), &given),
            listener: SharedListener::new(listener_name.clone(), start == Start::New),
            way_out: way_out_name.clone().map(|name| {
                let door = OutboundDoor::new(name.clone(), None, services.doors.clone());
                (SharedListener::new(name, start == Start::New), door)
            }),
            role: match start {
                Start::Recruited => Role::Following(Follower::new(RECRUITER)),
                Start::New | Start::FromDisk => Role::Electing(Attempt::new(true)),
            },
            is_new: start == Start::New,
            registrations: services.registrations.get(),
            info: ServiceInfo { services, key, definition, leader_name, way_out_name },
        })
    }

    /// Says whether to `step` now.
    fn completed(
        &mut self,
        cx: &mut Context,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> bool {
        if let Some(listener) = self.listeners().find(|it| it.awaits(call)) {
            listener.completed(cx, result);
            return true;
        }
        if let Some((_, door)) = self.way_out.as_mut().filter(|(_, door)| door.awaits(call)) {
            door.on_completion(cx, call, result);
            return false;
        }
        let has_registered_anew = self.registrations != self.info.services.registrations.get();
        match &mut self.role {
            Role::Electing(attempt) if attempt.awaits(call) => {
                let (has_won, is_new) = (attempt.makes, self.is_new);
                let Some(Opened { descriptor, .. }) = attempt.completed(result) else {
                    return true;
                };
                self.is_new = false;
                self.role = match has_won {
                    true => {
                        Role::Leading(Box::new(Leader::new(cx, &self.info, descriptor, is_new)))
                    }
                    false => Role::Following(Follower::new(descriptor)),
                };
            }
            Role::Following(follower) if follower.channel.awaits(call) => {
                match follower.channel.completed(call, result) {
                    Heard::Message(ToFollower::Leading(node, desired)) => {
                        follower.leader = Some(node);
                        self.info.hear(desired);
                    }
                    Heard::Message(ToFollower::Released) => follower.is_released = true,
                    Heard::Sent => {}
                    Heard::Later => return false,
                    Heard::Ended => self.call_election(cx),
                }
            }
            // A leader that may have lost its name acts on nothing more; `step` calls an election.
            Role::Leading(leader) if leader.awaits(call) && !has_registered_anew => {
                return leader.completed(cx, &self.info, call, result);
            }
            // It was made for a role that this controller has since given up.
            _ => {
                let opened = match result {
                    Ok(Reply::Opened(one)) => vec![one],
                    Ok(Reply::Pair(one, other)) => vec![one, other],
                    _ => return false,
                };
                opened.iter().for_each(|it| _ = cx.call(Request::Close(it.descriptor)));
            }
        }
        true
    }

    /// Does whatever is due. Says whether the controller is to go on.
    fn step(&mut self, cx: &mut Context) -> bool {
        let services = self.info.services.clone();
        let phase = services.phase.get();
        // The listener must have its name before a door sends connections to it.
        if self.listener.has_been_opened() {
            self.ports.tend(cx, phase);
        }
        let Some(report) = self.report(cx, phase) else { return false };
        if services.doors.is_handing_over.get() {
            return false;
        }
        let registrations = services.registrations.get();
        if std::mem::replace(&mut self.registrations, registrations) != registrations
            || matches!(&self.role, Role::Leading(leader) if leader.is_deposed)
        {
            self.call_election(cx);
        }
        self.listeners().for_each(|listener| listener.pump(cx));
        if let Some((listener, door)) = &mut self.way_out {
            door.accept_from(cx, listener.current().filter(|_| phase != Phase::Draining));
        }
        let are_open = self.listeners().all(|it| it.has_been_opened());
        let listener = self.listener.current().filter(|_| are_open);
        let is_released = match &mut self.role {
            Role::Electing(attempt) => {
                attempt.pump(cx, |makes| match (makes, self.info.leader_name.clone()) {
                    (true, name) => {
                        Request::Listen { name, framing: Framing::Messages, backlog: BACKLOG }
                    }
                    (false, name) => Request::Connect { name },
                });
                false
            }
            Role::Following(follower) => follower.step(cx, &services, report),
            Role::Leading(leader) => leader.step(cx, &self.info, &report, listener),
        };
        if is_released && phase == Phase::Open && self.ports.report().is_empty() {
            services.replicas.borrow_mut().forget(&self.info.key);
            return false;
        }
        !(is_released && phase == Phase::Draining && self.ports.are_closed())
    }

    /// None once the service has been removed or replaced.
    fn report(&self, cx: &Context, phase: Phase) -> Option<ControllerReport> {
        let (key, doors) = (&self.info.key, self.ports.report());
        let was_free = |index: usize| self.info.definition.spec.doors[index].listen.port() == 0;
        let given = doors.iter().filter(|it| was_free(it.0) && it.1.port() != 0);
        let mut replicas = self.info.services.replicas.borrow_mut();
        replicas.set_ports(key, given.map(|it| (it.0, it.1.port())).collect());
        let entry = replicas.get(key).filter(|entry| entry.live().is_some())?;
        Some(ControllerReport {
            node: cx.node().id,
            name: cx.node().name.clone(),
            desired: entry.desired(),
            is_saved: entry.is_saved(),
            cannot_save: entry.cannot_save().is_some(),
            is_leaving: phase != Phase::Open,
            doors,
        })
    }

    fn call_election(&mut self, cx: &mut Context) {
        self.resign(cx);
        self.listeners().for_each(SharedListener::open_afresh);
    }

    fn listeners(&mut self) -> impl Iterator<Item = &mut SharedListener> {
        [&mut self.listener].into_iter().chain(self.way_out.as_mut().map(|it| &mut it.0))
    }

    /// If the service has been removed, those who hear from this controller hear that last.
    fn resign(&mut self, cx: &mut Context) {
        let removal = self.info.desired().filter(|it| it.is_removed);
        match std::mem::replace(&mut self.role, Role::Electing(Attempt::new(true))) {
            Role::Electing(attempt) => self.role = Role::Electing(attempt),
            Role::Following(mut follower) => {
                removal.inspect(|&it| follower.channel.send(&ToLeader::Declined(it)));
                follower.channel.close(cx);
            }
            Role::Leading(leader) => leader.resign(cx, &self.info, removal),
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(entry) = self.info.services.replicas.borrow_mut().get(&self.info.key) {
            (entry.running, entry.lead) = (None, None);
        }
    }
}

impl Follower {
    fn new(socket: Descriptor) -> Self {
        Self { channel: Channel::new(socket), leader: None, told: None, is_released: false }
    }

    /// Says whether the leader has released it from what it last reported.
    fn step(&mut self, cx: &mut Context, services: &Services, report: ControllerReport) -> bool {
        if let Some(roster) = services.roster()
            && self.leader.take_if(|leader| roster.iter().all(|it| it.id != *leader)).is_some()
        {
            self.channel.send(&ToLeader::Deposed);
        }
        if self.told.as_ref() != Some(&report) && self.channel.is_flushed() {
            self.is_released &=
                self.told.as_ref().is_some_and(|it| it.is_leaving == report.is_leaving);
            self.channel.send(&ToLeader::Controller(report.clone()));
            self.told = Some(report);
        }
        self.channel.pump(cx);
        self.is_released
    }
}
