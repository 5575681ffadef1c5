//! Runs a workload on a cluster: one thread, one event loop, and no call that waits for a node.
//!
//! Sources draw their own arrivals, so only launches, moves and probes pass through here. The loop
//! hands what the nodes say to the `Population`, the `Mover`, the `Doors` and the `Post`, which share
//! a `Rig`. A node counts as killed from when its connection ends, whoever ended it.

mod casting;
mod control;
mod doors;
mod drain;
mod hearing;
mod marks;
mod mover;
mod picker;
mod population;
mod post;
mod rig;
mod vitals;
mod world;

use std::collections::BTreeMap;

use driftline_core::ProcessId;
use driftline_history::{Nanos, Node, Records, What};
use driftline_node::control::Request;
use rustc_hash::FxHashMap;

pub use drain::{Drained, HUNG_AFTER};
pub use marks::Counts;

use self::casting::Casting;
use self::control::{Asked, Control};
use self::doors::Doors;
use self::hearing::Unmatched;
use self::marks::Marks;
use self::mover::Mover;
use self::population::Population;
use self::rig::{Alarm, Rig};
use self::vitals::Vitals;
use self::world::World;
use crate::BenchError;
use crate::archive::Archive;
use crate::clients::{Clients, Order, Visit};
use crate::clock::{MILLISECOND, Poller, SECOND, Timeline, nanos, now, seconds};
use crate::faults::{Faults, Outage};
use crate::overload::Overload;
use crate::process::{Due, Real, Surge, TIMELINE_POLL};
use crate::progress::Progress;
use crate::random::Random;
use crate::site::Site;
use crate::workload::{Slot, Workload, instance_name};

/// However overloaded the nodes are, every process must have started within this.
const OPENING_MAX: Nanos = 300 * SECOND;
/// The run fails if a node takes longer to answer the harness, or to open a door.
const ANSWER_MAX: Nanos = 60 * SECOND;
/// The longest sleep, so that progress is shown and the end of the clients, or of a fault, is seen.
const NAP: Nanos = 50 * MILLISECOND;

pub struct Harness<'w> {
    site: &'w Site,
    archive: &'w Archive,
    progress: &'w Progress,
    poller: Poller,
    rig: Rig<'w>,
    population: Population,
    mover: Mover<'w>,
    doors: Doors,
    marks: Marks,
    vitals: Vitals,
    /// Why the latest launch that failed did.
    last_refusal: Option<String>,
    /// Half of what shows a real process to be running: its launcher's word, or its node's.
    unmatched: FxHashMap<ProcessId, Unmatched>,
}

/// What the harness saw that the history does not hold.
#[derive(Debug, Default)]
pub struct Ledger {
    pub streams_open: u64,
    pub began: Nanos,
    /// How long it took to open every group.
    pub opening: Nanos,
    /// By node, in the opening.
    pub last_starts: BTreeMap<u32, Nanos>,
    /// When each was due.
    pub skipped_moves: Vec<Nanos>,
    pub abandoned: Vec<(Slot, Due)>,
    pub visits: Vec<Visit>,
    /// By node.
    pub counts: Vec<Counts>,
    pub faults_injected: u64,
    pub faults_skipped: u64,
    pub outages: Vec<Outage>,
    pub losses: Vec<Loss>,
    /// In the order in which they were found, the opening's included.
    pub overloads: Vec<Overload>,
    pub budget_share_peak: f64,
    pub drain: Drained,
    pub violations: Vec<Violation>,
}

/// The harness heard `at` this time that `node` had given `peer` up.
#[derive(Clone, Copy, Debug)]
pub struct Loss {
    pub at: Nanos,
    pub node: u32,
    /// `None` for a run that has left the roster, and whose name is forgotten.
    pub peer: Option<u32>,
}

/// A broken promise that the history does not show.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Its number, or 0 for what breaks no one promise, such as a node that died by itself.
    pub promise: u8,
    pub evidence: String,
}

impl Ledger {
    pub fn violate(&mut self, promise: u8, evidence: String) {
        self.violations.push(Violation { promise, evidence });
    }
}

