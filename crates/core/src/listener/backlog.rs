//! The connections to a listener that wait on the node that made them.
//!
//! This node alone offers them, each to one claim at a time, so each goes to exactly one sharer. One is
//! refused only when every matchmaker that is not lost knows of no sharer, or of none that is not lost.

use std::collections::VecDeque;

use crate::budget::Account;
use crate::call::{CallError, Direction};
use crate::context::{Caller, Context, Event};
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::limits::MATCHMAKERS;
use crate::marks::Mark;
use crate::stream::Listener;
use crate::time::Time;
use crate::timing::{
    CACHE_LIFE, FAST_TICK, OFFER_PATIENCE, OPENING_PATIENCE, REMEMBERED_PATIENCE, RETRY,
};
use crate::vec_map::VecMap;
use crate::wire::{Matching, Message, Report, Sharers, ToAcceptor, ToMatchmaker};

/// Events here are ordered by the node's serial numbers, which seeks carry and reports quote.
pub(super) struct Backlog {
    listener: Listener,
    waiting: VecDeque<Waiting>,
    /// By claim. Each waits for the claimant's verdict, or for that node's loss.
    offers: VecMap<InboxId, Offer>,
    matchmakers: Vec<MatchmakerView>,
    turn: usize,
    /// When a live sharer was last heard of.
    hope: u64,
    /// When each node was last found lost, while a connection that is older waits.
    lost: VecMap<NodeId, u64>,
    /// When every matchmaker was last asked.
    canvassed: Time,
    last_arrival: Time,
}

struct Waiting {
    caller: Caller,
    account: Account,
    since: Time,
    serial: u64,
    /// The listener was remembered, and may have lost its name since.
    doubtful: bool,
}

#[derive(Clone, Copy)]
struct Offer {
    caller: Caller,
    account: Account,
    reads: InboxId,
}

struct MatchmakerView {
    node: NodeId,
    /// The last seek, and since when there has been no report, unless that seek has been answered.
    unanswered: Option<(u64, Time)>,
    word: Option<Reports>,
    /// The last node on which it knew of a sharer.
    named: Option<NodeId>,
}

/// What a matchmaker has kept saying. It was so all the time between `from` and `to`.
#[derive(Clone, Copy)]
struct Reports {
    sharers: Sharers,
    /// When the first such report came.
    from: u64,
    /// When the seek was sent that the latest answers.
    to: u64,
}

impl Backlog {
    pub fn new(cx: &mut Context, listener: Listener) -> Self {
        let mut backlog = Self {
            listener,
            waiting: VecDeque::new(),
            offers: VecMap::default(),
            matchmakers: Vec::new(),
            turn: cx.id.0 as usize % MATCHMAKERS,
            hope: 0,
            lost: VecMap::default(),
            canvassed: Time::LONG_AGO,
            last_arrival: cx.now,
        };
        backlog.choose_matchmakers(cx);
        backlog
    }

    pub fn choose_matchmakers(&mut self, cx: &Context) {
        let mut known = std::mem::take(&mut self.matchmakers);
        for node in cx.roster.top_and_draining(self.listener.id.0, MATCHMAKERS) {
            let at = known.iter().position(|matchmaker| matchmaker.node == node);
            let fresh = MatchmakerView { node, unanswered: None, word: None, named: None };
            self.matchmakers.push(at.map_or(fresh, |at| known.swap_remove(at)));
        }
    }

    pub fn connect(
        &mut self,
        cx: &mut Context,
        (caller, account): (Caller, Account),
        doubtful: bool,
    ) -> Result<(), CallError> {
        if self.waiting.len() >= self.listener.backlog.max(1) as usize {
            return Err(CallError::BacklogFull);
        }
        self.waiting.push_back(Waiting {
            caller,
            account,
            since: cx.now,
            serial: cx.ids.serial(),
            doubtful,
        });
        self.last_arrival = cx.now;
        cx.tick_soon();
        // One matchmaker at first, in turn, so that none becomes a hotspot.
        let count = self.matchmakers.len();
        let mut turns = (1..=count).map(|step| (self.turn + step) % count);
        match turns.find(|&at| {
            self.matchmakers[at].may_be_staffed() && !cx.suspects(self.matchmakers[at].node)
        }) {
            Some(at) => {
                self.turn = at;
                self.seek(cx, at, 1);
            }
            None => self.canvass(cx),
        }
        Ok(())
    }

    /// Returns false if it has been offered to a sharer, which must answer first.
    pub fn withdraw(&mut self, caller: Caller) -> bool {
        self.waiting.retain(|waiting| waiting.caller != caller);
        self.offers.values().all(|offer| offer.caller != caller)
    }

