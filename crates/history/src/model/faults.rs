//! Which faults were in force when, and what they did to nodes.
//!
//! A real fault takes time to strike and to heal. So it excuses for as long as it *may* have been in
//! force, and obliges only for as long as it *surely* was.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::event::{Fault, Nodes};
use crate::id::{Nanos, Node};
use crate::span::{MILLISECOND, NEVER, Span, Spans, span};

/// A pause or a cut that is shorter than this excuses no loss.
pub const SHORT_FAULT: Nanos = 1_500 * MILLISECOND;

/// How long a change of the roster takes to get round.
const ROSTER_NEWS: Nanos = 1_000 * MILLISECOND;

pub struct Strike {
    pub fault: Fault,
    pub maybe: Span,
    pub surely: Span,
}

#[derive(Default)]
pub struct Faults {
    all: Vec<Strike>,
    unhealed: FxHashMap<u32, usize>,
    /// The crashes and pauses of each node, and the times when it was drained.
    by_node: FxHashMap<Node, Vec<usize>>,
    cuts: Vec<usize>,
    arbiter: Vec<Node>,
    zones: FxHashMap<Node, u32>,
    /// Every node that the history mentions. The cluster may have more.
    pub nodes: FxHashSet<Node>,
}

impl Faults {
    pub fn strike(&mut self, id: u32, fault: Fault, began: Nanos, at: Nanos) {
        let row = self.all.len();
        let fault = match fault {
            Fault::DataCut { from, to, .. } => Fault::Flaky { from, to },
            other => other,
        };
        match fault {
            Fault::Crash(node) | Fault::Pause(node) | Fault::Drained(node) => {
                self.nodes.insert(node);
                self.by_node.entry(node).or_default().push(row);
            }
            Fault::Cut { ref from, ref to, .. } | Fault::Flaky { ref from, ref to } => {
                for side in [from, to] {
                    if let Nodes::Only(named) | Nodes::AllBut(named) = side {
                        self.nodes.extend(named);
                    }
                }
                self.cuts.push(row);
            }
            Fault::ArbiterOut(_)
            | Fault::Overload(_)
            | Fault::MovesRefused(_)
            | Fault::Slow { .. }
            | Fault::DataCut { .. }
            | Fault::Cordon(_) => {}
        }
        self.unhealed.insert(id, row);
        let surely = span(if matches!(fault, Fault::Flaky { .. }) { NEVER } else { at }, NEVER);
        self.all.push(Strike { fault, maybe: span(began.min(at), NEVER), surely });
    }

    /// False if no such fault is in force.
    pub fn heal(&mut self, id: u32, began: Nanos, at: Nanos) -> bool {
        let Some(row) = self.unhealed.remove(&id) else { return false };
        self.all[row].maybe.to = at;
        self.all[row].surely.to = began.min(at);
        true
    }

    pub fn add_arbiter_member(&mut self, node: Node) {
        self.arbiter.push(node);
    }

    pub fn set_zone(&mut self, node: Node, zone: u32) {
        self.zones.insert(node, zone);
    }

    /// Whether they are the same fault, or crashes that the loss of one zone would bring together.
    pub fn are_one(&self, first: &Strike, second: &Strike) -> bool {
        let zone = |strike: &Strike| match strike.fault {
            Fault::Crash(node) => self.zones.get(&node),
            _ => None,
        };
        std::ptr::eq(first, second) || zone(first).is_some() && zone(first) == zone(second)
    }

    pub fn is_empty(&self) -> bool {
        self.all.iter().all(Strike::is_maintenance)
    }

    /// Those that may have been in force during `window`. A crashed node counts until it restarts.
    pub fn during(&self, window: Span) -> impl Iterator<Item = &Strike> + Clone {
        self.all.iter().filter(move |strike| strike.maybe.meets(window) && !strike.is_maintenance())
    }

