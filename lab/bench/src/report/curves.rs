//! What plots are drawn from. It is part of the JSON, so a kept report can be plotted later.

use serde::{Deserialize, Serialize};

use super::spread::Samples;
use super::touched::Classifier;
use super::{PacketRates, Run};
use crate::clock::{Nanos, seconds};
use crate::process::Numbering;

const MOMENTS: u64 = 120;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Curves {
    pub meeting_move: Tail,
    pub probes: Tail,
    pub all: Tail,
    /// Empty unless there were faults.
    pub untouched: Tail,
    /// The measured time, in equal parts.
    pub timeline: Vec<Moment>,
    pub faults: Vec<FaultSpan>,
    /// For each second from time 0, to the end of the drain.
    #[serde(default)]
    pub saved_bytes_s: Vec<u64>,
    /// For about each second of the measured time.
    #[serde(default)]
    pub packets: Vec<PacketRates>,
}

/// Points `(n, microseconds)`: one write in `n` waited longer. It stops where waits become infinite.
pub type Tail = Vec<(f64, u32)>;

/// What came due from `from_s` until `to_s`. The waits, in microseconds, are of delivered writes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub from_s: f64,
    pub to_s: f64,
    pub p50: Option<u64>,
    pub p99: Option<u64>,
    pub max: Option<u64>,
    pub p99_meeting_move: Option<u64>,
    pub undelivered: u64,
    pub moves: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultSpan {
    pub what: String,
    pub from_s: f64,
    pub to_s: f64,
}

impl Curves {
    pub fn tails(&self) -> [(&'static str, &Tail); 4] {
        [
            ("writes that meet a move", &self.meeting_move),
            ("probes", &self.probes),
            ("all writes", &self.all),
            ("streams that no fault touched", &self.untouched),
        ]
    }

    /// The writes that meet a move, or all of them in a run without moves.
    pub fn headline(&self) -> &Tail {
        if self.meeting_move.is_empty() { &self.all } else { &self.meeting_move }
    }
}

#[derive(Clone, Default)]
struct Part {
    waits: Samples,
    meeting_move: Samples,
    undelivered: u64,
    moves: u64,
}

pub(super) fn of(run: &Run) -> Curves {
    let [mut meeting_move, mut probes, mut all, mut untouched]: [Samples; 4] = Default::default();
    let classifier = (!run.ledger.outages.is_empty()).then(|| Classifier::new(run));
    for (slot, write) in run.top_level_writes() {
        let series = [
            (&mut all, true),
            (&mut meeting_move, write.meets_move),
            (&mut probes, Numbering::is_probe(write.record.id)),
            (&mut untouched, classifier.as_ref().is_some_and(|it| it.touch(slot, write).is_none())),
        ];
        for (samples, _) in series.into_iter().filter(|&(_, belongs)| belongs) {
            samples.add(write.due, write.delivered());
        }
    }
    run.top_level_abandoned().for_each(|(_, due)| all.add(due, None));
    let since_zero = |at: Nanos| seconds(at) - seconds(run.timeline.zero);
    let faults = run.ledger.outages.iter().map(|outage| FaultSpan {
        what: outage.what.clone(),
        from_s: since_zero(outage.from),
        to_s: since_zero(outage.to),
    });
    let mut faults: Vec<_> = faults.collect();
    faults.sort_by(|one, other| one.from_s.total_cmp(&other.from_s));
    Curves {
        meeting_move: meeting_move.tail(),
        probes: probes.tail(),
        all: all.tail(),
        untouched: untouched.tail(),
        timeline: timeline(run),
        faults,
        packets: run
            .readings
            .packets
            .windows(2)
            .map(|it| PacketRates::between(&it[0], &it[1]))
            .collect(),
        saved_bytes_s: super::overload::saved_bytes_s(run),
    }
}

fn timeline(run: &Run) -> Vec<Moment> {
    let width = (run.timeline.end - run.timeline.zero).div_ceil(MOMENTS).max(1);
    let index = |due: Nanos| ((due - run.timeline.zero) / width) as usize;
    let mut parts = vec![Part::default(); MOMENTS as usize];
    for (_, write) in run.top_level_writes() {
        let (part, until) = (&mut parts[index(write.due)], write.delivered());
        if until.is_none() {
            part.undelivered += 1;
            continue;
        }
        part.waits.add(write.due, until);
        if write.meets_move {
            part.meeting_move.add(write.due, until);
        }
    }
    run.top_level_abandoned().for_each(|(_, due)| parts[index(due)].undelivered += 1);
    let moves = run.checked.moves.iter().filter(|fact| run.timeline.measures(fact.due));
    moves.for_each(|fact| parts[index(fact.due)].moves += 1);
    let moment = |(index, mut part): (u64, Part)| {
        let [waits, meeting_move] = [&mut part.waits, &mut part.meeting_move]
            .map(|samples| Some(samples.spread()).filter(|spread| spread.count > 0));
        Moment {
            from_s: seconds(index * width),
            to_s: seconds((index + 1) * width),
            p50: waits.and_then(|it| it.p50),
            p99: waits.and_then(|it| it.p99),
            max: waits.and_then(|it| it.max),
            p99_meeting_move: meeting_move.and_then(|it| it.p99),
            undelivered: part.undelivered,
            moves: part.moves,
        }
    };
    (0..).zip(parts).map(moment).collect()
}
