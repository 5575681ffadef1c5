//! The connections to a listener that wait on the node that made them.
//!
//! This node alone grants them, each to the first claim, so each goes to exactly one sharer. One is
//! refused only when every desk that is not lost knows of no sharer, or of none that is not lost.

use std::collections::VecDeque;

use crate::budget::Account;
use crate::context::{Caller, Context, Event};
use crate::id::{InboxId, NodeId};
use crate::limits::DESKS;
use crate::marks::Mark;
use crate::stream::Listener;
use crate::time::Time;
use crate::timing::{
    CACHE_LIFE, FAST_TICK, LAST_TRY, OFFER_PATIENCE, OPENING_PATIENCE, REMEMBERED_PATIENCE, RETRY,
};
use crate::vec_map::VecMap;
use crate::wire::{Matching, Message, Report, Sharers, ToDesk};

/// Events here are ordered by the node's serial numbers, which seeks carry and reports quote.
pub(super) struct Backlog {
    listener: Listener,
    waiting: VecDeque<Waiting>,
    desks: Vec<DeskView>,
    turn: usize,
    /// When a live sharer was last heard of.
    hope: u64,
    /// When each node was last found lost, while a connection that is older waits.
    lost: VecMap<NodeId, u64>,
    /// When every desk was last asked.
    canvassed: Time,
    last_arrival: Time,
}

struct Waiting {
    caller: Caller,
    account: Account,
    /// When the call was made, on whichever node.
    started: Time,
    /// When it came into this backlog.
    since: Time,
    serial: u64,
    /// The listener was remembered, and may have lost its name since.
    doubtful: bool,
}

struct DeskView {
    node: NodeId,
    /// The last seek, and since when there has been no report, unless that seek has been answered.
    unanswered: Option<(u64, Time)>,
    word: Option<Word>,
    /// The last node on which it knew of a sharer.
    named: Option<NodeId>,
}

