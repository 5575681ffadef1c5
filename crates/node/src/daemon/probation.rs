//! A node that has joined a restarted arbiter before the others were back has compared its `give-up` with nobody's.
//! It does so as they return.
//!
//! Only a return counts. A node that has just started makes its own comparison, and is listed though it is refused.

use std::time::Duration;

use driftline_arbiter::Entry;
use driftline_core::NodeId;

use super::Daemon;
use crate::Error;

pub(super) struct Probation {
    give_up: Duration,
    /// Those that the arbiter missed before its last word of them. That comes just before the roster's.
    missed: Vec<NodeId>,
    pub refusal: Option<Error>,
}

impl Probation {
    pub fn new(give_up: Duration) -> Self {
        Self { give_up, missed: Vec::new(), refusal: None }
    }
}

impl Daemon {
    pub(super) fn set_missing(&mut self, nodes: Vec<(NodeId, String)>) {
        let before = std::mem::replace(&mut self.peers.missing, nodes);
        self.probation.missed = before.into_iter().map(|it| it.0).collect();
    }

    /// Whether one of these has returned with another value.
    pub(super) fn has_dissenter(&self, joined: &[Entry]) -> bool {
        let Probation { give_up, missed, .. } = &self.probation;
        joined.iter().any(|it| it.give_up != *give_up && missed.contains(&it.id))
    }

    pub(super) fn stop_if_outvoted(&mut self) {
        let me = self.host.identity().id;
        if let Err(refusal) = self.peers.check_give_up(me, self.probation.give_up) {
            (self.probation.refusal, self.stopping) = (Some(refusal), true);
        }
    }
}
