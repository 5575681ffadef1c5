//! What may rightly hold a process or a call up, and the stretches of time in which nothing did.

use rustc_hash::FxHashSet;

use super::PROMISED;
use crate::event::Fault;
use crate::id::Nanos;
use crate::model::{Attempt, Model, Process, Stay, Strike};
use crate::span::{NEVER, SECOND, Span, Spans, span};

/// While a fault lasts, a failover may come first, and only then the deadline begin.
const ROUNDABOUT: Nanos = PROMISED + PROMISED / 2;

/// A stretch of `during`, longer than promised, that is free of the faults that `matter`.
pub fn quiet(model: &Model, during: Span, matter: impl Fn(&Strike) -> bool) -> Option<Span> {
    if during.length() <= PROMISED {
        return None;
    }
    let faults = model.faults.during(during).filter(|strike| matter(strike));
    faults.map(Strike::disturbance).collect::<Spans>().gaps(during).longer_than(PROMISED)
}

/// A stretch of `during`, longer than promised, in which `processes` had to be served or told.
///
/// Any node may be their mirror or their desk, so any fault may cost them time when it strikes. But
/// what fails is replaced or reported, so the fault is no excuse for as long as it lasts, unless it
/// stops them, leaves them no second node, or is one that `parts` them.
pub fn unhindered<'a>(
    model: &Model,
    during: Span,
    processes: impl Iterator<Item = &'a Process>,
    parts: impl Fn(&Strike) -> bool,
) -> Option<Span> {
    let calm = quiet(model, during, |_| true);
    if calm.is_some() || during.length() <= ROUNDABOUT {
        return calm;
    }
    let (mut hindrances, mut nodes) = (Vec::new(), FxHashSet::default());
    for process in processes {
        nodes.extend(process.nodes_in(during.widened(PROMISED, 0)));
        // For one that moves into a cut, that is when the cut strikes.
        let enters = |stay: &&Stay| {
            let mut cuts = model.faults.cuts(span(stay.during.from, stay.during.from));
            cuts.any(|cut| {
                cut.strikes(stay.nodes[1]) && !(cut.is_wide() && cut.strikes(stay.nodes[0]))
            })
        };
        let moves = process.stays_in(during).iter().filter(|stay| stay.nodes[0] != stay.nodes[1]);
        hindrances.extend(moves.filter(enters).map(|stay| stay.during));
        // Or one that keeps moving could wait for ever.
        hindrances.extend(stopped(model, process).iter().filter(|stop| stop.length() >= SECOND));
    }
    for &node in &nodes {
        hindrances.extend(model.faults.alone(node, during).iter());
    }
    for strike in model.faults.during(during) {
        let lasts =
            matches!(strike.fault, Fault::Overload(_) | Fault::Flaky { .. }) || parts(strike);
        let Span { from, to } = strike.disturbance();
        hindrances.push(span(from, if lasts { to } else { strike.surely.from + 1 }));
    }
    hindrances.into_iter().collect::<Spans>().gaps(during).longer_than(ROUNDABOUT)
}

pub fn pauses(model: &Model, process: &Process) -> Spans {
    let of_stay = |stay: &Stay| {
        let pauses = stay.nodes().flat_map(|node| model.faults.pauses(node));
        pauses.map(|pause| pause.maybe.within(stay.during)).collect::<Vec<_>>()
    };
    process.stays.iter().flat_map(of_stay).collect()
}

/// When the process may have stood still, and nothing could have made it run.
pub fn stopped(model: &Model, process: &Process) -> Spans {
    // Until a child is born, its descriptors stand still with its parent.
    let line = std::iter::successors(Some((process, NEVER)), |(child, _)| {
        Some((&model.processes.all[child.parent?], child.born))
    });
    let frozen = line.flat_map(|(process, until)| {
        let attempts = process.attempts.iter().map(|&row| &model.processes.attempts[row]);
        attempts.map(move |attempt| unavoidably_stopped(model, attempt).within(span(0, until)))
    });
    pauses(model, process).or(&frozen.collect())
}

/// A process stands still for as long as its move gets on. Once a fault has come between the move's
/// two nodes, it must run again in time, unless it is sealed and the arbiter cannot say where.
fn unavoidably_stopped(model: &Model, attempt: &Attempt) -> Span {
    let (faults, stopped) = (&model.faults, attempt.stopped());
    let Attempt { source, target, .. } = *attempt;
    let shaken = |node| !faults.arbiter_shaken(node, stopped.widened(SECOND, 0)).is_empty();
    if attempt.sealed != NEVER && (shaken(source) || shaken(target)) {
        return stopped;
    }
    let parts = |strike: &&Strike| {
        let stops = matches!(strike.fault, Fault::Crash(_) | Fault::Pause(_));
        stops && (strike.strikes(source) || strike.strikes(target)) || strike.cuts(source, target)
    };
    let struck = faults.during(stopped).filter(parts).map(|strike| strike.surely.from).min();
    // A node that wakes doubts itself for a moment, before it asks the arbiter.
    let home = if attempt.running == NEVER { source } else { target };
    let pauses = faults.pauses(home).filter(|pause| pause.maybe.meets(stopped));
    let woke = pauses.map(|pause| pause.maybe.to + SECOND).max().unwrap_or(0);
    stopped.within(span(0, struck.unwrap_or(NEVER).max(woke)))
}
