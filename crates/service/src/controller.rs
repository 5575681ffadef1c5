//! The process that stands for a service on each node that has a copy of it.
//!
//! It keeps this node's doors open. It leads the service if it can take the leader's name, and otherwise
//! follows.

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Duty, MoveRefusal, NodeId, Reply, Request};
use driftline_node::Identity;
use driftline_node::program::{Anchor, Context, Program};
use driftline_node::users::{REASON_CHARS_MAX, is_unwelcome, visible};

use super::channel::{Channel, Heard};
use super::courier::Sender;
use super::election::{Election, Outcome};
use super::isolation::Probe;
use super::leader::{CHURN_TIMER, Leader, ServiceInfo};
use super::ports::Ports;
use super::protocol::{ControllerReport, Start, ToFollower, ToLeader, leader_name};
use super::replicas::Standing;
use super::store::{Live, Record, add_nodes};
use super::{Definition, Key, Purge, Services};

const TICK: Duration = Duration::from_millis(100);
// The leader has a timer too, `CHURN_TIMER`.
const TICK_TIMER: u64 = 0;
/// A socket to the leader that has started it, or a pipe to the client that has.
const STARTER: Descriptor = Descriptor(0);
const ENDED: &str = "the service was removed as it started";

pub(super) struct Unstarted(Rc<Services>, Definition, Start, Vec<Purge>);

pub(super) enum Controller {
    Unstarted(Box<Unstarted>),
    /// Its copy is on this node, and the register has yet to confirm it.
    Claiming(Box<Running>, Start),
    Running(Box<Running>),
    /// It exits at its next tick, so that `not_placed` can still speak.
    Refusing,
    Exiting,
}

pub(super) struct Running {
    info: ServiceInfo,
    ports: Ports,
    probe: Probe,
    couriers: Sender,
    role: Role,
    is_new: bool,
    /// See `Announcement`.
    last_number: u64,
}

enum Role {
    Electing(Election),
    Following(Box<Follower>),
    Leading(Box<Leader>),
}

struct Follower {
    channel: Channel,
    leader: Option<NodeId>,
    /// See `Announcement::lacks`.
    leader_lacks: Vec<u64>,
    told: Option<ControllerReport>,
    is_released: bool,
}

impl Controller {
    pub fn launch(services: Rc<Services>, arguments: &Bytes) -> Result<Box<dyn Program>, String> {
        let (mut definition, start, purges): (Definition, _, _) =
            driftline_codec::decode(arguments)
                .map_err(|error| format!("its definition is malformed: {error}"))?;
        definition.check()?;
        // Administrators see these on their terminals.
        let spec = &mut definition.spec;
        for text in spec.doors.iter_mut().map(|it| &mut it.node).chain([&mut spec.title]) {
            *text = visible(text, REASON_CHARS_MAX);
        }
        Ok(Box::new(Self::Unstarted(Box::new(Unstarted(services, definition, start, purges)))))
    }

    fn refuse(&mut self, cx: &mut Context, start: Start, why: String) {
        if matches!(start, Start::New | Start::Joining) {
            cx.call(Request::Write {
                to: STARTER,
                data: why.into(),
                pass: Vec::new(),
                chained: false,
            });
        }
        cx.set_timer(TICK_TIMER, Instant::now());
        *self = Self::Refusing;
    }

    fn await_confirmation(&mut self, cx: &mut Context) {
        let Self::Claiming(running, start) = self else { return };
        let (start, ServiceInfo { services, key, .. }) = (*start, &running.info);
        let verdict = services.replicas.borrow_mut().get(key).and_then(|it| match it.standing {
            Standing::Over if it.problem.is_none() => Some(Err(taken(key))),
            _ if it.live().is_none() => {
                Some(Err(it.problem.clone().unwrap_or_else(|| ENDED.into())))
            }
            Standing::Confirmed => Some(Ok(())),
            _ => None,
        });
        match verdict {
            Some(Ok(())) => {
                if matches!(start, Start::New | Start::Joining) {
                    cx.call(Request::Close(STARTER));
                }
                if let Self::Claiming(running, _) = std::mem::replace(self, Self::Exiting) {
                    *self = Self::Running(running);
                }
            }
            Some(Err(why)) => {
                // A creation whose outcome is unknown may have registered a caller.
                (start == Start::New)
                    .then(|| services.untie(key, running.info.definition.desired.id));
                self.refuse(cx, start, why);
            }
            // Its copy is nobody's only one, and holds no drain up.
            None if services.is_leaving.get() && start != Start::New => {
                services.replicas.borrow_mut().release(key);
                self.refuse(cx, start, "the node is being drained".to_owned());
            }
            None => {}
        }
    }

    fn step(&mut self, cx: &mut Context) {
        self.await_confirmation(cx);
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
                *self = Self::Claiming(Box::new(running), start);
                self.timer(cx, TICK_TIMER);
            }
            Err(why) => self.refuse(cx, start, why),
        }
    }

    /// It has then started on the leader's node, where it finds its name taken.
    fn not_placed(&mut self, cx: &mut Context, why: &MoveRefusal) {
        if matches!(why, MoveRefusal::RestoreFailed(why) if is_unwelcome(why)) {
            let data = super::encode(&ToLeader::Unwelcome);
            cx.call(Request::Write { to: STARTER, data, pass: Vec::new(), chained: false });
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        self.step(cx);
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        if let Self::Running(running) = self
            && running.completed(cx, call, result)
        {
            self.step(cx);
        }
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        if let Self::Refusing = self {
            cx.call(Request::Exit);
            *self = Self::Exiting;
        } else if key == TICK_TIMER {
            cx.set_timer(TICK_TIMER, Instant::now() + TICK);
            self.step(cx);
        } else if let (CHURN_TIMER, Self::Running(running)) = (key, self)
            && let Role::Leading(leader) = &mut running.role
        {
            leader.churn(cx, &running.info);
        }
    }
}

