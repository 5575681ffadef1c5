//! What the faults of a shared stream's holder and standby may do to one of its users.
//!
//! The stream must outlive any one of them. So the failure of a node excuses a loss only together
//! with that of the other copy, or with a lack of the arbiter. That is limit C.

use rustc_hash::FxHashMap;

use super::PROMISED;
use super::reach::{lasts, loses, maybe_cut_from};
use super::stalls::lacking_verdict;
use crate::event::Fault;
use crate::id::{Nanos, Node};
use crate::model::{Duty, Model, Process, SHORT_FAULT, Stream, Strike, Tenure};
use crate::span::{MILLISECOND, NEVER, Span, Spans, span};

/// A silence of this length can start a failover, and so leave one copy for a moment.
const FAILOVER_FROM: Nanos = 300 * MILLISECOND;
/// A new copy counts once it is this old, when its holder and the stream's users know of it.
const COPY_SETTLES: Nanos = 500 * MILLISECOND;
/// After a fault, a standby may stay in its holder's zone for this long.
const SPREADING: Nanos = 6 * PROMISED;

/// A node with a copy crashed, was paused, or lost its path to a user or to another copy.
struct Failure<'a> {
    tenure: &'a Tenure,
    during: Span,
    crash: Option<&'a Strike>,
    /// The other node with a copy, if it was only from that one that it was cut.
    rival: Option<Node>,
    /// When the latest cut of its node that was then in force had struck.
    cut_by: Option<Nanos>,
}

/// When `user` may have been cut off from a holder that could go on without it. A holder that has
/// lost its standby and cannot replace it is no such one: the stream must then fail over.
pub fn maybe_off_holder(model: &Model, stream: &Stream, user: &Process, window: Span) -> Spans {
    let faults = &model.faults;
    let mut apart = Spans::NONE;
    for (holder, during) in holders(stream).map(|(node, during)| (node, during.within(window))) {
        let mut cut_off = maybe_cut_from(faults, user, holder, during);
        for standby in stream.tenures_as(Duty::Standby).filter(|it| it.during.meets(during)) {
            if !cut_off.is_empty() {
                let helpless = faults.alone(holder).or(&faults.arbiter_out_for_bids(holder));
                let parted =
                    faults.maybe_cut_off(holder, standby.node, standby.during.within(during));
                cut_off = cut_off.without(&parted.and(&helpless));
            }
        }
        apart = apart.or(&cut_off);
    }
    apart
}

/// When the stream had no holder, and every standby may have been paused or cut off from `user`.
pub fn maybe_off_heirs(model: &Model, stream: &Stream, user: &Process, window: Span) -> Spans {
    let faults = &model.faults;
    let mut apart: Spans = stream.tenures_as(Duty::Standby).map(|it| it.during).collect();
    let held: Spans = stream.tenures_as(Duty::Holder).map(|it| it.during).collect();
    apart = apart.within(window).without(&held);
    for standby in stream.tenures_as(Duty::Standby) {
        if apart.meets(standby.during) {
            let during = standby.during.within(window);
            let pauses = faults.pauses(standby.node, during).map(|pause| pause.maybe).collect();
            let silent = maybe_cut_from(faults, user, standby.node, during).or(&pauses);
            apart = apart.without(&silent.gaps(during));
        }
    }
    apart
}

/// When the holder of the moment had crashed, or was paused or cut from the others. It has not
/// failed just because `user` or its standby is cut off.
pub fn holder_faults(model: &Model, stream: &Stream, user: &Process, window: Span) -> Vec<Span> {
    let mut failures = failures(model, stream, user, window);
    failures.retain(|it| {
        let is_alone = |node| model.faults.alone(node).meets(it.during);
        it.crash.is_some()
            || model.faults.pauses(it.tenure.node, it.during).next().is_some()
            || is_alone(it.tenure.node)
            || it.rival.is_some_and(|rival| !is_alone(rival))
    });
    let of_holder = failures.iter().filter(|failure| {
        failure.tenure.duty == Duty::Holder
            && failure.during.from <= failure.tenure.during.to + COPY_SETTLES
    });
    // A standby that is about to take over is the only holder that there is.
    let of_heir = failures.iter().filter(|failure| {
        let at = Span::at(failure.during.from);
        let in_order = |holder: &Tenure| {
            holder.during.covers(at)
                && !failures.iter().any(|it| it.tenure.node == holder.node && it.during.meets(at))
        };
        failure.tenure.duty == Duty::Standby
            && failure.tenure.during.meets(at)
            && !stream.tenures_as(Duty::Holder).any(in_order)
    });
    let struck = |it: &Failure| it.crash.map_or(it.during, |crash| span(crash.surely.from, NEVER));
    let mut struck: Vec<Span> = of_holder.chain(of_heir).map(struck).collect();
    struck.sort_unstable();
    struck
}