/// What a desk has kept saying. It was so all the time between `from` and `to`.
#[derive(Clone, Copy)]
struct Word {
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
            desks: Vec::new(),
            turn: cx.id.0 as usize % DESKS,
            hope: 0,
            lost: VecMap::default(),
            canvassed: Time::LONG_AGO,
            last_arrival: cx.now,
        };
        backlog.choose_desks(cx);
        backlog
    }

    pub fn choose_desks(&mut self, cx: &Context) {
        let mut known = std::mem::take(&mut self.desks);
        let mut nodes = cx.roster.top_and_draining(self.listener.id.0, DESKS);
        // Stations may not have heard of the new roster, or have heard of a fuller one.
        let former = cx.former_roster.iter().flat_map(|(it, _)| it.top(self.listener.id.0, DESKS));
        nodes.extend(former.filter(|&node| !cx.roster.contains(node)));
        for node in nodes {
            let at = known.iter().position(|desk| desk.node == node);
            let fresh = DeskView { node, unanswered: None, word: None, named: None };
            self.desks.push(at.map_or(fresh, |at| known.swap_remove(at)));
        }
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= self.listener.backlog.max(1) as usize
    }

    pub fn connect(
        &mut self,
        cx: &mut Context,
        (caller, account): (Caller, Account),
        started: Time,
        doubtful: bool,
    ) {
        self.waiting.push_back(Waiting {
            caller,
            account,
            started,
            since: cx.now,
            serial: cx.mint.serial(),
            doubtful,
        });
        self.last_arrival = cx.now;
        cx.tick_soon();
        // One desk at first, in turn, so that none becomes a hotspot.
        let count = self.desks.len();
        let mut turns = (1..=count).map(|step| (self.turn + step) % count);
        match turns.find(|&at| self.desks[at].may_be_staffed() && !cx.suspects(self.desks[at].node))
        {
            Some(at) => {
                self.turn = at;
                self.seek(cx, at, 1);
            }
            None => self.canvass(cx),
        }
    }

    pub fn withdraw(&mut self, caller: Caller) {
        self.waiting.retain(|waiting| waiting.caller != caller);
    }

    /// Whether the connection knows of no live sharer, and so may be about to be refused.
    pub fn is_in_doubt(&self, cx: &Context, caller: Caller) -> bool {
        let gives_hope = |desk: &DeskView| match desk.word.map(|word| word.sharers) {
            Some(Sharers::On(node)) => seems_alive(cx, node) && seems_alive(cx, desk.node),
            Some(Sharers::Nobody(_)) | None => false,
        };
        let is_hopeless =
            |waiting: &Waiting| self.hope < waiting.serial || !self.desks.iter().any(gives_hope);
        self.waiting.iter().any(|waiting| waiting.caller == caller && is_hopeless(waiting))
    }

    /// The desks that owe an answer, and so are not asked again.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.desks.iter().filter(|desk| desk.unanswered.is_some()).map(|desk| desk.node)
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Gives the oldest connection to the claimant that will read `writes`. Returns what this end
    /// reads and whose it is, and the event that opens this end.
    pub fn grant(
        &mut self,
        cx: &mut Context,
        writes: InboxId,
    ) -> Option<((InboxId, Account), Event)> {
        self.hope = cx.mint.serial();
        let Waiting { caller, account, .. } = self.waiting.pop_front()?;
        let reads = cx.mint.inbox(self.listener.framing.has_messages());
        let framing = self.listener.framing;
        Some((
            (reads, account),
            Event::Connected { caller, framing, reads, writes, connector: account },
        ))
    }

    pub fn on_report(&mut self, cx: &mut Context, from: NodeId, report: Report) {
        let Some(desk) = self.desks.iter_mut().find(|desk| desk.node == from) else { return };
        let Report { number, woke, sharers } = report;
        let now = cx.mint.serial();
        let word = desk.word.filter(|word| word.sharers == sharers);
        let word = word.unwrap_or(Word { sharers, from: now, to: 0 });
        desk.word = Some(Word { to: word.to.max(number), ..word });
        desk.unanswered =
            desk.unanswered.filter(|&(last, _)| last > number).map(|it| (it.0, cx.now));
        self.lost.remove(from);
        if let Sharers::On(node) = sharers {
            desk.named = Some(node);
            if seems_alive(cx, node) {
                self.hope = now;
            }
            cx.watch(node);
        }
        self.refuse_hopeless(cx);
        // A sharer may be idle at another desk. While older connections wait, the ticks keep asking.
        if !woke && self.waiting.front().is_some_and(|oldest| self.canvassed < oldest.since) {
            self.canvass(cx);
        }
    }

    pub fn on_reset(&mut self, node: NodeId) {
        self.desks.iter_mut().filter(|desk| desk.node == node).for_each(|it| it.unanswered = None);
    }

    pub fn on_lost(&mut self, cx: &mut Context, node: NodeId) {
        self.on_reset(node);
        self.lost.insert(node, cx.mint.serial());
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
        self.has_waiting() || cx.now.since(self.last_arrival) < CACHE_LIFE
    }

    /// Each desk's latest word alone proves nothing, because a sharer that moves changes desks. There
    /// must have been one instant, since the connection came, at which they all knew of none.
    fn refuse_hopeless(&mut self, cx: &mut Context) {
        while let Some(&Waiting { caller, started, serial, doubtful, .. }) = self.waiting.front()
            && let Some((from, to)) = self.denial(cx, serial)
        {
            let from = from.max(serial);
            if from > to {
                let is_behind = |desk: &DeskView| desk.word.is_some_and(|word| word.to < from);
                return self.seek_at(cx, 1, is_behind);
            }
            cx.mark(Mark::ConnectionRefused);
            // The sharer that gave it hope may have been a desk's stale word.
            let doubtful =
                doubtful && (self.hope < serial || cx.now.since(started) < OPENING_PATIENCE);
            cx.raise(Event::ConnectionRefused { caller, doubtful });
            self.waiting.pop_front();
        }
    }

    /// The latest `from` and the earliest `to` of the desks' words, if none gives hope to a
    /// connection that came at `serial`.
    fn denial(&self, cx: &Context, serial: u64) -> Option<(u64, u64)> {
        let is_lost = |node| self.lost.get(node).is_some_and(|&lost| lost > serial);
        let names_lost = |word: Word| matches!(word.sharers, Sharers::On(node) if is_lost(node));
        // A sharer's loss is to be reported on time, even if a desk has failed since.
        let is_due = self.desks.iter().any(|desk| desk.named.is_some_and(is_lost));
        // Nor may desks that die in turn each have their whole deadline. A sharer that was signed in
        // at the first has long had another.
        let has_waited =
            self.waiting.front().is_some_and(|it| cx.now.since(it.started) >= LAST_TRY)
                && self.lost.values().any(|&lost| lost > serial);
        let mut span = (0, u64::MAX);
        for desk in self.desks.iter().filter(|desk| !is_lost(desk.node)) {
            let is_late = desk.unanswered.is_some_and(|(_, at)| cx.now.since(at) >= OFFER_PATIENCE);
            let denies =
                |word: &Word| names_lost(*word) || matches!(word.sharers, Sharers::Nobody(_));
            let is_due = is_due || has_waited && cx.suspects(desk.node);
            if !(is_due && is_late && desk.word.as_ref().is_none_or(denies)) {
                let word = desk.word.filter(denies)?;
                span = (span.0.max(word.from), span.1.min(word.to));
            }
        }
        Some(span)
    }

    fn canvass(&mut self, cx: &mut Context) {
        self.canvassed = cx.now;
        // Asking every desk for all of them would wake each idle station many times over, just when
        // this node is behind. Twice a fair share leaves room for desks whose stations are busy.
        let staffed = self.desks.iter().filter(|desk| desk.may_be_staffed()).count();
        let share = (2 * self.waiting.len()).div_ceil(staffed.max(2));
        self.seek_at(cx, share as u32, |_| true);
    }

    /// A desk that is slow is not asked again, which would only add to its queue.
    fn seek_at(&mut self, cx: &mut Context, waiting: u32, chosen: impl Fn(&DeskView) -> bool) {
        for at in 0..self.desks.len() {
            if self.desks[at].unanswered.is_none() && chosen(&self.desks[at]) {
                self.seek(cx, at, waiting);
            }
        }
    }

    fn seek(&mut self, cx: &mut Context, at: usize, waiting: u32) {
        let (desk, number) = (&mut self.desks[at], cx.mint.serial());
        desk.unanswered = Some((number, desk.unanswered.map_or(cx.now, |(_, since)| since)));
        let body = Matching::Desk(ToDesk::Seek { waiting, number });
        cx.send(desk.node, Message::Listener { id: self.listener.id, body });
    }
}

impl DeskView {
    fn may_be_staffed(&self) -> bool {
        self.word.is_none_or(|word| matches!(word.sharers, Sharers::On(_)))
    }
}

/// The mesh has had no time to suspect a node that it was not watching, and watches none that it has lost.
fn seems_alive(cx: &Context, node: NodeId) -> bool {
    node == cx.id || cx.peers.is_watched(node) && !cx.suspects(node)
}
