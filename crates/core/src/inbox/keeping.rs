//! How a holder keeps its inbox on two nodes, and on a reader's.
//!
//! A shared inbox never makes the five-step move. It takes a standby on a reader's node and swaps
//! roles with it, within one term: the same nodes may bid before and after, so no failure can fall
//! between two arrangements.

use std::time::Duration;

use super::candidacy;
use super::holder::Holder;
use super::ledger::Command;
use super::placement::{self, Plan};
use super::replication::Member;
use super::seat::Seat;
use crate::arbiter::{Era, Question};
use crate::context::Context;
use crate::driver::{Effect, Placement};
use crate::id::NodeId;
use crate::limits::{BEAT, DEADLINE, HURRY, ms};
use crate::marks::Mark;
use crate::time::Time;
use crate::wire::*;

const OFFER_PATIENCE: Duration = ms(300);
/// Sooner than a standby bids, so that a cut between the two leaves the inbox with its reader.
const BID_AFTER: Duration = ms(700);
/// From here on the references count down too, from when the standby fell silent.
const UNSETTLE_AFTER: Duration = ms(2_000);

/// What has become of a holder.
pub(super) enum Fate {
    Stays,
    SwapsWith(NodeId),
    /// No reference is left.
    Finished,
    /// It cannot go on, and has been unable to since then.
    Deposed(Time),
}

impl Holder {
    pub(super) fn must_be_shared(&self, cx: &Context) -> bool {
        let mut readers = self.ledger.readers();
        let (first, second) = (readers.next(), readers.next());
        // An inbox that is shared stays so until its last reader has come to rest here.
        let at_rest = |seat: &Seat| seat.is_attached() && seat.epoch.keeper == Keeper::Owner;
        self.ledger.is_open_fifo()
            || second.is_some()
            || self.is_stranded(cx)
            || first.is_some_and(|seat| seat.node != cx.id || (self.shared && !at_rest(seat)))
    }

    /// It has no reader with which to leave a draining node, and must stay somewhere to tell a writer
    /// that lies in a message how the stream ended.
    fn is_stranded(&self, cx: &Context) -> bool {
        cx.duty.is_leaving()
            && self.ledger.ending().is_some()
            && self.ledger.seats.values().any(|seat| seat.epoch.keeper != Keeper::Owner)
    }

    /// Every unread byte is on a second node.
    pub(super) fn is_protected(&self, cx: &Context) -> bool {
        !self.needs_mirror(cx)
            || self.replication.copied(self.shared) >= Some(self.replication.unguarded)
    }

    pub(super) fn is_restless(&self, cx: &Context) -> bool {
        let failing =
            |member: &Member| cx.suspects(member.node) || cx.roster.is_leaving(member.node);
        self.shared
            || self.forewarned.is_some()
            || self.is_stranded(cx)
            || !self.is_protected(cx)
            || self.replication.is_tight()
            || self.replication.mirrors.iter().any(failing)
            || self.has_restless_seats(cx)
    }

    /// Ends a round of work: mends the mirrors, feeds them, and answers.
    pub(super) fn flush(&mut self, cx: &mut Context, mut pulse: bool) -> Fate {
        let mut swap_with = None;
        self.shared |= self.is_stranded(cx);
        if self.shared {
            let plan = self.plan(cx);
            pulse |= !self.needs_every_standby(cx) && self.demote_all_but(&plan.keep);
            self.recruit(cx, plan.recruit);
            swap_with = plan.swap_with;
        }
        if !self.shared {
            self.mend_plain_mirror(cx);
        }
        let in_touch = pulse.then(|| self.seats_in_touch(cx));
        self.replication.feed(cx, self.id, self.address, in_touch);
        self.send_answers(cx);
        if self.ledger.seats.is_empty() && !self.replication.holds_answers() {
            return Fate::Finished;
        }
        swap_with
            .filter(|&node| cx.has_caught_up() && self.may_swap() && !self.lingers(cx, node))
            .map_or(Fate::Stays, Fate::SwapsWith)
    }

    pub(super) fn on_ticket(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        ticket: Ticket,
        offered: Time,
    ) {
        let already = self.replication.standbys().any(|member| member.node == from);
        // After a pause, the mirror may have forgotten a ticket that has only now been read.
        let fresh = self.replication.offer.is_some() && cx.now.since(offered) < DEADLINE / 2;
        if !fresh || already {
            return cx
                .send(from, Message::ToMirror { inbox: self.id, ticket, body: ToMirror::Dismiss });
        }
        if self.shared && self.replication.standbys().next().is_none() {
            let question = Question { era: cx.era, subject: cx.mint.id() };
            self.apply(cx, Command::Questions(vec![question]));
        }
        self.replication.feed(cx, self.id, self.address, None);
        self.replication.enlist(cx, from, ticket, self.shared);
        let new = |member: &Member| member.node == from && member.ticket == ticket;
        self.replication.seed(cx, self.id, self.address, &self.ledger, new);
    }

