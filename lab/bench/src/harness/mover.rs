//! Fires the `[[move]]` tables, open loop, and sees each process's moves through, one at a time.

use std::collections::VecDeque;

use driftline_core::{MoveOutcome, MoveRefusal};
use driftline_history::{Nanos, Node, What};
use driftline_node::control::{EARLIER_MOVE_UNENDED, Request};
use driftline_node::users::AT_THE_QUOTA;
use driftline_transcript as transcript;
use rustc_hash::FxHashMap;

use super::control::Asked;
use super::picker::{Picked, Picker};
use super::rig::{self, Rig};
use super::world::{Life, MemberId};
use crate::clock::{SECOND, nanos, now};
use crate::faults::Departure;
use crate::random::Random;
use crate::workload::Workload;

/// How long a process whose source died or gave it up has to turn up on the target.
const DOUBT: Nanos = 6 * SECOND;

pub struct Mover<'w> {
    pickers: Vec<Picker<'w>>,
    /// Only for members that are moving.
    journeys: FxHashMap<MemberId, Journey>,
    requests_made: u64,
    /// When a move last ended.
    pub progressed: Nanos,
}

#[derive(Clone, Copy)]
pub enum Alarm {
    Fire { table: usize, index: u64 },
    Hop { table: usize, picked: Picked, hops_left: u32 },
    GiveUp { member: MemberId, tag: u64 },
}

struct Journey {
    flight: Flight,
    queue: VecDeque<Wish>,
}

/// A move that is due.
#[derive(Clone, Copy)]
struct Wish {
    table: usize,
    picked: Picked,
    due: Nanos,
}

/// A move that was requested. It is over when both its nodes have had their say.
#[derive(Clone, Copy)]
struct Flight {
    tag: u64,
    source: u32,
    target: u32,
    source_done: bool,
    arrived: bool,
    target_died: bool,
}

/// The process is to be taken for dead.
#[must_use]
pub struct WriteOff(pub MemberId);

impl<'w> Mover<'w> {
    pub fn new(workload: &'w Workload, random: &mut Random) -> Self {
        let pickers = workload.moves.iter().map(|plan| Picker::new(workload, plan, random.fork()));
        Self {
            pickers: pickers.collect(),
            journeys: FxHashMap::default(),
            requests_made: 0,
            progressed: 0,
        }
    }

    pub fn begin(&self, rig: &mut Rig) {
        (0..self.pickers.len()).for_each(|table| self.schedule(rig, table, 0));
    }

    pub fn requests_made(&self) -> u64 {
        self.requests_made
    }

    pub fn is_idle(&self) -> bool {
        self.journeys.is_empty()
    }

    /// Whether the member may have left `node` already.
    pub fn is_leaving(&self, member: MemberId, node: u32) -> bool {
        self.journeys.get(&member).is_some_and(|it| it.flight.source == node && !it.flight.arrived)
    }

    pub fn ring(&mut self, rig: &mut Rig, due: Nanos, alarm: Alarm) -> Option<WriteOff> {
        match alarm {
            Alarm::Fire { table, index } => {
                self.fire(rig, table, due);
                self.schedule(rig, table, index + 1);
            }
            Alarm::Hop { table, picked, hops_left } => {
                self.wish(rig, Wish { table, picked, due });
                let next = due + nanos(self.pickers[table].plan.gap_ms / 1e3);
                if hops_left > 1 {
                    hop(rig, next, Alarm::Hop { table, picked, hops_left: hops_left - 1 });
                }
            }
            Alarm::GiveUp { member, tag } => {
                let flight = self.flight(member).filter(|flight| flight.tag == tag)?;
                flight.target_died = true;
                return self.review(rig, member);
            }
        }
        None
    }

    /// `outcome` is missing if the source died before it answered.
    pub fn ended(
        &mut self,
        rig: &mut Rig,
        (member, tag): (MemberId, u64),
        outcome: Option<MoveOutcome>,
    ) -> Option<WriteOff> {
        if let (Some(outcome), Some(process)) = (&outcome, rig.world[member].process) {
            let (process, outcome) = (transcript::process(process), transcript::outcome(outcome));
            rig.history.record(&What::MoveEnded { process, tag, outcome });
        }
        let flight = self.flight(member).filter(|flight| flight.tag == tag)?;
        flight.source_done = true;
        if let Some(MoveOutcome::Refused(refusal)) = outcome {
            if let MoveRefusal::RestoreFailed(reason) | MoveRefusal::SaveFailed(reason) = refusal
                // These two turn a move away with its state intact. The history's checker judges refusals.
                && reason != EARLIER_MOVE_UNENDED
                && !reason.contains(AT_THE_QUOTA)
            {
                rig.ledger.violate(19, format!("a move did not carry a process's state: {reason}"));
            }
            self.next(rig, member);
            rig.release_mail(member);
            return None;
        }
        if !flight.arrived && outcome != Some(MoveOutcome::Completed) {
            rig.agenda.add(now() + DOUBT, rig::Alarm::Mover(Alarm::GiveUp { member, tag }));
        }
        self.review(rig, member)
    }

