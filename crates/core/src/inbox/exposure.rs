//! The bounds that keep a new copy within 5 s, as they apply to the inboxes that are held here.
//!
//! An inbox is *exposed* while it is shared and not pinned. Any other has all its readers on its holder's
//! node, so it cannot lose its last copy while one of them lives. The bounds are therefore hard only for
//! exposed inboxes, and whatever would expose one has to find room first.

use super::holder::Holder;
use super::inboxes::Inboxes;
use super::replication::{Member, Replication};
use crate::budget::Account;
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::ledger::Ledger;
use crate::time::Time;
use crate::timing::SWEEP;
use crate::wire::Burden;

impl Inboxes {
    /// An inbox that is held here and has not been read for a whole sweep.
    pub fn unread(&self, now: Time, inbox: InboxId) -> Option<&Ledger> {
        let holder = self.holders.get(&inbox)?;
        (now.since(holder.granted_at) >= SWEEP).then_some(&holder.ledger)
    }

    /// Whether so many readers of each of these inboxes may leave this node. A duplicate counts as none.
    ///
    /// An inbox that all its readers leave is soon pinned again on their new node, so its place may come
    /// from the reserve. Its bytes need room all the same, since that node may decline them.
    pub fn may_expose(
        &self,
        cx: &Context,
        account: Account,
        leaving: impl Iterator<Item = (InboxId, usize)> + Clone,
    ) -> bool {
        let held =
            leaving.filter_map(|(inbox, readers)| Some((self.holders.get(&inbox)?, readers)));
        let entering = held.filter(|(holder, readers)| match holder.shared {
            true => holder.ledger.is_pinned(),
            false => *readers == 0,
        });
        let parted =
            entering.clone().filter(|(it, readers)| it.ledger.readers().count() > *readers);
        cx.budget.exposed.has_places(account, parted.count() as u64)
            && cx.budget.exposed.has_reserve_places(account, entering.clone().count() as u64)
            && cx.budget.exposed.may_take_queues(account, entering.map(|it| it.0.ledger.bytes()))
    }
}

impl Holder {
    pub(super) fn is_exposed(&self) -> bool {
        self.shared && !self.ledger.is_pinned()
    }

    pub(super) fn may_be_read_on(&self, cx: &Context, node: NodeId) -> bool {
        let (pool, account) = (&cx.budget.exposed, self.ledger.account);
        node == cx.id
            || self.is_exposed()
            || pool.has_places(account, 1) && pool.may_take_queues(account, [self.ledger.bytes()])
    }

    /// Whether it may take more `bytes`, on top of those `taken`, though no reader waits for them.
    pub(super) fn may_share(&self, cx: &Context, taken: u64, bytes: u64) -> bool {
        let account = self.ledger.account;
        !self.ledger.is_overdrawn()
            && cx.budget.shared.may_take(account, taken, bytes)
            && (!self.is_exposed() || cx.budget.exposed.may_take(account, taken, bytes))
    }

    /// Whether it may take a write that a reader waits for. A reader that merges many streams has a
    /// part of a write in each, and would wait for itself if those that are not exposed had a bound.
    pub(super) fn has_reserve_for(&self, cx: &Context, bytes: u64) -> bool {
        let (pool, account) = (&cx.budget.exposed, self.ledger.account);
        !self.is_exposed()
            || !self.ledger.is_overdrawn() && pool.may_take_from_reserve(account, 0, bytes)
    }

    /// Whether it would stay exposed on whichever node held it.
    pub(super) fn has_scattered_readers(&self) -> bool {
        let mut nodes = self.ledger.readers().map(|seat| seat.node);
        nodes.next().is_none_or(|first| nodes.any(|node| node != first))
    }

    /// The node to which it is sending a copy, or else the last that it has asked to take one.
    pub(super) fn recruit(&self) -> Option<NodeId> {
        let Replication { offers, mirrors, .. } = &self.replication;
        let awaits_seed = |it: &&Member| !it.seeded && it.overdue.is_none();
        mirrors.iter().find(awaits_seed).map(|it| it.node).or(offers.nodes().last().copied())
    }

    /// A late copy of it could lose no byte and holds up no call, and the link to `node` is busy with others.
    fn awaits_turn_to_copy(&self, cx: &Context, node: NodeId) -> bool {
        self.ledger.bytes() > 0
            && (!self.is_exposed() || self.has_spare_copy(cx))
            && self.recruit().is_none()
            && !self.replication.owes()
            && !cx.budget.may_copy_unexposed(node)
    }

    /// Asks `node` to take a copy, unless the exposed inboxes need the link.
    pub(super) fn offer(&mut self, cx: &mut Context, node: Option<NodeId>, burden: Burden) {
        self.replication.offers.is_put_off =
            node.is_some_and(|it| self.awaits_turn_to_copy(cx, it));
        if self.replication.offers.is_put_off {
            return cx.tick_soon();
        }
        self.replication.offers.make(cx, self.id, node, burden);
    }
}