    /// Whether it could start over on another node. One that has yet to hear of a live sharer must
    /// stay, or a caller that kept moving would never be refused.
    pub fn may_leave(&self, caller: Caller) -> bool {
        self.waiting.iter().any(|waiting| waiting.caller == caller && self.hope > waiting.serial)
    }

    pub fn claimants(&self) -> impl Iterator<Item = NodeId> {
        self.offers.iter().map(|(claim, _)| claim.0.birth)
    }

    /// Whether an offer may yet become a socket with this reference in it.
    pub fn may_open(&self, reference: ReferenceId) -> bool {
        self.offers.iter().any(|(claim, _)| claim.first_reference(Direction::Write) == reference)
    }

    /// Offers the oldest connection to the claimant, which would read `claim`.
    pub fn on_claim(&mut self, cx: &mut Context, claim: InboxId) {
        self.hope = cx.ids.serial();
        if self.offers.get(claim).is_some() {
            return; // A reset has had both sides repeat themselves.
        }
        if let Some(Waiting { caller, account, .. }) = self.waiting.pop_front() {
            self.offers.insert(claim, Offer { caller, account, reads: cx.ids.inbox() });
        }
        self.answer(cx, claim);
    }

    pub fn on_verdict(&mut self, cx: &mut Context, writes: InboxId, accepted: bool) {
        let Some(Offer { caller, account, reads }) = self.offers.remove(writes) else { return };
        let framing = self.listener.framing;
        cx.raise(match accepted {
            true => Event::Connected { caller, framing, reads, writes, connector: account },
            false => Event::Unclaimed(caller),
        });
    }

    pub fn on_report(&mut self, cx: &mut Context, from: NodeId, report: Report) {
        let Some(matchmaker) =
            self.matchmakers.iter_mut().find(|matchmaker| matchmaker.node == from)
        else {
            return;
        };
        let Report { number, woke, sharers } = report;
        let now = cx.ids.serial();
        let word = matchmaker.word.filter(|word| word.sharers == sharers);
        let word = word.unwrap_or(Reports { sharers, from: now, to: 0 });
        matchmaker.word = Some(Reports { to: word.to.max(number), ..word });
        matchmaker.unanswered =
            matchmaker.unanswered.filter(|&(last, _)| last > number).map(|it| (it.0, cx.now));
        self.lost.remove(from);
        if let Sharers::On(node) = sharers {
            matchmaker.named = Some(node);
            // The mesh has had no time to suspect a node that it was not watching.
            if node == cx.id || cx.peers.is_watched(node) && !cx.suspects(node) {
                self.hope = now;
            }
            cx.watch(node);
        }
        self.refuse_hopeless(cx);
        // A sharer may be idle at another matchmaker. While older connections wait, the ticks keep asking.
        if !woke && self.waiting.front().is_some_and(|oldest| self.canvassed < oldest.since) {
            self.canvass(cx);
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        self.matchmakers
            .iter_mut()
            .filter(|matchmaker| matchmaker.node == node)
            .for_each(|it| it.unanswered = None);
        let offered = self.offers.iter().filter(|(claim, _)| claim.0.birth == node);
        offered.for_each(|(claim, _)| self.answer(cx, claim));
    }

    pub fn on_lost(&mut self, cx: &mut Context, node: NodeId) {
        // A connection that was offered there may have been accepted, so no other sharer can have it.
        for claim in self.offers.keys().into_iter().filter(|claim| claim.0.birth == node) {
            let offer = self.offers.remove(claim);
            cx.events.extend(offer.map(|it| Event::Done(it.caller, Err(CallError::Lost))));
        }
        self.on_reset(cx, node);
        self.lost.insert(node, cx.ids.serial());
        self.refuse_hopeless(cx);
    }

    /// Returns false once it is not needed.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        let hope = self.hope;
        self.waiting.retain(|&Waiting { caller, since, serial, doubtful, .. }| {
            let outdated = doubtful && hope < serial && cx.now.since(since) >= REMEMBERED_PATIENCE;
            cx.events.extend(outdated.then_some(Event::ConnectionRefused { caller, doubtful }));
            !outdated
        });
        self.refuse_hopeless(cx);
        let oldest = self.waiting.front().map_or(u64::MAX, |waiting| waiting.serial);
        self.lost.retain(|&lost| lost > oldest);
        if let Some(&Waiting { since, .. }) = self.waiting.front() {
            cx.tick_soon();
            let pause = if self.canvassed < since { FAST_TICK } else { RETRY };
            if cx.now.since(self.canvassed.max(since)) >= pause {
                self.canvass(cx);
            }
        }
        !(self.waiting.is_empty() && self.offers.is_empty())
            || cx.now.since(self.last_arrival) < CACHE_LIFE
    }

