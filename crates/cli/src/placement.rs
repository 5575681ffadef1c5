//! How nodes' loads compare, and the choice of nodes for new stages by them.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_core::{Duty, NodeId};
use driftline_node::Identity;
use driftline_node::control::{Incoming, Request, Response};
use driftline_node::demand::NodeLoad;
use rand::seq::IteratorRandom;

use crate::survey;
use crate::switchboard::Switchboard;

/// A start waits no longer for nodes to tell their load.
const ANSWER_WITHIN: Duration = Duration::from_millis(25);
/// One part in this many of a node's memory is not counted as room.
const MEMORY_RESERVE: u64 = 20;

/// A node's part of the cores that it runs on, and what wants them. All are in cores.
#[derive(Clone, Copy)]
pub struct Share {
    pub cores: f64,
    /// The demand of its measured programs.
    pub own: f64,
    /// Its part of what is used by none of the nodes that are compared.
    pub foreign: f64,
    /// A guess at its other programs: a core each, so that a burst of starts shows at once.
    pub unmeasured: f64,
}

/// Nodes that run on the same cores divide them equally.
pub fn shares(loads: &[NodeLoad]) -> Vec<Share> {
    let cores = |millicores: u64| millicores as f64 / 1e3;
    let mut sets = BTreeMap::new();
    for NodeLoad { machine, programs, .. } in loads {
        let (nodes, used, busy) = sets.entry(machine.core_set).or_insert((0.0, 0.0, f64::MAX));
        *nodes += 1.0;
        *used += cores(programs.used_millicores);
        *busy = busy.min(cores(machine.other_millicores) + cores(programs.used_millicores));
    }
    let share = |load: &NodeLoad| {
        let (nodes, used, busy) = sets[&load.machine.core_set];
        Share {
            cores: f64::from(load.machine.cores.max(1)) / nodes,
            own: cores(load.programs.demand_millicores),
            foreign: f64::max(busy - used, 0.0) / nodes,
            unmeasured: load.unmeasured.into(),
        }
    };
    loads.iter().map(share).collect()
}

/// The memory that new programs may take.
pub fn room_bytes(load: &NodeLoad) -> u64 {
    load.machine.free_memory_bytes.saturating_sub(load.machine.memory_bytes / MEMORY_RESERVE)
}

/// Those that take new work, by the roster alone.
pub fn open_in_roster(dir: &ClusterDir) -> Result<Vec<Identity>> {
    let members = survey::members(dir, &[])?.into_iter().filter(|it| !it.departed);
    Ok(members.filter_map(|it| it.identity).filter(|it| it.duty == Duty::Open).collect())
}

/// The question to a few random nodes of how loaded they are, which is put while a pipeline is set up.
///
/// Asking only a few also keeps commands that start at one instant from all choosing the same node.
pub struct Inquiry {
    answers: Receiver<(NodeId, NodeLoad)>,
    deadline: Instant,
}

impl Inquiry {
    pub fn start(dir: &ClusterDir, stages: usize) -> Self {
        let (dir, (sender, answers)) = (dir.clone(), mpsc::channel());
        let deadline = Instant::now() + ANSWER_WITHIN;
        thread::spawn(move || ask(&dir, 2 * stages + 2, &sender));
        Self { answers, deadline }
    }

    /// Puts the best first, and those that have not answered last. Equals keep their order.
    pub fn sort(self, nodes: &mut [NodeId]) {
        let left = || self.deadline.saturating_duration_since(Instant::now());
        sort_by_load(nodes, iter::from_fn(|| self.answers.recv_timeout(left()).ok()));
    }
}

fn ask(dir: &ClusterDir, count: usize, answers: &Sender<(NodeId, NodeLoad)>) -> Result<()> {
    let (mut board, mut asked) = (Switchboard::new(dir)?, BTreeMap::new());
    for node in open_in_roster(dir)?.into_iter().sample(&mut rand::rng(), count) {
        if board.send(&node.name, Request::Load { with_candidates: false }).is_ok() {
            asked.insert(node.name, node.id);
        }
    }
    let deadline = Instant::now() + survey::TIMEOUT;
    while !asked.is_empty()
        && let Some((name, heard)) = board.next(deadline)?
    {
        if let (Some(id), Ok(Incoming::Reply(_, Ok(Response::Load(load, _))))) =
            (asked.remove(&name), heard)
        {
            answers.send((id, load)).ok();
        }
    }
    Ok(())
}

