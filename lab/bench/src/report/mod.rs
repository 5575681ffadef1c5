//! What a run showed. The names here are the JSON's, which scripts depend on; `docs/bench.md` says
//! what each means. Only what was due in the measured time counts.

mod curves;
mod faults;
mod groups;
mod html;
mod machines;
mod overload;
mod phases;
pub mod plot;
pub(crate) mod slowest;
mod spread;
mod surge;
mod text;
mod touched;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use driftline_history::{MoveOutcome, MoveRefusal, Nanos, WriteFact};
use serde::{Deserialize, Serialize};

pub use crate::trend::Sample;
pub use curves::{Curves, FaultSpan, Moment, Tail};
pub use faults::{Faults, GivenUp, KillsInMoves, Sides};
pub use groups::{GroupFigures, Half, Halves, Writes};
pub use machines::{Machine, Machines, SilentMachine};
pub use overload::Overload;
pub use phases::{Phase, Phases};
use spread::Samples;
pub use spread::Spread;
pub use surge::Surge;
pub use touched::{ByTouch, Survivors, Untouched};

use crate::clock::{Timeline, now, seconds};
use crate::harness::Ledger;
use crate::machines::Survey;
use crate::meter::{Packets, Readings, Usage};
use crate::workload::{Slot, Workload};

const EVIDENCE_MAX: usize = 20;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub violations: u64,
    /// By the promise's number. Under 0 is what breaks no one promise, such as a node's crash.
    pub violations_by_promise: BTreeMap<u8, u64>,
    /// By the letter of the limit that excused it.
    pub excused_by_limit: BTreeMap<char, u64>,
    /// How many of the violations match each known failure. They count like any other.
    pub violations_by_known_failure: BTreeMap<&'static str, u64>,
    /// Where a run that broke a promise has left its history and its nodes' logs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kept: Option<PathBuf>,
    /// The first few violations.
    pub evidence: Vec<String>,
    /// What looks like a violation, but records that were lost with a machine's power could explain.
    pub doubts: u64,
    /// The first few of those.
    pub doubted: Vec<String>,
    pub seed: u64,
    pub duration_s: f64,
    pub nodes: u32,
    pub streams_open: u64,
    pub opening_s: f64,
    /// From when the load stopped until the run ended, and from then until this report was made.
    pub draining_s: f64,
    pub reporting_s: f64,
    pub phases: Phases,
    /// The groups whose waits are in no total, since they are bulk, slow or stalling.
    pub left_out: Vec<String>,
    pub writes: Writes,
    pub moves: Moves,
    pub location: Location,
    pub connections: Connections,
    pub faults: Faults,
    pub overload: Overload,
    pub cost: Cost,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub machines: Option<Machines>,
    pub groups: BTreeMap<String, GroupFigures>,
    /// Empty unless the workload has faults.
    pub trend: Vec<Sample>,
    pub curves: Curves,
}

#[derive(Clone, Debug, Serialize)]
pub struct Moves {
    pub requested: u64,
    pub completed: u64,
    pub refused: u64,
    pub lost: u64,
    pub skipped: u64,
    pub due_to_running: Spread,
    pub frozen: Spread,
    /// The part of `due_to_running` that was spent in the harness, or behind the process's last move.
    pub due_to_requested: Spread,
}

