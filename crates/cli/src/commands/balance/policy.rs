//! Whom `balance` asks, and what it moves. It has no I/O and reads no clock, so a model can drive it.
//!
//! Each step asks a bounded number of nodes, and decides among those that have lately answered. A
//! move must leave its target clearly less loaded than its source was. So while demands stay as they
//! are, every move lowers the sorted list of loads, and no placement can come round again.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use driftline_core::{MoveOutcome, MoveRefusal, NodeId, ProcessId};
use driftline_node::demand::{Candidate, NodeLoad};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::placement::{Share, room_bytes, shares};

pub const STEP: Duration = Duration::from_millis(100);
pub const ASKED_A_STEP: usize = 64;
/// A sweep asks every node once, and begins no sooner than this after the last began.
const SWEEP_MIN: Duration = Duration::from_secs(1);
const REPORT_GOOD_FOR: Duration = Duration::from_secs(1);
/// After its moves, a node needs this long to measure what has come.
const SETTLING: Duration = Duration::from_secs(2);
/// From or to one node at a time. It lets no more leave at once.
const MOVES_A_NODE: usize = 8;
/// Loads that differ by less than this part of the higher, or by less than `GAP_CORES_MIN`, are even.
const TOLERANCE: f64 = 0.15;
const GAP_CORES_MIN: f64 = 0.5;
/// Nodes that have lately had moves are brought closer, so that noise cannot set them off again.
const TOLERANCE_WHILE_ACTIVE: f64 = 0.08;
const ACTIVE_FOR: Duration = Duration::from_secs(15);
/// The weight of a report in a node's mean demand.
const SMOOTHING: f64 = 0.2;
/// A move must still be a gain if the program wants this many times what was measured.
const MARGIN: f64 = 1.5;
/// A program stays this long, and ten times the freeze of about 4 s a GiB, before it is moved...
const STAY_MIN: Duration = Duration::from_secs(2);
const STAY_FOR_A_GIB: Duration = Duration::from_secs(40);
/// ...and `STAY_MIN` doubles with each of its moves, so that one whose demand swings is not chased.
const DOUBLINGS_MAX: u32 = 8;
/// A program that could not move is left alone this long, and twice as long each further time.
const PROGRAM_BACKOFF: Duration = Duration::from_secs(10);
const TARGET_BACKOFF: Duration = Duration::from_secs(30);
const REFUSAL_KEPT_FOR: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
pub struct Move {
    pub process: ProcessId,
    pub from: NodeId,
    pub to: NodeId,
}

/// Its times are spans since any one instant.
#[derive(Default)]
pub struct Policy {
    nodes: BTreeMap<NodeId, Known>,
    /// Those that this sweep has yet to ask.
    unasked: Vec<NodeId>,
    next_sweep: Duration,
    /// Until when each is left alone, and how often it has failed to move.
    refused: BTreeMap<ProcessId, (Duration, u32)>,
}

#[derive(Default)]
struct Known {
    name: Rc<str>,
    /// An old one still tells with which nodes it shares its cores.
    load: Option<NodeLoad>,
    candidates: Vec<Candidate>,
    /// In cores, over the reports since its last move.
    mean_demand: Option<f64>,
    good_until: Duration,
    moves: usize,
    settled_at: Duration,
    active_until: Duration,
    no_target_until: Duration,
}

/// A node as it will be after the moves that have been chosen so far.
struct Forecast {
    id: NodeId,
    name: Rc<str>,
    core_set: u64,
    /// Its `own` is the lower of the present and the mean demand.
    share: Share,
    /// By how many cores the demand may be higher than that.
    doubt: f64,
    is_active: bool,
    room_bytes: u64,
    /// How many more it may take.
    arrivals_left: usize,
}

