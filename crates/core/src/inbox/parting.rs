//! How a holder stops holding, and what its node tells the other copies of the inbox from then on.

use super::absent::Tombstone;
use super::estates::Consent;
use super::footprint::hand_name_to;
use super::health::Health;
use super::holder::Holder;
use super::inboxes::Inboxes;
use super::keeping::Fate;
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::ledger::Seat;
use crate::marks::Mark;
use crate::stream::{Address, Custody, Ending};
use crate::wire::*;

impl Inboxes {
    pub(super) fn meet(&mut self, cx: &mut Context, id: InboxId, fate: Fate) {
        if let Fate::Stays = fate {
            return;
        }
        if let (Fate::Deposed(address) | Fate::GivesWay(address), Some(holder)) =
            (&fate, self.holders.get(&id))
        {
            hand_name_to(cx, &holder.ledger, *address);
        }
        let Some(mut holder) = self.holders.remove(cx, id) else { return };
        self.note_standbys(&holder);
        match fate {
            Fate::Stays => {}
            Fate::SwapsWith(successor) => {
                let address = holder.address.next_epoch(successor);
                self.absent.bury(id, Tombstone::new(address, &holder.ledger));
                self.silences.on_swap(cx, &holder, successor);
                for it in holder.replication.standbys().filter(|it| it.node != successor) {
                    self.swapped.insert(cx.now, (id, it.node, it.ticket), address);
                }
                self.mirrors.swap(cx, holder, successor);
            }
            Fate::Finished => {
                if holder.ledger.has_had_stragglers() {
                    self.absent.leave_trail(id, holder.address);
                }
                holder.tell_custody(cx, Custody::Ends);
                holder.replication.dismiss(cx, id, |_| true);
                self.mirrors.drop_standbys_before(cx, id, holder.address);
            }
            Fate::Deposed(winner) => _ = self.depose(cx, &mut holder, winner, false),
            Fate::GivesWay(successor) => {
                // Of several standbys any may have won already, so all stay and ask for a verdict.
                let is_sole = holder.replication.standbys().count() == 1;
                let word = if is_sole {
                    ToMirror::Abdicate(None)
                } else {
                    ToMirror::Vacant(Vacancy::Unknown)
                };
                // First, since the references are about to be sent there.
                holder.replication.standbys().for_each(|it| it.send(cx, id, word.clone()));
                self.send_on(cx, &mut holder, successor, false);
                holder.replication.dismiss(cx, id, |member| !member.may_take_over());
                if is_sole {
                    self.estates.open(cx.now, &holder, true);
                }
                self.estates.note_choice(id, successor.node);
            }
            Fate::Outbid(winner) => {
                let is_parted = self.depose(cx, &mut holder, winner, true);
                let ticket = Ticket(cx.mint.serial());
                self.estates.keep_copy(id, ticket, winner.node, None);
                self.mirrors.keep_outbid(cx, holder, ticket, winner, is_parted);
            }
            Fate::GaveUp => self.give_up_holding(cx, holder),
        }
    }

    /// The standbys of a holder that stops may know of each other only through this node.
    fn note_standbys(&mut self, holder: &Holder) {
        if let nodes @ [_, _, ..] = &holder.replication.standby_nodes()[..] {
            self.verdicts.note_neighbours(&holder.ledger, nodes);
        }
    }

