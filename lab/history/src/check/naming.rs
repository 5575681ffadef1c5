//! When a name may rightly be taken, missing, or lead to something that is gone. Only the faults of
//! the nodes that kept it count.

use super::dependencies::Dependencies;
use super::hindrances::{self, calm};
use super::reach::lasts;
use super::{PROMISED, Verdict, breach};
use crate::call::{Failure, Request};
use crate::id::Nanos;
use crate::model::{Call, Hold, Kind, Model, Stream, Tenure};
use crate::report::Broken;
use crate::span::{NEVER, SECOND, Span, span};

/// A name may lead to a lost node until that node's lease with the arbiter has run out.
const STALE_NAME: Nanos = 11 * SECOND;

/// Whether a new generation of the arbiter may have been holding free names for their keepers.
pub fn may_be_held_back(model: &Model, call: &Call) -> bool {
    // Its lease counts from its founding, which follows the restart by up to 3 s.
    let lately = call.during.widened(STALE_NAME + 2 * SECOND, 0);
    call.request.name().is_some()
        && call.failure == Some(Failure::ArbiterUnavailable)
        && (model.faults.arbiter_forgot(lately) || model.faults.were_all_members_killed(lately))
}

/// Whether the name that the call opens may have led to a node that was lost to it.
pub fn may_be_stale(model: &Model, call: &Call) -> bool {
    let Some(name) = call.request.name() else { return false };
    let troubles = Dependencies::new(model, call.during).call(call).troubles();
    troubles.iter().any(|trouble| trouble.strike.is_crash())
        || lasts(&troubles.iter().map(|trouble| trouble.during).collect())
        || lasts(&hindrances::alone(model, &model.processes.all[call.process], call.during))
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

/// Whether the FIFO, socket or listener may have lost its name to another by `at`: the name may have
/// lapsed while it lived, and some other call could then have taken it.
pub fn may_be_displaced(model: &Model, stream: &Stream, at: Nanos) -> bool {
    let owns_it = stream.fifo || matches!(stream.kind, Kind::Listener | Kind::Datagrams);
    let Some(name) = stream.name.as_deref().filter(|_| owns_it) else { return false };
    let lived = span(model.ends(stream).map(|end| end.asked).min().unwrap_or(NEVER), at);
    let is_rival = |call: &Call| {
        let mut holds = model.holds_of(&call.holds);
        makes_a_name(call)
            && !found_it_taken(model, call)
            && !holds.any(|hold| std::ptr::eq(&model.streams[hold.stream], stream))
            && may_be_unkept(model, name, span(lived.from, call.during.to.min(at)))
    };
    !model.faults.is_empty() && model.calls_on(name, lived).any(is_rival)
}

/// Whether a sharer of the name was displaced at a time at which a caller may have been waiting for it.
pub fn may_have_turned_callers_away(model: &Model, name: &str, call: Span) -> bool {
    model.sharers(name).any(|sharer| {
        life(model, sharer).within(span(0, sharer.told_lost)).meets(call.widened(SECOND, 0))
            && may_be_displaced(model, &model.streams[sharer.stream], call.to)
    })
}

/// Promise 16: a name has one listener. A second is made only if the name has lapsed, and the sharers
/// of the first are then told within the promised time of their node's being back with the arbiter.
pub fn check_call(model: &Model, call: &Call) -> Verdict {
    let (Request::Listen { name, .. }, &[made]) = (&call.request, &call.holds[..]) else {
        return Ok(());
    };
    let (new, at) = (&model.holds[made], call.during.to);
    let open = |hold: &Hold| {
        span(hold.opened, hold.closing.min(model.owner(hold).dying).min(hold.told_lost))
    };
    let is_rival = |old: &&Hold| old.stream != new.stream && open(old).covers(call.during);
    for old in model.sharers(name).filter(is_rival) {
        let (stream, who) = (&model.streams[old.stream], model.name(old));
        if !may_be_displaced(model, stream, at) {
            return breach(Broken::Misrouted, at, format!("`{name}` was given away beside {who}"));
        }
        let owner = model.owner(old);
        let accepts = stream.reads.iter().filter(|it| std::ptr::eq(&model.holds[it.hold], old));
        for accept in accepts {
            let both = model.witnessed(owner, accept.during).within(open(new));
            let away = owner.nodes_in(both).map(|node| model.faults.arbiter_shaken(node));
            let held_up = away.fold(hindrances::of_hold(model, old, both), |all, it| all.or(it));
            if let Some(untold) = calm(&held_up, both).next() {
                let evidence =
                    format!("{who} went on accepting {untold}, though `{name}` was another's");
                return breach(Broken::Hang, untold.from + PROMISED, evidence);
            }
        }
    }
    Ok(())
}

/// Whether the call was told that the name is in use, and no earlier try of its own can have taken it.
fn found_it_taken(model: &Model, call: &Call) -> bool {
    let (caller, faults) = (&model.processes.all[call.process], &model.faults);
    let is_shaken = |node| faults.arbiter_shaken(node).meets(call.during.widened(PROMISED, 0));
    matches!(call.failure, Some(Failure::NameInUse | Failure::WrongKind))
        && !caller.nodes_in(call.during).any(is_shaken)
        && hindrances::pauses(model, caller, call.during).is_empty()
}

fn makes_a_name(call: &Call) -> bool {
    matches!(
        call.request,
        Request::OpenFifo { .. } | Request::BindDatagram { .. } | Request::Listen { .. }
    )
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
