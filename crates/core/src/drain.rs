//! A node's leaving of its work, so that it can be switched off and nothing be harmed.
//!
//! The driver moves the processes. All else follows from the roster, where the others read that this
//! node is draining: they take their mirrors, their desks and their directory entries elsewhere. What
//! is owned here is only the decision that nothing is left.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::driver::{Effect, Relaying};
use crate::marks::Mark;
use crate::roster::Duty;

/// All that would be missed if this node died now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub processes: u64,
    /// Those whose other side may not know how they ended count too.
    pub moves: u64,
    pub inboxes: u64,
    /// Those of no process: the outboxes of closed writers, and the ends that lie in messages.
    pub references: u64,
    pub mirrors: u64,
    /// Stations, and desks at which one is signed in.
    pub desks: u64,
    pub directory_entries: u64,
    pub names: u64,
    /// Neither the roster nor this node itself has told all the others that it is draining.
    pub unannounced: bool,
    /// Inboxes and references that have left, whose other ends may still ask here where they went.
    pub forwards: u64,
    pub relaying: Relaying,
}

pub(crate) fn set_duty(cx: &mut Context, duty: Duty) {
    // Only the node itself can find that it is drained.
    let duty = if duty.is_leaving() { cx.duty.max(Duty::Draining) } else { duty };
    if duty != cx.duty {
        announce(cx, duty);
    }
}

pub(crate) fn finish_if_empty(cx: &mut Context, left: Holdings) {
    if left == Holdings::default() {
        cx.mark(Mark::Drained);
        announce(cx, Duty::Drained);
    }
}

fn announce(cx: &mut Context, duty: Duty) {
    cx.duty = duty;
    cx.effects.push(Effect::Announce(duty));
}
