//! The process that stands for a service on each node that has a copy of it.
//!
//! It keeps this node's doors open. It leads the service if it can take the leader's name, and otherwise
//! follows.

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, NodeId, Reply, Request};
use driftline_node::program::{Anchor, Context, Program};
use driftline_node::users::{REASON_CHARS_MAX, visible};

use super::channel::{Channel, Heard};
use super::election::{Election, Outcome};
use super::isolation::Probe;
use super::leader::{CHURN_TIMER, Leader, ServiceInfo};
use super::ports::Ports;
use super::protocol::{ControllerReport, Start, ToFollower, ToLeader, leader_name};
use super::store::Live;
use super::{Definition, Desired, Key, Purge, Services};

const TICK: Duration = Duration::from_millis(100);
// The leader has a timer too, `CHURN_TIMER`.
const TICK_TIMER: u64 = 0;
/// A socket to the leader that has started it, or a pipe to the client that has.
const STARTER: Descriptor = Descriptor(0);

pub(super) struct Unstarted(Rc<Services>, Definition, Start, Vec<Purge>);

pub(super) enum Controller {
    Unstarted(Box<Unstarted>),
    Running(Box<Running>),
    Exiting,
}

pub(super) struct Running {
    info: ServiceInfo,
    ports: Ports,
    probe: Probe,
    role: Role,
    is_new: bool,
    /// See `Announcement`.
    last_number: u64,
}

