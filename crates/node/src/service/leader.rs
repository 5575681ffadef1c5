//! The one controller that acts for a service. It has a socket to each follower and each worker, and
//! carries out what `followers` and `worker_pool` decide.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::{Duration, Instant};

use driftline_arbiter::complain;
use driftline_core::{CallError, CallId, Descriptor, Framing, NodeId, Opened, Reply, Request};
use serde::Serialize;

use super::channel::{Channel, Heard};
use super::encode;
use super::followers::Followers;
use super::placement::Placement;
use super::protocol::{ControllerReport, Start, ToFollower, ToLeader, ToWorker};
use super::replicas::Lead;
use super::worker::RECONNECT_GAP;
use super::worker_pool::WorkerPool;
use super::{Definition, Desired, Key, LogLine, Services, Status, WORKER_KIND, WorkerSpec};
use crate::Identity;
use crate::program::{Context, Launch};

/// Its key is one that the controller does not use.
pub(super) const CHURN_TIMER: u64 = 2;
/// A new leader starts no worker until none has reported for this long, or it would replace those
/// that are still on their way to it.
const SETTLING: Duration = RECONNECT_GAP.saturating_mul(6);
/// How long a worker that is one too many may go on with its connections.
const RETIREMENT: Duration = Duration::from_secs(30);
const CHURN_MAX: u32 = 10_000;

/// What a controller knows of its service, in any role.
pub(super) struct ServiceInfo {
    pub services: Rc<Services>,
    pub key: Key,
    /// With what was desired when the controller started.
    pub definition: Definition,
    pub leader_name: String,
    /// Of the controllers' own outbound door, if they have one.
    pub way_out_name: Option<String>,
}

pub(super) struct Leader {
    /// It has the leader's name.
    reception: Descriptor,
    is_accepting: bool,
    channels: BTreeMap<Descriptor, Channel>,
    calls: HashMap<CallId, Purpose>,
    followers: Followers,
    worker_pool: WorkerPool,
    placement: Placement,
    /// The workers' listener, as of the last step.
    listener: Option<Opened>,
    /// What the followers have been told.
    announced: Option<Desired>,
    /// No worker exists but those that this leader has started, so it need not wait for any.
    is_first: bool,
    settled_at: Instant,
    /// The node's limits are given until then, before anything more is started.
    resting_until: Instant,
    churn_at: Instant,
    term: u64,
    pub is_deposed: bool,
}

enum Purpose {
    Accept,
    Channel(Descriptor),
    Recruit(NodeId),
    /// To a leader that is cut off, every worker looks lost. So before it starts any it takes some free
    /// name, which the arbiter grants only to a node that is in its roster, and so still has its names.
    CheckLease,
    /// The descriptors that a new worker needs are opened one after another.
    WorkerSpec(Vec<Descriptor>),
    /// What was to be given to the child.
    Spawn(Vec<Descriptor>),
}

impl ServiceInfo {
    pub fn desired(&self) -> Option<Desired> {
        self.services.replicas.borrow_mut().get(&self.key).map(|entry| entry.desired())
    }

    pub fn hear(&self, desired: Desired) {
        self.services.change(&self.key, desired).ok();
    }

    fn with_lead(&self, change: impl FnOnce(&mut Option<Lead>)) {
        if let Some(entry) = self.services.replicas.borrow_mut().get(&self.key) {
            change(&mut entry.lead);
        }
    }

    fn log(&self, line: Option<LogLine>) {
        let Some(line) = line else { return };
        if let LogLine::Error(text) = &line {
            complain!(user = self.key.owner, "service `{}`: {text}", self.key.name);
        }
        self.with_lead(|lead| lead.get_or_insert_default().note(line));
    }
}