impl Policy {
    /// Nothing moves to or from any other node.
    pub fn set_open_nodes<'a>(&mut self, open: impl Iterator<Item = (NodeId, &'a str)>) {
        let mut before = std::mem::take(&mut self.nodes);
        let new = |name: &str| Known { name: name.into(), ..Known::default() };
        self.nodes =
            open.map(|(id, name)| (id, before.remove(&id).unwrap_or_else(|| new(name)))).collect();
        self.unasked.retain(|id| self.nodes.contains_key(id));
    }

    /// The nodes to ask for their load in this step.
    pub fn next_to_ask(&mut self, now: Duration, rng: &mut impl Rng) -> Vec<NodeId> {
        if self.unasked.is_empty() && self.next_sweep <= now {
            self.unasked = self.nodes.keys().copied().collect();
            self.unasked.shuffle(rng);
            self.next_sweep = now + SWEEP_MIN;
            self.refused.retain(|_, (until, _)| now < *until + REFUSAL_KEPT_FOR);
        }
        self.unasked.split_off(self.unasked.len().saturating_sub(ASKED_A_STEP))
    }

    /// A report is dropped if it may have been made before the node's last moves showed in it.
    pub fn on_report(
        &mut self,
        (asked_at, now): (Duration, Duration),
        node: NodeId,
        load: NodeLoad,
        candidates: Vec<Candidate>,
    ) {
        if let Some(known) = self.nodes.get_mut(&node)
            && known.moves == 0
            && known.settled_at <= asked_at
        {
            (known.load, known.candidates) = (Some(load), candidates);
            let demand = load.programs.demand_millicores as f64 / 1e3;
            let mean = known.mean_demand.get_or_insert(demand);
            *mean += SMOOTHING * (demand - *mean);
            known.good_until = now + REPORT_GOOD_FOR;
        }
    }

    /// The moves to begin in this step. Each must come back through `on_ended`.
    pub fn plan(&mut self, now: Duration) -> Vec<Move> {
        let (mut moves, mut forecasts) = (Vec::new(), self.forecasts(now));
        forecasts.sort_by(|a, b| a.least_load().total_cmp(&b.least_load()));
        while let Some(mut source) = forecasts.pop() {
            if !forecasts.iter().any(|it| source.is_far_above(it)) {
                continue;
            }
            let known = self.nodes.get_mut(&source.id).expect("forecasts are of known nodes");
            let mut candidates = std::mem::take(&mut known.candidates);
            candidates.retain(|it| self.may_move(now, it));
            let before = moves.len();
            let chosen = candidates.iter().filter_map(|it| source.shed(it, &mut forecasts));
            moves.extend(chosen.take(MOVES_A_NODE));
            if moves.len() == before {
                self.nodes.entry(source.id).and_modify(|it| it.candidates = candidates);
            }
        }
        for node in moves.iter().flat_map(|it| [it.from, it.to]) {
            self.nodes.entry(node).and_modify(|it| (it.moves, it.good_until) = (it.moves + 1, now));
        }
        moves
    }

    /// `None` means that the source gave no outcome.
    pub fn on_ended(&mut self, now: Duration, ended: Move, outcome: Option<&MoveOutcome>) {
        use MoveRefusal::{
            Cordoned, NoSuchNode, OverQuota, RestoreFailed, TargetFull, TargetSilent,
        };
        let (blames_program, blames_target) = match outcome {
            Some(MoveOutcome::Completed) => (false, false),
            Some(
                MoveOutcome::Unconfirmed
                | MoveOutcome::Refused(Cordoned | NoSuchNode(_) | TargetSilent),
            ) => (false, true),
            Some(MoveOutcome::Refused(RestoreFailed(_) | OverQuota | TargetFull { .. })) => {
                (true, true)
            }
            Some(MoveOutcome::Refused(_)) | None => (true, false),
        };
        if blames_program {
            let (until, times) = self.refused.entry(ended.process).or_default();
            (*until, *times) = (now + doubled(PROGRAM_BACKOFF, *times), *times + 1);
        }
        for node in [ended.from, ended.to] {
            let Some(known) = self.nodes.get_mut(&node) else { continue };
            // A node that was cordoned and opened again meanwhile has started from zero.
            (known.moves, known.settled_at) = (known.moves.saturating_sub(1), now + SETTLING);
            (known.mean_demand, known.active_until) = (None, now + ACTIVE_FOR);
            if blames_target && node == ended.to {
                known.no_target_until = now + TARGET_BACKOFF;
            }
        }
    }

    fn forecasts(&self, now: Duration) -> Vec<Forecast> {
        let heard = self.nodes.iter().filter_map(|(&id, it)| Some(((id, it), it.load?)));
        let (nodes, loads): (Vec<_>, Vec<_>) = heard.unzip();
        let all = nodes.into_iter().zip(&loads).zip(shares(&loads));
        all.filter(|(((_, known), _), _)| now < known.good_until)
            .map(|(((id, known), load), share)| {
                let mean = known.mean_demand.unwrap_or(share.own);
                Forecast {
                    id,
                    name: known.name.clone(),
                    core_set: load.machine.core_set,
                    share: Share { own: share.own.min(mean), ..share },
                    doubt: (share.own - mean).abs() + share.unmeasured,
                    is_active: now < known.active_until,
                    room_bytes: room_bytes(load),
                    arrivals_left: if now < known.no_target_until { 0 } else { MOVES_A_NODE },
                }
            })
            .collect()
    }

    fn may_move(&self, now: Duration, program: &Candidate) -> bool {
        let gibibytes = program.consumption.memory_bytes as f64 / f64::from(1 << 30);
        program.stay >= doubled(STAY_MIN, program.moves) + STAY_FOR_A_GIB.mul_f64(gibibytes)
            && self.refused.get(&program.id).is_none_or(|&(until, _)| until <= now)
    }
}