enum Role {
    Electing(Election),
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
        let (mut definition, start, purges): (Definition, _, _) =
            postcard::from_bytes(arguments)
                .map_err(|error| format!("its definition is malformed: {error}"))?;
        definition.check()?;
        // Administrators see these on their terminals.
        let spec = &mut definition.spec;
        for text in spec.doors.iter_mut().map(|it| &mut it.node).chain([&mut spec.title]) {
            *text = visible(text, REASON_CHARS_MAX);
        }
        Ok(Box::new(Self::Unstarted(Box::new(Unstarted(services, definition, start, purges)))))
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
                if start == Start::New {
                    cx.call(Request::Close(STARTER));
                }
                *self = Self::Running(Box::new(running));
                self.timer(cx, TICK_TIMER);
            }
            Err((known, why)) => {
                let data = match start {
                    Start::Recruited => super::encode(&ToLeader::Declined(known)),
                    Start::New | Start::FromDisk => why.into(),
                };
                cx.call(Request::Write { to: STARTER, data, pass: Vec::new(), chained: false });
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

    fn timer(&mut self, cx: &mut Context, key: u64) {
        let Self::Running(running) = self else { return };
        match (key, &mut running.role) {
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
    /// If it must not run, says what this node knows of the name, and why.
    fn start(
        cx: &mut Context,
        Unstarted(services, definition, start, purges): Unstarted,
    ) -> Result<Self, (Desired, String)> {
        let key = Key { owner: cx.owner.uid, name: definition.name.clone() };
        let desired = definition.desired;
        let leader_name = leader_name(cx, &key.name).map_err(|why| (desired, why))?;
        let listener_name = format!("{leader_name}/{:x}", desired.id);
        services.check_room(&key, true).map_err(|why| (desired, why.to_string()))?;
        let live = Live {
            spec: definition.spec.clone().into(),
            owner: driftline_node::users::Owner { source: Default::default(), ..cx.owner.clone() },
            vouched_by: cx.owner.peer().map(String::from),
            came_through: cx.came_through.to_vec(),
            ports: Vec::new(),
        };
        let mut replicas = services.replicas.borrow_mut();
        let taken = |known| (known, format!("there is a service `{}` already", key.name));
        // Of two that are created at once, the second must not displace the first.
        if let Some(other) = replicas
            .get(&key)
            .filter(|it| start == Start::New && (it.live().is_some() || it.running.is_some()))
        {
            return Err(taken(other.desired()));
        }
        // The copy that is here may rest on this machine's word, which a leader's must not replace.
        if let Some(own) =
            replicas.get(&key).filter(|it| start == Start::Recruited && it.will_wake(desired.id))
        {
            return Err(taken(own.desired()));
        }
        replicas.admit(&key, desired, live, &purges).map_err(taken)?;
        let given = replicas.get(&key).and_then(|it| Some(it.live()?.ports.clone()));
        drop(replicas);
        let (here, given) = (&cx.node().name, given.unwrap_or_default());
        Ok(Self {
            ports: Ports::new(
                here,
                services.clone(),
                &definition.spec,
                listener_name.clone(),
                &given,
            ),
            probe: Probe::new(),
            role: match start {
                Start::Recruited => Role::Following(Follower::new(STARTER)),
                Start::New | Start::FromDisk => Role::Electing(Election::new()),
            },
            is_new: start == Start::New,
            last_number: 0,
            info: ServiceInfo { services, key, definition, leader_name, listener_name },
        })
    }

    /// Says whether to `step` now.
    fn completed(
        &mut self,
        cx: &mut Context,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> bool {
        if self.probe.awaits(call) {
            self.probe.completed(cx, result);
            self.info.services.doors.is_cut_off.set(false);
            return false;
        } else if self.ports.completed(call, &result) {
            return true;
        }
        match &mut self.role {
            Role::Electing(election) if election.awaits(call) => {
                let Some(outcome) = election.completed(call, result) else { return true };
                let is_new = std::mem::take(&mut self.is_new);
                self.role = match outcome {
                    Outcome::Won { listener } => Role::Leading(
                        Leader::new(cx, &self.info, listener, is_new, self.last_number).into(),
                    ),
                    Outcome::Lost { socket } => Role::Following(Follower::new(socket)),
                };
            }
            Role::Following(follower) if follower.channel.awaits(call) => {
                match follower.channel.completed(call, result) {
                    Heard::Message(ToFollower::Leading(mut news)) => {
                        (follower.leader, self.last_number) =
                            (Some(news.leader), news.last_number.min(u64::MAX / 2));
                        self.info.hear(news.desired);
                        if news.desired.id == self.info.definition.desired.id {
                            self.info.hear_of_purges(&news.purges);
                            self.info.merge_ports(&mut news.doors);
                            self.ports.hear(&news.doors);
                        }
                    }
                    Heard::Message(ToFollower::Released) => follower.is_released = true,
                    Heard::Sent => {}
                    Heard::Later => return false,
                    Heard::Ended => self.resign(cx),
                }
            }
            Role::Leading(leader) if leader.awaits(call) => {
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
        let Some(report) = self.report(cx) else { return self.ports.is_opening() };
        let spec = &self.info.definition.spec;
        let is_needed = spec.needs(&report.name);
        self.ports.on_roster(spec, || services.roster());
        // After a reboot, a service whose caller is gone must not take the port from that caller's successor.
        if report.has_caller || !(spec.is_tied && spec.is_home(&report.name)) {
            self.ports.tend(cx);
        }
        if !self.ports.is_empty() {
            self.probe.pump(cx, services.losses.get());
        }
        if self.probe.is_cut_off(&services) && !services.doors.is_cut_off.replace(true) {
            services.has_just_been_cut_off.set(true);
        } else if !services.is_isolated.get() {
            services.doors.is_cut_off.set(false);
        }
        if matches!(&self.role, Role::Leading(leader) if leader.is_deposed) {
            self.resign(cx);
        }
        let is_leaving = report.is_leaving;
        let is_released = match &mut self.role {
            Role::Electing(election) => {
                election.pump(cx, &self.info.leader_name, report.has_room || self.is_new);
                false
            }
            Role::Following(follower) => follower.step(cx, &services, report),
            Role::Leading(leader) => {
                let is_released = leader.step(cx, &self.info, &report);
                self.ports.hear(leader.doors());
                is_released
            }
        };
        if is_released && !is_leaving && !is_needed {
            services.replicas.borrow_mut().release(&self.info.key);
            return false;
        }
        let may_go = (is_released && is_leaving) || services.doors.is_handing_over.get();
        !(may_go && self.ports.are_closed())
    }

    /// None once the service has been removed or replaced.
    fn report(&self, cx: &Context) -> Option<ControllerReport> {
        let (key, doors) = (&self.info.key, self.ports.report());
        let mut replicas = self.info.services.replicas.borrow_mut();
        let entry = replicas.get(key).filter(|entry| entry.live().is_some())?;
        Some(ControllerReport {
            node: cx.node().id,
            name: cx.node().name.clone(),
            zone: cx.node().zone.clone(),
            desired: entry.desired(),
            is_saved: entry.is_saved(),
            cannot_save: entry.cannot_save().is_some(),
            is_leaving: self.info.services.is_leaving.get(),
            has_room: cx.tenants.users.check_admits(cx.owner).is_ok()
                && cx.tenants.check_place(cx.owner, 0).is_ok(),
            has_caller: entry.tied == Some(entry.desired().id),
            doors,
        })
    }

    /// If the service has been removed, those who hear from this controller hear that last.
    fn resign(&mut self, cx: &mut Context) {
        let removal = self.info.desired().filter(|it| it.is_removed);
        match std::mem::replace(&mut self.role, Role::Electing(Election::new())) {
            Role::Electing(election) => self.role = Role::Electing(election),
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
        // Any other controller says so again at its next tick.
        self.info.services.doors.is_cut_off.set(false);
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
