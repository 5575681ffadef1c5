//! A queue in which nothing waits twice, so that everything with work to do is served in turn.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Instant;

use rustc_hash::FxHashSet;

pub(crate) struct Rota<T> {
    order: VecDeque<(T, Instant)>,
    /// All but the first, so that a queue of one needs no table.
    members: FxHashSet<T>,
}

impl<T> Default for Rota<T> {
    fn default() -> Self {
        Self { order: VecDeque::new(), members: FxHashSet::default() }
    }
}

impl<T: Copy + Eq + Hash> Rota<T> {
    pub fn push(&mut self, member: T) {
        if self.order.front().is_none_or(|it| it.0 != member && self.members.insert(member)) {
            self.order.push_back((member, Instant::now()));
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        let (member, _) = self.order.pop_front()?;
        if let Some((next, _)) = self.order.front() {
            self.members.remove(next);
        }
        Some(member)
    }

    /// Since when the one whose turn it is has waited.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.order.front().map(|&(_, since)| since)
    }

    pub fn prefetch(&self) {
        crate::sys::prefetch_front(&self.order);
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}