/// Whether, for `user`, both copies failed, or one did and no verdict could be had.
pub fn may_have_failed(model: &Model, stream: &Stream, user: &Process, window: Span) -> bool {
    let failures = failures(model, stream, user, window.widened(model.given_up(), 0));
    let is_given_up = |it: &Failure| {
        it.crash.is_some() || it.during.length() >= SHORT_FAULT + model.faults.grace()
    };
    failures.iter().filter(|it| is_given_up(it) && it.during.meets(window)).any(|severe| {
        lacks_verdict(model, stream, &failures, severe, window.to)
            || failures.iter().any(|other| leave_no_copy(model, stream, &failures, [severe, other]))
    }) || has_lost_verdict(model, stream, window)
}

/// Whether the stream waited in `window` for a verdict that the arbiter may have forgotten.
pub fn has_lost_verdict(model: &Model, stream: &Stream, window: Span) -> bool {
    let waits = lacking_verdict(model, stream, span(0, window.to));
    waits.meeting(window).any(|wait| model.faults.arbiter_forgot(wait.widened(model.given_up(), 0)))
}

/// Whether the saved bytes may be gone by the end of `window`. That takes the death of every node
/// with a copy, or of one of them together with the loss of a verdict that the other needed. In that
/// case they must be offered for recovery, so it counts only if they `may_be_offered`.
pub fn may_have_died(
    model: &Model,
    stream: &Stream,
    user: &Process,
    window: Span,
    may_be_offered: bool,
) -> bool {
    let faults = &model.faults;
    let copies = stream.tenures.iter().filter(|it| matches!(it.duty, Duty::Holder | Duty::Standby));
    let death = |copy: &Tenure| {
        let crash = faults.crash(copy.node, copy.during.from)?.maybe.from;
        (crash <= window.to && crash <= copy.during.to + COPY_SETTLES).then_some(crash)
    };
    // One that gave up out of the other's reach, and died or was drained before it could say so, is as good as dead.
    let died_unheard = |copy: &Tenure| {
        let is_end = |it: &&Strike| it.is_crash() || it.fault == Fault::Drained(copy.node);
        let ends = faults.of(copy.node, span(copy.during.to, NEVER)).filter(is_end);
        let crash = ends.map(|it| it.maybe.from).filter(|&at| at >= copy.during.to).min()?;
        let unheard = span(copy.during.to, crash.saturating_sub(PROMISED).max(copy.during.to) + 1);
        let is_parted = |other: &Tenure| {
            let pauses = faults.pauses(other.node, unheard).map(|pause| pause.maybe).collect();
            let apart = faults.maybe_cut_off(copy.node, other.node, unheard).or(&pauses);
            other.node != copy.node && other.during.meets(unheard) && apart.gaps(unheard).is_empty()
        };
        (crash <= window.to && copies.clone().any(is_parted)).then_some(crash)
    };
    let is_forgotten = |copy: &Tenure| {
        let died = death(copy).or_else(|| died_unheard(copy));
        died.is_some_and(|at| has_lost_verdict(model, stream, span(at, window.to).within(window)))
    };
    // A holder counts on a recruit from the moment that it sends the seed, which may never arrive.
    if may_be_offered && copies.clone().chain(stream.tenures_as(Duty::Recruit)).any(is_forgotten) {
        return true;
    }
    let deaths = copies.clone().filter_map(death);
    let Some(last) = deaths.filter(|&at| at + model.given_up() >= window.from).max() else {
        return false;
    };
    let outlives = |copy: &Tenure| {
        copy.during.covers(span(last.saturating_sub(COPY_SETTLES), last))
            && faults.crash(copy.node, last - 1).is_none_or(|it| it.maybe.from > window.to)
    };
    !copies.clone().any(outlives) && may_have_failed(model, stream, user, window)
}

impl Failure<'_> {
    fn is_severe(&self) -> bool {
        self.crash.is_some() || self.during.length() >= SHORT_FAULT
    }
}

/// Only a copy that the user can still reach is of any use to it, so only that one's access counts.
fn lacks_verdict(
    model: &Model,
    stream: &Stream,
    all: &[Failure],
    failure: &Failure,
    until: Nanos,
) -> bool {
    let bidding = span(failure.during.from, until.min(failure.during.from + model.given_up()));
    let is_gone = |node| {
        let mut own = all.iter().filter(|it| it.tenure.node == node && it.rival.is_none());
        own.any(|it| it.is_severe() && it.during.meets(bidding))
    };
    let mut bidders = stream.tenures.iter().filter(|it| {
        matches!(it.duty, Duty::Holder | Duty::Standby)
            && it.during.meets(bidding)
            && !is_gone(it.node)
    });
    model.faults.arbiter_forgot(bidding.widened(PROMISED, 0))
        || bidders.any(|bidder| lasts(&model.faults.arbiter_out(bidder.node).within(bidding)))
}

