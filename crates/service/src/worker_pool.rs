//! The leader's count of the workers: when to start one and where, and which to retire or to move.
//!
//! A worker counts from the moment that it is asked for until its program or its socket ends, so no delay can make the
//! leader start it twice. One that was only cut off comes back as one too many, and is retired.
//!
//! A worker of an earlier edition is retired only once one of the current edition is ready in its place.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use driftline_core::{Descriptor, NodeId};
use driftline_node::Identity;
use driftline_node::users::{REASON_CHARS_MAX, visible};

use super::placement::Placement;
use super::protocol::{FINISHING_TIME, WorkerReport};
use super::trial::{Sign, Trial};
use super::{Edition, Editions, LogLine, Rejection, Spec, Step, WorkerStatus};

/// Each is a process on the leader's node until it has been placed.
const STARTING_MAX: usize = 16;
/// A server that ends by itself sooner than this has failed, unless it has finished, and its successor waits ever longer.
pub const SHORT_LIFE: Duration = Duration::from_secs(10);
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(10);
const REFUSALS_KEPT: usize = 64;
/// An update replaces the workers in so many parts, since each runs beside those that it replaces.
const BATCHES: usize = 4;

pub(super) struct WorkerPool {
    is_server: bool,
    editions: Editions,
    /// The wanted editions that the leader's copy has, and those of them that workers still run.
    known: BTreeMap<u64, Edition>,
    /// Once the leader's copy has the edition that is to be tried.
    trial: Option<Trial>,
    pub rejection: Option<Rejection>,
    /// By the leader's socket to each.
    workers: BTreeMap<Descriptor, Worker>,
    pub last_number: u64,
    has_hired_any: bool,
    failures: u32,
    failed_at: Instant,
    /// Each reason for refusing a move is told once.
    refusals: BTreeSet<String>,
}

struct Worker {
    number: u64,
    edition: u64,
    /// Where it is, or is being placed, or has been told to move.
    node: NodeId,
    /// None while it is being placed.
    report: Option<WorkerReport>,
    since: Instant,
    /// This leader has started it.
    is_hired: bool,
    is_retired: bool,
    /// The least time that this leader has given it to finish.
    limit: Option<Duration>,
    /// Since when, if it has been told to move or is moving.
    moving: Option<Instant>,
    /// When it will have run for as long as its last move took.
    rested: Instant,
    /// It has listened at some time.
    was_ready: bool,
    /// Its program has ended, and it stays only until its clients have taken their bytes.
    has_ended: bool,
    /// It has reported only after this leader had begun to start workers, so one of those may have its place.
    is_late: bool,
}

pub(super) enum End {
    /// See `ToLeader::Finished`.
    Finished,
    Failed(String),
    Lost,
}

impl WorkerPool {
    pub fn new(spec: &Spec, last_number: u64) -> Self {
        let (editions, known, trial, rejection, workers, failures, refusals) = Default::default();
        let (is_server, failed_at) = (spec.is_server, Instant::now());
        Self {
            is_server,
            editions,
            known,
            trial,
            rejection,
            workers,
            last_number,
            has_hired_any: false,
            failures,
            failed_at,
            refusals,
        }
    }

    /// `find` looks in the leader's copy. Says whether workers are to start with another edition from now on.
    pub fn set_editions(
        &mut self,
        editions: Editions,
        find: impl Fn(u64) -> Option<Edition>,
    ) -> bool {
        let before = self.current().map(|it| it.number);
        self.editions = editions;
        self.known.retain(|&number, _| {
            editions
                .wanted()
                .chain(self.workers.values().map(|it| it.edition))
                .any(|it| it == number)
        });
        let missing = Vec::from_iter(editions.wanted().filter(|it| !self.known.contains_key(it)));
        self.known.extend(missing.into_iter().filter_map(|it| Some((it, find(it)?))));
        let on_trial = editions.on_trial().filter(|it| self.known.contains_key(it));
        if self.trial.as_ref().map(|it| it.edition) != on_trial {
            self.trial = on_trial.map(Trial::new);
        }
        let is_new = self.current().map(|it| it.number) != before;
        if is_new {
            self.failures = 0;
        }
        is_new
    }

