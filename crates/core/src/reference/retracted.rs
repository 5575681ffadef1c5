//! The readers that have ended with a claim open, and so have never had its grant.
//!
//! A holder that has lost such a reader sets that grant aside as maybe delivered, and asks after the
//! reader when its node is back. "Gone" alone would leave the bytes to `Recover`.

use crate::context::Context;
use crate::id::{InboxId, ReferenceId};
use crate::recent::Recent;
use crate::stream::{Address, Party};
use crate::wire::{Message, ToInbox};

/// With the number of each one's claim.
#[derive(Default)]
pub(super) struct Retracted(Recent<(InboxId, ReferenceId), u64>);

impl Retracted {
    pub fn insert(&mut self, inbox: InboxId, reader: ReferenceId, number: u64) {
        self.0.insert((inbox, reader), number);
    }

    /// Retracts the reader's claim, if it is one of these, with the holder `at` that address.
    pub fn tell(&self, cx: &mut Context, inbox: InboxId, from: Party, at: Address) {
        if let Some(number) = self.0.get((inbox, from.reference)) {
            cx.send(
                at.node,
                Message::ToInbox {
                    inbox,
                    from,
                    body: ToInbox::Retract { number, reads_on: false },
                },
            );
        }
    }
}
