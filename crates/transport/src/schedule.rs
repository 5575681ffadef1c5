//! Peers in the order of a time: that of their timers, or of their turns to send.

use std::collections::BTreeSet;
use std::time::Duration;

use driftline_mesh::{NodeId, Time};

use crate::driver::Priority;

/// One turn in this many goes to whoever has waited longest. Strict priorities would starve bulk for as
/// long as an overload lasts.
const TURNS_FOR_OLDEST: u8 = 4;

#[derive(Default)]
pub(crate) struct Schedule {
    /// It is mostly the only one, and to look at the tree would miss the cache.
    first: Option<(Time, NodeId)>,
    rest: BTreeSet<(Time, NodeId)>,
}

impl Schedule {
    /// Moves the peer from one time to another. `None` is outside the schedule.
    pub fn shift(&mut self, peer: NodeId, from: Option<Time>, to: Option<Time>) {
        if from != to {
            from.into_iter().for_each(|time| self.remove((time, peer)));
            to.into_iter().for_each(|time| self.insert((time, peer)));
        }
    }

    pub fn first(&self) -> Option<(Time, NodeId)> {
        self.first
    }

    fn insert(&mut self, entry: (Time, NodeId)) {
        self.rest.extend(self.first.map(|first| first.max(entry)));
        self.first = Some(self.first.map_or(entry, |first| first.min(entry)));
    }

    fn remove(&mut self, entry: (Time, NodeId)) {
        if self.first != Some(entry) {
            self.rest.remove(&entry);
        } else {
            // A tree that has been emptied keeps its root, at which `pop_first` would look.
            self.first = if self.rest.is_empty() { None } else { self.rest.pop_first() };
        }
    }

    fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.first.iter().chain(&self.rest).map(|&(_, peer)| peer)
    }
}

/// Why a peer wants to send, most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// All that follows waits behind a repeat, and until it is answered the budget knows of no loss.
    Repeat,
    First(Priority),
}

/// The peers that wait for one part of the budget.
#[derive(Default)]
pub(crate) struct Line {
    /// For each urgency, since when they have waited.
    queues: [Schedule; 5],
    len: usize,
    turns: u8,
}

impl Line {
    /// Moves the peer from one place to another. `None` is outside the line.
    pub fn shift(
        &mut self,
        peer: NodeId,
        from: Option<(Urgency, Time)>,
        to: Option<(Urgency, Time)>,
    ) {
        if from != to {
            from.into_iter().for_each(|(it, since)| self.queue(it).shift(peer, Some(since), None));
            to.into_iter().for_each(|(it, since)| self.queue(it).shift(peer, None, Some(since)));
            self.len = self.len + usize::from(to.is_some()) - usize::from(from.is_some());
        }
    }

    /// In the order in which they are offered the next turn.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        let oldest = self.oldest().filter(|_| self.turns == TURNS_FOR_OLDEST - 1).map(|it| it.1);
        oldest.into_iter().chain(self.queues.iter().flat_map(Schedule::peers))
    }

    pub fn longest_wait(&self, now: Time) -> Duration {
        self.oldest().map_or(Duration::ZERO, |(since, _)| now.since(since))
    }

    fn oldest(&self) -> Option<(Time, NodeId)> {
        self.queues.iter().filter_map(Schedule::first).min()
    }

    pub fn on_turn(&mut self) {
        self.turns = (self.turns + 1) % TURNS_FOR_OLDEST;
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn queue(&mut self, urgency: Urgency) -> &mut Schedule {
        match urgency {
            Urgency::Repeat => &mut self.queues[0],
            Urgency::First(priority) => &mut self.queues[1 + priority as usize],
        }
    }
}
