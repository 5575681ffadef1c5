//! What a move asks of the inboxes that its process leaves behind or takes along.

use super::absent::Tombstone;
use super::holder::Holder;
use super::inboxes::Inboxes;
use super::replication::{Member, Replication};
use super::turns::Turns;
use crate::call::Direction;
use crate::context::{Context, Event};
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::ledger::Seat;
use crate::stream::{Address, Keeper};
use crate::wire::*;

impl Inboxes {
    /// The reference is sealed for a move, so an inbox that stays must not count on its being here.
    pub fn detach(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        reference: ReferenceId,
        target: NodeId,
    ) {
        self.holders.update(cx, inbox, |holder, _| {
            holder.detach(reference);
            let seat = holder.ledger.seats.get_mut(reference);
            if let Some(seat) = seat.filter(|seat| seat.epoch.keeper == Keeper::Owner) {
                seat.bound_for = Some(target);
            }
        });
    }

    /// What a reader that leaves this node now is to show to the standbys.
    pub fn permit(&self, inbox: InboxId) -> Option<u32> {
        self.holders.get(&inbox)?.ledger.permit()
    }

    /// Whether a copy of the inbox is on its way to the node that its last readers are going to.
    pub fn is_seeding_destination(&self, inbox: InboxId, target: NodeId) -> bool {
        self.holders.get(&inbox).is_some_and(|holder| holder.is_seeding_destination(target))
    }

    /// The nodes of the writers, if the inbox is shared and is about to follow its last readers.
    pub fn following(&self, inbox: InboxId) -> impl Iterator<Item = NodeId> {
        let holder =
            self.holders.get(&inbox).filter(|holder| holder.destinations().next().is_some());
        let seats = holder.into_iter().flat_map(|holder| holder.ledger.seats.values());
        seats.filter(|seat| seat.is_attached() && seat.writing().is_some()).map(|seat| seat.node)
    }

    /// The nodes that would have to reach the inbox, if it is one to travel with its reader.
    pub fn travelling(&self, inbox: InboxId) -> Option<(u64, impl Iterator<Item = NodeId>)> {
        let holder = self.holders.get(&inbox).filter(|holder| !holder.shared)?;
        let attached = holder.ledger.seats.values().filter(|seat| seat.is_attached());
        Some((holder.ledger.bytes(), attached.map(|seat| seat.node)))
    }

    /// A reference to this `end` may leave for `target`: the inbox goes along, would outlive this node, or has
    /// no use without the readers that stay.
    pub fn may_be_left(
        &self,
        cx: &Context,
        inbox: InboxId,
        end: Direction,
        target: NodeId,
    ) -> bool {
        self.holders.get(&inbox).is_none_or(|holder| {
            let needed = holder.shared && (end == Direction::Read || holder.ledger.is_open_fifo());
            let is_free = end == Direction::Write || holder.is_ready_to_be_left(cx, target);
            !needed || is_free && holder.replication.mirrors.iter().any(Member::is_dependable)
        })
    }

    /// These readers may soon leave this node for `target`, and the standbys must be ready for that.
    /// It is to be called on every tick for as long as that holds.
    pub fn prepare_to_be_left(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        readers: &[ReferenceId],
        target: NodeId,
    ) {
        if self.holders.get(&inbox).is_none_or(|holder| !holder.shared) {
            return;
        }
        let is_news = self.holders.expect_to_be_left(cx, inbox, readers.len(), target);
        let holder = &self.holders[&inbox];
        // With a destination, a duplicate that has yet to attach would pass for an end in a message.
        let seats = &holder.ledger.seats;
        let is_owned = |&id: &_| seats.get(id).is_some_and(|it| it.epoch.keeper == Keeper::Owner);
        let is_passed = |&id: &_| seats.get(id).is_some_and(Seat::may_be_in_message);
        let readers =
            Vec::from_iter(readers.iter().copied().filter(|it| is_owned(it) || is_passed(it)));
        if is_news
            || readers.iter().any(|&reader| holder.is_destined_elsewhere(reader, Some(target)))
        {
            self.holders.update(cx, inbox, |holder, cx| {
                holder.repin(cx);
                readers.iter().for_each(|&reader| holder.destine(cx, reader, Some(target)));
            });
        }
    }

