//! When the nodes were overloaded, how much work was done meanwhile, and how soon it was over.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::Run;
use super::spread::{Samples, Spread};
use super::surge::Surge;
use crate::clock::{MILLISECOND, Nanos, SECOND, seconds};
use crate::harness::{HUNG_AFTER, Violation};
use crate::workload::{Slot, instance_name};

/// Waits are not back to normal while any write takes this long.
pub(super) const ABNORMAL: Nanos = 100 * MILLISECOND;
/// A shorter calm could not show a recovery that took longer than five seconds.
const CALM_MIN: Nanos = 6 * SECOND;
const STANDSTILLS_NAMED: usize = 5;

#[derive(Clone, Debug, Serialize)]
pub struct Overload {
    /// How many were overloaded at some point of the measured time.
    pub nodes: usize,
    /// Of all the nodes' measured time.
    pub share: f64,
    /// From when until when any node was, in seconds from time 0, to the end of the drain.
    pub spans_s: Vec<[f64; 2]>,
    /// Over the whole seconds of the measured time.
    pub saved_bytes_s_min: u64,
    pub saved_bytes_s_max: u64,
    /// The most that any node was seen to hold, as a share of its budget.
    pub budget_share_peak: f64,
    /// For each calm under load: from the end of the overload until the last slow write was read.
    pub recovery: Spread,
    /// How long a stream delivered nothing, though a write was due and its reader was asking.
    pub standstill: Spread,
    /// The longest few of those, in words.
    pub longest_standstills: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub surge: Option<Surge>,
}

pub(super) fn figures(run: &Run, saved_bytes_s: &[u64]) -> Overload {
    let Run { timeline, ledger, workload, .. } = run;
    let (mut nodes, mut node_time) = (BTreeSet::new(), 0);
    let mut counted_until = vec![timeline.zero; workload.nodes as usize];
    for overload in &ledger.overloads {
        let (until, to) =
            (&mut counted_until[overload.node as usize], overload.to.min(timeline.end));
        if to > overload.from.max(*until) {
            nodes.insert(overload.node);
            node_time += to - overload.from.max(std::mem::replace(until, to));
        }
    }
    let (spans, since_zero) = (spans(run), |at| seconds(at) - seconds(timeline.zero));
    let measured = || saved_bytes_s.iter().copied().take(workload.duration_s as usize);
    let mut standstill = Samples::default();
    run.top_level_writes().for_each(|(_, it)| standstill.add(0, it.read.map(|_| it.standstill)));
    Overload {
        nodes: nodes.len(),
        share: seconds(node_time) / (workload.duration_s * f64::from(workload.nodes)),
        spans_s: spans.iter().map(|span| span.map(since_zero)).collect(),
        saved_bytes_s_min: measured().min().unwrap_or(0),
        saved_bytes_s_max: measured().max().unwrap_or(0),
        budget_share_peak: ledger.budget_share_peak,
        recovery: recovery(run, &spans),
        standstill: standstill.spread(),
        longest_standstills: longest_standstills(run),
        surge: Surge::of(run),
    }
}

fn longest_standstills(run: &Run) -> Vec<String> {
    let long = run.top_level_writes().filter(|(_, write)| write.standstill >= SECOND);
    let mut long = Vec::from_iter(long.map(|(slot, it)| (it.standstill, it.read, slot)));
    long.sort_unstable();
    let words = |&(span, until, slot): &(Nanos, Option<Nanos>, Slot)| {
        let until = seconds(until.unwrap_or_default() - run.timeline.zero);
        let name = instance_name(run.workload, slot);
        format!("a stream of {name} for {:.1} s, until {until:.1} s", seconds(span))
    };
    long.iter().rev().take(STANDSTILLS_NAMED).map(words).collect()
}

/// For each second from time 0 until the last write was saved. Every hop counts.
pub(super) fn saved_bytes_s(run: &Run) -> Vec<u64> {
    let mut series = vec![0; run.workload.duration_s as usize];
    for write in &run.checked.writes {
        let Some(since) = write.saved.and_then(|at| at.checked_sub(run.timeline.zero)) else {
            continue;
        };
        let second = (since / SECOND) as usize;
        series.resize(series.len().max(second + 1), 0);
        series[second] += u64::from(write.record.len);
    }
    series
}

/// After an overload the drain goes on while anything makes progress. That must not hide an instance
/// that stood still meanwhile.
pub(super) fn stalls(run: &Run) -> Vec<Violation> {
    let mut progress: BTreeMap<Slot, Vec<Nanos>> = run.ledger.drain.late_exits.clone();
    if progress.is_empty() {
        return Vec::new();
    }
    let writes = run.checked.writes.iter().map(|it| (it.label, [it.saved, it.read]));
    let moves = run.checked.moves.iter().map(|it| (it.label, [it.frozen, it.running]));
    for (label, steps) in writes.chain(moves) {
        let mut steps = steps.into_iter().flatten().filter(|&at| at > run.timeline.end).peekable();
        if steps.peek().is_some()
            && let Some(times) =
                Slot::of_label(label, run.workload).and_then(|it| progress.get_mut(&it))
        {
            times.extend(steps);
        }
    }
    let stall = |(slot, mut times): (Slot, Vec<Nanos>)| {
        times.push(run.timeline.end);
        times.sort_unstable();
        let gap = times.windows(2).find(|pair| pair[1] - pair[0] > HUNG_AFTER)?;
        let [from_s, to_s] = [gap[0], gap[1]].map(|at| seconds(at - run.timeline.end));
        let evidence = format!(
            "{} made no progress from {from_s:.1} s to {to_s:.1} s after the load stopped",
            instance_name(run.workload, slot)
        );
        Some(Violation { promise: 14, evidence })
    };
    progress.into_iter().filter_map(stall).collect()
}

/// The times, since the load began, at which any node was overloaded.
fn spans(run: &Run) -> Vec<[Nanos; 2]> {
    let under_load = run.ledger.overloads.iter().filter(|it| it.to > run.timeline.start);
    let mut spans: Vec<_> = under_load.map(|it| [it.from, it.to]).collect();
    spans.sort_unstable();
    spans.dedup_by(|later, earlier| {
        let touch = later[0] <= earlier[1];
        if touch {
            earlier[1] = earlier[1].max(later[1]);
        }
        touch
    });
    spans
}

fn recovery(run: &Run, spans: &[[Nanos; 2]]) -> Spread {
    let slow = run.top_level_writes().filter_map(|(_, write)| {
        Some((write.due, write.read?)).filter(|&(due, read)| read >= due + ABNORMAL)
    });
    let (slow, mut samples) = (slow.collect::<Vec<_>>(), Samples::default());
    let next_overloads = spans.iter().skip(1).map(|span| span[0]).chain([Nanos::MAX]);
    for (&[_, cleared], next) in spans.iter().zip(next_overloads) {
        let until = next.min(run.timeline.end);
        if cleared + CALM_MIN <= until {
            // A write that comes due just before the next overload may be that one's victim.
            let reads =
                slow.iter().filter(|&&(due, _)| due + SECOND < until).map(|&(_, read)| read);
            samples.add(cleared, reads.max().or(Some(cleared)));
        }
    }
    samples.spread()
}
