//! Many cores, their drivers, a network and an arbiter, all on one seeded clock.
//!
//! The world does nothing of its own accord. Whoever owns it makes calls, asks for moves, injects
//! faults and steps it; it checks the rules at every step and records a history.

mod admitting;
mod arbiter;
mod duty;
pub(crate) mod env;
mod faults;
mod host;
mod loans;
mod meshing;
mod naming;
pub(crate) mod network;
mod processes;
mod recording;
mod rules;
mod setup;
mod trace;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::{
    Account, Call, CallError, CallId, Frame, InboxId, Input, Marks, MoveOutcome, MoveStep, Node,
    ProcessId, Quota, Reply, Request, Usage,
};
use fastrand::Rng;

use self::arbiter::Arbiter;
use self::env::{Env, Event, HostId, Life};
pub use self::env::{Impairment, Machine, Traffic};
pub use self::faults::{Fault, FaultId};
pub use self::host::Counts;
use self::host::Host;
pub use self::network::Frames;
use self::network::Network;
pub(crate) use self::network::Treatment;
pub(crate) use self::processes::Process;
pub use self::processes::Stage;
use self::processes::{MoveRequest, Processes};
use self::recording::Recording;
pub use self::recording::Tally;
use self::rules::Rules;
pub use self::setup::{Conditions, Setup};
pub use self::trace::Trace;
pub(crate) use self::trace::without_payloads;
use crate::failure::{Checked, ensure};
use crate::time::Micros;

pub struct World {
    env: Env,
    setup: Setup,
    network: Network<Frame>,
    arbiter: Arbiter,
    hosts: Vec<Host>,
    /// The latest host on each machine.
    tenants: Vec<HostId>,
    /// Some write has carried a descriptor.
    has_passed_ends: bool,
    processes: Processes,
    /// Every fault so far, and whether it is still in force.
    faults: Vec<(Fault, bool)>,
    last_healing: Micros,
    rules: Rules,
    recording: Recording,
    trace: Trace,
    notices: VecDeque<Notice>,
    /// Every frame that has arrived since a script asked for them, with its sender and receiver.
    tape: Option<Vec<(Machine, Machine, Frame)>>,
    /// Numbers calls and requests to move.
    serial: u64,
    steps: u64,
}

/// Something that the world's owner may want to act on.
#[derive(Clone, Debug, PartialEq)]
pub enum Notice {
    Completed {
        process: ProcessId,
        call: Call,
        result: Result<Reply, CallError>,
    },
    /// The process runs again, after a move or an attempt at one.
    Running(ProcessId),
    MoveStep {
        process: ProcessId,
        step: MoveStep,
        source: Machine,
        target: Machine,
    },
    MoveEnded {
        process: ProcessId,
        tag: u64,
        outcome: MoveOutcome,
    },
    /// A core has handled a frame.
    Delivered {
        kind: &'static str,
        from: Machine,
        to: Machine,
    },
    /// A core has asked the arbiter for a verdict.
    Proposed(Machine),
    /// A core has taken a role, has left one, or has offered one to another.
    Placed(Machine, driftline_core::Placement),
}

impl World {
    pub fn new(setup: Setup, trace: Trace) -> Self {
        let machines = setup.zones.len();
        let mut env = Env::new(Rng::with_seed(setup.seed), setup.conditions.clone(), machines);
        let mut world = Self {
            arbiter: Arbiter::new(&mut env, setup.zones.clone()),
            env,
            network: Network::new(setup.limits.give_up),
            hosts: Vec::new(),
            tenants: vec![0; machines],
            has_passed_ends: false,
            processes: Processes::default(),
            faults: Vec::new(),
            last_healing: 0,
            rules: Rules::new(&setup),
            recording: Recording::new(&setup),
            trace,
            notices: VecDeque::new(),
            tape: None,
            serial: 0,
            steps: 0,
            setup,
        };
        world.boot(0..machines);
        world
    }

    pub fn now(&self) -> Micros {
        self.env.now
    }

    /// How many inputs the cores have been given.
    pub fn steps(&self) -> u64 {
        self.steps
    }

    pub fn machines(&self) -> usize {
        self.tenants.len()
    }

