//! The losses that a reference knows of. A move must not hold news of them up.

use super::forewarning::Forewarning;
use super::hold::{Reference, Side};
use super::intake::Intake;
use crate::call::Status;
use crate::context::Context;
use crate::id::NodeId;
use crate::stream::Ending;
use crate::wire::ToInbox;

impl Reference {
    /// How many losses it knows of. A broken pipe is none, since it needs no fault.
    pub fn losses(&self) -> u64 {
        let mut status = Status::default();
        self.add_status(&mut status);
        u64::from(status.writers_lost) + u64::from(self.tether.outcome() == Some(Ending::Lost))
    }

    /// A loss has ended its stream.
    pub fn has_failed(&self) -> bool {
        let cut_short = |intake: &Intake| intake.is_at_end() && intake.losses().writers > 0;
        self.tether.outcome() == Some(Ending::Lost)
            || self.tether.is_straggler()
            || matches!(&self.side, Side::Reader(intake) if cut_short(intake))
    }

    /// It has counted a writer lost by itself, and its holder may yet take that back.
    pub fn only_presumes_a_loss(&self) -> bool {
        matches!(&self.side, Side::Reader(intake) if intake.presumes_a_loss())
            && self.tether.outcome().is_none()
            && !self.tether.is_straggler()
    }

    /// It has lost a writer's node, and is asking the holder about that.
    pub fn misses_writer(&self) -> bool {
        self.forewarning().is_some_and(Forewarning::is_due)
    }

    /// Asks the holder whether the writers that it has counted lost by itself really are.
    pub(super) fn question_presumed_loss(&self, cx: &mut Context) {
        if matches!(&self.side, Side::Reader(intake) if intake.presumes_a_loss())
            && self.tether.is_attached()
        {
            self.tether.send(cx, ToInbox::AskWriters);
        }
    }

    pub(super) fn suspects(&self) -> impl Iterator<Item = NodeId> {
        self.forewarning().into_iter().flat_map(Forewarning::nodes)
    }

    pub(super) fn on_suspect_lost(&mut self, cx: &mut Context, node: NodeId) {
        if let Side::Reader(Intake { forewarning: Some(forewarning), .. }) = &mut self.side {
            forewarning.on_lost(node);
        }
        self.pursue_suspects(cx);
    }

    pub(super) fn pursue_suspects(&mut self, cx: &mut Context) {
        if let (mut line, Side::Reader(intake)) = self.split(cx) {
            intake.pursue_suspects(&mut line);
        }
    }

    fn forewarning(&self) -> Option<&Forewarning> {
        if let Side::Reader(intake) = &self.side { intake.forewarning.as_deref() } else { None }
    }
}