fn sort_by_load(nodes: &mut [NodeId], answers: impl Iterator<Item = (NodeId, NodeLoad)>) {
    #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
    enum Rank {
        /// The load of its cores with one more busy program, in thousandths, and then its own.
        Load(u64, u64),
        Unknown,
        ShortOfMemory,
    }
    let (ids, loads): (Vec<_>, Vec<_>) = answers.unzip();
    let (shares, mut wanted) = (shares(&loads), BTreeMap::<_, f64>::new());
    for (load, share) in iter::zip(&loads, &shares) {
        *wanted.entry(load.machine.core_set).or_default() +=
            share.own + share.foreign + share.unmeasured;
    }
    let rank = |(load, share): (&NodeLoad, Share)| {
        // Whole cores only, or a trifle would send a whole burst to one node.
        let wanted = wanted[&load.machine.core_set].round() + 1.0;
        let per_core = wanted / f64::from(load.machine.cores.max(1));
        match room_bytes(load) {
            0 => Rank::ShortOfMemory,
            _ => Rank::Load((per_core * 1e3) as u64, (share.own + share.unmeasured).round() as u64),
        }
    };
    let ranks = iter::zip(&loads, shares).map(rank);
    let ranks: BTreeMap<_, _> = iter::zip(ids, ranks).collect();
    nodes.sort_by_key(|node| ranks.get(node).copied().unwrap_or(Rank::Unknown));
}

#[cfg(test)]
mod tests {
    use driftline_node::demand::{Consumption, Machine};

    use super::*;

    fn load(core_set: u64, cores: u32, busy: u64, others: u64) -> NodeLoad {
        let (memory_bytes, free_memory_bytes, other_millicores) = (100, 50, others * 1000);
        let machine =
            Machine { cores, core_set, other_millicores, memory_bytes, free_memory_bytes };
        let (demand_millicores, used_millicores) = (busy * 1000, busy.min(cores.into()) * 1000);
        let programs = Consumption { used_millicores, demand_millicores, memory_bytes: 0 };
        NodeLoad { machine, programs, unmeasured: 0 }
    }

    /// One more node, the last, gives no answer.
    fn order(loads: &[NodeLoad]) -> Vec<u64> {
        let mut nodes: Vec<_> = (0..=loads.len() as u64).map(NodeId).collect();
        sort_by_load(&mut nodes, (0..).map(NodeId).zip(loads.iter().copied()));
        nodes.iter().map(|it| it.0).collect()
    }

    #[test]
    fn load_is_weighed_against_cores_and_strangers_count() {
        assert_eq!(order(&[load(0, 4, 0, 4), load(1, 4, 2, 0), load(2, 64, 9, 0)]), [2, 1, 0, 3]);
    }

    #[test]
    fn a_burst_counts_before_it_is_measured() {
        let crowded = NodeLoad { unmeasured: 3, ..load(0, 4, 0, 0) };
        assert_eq!(order(&[crowded, load(1, 4, 2, 0)]), [1, 0, 2]);
    }

    #[test]
    fn an_idle_node_on_a_busy_machine_is_not_idle() {
        assert_eq!(order(&[load(7, 8, 0, 8), load(1, 8, 2, 0)]), [1, 0, 2]);
        assert_eq!(order(&[load(7, 8, 8, 0), load(7, 8, 0, 8), load(1, 8, 2, 0)]), [2, 1, 0, 3]);
    }

    #[test]
    fn a_node_that_is_short_of_memory_comes_last() {
        let mut full = load(0, 4, 0, 0);
        full.machine.free_memory_bytes = 4;
        assert_eq!(order(&[full, load(1, 4, 9, 0)]), [1, 2, 0]);
    }
}
