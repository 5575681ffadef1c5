//! The one controller that acts for a service. It has a socket to each follower and each worker, and
//! carries out what `followers` and `worker_pool` decide.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;
use std::time::{Duration, Instant};

use driftline_arbiter::complain;
use driftline_core::{CallError, CallId, Descriptor, Duty, Framing, NodeId, Reply, Request};
use driftline_node::Identity;
use driftline_node::program::{Context, Launch};
use serde::Serialize;

use super::abandonment::Abandonment;
use super::channel::{Channel, Heard};
use super::collector::Sink;
use super::election::BACKLOG;
use super::encode;
use super::facts::ServiceRef;
use super::followers::Followers;
use super::log::Log;
use super::output::CHUNK_BYTES;
use super::placement::Placement;
use super::protocol::{Announcement, ControllerReport, Start, ToFollower, ToLeader, ToWorker};
use super::registry::Order;
use super::replicas::Lead;
use super::worker::RECONNECT_GAP;
use super::worker_pool::{End, WorkerPool};
use super::{
    Definition, Desired, DoorStatus, Edition, Key, LogLine, Purge, Services, Spec, Status, Step,
    WORKER_KIND, WorkerSpec,
};

/// Its key is one that the controller does not use.
pub(super) const CHURN_TIMER: u64 = 2;
/// A new leader starts no worker until none has reported for this long, or it would replace those
/// that are still on their way to it.
const SETTLING: Duration = RECONNECT_GAP.saturating_mul(6);
/// How long the creator of a service has to start it on all its homes. A node takes its own kernel's
/// word for more than the leader's, as for a port below 1024, so the leader must not come first.
const CREATION: Duration = Duration::from_secs(3);
/// Far longer than a recruit takes to leave the leader's node.
const CRAMPED_MAX: Duration = Duration::from_secs(1);
const CHURN_MAX: u32 = 10_000;

/// What a controller knows of its service, in any role.
pub(super) struct ServiceInfo {
    pub services: Rc<Services>,
    pub key: Key,
    /// With what was desired when the controller started.
    pub definition: Definition,
    pub leader_name: String,
    /// Of the workers' listener.
    pub listener_name: String,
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
    /// The nodes that have refused a recruit since they do not admit the service's user.
    unwelcoming: BTreeSet<NodeId>,
    /// What the followers have been told.
    announced: Option<Announcement>,
    /// Only if the service has a caller.
    stderr: Option<Sink>,
    elected_at: Instant,
    abandoned: Option<Abandonment>,
    /// No worker exists but those that this leader has started, so it need not wait for any.
    is_first: bool,
    settled_at: Instant,
    /// The node's limits are given until then, before anything more is started.
    resting_until: Instant,
    /// Since when it has had no room to start what is lacking, while a follower has had some.
    cramped_since: Option<Instant>,
    churn_at: Instant,
    /// The last that it has given to the register.
    verdict: Option<Step>,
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
    /// Only workers share the listener. A connection would wait without end for a sharer that never
    /// accepts, so the leader makes or joins it for each batch of workers, and lets go at once.
    Listen,
    Join,
    /// The descriptors that a new worker needs are opened one after another.
    Hire(Vec<Descriptor>),
    /// What was to be given to the child.
    Spawn(Vec<Descriptor>),
}

impl ServiceInfo {
    pub fn desired(&self) -> Option<Desired> {
        self.services.replicas.borrow_mut().get(&self.key).map(|entry| entry.desired())
    }

    fn has_copy(&self) -> bool {
        self.services.replicas.borrow_mut().get(&self.key).is_some_and(|it| it.live().is_some())
    }

    pub fn edition(&self, number: u64) -> Option<Edition> {
        self.services.replicas.borrow_mut().get(&self.key)?.live()?.edition(number)
    }

    fn purges(&self) -> Vec<Purge> {
        let mut replicas = self.services.replicas.borrow_mut();
        replicas.get(&self.key).map(|entry| entry.record().purges.clone()).unwrap_or_default()
    }

