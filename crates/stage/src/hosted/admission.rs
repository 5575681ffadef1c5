//! Whether a stage's allocation lets it be on this node.
//!
//! This is the only guard. Every start and every arrival comes through it, so whoever chooses a node
//! heeds the allocation only to avoid a refusal.

use std::io;
use std::time::Instant;

use driftline_core::MoveRefusal;
use driftline_node::program::Context;

use super::turn::RESTED;
use super::{Stage, Work};

impl Stage {
    /// Holds all that it starts on this node to its limits, or says why it may not be here.
    pub(super) fn admit(&self, cx: &Context) -> Result<(), String> {
        cx.confine(&self.plan.allocation, self.plan.is_metered)
    }

    /// It fails in a later turn, since the reason why the chosen node has refused it may be about to come.
    pub(super) fn refuse_start(&mut self, cx: &mut Context, why: String) {
        (self.failure, self.work) = (Some(io::Error::other(why)), Work::Over);
        cx.set_timer(RESTED, Instant::now());
    }

    pub(super) fn explain_refused_start(&mut self, refusal: &MoveRefusal) {
        if let Some(why) = self.failure.take() {
            let refusal = match refusal {
                MoveRefusal::RestoreFailed(why) | MoveRefusal::SaveFailed(why) => why.clone(),
                other => other.to_string(),
            };
            let both = format!("{why}. It could not start on the node that was chosen: {refusal}");
            self.failure = Some(io::Error::other(both));
        }
    }
}