    /// Whether this cordon or this drained state may have held during `window`.
    pub fn has_maintenance(&self, wanted: &Fault, window: Span) -> bool {
        self.all.iter().any(|strike| strike.fault == *wanted && strike.maybe.meets(window))
    }

    /// The first crash of `node` that can have hit what was there at `since`.
    pub fn crash(&self, node: Node, since: Nanos) -> Option<&Strike> {
        self.of(node).find(|s| matches!(s.fault, Fault::Crash(_)) && s.surely.from > since)
    }

    pub fn pauses(&self, node: Node) -> impl Iterator<Item = &Strike> {
        self.of(node).filter(|strike| matches!(strike.fault, Fault::Pause(_)))
    }

    pub fn cuts(&self, window: Span) -> impl Iterator<Item = &Strike> {
        self.cuts.iter().map(|&row| &self.all[row]).filter(move |cut| cut.maybe.meets(window))
    }

    /// When `node` may have had no other node at all to turn to.
    pub fn alone(&self, node: Node, window: Span) -> Spans {
        let others = self.nodes.iter().filter(|&&other| other != node && other != Node::OUTSIDE);
        let mut alone = Spans::of(window);
        let deaf = self.without_roster(node, window.to);
        for &other in others.clone() {
            let strikes =
                self.of(other).chain(self.cuts(window).filter(|cut| cut.cuts(node, other)));
            // A node that starts knows only those that the arbiter has heard from.
            let unlisted = self.unknown(node, &deaf.or(&self.without_roster(other, window.to)));
            let gone: Spans = strikes.map(|strike| strike.maybe).collect();
            alone = alone.and(&gone.or(&self.unknown(other, &deaf)).or(&unlisted));
            if alone.is_empty() {
                break;
            }
        }
        let isolated =
            self.cuts(window).filter(|cut| cut.isolates(node)).map(|cut| cut.maybe.within(window));
        isolated.chain(alone.iter().filter(|_| others.clone().next().is_some())).collect()
    }

    /// When the arbiter may have been slow to answer `node`: one member's trouble means an election.
    pub fn arbiter_shaken(&self, node: Node, window: Span) -> Spans {
        let shakes = |strike: &&Strike| match &strike.fault {
            Fault::ArbiterOut(nodes) => nodes.contains(node),
            _ => self.arbiter.iter().any(|&m| strike.strikes(m) || strike.cuts(m, node)),
        };
        let shaken = self.during(window).filter(shakes).map(Strike::disturbance).collect::<Spans>();
        shaken.or(&self.arbiter_out(node, window))
    }

    /// When `node` may have been without a majority of the arbiter.
    pub fn arbiter_out(&self, node: Node, window: Span) -> Spans {
        let lacks_majority = |at: Nanos| {
            let silent = |&&member: &&Node| {
                let then = span(at, at);
                self.of(member).any(|stop| stop.maybe.meets(then))
                    || self.cuts(then).any(|cut| cut.cuts(member, node))
            };
            self.arbiter.iter().filter(silent).count() * 2 > self.arbiter.len()
        };
        let puts_out = |strike: &&Strike| match &strike.fault {
            Fault::ArbiterOut(nodes) => nodes.contains(node),
            _ => lacks_majority(strike.maybe.from),
        };
        self.during(window).filter(puts_out).map(|strike| strike.maybe).collect()
    }

    /// When a change of the roster may have failed to reach `node`, or to come from it.
    fn without_roster(&self, node: Node, until: Nanos) -> Spans {
        let out = self.arbiter_out(node, span(0, until));
        let spans = out.iter().chain(self.pauses(node).map(|pause| pause.maybe));
        spans.map(|span| span.widened(ROSTER_NEWS, 0)).collect()
    }

