//! The inboxes that this node holds, mirrors, expects or remembers.

mod absent;
mod appending;
mod candidacy;
mod footprint;
mod forewarning;
mod holder;
mod keeping;
mod ledger;
mod mirror;
mod mirrors;
mod nesting;
mod placement;
mod replication;
mod sealed;
mod seat;
mod turns;
mod whereabouts;

use std::collections::BTreeSet;
use std::mem::take;

use self::absent::{Absent, Parked};
use self::footprint::Footprint;
use self::holder::Holder;
use self::keeping::Fate;
pub(crate) use self::ledger::{Command, Ledger};
use self::mirrors::Mirrors;
use self::replication::{Member, Replication};
pub(crate) use self::sealed::SealedInbox;
pub(crate) use self::turns::Order;
use self::turns::Turns;
use crate::arbiter::{Answer, Question};
use crate::call::Direction;
use crate::context::{Context, Custody, Event, Parting};
use crate::directory::Reach;
use crate::id::{InboxId, NodeId, ReferenceId, Table};
use crate::marks::Mark;
use crate::time::Time;
use crate::view::{EndView, InboxView, Place, Usage};
use crate::wire::*;

/// Saves most writes an allocation. Clearing a larger table would cost them more than that.
const CHANGED_ROOM_KEPT: usize = 16;

#[derive(Default)]
pub(crate) struct Inboxes {
    holders: Table<InboxId, Box<Holder>>,
    mirrors: Mirrors,
    absent: Absent,
    /// Holders that have changed since the last `flush`, and whether each is due a pulse.
    changed: Table<InboxId, bool>,
    /// Holders that need looking at on every tick. The rest wait for a census.
    restless: BTreeSet<InboxId>,
}

impl Inboxes {
    /// Makes an inbox with seats for the first references of `ends`, which are on the given nodes.
    pub fn create(
        &mut self,
        cx: &mut Context,
        id: InboxId,
        mut ledger: Ledger,
        ends: &[(Direction, NodeId)],
    ) {
        for &(direction, node) in ends {
            let admit = Command::Admit {
                reference: id.first_reference(direction),
                direction,
                node,
                sponsor: None,
            };
            ledger.apply(cx.now, admit, &mut Default::default());
        }
        let holder = Holder::new(cx, id, Address::first(cx.id), ledger, Replication::default());
        self.insert(cx, holder);
    }

    pub fn on_message(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        inbox: InboxId,
        from: Party,
        body: ToInbox,
    ) {
        if self.holders.contains_key(&inbox) {
            return self.update(cx, inbox, |holder, cx| holder.on_message(cx, node, from, body));
        }
        if self.absent.is_expected(inbox) {
            cx.mark(Mark::FrameParked);
            return self.absent.park(cx.now, inbox, Parked { node, from, body });
        }
        if self.absent.is_gone(from.reference) {
            return cx.tell(node, inbox, from, ToReference::Evicted);
        }
        // Whatever waits for an answer gets one, so that the push only saves time.
        if let ToInbox::Attach { .. }
        | ToInbox::Write { .. }
        | ToInbox::Claim { .. }
        | ToInbox::Leave { .. } = body
        {
            let mirrored = self.mirrors.address(inbox).map(|address| (address, cx.now));
            let known = [mirrored, self.absent.tombstone(inbox)];
            let newest = known.into_iter().flatten().max_by_key(|(address, _)| address.rank());
            let redirect = newest.map(|(address, since)| ToReference::Redirect { address, since });
            cx.tell(node, inbox, from, redirect.unwrap_or(ToReference::NotHere));
        }
    }

    pub fn on_seeking(&mut self, cx: &Context, from: NodeId, seeking: Seeking) {
        let Seeking { inbox, party, in_touch } = seeking;
        let seats = self.holders.get_mut(&inbox).map(|holder| &mut holder.ledger.seats);
        if let Some(seat) = seats.and_then(|seats| seats.get_mut(party.reference))
            && seat.epoch < party.epoch
        {
            seat.catch_up(cx.local(from, in_touch));
            seat.knows_address = party.epoch.keeper == Keeper::Owner;
        }
    }

    pub fn note_gone(&mut self, now: Time, reference: ReferenceId) {
        self.absent.note_gone(now, reference);
    }

    pub fn on_offer(&mut self, cx: &mut Context, from: NodeId, inbox: InboxId, stamp: Time) {
        self.mirrors.on_offer(cx, from, inbox, stamp);
    }

    pub fn on_to_mirror(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        inbox: InboxId,
        ticket: Ticket,
        body: ToMirror,
    ) {
        if let Some(holder) = self.mirrors.on_message(cx, from, (inbox, ticket), body) {
            self.succeed(cx, holder);
        }
    }

