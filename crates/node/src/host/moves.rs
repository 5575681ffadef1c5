//! The host's side of a move: stopping, saving and restoring, exactly as the core directs.
//!
//! Programs in this process save and restore at once. The core does not need them to: a driver of
//! real processes may answer `Freeze` and `Restore` as late as it likes.

use std::collections::HashMap;

use bytes::Bytes;
use driftline_core::{Input, MoveId, MoveOutcome, MoveStep, NodeId, ProcessId};
use xxhash_rust::xxh3::xxh3_64;

use super::Host;
use super::process::Process;
use crate::Identity;
use crate::control::{Asker, Event, Response};
use crate::peers::Peers;
use crate::program::Step;

#[derive(Default)]
pub(super) struct Moves {
    /// By the tag that the core will quote.
    asked: HashMap<u64, Reason>,
    tags_used: u64,
    arrivals: HashMap<MoveId, Arrival>,
}

enum Reason {
    Client(Asker),
    Placement(NodeId),
}

/// Restored, and not yet allowed to run.
struct Arrival {
    id: ProcessId,
    process: Process,
    checksum: u64,
}

impl Moves {
    pub fn arriving(&mut self, id: ProcessId) -> Option<&mut Process> {
        self.arrivals.values_mut().find(|it| it.id == id).map(|it| &mut it.process)
    }
}

impl Host {
    pub fn ask_move(&mut self, asker: Asker, id: ProcessId, target: NodeId) {
        self.ask(id, target, Reason::Client(asker));
    }

    pub(super) fn place(&mut self, id: ProcessId, target: NodeId) {
        self.ask(id, target, Reason::Placement(target));
    }

    pub fn on_move_step(
        &mut self,
        attempt: MoveId,
        id: ProcessId,
        step: MoveStep,
        peers: &mut Peers,
    ) {
        let MoveStep::Begun { target } = step else {
            return self.report(id, Step::Move(attempt, step));
        };
        if let Some(process) = self.processes.get_mut(&id) {
            process.bound_for = Some(target);
        }
        if let Some(target) = peers.find(target) {
            self.report(id, Step::Begun(attempt, Identity::from(target)));
        }
    }

    pub fn on_freeze(&mut self, attempt: MoveId, id: ProcessId) {
        let state = match self.processes.get_mut(&id) {
            Some(process) => {
                process.frozen = Some(attempt);
                let state = process.save();
                self.report(id, Step::Frozen(attempt, state.as_deref().map_or(0, xxh3_64)));
                state
            }
            None => Err("it has ended".to_owned()),
        };
        self.inputs.push_back(Input::Frozen { id: attempt, state });
    }

    pub fn on_thaw(&mut self, attempt: MoveId, id: ProcessId) {
        if let Some(process) = self.processes.get_mut(&id)
            && process.frozen.take_if(|frozen| *frozen == attempt).is_some()
        {
            self.report(id, Step::Thawed(attempt));
            self.go_on(id);
        }
    }

    pub fn on_departed(&mut self, attempt: MoveId, id: ProcessId) {
        self.report(id, Step::Departed(attempt));
        if let Some(process) = self.processes.get(&id)
            && process.frozen == Some(attempt)
        {
            self.remove(id, process.bound_for);
        }
    }

    pub fn on_restore(&mut self, attempt: MoveId, id: ProcessId, state: &Bytes) {
        let result = Process::restore(state, &self.programs).map(|process| {
            self.moves.arrivals.insert(attempt, Arrival { id, process, checksum: xxh3_64(state) });
            self.report(id, Step::Restored(attempt));
        });
        self.inputs.push_back(Input::Restored { id: attempt, result });
    }

    pub fn on_run(&mut self, attempt: MoveId) {
        let Some(Arrival { id, process, checksum }) = self.moves.arrivals.remove(&attempt) else {
            return;
        };
        let started = process.passport.started;
        self.remove(id, None);
        self.processes.insert(id, process);
        self.report(id, Step::Arrived(attempt, checksum));
        if started {
            self.announce(Event::Arrived(id));
            self.run(id, |program, cx| program.arrived(cx));
        }
        self.go_on(id);
    }

    pub fn on_discard(&mut self, attempt: MoveId) {
        if let Some(Arrival { id, process, .. }) = self.moves.arrivals.remove(&attempt) {
            self.report(id, Step::Discarded(attempt));
            self.dispose(id, process, None);
        }
    }

    pub fn on_move_ended(&mut self, id: ProcessId, tag: u64, outcome: MoveOutcome) {
        match self.moves.asked.remove(&tag) {
            Some(Reason::Client(asker)) => self.reply(asker, Ok(Response::Moved(outcome))),
            Some(Reason::Placement(target)) => {
                self.announce(Event::Placed { process: id, target, outcome });
                self.go_on(id);
            }
            None => {}
        }
    }

    fn ask(&mut self, process: ProcessId, target: NodeId, reason: Reason) {
        self.moves.tags_used += 1;
        let tag = self.moves.tags_used;
        self.moves.asked.insert(tag, reason);
        self.inputs.push_back(Input::Move { process, target, tag });
    }

    /// Lets it run, unless it is frozen. One whose placement was called off starts here.
    fn go_on(&mut self, id: ProcessId) {
        match self.processes.get(&id) {
            Some(process) if process.can_run() => self.unpark(id),
            Some(process) if process.frozen.is_none() => self.start(id),
            _ => {}
        }
    }
}
