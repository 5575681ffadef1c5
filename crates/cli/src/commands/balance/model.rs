//! Tests of the policy on a model of a cluster, in which measurements are noisy and late, and moves
//! take time and can be refused.

use std::collections::BTreeMap;
use std::time::Duration;

use driftline_core::{Id, MoveOutcome, MoveRefusal, NodeId, ProcessId};
use driftline_node::allocation::NodeSet;
use driftline_node::demand::{Candidate, Consumption, Machine, NodeLoad};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::policy::{ASKED_A_STEP, Move, Policy, STEP};

const MEASURED_AFTER: Duration = Duration::from_secs(2);
const MEMORY_BYTES: u64 = 64 << 30;

#[derive(Clone, Default)]
struct Node {
    cores: u32,
    core_set: u64,
    free_memory_bytes: u64,
    programs: BTreeMap<ProcessId, Program>,
    is_silent: bool,
    /// The roster does not say so.
    is_cordoned: bool,
}

#[derive(Clone, Copy, Default)]
struct Program {
    demand: f64,
    came_at: Duration,
    moves: u32,
    is_stuck: bool,
}

struct Model {
    nodes: Vec<Node>,
    policy: Policy,
    now: Duration,
    rng: StdRng,
    /// With when each ends.
    under_way: Vec<(Duration, Move)>,
    started: u64,
    completed: usize,
    refused: usize,
}

impl Model {
    fn new(cores: impl IntoIterator<Item = u32>) -> Self {
        let node = |(core_set, cores)| Node {
            cores,
            core_set,
            free_memory_bytes: MEMORY_BYTES,
            ..Node::default()
        };
        let (nodes, mut policy) = (Vec::from_iter((0..).zip(cores).map(node)), Policy::default());
        policy.set_open_nodes((0..nodes.len() as u64).map(|it| (NodeId(it), "")));
        let (now, under_way, started, completed, refused) = Default::default();
        let rng = StdRng::seed_from_u64(0);
        Self { nodes, policy, now, rng, under_way, started, completed, refused }
    }

    fn start(&mut self, node: usize, count: usize, demand: f64) {
        for _ in 0..count {
            self.started += 1;
            let id = ProcessId(Id { birth: NodeId(0), serial: self.started });
            let program = Program { demand, came_at: self.now, ..Program::default() };
            self.nodes[node].programs.insert(id, program);
        }
    }

    /// Returns how many moves were completed meanwhile.
    fn run(&mut self, seconds: u64) -> usize {
        let (until, before) = (self.now + Duration::from_secs(seconds), self.completed);
        while self.now < until {
            let now = self.now;
            for (_, ended) in Vec::from_iter(self.under_way.extract_if(.., |it| it.0 <= now)) {
                let outcome = self.carry_out(ended);
                self.policy.on_ended(now, ended, Some(&outcome));
            }
            for planned in self.policy.plan(now) {
                let takes = Duration::from_millis(self.rng.random_range(100..1500));
                self.under_way.push((now + takes, planned));
            }
            let asked = self.policy.next_to_ask(now, &mut self.rng);
            assert!(asked.len() <= ASKED_A_STEP);
            asked.into_iter().for_each(|node| self.report(node));
            self.now += STEP;
        }
        self.completed - before
    }

    fn carry_out(&mut self, Move { process, from, to }: Move) -> MoveOutcome {
        let [source, target] =
            self.nodes.get_disjoint_mut([from, to].map(|it| it.0 as usize)).unwrap();
        let refusal = match source.programs[&process] {
            _ if target.is_silent => MoveRefusal::TargetSilent,
            _ if target.is_cordoned => MoveRefusal::Cordoned,
            Program { is_stuck: true, .. } => MoveRefusal::SaveFailed(String::new()),
            program => {
                let moved = Program { came_at: self.now, moves: program.moves + 1, ..program };
                source.programs.remove(&process);
                target.programs.insert(process, moved);
                self.completed += 1;
                return MoveOutcome::Completed;
            }
        };
        self.refused += 1;
        MoveOutcome::Refused(refusal)
    }

    fn report(&mut self, id: NodeId) {
        let node = &self.nodes[id.0 as usize];
        let Node { cores, core_set, free_memory_bytes, is_silent: false, .. } = *node else {
            return;
        };
        let (memory_bytes, other_millicores) = (MEMORY_BYTES, 0);
        let machine =
            Machine { cores, core_set, other_millicores, memory_bytes, free_memory_bytes };
        let (mut load, mut candidates) = (NodeLoad { machine, ..NodeLoad::default() }, Vec::new());
        for (&id, program) in &node.programs {
            let stay = self.now - program.came_at;
            if stay < MEASURED_AFTER {
                load.unmeasured += 1;
                continue;
            }
            let demand_millicores = (program.demand * self.rng.random_range(900.0..1100.0)) as u64;
            let consumption =
                Consumption { demand_millicores, used_millicores: 0, memory_bytes: 10 << 20 };
            load.programs.demand_millicores += demand_millicores;
            candidates.push(Candidate {
                id,
                consumption,
                stay,
                moves: program.moves,
                nodes: Default::default(),
            });
        }
        self.policy.on_report((self.now, self.now), id, load, candidates);
    }

    /// The furthest that any node's load is from the mean, as a part of the mean.
    fn spread(&self) -> f64 {
        let demand = |node: &Node| node.programs.values().map(|it| it.demand).sum::<f64>();
        let cores: f64 = self.nodes.iter().map(|it| f64::from(it.cores)).sum();
        let mean = self.nodes.iter().map(demand).sum::<f64>() / cores;
        let error = |node: &Node| (demand(node) / f64::from(node.cores) / mean - 1.0).abs();
        self.nodes.iter().map(error).fold(0.0, f64::max)
    }

