//! What becomes of saved bytes whose verdict is forgotten, when the other copy can no longer say
//! whether it went on alone.
//!
//! That copy may have granted any of them, so none may be read. They are set aside in a *salvage*:
//! a new inbox with no writer, from which the readers can only recover. It has an identity of its
//! own because a successor of the other copy may still be serving the old one.

use super::holder::Holder;
use super::replication::Replication;
use crate::context::Context;
use crate::id::InboxId;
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
        let (id, ledger) = (cx.mint.inbox(), ledger.clone().into_salvage(lost, unagreed));
        cx.tick_next();
        Self::new(cx, id, Address::first(cx.id), ledger, Replication::default())
    }
}
