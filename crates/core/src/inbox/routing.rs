//! What becomes of a reference's frame: it is served, throttled or parked, or told where to look.

use super::absent::{Parked, Tombstone};
use super::holder::Holder;
use super::inboxes::Inboxes;
use super::throttle::Throttle;
use crate::budget::Account;
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::ledger::Ledger;
use crate::limits::FEW_SEATS;
use crate::marks::Mark;
use crate::stream::{Address, Party};
use crate::wire::*;

impl Inboxes {
    pub fn fetch(&self, inbox: InboxId) -> Option<&Holder> {
        self.holders.fetch(&inbox)
    }

    pub fn on_message(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        inbox: InboxId,
        from: Party,
        body: ToInbox,
    ) {
        let payer = self.crowd(cx, inbox).map(|(account, _)| account);
        let message = Parked {
            node,
            from,
            body,
            stalled_at: None,
            is_reported: false,
            serial: None,
            shed_bytes: 0,
        };
        if payer.is_some() && self.holders.answer_at_once(cx, inbox, &message) {
            return;
        }
        let seats = self.holders.get(&inbox).map(|holder| &holder.ledger.seats);
        let has_seat = seats.is_some_and(|seats| seats.get(from.reference).is_some());
        if let Some(message) = self.throttle.admit(cx, inbox, payer, has_seat, message) {
            self.serve(cx, inbox, message);
        }
    }

    /// The account and the number of seats of an inbox that is held here and is crowded.
    fn crowd(&self, cx: &Context, inbox: InboxId) -> Option<(Account, usize)> {
        let Ledger { account, seats, .. } = &self.holders.get(&inbox)?.ledger;
        Throttle::is_crowded(cx, *account, seats.len()).then_some((*account, seats.len()))
    }

    pub(super) fn serve(&mut self, cx: &mut Context, inbox: InboxId, message: Parked) {
        // This node's own messages never wait, so they could run up a debt without end.
        let Some((account, seats)) = self.crowd(cx, inbox).filter(|_| message.node != cx.id) else {
            return self.route(cx, inbox, message);
        };
        // It may have come before the reader that was first given the end had its turn.
        if self.holders.answer_at_once(cx, inbox, &message) {
            return;
        }
        self.take_work(inbox);
        let holder = &self.holders[&inbox];
        let (losses, had_news) = (holder.ledger.losses(), holder.has_notices_due());
        self.route(cx, inbox, message);
        // Later losses go into the same notices.
        let told = self.holders.get(&inbox).filter(|it| !had_news && it.ledger.losses() != losses);
        let notices = told.map_or(0, |it| it.ledger.readers().count());
        let work = seats.min(FEW_SEATS) as u64 + self.take_work(inbox);
        self.throttle.charge(cx, account, work, notices);
        self.throttle.unflushed.insert(inbox, account);
        self.holders.mark_changed(inbox, false);
    }

    /// See `Holder::take_work`. What is taken before a step is not the senders' to pay for.
    pub(super) fn take_work(&self, inbox: InboxId) -> u64 {
        self.holders.get(&inbox).map_or(0, |it| it.take_work())
    }