    fn give_up_holding(&mut self, cx: &mut Context, mut holder: Holder) {
        cx.mark(Mark::HolderGaveUp);
        // A standby may inherit the bytes, and with them the ends in their messages.
        let heir = holder.likely_heir().filter(|_| holder.ledger.is_worth_keeping());
        holder
            .tell_custody(cx, heir.map_or(Custody::Lost, |it| Custody::Lapses(Some(it.carrier()))));
        let Holder { id, ledger, replication, .. } = &holder;
        let (id, unagreed) = (*id, replication.unagreed_writes());
        let salvage = holder.is_awaited().then(|| Holder::of_salvage(cx, id, ledger, unagreed));
        let missed = replication.standbys().find(|it| it.overdue.is_some()).map(|it| it.node);
        // An empty inbox has not ended for that: the standby may have won, and saved later writes.
        let is_empty = !ledger.is_worth_keeping();
        let trail = if is_empty { missed.map(|node| holder.address.next_term(node)) } else { heir };
        trail.inspect(|&address| self.absent.leave_trail(id, address));
        let sought = replication.standbys().find(|it| it.is_sought && salvage.is_none());
        let sought = sought.map(|it| holder.address.next_term(it.node));
        for (node, party) in holder.parties() {
            // A standby may go on with bytes for this reader, which must then be there to take them.
            let reading = ledger.seats.get(party.reference).and_then(Seat::reading);
            if let Some(address) = sought.filter(|_| reading.is_some()) {
                cx.tell(node, id, party, ToReference::Moved { address });
                continue;
            }
            if reading.is_some() {
                cx.tell(node, id, party, ToReference::Standby(missed));
            }
            let seat = salvage.as_ref().and_then(|it| it.ledger.seats.get(party.reference));
            if seat.is_none_or(|seat| (seat.node, seat.epoch) != (node, party.epoch)) {
                cx.tell(node, id, party, ToReference::Gone);
            }
        }
        self.estates.open(cx.now, &holder, true);
        let successor = holder.replication.standbys().max_by_key(|it| it.is_sought);
        let kept = successor.filter(|_| holder.has_saved_bytes()).filter(|_| salvage.is_none());
        let kept = kept.map(|successor| (Ticket(cx.mint.serial()), successor.node));
        if let Some((ticket, successor)) = kept {
            let will = holder.make_will(cx);
            self.note_standbys(&holder);
            self.estates.keep_copy(id, ticket, successor, Some(will));
        }
        // A standby that has been fed the loss of the last reader must not outbid one that has not.
        // Nor is one to make a second salvage. But a bid that is open may leave only the heirs.
        let may_win =
            kept.is_some() && holder.replication.election.is_open(holder.ledger.questions());
        // Empty heirs would only keep the readers waiting for the same verdict.
        let is_void = is_empty
            || holder.ledger.ending() == Some(Ending::Lost) && !may_win
            || salvage.is_some();
        holder
            .replication
            .dismiss(cx, id, |it| is_void && it.health == Health::Present && it.overdue.is_none());
        for member in &holder.replication.mirrors {
            member.send(cx, id, self.estates.last_word(id, member.node, member.ticket));
        }
        if let Some(salvage) = salvage {
            self.insert(cx, salvage);
        } else if let Some((ticket, successor)) = kept {
            let address = holder.address.next_term(successor);
            self.mirrors.keep_outbid(cx, holder, ticket, address, false);
        }
    }

    /// Sends the holder's references to `winner`, and returns whether the mesh has lost that node.
    /// If this copy `stays`, the readers here then wait with it for the second round.
    fn depose(
        &mut self,
        cx: &mut Context,
        holder: &mut Holder,
        winner: Address,
        stays: bool,
    ) -> bool {
        let is_parted = self.send_on(cx, holder, winner, stays);
        // The others can only lose too, and until then would keep the name from its next use.
        holder.replication.dismiss(cx, holder.id, |member| member.node != winner.node);
        is_parted
    }

    /// As `depose`, but says nothing to the mirrors.
    fn send_on(
        &mut self,
        cx: &mut Context,
        holder: &mut Holder,
        winner: Address,
        stays: bool,
    ) -> bool {
        cx.mark(Mark::HolderDeposed);
        self.estates.open(cx.now, holder, false);
        holder.tell_custody(cx, Custody::Passes(winner.carrier()));
        // A winner that has lost this node has lost the references on it too.
        let is_parted = holder
            .replication
            .standbys()
            .any(|member| member.node == winner.node && matches!(member.health, Health::Lost(_)));
        for (node, party) in holder.parties() {
            let body = match is_parted && node == cx.id {
                // Unlike the push, this leaves one alone that has already found the winner.
                true if stays => ToReference::Outbid { winner },
                // A reader here has had no need to know the standby, which may have its bytes now.
                true => {
                    cx.tell(node, holder.id, party, ToReference::Standby(Some(winner.node)));
                    ToReference::Gone
                }
                // It may name the winner already, and have had its attach taken by this holder.
                false if winner.node == cx.id => ToReference::Redirect { address: winner },
                false => ToReference::Moved { address: winner },
            };
            cx.tell(node, holder.id, party, body);
        }
        self.absent.bury(holder.id, Tombstone::new(winner, &holder.ledger));
        is_parted
    }

