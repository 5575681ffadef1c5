//! Whose turn it is at an inbox: the writers that were declined and the readers that were turned down.
//!
//! All of it is soft: a reference that attaches says again what it wants. But a writer keeps its place
//! through its own moves and the inbox's, or one that moved often would starve.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::id::ReferenceId;
use crate::limits::FEW_SEATS;
use crate::time::Time;
use crate::wire::Order;

/// References that wait, first come first served, and those that have been called and not yet come.
#[derive(Default)]
pub(super) struct Turns {
    waiting: VecDeque<(ReferenceId, u64)>,
    called: Vec<(ReferenceId, u64, Time)>,
    index: Option<Box<Index>>,
}

/// Once more than a few have waited, this spares the search for one that does not.
#[derive(Default)]
struct Index {
    /// How many places each has.
    places: BTreeMap<ReferenceId, u32>,
    /// How many places have been searched all the same.
    searched: Cell<u64>,
}

impl Index {
    fn add(&mut self, reference: ReferenceId) {
        *self.places.entry(reference).or_default() += 1;
    }

    fn subtract(&mut self, reference: ReferenceId) {
        if let Some(places @ 2..) = self.places.remove(&reference) {
            self.places.insert(reference, places - 1);
        }
    }
}

impl Turns {
    pub fn from_order(order: Order) -> Self {
        let mut turns = Self { waiting: order.into(), ..Self::default() };
        turns.index_if_many();
        turns
    }

    pub fn order(&self) -> Order {
        let called = self.called.iter().map(|&(reference, size, _)| (reference, size));
        called.chain(self.waiting.iter().copied()).collect()
    }

    pub fn prefetch_parts(&self) {
        driftline_locality::prefetch_front(&self.waiting);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.called.is_empty()
    }

    /// `size` is how much of the room, or of the queue, the reference would take.
    pub fn wait(&mut self, reference: ReferenceId, size: u64) {
        match self.place(reference) {
            Some(at) => self.waiting[at].1 = size,
            None => {
                self.waiting.push_back((reference, size));
                self.on_joined(reference);
            }
        }
    }

    /// For one that came when it was called, and could not be served after all.
    pub fn wait_first(&mut self, reference: ReferenceId, size: u64) {
        self.waiting.push_front((reference, size));
        self.on_joined(reference);
    }

    pub fn waiting(&self) -> impl Iterator<Item = ReferenceId> {
        self.waiting.iter().map(|&(waiter, _)| waiter)
    }

    pub fn has(&self, reference: ReferenceId) -> bool {
        self.size_if_called(reference).is_some() || self.place(reference).is_some()
    }

    pub fn next_size(&self) -> Option<u64> {
        self.waiting.front().map(|&(_, size)| size)
    }

    /// The sizes of all that have been called.
    pub fn promised(&self) -> u64 {
        self.called.iter().map(|&(_, size, _)| size).fold(0, u64::saturating_add)
    }

    pub fn call_next(&mut self, now: Time) -> Option<ReferenceId> {
        let (reference, size) = self.leave(0)?;
        self.called.push((reference, size, now));
        Some(reference)
    }

    /// Lets the first that is `wanted`, if any is, go before all others. Returns the size of whichever is first then.
    pub fn put_first(&mut self, wanted: impl Fn(ReferenceId) -> bool) -> Option<u64> {
        self.find(|waiter, _| wanted(waiter)).inspect(|&at| self.bring_forward(at));
        self.next_size()
    }

    /// The place of the first of those that wait and are `wanted`, by reference and size.
    pub fn find(&self, wanted: impl Fn(ReferenceId, u64) -> bool) -> Option<usize> {
        let at = self.waiting.iter().position(|&(waiter, size)| wanted(waiter, size));
        let searched = at.unwrap_or(self.waiting.len()) as u64;
        self.index.iter().for_each(|it| it.searched.update(|sum| sum + searched));
        at
    }

    pub fn bring_forward(&mut self, at: usize) {
        if at > 0 {
            self.waiting.remove(at).inspect(|&it| self.waiting.push_front(it));
        }
    }

    /// Lets all others go before `these`.
    pub fn put_last(&mut self, these: impl Fn(ReferenceId) -> bool) {
        self.waiting.make_contiguous().sort_by_key(|&(waiter, _)| these(waiter));
    }

    /// Removes the first of those that wait and are `wanted`.
    pub fn pick(&mut self, wanted: impl Fn(ReferenceId) -> bool) -> Option<ReferenceId> {
        let at = self.find(|waiter, _| wanted(waiter))?;
        self.leave(at).map(|(waiter, _)| waiter)
    }

    pub fn remove(&mut self, reference: ReferenceId) {
        while let Some(at) = self.place(reference) {
            self.leave(at);
        }
        self.has_come(reference);
    }

    /// Returns whether it had been called. One that comes uncalled keeps its place.
    pub fn has_come(&mut self, reference: ReferenceId) -> bool {
        let at = self.called.iter().position(|&(called, ..)| called == reference);
        at.map(|at| self.called.remove(at)).is_some()
    }

    /// Gives up on those that have not come in time, and returns them.
    pub fn expire(&mut self, now: Time, patience: Duration) -> Order {
        let late = self.called.extract_if(.., |&mut (_, _, called)| now.since(called) >= patience);
        late.map(|(reference, size, _)| (reference, size)).collect()
    }

    pub fn size_if_waiting(&self, reference: ReferenceId) -> Option<u64> {
        self.place(reference).map(|at| self.waiting[at].1)
    }

    pub fn size_if_called(&self, reference: ReferenceId) -> Option<u64> {
        self.called.iter().find(|it| it.0 == reference).map(|it| it.1)
    }

    pub fn first_called_at(&self) -> Option<Time> {
        self.called.first().map(|&(_, _, at)| at)
    }

    pub fn has_called(&self) -> bool {
        !self.called.is_empty()
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How many places have been searched since the last call. Any message may search those that were called.
    pub fn take_searched(&self) -> u64 {
        self.index.as_ref().map_or(0, |it| it.searched.take() + self.called.len() as u64)
    }

    fn place(&self, reference: ReferenceId) -> Option<usize> {
        if self.index.as_ref().is_some_and(|it| !it.places.contains_key(&reference)) {
            return None;
        }
        self.find(|waiter, _| waiter == reference)
    }

    fn leave(&mut self, at: usize) -> Option<(ReferenceId, u64)> {
        let (reference, size) = self.waiting.remove(at)?;
        self.index.iter_mut().for_each(|it| it.subtract(reference));
        Some((reference, size))
    }

    fn on_joined(&mut self, reference: ReferenceId) {
        match &mut self.index {
            Some(index) => index.add(reference),
            None => self.index_if_many(),
        }
    }

    fn index_if_many(&mut self) {
        if self.waiting.len() > FEW_SEATS {
            let index = self.index.insert(Box::default());
            self.waiting.iter().for_each(|it| index.add(it.0));
        }
    }
}
