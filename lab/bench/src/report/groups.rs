//! The figures of writes: for each group, and for the whole run.

use std::collections::BTreeMap;
use std::io;

use driftline_history::{Nanos, WriteFact};
use serde::Serialize;

use super::Run;
use super::spread::{Samples, Spread};
use crate::process::{Due, Numbering};
use crate::workload::{Group, Shape, Slot};
use crate::yardstick;

#[derive(Clone, Debug, Serialize)]
pub struct Writes {
    pub offered: u64,
    pub saved: u64,
    pub failed: u64,
    pub wait: Spread,
    pub wait_meeting_move: Spread,
    pub wait_probes: Spread,
}

#[derive(Clone, Debug, Serialize)]
pub struct GroupFigures {
    pub writes: Writes,
    /// Of records that reached the end of their way in the measured time.
    pub bytes_s: f64,
    pub end_to_end: Spread,
    pub records_s_offered: f64,
    pub records_s_achieved: f64,
    /// For a bulk group, if the first moves come only after a while.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub halves: Option<Halves>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Halves {
    pub without_moves: Half,
    pub with_moves: Half,
    /// One such pipeline on this machine, measured after the run.
    pub kernel_pipes_bytes_s: f64,
    pub plain_tcp_bytes_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Half {
    /// For each instance, by rank.
    pub bytes_s: Vec<f64>,
    /// The whole cluster's CPU, for each 10^9 bytes that all groups delivered.
    pub cluster_cpu_s_per_gb: f64,
}

#[derive(Default)]
struct Waits {
    saved: u64,
    failed: u64,
    all: Samples,
    meeting_move: Samples,
    probes: Samples,
}

struct Tally {
    waits: Waits,
    end_to_end: Samples,
    records_offered: u64,
    records_achieved: u64,
    /// Bytes that reached the end of their way, by half and by rank.
    delivered: [Vec<u64>; 2],
}

pub(super) fn figures(run: &Run) -> io::Result<(Writes, BTreeMap<String, GroupFigures>)> {
    let mut tallies = tally(run);
    let delivered =
        [0, 1].map(|half| tallies.iter().flat_map(|it| &it.delivered[half]).sum::<u64>());
    let (mut whole, mut groups) = (Waits::default(), BTreeMap::new());
    for (group, tally) in run.workload.groups.iter().zip(&mut tallies) {
        whole.absorb(&tally.waits, !group.is_back_pressured());
        let per_second = |count: u64| count as f64 / run.workload.duration_s;
        let figures = GroupFigures {
            writes: tally.waits.figures(),
            bytes_s: per_second(tally.delivered.iter().flatten().sum()),
            end_to_end: tally.end_to_end.spread(),
            records_s_offered: per_second(tally.records_offered),
            records_s_achieved: per_second(tally.records_achieved),
            halves: halves(run, group, tally, delivered)?,
        };
        groups.insert(group.name.clone(), figures);
    }
    Ok((whole.figures(), groups))
}

fn tally(run: &Run) -> Vec<Tally> {
    let Run { workload, timeline, .. } = *run;
    let split = workload.quiet_s().map_or(timeline.end, |time_s| timeline.at(time_s));
    let mut tallies: Vec<_> = workload.groups.iter().map(Tally::new).collect();
    for write in &run.checked.writes {
        let Some(Slot { group, rank }) = Slot::of_label(write.label, workload) else { continue };
        let tally = &mut tallies[group];
        if timeline.measures(write.due) {
            tally.waits.add(write);
        }
        if timeline.measures(write.first_due) {
            tally.follow_record(write);
        }
        if let Some(read) = write.read.filter(|&read| write.last_hop && timeline.measures(read)) {
            tally.records_achieved += 1;
            tally.delivered[usize::from(read >= split)][rank] += u64::from(write.record.len);
        }
    }
    for &(slot, due) in run.ledger.abandoned.iter().filter(|(_, due)| timeline.measures(due.at)) {
        tallies[slot.group].waits.add_abandoned(due);
    }
    tallies
}

fn halves(
    run: &Run,
    group: &Group,
    tally: &Tally,
    all_bytes: [u64; 2],
) -> io::Result<Option<Halves>> {
    let (Some(quiet_s), true, [_, at_split, at_end]) =
        (run.workload.quiet_s(), group.bulk, &run.readings.cluster.cpu[..])
    else {
        return Ok(None);
    };
    let half = |half: usize, span_s: f64, cpu_s: f64| Half {
        bytes_s: tally.delivered[half].iter().map(|&bytes| bytes as f64 / span_s).collect(),
        cluster_cpu_s_per_gb: cpu_s * 1e9 / all_bytes[half].max(1) as f64,
    };
    let stages = if let Shape::Pipeline { stages } = group.shape() { stages } else { 2 };
    let cpu_with_moves = at_end.saturating_sub(*at_split);
    Ok(Some(Halves {
        without_moves: half(0, quiet_s, at_split.as_secs_f64()),
        with_moves: half(1, run.workload.duration_s - quiet_s, cpu_with_moves.as_secs_f64()),
        kernel_pipes_bytes_s: yardstick::kernel_pipes(group, stages)?,
        plain_tcp_bytes_s: yardstick::plain_tcp(group, stages)?,
    }))
}

impl Tally {
    fn new(group: &Group) -> Self {
        Self {
            waits: Waits::default(),
            end_to_end: Samples::default(),
            records_offered: 0,
            records_achieved: 0,
            delivered: [(); 2].map(|()| vec![0; group.count as usize]),
        }
    }

    /// A record's way ends with its last hop, or with a write that nobody read.
    fn follow_record(&mut self, write: &WriteFact) {
        self.records_offered += u64::from(write.due == write.first_due);
        if write.last_hop || write.read.is_none() {
            self.end_to_end.add(write.first_due, write.read);
        }
    }
}

impl Waits {
    fn add(&mut self, write: &WriteFact) {
        let due = Due { at: write.due, probe: Numbering::is_probe(write.record.id) };
        self.saved += u64::from(write.saved.is_some());
        self.failed += u64::from(write.saved.is_none());
        self.add_wait(due, write.delivered(), write.meets_move);
    }

    fn add_abandoned(&mut self, due: Due) {
        self.failed += 1;
        self.add_wait(due, None, false);
    }

    fn add_wait(&mut self, due: Due, until: Option<Nanos>, meets_move: bool) {
        self.all.add(due.at, until);
        if meets_move {
            self.meeting_move.add(due.at, until);
        }
        if due.probe {
            self.probes.add(due.at, until);
        }
    }

    /// Counts always add up, but waits only if `with_waits`.
    fn absorb(&mut self, other: &Self, with_waits: bool) {
        self.saved += other.saved;
        self.failed += other.failed;
        if with_waits {
            self.all.absorb(&other.all);
            self.meeting_move.absorb(&other.meeting_move);
            self.probes.absorb(&other.probes);
        }
    }

    fn figures(&mut self) -> Writes {
        Writes {
            offered: self.saved + self.failed,
            saved: self.saved,
            failed: self.failed,
            wait: self.all.spread(),
            wait_meeting_move: self.meeting_move.spread(),
            wait_probes: self.probes.spread(),
        }
    }
}
