//! What the host knows to keep a process on this node, and the eviction of such a process.
//!
//! Most of what a program holds shows only once it is frozen, so that is known from its last move.

use driftline_core::{MoveOutcome, MoveRefusal, ProcessId};

use super::Host;
use super::process::{Body, Process};
use crate::allocation::NodeSet;
use crate::control::{Pin, PinCause};
use crate::program::Eviction;
use crate::users::{REASON_CHARS_MAX, visible};

impl Host {
    pub fn nodes_of(&self, id: ProcessId) -> NodeSet {
        self.processes.get(&id).map(|it| it.nodes()).unwrap_or_default()
    }

    pub fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
        for process in self.processes.values_mut().filter(|_| !is_draining) {
            process.refusal.take_if(|it| it.cause == PinCause::Targets);
        }
    }

    /// For a drain whose move has been refused, or that has nowhere to send the process.
    pub fn note_no_target(&mut self, id: ProcessId, reason: String) {
        if let Some(process) = self.processes.get_mut(&id) {
            process.refusal = Some(Pin { cause: PinCause::Targets, reason });
        }
    }

    /// Says whether it has been told, which it cannot be while it is frozen.
    pub fn evict(&mut self, id: ProcessId, step: Eviction, why: &str) -> bool {
        let can_run = self.processes.get(&id).is_some_and(|it| it.can_run());
        if can_run {
            self.run(id, |program, cx| program.evict(cx, step, why));
        }
        can_run
    }

    /// A trial that has passed counts as completed.
    pub(super) fn note_outcome(&mut self, id: ProcessId, outcome: &MoveOutcome) {
        let Some(process) = self.processes.get_mut(&id) else { return };
        match outcome {
            MoveOutcome::Refused(MoveRefusal::SaveFailed(why)) => {
                let reason = format!("its last move was refused: {why}");
                process.refusal = Some(Pin { cause: PinCause::Program, reason });
            }
            MoveOutcome::Completed => process.refusal = None,
            _ => {}
        }
    }

    pub(super) fn pin_of(&self, process: &Process) -> Option<Pin> {
        let Body::Alive(program) = &process.body else { return None };
        let (cause, reason) = if let Some(anchor) = program.anchor() {
            // Otherwise every command that talks to a node would count.
            self.is_draining.then(|| (PinCause::Anchor, anchor.explain().to_owned()))?
        } else if let Some(obstacle) = program.obstacle() {
            (PinCause::Line, obstacle)
        } else if program.nodes().is_only(&self.identity.name) {
            (PinCause::Targets, "it may run on no other node".to_owned())
        } else {
            process.refusal.clone().map(|it| (it.cause, it.reason))?
        };
        Some(Pin { cause, reason: visible(&reason, REASON_CHARS_MAX) })
    }

    /// For each of `PinCause::ALL`.
    pub(super) fn count_pinned(&self) -> [u64; PinCause::ALL.len()] {
        let mut counts = [0; PinCause::ALL.len()];
        for pin in self.processes.values().filter_map(|it| self.pin_of(it)) {
            counts[pin.cause as usize] += 1;
        }
        counts
    }
}

impl Process {
    pub(super) fn nodes(&self) -> NodeSet {
        match &self.body {
            Body::Alive(program) => program.nodes(),
            Body::Unborn(_) => NodeSet::default(),
        }
    }
}
