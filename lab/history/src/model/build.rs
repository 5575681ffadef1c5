//! Feeds events, in order, into the model's tables.

use rustc_hash::{FxHashMap, FxHashSet};

use super::calls::Calls;
use super::placements::{Placements, Subject};
use super::{Kind, Model, Names, outside};
use crate::call::{Direction, Request};
use crate::event::{Event, MoveStep, What};
use crate::id::{MoveId, Nanos, Node, ProcessId};
use crate::report::{Broken, Docket};
use crate::span::{NEVER, span};

#[derive(Default)]
pub struct Builder {
    model: Model,
    calls: Calls,
    placements: Placements,
    found: Docket,
    labels: FxHashMap<ProcessId, u32>,
    /// Those that have moved off the record, and have since acted where it does not have them.
    misplaced: FxHashSet<ProcessId>,
    events: u64,
    finished: bool,
}

impl Builder {
    pub fn observe(&mut self, event: Event) {
        if self.finished {
            return;
        }
        self.events += 1;
        let (at, node) = (event.at.min(NEVER / 2).max(self.model.end + 1), event.node);
        self.model.end = at;
        self.model.faults.note_node(node);
        match event.what {
            What::Call { process, call, request, timeout } => {
                let row = self.actor(process, at, node);
                if let Request::Spawn { .. } = request {
                    self.model.gaps.note_spawn(process, at);
                }
                if !self.calls.call(&mut self.model, (row, call), request, timeout, at) {
                    let found = self.found.of(self.model.gaps.has_moved_unseen(process));
                    found.add(
                        Broken::Malformed,
                        at,
                        format!("{process:?} has two calls #{call} in progress"),
                    );
                }
            }
            What::Return { process, call, result } => {
                let row = self.actor(process, at, node);
                let found = self.found.of(self.model.gaps.has_moved_unseen(process));
                self.calls.answer(&mut self.model, (row, call), result, at, found);
            }
            What::Cancel { process, call } => {
                self.calls.cancel((self.model.processes.row(process, at, node), call));
            }
            What::Label { process, label } => drop(self.labels.insert(process, label)),
            What::Killed { process } => {
                let row = self.model.processes.row(process, at, node);
                let killed = &mut self.model.processes.all[row].killed;
                *killed = at.min(*killed);
            }
            What::MoveAsked { process, tag, target, due } => {
                let row = self.model.processes.row(process, at, node);
                self.model.processes.ask(row, tag, target, due, at);
            }
            What::MoveStep { process, id, step: MoveStep::Begun { target } } => {
                let row = self.model.processes.row(process, at, node);
                self.model.processes.begin(row, id, [node, target], at);
            }
            What::MoveStep { process, id, step } => self.step(process, id, step, node),
            What::MoveEnded { process, tag, outcome } => {
                let row = self.model.processes.row(process, at, node);
                if !self.model.processes.end(row, tag, (outcome, node), at) {
                    self.malformed(format!("move {tag} of {process:?} ends, but is not open"));
                }
            }
            What::Struck { id, fault, began } => self.model.faults.strike(id, fault, began, at),
            What::Healed { id, began } => {
                if !self.model.faults.heal(id, began, at) {
                    self.malformed(format!("fault {id} is healed, but is not in force"));
                }
            }
            What::Unrecorded { node, until } => {
                self.model.gaps.add(node, span(at, until.min(NEVER)))
            }
            What::Placement(placement) => {
                self.placements.observe(placement, node, at, &self.model.faults);
            }
            What::Overloaded { node, since } => {
                self.model.faults.add_overload(node, span(since, at))
            }
            What::Skew(skew) => self.model.skew = skew.min(NEVER / 2),
            What::GiveUp(give_up) => self.model.faults.set_give_up(give_up),
            What::Zone(member, zone) => self.model.faults.set_zone(member, zone),
            What::ArbiterMember(member) => self.model.faults.add_arbiter_member(member),
            What::Finished { drained } => (self.finished, self.model.drained) = (true, drained),
        }
    }

    /// The model, what was found while building it, and how many events counted.
    pub fn finish(mut self) -> (Model, Docket, u64) {
        self.calls.finish(&mut self.model);
        let mut tenures = self.placements.finish(&self.model.faults);
        for stream in &mut self.model.streams {
            let subject =
                if stream.kind == Kind::Listener { Subject::Listener } else { Subject::Stream };
            stream.tenures = tenures.remove(&subject(stream.id)).unwrap_or_default();
        }
        outside::join_peers(&mut self.model, self.found.of(false));
        let keepers = tenures.into_iter().filter_map(|(subject, keepers)| match subject {
            Subject::Name(name) => Some((name, keepers)),
            Subject::Stream(_) | Subject::Listener(_) => None,
        });
        self.model.names = Names::new(&self.model, keepers);
        for hold in &mut self.model.holds {
            if hold.direction == Direction::Read && hold.closing != NEVER {
                hold.remains = self.model.processes.leave_remains(
                    hold.process,
                    hold.lineage,
                    span(hold.closing, hold.closed),
                );
            }
        }
        self.model.processes.finish(&self.model.faults);
        let Model { processes, gaps, .. } = &mut self.model;
        for attempt in processes.attempts.iter().filter(|attempt| attempt.is_in_doubt()) {
            let during = span(attempt.begun, attempt.settled);
            let process = processes.all[attempt.process].id;
            gaps.note_move(process, attempt.target, during);
        }
        for process in &mut self.model.processes.all {
            process.label = self.labels.get(&process.id).copied().unwrap_or(0);
        }
        (self.model, self.found, self.events)
    }

    fn actor(&mut self, process: ProcessId, at: Nanos, node: Node) -> usize {
        let row = self.model.processes.row(process, at, node);
        let is_obscured = self.model.gaps.has_moved_unseen(process);
        // A process that the record has lost is one doubt, however many calls it then makes.
        let is_misplaced = is_obscured && self.model.processes.all[row].node() != node;
        if !is_misplaced || self.misplaced.insert(process) {
            let found = self.found.of(is_obscured);
            self.model.processes.acts(row, at, node, &self.model.faults, found);
        }
        row
    }

    fn step(&mut self, process: ProcessId, id: MoveId, step: MoveStep, node: Node) {
        let Model { processes, gaps, end: at, .. } = &mut self.model;
        match processes.attempt(id) {
            Some(it) => gaps.note_move(process, it.source, span(it.begun, *at)),
            None => gaps.note_stray_step(process, *at),
        }
        processes.step(id, step, *at, node, self.found.of(gaps.has_moved_unseen(process)));
    }

    fn malformed(&mut self, evidence: String) {
        self.found.of(false).add(Broken::Malformed, self.model.end, evidence);
    }
}