impl<'w> Harness<'w> {
    pub fn new(
        workload: &'w Workload,
        seed: u64,
        site: &'w Site,
        archive: &'w Archive,
        progress: &'w Progress,
    ) -> Result<Self, BenchError> {
        let (mut random, records) = (Random::new(seed), Records::new(seed));
        let world = World::new(workload);
        let casting = Casting::new(workload, (random.fork(), records), site.cluster(), archive)?;
        let population = Population::new(workload, casting, random.fork());
        let mover = Mover::new(workload, &mut random);
        let doors = Doors::new(&world, random.fork());
        let clients = Clients::start(workload, records, random.fork(), archive.record_outside()?)?;
        let fault_history = archive.record_outside()?;
        let rig = Rig {
            world,
            control: Control::new(workload.nodes),
            post: Default::default(),
            agenda: Default::default(),
            clients,
            faults: Faults::new(workload, site.clone(), fault_history, random.fork()),
            history: archive.record_outside()?,
            ledger: Ledger::default(),
            timeline: None,
            draining: false,
        };
        let (poller, marks) = (Poller::new()?, Marks::new(workload.nodes));
        let vitals = Vitals::new(workload.nodes, archive.record_outside()?);
        Ok(Self {
            site,
            archive,
            progress,
            poller,
            rig,
            population,
            mover,
            doors,
            marks,
            vitals,
            last_refusal: None,
            unmatched: FxHashMap::default(),
        })
    }

    /// Opens every group, and sets the time at which the load begins.
    pub fn open(&mut self) -> Result<Timeline, BenchError> {
        let (workload, began) = (self.rig.world.workload, now());
        (0..workload.nodes).try_for_each(|node| self.node_started(node))?;
        self.open_until(|it| (0..workload.nodes).all(|node| it.rig.world.node_id(node).is_some()))?;
        self.population.open(&mut self.rig);
        if !self.turn_until(began + OPENING_MAX, |it| it.population.is_complete())? {
            // The load begins all the same, so that the run ends and its history is judged.
            let evidence = self.describe_unopened();
            self.rig.ledger.violate(20, evidence);
        }
        self.doors.repair(&mut self.rig, self.site);
        self.open_until(|it| it.doors.are_open())?;
        (self.rig.ledger.began, self.rig.ledger.opening) = (began, now() - began);
        // Every source must have been told before its first arrival is due.
        let real = self.site.cluster().filter(|_| workload.has_real_processes());
        let notice = 100 * MILLISECOND + if real.is_some() { 4 * TIMELINE_POLL } else { 0 };
        let start = now() + notice + 3_000 * self.rig.world.running_count() as Nanos;
        let zero = start + nanos(workload.warmup_s);
        let timeline = Timeline { start, zero, end: zero + nanos(workload.duration_s) };
        self.rig.timeline = Some(timeline);
        if let Some(cluster) = real {
            Real::announce(cluster.dir(), timeline, Surge::of(workload, timeline))?;
        }
        Ok(timeline)
    }

    /// Runs the warm-up, the measured time and the drain, to which `drain_limit` may set a bound.
    pub fn run(
        mut self,
        timeline: Timeline,
        drain_limit: Option<Nanos>,
    ) -> Result<Ledger, BenchError> {
        self.progress.announce(format!("warming up for {} s", self.rig.world.workload.warmup_s));
        self.population.begin(&mut self.rig, timeline.start);
        self.mover.begin(&mut self.rig);
        self.rig.faults.begin(timeline.zero);
        self.rig
            .clients
            .order(Order::Begin(timeline, Surge::of(self.rig.world.workload, timeline)));
        self.turn_until(timeline.zero, |_| false)?;
        self.progress.announce(format!("measuring for {} s", self.rig.world.workload.duration_s));
        self.rig.ledger.streams_open = self.streams_open();
        self.marks.read_all(&mut self.rig);
        self.turn_until(timeline.end, |_| false)?;
        self.marks.read_all(&mut self.rig);
        self.drain(timeline, drain_limit)?;
        self.rig.history.record(&What::Finished { drained: !self.rig.ledger.drain.cut_short });
        let visits = self.rig.clients.finish()?;
        let (faults_injected, faults_skipped) =
            (self.rig.faults.injected.into(), self.rig.faults.skipped.into());
        Ok(Ledger {
            visits,
            faults_injected,
            faults_skipped,
            outages: self.rig.faults.outages,
            counts: self.marks.totals,
            ..self.rig.ledger
        })
    }