    pub(super) fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        self.detach_from(cx, node);
        self.replication.offer.take_if(|&mut (offered, _)| offered == node);
        self.replication
            .dismiss(cx, self.id, |member| member.node == node && !member.may_take_over());
        // Nothing is kept to feed again. A new seed does as well, and is always right.
        self.replication.feed(cx, self.id, self.address, None);
        self.replication
            .seed(cx, self.id, self.address, &self.ledger, |member| member.node == node);
    }

    /// Looks at the standbys, and at the bid to go on without them.
    pub(super) fn tick_standbys(&mut self, cx: &mut Context) -> Fate {
        for member in &mut self.replication.mirrors {
            member.in_touch = cx.waiting_since(member.node, member.in_touch);
        }
        let Some(since) = self.replication.standbys().map(|member| member.in_touch).min() else {
            self.replication.unsettled = false;
            return Fate::Stays;
        };
        let silence = cx.now.since(since);
        let suspected = self.replication.standbys().any(|member| cx.suspects(member.node));
        let overdue = candidacy::is_overdue(cx, since, BID_AFTER, suspected);
        match self.replication.candidacy.pursue(cx, self.id, self.ledger.questions(), overdue) {
            candidacy::Result::Won => self.go_on_alone(cx),
            candidacy::Result::Lost(winner) => {
                cx.mark(Mark::HolderDeposed);
                // The others can only lose too, and until then would keep the name from its next use.
                self.replication.dismiss(cx, self.id, |member| member.node != winner);
                return Fate::Deposed(since);
            }
            candidacy::Result::Open if silence >= DEADLINE => {
                cx.mark(Mark::HolderGaveUp);
                return Fate::Deposed(since);
            }
            candidacy::Result::Open => {
                let unsettled = silence >= UNSETTLE_AFTER;
                if unsettled && !self.replication.unsettled {
                    self.unsettle(cx, since);
                }
                self.replication.unsettled = unsettled;
                self.renew_question(cx, silence);
            }
        }
        Fate::Stays
    }

    pub(super) fn unsettle(&self, cx: &mut Context, since: Time) {
        for (node, party) in self.parties() {
            cx.tell(node, self.id, party, ToReference::Unsettled { since });
        }
    }

    pub(super) fn seats_in_touch(&self, cx: &Context) -> Vec<Time> {
        self.ledger.seats.values().map(|seat| seat.in_touch(cx)).collect()
    }

    /// No other node can take over now, so the address can stay and nothing need attach again.
    fn go_on_alone(&mut self, cx: &mut Context) {
        cx.mark(Mark::HolderWon);
        for member in self.replication.standbys() {
            if cx.now.since(member.in_touch) >= BID_AFTER {
                cx.buddies.shun(cx.now, member.node);
            }
        }
        self.replication.dismiss(cx, self.id, Member::may_take_over);
    }

    /// For a new era, and to take back a bid that proved needless: while one is open, nobody can be
    /// demoted or swapped with, and the arbiter may be down for long.
    fn renew_question(&mut self, cx: &mut Context, silence: Duration) {
        let has_bid = self.replication.candidacy.has_asked(self.ledger.questions())
            || self.replication.standbys().any(|member| member.standing == Standing::Asked);
        let outdated = |era: Era| era.generation != cx.era.generation || era.number < cx.era.number;
        match *self.ledger.questions() {
            [old] if outdated(old.era) || (has_bid && silence < BEAT + HURRY) => {
                let new = Question { era: cx.era, subject: cx.mint.id() };
                self.apply(cx, Command::Questions(vec![old, new]));
                self.replication.renewed_at = self.replication.index();
            }
            [_, new] if self.replication.agreed() >= self.replication.renewed_at => {
                cx.mark(Mark::QuestionRenewed);
                self.apply(cx, Command::Questions(vec![new]));
            }
            _ => {}
        }
    }

    fn plan(&mut self, cx: &mut Context) -> Plan {
        if !self.must_be_shared(cx) {
            if self.replication.standbys().next().is_none() {
                cx.mark(Mark::Unshared);
                self.shared = false;
            }
            return Plan::default();
        }
        if self.replication.mirrors.iter().any(Member::is_dependable) {
            self.replication.dismiss(cx, self.id, |member| !member.may_take_over());
        }
        self.expire_offer(cx);
        placement::plan(cx, self.id, &self.ledger, &self.replication.mirrors)
    }

    /// A standby may be the only keeper of the name that the arbiter knows yet. And should this node
    /// fail before the writers have heard, one is to tell them that the pipe is broken, and not lost.
    fn needs_every_standby(&self, cx: &Context) -> bool {
        let in_use = |seat: &Seat| seat.epoch.keeper == Keeper::Owner;
        self.ledger.name().is_some_and(|name| cx.is_asking_about(name))
            || self.ledger.ending() == Some(Ending::Broken)
                && self.ledger.seats.values().any(in_use)
    }

    /// Returns whether any standby has yet to be told.
    fn demote_all_but(&mut self, keep: &[NodeId]) -> bool {
        let surplus = |member: &&mut Member| {
            member.standing == Standing::Standby && !member.demoting && !keep.contains(&member.node)
        };
        self.replication
            .mirrors
            .iter_mut()
            .filter(surplus)
            .map(|member| member.demoting = true)
            .count()
            > 0
    }

    /// The new holder goes on from where all the standbys are, so nothing may be in flight.
    fn may_swap(&self) -> bool {
        let replication = &self.replication;
        replication
            .standbys()
            .all(|member| member.is_dependable() && member.standing == Standing::Standby)
            && replication.agreed() == replication.index()
            && !replication.owes()
            && !replication.candidacy.has_asked(self.ledger.questions())
    }

    fn needs_mirror(&self, cx: &Context) -> bool {
        let local_unread = |seat: &Seat| {
            seat.node == cx.id && seat.writing().is_some_and(|writing| writing.unread > 0)
        };
        self.shared
            || self.replication.owes()
            || self.ledger.has_orphans()
            || (self.ledger.queued() > 0 && self.ledger.seats.values().any(local_unread))
    }

    fn mend_plain_mirror(&mut self, cx: &mut Context) {
        let needed = self.needs_mirror(cx);
        if !needed && self.replication.mirrors.is_empty() && self.replication.offer.is_none() {
            return;
        }
        while let Some(node) =
            self.replication.mirrors.iter().map(|m| m.node).find(|&node| cx.suspects(node))
        {
            cx.mark(Mark::MirrorReplaced);
            cx.buddies.shun(cx.now, node);
            self.replication.dismiss(cx, self.id, |member| member.node == node);
        }
        // A writer on this node will need the mirror again with its next write.
        let local_writer = |seat: &Seat| {
            seat.node == cx.id && seat.writing().is_some_and(|writing| !writing.closed)
        };
        if !needed && !self.ledger.seats.values().any(local_writer) {
            self.replication.offer = None;
            return self.replication.dismiss(cx, self.id, |_| true);
        }
        if !self.replication.mirrors.is_empty() {
            self.keep_one_mirror(cx);
        } else if needed {
            self.expire_offer(cx);
            self.recruit(cx, placement::buddy(cx, |_| true));
        }
    }

    /// One on a draining node stays until its successor has been seeded.
    fn keep_one_mirror(&mut self, cx: &mut Context) {
        let mirrors = &self.replication.mirrors;
        let staying = mirrors.iter().find(|member| !cx.roster.is_leaving(member.node));
        let interim = mirrors.first().filter(|_| staying.is_none_or(|member| !member.seeded));
        let [staying, interim] = [staying, interim].map(|it| it.map(|it| (it.node, it.ticket)));
        let surplus = |it: &Member| ![staying, interim].contains(&Some((it.node, it.ticket)));
        self.replication.dismiss(cx, self.id, surplus);
        if staying.is_some() {
            self.replication.offer = None;
        } else {
            self.expire_offer(cx);
            self.recruit(cx, placement::buddy(cx, |&node| !cx.roster.is_leaving(node)));
        }
    }

    /// An offer commits the holder to nothing, so a silent node is simply passed over.
    fn expire_offer(&mut self, cx: &mut Context) {
        let unanswered = |&mut (_, sent): &mut (NodeId, Time)| cx.now.since(sent) >= OFFER_PATIENCE;
        if let Some((node, _)) = self.replication.offer.take_if(unanswered) {
            cx.buddies.shun(cx.now, node);
        }
    }

    fn recruit(&mut self, cx: &mut Context, node: Option<NodeId>) {
        if let Some(node) = node.filter(|_| self.replication.offer.is_none()) {
            self.replication.offer = Some((node, cx.now));
            // Without signs of life, nothing would notice a cut heal and revive the link.
            cx.watch(node, false);
            cx.tick_by(cx.now + OFFER_PATIENCE);
            cx.effects.push(Effect::Placement(Placement::Recruits { inbox: self.id, node }));
            cx.send(node, Message::Offer { inbox: self.id, stamp: cx.now });
        }
    }
}
