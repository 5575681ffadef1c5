//! Feeds events, in order, into the model's tables.

use rustc_hash::FxHashMap;

use super::calls::Calls;
use super::{Model, outside};
use crate::call::Direction;
use crate::event::{Event, MoveStep, What};
use crate::id::{Nanos, Node, ProcessId};
use crate::report::{Broken, Findings};
use crate::span::{NEVER, span};

#[derive(Default)]
pub struct Builder {
    model: Model,
    calls: Calls,
    found: Findings,
    labels: FxHashMap<ProcessId, u32>,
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
        self.model.faults.nodes.insert(node);
        match event.what {
            What::Call { process, call, request, timeout } => {
                let row = self.actor(process, at, node);
                if !self.calls.call(&mut self.model, (row, call), request, timeout, at) {
                    self.malformed(format!("{process:?} has two calls #{call} in progress"));
                }
            }
            What::Return { process, call, result } => {
                let row = self.actor(process, at, node);
                self.calls.answer(&mut self.model, (row, call), result, at, &mut self.found);
            }
            What::Cancel { process, call } => {
                self.calls.cancel((self.model.processes.row(process, at, node), call));
            }
            What::Label { process, label } => drop(self.labels.insert(process, label)),
            What::Killed { process } => {
                let row = self.model.processes.row(process, at, node);
                let killed = &mut self.model.processes.all[row].killed;
                *killed = at.min(*killed);
                self.model.processes.kills.push(at);
            }
            What::MoveAsked { process, tag, target, due } => {
                let row = self.model.processes.row(process, at, node);
                self.model.processes.ask(row, tag, target, due, at);
            }
            What::MoveStep { process, id, step: MoveStep::Begun { target } } => {
                let row = self.model.processes.row(process, at, node);
                self.model.processes.begin(row, id, [node, target], at);
            }
            What::MoveStep { id, step, .. } => {
                self.model.processes.step(id, step, at, node, &mut self.found);
            }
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
            What::Zone(member, zone) => self.model.faults.set_zone(member, zone),
            What::ArbiterMember(member) => self.model.faults.add_arbiter_member(member),
            What::Finished { drained } => (self.finished, self.model.drained) = (true, drained),
        }
    }

    /// The model, what was found while building it, and how many events counted.
    pub fn finish(mut self) -> (Model, Findings, u64) {
        self.calls.finish(&mut self.model);
        outside::join_peers(&mut self.model, &mut self.found);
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
        for process in &mut self.model.processes.all {
            process.label = self.labels.get(&process.id).copied().unwrap_or(0);
        }
        (self.model, self.found, self.events)
    }

    fn actor(&mut self, process: ProcessId, at: Nanos, node: Node) -> usize {
        let row = self.model.processes.row(process, at, node);
        self.model.processes.acts(row, at, node, &self.model.faults, &mut self.found);
        row
    }

    fn malformed(&mut self, evidence: String) {
        self.found.add(Broken::Malformed, self.model.end, evidence);
    }
}