    /// Takes a node that is ready, or ready again, into the run. It is used once it has answered.
    fn node_started(&mut self, node: u32) -> Result<(), BenchError> {
        // Its last run's final words come first.
        self.hear(node)?;
        let control = &mut self.rig.control;
        control.connect(node, self.site, &self.poller)?;
        control.ask(node, Asked::Subscription, Request::Subscribe);
        control.ask(
            node,
            Asked::History,
            Request::Launch(self.archive.assign(Node(node))?.launch()),
        );
        control.ask(node, Asked::Identity, Request::Info);
        Ok(())
    }

    fn describe(&self, member: world::MemberId) -> String {
        let world::Member { process, position, node, .. } = self.rig.world[member];
        let name = instance_name(self.rig.world.workload, self.rig.world.slot(member));
        let process = process.map(driftline_transcript::process);
        let process = process.map_or("never started".to_owned(), |process| format!("{process:?}"));
        format!("process {position} of {name} ({process}, on n{node})")
    }

    fn streams_open(&self) -> u64 {
        let world = &self.rig.world;
        let open = world.slots().filter(|&slot| world.current(slot).is_some());
        open.map(|slot| u64::from(self.rig.group(slot).shape().streams())).sum()
    }

    fn describe_unopened(&self) -> String {
        let (count, limit_s) = (self.population.launching().count(), seconds(OPENING_MAX));
        let example = self.population.launching().next().map(|member| self.describe(member));
        let details = example.iter().chain(&self.last_refusal).map(|it| format!("; {it}"));
        format!(
            "{count} processes had not started after {limit_s} s{}",
            details.collect::<String>()
        )
    }

    fn open_until(&mut self, done: impl FnMut(&mut Self) -> bool) -> Result<(), BenchError> {
        let answered = self.turn_until(now() + ANSWER_MAX, done)?;
        let silent = || BenchError::Opening("a node did not answer for a minute".to_owned());
        answered.then_some(()).ok_or_else(silent)
    }

    /// Returns whether `done` held before `limit`.
    fn turn_until(
        &mut self,
        limit: Nanos,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Result<bool, BenchError> {
        loop {
            let time = now();
            while let Some((due, alarm)) = self.rig.agenda.take_due(time.min(limit)) {
                self.ring(due, alarm);
            }
            for node in self.rig.faults.reap()?.into_iter().chain(self.site.take_returned()?) {
                self.node_started(node)?;
            }
            self.rig.faults.fire_due(&self.rig.world);
            self.vitals.turn(&mut self.rig, self.site.take_overloads());
            let done = done(self);
            self.rig.control.flush();
            if done || time >= limit {
                return Ok(done);
            }
            self.progress.update(|| self.status(time));
            let alarms = self.rig.agenda.next_at().into_iter().chain(self.rig.faults.next_at());
            let wake = alarms.fold(limit.min(time + NAP), Nanos::min);
            for node in self.poller.wait(wake)? {
                self.hear(node as u32)?;
            }
        }
    }

    fn ring(&mut self, due: Nanos, alarm: Alarm) {
        let rig = &mut self.rig;
        match alarm {
            Alarm::ExpireInstance(instance) => self.population.replace(rig, instance, due),
            Alarm::ExpireWorker(worker) => self.population.replace_worker(rig, worker, due),
            Alarm::Repair => self.population.repair(rig),
            Alarm::Mover(alarm) => {
                let lost = self.mover.ring(rig, due, alarm);
                self.write_off(lost);
            }
        }
    }

    fn write_off(&mut self, lost: impl IntoIterator<Item = mover::WriteOff>) {
        for mover::WriteOff(member) in lost {
            self.population.gone(&mut self.rig, member);
        }
    }

    fn status(&self, time: Nanos) -> String {
        let (running, moves) = (self.rig.world.running_count(), self.mover.requests_made());
        let phase = match self.rig.timeline {
            None => return format!("opening the groups: {running} processes run"),
            Some(it) if time < it.zero => {
                format!("warming up for {:.0} s", seconds(it.zero - time))
            }
            Some(it) if time < it.end => {
                format!("{:.0} of {:.0} s", seconds(time - it.zero), seconds(it.end - it.zero))
            }
            Some(_) => "draining".to_owned(),
        };
        format!("{phase}: {running} processes, {moves} moves")
    }
}
