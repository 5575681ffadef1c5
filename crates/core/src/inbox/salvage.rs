//! What becomes of saved bytes whose verdict is forgotten, when the other copy can no longer say
//! whether it went on alone.
//!
//! That copy may have granted any of them, so none may be read. They are set aside in a *salvage*:
//! a new inbox with no writer, from which the readers can only recover. It has an identity of its
//! own because a successor of the other copy may still be serving the old one.

use super::holder::Holder;
use super::inboxes::Inboxes;
use super::replication::Replication;
use crate::context::Context;
use crate::id::{InboxId, ReferenceId};
use crate::ledger::Ledger;
use crate::stream::Address;

impl Holder {
    /// Holds the salvage of the inbox `lost`. `unagreed` has the sizes of the last writes in its
    /// ledger that another copy lacked. That one may have refused them, so they are left out.
    pub(super) fn of_salvage(
        cx: &mut Context,
        lost: InboxId,
        ledger: &Ledger,
        unagreed: impl DoubleEndedIterator<Item = usize>,
    ) -> Self {
        let (id, ledger) =
            (cx.mint.inbox(lost.has_messages()), ledger.clone().into_salvage(lost, unagreed));
        cx.tick_next();
        Self::new(cx, id, Address::first(cx.id), ledger, Replication::default())
    }
}

impl Inboxes {
    pub fn sweep_remnants(
        &mut self,
        cx: &mut Context,
        is_unserved: impl Fn(&Context, ReferenceId) -> bool,
    ) {
        self.mirrors.remnants.sweep(cx, is_unserved);
    }

    /// No node has a copy of the inbox. Returns whether a salvage has been made of its remnant.
    pub fn salvage_remnant(&mut self, cx: &mut Context, inbox: InboxId) -> bool {
        let Some(ledger) = self.mirrors.remnants.take(cx, inbox) else { return false };
        let salvage = Holder::of_salvage(cx, inbox, &ledger, std::iter::empty());
        self.insert(cx, salvage);
        true
    }
}