#[derive(Clone, Debug, Serialize)]
pub struct Location {
    pub redirects_per_write_p999: u32,
    pub redirects_per_write_max: u32,
    pub directory_lookups: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Connections {
    pub offered: u64,
    pub served: u64,
    pub failed: u64,
    pub first_reply: Spread,
    pub busiest_node_share: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Cost {
    #[serde(flatten)]
    pub cluster: Expense,
    pub harness: Expense,
    /// How many peers a node had at the end, on average.
    pub peers: f64,
    /// Absent on other machines.
    #[serde(flatten)]
    pub packets: Option<PacketRates>,
}

/// Sent by everything in the run's network namespace.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PacketRates {
    pub datagrams_s: u64,
    pub tcp_segments_s: u64,
}

impl PacketRates {
    fn between(first: &Packets, last: &Packets) -> Self {
        let rate = |count: u64| (count as f64 / seconds(last.at - first.at).max(1e-3)) as u64;
        Self {
            datagrams_s: rate(last.datagrams - first.datagrams),
            tcp_segments_s: rate(last.tcp_segments - first.tcp_segments),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Expense {
    pub cpu_s: f64,
    pub cores: f64,
    pub memory_bytes_peak: u64,
}

/// Everything that a report is made from.
pub(crate) struct Run<'w> {
    pub workload: &'w Workload,
    pub seed: u64,
    pub timeline: Timeline,
    pub ledger: Ledger,
    pub readings: Readings,
    pub checked: driftline_history::Report,
    pub survey: Option<Survey>,
}

impl Run<'_> {
    /// The writes that were due in the measured time, in groups that nothing holds back on purpose.
    fn top_level_writes(&self) -> impl Iterator<Item = (Slot, &WriteFact)> {
        let writes = self.checked.writes.iter();
        let slotted = writes.filter_map(|it| Some((Slot::of_label(it.label, self.workload)?, it)));
        slotted.filter(|&(slot, write)| self.is_top_level(slot, write.due))
    }

    /// When each such write was due that was never made.
    fn top_level_abandoned(&self) -> impl Iterator<Item = (Slot, Nanos)> {
        let abandoned = self.ledger.abandoned.iter().map(|&(slot, due)| (slot, due.at));
        abandoned.filter(|&(slot, due)| self.is_top_level(slot, due))
    }

    fn is_top_level(&self, slot: Slot, due: Nanos) -> bool {
        self.timeline.measures(due) && !self.workload.groups[slot.group].is_back_pressured()
    }
}

impl Report {
    pub(crate) fn of(run: &Run) -> io::Result<Self> {
        let Run { workload, ledger, checked, .. } = run;
        let found = checked.violations.iter().map(ToString::to_string);
        let stalls = overload::stalls(run);
        let seen = ledger.violations.iter().chain(&stalls);
        let mut violations_by_promise = checked.by_promise.clone();
        seen.clone().for_each(|it| *violations_by_promise.entry(it.promise).or_default() += 1);
        let seen = seen.map(|it| format!("promise {}: {}", it.promise, it.evidence));
        let left_out = workload.groups.iter().filter(|group| group.is_back_pressured());
        let packets = &run.readings.packets;
        let curves = curves::of(run);
        let caveat =
            run.survey.as_ref().and_then(Survey::caveat).filter(|_| checked.violation_count > 0);
        let (writes, groups) = groups::figures(run)?;
        Ok(Self {
            violations: violations_by_promise.values().sum(),
            violations_by_promise,
            excused_by_limit: checked.excused_by_limit.clone(),
            violations_by_known_failure: checked.by_known_failure.clone(),
            kept: None,
            evidence: seen
                .take(EVIDENCE_MAX / 2)
                .chain(found)
                .take(EVIDENCE_MAX)
                .chain(caveat)
                .collect(),
            doubts: checked.doubt_count,
            doubted: checked.doubts.iter().map(ToString::to_string).collect(),
            seed: run.seed,
            duration_s: workload.duration_s,
            nodes: workload.nodes,
            streams_open: ledger.streams_open,
            opening_s: seconds(ledger.opening),
            draining_s: seconds(ledger.drain.took),
            phases: phases::of(run),
            left_out: left_out.map(|group| group.name.clone()).collect(),
            writes,
            moves: moves(run),
            location: location(run),
            connections: connections(run),
            faults: faults::figures(run),
            overload: overload::figures(run, &curves.saved_bytes_s),
            cost: Cost {
                cluster: expense(run, &run.readings.cluster),
                harness: expense(run, &run.readings.harness),
                packets: packets
                    .first()
                    .zip(packets.last())
                    .map(|(first, last)| PacketRates::between(first, last)),
                peers: ledger.counts.iter().map(|it| it.peers as f64).sum::<f64>()
                    / f64::from(workload.nodes),
            },
            machines: run.survey.as_ref().map(|it| machines::figures(it, run.timeline)),
            groups,
            trend: run.readings.trend.clone(),
            curves,
            reporting_s: seconds(now() - run.timeline.end - ledger.drain.took),
        })
    }
}

fn moves(run: &Run) -> Moves {
    let measured = |due| run.timeline.measures(due);
    let mut skipped = run.ledger.skipped_moves.iter().filter(|&&due| measured(due)).count() as u64;
    let (mut completed, mut refused, mut lost) = (0, 0, 0);
    let [mut to_running, mut frozen, mut to_requested]: [Samples; 3] = Default::default();
    for fact in run.checked.moves.iter().filter(|fact| measured(fact.due)) {
        match fact.ended.map(|(_, outcome)| outcome) {
            // It exited while the request was on its way.
            Some(MoveOutcome::Refused(MoveRefusal::NoSuchProcess)) if fact.exited => {
                skipped += 1;
                continue;
            }
            Some(MoveOutcome::Refused(_)) => refused += 1,
            _ if fact.running.is_some() => completed += 1,
            _ => lost += 1,
        }
        to_requested.add(fact.due, Some(fact.asked));
        to_running.add(fact.due, fact.running);
        if let (Some(stopped), Some(_)) = (fact.frozen, fact.running) {
            frozen.add(stopped, fact.running);
        }
    }
    Moves {
        requested: completed + refused + lost,
        completed,
        refused,
        lost,
        skipped,
        due_to_running: to_running.spread(),
        frozen: frozen.spread(),
        due_to_requested: to_requested.spread(),
    }
}

fn location(run: &Run) -> Location {
    let measured = run.checked.writes.iter().filter(|write| run.timeline.measures(write.due));
    let mut redirects: Vec<_> = measured.map(|write| write.redirects).collect();
    redirects.sort_unstable();
    Location {
        redirects_per_write_p999: spread::percentile(&redirects, 999),
        redirects_per_write_max: spread::percentile(&redirects, 1_000),
        directory_lookups: run.ledger.counts.iter().map(|node| node.directory_lookups).sum(),
    }
}

fn connections(run: &Run) -> Connections {
    let (mut offered, mut served, mut first_reply) = (0, 0, Samples::default());
    for visit in run.ledger.visits.iter().filter(|visit| run.timeline.measures(visit.due)) {
        offered += 1;
        served += u64::from(visit.served);
        first_reply.add(visit.due, visit.first_reply);
    }
    let received = || run.ledger.counts.iter().map(|node| node.desk_messages);
    let (busiest, all) = (received().max().unwrap_or(0), received().sum::<u64>());
    Connections {
        offered,
        served,
        failed: offered - served,
        first_reply: first_reply.spread(),
        busiest_node_share: busiest as f64 / all.max(1) as f64,
    }
}

fn expense(run: &Run, usage: &Usage) -> Expense {
    let cpu_s = usage.cpu.last().map_or(0.0, Duration::as_secs_f64);
    let cores = cpu_s / run.workload.duration_s;
    Expense { cpu_s, cores, memory_bytes_peak: usage.memory_bytes_peak }
}
