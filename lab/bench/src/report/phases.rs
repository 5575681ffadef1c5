//! When the nodes finished each phase of a run. From the nine tenths to the last is the long tail.

use std::collections::BTreeMap;

use driftline_history::Node;
use serde::Serialize;

use super::Run;
use super::spread::percentile;
use crate::clock::{Nanos, seconds};

#[derive(Clone, Debug, Serialize)]
pub struct Phases {
    /// A node has finished when the last process that is placed on it runs.
    pub opening: Phase,
    /// When it has read the last write that was due in the measured time.
    pub measured: Phase,
    /// When its last process has exited.
    pub draining: Phase,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Phase {
    /// By the monotonic clock. The others count from it.
    pub from_s: f64,
    pub half_s: f64,
    pub nine_tenths_s: f64,
    pub last_s: f64,
}

impl Phase {
    /// A node has finished at the latest of its times. One that has none is not counted.
    fn of(from: Nanos, times: impl Iterator<Item = (u32, Nanos)>) -> Self {
        let mut latest = BTreeMap::<u32, Nanos>::new();
        for (node, at) in times {
            let known = latest.entry(node).or_default();
            *known = at.saturating_sub(from).max(*known);
        }
        let mut took = Vec::from_iter(latest.into_values());
        took.sort_unstable();
        let [half_s, nine_tenths_s, last_s] =
            [500, 900, 1_000].map(|per_mille| seconds(percentile(&took, per_mille)));
        Self { from_s: seconds(from), half_s, nine_tenths_s, last_s }
    }
}

pub(super) fn of(run: &Run) -> Phases {
    let Run { ledger, timeline, .. } = run;
    let reads = run.top_level_writes().filter_map(|(_, it)| Some((it.nodes[1].0, it.read?)));
    let reads = reads.filter(|&(node, _)| node != Node::OUTSIDE.0);
    Phases {
        opening: Phase::of(ledger.began, ledger.last_starts.clone().into_iter()),
        measured: Phase::of(timeline.zero, reads),
        draining: Phase::of(timeline.end, ledger.drain.last_exits.clone().into_iter()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn a_node_counts_once_and_at_its_latest_time() {
        let times = (1..=10).flat_map(|node| [(node, 100 + Nanos::from(node)), (node, 100)]);
        let phase = Phase::of(100 * SECOND, times.map(|(node, at)| (node, at * SECOND)));
        assert_eq!(phase, Phase { from_s: 100.0, half_s: 5.0, nine_tenths_s: 9.0, last_s: 10.0 });
    }
}