    /// That of the trial, once there is one. A service with no workers has none to protect, and must start none.
    pub fn verdict(&mut self, desired: u32) -> Option<Step> {
        let edition = self.trial.as_ref()?.edition;
        let worker = self.active().filter(|it| it.1.edition == edition).map(|it| it.1.sign()).max();
        let trial = self.trial.as_mut()?;
        trial.look(worker);
        if desired == 0 && trial.needs_a_worker() {
            trial.decide(Ok(()));
        }
        self.rejection = trial.rejection().or(self.rejection.take());
        trial.verdict()
    }

    /// Random moves a second.
    pub fn churn(&self) -> u32 {
        self.current().map_or(0, |it| it.churn)
    }

    pub fn is_on_trial(&self, edition: u64) -> bool {
        self.editions.on_trial() == Some(edition)
    }

    /// What the next worker is to run.
    pub fn next_edition(&self) -> Option<&Edition> {
        self.known.get(&self.vacant_trial().unwrap_or(self.editions.current))
    }

    pub fn has(&self, socket: Descriptor) -> bool {
        self.workers.contains_key(&socket)
    }

    pub fn has_hired(&self, socket: Descriptor) -> bool {
        self.workers.get(&socket).is_some_and(|it| it.is_hired)
    }

    pub fn is_short_of(&self, desired: u32) -> bool {
        self.up_to_date().count() < desired as usize || self.vacant_trial().is_some()
    }

    pub fn is_placing(&self) -> bool {
        self.workers.values().any(|it| it.report.is_none())
    }

    /// No worker has been started or heard of.
    pub fn is_untouched(&self) -> bool {
        self.last_number == 0
    }

    /// Returns its number.
    pub fn on_hired(&mut self, socket: Descriptor, node: NodeId, edition: u64) -> u64 {
        self.last_number += 1;
        self.has_hired_any = true;
        let worker = Worker { is_hired: true, ..Worker::new(self.last_number, edition, node) };
        self.workers.insert(socket, worker);
        self.last_number
    }

    pub fn on_report(
        &mut self,
        socket: Descriptor,
        mut report: WorkerReport,
        placement: &mut Placement,
    ) -> Option<LogLine> {
        report.status.node = visible(&report.status.node, REASON_CHARS_MAX);
        let WorkerReport { node, status, frozen, .. } = report.clone();
        self.last_number = self.last_number.max(status.number.min(u64::MAX / 2));
        let who = self.who(status.number, status.edition);
        let is_ours = self.has(socket);
        let worker = self.workers.entry(socket).or_insert_with(|| Worker {
            is_late: self.has_hired_any,
            ..Worker::new(status.number, status.edition, node)
        });
        worker.is_retired |= status.is_retiring;
        worker.was_ready |= status.is_ready;
        let old = worker.report.replace(report).map(|it| it.status);
        if status.is_moving {
            worker.moving.get_or_insert_with(Instant::now);
        } else if old.as_ref().is_some_and(|old| old.is_moving || old.moves < status.moves) {
            worker.settle();
        }
        let intended = std::mem::replace(&mut worker.node, node);
        let at = status.node;
        Some(LogLine::Info(match old {
            None if is_ours => {
                if intended != node {
                    placement.avoid(intended);
                }
                format!("{who} started on {at}")
            }
            None => format!("{who} is on {at}"),
            Some(old) if old.moves < status.moves => {
                let ms = frozen.unwrap_or_default().as_secs_f64() * 1e3;
                format!("{who} moved from {} to {at}, frozen for {ms:.1} ms", old.node)
            }
            Some(_) => return None,
        }))
    }

