//! The readers that have ended with a claim open, and so have never had its grant.
//!
//! A holder that has lost such a reader sets that grant aside as maybe delivered, and asks after the
//! reader when its node is back. "Gone" alone would leave the bytes to `Recover`.

use std::collections::{BTreeMap, VecDeque};

use crate::context::Context;
use crate::id::{InboxId, ReferenceId};
use crate::stream::{Address, Party};
use crate::wire::{Message, ToInbox};

/// Beyond so many the oldest is forgotten. No time would do, since a cut can last for any.
const RETRACTED_MAX: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Retracted {
    /// The number of each one's claim.
    claims: BTreeMap<(InboxId, ReferenceId), u64>,
    order: VecDeque<(InboxId, ReferenceId)>,
}

impl Retracted {
    pub fn insert(&mut self, inbox: InboxId, reader: ReferenceId, number: u64) {
        if self.claims.insert((inbox, reader), number).is_none() {
            self.order.push_back((inbox, reader));
        }
        if self.order.len() > RETRACTED_MAX {
            self.order.pop_front().inspect(|oldest| _ = self.claims.remove(oldest));
        }
    }

    /// Retracts the reader's claim, if it is one of these, with the holder `at` that address.
    pub fn tell(&self, cx: &mut Context, inbox: InboxId, from: Party, at: Address) {
        if let Some(&number) = self.claims.get(&(inbox, from.reference)) {
            cx.send(at.node, Message::ToInbox { inbox, from, body: ToInbox::Retract { number } });
        }
    }
}