    /// Lets the next thing happen. If nothing does until `limit`, goes there and returns false.
    pub fn step(&mut self, limit: Micros) -> Checked<bool> {
        let Some((at, event)) = self.env.agenda.pop_until(limit) else {
            self.env.now = self.env.now.max(limit);
            return Ok(false);
        };
        self.env.now = at;

        let told = match event {
            Event::Network(step) => {
                let host = self.network.step(&mut self.env, step);
                return host.map_or(Ok(()), |host| self.deliver(host)).map(|()| true);
            }
            Event::Schedule(host) => {
                self.schedule(host);
                None
            }
            Event::Query { from, id, awaited, query } => {
                self.arbiter.receive(&mut self.env, from, (id, awaited), *query);
                None
            }
            Event::ArbiterRound => {
                self.arbiter.round(&mut self.env);
                None
            }
            Event::Boot(machine) => {
                self.restart(machine);
                None
            }
            Event::Tick(host) => return self.tick(host).map(|()| true),
            Event::Input(host, _) | Event::Saved(host, _)
                if self.env.hosts[host].life != Life::Up =>
            {
                self.hosts[host].backlog.push(event);
                None
            }
            Event::Input(host, input) => Some((host, *input)),
            Event::Saved(host, id) => Some((host, self.save(host, id)?)),
        };
        told.map_or(Ok(()), |(host, input)| self.feed(host, input))?;
        Ok(true)
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    /// The core on this machine, even if it is dead.
    pub fn node(&self, machine: Machine) -> &Node {
        &self.hosts[self.tenants[machine]].core
    }

    /// Whether the machine has a node that is neither dead nor paused.
    pub fn is_up(&self, machine: Machine) -> bool {
        self.env.hosts[self.tenants[machine]].life == Life::Up
    }

    pub fn is_alive(&self, machine: Machine) -> bool {
        self.env.is_alive(self.tenants[machine])
    }

    /// The sum over every core that has run.
    pub fn marks(&self) -> Marks {
        let mut marks = Marks::default();
        self.hosts.iter().for_each(|host| marks.add(host.core.marks()));
        marks
    }

    /// For each core that has run.
    pub fn counts(&self) -> Vec<Counts> {
        self.hosts.iter().map(|host| host.counts).collect()
    }

    /// With this many nodes, their effects and the history are still checked, but not their state.
    fn is_crowd(&self) -> bool {
        self.machines() > rules::HOSTS_MAX
    }

    pub fn start_process(&mut self, machine: Machine) -> ProcessId {
        // There is no quota unless one is set, but every run checks that the books balance.
        self.start_process_of(Account(machine as u32 % 3), machine)
    }

    pub fn usage(&self, machine: Machine) -> Usage {
        self.hosts[self.tenants[machine]].core.usage()
    }

    /// Holds only until the machine restarts.
    pub fn set_quota(&mut self, machine: Machine, quota: Quota) {
        let host = self.tenants[machine];
        self.hosts[host].core.set_quota(quota);
    }

    pub fn start_process_of(&mut self, account: Account, machine: Machine) -> ProcessId {
        assert!(self.is_up(machine), "machine {machine} is not up");
        let host = self.tenants[machine];
        let id = self.hosts[host].core.start_process(account);
        self.processes.start(id, host, Vec::new());
        id
    }

    pub fn stage(&self, process: ProcessId) -> Stage {
        self.process(process).stage
    }

    /// Where the process runs, or last ran.
    pub fn machine_of(&self, process: ProcessId) -> Machine {
        self.env.hosts[self.process(process).host].machine
    }

    /// Whether the process may make a call now.
    pub fn can_act(&self, process: ProcessId) -> bool {
        let (awake, process) = (self.can_be_asked(process), self.process(process));
        awake && matches!(process.stage, Stage::Running | Stage::Saving(_)) && !process.is_exiting()
    }

    /// Whether the node where the process last ran is up.
    pub fn can_be_asked(&self, process: ProcessId) -> bool {
        self.env.hosts[self.process(process).host].life == Life::Up
    }

    /// Bytes for one write, which are like no others. Writes must hold such bytes.
    pub fn payload(&mut self, len: usize) -> Bytes {
        self.recording.payload(len)
    }

    pub fn call(
        &mut self,
        process: ProcessId,
        request: Request,
        timeout: Option<Micros>,
    ) -> Checked<CallId> {
        assert!(self.can_act(process), "{process} cannot act");
        self.serial += 1;
        self.has_passed_ends |= matches!(&request, Request::Write { pass, .. } if !pass.is_empty());
        let id = CallId(self.serial);
        let call = Call { id, request, timeout: timeout.map(Duration::from_micros) };
        let caller = self.processes.get(process)?;
        caller.call(&call);
        let host = caller.host;
        self.rules.called(&call.request);
        self.recording.call(&self.env, host, process, &call);
        self.request(host, Input::Call { process, call })?;
        Ok(id)
    }

    pub fn cancel(&mut self, process: ProcessId, call: CallId) -> Checked {
        assert!(self.can_be_asked(process), "the node of {process} is not up");
        let host = self.process(process).host;
        self.recording.cancel(&self.env, host, process, call);
        self.feed(host, Input::Cancel { process, call })
    }

    pub fn record_untaken(
        &mut self,
        process: ProcessId,
        account: Account,
        before: u64,
        after: u64,
    ) {
        let host = self.process(process).host;
        self.hosts[host].core.record_untaken(account, before, after);
    }

    pub fn note_thread(&mut self, process: ProcessId, thread: u32) -> Checked {
        self.feed(self.process(process).host, Input::Thread { process, thread })
    }

    pub fn note_closing(
        &mut self,
        process: ProcessId,
        descriptor: driftline_core::Descriptor,
    ) -> Checked {
        self.feed(self.process(process).host, Input::Closing { process, descriptor })
    }

    /// See `Conditions::overlaps`.
    pub fn set_overlaps(&mut self, overlaps: &'static [driftline_core::Overlap]) {
        self.env.conditions.overlaps = overlaps;
    }

    /// Asks the node where the process last ran, which must be up, to move it. Returns the tag.
    pub fn ask_move(&mut self, process: ProcessId, to: Machine) -> Checked<u64> {
        let (source, target) = (self.process(process).host, self.tenants[to]);
        assert!(self.can_be_asked(process), "the node of {process} is not up");
        self.serial += 1;
        let tag = self.serial;
        self.processes.requests.insert(tag, MoveRequest { process, source, target, begun: None });
        self.recording.move_asked(&self.env, source, process, tag, to);
        let overlaps = self.env.conditions.overlaps;
        let overlap = overlaps[tag as usize % overlaps.len()];
        self.request(
            source,
            Input::Move {
                process,
                target: self.env.hosts[target].id,
                tag,
                overlap,
                passes_cordon: false,
            },
        )?;
        Ok(tag)
    }

    pub(crate) fn process(&self, id: ProcessId) -> &Process {
        &self.processes.all[&id]
    }

    /// Those that have neither exited nor been lost.
    pub(crate) fn living(&self) -> impl Iterator<Item = (ProcessId, &Process)> {
        let all = self.processes.all.iter().map(|(&id, process)| (id, process));
        all.filter(|(_, process)| !process.is_gone())
    }

    /// The processes that a living node has been asked to move, and has not answered for.
    pub(crate) fn moving(&self) -> impl Iterator<Item = ProcessId> {
        let requests = self.processes.requests.values();
        requests.filter(|request| self.env.is_alive(request.source)).map(|request| request.process)
    }

    /// Every FIFO and datagram socket on a living node.
    pub(crate) fn named_inboxes(&self) -> Vec<(InboxId, String)> {
        let living = (0..self.machines()).filter(|&machine| self.is_alive(machine));
        let inboxes = living.flat_map(|machine| self.node(machine).inboxes());
        inboxes.filter_map(|inbox| Some((inbox.id, inbox.name?))).collect()
    }

    pub(crate) fn has_queued(&self, inbox: InboxId) -> bool {
        let living = (0..self.machines()).filter(|&machine| self.is_alive(machine));
        let mut held = living.flat_map(|machine| self.node(machine).inboxes());
        held.any(|it| it.id == inbox && it.queued_bytes > 0)
    }

    pub(crate) fn has_grant_of(&self, inboxes: &std::collections::BTreeSet<InboxId>) -> bool {
        let living = (0..self.machines()).filter(|&machine| self.is_alive(machine));
        let mut copies = living.flat_map(|machine| self.node(machine).copies());
        copies.any(|it| it.place == driftline_core::Place::Grant && inboxes.contains(&it.inbox))
    }

    /// Whether one of the machines has a copy of the inbox, or that waits for more copies than the `others` can keep.
    pub(crate) fn needs_copy_on(
        &self,
        inbox: InboxId,
        machines: &[Machine],
        others: usize,
    ) -> bool {
        let living = (0..self.machines()).filter(|&it| !machines.is_empty() && self.is_alive(it));
        let held = living.flat_map(|machine| self.node(machine).inboxes());
        held.filter(|it| it.id == inbox).any(|it| {
            it.blocked == Some(driftline_core::Blockage::NoSecondCopy)
                && 1 + it.mirrors.len() >= others
                || machines.iter().any(|&machine| it.mirrors.contains(&self.node(machine).id()))
        })
    }

    /// See `Rules::lone_writes`. Copies on the `gone` machines do not count.
    pub(crate) fn lone_writes(&self, gone: &[Machine]) -> Vec<(driftline_history::RecordId, bool)> {
        self.rules.lone_writes(&self.env, |host| !gone.contains(&self.env.hosts[host].machine))
    }

    /// The history then excuses waits and refusals from now on, and no loss.
    pub(crate) fn declare_overload(&mut self) {
        self.recording.overload(self.env.now);
    }

    pub(crate) fn delay_arbiter(&mut self, delay: Micros) {
        self.arbiter.delay = delay;
    }

    pub(crate) fn has_had_faults(&self) -> bool {
        !self.faults.is_empty()
    }

    pub(crate) fn report_overrun(&mut self, machine: Machine) {
        self.network.report_overrun(&mut self.env, self.tenants[machine]);
    }

    pub(crate) fn filter(&mut self, frames: Frames, treatment: Treatment) {
        self.network.filter(frames, treatment);
        self.recording.tampered(self.env.now, frames);
        self.rules.tampered();
    }

    pub(crate) fn unfilter(&mut self, gone: impl Fn(&Frames) -> bool) {
        self.recording.untampered(self.env.now, &gone);
        self.network.unfilter(&mut self.env, gone);
    }

    pub(crate) fn start_taping(&mut self) {
        self.tape = Some(Vec::new());
    }

    pub(crate) fn replay(&mut self, frames: Frames) -> Checked {
        let mut taped = self.tape.iter().flatten();
        let found = taped.find(|(from, to, frame)| frames.matches(frame.kind(), *from, *to));
        let (from, to, frame) = found.expect("no such frame was taped").clone();
        self.feed(self.tenants[to], Input::Frame { from: self.node(from).id(), frame })
    }

    pub(crate) fn holds(&self, frames: Frames) -> bool {
        self.network.holds(&self.env, frames)
    }

    pub(crate) fn note(&mut self, text: std::fmt::Arguments<'_>) {
        self.trace.line(self.env.now, None, text);
    }

    /// Traces all that the living nodes have.
    pub(crate) fn note_state(&mut self) {
        for (host, driver) in
            self.hosts.iter().enumerate().filter(|&(host, _)| self.env.is_alive(host))
        {
            let (now, node) = (self.env.now, Some(self.env.hosts[host].id));
            for inbox in driver.core.inboxes() {
                self.trace.line(now, node, format_args!("has {inbox:?}"));
            }
            for reference in driver.core.references() {
                self.trace.line(now, node, format_args!("has {reference:?}"));
            }
        }
    }

    /// Checks that nothing at all is left, on any living node or in the arbiter.
    pub(crate) fn check_freed(&self) -> Checked {
        let living = (0..self.hosts.len()).filter(|&host| self.env.is_alive(host));
        let usages = living.map(|host| (self.hosts[host].core.id(), self.hosts[host].core.usage()));
        let left: Vec<_> = usages.filter(|(_, usage)| *usage != Usage::default()).collect();
        ensure!(left.is_empty(), "freed", "nodes still have {left:?}");
        let name = self.arbiter.names().next();
        ensure!(name.is_none(), "freed", "the arbiter still keeps the name {name:?}");
        Ok(())
    }

    /// Checks what must hold once the world has been whole and quiet for a while.
    pub(crate) fn check_settled(&self) -> Checked {
        let moving = self.moving().next();
        ensure!(moving.is_none(), "progress", "the move of {moving:?} never ended");
        let frozen = self.living().find(|(_, process)| process.stage != Stage::Running);
        ensure!(frozen.is_none(), "progress", "{:?} is still frozen", frozen.map(|(id, _)| id));
        for (inbox, name) in self.named_inboxes() {
            ensure!(
                self.arbiter.names().any(|kept| *kept == name),
                "progress",
                "{inbox} never got its name `{name}` back"
            );
        }
        self.rules.check_settled(&self.env, &self.hosts)
    }

    /// Holds the history against the promises.
    pub(crate) fn check_history(&mut self) -> Checked {
        let checked = self.recording.check(self.env.now, true);
        if checked.is_err() || !self.tally().known.is_empty() {
            for event in self.recording.events() {
                self.trace.line(self.env.now, None, format_args!("history: {event}"));
            }
        }
        checked
    }

    /// Empty until the history has been checked.
    pub fn tally(&self) -> &Tally {
        &self.recording.tally
    }

    /// The same, for a run whose streams are still open.
    pub(crate) fn check_history_so_far(&mut self) -> Checked {
        self.recording.check(self.env.now, false)
    }
}