    /// Hands a reference's frame to the holder, keeps it until there is one, or says where to go.
    fn route(&mut self, cx: &mut Context, inbox: InboxId, mut frame: Parked) {
        let (held, Parked { node, from, .. }) = (self.address(inbox), &frame);
        let (node, from) = (*node, *from);
        let asked = match frame.body {
            ToInbox::Attach { rank, .. } | ToInbox::Left { rank, .. } => rank,
            _ => 0,
        };
        match frame.body {
            _ if held.is_some() => {}
            ToInbox::Leave { .. } | ToInbox::Gone
                if self.absent.has_parked(inbox, from.reference) =>
            {
                self.mirrors.on_seek(cx, node, inbox, from, true)
            }
            ToInbox::Attach { .. }
                if self.mirrors.heir(cx.id, inbox).is_some_and(|heir| heir.rank() == asked) =>
            {
                self.mirrors.on_refugee(cx, node, inbox, from)
            }
            _ => {}
        }
        // The holder here may be of an earlier term, and not know yet that it was deposed.
        let is_early = held.is_none_or(|held| held.rank() < asked)
            && (self.absent.is_expected(inbox)
                || self.mirrors.may_succeed_at(cx, inbox, asked)
                || self.mirrors.may_be_left_to(cx, inbox, asked, &mut frame.serial));
        if is_early || self.absent.has_parked(inbox, from.reference) {
            cx.mark(Mark::FrameParked);
            // Every reference attaches when it has lost the holder, though no call may wait.
            if !matches!(frame.body, ToInbox::Attach { join: None, .. } | ToInbox::Watch) {
                self.mirrors.wake_all_of(cx, inbox);
            }
            if asked > 0
                && frame.stalled_at.is_none()
                && let Some((address, stall)) = self.mirrors.stall(inbox)
            {
                frame.stalled_at = Some(address.into());
                cx.tell(node, inbox, from, ToReference::Stalled(stall));
            }
            return self.absent.park(inbox, frame);
        }
        if held.is_some() {
            return self.holders.update(cx, inbox, |holder, cx| holder.on_message(cx, frame));
        }
        if let ToInbox::Prepared = frame.body {
            self.mirrors.on_prepared(cx, node, inbox, from);
            if let Some(Tombstone { redirect: address, .. }) = self.absent.tombstone(inbox) {
                cx.tell(node, inbox, from, ToReference::Moved { address });
            }
            return;
        }
        // A reader that has a seat in the salvage is about to be asked after from there.
        let (body, mut is_salvaged) = (frame.body, false);
        if let (ToInbox::Attach { .. } | ToInbox::Claim { .. }, Some(salvage)) =
            (&body, self.holders.salvage_of(inbox))
        {
            self.holders.update(cx, salvage, |holder, cx| {
                is_salvaged = holder.locate(cx, node, from);
                if holder.ledger.seats.get(from.reference).is_some_and(|it| it.epoch < from.epoch) {
                    holder.detach(from.reference);
                }
                holder.ask_seats(cx);
            });
        }
        if is_salvaged {
            return;
        }
        // Whatever waits for an answer gets one, so that the push only saves time.
        if let ToInbox::Attach { .. }
        | ToInbox::Left { .. }
        | ToInbox::Write { .. }
        | ToInbox::Claim { .. }
        | ToInbox::Leave { .. } = body
        {
            let buried = self.absent.tombstone(inbox).map(|it| (it.address.rank(), it.redirect));
            let mut mirrored = self.mirrors.address(inbox).map(|address| (address.rank(), address));
            if let ToInbox::Attach { join: Some(_), .. } = body {
                // It does better to ask the arbiter again than to wait for the loss of that node.
                mirrored.take_if(|&mut (_, address)| self.mirrors.has_lost(inbox, address));
                self.mirrors.ask_soon(inbox); // It keeps the name alive, perhaps for an inbox that has ended.
            }
            // "Gone" would end a reader that has the only copy on its own node, just before it inherits.
            let left = self.estates.left_to(inbox, node).map(|(ticket, heir)| {
                let body = self.estates.last_word(inbox, node, ticket);
                cx.send(node, Message::ToMirror { inbox, ticket, body });
                (heir.rank(), heir)
            });
            // An older address than the one asked for could lead round in a circle. Of equals the last
            // counts, so an heir that may never take over comes first.
            let known = left.into_iter().chain(mirrored).chain(buried);
            let known = known.filter(|&(rank, _)| rank >= asked);
            let newest = known.max_by_key(|&(_, address)| address.rank());
            // One that has turned to the standby on its own node reaches any holder that this one does.
            let found = || self.mirrors.present_holder(cx, inbox).filter(|_| node == cx.id);
            // One that was told to wait here has been spared by a holder that is back.
            // That may have dismissed the copy here already.
            let back = || {
                let former = **frame.stalled_at.as_ref()?;
                self.mirrors.living_holder(cx, inbox).or(Some(former)
                    .filter(|it| !cx.suspects(it.node) && self.mirrors.address(inbox).is_none()))
            };
            // A healing can lose that answer, or cost it the holder once more. A patient stream's holder
            // spares it through that, and so is the one to say whether it is gone.
            let spared =
                || self.mirrors.living_holder(cx, inbox).filter(|_| self.mirrors.is_patient(inbox));
            let address = newest.map(|(_, address)| address).or_else(found).or_else(back);
            let redirect = address.or_else(spared).map(|address| ToReference::Redirect { address });
            let is_straggler = matches!(body, ToInbox::Attach { is_straggler: true, .. });
            let trail = || self.absent.answer_straggler(cx, inbox, asked).filter(|_| is_straggler);
            let answer = redirect.or_else(trail);
            if is_straggler && answer.is_none() {
                self.tell_trails(cx, node, inbox, from);
            }
            cx.tell(node, inbox, from, answer.unwrap_or(ToReference::Gone));
            // A holder that is silent will not say where its standby is.
            if address.is_some_and(|it| cx.misses(it.node))
                && let Some(address) = self.mirrors.heir(cx.id, inbox)
            {
                cx.tell(node, inbox, from, ToReference::Prepared { address });
            }
        }
    }

