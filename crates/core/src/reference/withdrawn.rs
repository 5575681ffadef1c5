//! The writers that gave their join up before they had heard of a seat.
//!
//! Such a writer says so once, and that word is lost at a reset or if the inbox is swapped meanwhile.
//! The holder then asks after it. "Gone" would have the readers told of a lost writer that no process
//! ever had.
//!
//! One that has moved away while it was joining is remembered too. What it had asked from here may
//! arrive after it has come and gone elsewhere, and so be given a seat.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::id::{InboxId, ReferenceId};
use crate::stream::{Address, Epoch, Party};
use crate::time::Time;
use crate::timing::CACHE_LIFE;
use crate::wire::{Message, ToInbox};

/// Beyond so many, one is not remembered and may be reported lost.
const WITHDRAWN_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Withdrawn(BTreeMap<ReferenceId, (Epoch, Time)>);

impl Withdrawn {
    /// It counts only up to that epoch. In a later one, a writer that has moved may be in use.
    pub fn insert(&mut self, now: Time, last: Party) {
        if self.0.len() < WITHDRAWN_MAX {
            self.0.insert(last.reference, (last.epoch, now));
        }
    }

    /// Answers the holder `at` that address. Returns false if the reference is none of these.
    pub fn on_question(&self, cx: &mut Context, inbox: InboxId, from: Party, at: Address) -> bool {
        let is_known = self.0.get(&from.reference).is_some_and(|&(last, _)| from.epoch <= last);
        if is_known {
            cx.send(at.node, Message::ToInbox { inbox, from, body: ToInbox::Withdraw });
        }
        is_known
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, (_, since)| now.since(*since) < CACHE_LIFE);
    }
}
