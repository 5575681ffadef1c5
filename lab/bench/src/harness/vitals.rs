//! Watches the nodes for overload, for how full their budgets get, and for any progress at all.

use driftline_history::What;
use driftline_node::control::{NodeUsage, Request};

use super::control::Asked;
use super::rig::Rig;
use crate::clock::{Nanos, SECOND, now};
use crate::overload::Overload;
use crate::process::Recording;

/// No node is asked for its usage more often than this.
const POLL_PERIOD: Nanos = SECOND;

pub struct Vitals {
    history: Recording,
    nodes: Vec<Polled>,
    /// When every node is next asked, during the drain.
    next_round: Nanos,
    /// When a node last said that its processes had written or read more.
    pub progressed: Nanos,
}

#[derive(Clone, Copy, Default)]
struct Polled {
    /// When it was last asked.
    at: Nanos,
    unanswered: bool,
    /// Written and read, together.
    bytes: u64,
}

impl Vitals {
    pub fn new(nodes: u32, history: Recording) -> Self {
        let nodes = vec![Polled::default(); nodes as usize];
        Self { history, nodes, next_round: 0, progressed: 0 }
    }

    /// Asking costs a node a little, so in the measured time only overloaded ones are asked.
    pub fn turn(&mut self, rig: &mut Rig, overloads: Vec<Overload>) {
        for overload @ Overload { node, from, to } in overloads {
            let what = What::Overloaded { node: driftline_history::Node(node), since: from };
            self.history.record_at(to, &what);
            rig.ledger.overloads.push(overload);
            self.poll(rig, node);
        }
        if rig.draining && now() >= self.next_round {
            (0..rig.world.workload.nodes).for_each(|node| self.poll(rig, node));
            self.next_round = now() + POLL_PERIOD;
        }
    }

    /// `usage` is missing if the node died before it answered.
    pub fn answered(&mut self, rig: &mut Rig, node: u32, usage: Option<&NodeUsage>) {
        self.nodes[node as usize].unanswered = false;
        usage.into_iter().for_each(|usage| self.note(rig, node, usage));
    }

    pub fn note(&mut self, rig: &mut Rig, node: u32, usage: &NodeUsage) {
        let share = usage.core.buffered_bytes as f64 / usage.budget_bytes.max(1) as f64;
        rig.ledger.budget_share_peak = rig.ledger.budget_share_peak.max(share);
        let bytes = usage.host.load.written_bytes.total + usage.host.load.read_bytes.total;
        if std::mem::replace(&mut self.nodes[node as usize].bytes, bytes) != bytes {
            self.progressed = now();
        }
    }

    fn poll(&mut self, rig: &mut Rig, node: u32) {
        let (polled, time) = (&mut self.nodes[node as usize], now());
        if !polled.unanswered && time >= polled.at + POLL_PERIOD {
            polled.unanswered = rig.control.ask(node, Asked::Vitals, Request::Usage);
            polled.at = time;
        }
    }
}