    fn since(&self) -> Option<driftline_node::register::Mark> {
        self.services.replicas.borrow_mut().get(&self.key)?.live()?.since
    }

    fn reference(&self) -> ServiceRef {
        let register =
            self.services.replicas.borrow_mut().get(&self.key).and_then(|it| it.record().register);
        let (name, id) = (self.key.name.clone(), self.definition.desired.id);
        ServiceRef { name, id, register: register.unwrap_or_default() }
    }

    /// Saves the ports that doors on port 0 have been given, and fills in those that are known here.
    pub fn merge_ports(&self, doors: &mut [DoorStatus]) {
        let mut replicas = self.services.replicas.borrow_mut();
        let saved = replicas.get(&self.key).and_then(|entry| entry.live());
        let mut ports = BTreeMap::from_iter(saved.iter().flat_map(|live| live.ports.clone()));
        for (index, (door, spec)) in doors.iter_mut().zip(&self.definition.spec.doors).enumerate() {
            match door.address.port() {
                0 => door.address.set_port(ports.get(&index).copied().unwrap_or(0)),
                port if spec.listen.port() == 0 => _ = ports.insert(index, port),
                _ => {}
            }
        }
        replicas.set_ports(&self.key, ports.into_iter().collect());
    }

    fn set_lead(&self, lead: Option<Lead>) {
        if let Some(entry) = self.services.replicas.borrow_mut().get(&self.key) {
            entry.lead = lead;
        }
    }

    fn with_lead<T>(&self, change: impl FnOnce(&mut Lead) -> T) -> Option<T> {
        self.services.replicas.borrow_mut().get(&self.key)?.lead.as_mut().map(change)
    }

    fn log(&self, line: Option<LogLine>) {
        let Some(line) = line else { return };
        if let LogLine::Error(text) = &line {
            complain!(user = self.key.owner, "service `{}`: {text}", self.key.name);
        }
        self.with_lead(|lead| lead.log.note(line));
    }
}

impl Leader {
    pub fn new(
        cx: &Context,
        info: &ServiceInfo,
        reception: Descriptor,
        is_first: bool,
        last_number: u64,
    ) -> Self {
        info.set_lead(Some(Lead { status: Status::default(), log: Log::default() }));
        let now = Instant::now();
        let mut placement =
            Placement::new(cx.node().id.0 ^ cx.process().0.serial ^ reception.0 << 32);
        Self {
            reception,
            is_accepting: false,
            channels: BTreeMap::new(),
            calls: HashMap::new(),
            followers: Followers::default(),
            worker_pool: WorkerPool::new(&info.definition.spec, last_number),
            unwelcoming: BTreeSet::new(),
            stderr: info.definition.spec.is_tied.then(Sink::default),
            elected_at: now,
            abandoned: None,
            announced: None,
            is_first,
            settled_at: if is_first { now } else { now + SETTLING },
            resting_until: now,
            cramped_since: None,
            churn_at: now,
            verdict: None,
            term: placement.draw(),
            placement,
            is_deposed: false,
        }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.calls.contains_key(&call) || self.stderr.as_ref().is_some_and(|it| it.awaits(call))
    }