    pub fn on_stayed(&mut self, socket: Descriptor, why: &str) -> Option<LogLine> {
        let worker = self.workers.get_mut(&socket)?;
        worker.settle();
        let (status, why) = (worker.report.clone()?.status, visible(why, REASON_CHARS_MAX));
        let text =
            format!("{} stays on {}: {why}", self.who(status.number, status.edition), status.node);
        (self.refusals.len() < REFUSALS_KEPT && self.refusals.insert(why))
            .then_some(LogLine::Warning(text))
    }

    pub fn on_loss(&self, socket: Descriptor, how: &str) -> Option<LogLine> {
        let status = &self.workers.get(&socket)?.report.as_ref()?.status;
        let how = visible(how, REASON_CHARS_MAX);
        Some(LogLine::Error(format!(
            "{} on {}: {how}",
            self.who(status.number, status.edition),
            status.node
        )))
    }

    pub fn on_output(&mut self, socket: Descriptor, bytes: &[u8]) {
        let edition = self.workers.get(&socket).map(|it| it.edition);
        let trial = self.trial.as_mut().filter(|it| Some(it.edition) == edition);
        trial.into_iter().for_each(|it| it.on_output(bytes));
    }

    /// Its socket has ended.
    pub fn on_gone(&mut self, socket: Descriptor, placement: &mut Placement) -> Option<LogLine> {
        let line = self.on_ended(socket, End::Lost, placement);
        self.workers.remove(&socket);
        line
    }

    /// From now on it counts as retired. Only the first word of its end is news.
    pub fn on_ended(
        &mut self,
        socket: Descriptor,
        end: End,
        placement: &mut Placement,
    ) -> Option<LogLine> {
        let worker = self.workers.get_mut(&socket).filter(|it| !it.has_ended)?;
        let was_retired = worker.is_retired;
        (worker.has_ended, worker.is_retired) = (true, true);
        let worker = &self.workers[&socket];
        let who = self.who(worker.number, worker.edition);
        let trial = self.trial.as_mut().filter(|it| it.edition == worker.edition);
        let ended = match end {
            _ if was_retired => return Some(LogLine::Info(format!("{who} has retired"))),
            End::Finished if let Some(trial) = trial => {
                trial.decide(Ok(()));
                return Some(LogLine::Info(format!("{who} has passed its trial")));
            }
            End::Finished => return Some(LogLine::Info(format!("{who} has exited with status 0"))),
            End::Failed(how) => Some(visible(&how, REASON_CHARS_MAX)),
            End::Lost => None,
        };
        let at = worker.report.as_ref().map(|it| &it.status.node);
        // A client may be able to crash a program that runs for its connection. That must delay no other.
        let is_early = match self.is_server {
            true => !worker.was_ready || worker.since.elapsed() < SHORT_LIFE,
            false => !worker.is_ready(),
        };
        let has_failed = at.is_none() || (ended.is_some() && is_early);
        let text = match (at, &ended) {
            (None, _) => format!("{who} could not start; is its user at a quota of processes?"),
            (Some(at), Some(how)) => format!("{who} on {at}: {how}"),
            (Some(at), None) if worker.moving.is_some() => {
                format!("{who} was lost while it moved from node {at}")
            }
            (Some(at), None) => format!("{who} was lost on node {at}"),
        };
        match trial {
            // The loss of its node is no fault of its edition.
            Some(trial) if at.is_none() || ended.is_some() => trial.decide(Err(text.clone())),
            _ if has_failed => {
                placement.avoid(worker.node);
                (self.failures, self.failed_at) = (self.failures() + 1, Instant::now());
            }
            _ if ended.is_none() => placement.avoid(worker.node),
            _ => {}
        }
        Some(LogLine::Error(text))
    }

