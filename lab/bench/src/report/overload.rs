//! When the nodes were overloaded, how much work was done meanwhile, and how soon it was over.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::Run;
use super::spread::{Samples, Spread};
use crate::clock::{MILLISECOND, Nanos, SECOND, seconds};
use crate::harness::{HUNG_AFTER, Violation};
use crate::workload::{Slot, instance_name};

/// Waits are not back to normal while any write takes this long.
const ABNORMAL: Nanos = 100 * MILLISECOND;
/// An overload of up to this length is a hiccup, which builds no backlog and ends no calm.
const HICCUP: Nanos = 2 * SECOND;
/// A shorter calm could not show a recovery that took longer than five seconds.
const CALM_MIN: Nanos = 6 * SECOND;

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
    /// Of all the hops of the records that were due in the measured time, on average.
    pub offered_bytes_s: u64,
    /// The worst second's bytes as a share of the best's, or of all that was waiting if that was less.
    pub pace_min: f64,
    /// The most that any node was seen to hold, as a share of its budget.
    pub budget_share_peak: f64,
    /// For each calm under load: from the end of the backlog's overload until the last slow write was read.
    pub recovery: Spread,
}

pub(super) fn figures(run: &Run, saved_bytes_s: &[u64]) -> Overload {
    let Run { timeline, observations, workload, .. } = run;
    let (mut nodes, mut node_time) = (BTreeSet::new(), 0);
    let mut counted_until = vec![timeline.zero; workload.nodes as usize];
    for overload in &observations.overloads {
        let (until, to) =
            (&mut counted_until[overload.node as usize], overload.to.min(timeline.end));
        if to > overload.from.max(*until) {
            nodes.insert(overload.node);
            node_time += to - overload.from.max(std::mem::replace(until, to));
        }
    }
    let (spans, since_zero) = (spans(run), |at| seconds(at) - seconds(timeline.zero));
    let measured = || saved_bytes_s.iter().copied().take(workload.duration_s as usize);
    let offered = run.checked.writes.iter().filter(|write| timeline.measures(write.first_due));
    let offered = offered.map(|write| u64::from(write.record.len));
    let slow = run.top_level_writes().filter_map(|(_, write)| {
        Some((write.due, write.read?)).filter(|&(due, read)| read >= due + ABNORMAL)
    });
    Overload {
        nodes: nodes.len(),
        share: seconds(node_time) / (workload.duration_s * f64::from(workload.nodes)),
        spans_s: spans.iter().map(|span| span.map(since_zero)).collect(),
        saved_bytes_s_min: measured().min().unwrap_or(0),
        saved_bytes_s_max: measured().max().unwrap_or(0),
        offered_bytes_s: (offered.sum::<u64>() as f64 / workload.duration_s) as u64,
        pace_min: pace_min(saved_bytes_s, &backlog_bytes(run)),
        budget_share_peak: observations.budget_share_peak,
        recovery: recovery(&Vec::from_iter(slow), &spans, timeline.end),
    }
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
    let mut progress: BTreeMap<Slot, Vec<Nanos>> = run.observations.drain.late_exits.clone();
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
    let under_load = run.observations.overloads.iter().filter(|it| it.to > run.timeline.start);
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

/// For each whole second of the measured time: the bytes that were due by its start, and still not
/// saved at its end. Groups that are held back on purpose have no backlog.
fn backlog_bytes(run: &Run) -> Vec<u64> {
    let (zero, seconds) = (run.timeline.zero, run.workload.duration_s as usize);
    let mut changes = vec![0_i64; seconds + 1];
    for (_, write) in run.top_level_writes() {
        let Some(saved) = write.saved else { continue };
        let first = (write.due - zero).div_ceil(SECOND) as usize;
        let end = seconds.min((saved.saturating_sub(zero) / SECOND) as usize);
        if first < end {
            changes[first] += i64::from(write.record.len);
            changes[end] -= i64::from(write.record.len);
        }
    }
    let running_sum = |sum: &mut i64, change: &i64| {
        *sum += change;
        Some(sum.cast_unsigned())
    };
    changes[..seconds].iter().scan(0, running_sum).collect()
}

/// The best second, in the drain too, shows what the cores can carry. A second that had less to do
/// is held only to what it had.
fn pace_min(saved: &[u64], backlog: &[u64]) -> f64 {
    let best = saved.iter().copied().max().unwrap_or(0);
    let pace = |(&saved, &waiting): (&u64, &u64)| match best.min(saved + waiting) {
        0 => 1.0,
        possible => saved as f64 / possible as f64,
    };
    saved.iter().zip(backlog).map(pace).fold(1.0, f64::min)
}

/// `slow` has when each slow write was due and when it was read. The load stopped at `end`.
fn recovery(slow: &[(Nanos, Nanos)], overloads: &[[Nanos; 2]], end: Nanos) -> Spread {
    let (backlogs, hiccups): (Vec<[Nanos; 2]>, Vec<_>) =
        overloads.iter().partition(|[from, to]| to - from > HICCUP);
    let mut samples = Samples::default();
    let next_backlogs = backlogs.iter().skip(1).map(|span| span[0]).chain([Nanos::MAX]);
    for (&[_, cleared], next) in backlogs.iter().zip(next_backlogs) {
        let until = next.min(end);
        if cleared + CALM_MIN > until {
            continue;
        }
        // A write that comes due just before a later overload, or in it, may be that one's victim.
        let is_later_victim = |due: Nanos| {
            let has_hit = |&[from, to]: &[Nanos; 2]| from <= due + SECOND && due <= to;
            due + SECOND >= until || due > cleared && hiccups.iter().any(has_hit)
        };
        let reads = slow.iter().filter(|&&(due, _)| !is_later_victim(due)).map(|&(_, read)| read);
        samples.add(cleared, reads.max().max(Some(cleared)));
    }
    samples.spread()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_is_held_to_the_best_only_if_work_was_waiting() {
        assert_eq!(pace_min(&[100, 10, 0, 100], &[0, 0, 0, 0]), 1.0);
        assert_eq!(pace_min(&[100, 10, 100], &[0, 30, 0]), 0.25);
        assert_eq!(pace_min(&[100, 10, 100], &[0, 900, 0]), 0.1);
        assert_eq!(pace_min(&[100, 0, 100], &[0, 900, 0]), 0.0);
        // All the measured time was a collapse, which only the drain shows.
        assert_eq!(pace_min(&[10, 10, 100], &[900, 900]), 0.1);
    }

    #[test]
    fn hiccups_neither_hide_a_slow_recovery_nor_count_as_one() {
        let overloads = [[0, 10], [14, 15], [19, 20], [24, 25]].map(|it| it.map(|s| s * SECOND));
        let took = |due: Nanos, read: Nanos| {
            let spread = recovery(&[(due * SECOND, read * SECOND)], &overloads, 30 * SECOND);
            (spread.count, spread.max)
        };
        assert_eq!(took(9, 17), (1, Some(7_000_000)));
        assert_eq!(took(16, 17), (1, Some(7_000_000)));
        assert_eq!(took(19, 20), (1, Some(0)));
    }

    #[test]
    fn a_backlog_that_never_clears_shows_no_recovery() {
        assert_eq!(recovery(&[], &[[0, 28 * SECOND]], 30 * SECOND).count, 0);
    }
}
