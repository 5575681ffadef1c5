//! Which holders a tick looks at. `resting` has the rules for those of shared inboxes.

use super::health::Health;
use super::holder::Holder;
use super::inboxes::Inboxes;
use super::keeping::Fate;
use super::replication::Member;
use super::resting;
use super::throttle::Turn;
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::ledger::Seat;
use crate::marks::Mark;
use crate::wire::{Message, Standing};

impl Inboxes {
    /// `slow` is false for the extra ticks between the regular ones.
    pub fn tick(&mut self, cx: &mut Context, slow: bool) {
        self.tick_polls(cx);
        self.pace.release(cx.now, |id| self.holders.is_awake(id) || self.mirrors.is_awake(id));
        for legacy in self.mirrors.tick(cx, &mut self.pace) {
            self.inherit(cx, legacy);
        }
        for inbox in self.absent.awaited() {
            if !self.mirrors.awaits_its_turn(inbox) {
                self.unpark(cx, inbox);
            }
        }
        while let Some((inbox, turn)) = self.throttle.release(cx) {
            match turn {
                Turn::Message(message) => self.serve(cx, inbox, message),
                Turn::Gap(node) => {
                    cx.send(node, Message::Dropped(inbox));
                    self.holders.update(cx, inbox, |holder, cx| holder.ask_again(cx, node));
                }
            }
        }
        self.tick_holders(cx, slow);
    }

    fn tick_holders(&mut self, cx: &mut Context, slow: bool) {
        let mut held_up = Vec::new();
        for id in self.holders.take_awake(cx, &mut self.pace) {
            cx.mark(Mark::InboxTicked);
            let (mut fate, mut poll, mut partner) = (Fate::Stays, false, None);
            self.holders.update(cx, id, |holder, cx| {
                fate = holder.tick_standbys(cx);
                if let Fate::Stays = fate {
                    holder.tick_seats(cx);
                    held_up.extend(holder.has_standby_to_drop().then_some(id));
                    partner = holder.partner_to_rest_with(cx);
                    holder.rests_with = partner;
                }
                if slow || partner.is_some() {
                    holder.publish(cx);
                    poll = holder.replication.is_tight();
                }
                poll |= holder.replication.may_put_feed_off();
            });
            partner.inspect(|&partner| self.holders.note_rest(id, partner));
            self.holders.mark_changed(id, poll);
            self.meet(cx, id, fate);
        }
        self.renumber_lodgers(cx, held_up);
    }

    /// Acts on a verdict. A tick for each would cost the square of their number.
    pub(super) fn step(&mut self, cx: &mut Context, id: InboxId) {
        self.mirrors.step(cx, id).into_iter().for_each(|legacy| self.inherit(cx, legacy));
        self.unpark(cx, id);
        let mut fate = Fate::Stays;
        self.holders.update(cx, id, |holder, cx| fate = holder.tick_standbys(cx));
        self.meet(cx, id, fate);
    }
}

impl Holder {
    pub(super) fn needs_tick(&self, cx: &Context) -> bool {
        if self.rests_with.is_some() {
            return self.sole_standby_if_idle(cx).map(|it| it.node) != self.rests_with;
        }
        let failing = |it: &Member| self.is_silent(cx, it) || cx.roster.is_leaving(it.node);
        self.shared
            || self.is_stranded(cx)
            || !self.is_protected(cx)
            || self.replication.is_tight()
            || self.replication.mirrors.iter().any(failing)
            || self.has_seats_to_tick()
            || !self.suspects.nodes.is_empty()
            || self.ledger.seats.values().any(|seat| self.may_be_sought(cx, seat))
    }

    /// See `restless`. It is a plain inbox with no mirror and no bytes, and all its ends are attached.
    pub(super) fn is_still(&self) -> bool {
        let Self { replication, ledger, .. } = self;
        !self.shared
            && self.rests_with.is_none()
            && replication.mirrors.is_empty()
            && !replication.owes()
            && self.alone_since.or(self.needed_stand_in).is_none()
            && self.suspects.nodes.is_empty()
            && ledger.bytes() == 0
            && ledger.is_plain()
            && ledger.seats.values().all(Seat::is_attached)
            && !self.has_seats_to_tick()
    }

    fn partner_to_rest_with(&self, cx: &mut Context) -> Option<NodeId> {
        let standby = self.sole_standby_if_idle(cx)?;
        let is_well = standby.health == Health::Present
            && !self.has_outdated_question(cx)
            && !resting::is_missed(cx, standby.node)
            && !resting::is_unfit(cx, standby.node);
        is_well.then_some(standby.node)
    }

    /// No call waits, no change of its copies is under way, and its readers have had all the news.
    fn sole_standby_if_idle(&self, cx: &Context) -> Option<&Member> {
        let Self { replication, ledger, .. } = self;
        let ([standby], [_]) = (&replication.mirrors[..], ledger.questions()) else { return None };
        let is_unread = ledger.is_open_fifo() && ledger.readers().next().is_none();
        let is_in_place = self.has_reader_here(cx)
            || ledger.has_unheard_end()
            || is_unread && ledger.seats.values().any(|seat| seat.is_attached_at(cx.id));
        let is_idle = standby.is_sound()
            && standby.standing == Standing::Standby
            && standby.health != Health::Gone
            && !self.has_waiting_call()
            && !replication.is_tight()
            && !replication.may_put_feed_off()
            && !replication.election.is_open(ledger.questions())
            && replication.offers.nodes().is_empty()
            && replication.successor.is_none()
            && ledger.succession().is_none()
            // It looks for a node to take its third copy.
            && ledger.spares().is_empty()
            && !self.awaits_third_copy(cx)
            && self.leaving.is_empty()
            && is_in_place
            && self.has_warned_of_suspects(cx, standby.node)
            && !self.has_seats_to_tick();
        is_idle.then_some(standby)
    }

    /// Of a writer on the `partner`'s node they cannot be warned while that is silent.
    fn has_warned_of_suspects(&self, cx: &Context, partner: NodeId) -> bool {
        let named = || self.suspects.nodes.iter().map(|&(node, _)| node);
        let suspects = || self.suspected_writers(cx).map(|seat| seat.node);
        suspects().all(|node| node == partner || named().any(|it| it == node))
            && named().all(|node| suspects().any(|it| it == node))
    }

    fn has_waiting_call(&self) -> bool {
        self.replication.held_parties().next().is_some() || self.replication.owes()
    }
}
