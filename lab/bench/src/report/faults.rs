//! What the faults struck, and how soon errors and full service followed.

use std::collections::BTreeMap;

use driftline_history::{MoveOutcome, MoveRefusal};
use serde::Serialize;

use super::Run;
use super::spread::{Samples, Spread};
use super::touched::{self, ByTouch};
use crate::clock::{MILLISECOND, Nanos, SECOND, Timeline, seconds};
use crate::faults::Outage;
use crate::harness::Loss;
use crate::workload::Slot;

/// Service is not back while anything takes this long.
const SLOW: Nanos = 500 * MILLISECOND;
/// What comes due this soon before a fault may be that fault's victim.
const FORESHADOW: Nanos = 2 * SECOND;
/// A shorter calm could not show a recovery that took longer than the promised five seconds.
const CALM_MIN: Nanos = 6 * SECOND;
const LOSSES_NAMED: u64 = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Faults {
    pub injected: u64,
    /// Firings with nothing eligible.
    pub skipped: u64,
    pub hit_a_move: u64,
    pub kills: KillsInMoves,
    pub error_delay: Spread,
    pub given_up: GivenUp,
    /// For each calm: from the start of the healing until the last trouble.
    pub recovery: Spread,
    /// `None` if there was no fault.
    #[serde(flatten)]
    pub by_touch: Option<ByTouch>,
}

/// How often one node gave another up, in the whole run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct GivenUp {
    pub all: u64,
    /// No fault had come between the two.
    pub living: u64,
    /// Every fault between them had been over for longer than service may take to come back.
    pub after_healing: u64,
    /// The first few of those two kinds.
    pub first: Vec<String>,
    /// The node no longer knew the name of the run that it gave up.
    pub unnamed: u64,
}

/// A kill counts once in each, however many moves it struck.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct KillsInMoves {
    pub in_flight: Sides,
    /// Between Seal and Settled.
    pub sealed: Sides,
    pub sealed_with_bytes: Sides,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sides {
    pub sources: u64,
    pub targets: u64,
}

impl Sides {
    pub fn all(self) -> u64 {
        self.sources + self.targets
    }
}

pub(super) fn figures(run: &Run) -> Faults {
    let mut strikes: Vec<_> = run.checked.moves.iter().filter_map(|fact| fact.struck).collect();
    strikes.sort_unstable();
    strikes.dedup();
    let mut delays = Samples::default();
    run.checked.errors.iter().for_each(|error| delays.add(0, Some(error.delay)));
    Faults {
        injected: run.ledger.faults_injected,
        skipped: run.ledger.faults_skipped,
        hit_a_move: strikes.len() as u64,
        kills: kills(run),
        error_delay: delays.spread(),
        given_up: given_up(run),
        recovery: recovery(run),
        by_touch: (run.ledger.faults_injected > 0).then(|| touched::figures(run)),
    }
}

fn given_up(Run { ledger, timeline, .. }: &Run) -> GivenUp {
    let mut figures = GivenUp { all: ledger.losses.len() as u64, ..GivenUp::default() };
    for &Loss { at, node, peer } in &ledger.losses {
        let Some(peer) = peer else {
            figures.unnamed += 1;
            continue;
        };
        let parted = |it: &Outage| it.silenced.contains(&node) != it.silenced.contains(&peer);
        let begun = ledger.outages.iter().filter(|outage| outage.from <= at);
        // A peer is known only by name, and a run that was killed may be given up at any later time.
        let is_dead = |it: &Outage| it.killed && it.silenced.contains(&peer);
        let end = |it: &Outage| if is_dead(it) { at } else { it.to };
        let count = match begun.filter(|it| parted(it) || is_dead(it)).map(end).max() {
            None => &mut figures.living,
            Some(healed) if healed + CALM_MIN < at => &mut figures.after_healing,
            Some(_) => continue,
        };
        *count += 1;
        if *count <= LOSSES_NAMED {
            let time_s = seconds(at) - seconds(timeline.zero);
            figures.first.push(format!("n{node} gave n{peer} up at {time_s:.1} s"));
        }
    }
    figures
}

fn kills(run: &Run) -> KillsInMoves {
    let count = |counts: fn(bool, u64) -> bool| {
        let mut of_source = BTreeMap::new();
        for fact in &run.checked.moves {
            if let Some(crash) = fact.crash.filter(|crash| counts(crash.sealed, fact.buffered)) {
                of_source.entry((crash.node, crash.began)).or_insert(crash.node == fact.source);
            }
        }
        let sources = of_source.values().filter(|&&source| source).count() as u64;
        Sides { sources, targets: of_source.len() as u64 - sources }
    };
    KillsInMoves {
        in_flight: count(|_, _| true),
        sealed: count(|sealed, _| sealed),
        sealed_with_bytes: count(|sealed, buffered| sealed && buffered > 0),
    }
}

fn recovery(run: &Run) -> Spread {
    let troubles: Vec<_> = troubles(run).collect();
    let mut samples = Samples::default();
    for (healed, until) in calms(run) {
        let ends = troubles.iter().filter(|(due, _)| *due < until).map(|&(_, end)| end);
        samples.add(healed, ends.max().or(Some(healed)));
    }
    samples.spread()
}

/// The long spans that begin with a healing, and in which no fault is in force or about to be.
fn calms(run: &Run) -> impl Iterator<Item = (Nanos, Nanos)> {
    let outages = &run.ledger.outages;
    let calm = |healed: Nanos| {
        // Links that are slow throughout the measured time are the run's setting.
        let Timeline { zero, end, .. } = run.timeline;
        let is_setting = |it: &Outage| it.silenced.is_empty() && it.from <= zero && end <= it.to;
        let later = outages.iter().filter(|outage| outage.to > healed && !is_setting(outage));
        let next = later.map(|outage| outage.from.saturating_sub(FORESHADOW));
        (healed, next.fold(run.timeline.end, Nanos::min))
    };
    let calms = outages.iter().map(move |outage| calm(outage.to));
    calms.filter(|&(healed, until)| healed + CALM_MIN <= until)
}

/// Each write, move and connection that failed or was slow: when it was due, and when it was done.
/// One that failed counts as done when it was due.
fn troubles(run: &Run) -> impl Iterator<Item = (Nanos, Nanos)> {
    let Run { workload, ledger, checked, .. } = run;
    let flows_freely = |slot: Slot| !workload.groups[slot.group].is_back_pressured();
    let writes = checked
        .writes
        .iter()
        .filter(move |write| Slot::of_label(write.label, workload).is_some_and(flows_freely))
        .map(|write| (write.due, write.read));
    let abandoned = ledger.abandoned.iter().map(|(_, due)| (due.at, None));
    let exited = MoveOutcome::Refused(MoveRefusal::NoSuchProcess);
    let moves = checked
        .moves
        .iter()
        .filter(move |fact| !fact.exited || fact.ended.is_none_or(|(_, outcome)| outcome != exited))
        .map(|fact| (fact.due, fact.running));
    let visits = ledger.visits.iter().map(|it| (it.due, it.first_reply.filter(|_| it.served)));
    writes.chain(abandoned).chain(moves).chain(visits).filter_map(|(due, done)| match done {
        Some(done) => (done >= due + SLOW).then_some((due, done)),
        None => Some((due, due)),
    })
}
