//! When a name may rightly be taken, missing, or lead to something that is gone. Only the faults of
//! the nodes that kept it count.

use super::PROMISED;
use super::dependencies::Dependencies;
use super::reach::{lasts, long_apart};
use crate::id::Nanos;
use crate::model::{Call, Hold, Kind, Model, Stream, Tenure};
use crate::span::{NEVER, SECOND, Span, span};

/// Whether the name that the call opens may have led to a node that was lost to it.
pub fn may_be_stale(model: &Model, call: &Call) -> bool {
    let Some(name) = call.request.name() else { return false };
    let troubles = Dependencies::new(model, call.during).call(call).troubles();
    troubles.iter().any(|trouble| trouble.strike.is_crash())
        || lasts(&troubles.iter().map(|trouble| trouble.during).collect())
        || lasts(&super::hindrances::alone(model, &model.processes.all[call.process], call.during))
        || model.keepers(name).iter().any(|keeper| {
            let (caller, kept) =
                (&model.processes.all[call.process], call.during.within(keeper.during));
            may_not_release(model, keeper, call.during)
                || !long_apart(&model.faults, caller, keeper.node, kept).is_empty()
        })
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

/// Whether a datagram socket's keeper had failed, and another had just been unable to tell the arbiter
/// that it has the socket too. A caller is sent to a keeper, and so finds none.
pub fn may_name_only_the_dead(model: &Model, call: &Call) -> bool {
    let (name, faults) = (call.request.name().unwrap_or_default(), &model.faults);
    let (keepers, lately) = (model.keepers(name), call.during.widened(PROMISED, 0));
    let has_failed = |keeper: &Tenure| {
        let mut strikes = faults.of(keeper.node, lately.within(keeper.during.widened(0, 1)));
        strikes.any(|it| it.stops() && it.is_severe())
    };
    // A keeper tries again once a second.
    let is_untold = |keeper: &Tenure| {
        let during = call.during.widened(SECOND, 0).within(keeper.during);
        !has_failed(keeper)
            && !during.is_empty()
            && faults.arbiter_shaken(keeper.node).meets(during)
    };
    model.served(name).any(|it| it.kind == Kind::Datagrams)
        && keepers.iter().any(has_failed)
        && keepers.iter().any(is_untold)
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

/// A node that crashed after this may still have had its names during `call`. An arbiter that comes
/// back cannot know who fell silent meanwhile, so the five seconds then start afresh.
fn leased_since(model: &Model, call: Span) -> Nanos {
    let outages: Vec<_> = model.faults.whole_outages(span(0, call.to)).collect();
    outages.iter().rev().fold(call.from.saturating_sub(PROMISED), |since, outage| {
        if outage.maybe.to >= since {
            since.min(outage.maybe.from.saturating_sub(PROMISED))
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
