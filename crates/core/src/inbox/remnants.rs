//! The saved bytes of copies that have lost to a node which is out of reach, while a reader is here.
//!
//! The winner may have no second copy: in a cluster of two it goes on alone. Should it die, and a census
//! find the stream nowhere, these bytes are all that is left. It may have granted any of them, so they
//! become a salvage. A remnant is no copy: it never bids, and answers nobody.

use std::collections::BTreeMap;

use crate::budget::Held;
use crate::context::Context;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::ledger::Ledger;

#[derive(Default)]
pub(super) struct Remnants(BTreeMap<InboxId, Ledger>);

impl Remnants {
    pub fn keep_if_needed(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        ledger: &Ledger,
        winner: NodeId,
    ) {
        let is_read_here =
            ledger.seats.values().any(|it| it.reading().is_some() && it.node == cx.id);
        if is_read_here && ledger.bytes() > 0 && winner != cx.id && !cx.peers.is_answering(winner) {
            self.take(cx, inbox);
            cx.budget.record(ledger.account, Held::NOTHING, Held::mirrored(ledger.bytes()));
            self.0.insert(inbox, ledger.clone());
        }
    }

    pub fn take(&mut self, cx: &mut Context, inbox: InboxId) -> Option<Ledger> {
        let ledger = self.0.remove(&inbox)?;
        cx.budget.record(ledger.account, Held::mirrored(ledger.bytes()), Held::NOTHING);
        Some(ledger)
    }

    /// Drops those of which no reader `is_unserved` on this node.
    pub fn sweep(&mut self, cx: &mut Context, is_unserved: impl Fn(&Context, ReferenceId) -> bool) {
        let spent =
            self.0.iter().filter(|(_, it)| !it.seats.iter().any(|(id, _)| is_unserved(cx, id)));
        for inbox in Vec::from_iter(spent.map(|(&inbox, _)| inbox)) {
            self.take(cx, inbox);
        }
    }
}