    pub fn on_to_holder(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        inbox: InboxId,
        ticket: Ticket,
        body: ToHolder,
    ) {
        if let ToHolder::Idle = body {
            let mut members =
                self.holders.get(&inbox).into_iter().flat_map(|holder| &holder.replication.mirrors);
            let wanted = members.any(|member| (member.node, member.ticket) == (from, ticket));
            if !wanted && !self.absent.is_expected(inbox) {
                cx.send(from, Message::ToMirror { inbox, ticket, body: ToMirror::Dismiss });
            }
        }
        self.update(cx, inbox, |holder, cx| match body {
            ToHolder::Idle => {}
            ToHolder::Ticket { echo } => holder.on_ticket(cx, from, ticket, echo),
            ToHolder::Fed(fed) => holder.replication.on_fed(cx, from, ticket, fed),
            ToHolder::Gone => holder.replication.on_gone(from, ticket),
        });
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        question: Question,
        answer: &Answer,
    ) {
        self.update(cx, inbox, |holder, cx| {
            holder.replication.candidacy.on_answer(cx, question, answer)
        });
        self.mirrors.on_answer(cx, inbox, question, answer);
        if let Answer::Verdict(_) = answer {
            cx.tick_by(cx.now);
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        self.absent.on_reset(node);
        self.mirrors.on_reset(cx, node);
        let involves = |holder: &Holder| {
            holder.ledger.seats.values().any(|seat| seat.is_attached_at(node))
                || holder.replication.mirrors.iter().any(|member| member.node == node)
        };
        let involved = self.holders.values().filter(|holder| involves(holder));
        for id in involved.map(|holder| holder.id).collect::<Vec<_>>() {
            self.update(cx, id, |holder, cx| holder.on_reset(cx, node));
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Receipts and feeds wait until here, so that a write which is read at once costs one of each.
    pub fn flush(&mut self, cx: &mut Context) {
        let mut changed = take(&mut self.changed);
        for (id, pulse) in changed.drain(..) {
            let Some(holder) = self.holders.get_mut(&id) else { continue };
            let fate = holder.flush(cx, pulse);
            if holder.is_restless(cx) {
                self.restless.insert(id);
            }
            self.meet(cx, id, fate);
        }
        if self.changed.is_empty() && changed.capacity() <= CHANGED_ROOM_KEPT {
            self.changed = changed;
        }
    }

    pub fn census(&mut self, cx: &mut Context) {
        self.absent.census(cx.now);
        for (inbox, parked) in self.absent.take_stale(cx.now) {
            parked.answer_attach(cx, inbox, ToReference::NotHere);
        }
        self.mirrors.census(cx);
        // In a pass of its own, which is so short that the holders' cache misses overlap.
        let mut peers = Vec::new();
        for holder in self.holders.values() {
            let seats = holder.ledger.seats.values().filter(|seat| seat.is_attached());
            peers.extend(seats.map(|seat| (seat.node, holder.shared)));
            peers.extend(holder.replication.mirrors.iter().map(|it| (it.node, holder.shared)));
        }
        peers.into_iter().for_each(|(node, keen)| cx.watch(node, keen));
        for (&id, holder) in &self.holders {
            holder.report_nesting(cx);
            // Those who would join by name have no seat, so the holder cannot know that they seek it.
            if holder.ledger.name().is_some() {
                cx.raise(Event::Publish(id, holder.address, Reach::Usual));
            }
            if holder.is_restless(cx) {
                self.restless.insert(id);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, beat: bool, census: bool) {
        for holder in self.mirrors.tick(cx, census) {
            self.succeed(cx, holder);
        }
        for id in take(&mut self.restless) {
            let mut fate = Fate::Stays;
            self.update(cx, id, |holder, cx| {
                fate = holder.tick_standbys(cx);
                if let Fate::Stays = fate {
                    holder.tick_seats(cx);
                }
            });
            *self.changed.entry(id).or_default() |= beat;
            self.meet(cx, id, fate);
        }
    }

    pub fn address(&self, inbox: InboxId) -> Option<Address> {
        self.holders.get(&inbox).map(|holder| holder.address)
    }

    /// The nodes that would have to reach the inbox, if it is one to travel with its reader.
    pub fn travelling(&self, inbox: InboxId) -> Option<(u64, impl Iterator<Item = NodeId>)> {
        let holder = self.holders.get(&inbox).filter(|holder| !holder.shared)?;
        let attached = holder.ledger.seats.values().filter(|seat| seat.is_attached());
        Some((holder.ledger.bytes(), attached.map(|seat| seat.node)))
    }

    /// A reference to this `end` may leave: the inbox goes along, would outlive this node, or has
    /// no use without the readers that stay.
    pub fn may_be_left(&self, inbox: InboxId, end: Direction) -> bool {
        self.holders.get(&inbox).is_none_or(|holder| {
            let needed = holder.shared && (end == Direction::Read || holder.ledger.is_open_fifo());
            !needed || holder.replication.mirrors.iter().any(Member::is_dependable)
        })
    }

    pub fn is_protected(&self, cx: &Context, inbox: InboxId) -> bool {
        self.holders.get(&inbox).is_none_or(|holder| holder.is_protected(cx))
    }

    pub fn has_every_seat_attached(&self, inbox: InboxId) -> bool {
        self.holders
            .get(&inbox)
            .is_none_or(|holder| holder.ledger.seats.values().all(|seat| seat.is_attached()))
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
        let mut holder = self.remove(cx, inbox, Parting::ToSuccessor)?;
        holder.tell_custody(cx, Custody::Passes);
        holder.ledger.seats.values_mut().for_each(|seat| seat.detach(cx, cx.now));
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

    /// Answers the attaches that wait for a sealed inbox. What followed them is sent again or given up.
    pub fn answer_parked(&mut self, cx: &mut Context, inbox: InboxId, answer: &ToReference) {
        for parked in self.absent.unpark(inbox) {
            parked.answer_attach(cx, inbox, answer.clone());
        }
    }

    /// Starts acting for an inbox that `source` sealed. `announce` if nobody else will push its address.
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
        for seat in ledger.seats.values_mut() {
            seat.shift(cx, source);
            if seat.reading().is_some() {
                seat.node = cx.id;
                seat.inherit(cx.now);
            }
        }
        let address = address.next_epoch(cx.id);
        let mut holder = Holder::new(cx, id, address, ledger, Replication::default());
        holder.declined = Turns::from_order(declined);
        if announce {
            holder.announce(cx);
        }
        self.insert(cx, holder);
        address
    }

    /// Ends an `expect`. With `gone_to` and the time of the seal, leaves a tombstone.
    pub fn stop_expecting(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        gone_to: Option<(Address, Time)>,
    ) {
        if let Some(tombstone) = gone_to {
            self.absent.bury(cx.now, inbox, tombstone);
        }
        for Parked { node, from, body } in self.absent.stop_expecting(inbox) {
            self.on_message(cx, node, inbox, from, body);
        }
    }

    pub fn add_usage(&self, usage: &mut Usage) {
        usage.inboxes = self.holders.len() as u64;
        usage.mirrors = self.mirrors.len() as u64;
        usage.tombstones = self.absent.len() as u64;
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
            queued_bytes: holder.ledger.queued_bytes(),
            mirrors: holder.replication.mirrors.iter().map(|member| member.node).collect(),
            ends: Vec::from_iter(holder.ledger.seats.iter().map(|(reference, seat)| EndView {
                reference,
                direction: seat.direction(),
                node: seat.node,
                attached: seat.is_attached(),
            })),
            blocked: holder.blockage(cx),
        };
        crate::view::beyond(&self.holders, after).map(move |(_, holder)| view(holder))
    }

    /// Takes over from another holder, by a swap or a verdict.
    fn succeed(&mut self, cx: &mut Context, mut holder: Holder) {
        if self
            .holders
            .get(&holder.id)
            .is_some_and(|held| held.address.rank() >= holder.address.rank())
        {
            return holder.tell_custody(cx, Custody::Passes);
        }
        // In a swap the old holder has told them all, and a reader with no link here is dialling.
        let swapped = holder.address.epoch > 0;
        holder.announce_to(cx, |cx, seat| {
            let dialling = seat.node != cx.id && !cx.peers.is_linked(seat.node, Time::LONG_AGO);
            !(swapped && dialling && seat.reading().is_some())
        });
        self.changed.insert(holder.id, true);
        self.insert(cx, holder);
    }

    fn meet(&mut self, cx: &mut Context, id: InboxId, fate: Fate) {
        if let Fate::Stays = fate {
            return;
        }
        let Some(mut holder) = self.remove(cx, id, Parting::ForGood) else { return };
        match fate {
            Fate::Stays => {}
            Fate::SwapsWith(successor) => {
                self.absent.bury(cx.now, id, (holder.address.next_epoch(successor), cx.now));
                self.mirrors.swap(cx, holder, successor);
            }
            Fate::Finished => {
                holder.tell_custody(cx, Custody::Ends);
                holder.replication.dismiss(cx, id, |_| true);
            }
            Fate::Deposed(since) => {
                holder.tell_custody(cx, Custody::Passes);
                holder.unsettle(cx, since);
                holder.replication.dismiss(cx, id, |member| !member.may_take_over());
            }
        }
    }

    fn insert(&mut self, cx: &mut Context, holder: Holder) {
        // A holder of an earlier term can be here still, not yet knowing that it was deposed.
        self.meet(cx, holder.id, Fate::Deposed(cx.now));
        Footprint::default().change_to(cx, Footprint::of(&holder), Parting::ForGood);
        self.absent.exhume(holder.id);
        self.changed.entry(holder.id).or_default();
        self.holders.insert(holder.id, Box::new(holder));
    }

    fn remove(&mut self, cx: &mut Context, id: InboxId, parting: Parting) -> Option<Holder> {
        let holder = self.holders.swap_remove(&id)?;
        self.restless.remove(&id);
        Footprint::of(&holder).change_to(cx, Footprint::default(), parting);
        Some(*holder)
    }

    fn update(
        &mut self,
        cx: &mut Context,
        id: InboxId,
        change: impl FnOnce(&mut Holder, &mut Context),
    ) {
        let Some(holder) = self.holders.get_mut(&id) else { return };
        let before = Footprint::of(holder);
        change(holder, cx);
        before.change_to(cx, Footprint::of(holder), Parting::ForGood);
        holder.call_turns(cx);
        self.changed.entry(id).or_default();
    }
}
