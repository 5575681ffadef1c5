//! The losses that a reference knows of, or has been warned of. Neither a move nor a silent holder may
//! hold news of them up.

use super::hold::{Reference, Side};
use super::intake::Intake;
use crate::call::{Interest, Status};
use crate::context::Context;
use crate::id::NodeId;
use crate::stream::{Ending, Losses};
use crate::timing::{CRASH_ELECTION, FAST_TICK};
use crate::wire::{Forewarning, ToInbox};

impl Reference {
    /// How many losses it knows of. A broken pipe is as much news as one.
    pub fn losses(&self) -> u64 {
        let mut status = Status::default();
        self.add_status(&mut status);
        u64::from(status.writers_lost) + u64::from(self.tether.ending().is_some())
    }

    /// A loss has ended its stream.
    pub fn has_failed(&self) -> bool {
        let cut_short = |intake: &Intake| intake.is_at_end() && intake.losses().writers > 0;
        self.tether.ending() == Some(Ending::Lost)
            || matches!(&self.side, Side::Reader(intake) if cut_short(intake))
    }

    pub(super) fn forewarning(&self) -> Option<&Forewarning> {
        let Side::Reader(intake) = &self.side else { return None };
        intake.forewarning.as_deref().filter(|_| self.tether.ending().is_none())
    }

    /// Acts on its forewarning, if a node of that is lost and the holder does not say what follows.
    pub(super) fn heed(&mut self, cx: &mut Context, lost: Option<NodeId>) {
        let is_polled = self.is_watched(Interest::Readable);
        let (Side::Reader(intake), Some(holder)) = (&mut self.side, self.tether.holder()) else {
            return;
        };
        let Some(warning) = intake.forewarning.as_mut().filter(|_| holder != cx.id) else { return };
        warning.has_lost_any |= warning.nodes.extract_if(.., |it| Some(*it) == lost).count() > 0;
        warning.nodes.iter().for_each(|&node| cx.watch(node));
        cx.tick_soon();
        // A holder that answers has the last word: it may have heard the writer since this node last could.
        if cx.heartbeat(holder, FAST_TICK).length >= CRASH_ELECTION && warning.has_lost_any {
            let is_over = warning.is_final && warning.nodes.is_empty();
            intake.on_notice(Losses { writers: 1, set_aside: 0 });
            if is_over && !intake.is_at_end() && (intake.has_calls() || is_polled) {
                self.tether.send(cx, ToInbox::Gone);
                self.on_lost(cx);
            }
        }
    }
}