    /// Says whether to `step` now. Most of what workers say can wait for the next tick.
    pub fn completed(
        &mut self,
        cx: &mut Context,
        info: &ServiceInfo,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> bool {
        if let Some(sink) = self.stderr.as_mut().filter(|it| it.awaits(call)) {
            sink.completed(cx, (&info.reference(), self.placement.draw()), call, result);
            return false;
        }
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
            (Some(Purpose::Accept), _) => {
                // Its name has gone to another.
                self.is_deposed |= result == Err(CallError::Lost);
                self.is_accepting = false;
                return self.is_deposed;
            }
            (Some(Purpose::CheckLease), &[proof]) => {
                cx.call(Request::Close(proof));
                let name = info.listener_name.clone();
                self.call(cx, Request::JoinListener { name }, Purpose::Join);
            }
            // It may be cut off together with other nodes.
            (Some(Purpose::CheckLease), []) if !self.followers.has_second() => self.unsettle(),
            // In this order, since a `Listen` waits up to seconds for a name in use to come free.
            (Some(Purpose::Join), []) => {
                let name = info.listener_name.clone();
                let listen = Request::Listen { name, framing: Framing::Bytes, backlog: BACKLOG };
                self.call(cx, listen, Purpose::Listen);
            }
            (Some(Purpose::Listen | Purpose::Join), &[listener]) => {
                for _ in 0..info.desired().map_or(0, |it| self.vacancies(it.workers)) {
                    self.call(cx, Request::Duplicate(listener), Purpose::Hire(Vec::new()));
                }
                cx.call(Request::Close(listener));
            }
            (Some(Purpose::Recruit(node)), &[ours, theirs]) => {
                let desired = info.desired().unwrap_or(info.definition.desired);
                let since = info.since();
                let mut definition = Definition { desired, since, ..info.definition.clone() };
                // A node that has lost its disk is to open the port that it had been given.
                let known = self.announced.iter().flat_map(|it| &it.doors);
                for (door, known) in definition.spec.doors.iter_mut().zip(known) {
                    if door.listen.port() == 0 {
                        door.listen.set_port(known.address.port());
                    }
                }
                self.followers.on_recruited(ours, node);
                self.open(cx, ours);
                self.spawn(
                    cx,
                    vec![theirs],
                    Start::Recruited.launch(&definition, &info.purges()),
                    node,
                );
                return true;
            }
            (Some(Purpose::Hire(so_far)), [_, ..]) => {
                self.go_on_hiring(cx, info, [so_far, opened].concat())
            }
            (Some(Purpose::Hire(unused) | Purpose::Spawn(unused)), _) if result.is_err() => {
                unused.into_iter().for_each(|it| _ = cx.call(Request::Close(it)));
                self.resting_until = Instant::now() + Duration::from_secs(1);
            }
            _ => {}
        }
        false
    }

    /// Says whether the service has enough copies to do without this node's.
    pub fn step(&mut self, cx: &mut Context, info: &ServiceInfo, own: &ControllerReport) -> bool {
        if !self.is_accepting {
            self.accept(cx);
        }
        let doors = self.announce(cx, info, own);
        self.end_if_abandoned(info, own);
        if self.worker_pool.set_editions(own.desired.editions, |it| info.edition(it)) {
            cx.set_timer(CHURN_TIMER, Instant::now());
        }
        self.judge_edition(info, own);
        let is_awaiting = |it: &&ControllerReport| {
            own.desired.editions.on_trial().is_some_and(|number| it.lacks.contains(&number))
        };
        let status = Status {
            term: self.term,
            stream: self.stderr.as_ref().and_then(|it| Some(it.open?.1)),
            copies: self.followers.copies(own),
            doors,
            workers: self.worker_pool.statuses(),
            is_settled: self.settled_at <= Instant::now(),
            failures: self.worker_pool.failures(),
            caller_missed_for: self.abandoned.as_ref().map(Abandonment::age).unwrap_or_default(),
            awaiting: self
                .followers
                .reports()
                .chain([own])
                .filter(is_awaiting)
                .map(|it| it.node)
                .collect(),
            rejection: self.worker_pool.rejection.clone(),
        };
        info.with_lead(|lead| lead.status = status);
        let sockets: Vec<_> = self.channels.keys().copied().collect();
        sockets.into_iter().for_each(|socket| self.pump(cx, socket));
        let Some(roster) = info.services.roster() else { return false };
        self.keep_workers(cx, info, own.desired.workers);
        let has_enough = self.keep_copies(cx, info, own, &roster);
        // Its user's commands must be able to ask the leader's node.
        let is_hidden = cx.tenants.users.check_admits(cx.owner).is_err();
        self.give_way_if_cramped(
            own,
            is_hidden || !has_enough || self.worker_pool.is_short_of(own.desired.workers),
        );
        has_enough && own.is_leaving
    }