    /// A mirror stays while it is a member, or may be the only second copy.
    pub(super) fn on_idle(&self, cx: &mut Context, from: NodeId, inbox: InboxId, ticket: Ticket) {
        let is_wanted = self.holders.get(&inbox).is_some_and(|holder| {
            let mut members = holder.replication.mirrors.iter();
            members.any(|it| (it.node, it.ticket) == (from, ticket))
                || !holder.is_protected(cx)
                || holder.replication.is_provisional()
        });
        let swapped = self.swapped.address(inbox, from, ticket);
        // After a swap from here, the other mirrors are about to hear from the new holder.
        let has_swapped = swapped.is_none()
            && self.mirrors.is_member(inbox)
            && self.absent.tombstone(inbox).is_some_and(|it| it.address.node != from);
        // Until the handover has arrived, no standby can know that the inbox lives.
        let has_swapped = self.mirrors.repeat_handover(cx, inbox, (from, ticket)) || has_swapped;
        let is_wanted = is_wanted || self.mirrors.may_inherit_from(inbox, from);
        if !is_wanted && !has_swapped && !self.absent.is_expected(inbox) {
            self.outlived.tell(cx, inbox, from);
            let elsewhere = self.mirrors.living_holder(cx, inbox).filter(|it| it.node != from);
            let outlived = self.outlived.address(inbox, from, ticket);
            let held = self.address(inbox).or(outlived).or(elsewhere.filter(|_| swapped.is_none()));
            let body = match (held, self.estates.last_word(inbox, from, ticket), swapped) {
                (Some(held), ..) => ToMirror::Vacant(Vacancy::Held(held.rank())),
                (None, ToMirror::Vacant(Vacancy::Unknown), Some(to)) => {
                    ToMirror::Vacant(Vacancy::Swapped(to))
                }
                (None, last_word, _) => last_word,
            };
            cx.send(from, Message::ToMirror { inbox, ticket, body });
        }
    }

    /// The holder at `rival` takes this node for its mirror. If a later term has begun, that holder must
    /// hear so before it hears that the mirror is gone, or it would make a salvage with no verdict.
    pub(super) fn answer_rival(
        &self,
        cx: &mut Context,
        inbox: InboxId,
        ticket: Ticket,
        rival: Address,
    ) {
        if self.outlived.latest_term(inbox).is_some_and(|later| later.term > rival.term) {
            self.outlived.tell(cx, inbox, rival.node);
        }
        self.tell_earlier(cx, inbox, rival);
        if self.address(inbox) == Some(rival.next_term(cx.id)) {
            cx.send(rival.node, Message::ToHolder { inbox, ticket, body: ToHolder::Won });
        }
    }

    /// A holder at `rival` is of an earlier term, and may never get the verdict that would tell it so.
    /// While this one's win is provisional, that copy is still needed.
    fn tell_earlier(&self, cx: &mut Context, inbox: InboxId, rival: Address) {
        let holder = self.holders.get(&inbox).filter(|it| !it.replication.is_provisional());
        if let Some(holder) = holder.filter(|holder| holder.address.term > rival.term) {
            let body = ToHolder::WentOn(holder.address);
            cx.send(rival.node, Message::ToHolder { inbox, ticket: Ticket::NONE, body });
        }
    }

    /// A later term has begun for good. The standbys of an earlier one here may ask only this node.
    pub(super) fn on_went_on(&mut self, cx: &Context, inbox: InboxId, later: Address) {
        self.mirrors.on_went_on(inbox, later);
        let holder = self.holders.get(&inbox).filter(|holder| holder.address.term < later.term);
        let standbys =
            holder.into_iter().flat_map(|it| it.replication.standbys()).map(|it| it.node);
        let former = self.estates.standbys_before(inbox, later);
        for node in standbys.chain(former).chain(self.swapped.before(inbox, later)) {
            if node != later.node {
                self.outlived.insert(cx.now, (inbox, node, Ticket::NONE), later);
            }
        }
    }

    /// Gives way to the standby that has won, as the holder that it outbid.
    pub(super) fn on_succeeded(&mut self, cx: &mut Context, inbox: InboxId, winner: Address) {
        self.tell_earlier(cx, inbox, winner);
        if self.address(inbox).is_some_and(|it| it.next_term(winner.node) == winner) {
            self.meet(cx, inbox, Fate::Deposed(winner));
        }
        if let Some(legacy) = self.mirrors.give_up_swap(cx, inbox, winner) {
            self.inherit(cx, legacy);
        }
        let body = match self.estates.on_succeeded(cx, inbox, winner) {
            Consent::Given => {
                if let Some(ticket) = self.estates.kept_copy(inbox) {
                    self.mirrors.drop_outbid(cx, (inbox, ticket));
                }
                ToHolder::Yield
            }
            Consent::Pending => return,
            Consent::Withheld => ToHolder::CannotYield,
        };
        cx.send(winner.node, Message::ToHolder { inbox, ticket: Ticket::NONE, body });
    }
}
