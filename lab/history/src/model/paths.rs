//! When two nodes were *cut off* from each other: no path worked in both directions, direct or
//! through a third node.

use super::{Faults, Strike};
use crate::event::Fault;
use crate::id::{Nanos, Node};
use crate::span::{SECOND, Span, Spans, span};

/// A cut with a way round counts as this much silence, while the way is found.
pub const REROUTING: Nanos = SECOND;
/// A fault of this length is owed an error, whatever follows it.
const LONG_FAULT: Nanos = 5 * SECOND;

/// What is to cross between two nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cargo {
    Heartbeats,
    /// A write of this many bytes.
    Bytes(u32),
}

impl Faults {
    /// When the two may have been cut off, or been looking for the way round a cut.
    pub fn maybe_cut_off(&self, a: Node, b: Node, window: Span) -> Spans {
        let hop =
            |x, y| self.cuts(x, y, window).map(|cut| cut.maybe.within(window)).collect::<Spans>();
        let direct = hop(a, b);
        if direct.is_empty() {
            return direct;
        }
        let separating = self.cuts(a, b, window).filter(|cut| cut.separates(a, b));
        let separated: Spans = separating.map(|cut| cut.maybe).collect();
        let barred =
            |c| hop(a, c).or(&hop(c, b)).or(&self.of_no_use(c, a)).or(&self.of_no_use(c, b));
        let onsets = self.cuts(a, b, window).map(|cut| cut.maybe.first(REROUTING).within(window));
        self.without_way_round(a, b, &direct, &separated, barred).or(&onsets.collect())
    }

    /// When `cargo` surely could not be exchanged. A write goes from `a` to `b`.
    pub fn surely_cut_off(&self, a: Node, b: Node, window: Span, cargo: Cargo) -> Spans {
        let direct = self.surely_cut(a, b, window, cargo);
        if direct.is_empty() {
            return direct;
        }
        let separating = self.cuts(a, b, window).filter(|cut| cut.separates(a, b));
        let separated = separating.filter(|cut| cut.is_total()).map(|cut| cut.surely).collect();
        self.without_way_round(a, b, &direct, &separated, |c| {
            let stops = self.of(c, window).filter(|strike| strike.stops());
            let hops =
                self.surely_cut(a, c, window, cargo).or(&self.surely_cut(c, b, window, cargo));
            hops.or(&stops.map(|stop| stop.surely).collect())
        })
    }

    /// Whether nothing that `from` sent at `at` could get to `to`, even with no answer coming back.
    pub fn is_blocked(&self, from: Node, to: Node, at: Nanos) -> bool {
        let then = span(at, at + 1);
        let hop = |x, y| self.cuts(x, y, then).any(|cut| cut.is_total() && cut.blocks(x, y));
        let barred = |c| hop(from, c) || hop(c, to) || self.of(c, then).any(Strike::stops);
        hop(from, to) && self.nodes().filter(|c| ![from, to].contains(c)).all(barred)
    }

    /// A paused node's kernel goes on taking in what `peer` sends. If a cut of only that direction
    /// outlasts a short pause, the node answers all of it on waking, so the cut is a fault of its own.
    pub fn surely_paused(&self, node: Node, peer: Node, window: Span) -> Spans {
        let cuts =
            self.cuts(peer, node, window).filter(|cut| cut.is_total() && !cut.blocks(node, peer));
        let deaf: Spans = cuts.map(|cut| cut.surely).collect();
        self.pauses(node, window).map(|pause| until_outlasted(pause.surely, &deaf)).collect()
    }

    /// The part of `direct` that lies in `separated`, or in which every third node is `barred`.
    fn without_way_round(
        &self,
        a: Node,
        b: Node,
        direct: &Spans,
        separated: &Spans,
        barred: impl Fn(Node) -> Spans,
    ) -> Spans {
        let mut in_question = direct.without(separated);
        for third in self.nodes().filter(|third| ![a, b].contains(third)) {
            if in_question.is_empty() {
                break;
            }
            in_question = in_question.and(&barred(third));
        }
        direct.and(separated).or(&in_question)
    }

    /// A cut of one direction that outlasts a short cut of the other is a fault of its own: what was
    /// sent just before it began can be answered as soon as the other ends.
    fn surely_cut(&self, a: Node, b: Node, window: Span, cargo: Cargo) -> Spans {
        let blocked = |from, to, cargo| {
            let stops_it = |cut: &&Strike| match (&cut.fault, cargo) {
                (&Fault::DataCut { passes, .. }, Cargo::Bytes(len)) => len > passes,
                _ => cut.is_total(),
            };
            let cuts = self.cuts(from, to, window).filter(|cut| cut.blocks(from, to));
            cuts.filter(stops_it).map(|cut| cut.surely).collect::<Spans>()
        };
        let answer = if cargo == Cargo::Heartbeats { cargo } else { Cargo::Bytes(1) };
        let (there, back) = (blocked(a, b, cargo), blocked(b, a, answer));
        let cuts = there.iter().map(|cut| until_outlasted(cut, &back));
        cuts.chain(back.iter().map(|cut| until_outlasted(cut, &there))).collect()
    }
}

/// If `fault` is short, and one of `others` begins in it and ends after it, only the part before that.
fn until_outlasted(fault: Span, others: &Spans) -> Span {
    let outlasts =
        |next: &Span| fault.from < next.from && next.from <= fault.to && fault.to < next.to;
    let next = others.iter().find(outlasts).filter(|_| fault.length() < LONG_FAULT);
    next.map_or(fault, |next| span(fault.from, next.from - 1))
}
