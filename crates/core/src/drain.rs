//! A node's leaving of its work, so that it can be switched off and nothing be harmed.
//!
//! The driver moves the processes. All else follows from the roster, where the others read that this
//! node is draining: they take their mirrors, their desks and their directory entries elsewhere. What
//! is owned here is only the decision that nothing is left.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::driver::Effect;
use crate::limits::DEADLINE;
use crate::marks::Mark;
use crate::roster::Duty;
use crate::time::Time;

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
    /// The roster does not say yet that this node is draining.
    pub unannounced: bool,
    /// How much longer a reference could come here for the address of an inbox that has left.
    pub tombstones_for: Duration,
}

#[derive(Default)]
pub(crate) struct Drain {
    /// Since when nothing has been here to which a reference could have been attached.
    vacated: Option<Time>,
}

impl Drain {
    pub fn set_duty(&mut self, cx: &mut Context, duty: Duty) {
        // Only the node itself can find that it is drained.
        let duty = if duty.is_leaving() { cx.duty.max(Duty::Draining) } else { duty };
        if duty != cx.duty {
            self.vacated = None;
            announce(cx, duty);
        }
    }

    /// Within a deadline, each reference that knew this node has found its inbox or has given up.
    /// The same goes for a claim that might be repeated, and for a farewell that was missed.
    pub fn tombstones_for(&self, cx: &Context) -> Duration {
        self.vacated.map_or(DEADLINE, |vacated| DEADLINE.saturating_sub(cx.now.since(vacated)))
    }

    pub fn census(&mut self, cx: &mut Context, left: Holdings) {
        if left.unannounced || left.processes + left.moves + left.inboxes + left.references > 0 {
            self.vacated = None;
        } else if left == Holdings::default() {
            cx.mark(Mark::Drained);
            announce(cx, Duty::Drained);
        } else {
            self.vacated.get_or_insert(cx.now);
        }
    }
}

fn announce(cx: &mut Context, duty: Duty) {
    cx.duty = duty;
    cx.effects.push(Effect::Announce(duty));
}