/// Whether the two failures struck the holder and another copy, with no new copy made in between.
fn leave_no_copy(model: &Model, stream: &Stream, all: &[Failure], mut two: [&Failure; 2]) -> bool {
    two.sort_by_key(|failure| failure.during.from);
    let [first, second] = two;
    let between = span(first.during.from, second.during.from);
    let is_new_copy = |standby: &Tenure| {
        let failed = |it: &Failure| {
            it.tenure.node == standby.node && it.during.meets(between.widened(0, model.given_up()))
        };
        let settled = standby.during.from + COPY_SETTLES;
        between.covers(span(standby.during.from, settled))
            && standby.during.to > between.to
            && !all.iter().any(failed)
    };
    let one_zone = first.crash.zip(second.crash).is_some_and(|(first, second)| {
        model.faults.are_one_zones_loss(first, second, between.from.saturating_sub(SPREADING))
    });
    // A cut between the copies shows at both, and is one fault with what else that cut does.
    let one_cut = match (first.rival, second.rival) {
        (None, None) => false,
        (Some(_), Some(_)) => true,
        _ => {
            first.during.meets(second.during)
                && first.cut_by.is_some_and(|it| Some(it) == second.cut_by)
        }
    };
    let distinct = first.tenure.node != second.tenure.node && !one_cut;
    distinct
        && two.iter().any(|it| it.tenure.duty == Duty::Holder)
        && (first.is_severe() || first.during.length() >= FAILOVER_FROM)
        && second.is_severe()
        && between.length() <= PROMISED
        && !one_zone
        && !stream.tenures_as(Duty::Standby).any(is_new_copy)
}

fn failures<'a>(
    model: &'a Model,
    stream: &'a Stream,
    user: &Process,
    window: Span,
) -> Vec<Failure<'a>> {
    let faults = &model.faults;
    let needed = |tenure: &Tenure| tenure.during.widened(0, model.given_up()).within(window);
    let copies: Vec<&Tenure> = stream.tenures.iter().filter(|it| !needed(it).is_empty()).collect();
    // A stream can have hundreds of tenures on a few nodes, most of which were never cut from each other.
    let mut parted = FxHashMap::default();
    let mut were_parted = |a, b| {
        *parted.entry((a, b)).or_insert_with(|| !faults.maybe_cut_off(a, b, window).is_empty())
    };
    let mut failures = Vec::new();
    for &tenure in &copies {
        let (node, during) = (tenure.node, needed(tenure));
        let failure = |during: Span, rival: Option<Node>| {
            let began = span(during.from, during.from + 1);
            let others = rival.into_iter().chain(user.nodes_in(began).filter(|_| rival.is_none()));
            let cuts = others.flat_map(|other| faults.cuts(node, other, began));
            Failure {
                tenure,
                during,
                crash: None,
                rival,
                cut_by: cuts.map(|cut| cut.maybe.from).max(),
            }
        };
        let crash =
            faults.crash(node, tenure.during.from).filter(|it| it.disturbance().meets(during));
        failures.extend(crash.map(|it| Failure {
            crash,
            cut_by: None,
            ..failure(it.disturbance(), None)
        }));
        let pauses = faults.pauses(node, during).map(|pause| pause.maybe.within(during)).collect();
        let silent = match user.nodes_in(during).any(|it| were_parted(it, node)) {
            true => maybe_cut_from(faults, user, node, during).or(&pauses),
            false => pauses,
        };
        failures.extend(joined(model, &silent).map(|during| failure(during, None)));
        for other in copies.iter().filter(|it| it.node != node) {
            let both = during.within(needed(other));
            let is_pair = !both.is_empty() && [tenure.duty, other.duty].contains(&Duty::Holder);
            if is_pair && were_parted(node, other.node) {
                let parted = faults.maybe_cut_off(node, other.node, both);
                failures
                    .extend(joined(model, &parted).map(|during| failure(during, Some(other.node))));
            }
        }
    }
    failures
}

/// Each of the spans, and if short ones add up to a long fault, that as well.
fn joined<'a>(model: &'a Model, spans: &'a Spans) -> impl Iterator<Item = Span> + 'a {
    let adding_up = spans.iter().filter_map(|first| {
        let soon = spans.within(span(first.from, first.from + model.given_up()));
        let last = soon.iter().next_back()?;
        (first.length() < SHORT_FAULT + model.faults.grace() && loses(model, &soon))
            .then_some(span(first.from, last.to))
    });
    spans.iter().chain(adding_up)
}

/// Each holder in turn, until it stopped or the next began.
fn holders(stream: &Stream) -> impl Iterator<Item = (Node, Span)> {
    let tenures = stream.tenures_as(Duty::Holder);
    let next = tenures.clone().skip(1).map(|next| next.during.from).chain([NEVER]);
    tenures.zip(next).map(|(holder, next)| (holder.node, holder.during.within(span(0, next))))
}