impl Running {
    fn start(
        cx: &mut Context,
        Unstarted(services, definition, start, purges): Unstarted,
    ) -> Result<Self, String> {
        let key = Key { owner: cx.owner.uid, name: definition.name.clone() };
        let desired = definition.desired;
        let leader_name = leader_name(cx, &key.name)?;
        let listener_name = format!("{leader_name}/{:x}", desired.id);
        let mut replicas = services.replicas.borrow_mut();
        replicas.check_room(&key).map_err(|why| why.to_string())?;
        let live = Live {
            spec: definition.spec.clone().into(),
            owner: driftline_node::users::Owner { source: Default::default(), ..cx.owner.clone() },
            vouched_by: cx.owner.peer().map(String::from),
            came_through: cx.came_through.to_vec(),
            ports: Vec::new(),
            updates: Vec::new(),
            since: definition.since,
        };
        let record = Record { purges, ..Record::new(key.clone(), desired, Some(live)) };
        if !replicas.admit(record, start, cx.process()) {
            return Err(taken(&key));
        }
        let given = replicas.get(&key).and_then(|it| Some(it.live()?.ports.clone()));
        drop(replicas);
        let (here, given) = (&cx.node().name, given.unwrap_or_default());
        Ok(Self {
            ports: Ports::new(
                here,
                services.clone(),
                &definition.spec,
                (desired.id, listener_name.clone()),
                &given,
            ),
            probe: Probe::new(),
            couriers: Sender::new(),
            role: match start {
                Start::Recruited => Role::Following(Follower::new(STARTER).into()),
                Start::New | Start::Joining | Start::FromDisk => Role::Electing(Election::new()),
            },
            is_new: matches!(start, Start::New | Start::Joining),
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
                    Outcome::Lost { socket } => Role::Following(Follower::new(socket).into()),
                };
            }
            Role::Following(follower) if follower.channel.awaits(call) => {
                match follower.channel.completed(call, result) {
                    // One of the two has yet to hear from the register.
                    Heard::Message(ToFollower::Leading(news))
                        if news.service != self.info.definition.desired.id => {}
                    Heard::Message(ToFollower::Leading(mut news)) => {
                        (follower.leader, self.last_number) =
                            (Some(news.leader), news.last_number.min(u64::MAX / 2));
                        follower.leader_lacks = news.lacks;
                        self.info.merge_ports(&mut news.doors);
                        self.ports.hear(&news.doors);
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
                let is_fit = report.has_room && !report.is_stranded();
                election.pump(cx, &self.info.leader_name, is_fit || self.is_new);
                false
            }
            Role::Following(follower) => {
                let lacks = report
                    .desired
                    .editions
                    .wanted()
                    .filter(|it| follower.leader_lacks.contains(it));
                let needs = lacks.filter_map(|it| Some((follower.leader?, it)));
                self.couriers.pump(cx, &self.info, &Vec::from_iter(needs));
                follower.step(cx, &services, report)
            }
            Role::Leading(leader) => {
                let is_released = leader.step(cx, &self.info, &report);
                self.ports.hear(leader.doors());
                self.couriers.pump(cx, &self.info, &leader.followers_needs());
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
    fn report(&self, cx: &mut Context) -> Option<ControllerReport> {
        let (key, doors) = (&self.info.key, self.ports.report());
        let mut replicas = self.info.services.replicas.borrow_mut();
        let entry = replicas.get(key).filter(|entry| entry.is_runnable())?;
        // An edition may have come by other nodes, and `kill --from` must find the workers that run it.
        add_nodes(cx.came_through, &entry.live()?.came_through);
        let is_open_if_here = |it: &Identity| it.id != cx.node().id || it.duty == Duty::Open;
        Some(ControllerReport {
            node: cx.node().id,
            name: cx.node().name.clone(),
            zone: cx.node().zone.clone(),
            desired: entry.desired(),
            lacks: entry.lacks(),
            is_saved: entry.is_saved(),
            cannot_save: entry.cannot_save().is_some(),
            is_leaving: self.info.services.is_leaving.get(),
            has_room: cx.tenants.users.check_admits(cx.owner).is_ok()
                && cx.tenants.check_place(cx.owner, 0).is_ok(),
            is_open: self
                .info
                .services
                .roster()
                .iter()
                .flat_map(|it| it.iter())
                .all(is_open_if_here),
            has_caller: entry.has_caller,
            doors,
        })
    }

    fn resign(&mut self, cx: &mut Context) {
        match std::mem::replace(&mut self.role, Role::Electing(Election::new())) {
            Role::Electing(election) => self.role = Role::Electing(election),
            Role::Following(follower) => follower.channel.close(cx),
            Role::Leading(leader) => leader.resign(cx, &self.info),
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        // Any other controller says so again at its next tick.
        self.info.services.doors.is_cut_off.set(false);
        self.info.services.replicas.borrow_mut().on_controller_ended(&self.info.key);
    }
}

impl Follower {
    fn new(socket: Descriptor) -> Self {
        let (leader, leader_lacks, told, is_released) = Default::default();
        Self { channel: Channel::new(socket), leader, leader_lacks, told, is_released }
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

fn taken(key: &Key) -> String {
    format!("there is a service `{}` already; remove it, or choose another name", key.name)
}
