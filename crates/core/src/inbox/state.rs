//! Whether a copy of a shared inbox, a holder's or a standby's, can do its work or has to wait.

use crate::context::Context;
use crate::driver::Effect;
use crate::id::InboxId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Steady,
    /// A standby whose holder is silent. It looks for a reader to bid for.
    Canvassing,
    /// A reader waits for its saved bytes, and it can get no verdict or no heir.
    Stalled,
    /// It has lost the other copy and every reader, and stays only in case one is back. The stream is
    /// over for everybody else, and its name is free.
    Dormant,
    /// It is dormant and a reader is back, but it can get no verdict or no heir.
    Sought,
}

#[derive(Clone, Copy)]
pub(super) enum Change {
    /// Whether a standby's holder is silent.
    MissesHolder(bool),
    /// A standby has been fed.
    HearsHolder,
    /// Whether a reader waits in vain.
    Stalls(bool),
    Sleeps,
    Wakes,
}

impl State {
    pub fn is_stalled(self) -> bool {
        matches!(self, Self::Stalled | Self::Sought)
    }

    pub fn is_dormant(self) -> bool {
        matches!(self, Self::Dormant | Self::Sought)
    }

    /// Returns whether a stall has begun or ended, and tells the driver so.
    pub fn change(&mut self, cx: &mut Context, inbox: InboxId, change: Change) -> bool {
        let before = std::mem::replace(self, self.after(change));
        let is_news = before.is_stalled() != self.is_stalled();
        if is_news {
            cx.effects.push(Effect::Stalled { inbox, is_stalled: self.is_stalled() });
        }
        is_news
    }

    fn after(self, change: Change) -> Self {
        use {Change::*, State::*};
        match (self, change) {
            (_, HearsHolder) => Steady,
            (Steady | Canvassing, MissesHolder(true)) => Canvassing,
            (Steady | Canvassing, MissesHolder(false)) => Steady,
            // A bid that has been made stays open, whoever answers.
            (Stalled | Dormant | Sought, MissesHolder(_)) => self,
            (Steady | Canvassing | Stalled, Stalls(true)) => Stalled,
            (Dormant | Sought, Stalls(true)) => Sought,
            (Stalled, Stalls(false)) | (Dormant, Wakes) => Steady,
            (Sought, Stalls(false)) | (Steady | Canvassing | Dormant, Sleeps) => Dormant,
            (Stalled | Sought, Sleeps) => Sought,
            (Sought, Wakes) => Stalled,
            (Steady | Canvassing | Dormant, Stalls(false)) => self,
            (Steady | Canvassing | Stalled, Wakes) => self,
        }
    }
}