    pub fn arrived(&mut self, rig: &mut Rig, member: MemberId) -> Option<WriteOff> {
        self.flight(member)?.arrived = true;
        self.review(rig, member)
    }

    pub fn node_died(&mut self, rig: &mut Rig, node: u32) -> Vec<WriteOff> {
        let mut bound: Vec<_> =
            self.journeys.iter_mut().filter(|(_, it)| it.flight.target == node).collect();
        bound.iter_mut().for_each(|(_, journey)| journey.flight.target_died = true);
        let mut members: Vec<_> = bound.into_iter().map(|(&member, _)| member).collect();
        members.sort();
        members.into_iter().filter_map(|member| self.review(rig, member)).collect()
    }

    fn flight(&mut self, member: MemberId) -> Option<&mut Flight> {
        self.journeys.get_mut(&member).map(|journey| &mut journey.flight)
    }

    fn review(&mut self, rig: &mut Rig, member: MemberId) -> Option<WriteOff> {
        let Flight { source_done, arrived, target_died, .. } = *self.flight(member)?;
        if source_done && arrived {
            self.next(rig, member);
        } else if source_done && target_died {
            let queue = self.journeys.remove(&member)?.queue;
            queue.iter().for_each(|wish| rig.ledger.skipped_moves.push(wish.due));
            return Some(WriteOff(member));
        }
        None
    }

    fn schedule(&self, rig: &mut Rig, table: usize, index: u64) {
        let time_s = rig.world.workload.firing_s(self.pickers[table].plan, index);
        if let (Some(time_s), Some(timeline)) = (time_s, rig.timeline) {
            rig.agenda.add(timeline.at(time_s), rig::Alarm::Mover(Alarm::Fire { table, index }));
        }
    }

    fn fire(&mut self, rig: &mut Rig, table: usize, due: Nanos) {
        let plan = self.pickers[table].plan;
        let all = self.pickers[table].pick(&rig.world);
        if all.is_empty() {
            rig.ledger.skipped_moves.push(due);
        }
        for (index, &picked) in all.iter().enumerate() {
            let at = due + nanos(plan.over_s * index as f64 / all.len() as f64);
            hop(rig, at, Alarm::Hop { table, picked, hops_left: plan.hops });
        }
    }

    fn wish(&mut self, rig: &mut Rig, wish: Wish) {
        if let Some(journey) = self.journeys.get_mut(&wish.picked.member) {
            journey.queue.push_back(wish);
        } else if let Some(flight) = self.request(rig, wish) {
            self.journeys.insert(wish.picked.member, Journey { flight, queue: VecDeque::new() });
        }
    }

    /// Ends the member's flight, and requests the first of its queued moves that is not skipped.
    fn next(&mut self, rig: &mut Rig, member: MemberId) {
        let Some(Journey { mut queue, .. }) = self.journeys.remove(&member) else { return };
        self.progressed = now();
        let mut wishes = std::iter::from_fn(|| queue.pop_front());
        if let Some(flight) = wishes.find_map(|wish| self.request(rig, wish)) {
            self.journeys.insert(member, Journey { flight, queue });
        }
    }

    /// `None` if the move is skipped.
    fn request(&mut self, rig: &mut Rig, Wish { table, picked, due }: Wish) -> Option<Flight> {
        let (member, picker) = (picked.member, &mut self.pickers[table]);
        let source = rig.world[member].node;
        let process = rig.world[member].process.filter(|_| rig.world[member].life == Life::Running);
        let process = process.filter(|_| rig.world.node_id(source).is_some());
        let target = picker.target(&rig.world, picked).filter(|&target| target != source);
        let target = target.and_then(|target| Some((target, rig.world.node_id(target)?)));
        let (Some(process), Some((target, target_id))) = (process, target) else {
            rig.ledger.skipped_moves.push(due);
            return None;
        };
        let tag = self.requests_made;
        self.requests_made += 1;
        let asked = What::MoveAsked {
            process: transcript::process(process),
            tag,
            target: Node(target),
            due,
        };
        let at = rig.history.record(&asked);
        rig.control.ask(
            source,
            Asked::Move { member, tag },
            Request::Move { process, target: target_id },
        );
        let (group, role) = (&rig.group(rig.world.slot(member)).name, rig.world[member].role);
        rig.faults.on_move(&Departure { group, role, source, target });
        if picker.plan.probe {
            rig.probe(member, at, &mut picker.random);
        }
        Some(Flight { tag, source, target, source_done: false, arrived: false, target_died: false })
    }
}

/// Nothing comes due once the load has stopped.
fn hop(rig: &mut Rig, at: Nanos, alarm: Alarm) {
    if rig.timeline.is_some_and(|timeline| at < timeline.end) {
        rig.agenda.add(at, rig::Alarm::Mover(alarm));
    }
}