    /// From each restart of `node` to the end of the span of `deaf` in which it falls.
    fn unknown(&self, node: Node, deaf: &Spans) -> Spans {
        let crashes =
            self.of(node).filter(|it| matches!(it.fault, Fault::Crash(_) | Fault::Drained(_)));
        let unknown = |at| Some(span(at, deaf.iter().find(|deaf| deaf.meets(span(at, at)))?.to));
        crashes.filter_map(|crash| unknown(crash.maybe.to)).collect()
    }

    fn of(&self, node: Node) -> impl Iterator<Item = &Strike> {
        self.by_node.get(&node).into_iter().flatten().map(|&row| &self.all[row])
    }
}

impl Strike {
    fn is_maintenance(&self) -> bool {
        matches!(self.fault, Fault::Cordon(_) | Fault::Drained(_))
    }

    /// Whether it loses traffic between the two, in either direction.
    pub fn cuts(&self, a: Node, b: Node) -> bool {
        let (Fault::Cut { from, to, .. } | Fault::Flaky { from, to }) = &self.fault else {
            return false;
        };
        a != b && (from.contains(a) && to.contains(b) || from.contains(b) && to.contains(a))
    }

    /// Whether it loses what `a` sends to `b`.
    pub fn blocks(&self, a: Node, b: Node) -> bool {
        match &self.fault {
            Fault::Cut { from, to, one_way: true } => a != b && from.contains(a) && to.contains(b),
            _ => self.cuts(a, b),
        }
    }

    /// Whether it leaves `node` unable to exchange anything with any other.
    pub fn isolates(&self, node: Node) -> bool {
        let (Fault::Cut { from, to, .. } | Fault::Flaky { from, to }) = &self.fault else {
            return false;
        };
        let all_others = |nodes: &Nodes| match nodes {
            Nodes::All => true,
            Nodes::AllBut(nodes) => nodes.iter().all(|&spared| spared == node),
            Nodes::Only(_) => false,
        };
        from.contains(node) && all_others(to) || to.contains(node) && all_others(from)
    }

    /// Whether `node` is one of its victims, and not merely part of the rest of the cluster.
    pub fn strikes(&self, node: Node) -> bool {
        let listed = |nodes: &Nodes| matches!(nodes, Nodes::Only(nodes) if nodes.contains(&node));
        match &self.fault {
            Fault::Crash(victim) | Fault::Pause(victim) => *victim == node,
            Fault::Slow { from, to } => from.contains(node) || to.contains(node),
            Fault::Cut { from, to, .. }
            | Fault::Flaky { from, to }
            | Fault::DataCut { from, to, .. } => listed(from) || listed(to) || self.isolates(node),
            Fault::ArbiterOut(nodes) | Fault::Overload(nodes) => nodes.contains(node),
            Fault::MovesRefused(_) | Fault::Cordon(_) | Fault::Drained(_) => false,
        }
    }

    /// Whether it can make anything be given up for lost.
    pub fn is_severe(&self) -> bool {
        matches!(self.fault, Fault::Crash(_))
            || self.parts_nodes() && self.maybe.length() >= SHORT_FAULT
    }

    /// Whether it is a cut with several nodes on each side.
    pub fn is_wide(&self) -> bool {
        let several = |nodes: &Nodes| !matches!(nodes, Nodes::Only(nodes) if nodes.len() < 2);
        matches!(&self.fault, Fault::Cut { from, to, .. } | Fault::Flaky { from, to } if several(from) && several(to))
    }

    /// Whether it keeps living nodes from hearing each other.
    pub fn parts_nodes(&self) -> bool {
        matches!(self.fault, Fault::Pause(_) | Fault::Cut { .. } | Fault::Flaky { .. })
    }

    /// For how long it may hold others up. A cluster must get over a crash without the restart.
    pub fn disturbance(&self) -> Span {
        match self.fault {
            Fault::Crash(_) => span(self.maybe.from, self.surely.from + 1),
            Fault::MovesRefused(_) => span(self.maybe.from, self.maybe.from),
            _ => self.maybe,
        }
    }
}