impl Leader {
    pub fn new(
        cx: &mut Context,
        info: &ServiceInfo,
        reception: Descriptor,
        is_first: bool,
    ) -> Self {
        let now = Instant::now();
        let mut placement =
            Placement::new(cx.node().id.0 ^ cx.process().0.serial ^ reception.0 << 32);
        cx.set_timer(CHURN_TIMER, now);
        Self {
            reception,
            is_accepting: false,
            channels: BTreeMap::new(),
            calls: HashMap::new(),
            followers: Followers::default(),
            worker_pool: WorkerPool::new(info.definition.spec.command.title.clone()),
            listener: None,
            announced: None,
            is_first,
            settled_at: if is_first { now } else { now + SETTLING },
            resting_until: now,
            churn_at: now,
            term: placement.draw(),
            placement,
            is_deposed: false,
        }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
    }

    /// Says whether to `step` now. Most of what workers say can wait for the next tick.
    pub fn completed(
        &mut self,
        cx: &mut Context,
        info: &ServiceInfo,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> bool {
        let opened = match &result {
            Ok(Reply::Opened(one)) => vec![one.descriptor],
            Ok(Reply::Pair(one, other)) => vec![one.descriptor, other.descriptor],
            _ => Vec::new(),
        };
        match (self.calls.remove(&call), &opened[..]) {
            (Some(Purpose::Channel(socket)), _) => {
                return self.on_channel(cx, info, socket, call, result);
            }
            (Some(Purpose::Accept), &[socket]) => {
                self.open(cx, socket);
                self.accept(cx);
            }
            (Some(Purpose::Accept), _) => self.is_accepting = false,
            (Some(Purpose::CheckLease), &[proof]) => {
                cx.call(Request::Close(proof));
                for _ in 0..info.desired().map_or(0, |it| self.vacancies(it.workers)) {
                    self.call(
                        cx,
                        Request::SocketPair(Framing::Messages),
                        Purpose::WorkerSpec(Vec::new()),
                    );
                }
            }
            (Some(Purpose::Recruit(node)), &[ours, theirs]) => {
                let desired = info.desired().unwrap_or(info.definition.desired);
                let definition = Definition { desired, ..info.definition.clone() };
                self.followers.on_recruited(ours, node);
                self.open(cx, ours);
                self.spawn(cx, vec![theirs], Start::Recruited.launch(&definition), node);
                return true;
            }
            (Some(Purpose::WorkerSpec(so_far)), [_, ..]) => {
                self.go_on_hiring(cx, info, [so_far, opened].concat())
            }
            (Some(Purpose::WorkerSpec(unused) | Purpose::Spawn(unused)), _) if result.is_err() => {
                unused.into_iter().for_each(|it| _ = cx.call(Request::Close(it)));
                self.resting_until = Instant::now() + Duration::from_secs(1);
            }
            _ => {}
        }
        false
    }

    /// Says whether the service has enough copies to do without this node's.
    pub fn step(
        &mut self,
        cx: &mut Context,
        info: &ServiceInfo,
        own: &ControllerReport,
        listener: Option<Opened>,
    ) -> bool {
        self.listener = listener;
        if !self.is_accepting {
            self.accept(cx);
        }
        if self.announced.replace(own.desired) != Some(own.desired) {
            for socket in self.followers.sockets() {
                self.send(cx, socket, &ToFollower::Leading(own.node, own.desired));
            }
        }
        let spec = &info.definition.spec;
        let status = Status {
            term: self.term,
            copies: self.followers.copies(own),
            doors: self.followers.doors(spec, own),
            workers: self.worker_pool.statuses(),
            failures: self.worker_pool.failures(),
        };
        info.with_lead(|lead| lead.get_or_insert_default().status = status);
        let sockets: Vec<_> = self.channels.keys().copied().collect();
        sockets.into_iter().for_each(|socket| self.pump(cx, socket));
        let Some(roster) = info.services.roster() else { return false };
        self.keep_workers(cx, info, own.desired.workers);
        self.keep_copies(cx, info, own, &roster) && own.is_leaving
    }

    pub fn churn(&mut self, cx: &mut Context, info: &ServiceInfo) {
        let Some(period) =
            Duration::from_secs(1).checked_div(info.definition.spec.churn.min(CHURN_MAX))
        else {
            return;
        };
        self.churn_at = (self.churn_at + period).max(Instant::now());
        cx.set_timer(CHURN_TIMER, self.churn_at);
        if let Some(roster) = info.services.roster()
            && let Some((socket, to)) =
                self.worker_pool.next_move(&roster, cx.node().id, &mut self.placement)
        {
            self.send(cx, socket, &ToWorker::Move(to));
        }
    }

    /// Unless the service has been removed, its workers go on, and look for the next leader.
    pub fn resign(mut self, cx: &mut Context, info: &ServiceInfo, removal: Option<Desired>) {
        cx.call(Request::Close(self.reception));
        let followers = self.followers.sockets();
        for (socket, mut channel) in std::mem::take(&mut self.channels) {
            match removal {
                Some(it) if followers.contains(&socket) => {
                    channel.send(&ToFollower::Leading(cx.node().id, it))
                }
                Some(_) if self.worker_pool.has(socket) => {
                    channel.send(&ToWorker::Retire(Duration::ZERO))
                }
                _ => {}
            }
            channel.close(cx);
        }
        let half_hired = self
            .calls
            .into_values()
            .filter_map(|it| if let Purpose::WorkerSpec(it) = it { Some(it) } else { None });
        half_hired.flatten().for_each(|it| _ = cx.call(Request::Close(it)));
        info.with_lead(|lead| *lead = None);
    }

    /// Says whether there are enough.
    fn keep_copies(
        &mut self,
        cx: &mut Context,
        info: &ServiceInfo,
        own: &ControllerReport,
        roster: &[Identity],
    ) -> bool {
        let spec = &info.definition.spec;
        let is_recruiting = self.calls.values().any(|it| matches!(it, Purpose::Recruit(_)));
        let recruit = self.followers.next_recruit((spec, own), roster, &mut self.placement);
        if let Some(node) =
            recruit.filter(|_| !is_recruiting && self.resting_until <= Instant::now())
        {
            self.call(cx, Request::SocketPair(Framing::Messages), Purpose::Recruit(node));
        }
        let has_enough = self.followers.has_enough(own, roster);
        while let Some(socket) = self.followers.next_release(spec, own, has_enough) {
            self.send(cx, socket, &ToFollower::Released);
        }
        has_enough
    }

    fn keep_workers(&mut self, cx: &mut Context, info: &ServiceInfo, desired: u32) {
        // A leader that is alone may be cut off, or have an old copy from its disk.
        let Some(listener) = self.listener.filter(|_| self.followers.has_second()) else {
            self.is_first &= self.worker_pool.is_untouched();
            return self.unsettle();
        };
        while let Some(socket) = self.worker_pool.next_to_retire(desired, listener.endpoint) {
            self.send(cx, socket, &ToWorker::Retire(RETIREMENT));
        }
        let is_checking = self.calls.values().any(|it| matches!(it, Purpose::CheckLease));
        if !is_checking && self.vacancies(desired) > 0 {
            let name = format!("{}/{:x}", info.leader_name, self.placement.draw());
            let listen = Request::Listen { name, framing: Framing::Bytes, backlog: 1 };
            self.call(cx, listen, Purpose::CheckLease);
        }
    }

    fn vacancies(&self, desired: u32) -> usize {
        let asked = self.calls.values().filter(|it| matches!(it, Purpose::WorkerSpec(_))).count();
        let may_hire = self.settled_at.max(self.resting_until) <= Instant::now();
        if may_hire { self.worker_pool.vacancies(desired, asked) } else { 0 }
    }

    fn unsettle(&mut self) {
        if !self.is_first {
            self.settled_at = Instant::now() + SETTLING;
        }
    }

    fn go_on_hiring(&mut self, cx: &mut Context, info: &ServiceInfo, opened: Vec<Descriptor>) {
        match (&opened[..], self.listener, info.services.roster()) {
            ([_, _], ..) => self.call(cx, Request::Pipe, Purpose::WorkerSpec(opened)),
            ([_, _, _, _], Some(it), _) => {
                self.call(cx, Request::Duplicate(it.descriptor), Purpose::WorkerSpec(opened))
            }
            (&[ours, theirs, errors_out, errors_in, listener], Some(it), Some(roster)) => {
                let node = self.worker_pool.place(&roster, cx.node().id, &mut self.placement);
                let number = self.worker_pool.on_hired(ours, node);
                let (mut command, leader_name) =
                    (info.definition.spec.command.clone(), info.leader_name.clone());
                command.outbound_door = command.outbound_door.or(info.way_out_name.clone());
                let title = command.title.clone();
                let hire =
                    encode(&WorkerSpec { command, leader_name, listener: it.endpoint, number });
                self.open(cx, ours);
                self.spawn(
                    cx,
                    vec![theirs, errors_in, listener, errors_out],
                    crate::program::offered(WORKER_KIND, title, hire),
                    node,
                );
            }
            _ => opened.into_iter().for_each(|it| _ = cx.call(Request::Close(it))),
        }
    }

    fn on_channel(
        &mut self,
        cx: &mut Context,
        info: &ServiceInfo,
        socket: Descriptor,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> bool {
        let Some(channel) = self.channels.get_mut(&socket) else { return false };
        let is_urgent = match channel.completed(call, result) {
            Heard::Message(message) => self.on_message(cx, info, socket, message),
            Heard::Sent => false,
            Heard::Later => return false,
            Heard::Ended => {
                self.channels.remove(&socket).into_iter().for_each(|it| it.close(cx));
                self.followers.on_ended(socket).inspect(|&node| self.placement.avoid(node));
                info.log(self.worker_pool.on_ended(socket, &mut self.placement));
                false
            }
        };
        self.pump(cx, socket);
        is_urgent
    }

    fn on_message(
        &mut self,
        cx: &mut Context,
        info: &ServiceInfo,
        socket: Descriptor,
        message: ToLeader,
    ) -> bool {
        match message {
            ToLeader::Controller(report) => {
                info.hear(report.desired);
                if let (true, Some(desired)) =
                    (self.followers.on_report(socket, report), info.desired())
                {
                    self.send(cx, socket, &ToFollower::Leading(cx.node().id, desired));
                }
                return true;
            }
            ToLeader::Declined(desired) => info.hear(desired),
            ToLeader::Deposed => self.is_deposed = true,
            ToLeader::Worker(report) => {
                if !self.worker_pool.has(socket) {
                    self.unsettle();
                }
                info.log(self.worker_pool.on_report(socket, report, &mut self.placement));
            }
            ToLeader::Output(bytes) => info.log(Some(LogLine::Output(bytes))),
            ToLeader::Stayed(why) => info.log(self.worker_pool.on_stayed(socket, &why)),
            ToLeader::Ended(how) => self.worker_pool.on_last_words(socket, &how),
        }
        false
    }

    fn accept(&mut self, cx: &mut Context) {
        self.is_accepting = true;
        self.call(cx, Request::Accept(self.reception), Purpose::Accept);
    }

    fn open(&mut self, cx: &mut Context, socket: Descriptor) {
        self.channels.insert(socket, Channel::new(socket));
        self.pump(cx, socket);
    }

    fn send(&mut self, cx: &mut Context, socket: Descriptor, message: &impl Serialize) {
        self.channels.entry(socket).and_modify(|channel| channel.send(message));
        self.pump(cx, socket);
    }

    fn pump(&mut self, cx: &mut Context, socket: Descriptor) {
        let Some(channel) = self.channels.get_mut(&socket) else { return };
        channel.pump(cx);
        self.calls.extend(channel.calls().map(|call| (call, Purpose::Channel(socket))));
    }

    fn spawn(&mut self, cx: &mut Context, give: Vec<Descriptor>, launch: Launch, on: NodeId) {
        self.calls.insert(cx.spawn(give.clone(), launch, Some(on)), Purpose::Spawn(give));
    }

    fn call(&mut self, cx: &mut Context, request: Request, purpose: Purpose) {
        self.calls.insert(cx.call(request), purpose);
    }
}
