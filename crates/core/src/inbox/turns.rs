//! Whose turn it is at an inbox: the writers that were declined and the readers that were turned down.
//!
//! All of it is soft: a reference that attaches says again what it wants. But a writer keeps its place
//! through its own moves and the inbox's, or one that moved often would starve.

use std::collections::VecDeque;
use std::time::Duration;

use crate::id::ReferenceId;
use crate::time::Time;
use crate::wire::Order;

/// References that wait, first come first served, and those that have been called and not yet come.
#[derive(Default)]
pub(super) struct Turns {
    waiting: VecDeque<(ReferenceId, u64)>,
    called: Vec<(ReferenceId, u64, Time)>,
}

impl Turns {
    pub fn from_order(order: Order) -> Self {
        Self { waiting: order.into(), called: Vec::new() }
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
        match self.waiting.iter_mut().find(|(waiter, _)| *waiter == reference) {
            Some(place) => place.1 = size,
            None => self.waiting.push_back((reference, size)),
        }
    }

    /// For one that came when it was called, and could not be served after all.
    pub fn wait_first(&mut self, reference: ReferenceId, size: u64) {
        self.waiting.push_front((reference, size));
    }

    pub fn waiting(&self) -> impl Iterator<Item = ReferenceId> {
        self.waiting.iter().map(|&(waiter, _)| waiter)
    }

    pub fn has(&self, reference: ReferenceId) -> bool {
        self.called.iter().map(|it| it.0).chain(self.waiting()).any(|it| it == reference)
    }

    pub fn next_size(&self) -> Option<u64> {
        self.waiting.front().map(|&(_, size)| size)
    }

    /// The sizes of all that have been called.
    pub fn promised(&self) -> u64 {
        self.called.iter().map(|&(_, size, _)| size).fold(0, u64::saturating_add)
    }

    pub fn call_next(&mut self, now: Time) -> Option<ReferenceId> {
        let (reference, size) = self.waiting.pop_front()?;
        self.called.push((reference, size, now));
        Some(reference)
    }

    /// Lets the first that is `wanted`, if any is, go before all others. Returns the size of whichever is first then.
    pub fn put_first(&mut self, wanted: impl Fn(ReferenceId) -> bool) -> Option<u64> {
        if let Some(at @ 1..) = self.waiting.iter().position(|&(waiter, _)| wanted(waiter)) {
            self.waiting.make_contiguous()[..=at].rotate_right(1);
        }
        self.next_size()
    }

    /// Lets all others go before `these`.
    pub fn put_last(&mut self, these: impl Fn(ReferenceId) -> bool) {
        self.waiting.make_contiguous().sort_by_key(|&(waiter, _)| these(waiter));
    }

    /// Removes the first of those that wait and are `wanted`.
    pub fn pick(&mut self, wanted: impl Fn(ReferenceId) -> bool) -> Option<ReferenceId> {
        let at = self.waiting.iter().position(|&(waiter, _)| wanted(waiter))?;
        self.waiting.remove(at).map(|(waiter, _)| waiter)
    }

    pub fn remove(&mut self, reference: ReferenceId) {
        self.waiting.retain(|&(waiter, _)| waiter != reference);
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
        self.waiting.iter().find(|it| it.0 == reference).map(|it| it.1)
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
}
