//! Carries out a workload's `[[fault]]` tables: when each fires, whom it strikes, and what is in force.

mod strike;
mod usage;

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftline_cluster::ZONES;
use driftline_faults::{Cut, FaultError, Impairment, Network};
use driftline_history::{Node, What};

pub use self::strike::Outage;
use self::strike::{Blow, Stage, Strike};
use self::usage::Usage;
use crate::clock::{Agenda, MILLISECOND, Nanos, SECOND, nanos, now};
use crate::process::Recording;
use crate::random::Random;
use crate::site::Site;
use crate::workload::{Eligibility, FaultKind, FaultPlan, Role, Traffic, Victim, Workload};

/// Lets every strike's thread start, so that a zone's nodes are struck together.
const MUSTER: Nanos = 20 * MILLISECOND;

const RIVALS_DEFAULT: u32 = 20;

/// Where the processes are.
pub trait Scene {
    fn witnesses(&self) -> Vec<u32>;

    /// For each eligible process: its node, and the node of one of its peers.
    fn hosts(&self, eligible: Eligibility, random: &mut Random) -> Vec<(u32, Option<u32>)>;
}

/// A request to move a process, which is about to be sent.
pub struct Departure<'a> {
    pub group: &'a str,
    pub role: Role,
    pub source: u32,
    pub target: u32,
}

pub struct Faults<'a> {
    workload: &'a Workload,
    stage: Arc<Stage>,
    random: Random,
    /// The end of the warm-up.
    zero: Nanos,
    agenda: Agenda<Step>,
    /// The tables that have fired, and wait for a move to strike.
    ambushes: VecDeque<&'a FaultPlan>,
    strikes: Vec<Strike>,
    /// The faults that have been undone.
    pub outages: Vec<Outage>,
    pub injected: u32,
    /// Firings with nothing eligible.
    pub skipped: u32,
}

/// One firing of one table passes through both steps.
enum Step {
    /// A second beforehand, so that the busiest node can be told.
    Prepare {
        table: usize,
        firing: u64,
    },
    Fire {
        table: usize,
        before: Option<Usage>,
    },
}

/// Enters a network of our own, if the workload harms packets or they are to take `delay`.
pub fn network(workload: &Workload, delay: Duration) -> Result<Option<Network>, FaultError> {
    let has = |wanted: fn(FaultKind) -> bool| workload.faults.iter().any(|plan| wanted(plan.kind));
    if has(|kind| kind == FaultKind::Slow) {
        return Ok(Some(Network::enter(delay)?.impairable()));
    }
    (has(FaultKind::is_cut) || !delay.is_zero()).then(|| Network::enter(delay)).transpose()
}

impl<'a> Faults<'a> {
    pub fn new(workload: &'a Workload, site: Site, history: Recording, random: Random) -> Self {
        let stage = Arc::new(Stage { site, history: Mutex::new(history) });
        stage.record(&What::GiveUp(workload.give_up().as_nanos() as u64));
        for node in 0..stage.site.members() {
            stage.record(&What::ArbiterMember(Node(node)));
        }
        for node in 0..workload.nodes {
            stage.record(&What::Zone(Node(node), stage.site.zone(node)));
        }
        let (agenda, ambushes, strikes) = Default::default();
        Self {
            workload,
            stage,
            random,
            zero: 0,
            agenda,
            ambushes,
            strikes,
            outages: Vec::new(),
            injected: 0,
            skipped: 0,
        }
    }

    pub fn begin(&mut self, zero: Nanos) {
        self.zero = zero;
        (0..self.workload.faults.len()).for_each(|table| self.schedule(table, 0));
    }

    pub fn next_at(&self) -> Option<Nanos> {
        self.agenda.next_at()
    }

    /// Forgets the faults that have been undone, and returns the nodes that this restarted.
    pub fn reap(&mut self) -> Result<Vec<u32>, FaultError> {
        let mut restarted = Vec::new();
        for index in (0..self.strikes.len()).rev() {
            let Some(outage) = self.strikes[index].outcome()? else { continue };
            self.outages.push(outage);
            if let Blow::Kill(node) = self.strikes.swap_remove(index).blow {
                restarted.push(node as u32);
            }
        }
        Ok(restarted)
    }

