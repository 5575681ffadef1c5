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
use crate::stream::{Address, Party};
use crate::time::Time;
use crate::timing::CACHE_LIFE;
use crate::wire::{Message, ToInbox};

/// Beyond so many, one is not remembered and may be reported lost.
const WITHDRAWN_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Withdrawn(BTreeMap<ReferenceId, Time>);

impl Withdrawn {
    pub fn insert(&mut self, now: Time, id: ReferenceId) {
        if self.0.len() < WITHDRAWN_MAX {
            self.0.insert(id, now);
        }
    }

    pub fn remove(&mut self, id: ReferenceId) {
        self.0.remove(&id);
    }

    /// Answers the holder `at` that address. Returns false if the reference is none of these.
    pub fn on_question(&self, cx: &mut Context, inbox: InboxId, from: Party, at: Address) -> bool {
        let is_known = self.0.contains_key(&from.reference);
        if is_known {
            cx.send(at.node, Message::ToInbox { inbox, from, body: ToInbox::Withdraw });
        }
        is_known
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, since| now.since(*since) < CACHE_LIFE);
    }
}
