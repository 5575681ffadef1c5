//! A reference whose stream waits for a verdict answers its calls itself, so that none waits in silence.
//!
//! Reads are refused, and so are the writes that no copy can have. A write that has been sent cannot be
//! taken back, so its outcome is unknown, and that loses the writer. A close returns, and takes effect
//! when the stream goes on. Only on a patient stream do those two wait, and a write only until its timeout.

use super::hold::{Reference, Side};
use crate::context::{Context, Event};
use crate::stream::Stall;
use crate::timing::{LAST_TRY, LASTING_TROUBLE};

impl Reference {
    pub(super) fn on_stalled(&mut self, cx: &mut Context, stall: Stall) {
        let is_stalled = stall != Stall::None;
        self.tether.is_patient = stall == Stall::Patient;
        self.tether.set_stalled(is_stalled);
        if is_stalled && self.tether.is_joining() {
            self.abandon(cx);
        } else if let Some(owner) = self.owner.filter(|_| self.tether.has_children()) {
            cx.stir(owner);
        }
    }

    /// The reader may have had the write, so one that has run out of time can only fail as unknown.
    pub(super) fn on_alone(&mut self, cx: &mut Context) {
        let patience = LASTING_TROUBLE + cx.limits.grace();
        if self.outbox().is_some_and(|it| it.is_overdue() && it.wait(cx.now) >= patience) {
            self.abandon(cx);
        }
    }

    /// Follows every step while the stream waits.
    pub(super) fn answer_calls(&mut self, cx: &mut Context) {
        if !self.tether.is_patient {
            self.tether.children().for_each(|child| cx.raise(Event::SeatStalled(child)));
        }
        match self.split(cx) {
            (mut line, Side::Reader(intake)) => {
                // In the old attachment, the retracted claim's grant would pass for that of the next one.
                if intake.stall(&mut line) {
                    self.attach(cx);
                    self.tether.set_stalled(true);
                }
            }
            (mut line, Side::Writer(outbox)) => {
                outbox.stall(&mut line);
                // A copy is missed after most of the five seconds, unless its node has restarted. In that
                // case there is time left for a verdict to save the writer.
                let is_early =
                    line.tether.route.silent_copies(line.cx).any(|it| line.cx.peers.is_dead(it))
                        && outbox.wait(line.cx.now) < LAST_TRY;
                let is_patient = line.tether.is_patient && !outbox.is_overdue();
                if !is_early && !is_patient && outbox.stop_waiting(&mut line) {
                    self.abandon(cx);
                }
            }
        }
    }
}
