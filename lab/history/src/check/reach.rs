//! When two processes could not reach each other, following both through their moves.

use super::limits::Case;
use super::verdicts::in_doubt;
use crate::id::{Nanos, Node};
use crate::model::{Cargo, Faults, Process, SHORT_FAULT, Stay, Tenure};
use crate::span::{MILLISECOND, NEVER, Span, Spans, span};

/// Faults closer together than this count as one, since no heartbeat need have passed between.
const RECOVERY: Nanos = 2_250 * MILLISECOND;

/// Whether the spans add up to a fault that is not short.
pub fn lasts(spans: &Spans) -> bool {
    let (mut total, mut last) = (0, 0);
    spans.iter().any(|span| {
        total = span.length() + if span.from < last + RECOVERY { total } else { 0 };
        last = span.to;
        total >= SHORT_FAULT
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
            let ends = [(a, mine.during.from), (b, its.during.from)];
            all_pairs = all_pairs.and(&nodes_apart(faults, ends, during, cargo));
            if all_pairs.is_empty() {
                break;
            }
        }
        apart.extend(all_pairs.iter());
    }
    apart.into_iter().collect()
}

/// When `cargo` may have passed between the process and the node that took up `tenure`.
pub fn maybe_reaches(
    faults: &Faults,
    process: &Process,
    tenure: &Tenure,
    window: Span,
    cargo: Cargo,
) -> Spans {
    let mut reached = Spans::NONE;
    for stay in process.stays_in(window) {
        let during = stay.during.within(window).within(tenure.during);
        for node in stay.nodes().filter(|_| !during.is_empty()) {
            let ends = [(node, stay.during.from), (tenure.node, tenure.during.from)];
            reached = reached.or(&nodes_apart(faults, ends, during, cargo).gaps(during));
        }
    }
    reached
}

/// Each node comes with a time at which the run of it that is meant was alive.
fn nodes_apart(faults: &Faults, ends: [(Node, Nanos); 2], during: Span, cargo: Cargo) -> Spans {
    let [(a, _), (b, _)] = ends;
    let [a_paused, b_paused] =
        [(a, b), (b, a)].map(|(node, peer)| faults.surely_paused(node, peer, during));
    // While both stand still, neither is there to miss the other.
    let one_paused = a_paused.or(&b_paused).without(&a_paused.and(&b_paused));
    let crashes = ends.into_iter().filter_map(|(node, since)| faults.crash(node, since));
    let down = crashes.map(|crash| span(crash.surely.from, NEVER));
    faults.surely_cut_off(a, b, during, cargo).iter().chain(down).chain(one_paused.iter()).collect()
}

/// Whether what `asker` sent as `call` began could arrive, at once or when a cut healed, and the
/// answer be let through in the same way by its end. The answer comes from the other's node, or by way of one
/// of the `holders`. One that is `relayed` needs no way back at all.
pub fn could_answer(
    faults: &Faults,
    (asker, other): (&Process, &Process),
    call: Span,
    holders: &[Node],
    relayed: bool,
) -> bool {
    let instant = |at| span(at, at + 1);
    // The moments of the call from `since` on at which the way from one node to another opened.
    let chances = |from, to, since| {
        let healings = faults.cuts(from, to, call).map(|cut| cut.maybe.to.saturating_add(1));
        let moments = healings.filter(move |at| (since..call.to).contains(at)).chain([since]);
        moments.filter(move |&at| !faults.is_blocked(from, to, at))
    };
    overlaps(asker, other, instant(call.from)).any(|(mine, its, _)| {
        pairs(mine, its).any(|(a, b)| {
            chances(a, b, call.from).filter(|&at| at <= its.during.to).any(|at| {
                let paused = faults.pauses(b, instant(at)).next().is_some();
                let dead = faults.crash(b, its.during.from).is_some_and(|it| it.maybe.from <= at);
                let told = holders.iter().filter(|&&holder| !faults.is_blocked(b, holder, at));
                let heard_at = |node| {
                    told.clone().chain([&b]).any(|&from| {
                        !faults.is_blocked(from, node, call.to)
                            || chances(from, node, at).any(|healed| healed > at)
                    })
                };
                !(paused || dead) && (relayed || asker.nodes_in(instant(call.to)).any(heard_at))
            })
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
                apart.extend(faults.alone(a).within(during).iter());
            }
            apart.extend(faults.maybe_cut_off(a, b, during).iter());
            let pauses = faults.pauses(a, during).chain(faults.pauses(b, during));
            apart.extend(pauses.map(|pause| pause.maybe.within(during)));
        }
    }
    let apart: Spans = apart.into_iter().collect();
    apart.or(&in_doubt(case, one, window)).or(&in_doubt(case, other, window))
}

/// When the process's node had been out of touch with `node` for 1.5 s without a break, and still was.
/// That is no short fault, though the process or its stream may have come there only late in it.
pub fn long_apart(faults: &Faults, process: &Process, node: Node, window: Span) -> Spans {
    let mut apart = Vec::new();
    for stay in process.stays_in(window).iter().filter(|_| !window.is_empty()) {
        let during = stay.during.within(window);
        let earlier = during.widened(SHORT_FAULT, 0);
        for own in stay.nodes().filter(|&own| own != node) {
            let pauses = faults.pauses(own, earlier).chain(faults.pauses(node, earlier));
            let pauses: Spans = pauses.map(|pause| pause.maybe.within(earlier)).collect();
            let all = faults.maybe_cut_off(own, node, earlier).or(&pauses);
            apart.extend(all.iter().map(|it| span(it.from + SHORT_FAULT, it.to).within(during)));
        }
    }
    apart.into_iter().filter(|it| !it.is_empty()).collect()
}

/// No less than the time in `window` for which the process's own nodes, or its own moves, may have
/// kept it from others. It is far cheaper than `maybe_apart`, and needs no second process.
pub fn silence_at_most(faults: &Faults, process: &Process, window: Span) -> Nanos {
    let of_stay = |stay: &Stay| {
        let of_node = |node| faults.silenced(node).meeting(window).map(|it| it.within(window));
        let sealed = stay.attempt.map(|_| stay.during.within(window));
        stay.nodes().flat_map(of_node).chain(sealed).map(Span::length).sum::<Nanos>()
    };
    process.stays_in(window).iter().map(of_stay).fold(0, Nanos::saturating_add).min(NEVER)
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