    pub fn churn(&mut self, cx: &mut Context, info: &ServiceInfo) {
        let Some(period) =
            Duration::from_secs(1).checked_div(self.worker_pool.churn().min(CHURN_MAX))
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
    pub fn resign(mut self, cx: &mut Context, info: &ServiceInfo) {
        cx.call(Request::Close(self.reception));
        self.stderr.iter_mut().for_each(|it| it.close(cx));
        let is_removed = info.desired().is_some_and(|it| it.is_removed);
        for (socket, mut channel) in std::mem::take(&mut self.channels) {
            // If its copy has been purged, a stolen node may have chosen what those that it has hired run.
            let is_suspect = !info.has_copy() && self.worker_pool.has_hired(socket);
            if is_suspect || (is_removed && self.worker_pool.has(socket)) {
                channel.send(&ToWorker::Abort);
            }
            channel.close(cx);
        }
        let half_hired = self
            .calls
            .into_values()
            .filter_map(|it| if let Purpose::Hire(it) = it { Some(it) } else { None });
        half_hired.flatten().for_each(|it| _ = cx.call(Request::Close(it)));
        info.set_lead(None);
    }

    /// As the followers were last told of them.
    pub fn doors(&self) -> &[DoorStatus] {
        self.announced.as_ref().map_or(&[], |it| &it.doors)
    }

    /// Each follower's node, with an edition that it lacks.
    pub fn followers_needs(&self) -> Vec<(NodeId, u64)> {
        let reports = self.followers.reports().filter(|it| !it.is_stranded());
        reports.flat_map(|it| it.lacks.iter().map(|&number| (it.node, number))).collect()
    }

    pub fn last_number(&self) -> u64 {
        self.worker_pool.last_number
    }

    /// Tells the followers what has changed, and returns the doors as they were told of them.
    fn announce(
        &mut self,
        cx: &mut Context,
        info: &ServiceInfo,
        own: &ControllerReport,
    ) -> Vec<DoorStatus> {
        let mut doors = self.followers.doors(&info.definition.spec, own);
        info.merge_ports(&mut doors);
        let (leader, service, last_number) = (own.node, own.desired.id, self.last_number());
        let news = Announcement {
            leader,
            service,
            doors: doors.clone(),
            last_number,
            lacks: own.lacks.clone(),
        };
        if self.announced.replace(news.clone()).as_ref() != Some(&news) {
            for socket in self.followers.sockets() {
                self.send(cx, socket, &ToFollower::Leading(news.clone()));
            }
        }
        doors
    }

    /// The copies forget the old edition once the new one is adopted, so they must have saved that first.
    fn judge_edition(&mut self, info: &ServiceInfo, own: &ControllerReport) {
        let verdict = self.worker_pool.verdict(own.desired.workers).filter(|&it| match it {
            Step::Adopt(number) => self.followers.have_saved_edition(own, number),
            _ => true,
        });
        if let Some(step) = verdict.filter(|_| verdict != self.verdict) {
            let order = Order::Update(info.key.clone(), own.desired.id, step);
            let submitted = info.services.registry.borrow_mut().submit(None, info.key.owner, order);
            self.verdict = submitted.ok().map(|()| step);
        }
    }

    fn end_if_abandoned(&mut self, info: &ServiceInfo, own: &ControllerReport) {
        let (spec, reports) = (&info.definition.spec, || self.followers.reports().chain([own]));
        // This cannot be undone, and a leader that is alone may only be cut off from the caller's node.
        if !spec.is_tied || !self.followers.has_second() || reports().any(|it| it.has_caller) {
            return self.abandoned = None;
        }
        let has_home = reports().any(|it| spec.is_home(&it.name));
        let replicas = &info.services.replicas;
        let found_in = replicas.borrow_mut().get(&info.key).map_or(0, |it| it.caller_found_in);
        self.abandoned.take_if(|it| (it.has_home, it.found_in) != (has_home, found_in));
        let abandoned = self.abandoned.get_or_insert_with(|| Abandonment::new(has_home, found_in));
        if abandoned.is_final() {
            info.services.untie(&info.key, own.desired.id);
        } else if abandoned.begin_search() {
            replicas.borrow_mut().seek_caller(&info.key);
        }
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
        let has_reported =
            |home: &String| self.followers.reports().chain([own]).any(|it| it.name == *home);
        if self.is_first
            && self.elected_at.elapsed() < CREATION
            && !spec.homes.iter().all(has_reported)
        {
            return false;
        }
        let recruit = self.followers.next_recruit((spec, own), roster, &mut self.placement);
        let recruit = recruit.or_else(|| self.next_cordoned_recruit((spec, own), roster));
        if let Some(node) =
            recruit.filter(|_| !is_recruiting && self.resting_until <= Instant::now())
        {
            self.call(cx, Request::SocketPair(Framing::Messages), Purpose::Recruit(node));
        }
        let admits = |node| !self.unwelcoming.contains(&node);
        let has_enough = self.followers.has_enough(own, roster, admits);
        while let Some(socket) = self.followers.next_release(spec, own, has_enough) {
            self.send(cx, socket, &ToFollower::Released);
        }
        has_enough
    }

    /// No other node can have its door, so to that door's controller a cordoned node is open.
    fn next_cordoned_recruit(
        &mut self,
        (spec, own): (&Spec, &ControllerReport),
        roster: &[Identity],
    ) -> Option<NodeId> {
        let has_one = |node| {
            let mut sockets = self.followers.sockets().into_iter();
            node == own.node || sockets.any(|it| self.followers.node_of(it) == Some(node))
        };
        let has_door = |it: &&Identity| spec.doors.iter().any(|door| door.node == it.name);
        let cordoned = roster.iter().filter(|it| it.duty == Duty::Cordoned).filter(has_door);
        let lacking = cordoned.filter(|it| !has_one(it.id));
        let opened = Vec::from_iter(lacking.map(|it| Identity { duty: Duty::Open, ..it.clone() }));
        self.placement.choose(opened.iter(), |_| ())
    }

    fn keep_workers(&mut self, cx: &mut Context, info: &ServiceInfo, desired: u32) {
        // A service that is on one disk has yet to be made, and runs nothing until it is.
        let is_unmade =
            self.is_first && self.worker_pool.is_untouched() && !self.followers.has_second();
        // The workers of one that reaches no node will come back to it, unless another leader has them by then.
        if is_unmade || info.services.is_isolated.get() {
            self.is_first &= self.worker_pool.is_untouched();
            return self.unsettle();
        }
        while let Some((socket, within)) = self.worker_pool.next_to_retire(desired) {
            self.send(cx, socket, &ToWorker::Retire(within));
        }
        let is_checking = self
            .calls
            .values()
            .any(|it| matches!(it, Purpose::CheckLease | Purpose::Listen | Purpose::Join));
        if self.vacancies(desired) > 0 {
            self.stderr.iter_mut().for_each(|it| it.pump(cx));
        }
        let lacks_stderr = self.stderr.as_ref().is_some_and(|it| it.open.is_none());
        if !is_checking && !lacks_stderr && self.vacancies(desired) > 0 {
            let name = format!("{}/{:x}", info.leader_name, self.placement.draw());
            let listen = Request::Listen { name, framing: Framing::Bytes, backlog: 1 };
            self.call(cx, listen, Purpose::CheckLease);
        }
    }

    /// Each worker and each recruit is first a process on the leader's node.
    fn give_way_if_cramped(&mut self, own: &ControllerReport, lacks_something: bool) {
        let is_fit = |it: &ControllerReport| it.has_room && !it.is_leaving && !it.is_stranded();
        let is_cramped = (own.is_stranded() || lacks_something && !own.has_room)
            && !self.worker_pool.is_placing()
            && self.followers.reports().any(is_fit);
        self.cramped_since = is_cramped.then(|| self.cramped_since.unwrap_or_else(Instant::now));
        self.is_deposed |= self.cramped_since.is_some_and(|it| it.elapsed() > CRAMPED_MAX);
    }

    fn vacancies(&self, desired: u32) -> usize {
        let asked = self.calls.values().filter(|it| matches!(it, Purpose::Hire(_))).count();
        let may_hire = self.settled_at.max(self.resting_until) <= Instant::now();
        if may_hire { self.worker_pool.vacancies(desired, asked) } else { 0 }
    }

    fn unsettle(&mut self) {
        if !self.is_first {
            self.settled_at = Instant::now() + SETTLING;
        }
    }

    fn go_on_hiring(&mut self, cx: &mut Context, info: &ServiceInfo, opened: Vec<Descriptor>) {
        match (&opened[..], info.services.roster()) {
            ([_], _) => {
                self.call(cx, Request::SocketPair(Framing::Messages), Purpose::Hire(opened))
            }
            ([_, _, _], _) if self.stderr.is_none() => {
                self.call(cx, Request::Pipe, Purpose::Hire(opened))
            }
            ([_, _, _] | [_, _, _, _], _)
                if let Some(Sink { open: Some((sink, _)), .. }) = self.stderr =>
            {
                self.call(cx, Request::Duplicate(sink), Purpose::Hire(opened))
            }
            (&[listener, ours, theirs, errors_out, errors_in], Some(roster))
                if let Some(edition) = self.worker_pool.next_edition().cloned() =>
            {
                let (spec, here) = (&info.definition.spec, cx.node().id);
                let node =
                    self.worker_pool.place((spec, &edition), &roster, here, &mut self.placement);
                let number = self.worker_pool.on_hired(ours, node, edition.number);
                let Edition { number: edition, title, plan, .. } = edition;
                let (service, has_caller) = (info.reference(), spec.is_tied);
                let is_on_trial = self.worker_pool.is_on_trial(edition);
                let worker = WorkerSpec { plan, service, number, edition, is_on_trial, has_caller };
                let launch = Launch::offered(WORKER_KIND, title, encode(&worker));
                self.open(cx, ours);
                self.spawn(cx, vec![theirs, errors_in, listener, errors_out], launch, node);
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
                if let Some(node) = self.followers.on_ended(socket) {
                    self.placement.avoid(node);
                }
                info.log(self.worker_pool.on_gone(socket, &mut self.placement));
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
            // One of the two has yet to hear from the register, which ends it.
            ToLeader::Controller(report) if report.desired.id != info.definition.desired.id => {}
            ToLeader::Controller(report) => {
                self.unwelcoming.remove(&report.node);
                if let (true, Some(news)) = (
                    self.followers.on_report(socket, &info.definition.spec, report),
                    self.announced.clone(),
                ) {
                    self.send(cx, socket, &ToFollower::Leading(news));
                }
                return true;
            }
            ToLeader::Unwelcome => self.unwelcoming.extend(self.followers.node_of(socket)),
            ToLeader::Deposed => self.is_deposed = true,
            // Without a leader it asks the register which of the two has the name.
            ToLeader::Worker(report) if report.service != info.definition.desired.id => {
                self.channels.remove(&socket).into_iter().for_each(|it| it.close(cx));
            }
            ToLeader::Worker(report) => {
                if !self.worker_pool.has(socket) {
                    self.unsettle();
                }
                info.log(self.worker_pool.on_report(socket, report, &mut self.placement));
            }
            ToLeader::Output { bytes, .. }
                if !self.worker_pool.has(socket) || bytes.len() > CHUNK_BYTES => {}
            ToLeader::Output { worker, offset, bytes } => {
                self.worker_pool.on_output(socket, &bytes);
                info.log(Some(LogLine::Output { worker, offset, bytes }))
            }
            ToLeader::Loss(how) => info.log(self.worker_pool.on_loss(socket, &how)),
            ToLeader::Stayed(why) => info.log(self.worker_pool.on_stayed(socket, &why)),
            ToLeader::Finished => {
                info.log(self.worker_pool.on_ended(socket, End::Finished, &mut self.placement))
            }
            ToLeader::Ended(how) => {
                info.log(self.worker_pool.on_ended(socket, End::Failed(how), &mut self.placement))
            }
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
        self.channels.entry(socket).and_modify(|channel| channel.supersede(message));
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