    /// How many more may be started now, besides `asked` that have no socket yet.
    pub fn vacancies(&self, desired: u32, asked: usize) -> usize {
        let pause = PAUSE_MAX.min(PAUSE_MIN * 2_u32.pow(self.failures.min(8)) / 2);
        let is_pausing = self.failures > 0 && self.failed_at.elapsed() < pause;
        let desired = desired as usize;
        let most = desired
            .min((desired + desired.div_ceil(BATCHES)).saturating_sub(self.outdated().count()));
        let current = match self.current() {
            Some(_) if !is_pausing => most.saturating_sub(self.up_to_date().count()),
            _ => 0,
        };
        let starting = asked + self.workers.values().filter(|it| it.report.is_none()).count();
        let lacking = (current + usize::from(self.vacant_trial().is_some())).saturating_sub(asked);
        lacking.min(STARTING_MAX.saturating_sub(starting))
    }

    /// The node with the fewest workers. The leader's own comes last among those, since a worker that
    /// is lost with it is replaced only after an election. Those with doors come just before it.
    pub fn place(
        &self,
        (spec, edition): (&Spec, &Edition),
        roster: &[Identity],
        leader: NodeId,
        placement: &mut Placement,
    ) -> NodeId {
        let counts = self.counts();
        let rank =
            |it: &Identity| (counts.get(&it.id).copied(), it.id == leader, spec.needs(&it.name));
        let allowed = || roster.iter().filter(|it| edition.nodes.allows(&it.name));
        // If all have failed lately, the fault is more likely the program's than theirs.
        let any = || Placement::new(self.last_number).choose(allowed(), rank);
        placement.choose(allowed(), rank).or_else(any).unwrap_or(leader)
    }

    /// A worker that is to be told to retire, with the time that it has.
    pub fn next_to_retire(&mut self, desired: u32) -> Option<(Descriptor, Option<Duration>)> {
        let grace = self.current().and_then(|it| it.grace);
        let grace =
            if desired == 0 { grace.into_iter().chain([FINISHING_TIME]).min() } else { grace };
        let (socket, limit) = match self.surplus(desired as usize) {
            // Nobody has asked for fewer workers, so no connection is to end for that.
            Some(socket) if self.up_to_date().any(|it| it.1.is_late) => (socket, None),
            Some(socket) => (socket, Some(FINISHING_TIME)),
            None => {
                self.workers.values_mut().for_each(|it| it.is_late = false);
                let is_unhurried = |it: &Worker| {
                    it.is_retired
                        && (self.is_outdated(it) || desired == 0)
                        && grace.is_some_and(|grace| it.limit.is_none_or(|it| grace < it))
                };
                let unhurried = || Some(*self.workers.iter().find(|it| is_unhurried(it.1))?.0);
                (self.replaced(desired as usize).or_else(unhurried)?, grace)
            }
        };
        self.workers.entry(socket).and_modify(|it| (it.is_retired, it.limit) = (true, limit));
        Some((socket, limit))
    }

    /// A worker too many: first those that were never ready, then those that were given up, then the newest on the
    /// most crowded node.
    fn surplus(&self, desired: usize) -> Option<Descriptor> {
        self.up_to_date().nth(desired)?;
        let counts = self.counts();
        let rank =
            |it: &Worker| (!it.was_ready, it.is_late, counts.get(&it.node).copied(), it.number);
        Some(*self.up_to_date().max_by_key(|it| rank(it.1))?.0)
    }

    /// An outdated worker that can be spared. Those of editions that were never adopted go first, and at once.
    fn replaced(&self, desired: usize) -> Option<Descriptor> {
        let is_useless = |it: &Worker| it.edition > self.editions.current || !it.is_ready();
        let (&socket, worker) = self.outdated().max_by_key(|it| (is_useless(it.1), it.1.number))?;
        let ready = self.up_to_date().filter(|it| it.1.is_ready()).count();
        (is_useless(worker) || ready + self.outdated().count() > desired).then_some(socket)
    }

