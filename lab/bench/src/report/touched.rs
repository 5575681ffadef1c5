//! The waits of the streams that no fault touched, and of those that one did.

use driftline_history::{Nanos, Touch, WriteFact};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::Run;
use super::spread::{Samples, Spread};
use crate::workload::GroupKind;
use crate::workload::Slot;

#[derive(Clone, Debug, Serialize)]
pub struct ByTouch {
    pub untouched: Untouched,
    /// Of shared streams that lost one of their readers' nodes.
    pub failover: Survivors,
    /// Of all other streams that a fault touched.
    pub touched: Survivors,
}

/// A write that failed, or was never read, counts as infinite.
#[derive(Clone, Debug, Serialize)]
pub struct Untouched {
    pub wait: Spread,
    pub wait_meeting_move: Spread,
}

#[derive(Clone, Debug, Serialize)]
pub struct Survivors {
    /// Of the writes that were saved and read.
    pub wait: Spread,
    /// How many others there were.
    pub undelivered: u64,
}

/// Tells which writes a fault touched.
pub(super) struct Classifier<'a> {
    run: &'a Run<'a>,
    /// By label: from and until when a fault on one of its processes mattered. They are in
    /// order, and each lasts as long as any before it, so that a long soak's can be searched.
    struck: FxHashMap<u32, Vec<(Nanos, Nanos)>>,
}

impl<'a> Classifier<'a> {
    pub fn new(run: &'a Run<'a>) -> Self {
        let mut struck = FxHashMap::<u32, Vec<_>>::default();
        for fact in &run.checked.touches {
            struck.entry(fact.label).or_default().push((fact.from, fact.to));
        }
        for spans in struck.values_mut() {
            spans.sort_unstable();
            (1..spans.len()).for_each(|at| spans[at].1 = spans[at].1.max(spans[at - 1].1));
        }
        Self { run, struck }
    }

    /// A relay that waits for a dead stage reads nothing, so a pipeline is touched as a whole.
    pub fn touch(&self, slot: Slot, write: &WriteFact) -> Option<Touch> {
        let chained = self.run.workload.groups[slot.group].kind == GroupKind::Pipeline;
        write.touch.or_else(|| self.of_slot(slot, write.due, write.delivered()).filter(|_| chained))
    }

    fn of_slot(&self, slot: Slot, due: Nanos, read: Option<Nanos>) -> Option<Touch> {
        let spans = self.struck.get(&slot.label(self.run.workload))?;
        let begun = spans.partition_point(|&(from, _)| read.is_none_or(|at| from <= at));
        spans[..begun].last().filter(|&&(_, to)| due <= to).map(|_| Touch::End)
    }
}

#[derive(Default)]
struct Tally {
    wait: Samples,
    undelivered: u64,
}

pub(super) fn figures(run: &Run) -> ByTouch {
    let classifier = Classifier::new(run);
    let [mut all, mut meeting_move]: [Samples; 2] = Default::default();
    let [mut failover, mut touched]: [Tally; 2] = Default::default();
    for (slot, write) in run.top_level_writes() {
        let until = write.delivered();
        match classifier.touch(slot, write) {
            Some(Touch::Sharer) => failover.add(write.due, until),
            Some(Touch::End) => touched.add(write.due, until),
            None => {
                all.add(write.due, until);
                if write.meets_move {
                    meeting_move.add(write.due, until);
                }
            }
        }
    }
    for (slot, due) in run.top_level_abandoned() {
        match classifier.of_slot(slot, due, None) {
            Some(_) => touched.add(due, None),
            None => all.add(due, None),
        }
    }
    ByTouch {
        untouched: Untouched { wait: all.spread(), wait_meeting_move: meeting_move.spread() },
        failover: failover.figures(),
        touched: touched.figures(),
    }
}

impl Tally {
    fn add(&mut self, due: Nanos, until: Option<Nanos>) {
        match until {
            Some(_) => self.wait.add(due, until),
            None => self.undelivered += 1,
        }
    }

    fn figures(mut self) -> Survivors {
        Survivors { wait: self.wait.spread(), undelivered: self.undelivered }
    }
}
