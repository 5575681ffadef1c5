//! What the inboxes show to listings and metrics.

use super::holder::Holder;
use super::inboxes::Inboxes;
use crate::context::Context;
use crate::id::InboxId;
use crate::ledger::Ledger;
use crate::view::{EndView, InboxView, Place, Usage};

impl Inboxes {
    pub fn add_usage(&self, usage: &mut Usage) {
        usage.inboxes = self.holders.len() as u64;
        usage.mirrors = self.mirrors.len() as u64;
        usage.tombstones = self.absent.len() as u64;
    }

    pub fn single_copies(&self, cx: &Context) -> usize {
        self.holders.values().filter(|it| it.is_single_copy(cx)).count()
            + self.mirrors.single_copies()
    }

    pub fn held_ledger(&self, inbox: InboxId) -> Option<&Ledger> {
        self.holders.get(&inbox).map(|holder| &holder.ledger)
    }

    pub fn is_making_a_copy(&self, cx: &Context, inbox: InboxId) -> bool {
        self.holders.get(&inbox).is_some_and(|holder| holder.is_making_a_copy(cx))
    }

    pub fn ledgers(&self) -> impl Iterator<Item = (InboxId, &Ledger, Place)> {
        let held = self.holders.iter().map(|(&id, holder)| (id, &holder.ledger, Place::Inbox));
        held.chain(self.mirrors.ledgers().map(|(id, ledger)| (id, ledger, Place::Mirror)))
    }

    pub fn views(&self, cx: &Context, after: Option<InboxId>) -> impl Iterator<Item = InboxView> {
        let view = |holder: &Holder| InboxView {
            id: holder.id,
            name: holder.ledger.name().map(|name| name.text.clone()),
            term: holder.address.term,
            epoch: holder.address.epoch,
            shared: holder.shared,
            queued_bytes: holder.ledger.unread().map(|data| data.len() as u64).sum(),
            mirrors: holder.replication.mirrors.iter().map(|member| member.node).collect(),
            ends: Vec::from_iter(holder.ledger.seats.iter().map(|(reference, seat)| EndView {
                reference,
                direction: seat.direction(),
                node: seat.node,
                attached: seat.is_attached(),
                unreachable: cx.peers.is_unreachable(seat.node),
            })),
            unreachable: (holder.ledger.seats.values().map(|seat| seat.node))
                .find(|&node| cx.peers.is_unreachable(node))
                .or(holder.unreachable_standby(cx)),
            blocked: holder.blockage(cx),
        };
        crate::view::beyond(&self.holders, after).map(move |(_, holder)| view(holder))
    }
}
