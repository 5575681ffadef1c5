//! The connections to a listener that wait on the node that made them.
//!
//! This node alone grants them, each to the first claim, so each goes to exactly one sharer.

use std::collections::VecDeque;
use std::time::Duration;

use super::Listener;
use crate::call::CallError;
use crate::context::{Caller, Context, Event};
use crate::id::{InboxId, NodeId};
use crate::limits::{DEADLINE, RETRY, ms};
use crate::marks::Mark;
use crate::time::Time;
use crate::wire::{Matching, Message, Report, ToHome};

/// Covers a sign-in that is still on its way.
const NOBODY_PATIENCE: Duration = ms(300);
/// A remembered listener that shows no sign of a sharer for this long has its name resolved afresh.
pub(crate) const REMEMBERED_PATIENCE: Duration = ms(700);
/// A sign-in this old is no such sign. The home may have missed the sharer's leaving.
const REMEMBERED_SILENCE: Duration = ms(1_800);
/// What it has learnt of the sharers is kept this long for the next connection.
const IDLE_LIFE: Duration = ms(30_000);

pub(super) struct Backlog {
    listener: Listener,
    waiting: VecDeque<Waiting>,
    home: NodeId,
    /// When it first and last said that nobody is signed in, unless it has since said otherwise.
    nobody: Option<(Time, Time)>,
    /// The latest time at which a sharer is known to have been there, if busy.
    hope: Time,
    hope_renewed: Time,
    /// When the home was last reminded.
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
        Self {
            home: listener.home(cx),
            nobody: None,
            listener,
            waiting: VecDeque::new(),
            hope: Time::LONG_AGO,
            hope_renewed: Time::LONG_AGO,
            canvassed: Time::LONG_AGO,
            last_arrival: cx.now,
        }
    }

    pub fn choose_home(&mut self, cx: &Context) {
        (self.home, self.nobody) = (self.listener.home(cx), None);
    }

    pub fn connect(&mut self, cx: &mut Context, waiting: Waiting) -> Result<(), CallError> {
        if self.waiting.len() >= self.listener.backlog.max(1) as usize {
            return Err(CallError::BacklogFull);
        }
        self.waiting.push_back(waiting);
        self.last_arrival = cx.now;
        cx.hurry();
        self.seek(cx, None);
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
        self.nobody = None;
        let caller = self.waiting.pop_front()?.caller;
        let reads = cx.mint.inbox();
        Some((reads, Event::Connected { caller, framing: self.listener.framing, reads, writes }))
    }

    pub fn on_report(&mut self, cx: &mut Context, from: NodeId, report: Report) {
        if from != self.home {
            return;
        }
        let first = self.nobody.map_or(cx.now, |(first, _)| first);
        self.nobody = matches!(report, Report::Nobody).then_some((first, cx.now));
        if let Report::Busy { as_of } = report {
            (self.hope, self.hope_renewed) = (self.hope.max(cx.local(from, as_of)), cx.now);
        }
    }

    /// Returns false once it is not needed.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        let denied = self.nobody;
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
            if cx.now.since(self.canvassed.max(since)) >= RETRY {
                self.canvassed = cx.now;
                self.seek(cx, Some(self.waiting.len() as u32));
            }
        }
        self.has_waiting() || cx.now.since(self.last_arrival) < IDLE_LIFE
    }

    fn seek(&self, cx: &mut Context, waiting: Option<u32>) {
        let body = Matching::Home(ToHome::Seek { waiting, stamp: cx.now });
        cx.send(self.home, Message::Listener { id: self.listener.id, body });
    }
}