    /// Where a reference that leaves this node is to turn if that is lost. It has had no need to know.
    pub fn refuge(&self, inbox: InboxId) -> Option<Address> {
        let holder = self.holders.get(&inbox)?;
        holder.standby.map(|standby| holder.address.next_term(standby))
    }

    pub fn is_protected(&self, cx: &Context, inbox: InboxId) -> bool {
        // The target of its move may yet refuse it. A dormant holder may never get a second copy.
        !self.sealed_alone.contains(&inbox)
            && self
                .holders
                .get(&inbox)
                .is_none_or(|holder| holder.state.is_dormant() || holder.is_protected(cx))
    }

    /// Whether it is held here, and waits for a verdict.
    /// It waits for a verdict, and has said so or has yet to give its standby up.
    pub fn is_stalled(&self, cx: &Context, inbox: InboxId) -> bool {
        let waits = |it: &Holder| it.state.is_stalled() || it.unreachable_standby(cx).is_some();
        self.holders.get(&inbox).is_some_and(|holder| waits(holder))
    }

    /// `report` gives the unreachable node that a reference here has been told of. If this node has only just
    /// started, its own mesh takes seconds to say the same.
    pub fn has_every_seat_attached(
        &self,
        cx: &Context,
        inbox: InboxId,
        report: impl Fn(ReferenceId) -> Option<NodeId>,
    ) -> bool {
        let Some(holder) = self.holders.get(&inbox) else { return true };
        let seats = &holder.ledger.seats;
        let is_unreachable = |node| {
            cx.peers.is_unreachable(node)
                || !cx.peers.is_answering(node) && seats.keys().any(|id| report(id) == Some(node))
        };
        // A straggler may never be back.
        seats.values().all(|it| it.is_attached() || it.is_straggler() || is_unreachable(it.named()))
    }

    /// Stops acting for an inbox of which `reader` is the sole reader.
    pub fn seal(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        reader: ReferenceId,
    ) -> Option<SealedInbox> {
        self.holders
            .get(&inbox)
            .filter(|holder| !holder.shared && holder.ledger.seats.get(reader).is_some())?;
        let holder = self.holders.remove(cx, inbox)?;
        assert!(holder.replication.standbys().next().is_none(), "a standby would outlive the seal");
        if !holder.is_protected(cx) {
            self.sealed_alone.insert(inbox);
        }
        // The name stays with this node until it knows where the inbox goes on.
        cx.events.extend(holder.ledger.name().cloned().map(Event::KeepName));
        self.absent.expect(inbox);
        let mirrors =
            holder.replication.mirrors.iter().map(|member| (member.node, member.ticket)).collect();
        Some(SealedInbox {
            id: inbox,
            address: holder.address,
            ledger: holder.ledger,
            declined: holder.declined.order(),
            mirrors,
        })
    }

    /// Parks the inbox's frames until it is installed or given up.
    pub fn expect(&mut self, inbox: InboxId) {
        self.absent.expect(inbox);
    }

    /// Starts acting for an inbox that `source` sealed. `announce` if nobody will push its address.
    pub fn install(
        &mut self,
        cx: &mut Context,
        source: NodeId,
        sealed: SealedInbox,
        announce: bool,
    ) -> Address {
        let SealedInbox { id, mut address, mut ledger, declined, .. } = sealed;
        if source == cx.id {
            address = address.next_epoch(cx.id); // That one was the target's to use.
        }
        for seat in ledger.seats.values_mut().filter(|seat| seat.reading().is_some()) {
            seat.node = cx.id;
        }
        let address = address.next_epoch(cx.id);
        let mut holder = Holder::new(cx, id, address, ledger, Replication::default());
        holder.declined = Turns::from_order(declined);
        if announce {
            holder.ask_seats(cx);
        }
        // The move cannot settle before a seat whose reference has ended is asked after.
        cx.tick_soon();
        self.insert(cx, holder);
        address
    }

    /// Ends an `expect`. What was parked gets its answer, unless another move may bring the inbox.
    pub fn stop_expecting(&mut self, cx: &mut Context, inbox: InboxId) {
        self.absent.stop_expecting(inbox);
        self.sealed_alone.remove(&inbox);
        self.unpark(cx, inbox);
    }

    /// Notes where an inbox has gone that was sealed here.
    pub fn bury(&mut self, inbox: &SealedInbox, address: Address) {
        self.absent.bury(inbox.id, Tombstone::new(address, &inbox.ledger));
    }
}