    pub fn fire_due(&mut self, scene: &impl Scene) {
        while let Some((at, step)) = self.agenda.take_due(now()) {
            match step {
                Step::Prepare { table, firing } => {
                    let wanted = self.workload.faults[table].victim == Victim::Busiest;
                    let before = wanted.then(|| Usage::sample(self.stage.cluster()));
                    self.agenda.add(at + SECOND, Step::Fire { table, before });
                    self.schedule(table, firing + 1);
                }
                Step::Fire { table, before } => {
                    self.fire(&self.workload.faults[table], before, scene)
                }
            }
        }
    }

    /// Springs the oldest ambush that this move is eligible for.
    pub fn on_move(&mut self, departure: &Departure) {
        let &Departure { group, role, source, target } = departure;
        let parties = |plan: &FaultPlan| match plan.victim {
            Victim::MoveTarget => (target, source),
            _ => (source, target),
        };
        let fits = |plan: &&FaultPlan| {
            let (eligible, (victim, _)) = (plan.eligibility(), parties(plan));
            eligible.admits_group(group)
                && eligible.admits_role(role)
                && eligible.admits_node(source)
                && self.can_strike(plan, victim)
        };
        let Some(plan) =
            self.ambushes.iter().position(fits).and_then(|at| self.ambushes.remove(at))
        else {
            return;
        };
        let (victim, other) = parties(plan);
        let at = now() + nanos(self.random.fraction() * plan.within_ms / 1e3);
        self.strike(plan, vec![(victim, Some(other))], at);
    }

    /// Fires nothing more, and starts to undo what is in force.
    pub fn end(&mut self) {
        self.agenda = Agenda::default();
        self.skipped += std::mem::take(&mut self.ambushes).len() as u32;
        self.strikes.iter_mut().for_each(Strike::end_early);
    }

    pub fn any_in_force(&self) -> bool {
        !self.strikes.is_empty()
    }

    fn schedule(&mut self, table: usize, firing: u64) {
        let schedule = self.workload.faults[table].schedule(self.workload.duration_s);
        if let Some(time_s) = schedule.firing_s(firing) {
            let at = self.zero.saturating_add_signed(((time_s - 1.0) * SECOND as f64) as i64);
            self.agenda.add(at, Step::Prepare { table, firing });
        }
    }

    fn fire(&mut self, plan: &'a FaultPlan, before: Option<Usage>, scene: &impl Scene) {
        let mut candidates: Vec<_> = match plan.victim {
            _ if plan.kind == FaultKind::Arbiter => return self.strike_arbiter(plan),
            Victim::Zone => return self.strike_zone(plan),
            Victim::Witnesses => return self.strike_together(plan, scene.witnesses()),
            Victim::MoveSource | Victim::MoveTarget => {
                self.ambushes.push_back(plan);
                return;
            }
            Victim::Host => scene.hosts(plan.eligibility(), &mut self.random),
            Victim::Random | Victim::Busiest => {
                (0..self.workload.nodes).map(|node| (node, self.any_node_but(node))).collect()
            }
        };
        self.random.shuffle(&mut candidates);
        if let Some(before) = before {
            let used = Usage::sample(self.stage.cluster()).since(&before);
            candidates.sort_by_key(|&(node, _)| std::cmp::Reverse(used[node as usize]));
        }
        let mut taken = BTreeSet::new();
        candidates.retain(|&(node, other)| {
            let has_other = plan.kind != FaultKind::Cut || other.is_some_and(|other| other != node);
            has_other && self.can_strike(plan, node) && taken.insert(node)
        });
        candidates.truncate(plan.count as usize);
        self.strike(plan, candidates, now());
    }

