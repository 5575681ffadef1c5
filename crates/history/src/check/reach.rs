//! When two processes could not reach each other, following both through their moves.

use crate::id::{Nanos, Node};
use crate::model::{Faults, Model, Process, Stay, Strike};
use crate::span::{NEVER, Span, Spans, span};

use super::PROMISED;

/// When nothing can have passed between them, on whichever of its nodes each was.
pub fn surely_apart(faults: &Faults, one: &Process, other: &Process, window: Span) -> Spans {
    let mut apart = Vec::new();
    for (mine, its, during) in overlaps(one, other, window, 0) {
        let mut all_pairs = Spans::of(during);
        for (a, b) in pairs(mine, its) {
            let [a_paused, b_paused] =
                [(a, b), (b, a)].map(|(node, peer)| surely_paused(faults, node, peer, during));
            // While both stand still, neither is there to miss the other.
            let one_paused = a_paused.or(&b_paused).and(&a_paused.and(&b_paused).gaps(during));
            let cuts = surely_cut(faults, a, b, during).into_iter();
            let crashes = [faults.crash(a, mine.during.from), faults.crash(b, its.during.from)];
            let down = crashes.into_iter().flatten().map(|crash| span(crash.surely.from, NEVER));
            all_pairs = all_pairs.and(&cuts.chain(down).chain(one_paused.iter()).collect());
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
    let blocked =
        |at: Nanos, from, to| faults.cuts(span(at, at + 1)).any(|cut| cut.blocks(from, to));
    let began = span(call.from, call.from + 1);
    overlaps(asker, other, began, 0).any(|(mine, its, _)| {
        pairs(mine, its).any(|(a, b)| {
            let paused = faults.pauses(b).any(|pause| pause.maybe.meets(began));
            let dead =
                faults.crash(b, its.during.from).is_some_and(|crash| crash.maybe.from <= call.from);
            let heard_at = |node| relayed || node == b || !blocked(call.to, b, node);
            let ended = span(call.to, call.to + 1);
            !(paused || dead || blocked(call.from, a, b)) && asker.nodes_in(ended).any(heard_at)
        })
    })
}

/// A cut of one direction that outlasts a short cut of the other is a fault of its own: what was sent just
/// before it began can be answered as soon as the other ends.
fn surely_cut(faults: &Faults, a: Node, b: Node, during: Span) -> Vec<Span> {
    let [there, back] = [(a, b), (b, a)].map(|(from, to)| {
        let cuts = faults.cuts(during).filter(|cut| cut.blocks(from, to));
        cuts.map(|cut| cut.surely).collect::<Spans>()
    });
    let cuts = there.iter().map(|cut| until_outlasted(cut, &back));
    cuts.chain(back.iter().map(|cut| until_outlasted(cut, &there))).collect()
}

/// A paused node's kernel goes on taking in what `peer` sends. If a cut of only that direction outlasts
/// a short pause, the node answers all of it on waking, so the cut is again a fault of its own.
fn surely_paused(faults: &Faults, node: Node, peer: Node, during: Span) -> Spans {
    let cuts = faults.cuts(during).filter(|cut| cut.blocks(peer, node) && !cut.blocks(node, peer));
    let deaf: Spans = cuts.map(|cut| cut.surely).collect();
    faults.pauses(node).map(|pause| until_outlasted(pause.surely, &deaf)).collect()
}

/// If `fault` is short, and one of `others` begins in it and ends after it, only the part before that.
fn until_outlasted(fault: Span, others: &Spans) -> Span {
    let outlasts =
        |next: &Span| fault.from < next.from && next.from <= fault.to && fault.to < next.to;
    let next = others.iter().find(outlasts).filter(|_| fault.length() < PROMISED);
    next.map_or(fault, |next| span(fault.from, next.from - 1))
}

/// When something between them may have been held up, on any of their nodes.
pub fn maybe_apart(model: &Model, one: &Process, other: &Process, window: Span) -> Spans {
    let faults = &model.faults;
    let mut apart = Vec::new();
    for (mine, its, during) in overlaps(one, other, window, 0) {
        for (a, b) in pairs(mine, its) {
            if a == b {
                // Ends on one node still need a second node.
                apart.extend(faults.alone(a, during).iter());
            }
            let cuts = faults.cuts(during).filter(|cut| cut.cuts(a, b));
            let strikes = cuts.chain(faults.pauses(a)).chain(faults.pauses(b));
            apart.extend(strikes.map(|strike| strike.maybe.within(during)));
        }
    }
    let moving = [one, other].into_iter().flat_map(|process| in_doubt(model, process, window));
    apart.into_iter().chain(moving).collect()
}

/// When `one` may have been out of touch with a shared inbox that was on `reader`'s node, or had
/// just been. What stops or isolates that node does not count: the inbox must then fail over.
pub fn maybe_off_holder(model: &Model, one: &Process, reader: &Process, window: Span) -> Spans {
    let faults = &model.faults;
    let mut apart = Vec::new();
    for (mine, its, during) in overlaps(one, reader, window, PROMISED) {
        for (a, b) in pairs(mine, its) {
            apart.extend(faults.alone(a, during).iter());
            let parts = |cut: &&Strike| cut.cuts(a, b) && !cut.isolates(b);
            let strikes = faults.cuts(during).filter(parts).chain(faults.pauses(a));
            apart.extend(strikes.map(|strike| strike.maybe.within(during)));
        }
    }
    apart.into_iter().chain(in_doubt(model, one, window)).collect()
}

/// When a sealed move had lost one of its two nodes, or their link, and the arbiter was no help.
pub fn in_doubt<'a>(
    model: &'a Model,
    process: &'a Process,
    window: Span,
) -> impl Iterator<Item = Span> + 'a {
    let faults = &model.faults;
    let sealed = process.stays_in(window).iter().filter(|stay| stay.nodes[0] != stay.nodes[1]);
    sealed.flat_map(move |&Stay { during, nodes: [source, target] }| {
        let parts = |s: &Strike| s.strikes(source) || s.strikes(target) || s.cuts(source, target);
        let shaken = |node| !faults.arbiter_shaken(node, during.widened(PROMISED, 0)).is_empty();
        let stuck = faults.during(during).any(parts) && (shaken(source) || shaken(target));
        stuck.then(|| during.within(window))
    })
}

/// Each pair of their stays that overlap in `window`, if `other` lingers so long after leaving.
fn overlaps<'a>(
    one: &'a Process,
    other: &'a Process,
    window: Span,
    linger: u64,
) -> impl Iterator<Item = (&'a Stay, &'a Stay, Span)> {
    other.stays_in(window.widened(linger, 0)).iter().flat_map(move |its| {
        let during = its.during.widened(0, linger).within(window);
        one.stays_in(during).iter().map(move |mine| (mine, its, mine.during.within(during)))
    })
}

fn pairs<'a>(mine: &'a Stay, its: &'a Stay) -> impl Iterator<Item = (Node, Node)> + 'a {
    mine.nodes().flat_map(|a| its.nodes().map(move |b| (a, b)))
}
