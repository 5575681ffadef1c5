//! When a name may rightly be taken, missing, or lead to something that is gone. Only the faults of
//! the nodes that kept it count.

use super::PROMISED;
use super::dependencies::Dependencies;
use super::reach::lasts;
use crate::id::Nanos;
use crate::model::{Call, Hold, Model, Stream, Tenure};
use crate::span::{NEVER, SECOND, Span, span};

/// A name may lead to a lost node until that node's lease with the arbiter has run out.
const STALE_NAME: Nanos = 3 * PROMISED;

/// Whether the name that the call opens may have led to a node that was lost to it.
pub fn may_be_stale(model: &Model, call: &Call) -> bool {
    let Some(name) = call.request.name() else { return false };
    let troubles = Dependencies::new(model, call.during).call(call).troubles();
    troubles.iter().any(|trouble| trouble.strike.is_crash())
        || lasts(&troubles.iter().map(|trouble| trouble.during).collect())
        || lasts(&super::hindrances::alone(model, &model.processes.all[call.process], call.during))
        || model.keepers(name).iter().any(|keeper| may_not_release(model, keeper, call.during))
}

/// Whether the process was opening a name `during` that time, which may have led to a lost node.
pub fn may_be_astray(model: &Model, process: usize, during: Span) -> bool {
    model.openings_of(process, during).any(|call| may_be_stale(model, call))
}

/// Whether something else had the name, or had only just let go of it.
pub fn may_be_taken(model: &Model, call: &Call) -> bool {
    let (name, lately) =
        (call.request.name().unwrap_or_default(), call.during.widened(PROMISED, 0));
    let mut ends = model.named(name).flat_map(|stream| model.ends(stream));
    let mut keepers = model.keepers(name).iter();
    ends.any(|end| life(model, end).meets(lately))
        // One that failed may yet have made something, which its node has to release.
        || model.calls_on(name, lately).any(|other| !std::ptr::eq(other, call) && other.holds.is_empty())
        || keepers.any(|keeper| may_not_release(model, keeper, call.during))
        || Dependencies::new(model, call.during).name(name).hindrances().meets(lately)
}

/// Whether the name had two listeners or sockets at once, as it can once the arbiter has lost track
/// of it, and the one that had it ended. The other takes a moment to get it back.
pub fn may_be_displaced(model: &Model, name: &str, call: Span) -> bool {
    let leased = span(leased_since(model, call), call.to);
    let ended = |hold: &Hold| {
        let owner = model.owner(hold);
        // A name is released in the background, so the close may have come before the call.
        call.widened(SECOND, 0).meets(span(hold.closing, hold.closed))
            || owner.dying < hold.closed && leased.meets(span(owner.dying, owner.died))
    };
    let lived =
        |it: &&Stream| model.holds_of(&it.readers).any(|hold| life(model, hold).meets(leased));
    model.served(name).filter(lived).count() > 1
        && (model.sharers(name).any(ended)
            || model.keepers(name).iter().any(|it| may_not_release(model, it, call)))
        && may_be_unkept(model, name, span(0, call.to))
}

/// Whether a keeper was without the arbiter, so that the name may have lapsed or not yet be known.
pub fn may_be_unkept(model: &Model, name: &str, window: Span) -> bool {
    model.keepers(name).iter().any(|keeper| {
        let during = keeper.during.widened(PROMISED, PROMISED).within(window);
        let long = |strike: &crate::model::Strike| strike.stops() && strike.is_severe();
        !during.is_empty()
            && (model.faults.arbiter_shaken(keeper.node).meets(during)
                || model
                    .faults
                    .of(keeper.node, during)
                    .any(|it| long(it) && it.disturbance().meets(during)))
    })
}

/// Whether the keeper may have held the name at the arbiter through `call` without being able to
/// serve it or to let it go.
fn may_not_release(model: &Model, keeper: &Tenure, call: Span) -> bool {
    let (faults, node) = (&model.faults, keeper.node);
    let crash =
        faults.crash(node, keeper.during.from).filter(|it| it.maybe.from <= keeper.during.to);
    let lately = keeper.during.widened(0, PROMISED).within(call.widened(PROMISED, 0));
    crash.is_some_and(|crash| crash.disturbance().meets(span(leased_since(model, call), call.to)))
        || !lately.is_empty()
            && (faults.arbiter_shaken(node).meets(lately)
                || faults.pauses(node, lately).next().is_some()
                || faults.strained(node).meets(lately))
}

/// A node that crashed after this may still have had its lease during `call`. An arbiter that comes
/// back cannot know who fell silent meanwhile, so every lease then starts afresh.
fn leased_since(model: &Model, call: Span) -> Nanos {
    let outages: Vec<_> = model.faults.whole_outages(span(0, call.to)).collect();
    outages.iter().rev().fold(call.from.saturating_sub(STALE_NAME), |since, outage| {
        if outage.maybe.to >= since {
            since.min(outage.maybe.from.saturating_sub(STALE_NAME))
        } else {
            since
        }
    })
}

/// A hold that never turned up may lie in a message for ever.
fn life(model: &Model, hold: &Hold) -> Span {
    let died = if hold.adrift && hold.opened > model.owner(hold).died {
        NEVER
    } else {
        model.owner(hold).died
    };
    span(hold.asked, hold.closed.min(died))
}