    /// A random move. There is none if every worker is moving or has only just moved, since a program
    /// that is frozen again at once never gets anything done.
    pub fn next_move(
        &mut self,
        roster: &[Identity],
        leader: NodeId,
        placement: &mut Placement,
    ) -> Option<(Descriptor, NodeId)> {
        let now = Instant::now();
        let idle = self
            .up_to_date()
            .filter(|(_, it)| it.is_ready() && it.moving.is_none() && it.rested <= now);
        let idle: Vec<_> = idle.map(|(&socket, it)| (socket, it.node)).collect();
        let &(socket, from) = idle.get(placement.draw() as usize % idle.len().max(1))?;
        let counts = self.counts();
        let allowed = &self.current()?.nodes;
        let others = roster.iter().filter(|it| it.id != from && allowed.allows(&it.name));
        let target =
            placement.choose(others, |it| (it.id == leader, counts.get(&it.id).copied()))?;
        self.workers.get_mut(&socket)?.moving = Some(now);
        Some((socket, target))
    }

    /// It starts again from none once no worker has failed for a while.
    pub fn failures(&self) -> u32 {
        if self.failed_at.elapsed() < PAUSE_MAX + SHORT_LIFE { self.failures } else { 0 }
    }

    pub fn statuses(&self) -> Vec<WorkerStatus> {
        let status = |it: &Worker| {
            Some(WorkerStatus { is_retiring: it.is_retired, ..it.report.clone()?.status })
        };
        self.workers.values().filter_map(status).collect()
    }

    fn active(&self) -> impl Iterator<Item = (&Descriptor, &Worker)> {
        self.workers.iter().filter(|(_, it)| !it.is_retired)
    }

    fn up_to_date(&self) -> impl Iterator<Item = (&Descriptor, &Worker)> {
        self.active().filter(|it| it.1.edition == self.editions.current)
    }

    fn outdated(&self) -> impl Iterator<Item = (&Descriptor, &Worker)> {
        self.active().filter(|it| self.is_outdated(it.1))
    }

    /// One of an edition of which this leader has yet to hear is not.
    fn is_outdated(&self, worker: &Worker) -> bool {
        worker.edition <= self.editions.latest
            && self.editions.wanted().all(|it| it != worker.edition)
    }

    fn current(&self) -> Option<&Edition> {
        self.known.get(&self.editions.current)
    }

    /// The edition on trial, if a worker is to be started for that.
    fn vacant_trial(&self) -> Option<u64> {
        let edition = self.trial.as_ref().filter(|it| it.needs_a_worker())?.edition;
        self.active().all(|it| it.1.edition != edition).then_some(edition)
    }

    /// Of those that are to stay.
    fn counts(&self) -> HashMap<NodeId, usize> {
        let mut counts = HashMap::new();
        self.active()
            .filter(|it| !self.is_outdated(it.1))
            .for_each(|(_, it)| *counts.entry(it.node).or_default() += 1);
        counts
    }

    fn who(&self, number: u64, edition: u64) -> String {
        let title = self.known.get(&edition).map(|it| format!(" (`{}`)", it.title));
        format!("worker {number}{}", title.unwrap_or_default())
    }
}

impl Worker {
    fn new(number: u64, edition: u64, node: NodeId) -> Self {
        let (now, report, is_retired, moving) = (Instant::now(), None, false, None);
        Self {
            number,
            edition,
            node,
            report,
            since: now,
            is_hired: false,
            is_retired,
            limit: None,
            moving,
            rested: now,
            was_ready: false,
            has_ended: false,
            is_late: false,
        }
    }

    fn is_ready(&self) -> bool {
        self.report.as_ref().is_some_and(|it| it.status.is_ready)
    }

    fn sign(&self) -> Sign {
        match &self.report {
            Some(it) if it.is_unresponsive => Sign::Starting,
            Some(it) if it.status.is_ready => Sign::Serving,
            _ if self.was_ready => Sign::Deaf,
            _ => Sign::Starting,
        }
    }

    fn settle(&mut self) {
        if let Some(since) = self.moving.take() {
            self.rested = Instant::now() + since.elapsed();
        }
    }
}
