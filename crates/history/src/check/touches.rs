//! Which processes and streams each fault touched, so that a benchmark can report the others apart.
//! No rule depends on this.

use super::PROMISED;
use crate::model::{Hold, Model, Process, Stream, Strike};
use crate::report::{Touch, TouchFact};
use crate::span::{SECOND, Span, span};

/// The time for the error to show, and for the processes that see it to act.
const AFTERMATH: u64 = PROMISED + SECOND;

/// When faults touched one stream, and how.
pub struct Touches(Vec<(Span, Touch)>);

impl Touches {
    pub fn of(model: &Model, stream: &Stream) -> Self {
        let of_hold = |hold: &Hold, touch| {
            let spans = spans(model, model.owner(hold), span(hold.asked, hold.closed));
            spans.map(move |during| (during, touch)).collect::<Vec<_>>()
        };
        let reading = if stream.readers.len() > 1 { Touch::Sharer } else { Touch::End };
        let readers = model.holds_of(&stream.readers).flat_map(|hold| of_hold(hold, reading));
        let writers = model.holds_of(&stream.writers).flat_map(|hold| of_hold(hold, Touch::End));
        Self(readers.chain(writers).collect())
    }

    pub fn during(&self, wait: Span) -> Option<Touch> {
        self.0.iter().filter(|(during, _)| during.meets(wait)).map(|&(_, touch)| touch).max()
    }
}

pub fn of_processes(model: &Model) -> Vec<TouchFact> {
    let labelled = model.processes.all.iter().filter(|process| process.label != 0);
    let facts = labelled.flat_map(|process| {
        let spans = spans(model, process, span(process.born, process.exiting));
        spans.map(|Span { from, to }| TouchFact { label: process.label, from, to })
    });
    facts.collect()
}

/// For each fault in `window` that struck where the process was, or was asked to go.
fn spans<'a>(
    model: &'a Model,
    process: &'a Process,
    window: Span,
) -> impl Iterator<Item = Span> + 'a {
    let window = window.within(span(0, process.died));
    let touches = move |strike: &&Strike| {
        let during = strike.disturbance();
        let asks = process.asks.iter().map(|&row| &model.processes.asks[row]);
        let targets = asks.filter(|ask| ask.during.meets(during)).map(|ask| ask.target);
        during.meets(window)
            && process.nodes_in(during).chain(targets).any(|node| strike.strikes(node))
    };
    let strikes = model.faults.during(window).filter(touches);
    strikes.map(|strike| strike.disturbance().widened(0, AFTERMATH))
}
