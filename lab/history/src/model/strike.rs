//! One fault of the history, and what it does.

use super::SHORT_FAULT;
use crate::event::{Fault, Nodes};
use crate::id::{Nanos, Node};
use crate::span::{NEVER, Span, span};

pub struct Strike {
    /// Its lists of nodes are sorted.
    pub fault: Fault,
    pub maybe: Span,
    pub surely: Span,
    /// It cuts some nodes from all the rest.
    pub is_partition: bool,
}

impl Strike {
    pub(super) fn new(mut fault: Fault, began: Nanos, at: Nanos) -> Self {
        let lists = match &mut fault {
            Fault::Cut { from, to, .. }
            | Fault::DataCut { from, to, .. }
            | Fault::Flaky { from, to }
            | Fault::Slow { from, to } => vec![from, to],
            Fault::ArbiterOut(nodes) | Fault::Overload(nodes) | Fault::MovesRefused(nodes) => {
                vec![nodes]
            }
            _ => vec![],
        };
        for nodes in lists {
            if let Nodes::Only(list) | Nodes::AllBut(list) = nodes {
                list.sort_unstable();
            }
        }
        let mut strike = Self {
            fault,
            maybe: span(began.min(at), NEVER),
            surely: span(at, NEVER),
            is_partition: false,
        };
        strike.is_partition = matches!(
            strike.sides(),
            Some((Nodes::Only(inside), Nodes::AllBut(outside)) | (Nodes::AllBut(outside), Nodes::Only(inside))) if inside == outside
        );
        strike
    }

    /// The nodes that it names as its victims.
    pub(super) fn listed(&self) -> Vec<Node> {
        let lists = self
            .lists()
            .filter_map(|it| if let Nodes::Only(list) = it { Some(list) } else { None });
        let mut listed: Vec<Node> = lists.flatten().copied().chain(self.victim()).collect();
        listed.sort_unstable();
        listed.dedup();
        listed
    }

    /// The nodes that it names at all.
    pub(super) fn mentioned(&self) -> impl Iterator<Item = Node> {
        let lists = self.lists().flat_map(|nodes| match nodes {
            Nodes::All => &[][..],
            Nodes::Only(list) | Nodes::AllBut(list) => list,
        });
        lists.copied().chain(self.victim())
    }

    pub fn is_crash(&self) -> bool {
        matches!(self.fault, Fault::Crash(_))
    }

    /// Whether it is a crash or a pause.
    pub fn stops(&self) -> bool {
        matches!(self.fault, Fault::Crash(_) | Fault::Pause(_))
    }

    /// Whether it can make anything be given up for lost.
    pub fn is_severe(&self) -> bool {
        self.is_crash()
            || (self.stops() || self.sides().is_some()) && self.maybe.length() >= SHORT_FAULT
    }

    /// Whether it is a cut that lets nothing at all through, in the directions that it cuts.
    pub fn is_total(&self) -> bool {
        matches!(self.fault, Fault::Cut { .. })
    }

    /// Whether it loses traffic between the two, in either direction.
    pub fn cuts(&self, a: Node, b: Node) -> bool {
        self.sides().is_some_and(|(from, to)| {
            if self.is_partition {
                return has(from, a) != has(from, b) && a != Node::OUTSIDE && b != Node::OUTSIDE;
            }
            a != b && (has(from, a) && has(to, b) || has(from, b) && has(to, a))
        })
    }

    /// Whether it loses what `a` sends to `b`.
    pub fn blocks(&self, a: Node, b: Node) -> bool {
        match &self.fault {
            Fault::Cut { from, to, one_way: true }
            | Fault::DataCut { from, to, one_way: true, .. } => {
                a != b && has(from, a) && has(to, b)
            }
            _ => self.cuts(a, b),
        }
    }

    /// Whether it parts the two and leaves no way round, whatever nodes the cluster has.
    pub fn separates(&self, a: Node, b: Node) -> bool {
        (self.is_partition || self.isolates(a) || self.isolates(b)) && self.cuts(a, b)
    }

    /// Whether it leaves `node` unable to exchange anything with any other.
    pub fn isolates(&self, node: Node) -> bool {
        let all_others = |nodes: &Nodes| match nodes {
            Nodes::All => true,
            Nodes::AllBut(nodes) => nodes.iter().all(|&spared| spared == node),
            Nodes::Only(_) => false,
        };
        self.sides().is_some_and(|(from, to)| {
            all_others(to) && has(from, node) || all_others(from) && has(to, node)
        })
    }

    /// Whether it is a crash, a pause or a cut, and `node` is one of its victims and not merely part
    /// of the rest of the cluster.
    pub fn strikes(&self, node: Node) -> bool {
        match self.sides() {
            Some((from, to)) => lists(from, node) || lists(to, node) || self.isolates(node),
            None => self.stops() && self.victim() == Some(node),
        }
    }

    /// Whether it slows `node` or its links down.
    pub fn strains(&self, node: Node) -> bool {
        match &self.fault {
            Fault::Overload(nodes) => has(nodes, node),
            Fault::Slow { from, to } | Fault::Flaky { from, to } => match (from, to) {
                (Nodes::Only(_), _) | (_, Nodes::Only(_)) => lists(from, node) || lists(to, node),
                _ => has(from, node) || has(to, node),
            },
            _ => false,
        }
    }

    pub fn bars_arbiter(&self, node: Node) -> bool {
        match &self.fault {
            Fault::ArbiterOut(nodes) => has(nodes, node),
            fault => *fault == Fault::ArbiterForgets,
        }
    }

    /// For how long it may hold others up. A cluster must get over a crash without the restart.
    pub fn disturbance(&self) -> Span {
        if self.is_crash() { span(self.maybe.from, self.surely.from + 1) } else { self.maybe }
    }

    /// The two sides of a cut of any kind.
    pub fn sides(&self) -> Option<(&Nodes, &Nodes)> {
        match &self.fault {
            Fault::Cut { from, to, .. }
            | Fault::DataCut { from, to, .. }
            | Fault::Flaky { from, to } => Some((from, to)),
            _ => None,
        }
    }

    fn victim(&self) -> Option<Node> {
        match self.fault {
            Fault::Crash(node)
            | Fault::Pause(node)
            | Fault::Cordon(node)
            | Fault::Drained(node) => Some(node),
            _ => None,
        }
    }

    fn lists(&self) -> impl Iterator<Item = &Nodes> {
        let (first, second) = match &self.fault {
            Fault::Slow { from, to } => (Some(from), Some(to)),
            Fault::ArbiterOut(nodes) | Fault::Overload(nodes) | Fault::MovesRefused(nodes) => {
                (Some(nodes), None)
            }
            _ => self.sides().unzip(),
        };
        first.into_iter().chain(second)
    }
}

fn has(nodes: &Nodes, node: Node) -> bool {
    match nodes {
        Nodes::All => node != Node::OUTSIDE,
        Nodes::Only(_) => lists(nodes, node),
        Nodes::AllBut(list) => node != Node::OUTSIDE && list.binary_search(&node).is_err(),
    }
}

fn lists(nodes: &Nodes, node: Node) -> bool {
    matches!(nodes, Nodes::Only(list) if list.binary_search(&node).is_ok())
}