    fn counts(&self) -> Vec<usize> {
        self.nodes.iter().map(|it| it.programs.len()).collect()
    }
}

#[test]
fn two_thousand_nodes_are_even_in_half_a_minute_and_then_nothing_moves() {
    let mut model = Model::new([8; 2000]);
    (0..500).for_each(|node| model.start(node, 32, 1.0));
    let (moves, spread) = (model.run(30), model.spread());
    let later = model.run(30);
    println!("{moves} moves in 30 s leave a spread of {spread:.3}; then {later} more");
    assert!(spread <= 0.2);
    assert!(moves + later < 12_000 * 12 / 10, "12,000 moves are needed");
    assert_eq!(model.run(60), 0);
}

#[test]
fn two_thousand_nodes_get_thirty_thousand_moves_a_minute() {
    let mut model = Model::new([64; 2000]);
    (0..500).for_each(|node| model.start(node, 240, 1.0));
    let moves = model.run(60);
    println!("{moves} moves in a minute");
    assert!(moves >= 30_000);
}

#[test]
fn unequal_programs_are_spread_by_the_nodes_cores() {
    let mut model = Model::new((0..60).map(|node| 8 << (node % 3)));
    for node in 0..15 {
        [0.1, 0.5, 1.0, 2.0].into_iter().for_each(|demand| model.start(node, 25, demand));
    }
    model.run(300);
    assert!(model.spread() <= 0.2, "{}", model.spread());
    assert_eq!(model.run(300), 0);
}

#[test]
fn the_odd_program_is_not_passed_round() {
    for programs in [1, 4, 7, 13, 25, 100] {
        let mut model = Model::new([1; 3]);
        model.start(0, programs, 1.0);
        model.run(120);
        assert_eq!(model.run(3600), 0, "{:?}", model.counts());
    }
}

#[test]
fn programs_whose_demand_swings_are_chased_ever_less() {
    let mut model = Model::new([1; 4]);
    model.start(0, 16, 1.0);
    let mut swing = |_| {
        for program in model.nodes.iter_mut().flat_map(|it| it.programs.values_mut()) {
            program.demand = if model.rng.random() { 1.0 } else { 0.05 };
        }
        model.run(5)
    };
    let spans: Vec<usize> = (0..6).map(|_| (0..120).map(&mut swing).sum()).collect();
    println!("moves in each ten minutes: {spans:?}");
    assert!(spans[5] <= 2 * 16 && spans[5] < spans[0] / 2);
}

#[test]
fn nodes_on_the_same_cores_divide_them() {
    let mut model = Model::new([4; 3]);
    model.nodes[1].core_set = 0;
    model.start(0, 16, 1.0);
    model.run(60);
    assert_eq!(model.counts(), [4, 4, 8]);
}

#[test]
fn silent_cordoned_and_full_nodes_get_nothing() {
    let mut model = Model::new([1; 5]);
    model.start(0, 8, 1.0);
    (model.nodes[1].is_silent, model.nodes[2].is_cordoned) = (true, true);
    model.nodes[3].free_memory_bytes = 1 << 30;
    model.run(20);
    assert_eq!(model.counts(), [4, 0, 0, 0, 4]);
}

#[test]
fn programs_that_cannot_move_are_seldom_tried_and_others_go_instead() {
    let mut model = Model::new([1; 2]);
    model.start(0, 10, 1.0);
    model.nodes[0].programs.values_mut().for_each(|it| it.is_stuck = true);
    model.start(0, 4, 1.0);
    model.run(3600);
    assert_eq!(model.counts(), [10, 4]);
    assert!(model.refused <= 10 * 10, "{}", model.refused);
}

#[test]
fn a_program_goes_only_to_one_of_its_own_nodes() {
    let target_within = |allowed: &[&str]| {
        let (mut policy, now) = (Policy::default(), Duration::from_secs(60));
        policy.set_open_nodes((0..).map(NodeId).zip(["busy", "idle", "half"]));
        for (node, demand_millicores) in (0..).map(NodeId).zip([8_000, 0, 2_000]) {
            let machine = Machine {
                cores: 4,
                core_set: node.0,
                free_memory_bytes: 1 << 30,
                ..Machine::default()
            };
            let programs = Consumption { demand_millicores, ..Consumption::default() };
            let program = Candidate {
                id: ProcessId(Id { birth: node, serial: 1 }),
                consumption: Consumption { demand_millicores: 1_000, ..programs },
                stay: now,
                moves: 0,
                nodes: NodeSet::of(allowed.iter().map(|it| it.to_string())),
            };
            let load = NodeLoad { machine, programs, unmeasured: 0 };
            policy.on_report(
                (now, now),
                node,
                load,
                Vec::from_iter((node.0 == 0).then_some(program)),
            );
        }
        policy.plan(now).first().map(|it| it.to.0)
    };
    assert_eq!(target_within(&["busy", "idle", "half"]), Some(1));
    assert_eq!(target_within(&["busy", "half"]), Some(2));
    assert_eq!(target_within(&["busy"]), None);
}

#[test]
fn a_node_that_is_cordoned_during_a_sweep_is_not_asked() {
    let (mut policy, mut rng) = (Policy::default(), StdRng::seed_from_u64(1));
    policy.set_open_nodes((0..2 * ASKED_A_STEP as u64).map(|it| (NodeId(it), "")));
    let asked = policy.next_to_ask(Duration::ZERO, &mut rng);
    policy.set_open_nodes(asked.iter().map(|&it| (it, "")));
    assert!(policy.next_to_ask(STEP, &mut rng).iter().all(|node| asked.contains(node)));
}
