//! A copy of an inbox on another node than its holder.

use std::time::Duration;

use super::candidacy::{self, Candidacy};
use super::ledger::{Aftermath, Ledger};
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::limits::{DEADLINE, SUSPECT_UNHEARD, ms};
use crate::marks::Mark;
use crate::time::Time;
use crate::wire::*;

/// Later than the holder bids; see there.
const BID_AFTER: Duration = ms(1_200);
/// A dismissed mirror stays this long, as the second copy until its successor is seeded.
const DISMISSAL: Duration = ms(2_000);
const IDLE_PERIOD: Duration = ms(30_000);

pub(super) struct Mirror {
    pub address: Address,
    pub ledger: Ledger,
    pub index: u64,
    /// Only a standby has one.
    pub candidacy: Option<Candidacy>,
    /// When the holder sent the latest feed.
    in_touch: Time,
    dismissed: Option<Time>,
    /// When it last asked whether it is still wanted.
    asked: Time,
    /// The swap that made this node a mirror, until the new holder has been heard.
    handover: Option<(Ticket, Handover)>,
}

pub(super) enum Fate {
    Stays,
    TakesOver,
    Goes,
}

impl Mirror {
    pub fn new(now: Time, address: Address, ledger: Ledger, index: u64, standby: bool) -> Self {
        let candidacy = standby.then(Candidacy::default);
        Self {
            address,
            ledger,
            index,
            candidacy,
            in_touch: now,
            dismissed: None,
            asked: now,
            handover: None,
        }
    }

    pub fn holder(&self) -> NodeId {
        self.address.node
    }

    pub fn in_touch(&self) -> Time {
        self.in_touch
    }

    pub fn is_standby(&self) -> bool {
        self.candidacy.is_some()
    }

    pub fn is_dismissed(&self) -> bool {
        self.dismissed.is_some()
    }

    pub fn hand_over(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        ticket: Ticket,
        handover: Handover,
    ) {
        self.handover = Some((ticket, handover));
        self.on_reset(cx, inbox);
    }

    /// Returns the stamp to acknowledge, if the seed is one to act on.
    pub fn on_seed(&mut self, cx: &Context, from: NodeId, seed: Seed) -> Option<Time> {
        if !self.accepts(from, seed.address) || seed.index < self.index {
            return None;
        }
        (self.address, self.index, self.ledger) = (seed.address, seed.index, seed.ledger);
        self.ledger.seats.values_mut().for_each(|seat| seat.shift(cx, from));
        Some(self.hear(cx, seed.stamp))
    }

    /// Returns the stamp to acknowledge, if the feed is one to act on.
    ///
    /// A standby that has bid goes on acknowledging until it hears that it won: the bid may be
    /// needless, and the arbiter down.
    pub fn on_feed(&mut self, cx: &Context, from: NodeId, feed: Feed) -> Option<Time> {
        if !self.accepts(from, feed.address) || feed.after != self.index {
            return None;
        }
        self.address = feed.address;
        for command in feed.commands {
            self.index = self.index.saturating_add(1);
            self.ledger.apply(cx.now, command, &mut Aftermath::default());
        }
        self.inherit_countdowns(cx, from, &feed.in_touch);
        if feed.demote && self.standing() == Standing::Standby {
            self.candidacy = None;
        }
        Some(self.hear(cx, feed.stamp))
    }

    pub fn inherit_countdowns(&mut self, cx: &Context, from: NodeId, in_touch: &[Time]) {
        for (seat, &time) in self.ledger.seats.values_mut().zip(in_touch) {
            seat.inherit(cx.local(from, time));
        }
    }

    /// The holder vouched for the references on its own node for as long as it could send, which
    /// across a one-way cut is longer than they could be reached.
    pub fn doubt_holders_seats(&mut self, cx: &Context) {
        let (holder, answered) = (self.holder(), cx.in_touch(self.holder()));
        for seat in self.ledger.seats.values_mut().filter(|seat| seat.node == holder) {
            let in_touch = seat.in_touch(cx);
            seat.inherit(in_touch.min(answered.max(in_touch - SUSPECT_UNHEARD)));
        }
    }

    pub fn standing(&self) -> Standing {
        match &self.candidacy {
            None => Standing::Plain,
            Some(candidacy) if candidacy.has_asked(self.ledger.questions()) => Standing::Asked,
            Some(_) => Standing::Standby,
        }
    }

    pub fn dismiss(&mut self, now: Time) {
        self.candidacy = None;
        self.dismissed.get_or_insert(now);
    }

    /// A plain mirror waits to be dismissed. Its holder may not have heard that it was demoted, and
    /// would need the arbiter to be rid of one that fell silent.
    pub fn on_reset(&mut self, cx: &mut Context, inbox: InboxId) {
        if let Some((ticket, handover)) = self.handover.clone() {
            cx.send(
                self.holder(),
                Message::ToMirror { inbox, ticket, body: ToMirror::Handover(handover) },
            );
        }
    }

    /// A holder that is deposed leaves its standbys alone, and one of them may just have been demoted.
    /// The holder's node would vouch for that one for ever.
    pub fn is_due_to_ask(&mut self, cx: &Context) -> bool {
        let period = if cx.duty.is_leaving() { DISMISSAL } else { IDLE_PERIOD };
        let due = !self.is_standby() && cx.now.since(self.in_touch.max(self.asked)) >= period;
        if due {
            self.asked = cx.now;
        }
        due
    }

    pub fn tick(&mut self, cx: &mut Context, inbox: InboxId) -> Fate {
        let holder = self.holder();
        self.in_touch = cx.waiting_since(holder, self.in_touch);
        let silence = cx.now.since(self.in_touch);
        let Some(candidacy) = &mut self.candidacy else {
            let forsaken = cx.now.since(self.in_touch.max(cx.in_touch(holder))) >= DEADLINE;
            let over = self.dismissed.is_some_and(|since| cx.now.since(since) >= DISMISSAL);
            return if forsaken || over { Fate::Goes } else { Fate::Stays };
        };
        // If every reader is with the holder, a quick win helps nobody, and across a cut it loses them all.
        // Nor do missing signs tell a crash from a cut; they may be missed before the holder's own bid.
        let urgent = cx.suspects(holder)
            && cx.peers.is_broken(holder)
            && self.ledger.readers().any(|seat| seat.node != holder);
        let overdue = candidacy::is_overdue(cx, self.in_touch, BID_AFTER, urgent);
        match candidacy.pursue(cx, inbox, self.ledger.questions(), overdue) {
            candidacy::Result::Won => Fate::TakesOver,
            candidacy::Result::Lost(_) => {
                cx.mark(Mark::StandbyLost);
                Fate::Goes
            }
            // Every reference has run out of time by now, so there is nobody to take over for.
            candidacy::Result::Open if silence >= 2 * DEADLINE => Fate::Goes,
            candidacy::Result::Open => Fate::Stays,
        }
    }

    fn accepts(&self, from: NodeId, address: Address) -> bool {
        !self.is_dismissed() && address.node == from && address.rank() >= self.address.rank()
    }

    fn hear(&mut self, cx: &Context, stamp: Time) -> Time {
        self.in_touch = self.in_touch.max(cx.local(self.holder(), stamp));
        self.handover = None;
        stamp
    }
}
