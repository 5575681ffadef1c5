//! The frames between an inbox's copies, and the holder that a mirror's end can leave here.

use super::health::Health;
use super::holder::Holder;
use super::inboxes::Inboxes;
use super::keeping::Fate;
use super::mirrors::Legacy;
use super::replication::Member;
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::stream::Custody;
use crate::wire::*;

impl Inboxes {
    pub fn on_offer(&mut self, cx: &mut Context, from: NodeId, inbox: InboxId, burden: Burden) {
        self.mirrors.on_offer(cx, from, inbox, burden);
    }

    pub fn on_to_mirror(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        inbox: InboxId,
        ticket: Ticket,
        body: ToMirror,
    ) {
        match &body {
            ToMirror::Seed(seed) => {
                // This node may have won its questions already, and the new copy would win them again.
                let mut known =
                    self.address(inbox).into_iter().chain(self.outlived.latest_term(inbox));
                if known.any(|later| later.term > seed.address.term) {
                    self.mirrors.void_ticket(inbox, ticket);
                }
                self.estates.on_seed(inbox, seed.address);
                self.answer_rival(cx, inbox, ticket, seed.address)
            }
            ToMirror::Feed(feed) => self.answer_rival(cx, inbox, ticket, feed.address),
            ToMirror::Vacant(Vacancy::Swapped(_)) => self.note_neighbours(inbox),
            ToMirror::Resign(_) => self.outlived.tell(cx, inbox, from),
            _ => {}
        }
        let own =
            if let ToMirror::Handover(handover) = &body { handover.standbys.last() } else { None };
        match (own.copied(), self.mirrors.on_message(cx, from, (inbox, ticket), body)) {
            (_, Some(legacy)) => self.inherit(cx, legacy),
            // The sender of a handover that came too late is a standby with no holder.
            (Some((_, ticket)), None) => self.on_idle(cx, from, inbox, ticket),
            (None, None) => {}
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
        match body {
            ToHolder::Idle => return self.on_idle(cx, from, inbox, ticket),
            ToHolder::WentOn(later) => self.on_went_on(cx, inbox, later),
            ToHolder::Succeeded(winner) => return self.on_succeeded(cx, inbox, winner),
            ToHolder::Petition => {
                self.outlived.tell(cx, inbox, from);
                return self.estates.on_petition(cx, inbox, from, ticket);
            }
            ToHolder::Yield => self.estates.on_yield(inbox, from, ticket),
            ToHolder::Gone | ToHolder::Won => self.estates.on_gone(inbox, from, ticket),
            _ => {}
        }
        self.holders.update(cx, inbox, |holder, cx| {
            // The next step of its failover may be waiting for this.
            if holder.replication.standbys().any(|member| member.overdue.is_some()) {
                cx.tick_next();
            }
            match body {
                ToHolder::Idle | ToHolder::Succeeded(_) | ToHolder::Petition => {}
                ToHolder::WentOn(later) if later.term > holder.address.term => {
                    holder.replication.successor = Some(Box::new(later))
                }
                ToHolder::WentOn(_) => {}
                ToHolder::Sought => holder.replication.on_sought(from, ticket),
                ToHolder::CannotYield => holder.replication.on_cannot_yield(from),
                ToHolder::Ticket => holder.on_ticket(cx, from, ticket),
                ToHolder::Fed(fed) => {
                    let is_back = |it: &Member| {
                        (it.node, it.ticket) == (from, ticket) && it.health != Health::Present
                    };
                    if holder.replication.standbys().any(is_back) {
                        holder.ask_spared(cx);
                    }
                    holder.replication.on_fed(cx, from, ticket, fed)
                }
                ToHolder::Yield => holder.replication.on_yield(from, ticket),
                ToHolder::Gone if ticket == Ticket::NONE => {
                    holder.replication.offers.on_refusal(cx, from)
                }
                ToHolder::Gone => holder.replication.on_gone(from, ticket),
                ToHolder::Won => holder.replication.on_won(from, ticket),
            }
        });
    }

    pub(super) fn inherit(&mut self, cx: &mut Context, legacy: Legacy) {
        match legacy {
            // The election was an old one, if the inbox has come here since.
            Legacy::Tombstone(inbox, _) if self.holders.contains_key(&inbox) => {}
            Legacy::Tombstone(inbox, tombstone) => self.absent.bury(inbox, tombstone),
            Legacy::Beaten(inbox, later, tombstone) => {
                self.on_went_on(cx, inbox, later);
                tombstone.into_iter().for_each(|it| self.inherit(cx, Legacy::Tombstone(inbox, it)));
            }
            Legacy::Handover(inbox, ..) if self.holders.contains_key(&inbox) => {}
            Legacy::Handover(inbox, to, standbys) => self.estates.open_for(cx, inbox, to, standbys),
            Legacy::Salvage(inbox, at, _)
                if self.holders.get(&inbox).is_some_and(|it| it.address.rank() > at.rank()) => {}
            Legacy::Salvage(lost, _, salvage) => {
                self.insert(cx, *salvage);
                self.unpark(cx, lost);
            }
            Legacy::Holder(holder) => match self.address(holder.id) {
                Some(held) if held.rank() >= holder.address.rank() => {
                    holder.tell_custody(cx, Custody::Passes(held.carrier()))
                }
                _ => {
                    // Its standbys learn of a swap from their first feed.
                    self.holders.mark_changed(holder.id, true);
                    let id = holder.id;
                    self.insert(cx, *holder);
                    self.unpark(cx, id);
                }
            },
        }
    }

    pub(super) fn insert(&mut self, cx: &mut Context, holder: Holder) {
        // A holder of an earlier term can be here still, not yet knowing that it was deposed.
        self.meet(cx, holder.id, Fate::Deposed(holder.address));
        self.absent.exhume(holder.id);
        self.estates.close(holder.id);
        self.holders.insert(cx, holder);
    }
}
