//! Which processes and streams each fault touched, so that a benchmark can report the others apart.
//! No rule depends on this.

use super::PROMISED;
use crate::model::{Hold, Model, Process, Stream, Strike};
use crate::report::{Touch, TouchFact};
use crate::span::{SECOND, Span, Spans, span};

/// The time for the error to show, and for the processes that see it to act.
const AFTERMATH: u64 = PROMISED + SECOND;

/// When faults touched one stream, and how.
pub struct Touches {
    ends: Spans,
    sharers: Spans,
}

impl Touches {
    pub fn of(model: &Model, stream: &Stream) -> Self {
        let of_end = |end: &[usize]| -> Spans {
            let of_hold =
                |hold: &Hold| spans(model, model.owner(hold), span(hold.asked, hold.closed));
            model.holds_of(end).flat_map(of_hold).collect()
        };
        let (readers, writers) = (of_end(&stream.readers), of_end(&stream.writers));
        if stream.readers.len() > 1 {
            Self { ends: writers, sharers: readers }
        } else {
            Self { ends: writers.or(&readers), sharers: Spans::NONE }
        }
    }

    pub fn during(&self, wait: Span) -> Option<Touch> {
        let sharer = self.sharers.meets(wait).then_some(Touch::Sharer);
        sharer.or(self.ends.meets(wait).then_some(Touch::End))
    }
}

pub fn of_processes(model: &Model) -> Vec<TouchFact> {
    let labelled = model.processes.all.iter().filter(|process| process.label != 0);
    let facts = labelled.flat_map(|process| {
        let spans = spans(model, process, span(process.born, process.exiting));
        spans.into_iter().map(|Span { from, to }| TouchFact { label: process.label, from, to })
    });
    facts.collect()
}

/// For each fault in `window` that struck where the process was, or was asked to go.
fn spans(model: &Model, process: &Process, window: Span) -> Vec<Span> {
    if model.faults.is_empty() {
        return Vec::new();
    }
    let window = window.within(span(0, process.died));
    let stays = process.stays_in(window).iter();
    let stays = stays.flat_map(|stay| stay.nodes().map(|node| (node, stay.during)));
    let targets = model.processes.asks_in(process, window).map(|ask| (ask.target, ask.during));
    let strikes = stays.chain(targets).flat_map(|(node, there)| {
        let strikes = model.faults.of(node, there).filter(move |it| it.strikes(node));
        strikes.map(Strike::disturbance).filter(move |it| it.meets(there) && it.meets(window))
    });
    let mut spans: Vec<Span> = strikes.map(|during| during.widened(0, AFTERMATH)).collect();
    spans.sort_unstable();
    spans.dedup();
    spans
}