    /// A member that shares its node's fault is not ours to restart, so this needs them all.
    fn strike_arbiter(&mut self, plan: &FaultPlan) {
        let members = self.stage.cluster().member_nodes().map(|node| (node as u32, None));
        let all_free = members.clone().all(|(node, _)| self.can_strike(plan, node));
        self.strike(plan, members.filter(|_| all_free).collect(), now());
    }

    fn strike_zone(&mut self, plan: &FaultPlan) {
        let first = self.random.index(ZONES).unwrap_or_default() as u32;
        self.strike_together(plan, (first..self.workload.nodes).step_by(ZONES).collect());
    }

    fn strike_together(&mut self, plan: &FaultPlan, nodes: Vec<u32>) {
        let mut victims: Vec<_> =
            nodes.into_iter().map(|node| (node, self.any_node_but(node))).collect();
        victims.retain(|&(node, _)| self.can_strike(plan, node));
        self.strike(plan, victims, now() + MUSTER);
    }

    fn any_node_but(&mut self, node: u32) -> Option<u32> {
        let nodes = self.workload.nodes;
        self.random.index(nodes as usize - 1).map(|step| (node + 1 + step as u32) % nodes)
    }

    fn can_strike(&self, plan: &FaultPlan, node: u32) -> bool {
        let struck = |strike: &Strike| {
            strike.blow.excludes(plan.kind) && strike.blow.victims().contains(&(node as usize))
        };
        plan.eligibility().admits_node(node) && !self.strikes.iter().any(struck)
    }

    /// Each victim comes with the node that a cut would part it from.
    fn strike(&mut self, plan: &FaultPlan, victims: Vec<(u32, Option<u32>)>, at: Nanos) {
        self.skipped += u32::from(victims.is_empty());
        for blow in blows(plan, &victims) {
            let lasts = plan.for_s.map(|seconds| Duration::from_nanos(nanos(seconds)));
            self.strikes.push(Strike::start(&self.stage, self.injected, blow, at, lasts));
            self.injected += 1;
        }
    }
}

/// One for each victim, but a partition, the arbiter's loss, slow links or starvation is one for all.
fn blows(plan: &FaultPlan, victims: &[(u32, Option<u32>)]) -> Vec<Blow> {
    let one_way = plan.one_way;
    let traffic = match plan.traffic {
        Traffic::All => driftline_faults::Traffic::All,
        Traffic::Links => driftline_faults::Traffic::Links,
        Traffic::Large => driftline_faults::Traffic::Large,
    };
    let apart = |victims| Blow::Cut(Cut::Apart { victims, one_way }, traffic);
    let nodes = victims.iter().map(|&(node, _)| node as usize);
    match plan.kind {
        _ if victims.is_empty() => Vec::new(),
        FaultKind::Kill => nodes.map(Blow::Kill).collect(),
        FaultKind::Pause => nodes.map(Blow::Pause).collect(),
        FaultKind::Isolate => nodes.map(|node| apart(vec![node])).collect(),
        FaultKind::Partition => vec![apart(nodes.collect())],
        FaultKind::Arbiter => vec![Blow::Arbiter(nodes.collect())],
        FaultKind::Starve => {
            vec![Blow::Starve(nodes.collect(), plan.rivals.unwrap_or(RIVALS_DEFAULT))]
        }
        FaultKind::Slow => {
            let impairment = Impairment {
                mbit_s: plan.mbit_s,
                loss_percent: plan.loss_percent.unwrap_or(0.0),
                round_trip: Duration::from_secs_f64(plan.round_trip_ms.unwrap_or(0.0) / 1e3),
            };
            vec![Blow::Slow(
                nodes.collect(),
                impairment,
                plan.zone_queue_s.map(Duration::from_secs_f64),
            )]
        }
        FaultKind::Cut => {
            let between = |&(victim, other): &(u32, Option<u32>)| {
                let (victim, other) = (victim as usize, other? as usize);
                Some(Blow::Cut(Cut::Between { victim, other, one_way }, traffic))
            };
            victims.iter().filter_map(between).collect()
        }
    }
}
