//! A reference's side of forewarnings: it reports the loss itself, if by then its holder has neither
//! done so nor taken the forewarning back.
//!
//! A reported loss is never a false alarm. A writer gives itself up. A reader *condemns* the writer,
//! which then loses its seat even if it has come back meanwhile.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::id::{NodeId, ReferenceId};
use crate::limits::{DEADLINE, ms};
use crate::time::Time;
use crate::wire::{Forewarning, Losses};

/// How long the holder's own word is waited for, after the deadline.
const PATIENCE: Duration = ms(200);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Forewarned {
    warning: Forewarning,
    /// Said again in each attachment, until the inbox counts as many lost writers as was reported.
    condemned: Vec<(ReferenceId, u32)>,
}

impl Forewarned {
    pub fn is_empty(&self) -> bool {
        self.warning.ailing.is_empty() && self.condemned.is_empty()
    }

    pub fn condemned(&self) -> impl Iterator<Item = ReferenceId> {
        self.condemned.iter().map(|&(writer, _)| writer)
    }

    /// A holder has answered an attach, and will give its own forewarnings.
    pub fn on_attached(&mut self, losses: Losses) {
        self.warning.ailing.clear();
        self.condemned.retain(|&(_, reported)| losses.writers < reported);
    }

    /// The start of the earliest countdown.
    pub fn since(&self) -> Option<Time> {
        self.warning.ailing.iter().map(|&(_, since)| since).min()
    }

    pub fn replace(&mut self, cx: &Context, from: NodeId, warning: Forewarning) {
        self.warning = warning;
        self.shift(cx, from);
        // A holder that has just taken over has yet to judge those that are overdue.
        self.warning
            .ailing
            .iter_mut()
            .for_each(|(_, since)| *since = (cx.now - DEADLINE).max(*since));
    }

    /// Brings the countdowns that `from` kept onto this node's clock.
    pub fn shift(&mut self, cx: &Context, from: NodeId) {
        self.warning.ailing.iter_mut().for_each(|(_, since)| *since = cx.local(from, *since));
    }

    /// Condemns one whose time has run out, with the count of lost writers that it makes.
    pub fn next_due(&mut self, cx: &Context, holder: NodeId) -> Option<(ReferenceId, u32)> {
        let Forewarning { writers_lost, ailing } = &mut self.warning;
        let due = |since| cx.now.since(cx.waiting_since(holder, since)) >= DEADLINE + PATIENCE;
        let (lost, _) = ailing.swap_remove(ailing.iter().position(|&(_, since)| due(since))?);
        *writers_lost = writers_lost.saturating_add(1);
        self.condemned.push((lost, *writers_lost));
        self.condemned.last().copied()
    }
}