    fn answer(&self, cx: &mut Context, claim: InboxId) {
        let offer = self.offers.get(claim).map(|offer| (offer.reads, offer.account));
        let body =
            Matching::Acceptor(ToAcceptor::Answer { claim, offer, more: !self.waiting.is_empty() });
        cx.send(claim.0.birth, Message::Listener { id: self.listener.id, body });
    }

    /// Each matchmaker's latest word alone proves nothing, because a sharer that moves changes matchmakers. There
    /// must have been one instant, since the connection came, at which they all knew of none.
    fn refuse_hopeless(&mut self, cx: &mut Context) {
        while let Some(&Waiting { caller, since, serial, doubtful, .. }) = self.waiting.front()
            && let Some((from, to)) = self.denial(cx, since, serial)
        {
            let from = from.max(serial);
            if from > to {
                let is_behind = |matchmaker: &MatchmakerView| {
                    matchmaker.word.is_some_and(|word| word.to < from)
                };
                return self.seek_at(cx, 1, is_behind);
            }
            cx.mark(Mark::ConnectionRefused);
            // The sharer that gave it hope may have been a matchmaker's stale word.
            let doubtful =
                doubtful && (self.hope < serial || cx.now.since(since) < OPENING_PATIENCE);
            cx.raise(Event::ConnectionRefused { caller, doubtful });
            self.waiting.pop_front();
        }
    }

    /// The latest `from` and the earliest `to` of the matchmakers' words, if none gives hope to a
    /// connection that came at `since` and `serial`.
    fn denial(&self, cx: &Context, since: Time, serial: u64) -> Option<(u64, u64)> {
        let is_lost = |node| self.lost.get(node).is_some_and(|&lost| lost > serial);
        let names_lost = |word: Reports| matches!(word.sharers, Sharers::On(node) if is_lost(node));
        // A sharer's loss is to be reported on time, even if a matchmaker has failed since.
        let is_due =
            self.matchmakers.iter().any(|matchmaker| matchmaker.named.is_some_and(is_lost));
        // Matchmakers that fail one after another must not each put the refusal off. But one that has long been
        // dead is lost again in a moment, and a short cut of the others must refuse nothing.
        let has_waited = cx.now.since(since) >= OPENING_PATIENCE
            && self.lost.values().any(|&lost| lost > serial);
        let mut span = (0, u64::MAX);
        for matchmaker in self.matchmakers.iter().filter(|matchmaker| !is_lost(matchmaker.node)) {
            let is_late =
                matchmaker.unanswered.is_some_and(|(_, at)| cx.now.since(at) >= OFFER_PATIENCE);
            let denies =
                |word: &Reports| names_lost(*word) || matches!(word.sharers, Sharers::Nobody(_));
            let is_passed_over = is_due && is_late || has_waited && cx.suspects(matchmaker.node);
            if !(is_passed_over && matchmaker.word.as_ref().is_none_or(denies)) {
                let word = matchmaker.word.filter(denies)?;
                span = (span.0.max(word.from), span.1.min(word.to));
            }
        }
        Some(span)
    }

    fn canvass(&mut self, cx: &mut Context) {
        self.canvassed = cx.now;
        // Asking every matchmaker for all of them would wake each idle acceptor many times over, just when
        // this node is behind. Twice a fair share leaves room for matchmakers whose acceptors are busy.
        let staffed =
            self.matchmakers.iter().filter(|matchmaker| matchmaker.may_be_staffed()).count();
        let share = (2 * self.waiting.len()).div_ceil(staffed.max(2));
        self.seek_at(cx, share as u32, |_| true);
    }

    /// A matchmaker that is slow is not asked again, which would only add to its queue.
    fn seek_at(
        &mut self,
        cx: &mut Context,
        waiting: u32,
        chosen: impl Fn(&MatchmakerView) -> bool,
    ) {
        for at in 0..self.matchmakers.len() {
            if self.matchmakers[at].unanswered.is_none() && chosen(&self.matchmakers[at]) {
                self.seek(cx, at, waiting);
            }
        }
    }

    fn seek(&mut self, cx: &mut Context, at: usize, waiting: u32) {
        let (matchmaker, number) = (&mut self.matchmakers[at], cx.ids.serial());
        matchmaker.unanswered =
            Some((number, matchmaker.unanswered.map_or(cx.now, |(_, since)| since)));
        let body = Matching::Matchmaker(ToMatchmaker::Seek { waiting, number });
        cx.send(matchmaker.node, Message::Listener { id: self.listener.id, body });
    }
}

impl MatchmakerView {
    fn may_be_staffed(&self) -> bool {
        self.word.is_none_or(|word| matches!(word.sharers, Sharers::On(_)))
    }
}
