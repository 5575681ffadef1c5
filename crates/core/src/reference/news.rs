//! The losses that a reference knows of or expects. A move must not hold news of them up.

use super::hold::{Reference, Side};
use super::intake::Intake;
use crate::call::Status;
use crate::context::Context;
use crate::id::NodeId;
use crate::time::Time;
use crate::wire::{Address, Ending, Losses, ToInbox};

impl Reference {
    pub(super) fn is_forewarned(&self) -> bool {
        self.forewarned.as_ref().is_some_and(|forewarned| forewarned.since().is_some())
    }

    /// Whether it needs looking at on every tick.
    pub(super) fn is_restless(&self, cx: &Context) -> bool {
        self.tether.is_restless(cx) || self.is_forewarned()
    }

    /// The start of the earliest countdown that would end in news of a loss.
    pub fn countdown(&self, cx: &Context) -> Option<Time> {
        let own = self.tether.ending().is_none().then(|| self.tether.in_touch(cx));
        own.into_iter().chain(self.forewarned.as_ref().and_then(|it| it.since())).min()
    }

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

    /// Takes up the countdowns that `source` kept. `came_along` is the address of an inbox that moved too.
    pub fn arrive(&mut self, cx: &Context, source: NodeId, came_along: Option<Address>) {
        self.tether.arrive(cx, source, came_along);
        self.forewarned.iter_mut().for_each(|forewarned| forewarned.shift(cx, source));
    }

    pub(super) fn heed_forewarning(&mut self, cx: &mut Context) {
        let Some(forewarned) = self.forewarned.as_mut().filter(|it| it.since().is_some()) else {
            return;
        };
        cx.hurry();
        while let Some((lost, writers)) = forewarned.next_due(cx, self.tether.hint().node) {
            let Side::Reader(intake) = &mut self.side else { return self.abandon(cx) };
            intake.on_notice(Losses { writers, set_aside: 0 });
            self.tether.send(cx, ToInbox::Condemn { writer: lost });
        }
    }
}
