//! When two processes could not reach each other, following both through their moves.

use super::limits::Case;
use super::verdicts::in_doubt;
use crate::id::{Nanos, Node};
use crate::model::{Cargo, Faults, Model, Process, SHORT_FAULT, Stay, Strike};
use crate::span::{MILLISECOND, NEVER, Span, Spans, span};

/// Faults count as one if no heartbeat need have passed between them. A link backs off for up to twice
/// as long as it has been out, beginning with the first of these and never beyond the second.
const RECOVERY_MIN: Nanos = 250 * MILLISECOND;
const RECOVERY_MAX: Nanos = 2_250 * MILLISECOND;

/// Whether the spans add up to a fault that is not short.
pub fn lasts(spans: &Spans) -> bool {
    lasts_beyond(spans, |_| 0)
}

/// Whether they add up to one for which a node may be given up.
pub fn loses(model: &Model, spans: &Spans) -> bool {
    // A stream can be made across a cut that small frames pass, and the nodes' clock has been running by then.
    let age = |at: Nanos| at - model.faults.oldest_data_cut(at).unwrap_or(at);
    lasts_beyond(spans, |first| model.faults.grace().saturating_sub(age(first)))
}

/// Of the times at which a node was `alone`. A crash can be proved, so those that may stem from one count as if
/// they had lasted until the `give-up`.
pub fn as_if_given_up(faults: &Faults, alone: &Spans) -> Spans {
    let has_crash =
        |during: Span| faults.nodes().any(|node| faults.of(node, during).any(Strike::is_crash));
    let is_proved = |during| faults.grace() > 0 && lasts(alone) && has_crash(during);
    alone.iter().map(|it| it.widened(0, if is_proved(it) { faults.grace() } else { 0 })).collect()
}

/// `grace` gives how much longer than a short fault one must last that begins at a given time.
fn lasts_beyond(spans: &Spans, grace: impl Fn(Nanos) -> Nanos) -> bool {
    let (mut total, mut first, mut last) = (0, 0, 0);
    spans.iter().any(|span| {
        if total == 0 || span.from >= last + RECOVERY_MAX.min(RECOVERY_MIN + 2 * total) {
            (total, first) = (0, span.from);
        }
        (total, last) = (total + span.length(), span.to);
        total >= SHORT_FAULT && last - first >= SHORT_FAULT + grace(first)
    })
}

/// When `cargo` cannot have passed from `one` to `other`, on whichever of its nodes each was.
pub fn surely_apart(
    faults: &Faults,
    one: &Process,
    other: &Process,
    window: Span,
    cargo: Cargo,
) -> Spans {
    let mut apart = Vec::new();
    for (mine, its, during) in overlaps(one, other, window) {
        let mut all_pairs = Spans::of(during);
        for (a, b) in pairs(mine, its) {
            let [a_paused, b_paused] =
                [(a, b), (b, a)].map(|(node, peer)| faults.surely_paused(node, peer, during));
            // While both stand still, neither is there to miss the other.
            let one_paused = a_paused.or(&b_paused).without(&a_paused.and(&b_paused));
            let crashes = [faults.crash(a, mine.during.from), faults.crash(b, its.during.from)];
            let down = crashes.into_iter().flatten().map(|crash| span(crash.surely.from, NEVER));
            let cut_off = faults.surely_cut_off(a, b, during, cargo);
            all_pairs =
                all_pairs.and(&cut_off.iter().chain(down).chain(one_paused.iter()).collect());
            if all_pairs.is_empty() {
                break;
            }
        }
        apart.extend(all_pairs.iter());
    }
    apart.into_iter().collect()
}

/// Whether what `asker` sent as `call` began could arrive, and an answer sent then be let through as
/// it ended. An answer that is `relayed` needs no way back from that node.
pub fn could_answer(
    faults: &Faults,
    asker: &Process,
    other: &Process,
    call: Span,
    relayed: bool,
) -> bool {
    let began = span(call.from, call.from + 1);
    overlaps(asker, other, began).any(|(mine, its, _)| {
        pairs(mine, its).any(|(a, b)| {
            let paused = faults.pauses(b, began).next().is_some();
            let dead =
                faults.crash(b, its.during.from).is_some_and(|crash| crash.maybe.from <= call.from);
            let heard_at = |node| relayed || !faults.is_blocked(b, node, call.to);
            let ended = span(call.to, call.to + 1);
            !(paused || dead || faults.is_blocked(a, b, call.from))
                && asker.nodes_in(ended).any(heard_at)
        })
    })
}

/// When they may have been out of touch, on any of their nodes.
pub fn maybe_apart(case: &Case, one: &Process, other: &Process, window: Span) -> Spans {
    let faults = &case.faults;
    let mut apart = Vec::new();
    for (mine, its, during) in overlaps(one, other, window) {
        for (a, b) in pairs(mine, its) {
            if a == b {
                // Ends on one node still need a second node.
                apart.extend(as_if_given_up(faults, &faults.alone(a).within(during)).iter());
            }
            apart.extend(faults.maybe_cut_off(a, b, during).iter());
            let pauses = faults.pauses(a, during).chain(faults.pauses(b, during));
            apart.extend(pauses.map(|pause| pause.maybe.within(during)));
        }
    }
    let apart: Spans = apart.into_iter().collect();
    apart.or(&in_doubt(case, one, window)).or(&in_doubt(case, other, window))
}

/// When the process may have been cut off from `node`.
pub fn maybe_cut_from(faults: &Faults, process: &Process, node: Node, window: Span) -> Spans {
    let mut apart = Vec::new();
    for stay in process.stays_in(window).iter().filter(|_| !window.is_empty()) {
        for own in stay.nodes() {
            apart.extend(faults.maybe_cut_off(own, node, stay.during.within(window)).iter());
        }
    }
    apart.into_iter().collect()
}

/// Each pair of their stays that overlap in `window`.
fn overlaps<'a>(
    one: &'a Process,
    other: &'a Process,
    window: Span,
) -> impl Iterator<Item = (&'a Stay, &'a Stay, Span)> {
    other.stays_in(window).iter().flat_map(move |its| {
        let during = its.during.within(window);
        one.stays_in(during).iter().map(move |mine| (mine, its, mine.during.within(during)))
    })
}

fn pairs<'a>(mine: &'a Stay, its: &'a Stay) -> impl Iterator<Item = (Node, Node)> + 'a {
    mine.nodes().flat_map(|a| its.nodes().map(move |b| (a, b)))
}