impl Forecast {
    /// For each core, at the least. A source is judged by this.
    fn least_load(&self) -> f64 {
        (self.share.own + self.share.foreign) / self.share.cores
    }

    /// For each core, at the most, if `more` cores are wanted. A target is judged by this.
    fn load_with(&self, more: f64) -> f64 {
        self.least_load() + (self.doubt + more) / self.share.cores
    }

    fn is_far_above(&self, target: &Self) -> bool {
        let gap = self.least_load() - target.load_with(0.0);
        let is_active = self.is_active || target.is_active;
        let tolerance = if is_active { TOLERANCE_WHILE_ACTIVE } else { TOLERANCE };
        // What strangers use of the same cores is no part of the difference, nor of its noise.
        let foreign = if self.core_set == target.core_set { 0.0 } else { self.share.foreign };
        target.arrivals_left > 0 && gap > tolerance * (self.share.own + foreign) / self.share.cores
    }

    /// Gives `program` to the target on which it fares best, if that is a clear gain.
    fn shed(&mut self, program: &Candidate, targets: &mut [Self]) -> Option<Move> {
        let demand = program.consumption.demand_millicores as f64 / 1e3;
        // While it is restored, its pages are on the target twice.
        let bytes = program.consumption.memory_bytes.saturating_mul(2);
        let cautious = f64::max(demand * MARGIN, GAP_CORES_MIN);
        let fit = targets.iter_mut().filter(|it| {
            self.is_far_above(it)
                && program.nodes.allows(&it.name)
                && bytes < it.room_bytes
                && it.load_with(cautious) < self.least_load()
        });
        let target = fit.min_by(|a, b| a.load_with(demand).total_cmp(&b.load_with(demand)))?;
        self.share.own -= demand;
        target.share.own += demand;
        target.room_bytes -= bytes;
        target.arrivals_left -= 1;
        Some(Move { process: program.id, from: self.id, to: target.id })
    }
}

fn doubled(span: Duration, times: u32) -> Duration {
    span * (1 << times.min(DOUBLINGS_MAX))
}