    pub(super) fn unpark(&mut self, cx: &mut Context, inbox: InboxId) {
        // They came before any that wait in the throttle.
        let parked = self.absent.unpark(inbox);
        let payer = self.crowd(cx, inbox).map(|(account, _)| account);
        for message in self.throttle.admit_first(cx, inbox, payer, parked) {
            self.serve(cx, inbox, message);
        }
    }

    /// Tells a node with tombstones that lead here which addresses may still be named.
    pub fn on_ask_floors(&mut self, cx: &mut Context, from: NodeId, batch: Vec<(InboxId, u64)>) {
        let answer = |(inbox, asked): (InboxId, u64)| {
            if self.absent.is_expected(inbox) || self.mirrors.may_succeed_at(cx, inbox, asked) {
                return None;
            }
            let floor = match (self.holders.get(&inbox), self.absent.tombstone(inbox)) {
                // A failover would bring back a seat whose node can still need that tombstone.
                (Some(holder), _) if !holder.replication.has_agreed_addresses() => return None,
                (Some(holder), _) if holder.ledger.floor() < holder.address.rank() => {
                    holder.ledger.floor()
                }
                // Two losers of one term may each name the other, which leads no reference anywhere.
                (None, Some(Tombstone { address, .. }))
                    if (address.node, address.rank()) == (from, asked) =>
                {
                    u64::MAX
                }
                (None, Some(tombstone)) if tombstone.address.rank() >= asked => tombstone.floor,
                // A standby that lost to the holder here has guessed at a new term, but that holder kept
                // its own, and has swapped the inbox away since.
                (None, Some(Tombstone { address, redirect, floor, .. }))
                    if address == redirect
                        && address.node != from
                        && address.next_term(cx.id).rank() == asked =>
                {
                    floor
                }
                _ => u64::MAX,
            };
            Some(Floor { inbox, asked, floor })
        };
        cx.send(from, Message::Floors(batch.into_iter().filter_map(answer).collect()));
    }

    pub fn on_floors(&mut self, from: NodeId, floors: Vec<Floor>) {
        self.absent.on_floors(from, floors);
    }

    /// The reader is on the node `from`, and would follow this one.
    pub fn on_seek(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        inbox: InboxId,
        reader: Party,
        is_leaving: bool,
    ) {
        match (self.address(inbox), self.holders.salvage_of(inbox)) {
            (Some(address), _) => {
                cx.tell(from, inbox, reader, ToReference::Moved { address });
                if self.holders[&inbox].ledger.seats.get(reader.reference).is_some() {
                    cx.tell(from, inbox, reader, ToReference::Found { address });
                }
            }
            // A straggler's search would be over before the next sweep asked after it.
            (None, Some(salvage)) => self.holders.update(cx, salvage, |holder, cx| {
                holder.locate(cx, from, reader);
                holder.seek_stragglers(cx);
                holder.ask_seats(cx);
            }),
            (None, None) => {
                self.tell_trails(cx, from, inbox, reader);
                self.mirrors.on_seek(cx, from, inbox, reader, is_leaving)
            }
        }
    }

    /// Tells a reader that seeks the inbox where else it may look.
    fn tell_trails(&self, cx: &mut Context, node: NodeId, inbox: InboxId, reader: Party) {
        let trail = self.absent.trail(inbox);
        for address in trail.into_iter().chain(self.mirrors.present_holder(cx, inbox)) {
            cx.tell(node, inbox, reader, ToReference::Trail { address });
        }
    }

    pub fn on_no_reader(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        inbox: InboxId,
        reader: Party,
        heir: Address,
    ) {
        self.mirrors.on_no_reader(cx, from, inbox, reader, heir);
    }

    /// The holder may pass only small packets, and its standby get no others from it. If so, a ping
    /// of full size sticks, and the heartbeats behind it.
    pub fn on_overdue(&mut self, cx: &mut Context, inbox: InboxId) {
        self.mirrors.wake_all_of(cx, inbox);
        if let Some(holder) = self.holders.get(&inbox) {
            holder.try_standbys(cx);
        } else if let Some(holder) = self.mirrors.address(inbox) {
            cx.ping_in_full(holder.node);
        }
    }

    /// Whether this node has anything to tell a reference about the inbox.
    pub fn knows(&self, inbox: InboxId) -> bool {
        self.holders.contains_key(&inbox)
            || self.mirrors.address(inbox).is_some()
            || self.absent.tombstone(inbox).is_some()
            || self.absent.is_expected(inbox)
    }

    /// The address of the standby that has outbid a copy on this node, unless that has been lost since.
    pub fn winner(&self, inbox: InboxId) -> Option<Address> {
        self.mirrors.winner(inbox)
    }

    /// Where the inbox would be, if its standby on this node took over.
    pub fn heir(&self, cx: &Context, inbox: InboxId) -> Option<Address> {
        self.mirrors.heir(cx.id, inbox)
    }
}
