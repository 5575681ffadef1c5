//! When a process stood still, or was left with no other node: what holds it up for as long as it
//! lasts.

use super::PROMISED;
use super::dependencies::Dependencies;
use crate::id::Nanos;
use crate::model::{Attempt, Hold, Model, Process};
use crate::span::{NEVER, SECOND, Span, Spans, span};

/// The stretches of `during`, longer than promised, that are free of `hindrances`.
pub fn calm(hindrances: &Spans, during: Span) -> impl Iterator<Item = Span> + use<> {
    let gaps: Vec<Span> = hindrances.gaps(during).iter().collect();
    gaps.into_iter().filter(|gap| gap.length() > PROMISED)
}

/// What may have held up a call on the hold in `window`.
pub fn of_hold(model: &Model, hold: &Hold, window: Span) -> Spans {
    let (owner, stream) = (model.owner(hold), &model.streams[hold.stream]);
    let needs = Dependencies::new(model, window).stream(stream);
    // A write that passes descriptors waits for their streams, and so do the writes behind it.
    let needs =
        if stream.carries { needs.everything_of(hold.process) } else { needs.process(owner) };
    needs.hindrances().or(&of_process(model, owner, window))
}

/// What may have kept the process itself from getting anything done in `window`.
pub fn of_process(model: &Model, process: &Process, window: Span) -> Spans {
    let window = window.widened(PROMISED, 0);
    // Brief stops do not count, or a process that keeps moving could wait for ever.
    let stopped = stopped(model, process, window);
    let long = stopped.iter().filter(|stop| stop.length() >= SECOND);
    long.chain(alone(model, process, window).iter()).collect()
}

/// When the process's node may have had no other to turn to.
pub fn alone(model: &Model, process: &Process, window: Span) -> Spans {
    let stays = process.stays_in(window).iter();
    let nodes = stays.flat_map(|stay| stay.nodes().map(|node| (node, stay.during.within(window))));
    let each = |(node, during): (_, Span)| {
        model.faults.alone(node).meeting(during).map(move |alone| alone.within(during))
    };
    nodes.flat_map(each).collect()
}

pub fn pauses(model: &Model, process: &Process, window: Span) -> Spans {
    let stays = process.stays_in(window).iter();
    let nodes = stays.flat_map(|stay| stay.nodes().map(|node| (node, stay.during)));
    let each = |(node, during): (_, Span)| {
        model.faults.pauses(node, during).map(move |pause| pause.maybe.within(during))
    };
    nodes.flat_map(each).collect()
}

/// When the process may have stood still, and nothing could have made it run.
pub fn stopped(model: &Model, process: &Process, window: Span) -> Spans {
    // Until a child is born, its descriptors stand still with its parent.
    let line = std::iter::successors(Some((process, NEVER)), |(child, _)| {
        Some((&model.processes.all[child.parent?], child.born))
    });
    let frozen =
        line.take_while(|&(_, until)| until >= window.from).flat_map(|(process, until)| {
            let attempts = model.processes.attempts_in(process, window.within(span(0, until)));
            attempts.map(move |attempt| unavoidably_stopped(model, attempt).within(span(0, until)))
        });
    pauses(model, process, window).or(&frozen.collect())
}

/// The instant from which the process had run unstrained, and outside `stalls`, for `length` by `until`.
pub fn before_running(
    model: &Model,
    process: &Process,
    stalls: &Spans,
    until: Nanos,
    length: Nanos,
) -> Nanos {
    let past = span(0, until);
    let strained = Dependencies::new(model, past).process(process).strained();
    let mut owed = length;
    for ran in stopped(model, process, past).or(&strained).or(stalls).gaps(past).iter().rev() {
        if ran.length() >= owed {
            return ran.to - owed;
        }
        owed -= ran.length();
    }
    0
}

/// A process stands still for as long as its move gets on. Once a fault has come between the move's
/// two nodes, it must run again in time, unless it is sealed and the arbiter cannot say where.
fn unavoidably_stopped(model: &Model, attempt: &Attempt) -> Span {
    let (faults, stopped) = (&model.faults, attempt.stopped());
    let Attempt { source, target, .. } = *attempt;
    let shaken = |node| faults.arbiter_shaken(node).meets(stopped.widened(SECOND, 0));
    if stopped.is_empty() || attempt.sealed != NEVER && (shaken(source) || shaken(target)) {
        return stopped;
    }
    let stops = [source, target].into_iter().flat_map(|node| faults.of(node, stopped));
    let parts = stops.filter(|strike| strike.stops()).chain(faults.cuts(source, target, stopped));
    let struck = parts.map(|strike| strike.surely.from).min();
    // A node that wakes doubts itself for a moment, before it asks the arbiter.
    let home = if attempt.running == NEVER { source } else { target };
    let woke = faults.pauses(home, stopped).map(|pause| pause.maybe.to + SECOND).max().unwrap_or(0);
    stopped.within(span(0, struck.unwrap_or(NEVER).max(woke)))
}
