//! The connections to a listener that wait on the node that made them.
//!
//! This node alone grants them, each to the first claim, so each goes to exactly one sharer.

use std::collections::VecDeque;
use std::time::Duration;

use super::Listener;
use crate::call::CallError;
use crate::context::{Caller, Context, Event};
use crate::id::{InboxId, NodeId};
use crate::limits::{DEADLINE, DESKS, HURRY, RETRY, ms};
use crate::marks::Mark;
use crate::time::Time;
use crate::wire::{Matching, Message, Report, ToDesk};

/// Covers a sign-in that is still on its way.
const NOBODY_PATIENCE: Duration = ms(300);
/// A remembered listener that shows no sign of a sharer for this long has its name resolved afresh.
pub(crate) const REMEMBERED_PATIENCE: Duration = ms(700);
/// A sign-in this old is no such sign. Its desk may have missed the sharer's leaving.
const REMEMBERED_SILENCE: Duration = ms(1_800);
/// What it has learnt of the desks is kept this long for the next connection.
const IDLE_LIFE: Duration = ms(30_000);

pub(super) struct Backlog {
    listener: Listener,
    waiting: VecDeque<Waiting>,
    /// The listener's desks, and when each first and last said that nobody is signed in, unless it
    /// has since said otherwise.
    desks: Vec<(NodeId, Option<(Time, Time)>)>,
    turn: usize,
    /// The latest time at which a sharer is known to have been there, if busy.
    hope: Time,
    hope_renewed: Time,
    /// When every desk was last asked.
    canvassed: Time,
    last_arrival: Time,
}

#[derive(Clone, Copy)]
pub(crate) struct Waiting {
    pub caller: Caller,
    pub since: Time,
    /// The start of its countdown, which it may have brought from another node.
    pub hope: Time,
    /// The listener was remembered, and may have lost its name since.
    pub doubtful: bool,
}

impl Backlog {
    pub fn new(cx: &mut Context, listener: Listener) -> Self {
        let mut backlog = Self {
            listener,
            waiting: VecDeque::new(),
            desks: Vec::new(),
            turn: cx.id.0 as usize % DESKS,
            hope: Time::LONG_AGO,
            hope_renewed: Time::LONG_AGO,
            canvassed: Time::LONG_AGO,
            last_arrival: cx.now,
        };
        backlog.choose_desks(cx);
        backlog
    }

    pub fn choose_desks(&mut self, cx: &Context) {
        let desks = cx.roster.top_and_draining(self.listener.id.0, DESKS);
        self.desks = desks.into_iter().map(|node| (node, None)).collect();
    }

    pub fn connect(&mut self, cx: &mut Context, waiting: Waiting) -> Result<(), CallError> {
        if self.waiting.len() >= self.listener.backlog.max(1) as usize {
            return Err(CallError::BacklogFull);
        }
        self.waiting.push_back(waiting);
        self.last_arrival = cx.now;
        cx.hurry();
        // One desk at first, in turn, so that none becomes a hotspot.
        let count = self.desks.len();
        let mut turns = (1..=count).map(|step| (self.turn + step) % count);
        match turns.find(|&at| self.desks[at].1.is_none()) {
            Some(at) => {
                self.turn = at;
                self.seek(cx, self.desks[at].0, 1);
            }
            None => self.canvass(cx),
        }
        Ok(())
    }

    /// Returns the start of its countdown.
    pub fn withdraw(&mut self, caller: Caller) -> Option<Time> {
        let at = self.waiting.iter().position(|waiting| waiting.caller == caller)?;
        self.waiting.remove(at).map(|waiting| waiting.hope.max(self.hope))
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Gives the oldest connection to the claimant that will read `writes`. Returns what this end
    /// reads, and the event that opens this end.
    pub fn grant(&mut self, cx: &mut Context, writes: InboxId) -> Option<(InboxId, Event)> {
        (self.hope, self.hope_renewed) = (cx.now, cx.now);
        let caller = self.waiting.pop_front()?.caller;
        let reads = cx.mint.inbox();
        Some((reads, Event::Connected { caller, framing: self.listener.framing, reads, writes }))
    }

    pub fn on_report(&mut self, cx: &mut Context, from: NodeId, report: Report) {
        let Some((_, nobody)) = self.desks.iter_mut().find(|(node, _)| *node == from) else {
            return;
        };
        let first = nobody.map_or(cx.now, |(first, _)| first);
        *nobody = matches!(report, Report::Nobody).then_some((first, cx.now));
        match report {
            Report::Woke => return,
            Report::Busy { as_of } => {
                (self.hope, self.hope_renewed) = (self.hope.max(cx.local(from, as_of)), cx.now);
            }
            Report::Nobody => {}
        }
        // A sharer may be idle at another desk. While older connections wait, the ticks keep asking.
        if self.waiting.front().is_some_and(|oldest| self.canvassed < oldest.since) {
            self.canvass(cx);
        }
    }

    /// Returns false once it is not needed.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        let denied = self.denied();
        self.waiting.retain(|&Waiting { caller, since, hope, doubtful }| {
            let nobody =
                denied.is_some_and(|(from, to)| to.since(from.max(since)) >= NOBODY_PATIENCE);
            // What was heard before it came may be of a listener that has since lost its name.
            let seen = if self.hope_renewed >= since { self.hope } else { Time::LONG_AGO };
            let hope = hope.max(seen);
            let outdated = doubtful
                && cx.now.since(since) >= REMEMBERED_PATIENCE
                && cx.now.since(seen) >= REMEMBERED_SILENCE;
            let refused = nobody || outdated || cx.now.since(hope) >= DEADLINE;
            if refused {
                cx.mark(Mark::ConnectionRefused);
                cx.raise(Event::ConnectionRefused(caller, hope));
            }
            !refused
        });
        if let Some(&Waiting { since, .. }) = self.waiting.front() {
            cx.hurry();
            let pause = if self.canvassed < since { HURRY } else { RETRY };
            if cx.now.since(self.canvassed.max(since)) >= pause {
                self.canvass(cx);
            }
        }
        self.has_waiting() || cx.now.since(self.last_arrival) < IDLE_LIFE
    }

    /// The time through which every desk has said that nobody is there. Each one's latest word alone
    /// proves nothing, because a sharer that moves changes desks.
    fn denied(&self) -> Option<(Time, Time)> {
        let denials = self.desks.iter().map(|&(_, nobody)| nobody);
        denials.reduce(|all, one| all.zip(one).map(|(a, b)| (a.0.max(b.0), a.1.min(b.1))))?
    }

    fn canvass(&mut self, cx: &mut Context) {
        self.canvassed = cx.now;
        // Asking every desk for all of them would wake each idle station many times over, just when
        // this node is behind. Twice a fair share leaves room for desks whose stations are busy.
        let staffed = self.desks.iter().filter(|(_, nobody)| nobody.is_none()).count();
        let share = (2 * self.waiting.len()).div_ceil(staffed.max(2));
        for &(desk, _) in &self.desks {
            self.seek(cx, desk, share as u32);
        }
    }

    fn seek(&self, cx: &mut Context, desk: NodeId, waiting: u32) {
        let body = Matching::Desk(ToDesk::Seek { waiting, stamp: cx.now });
        cx.send(desk, Message::Listener { id: self.listener.id, body });
    }
}
