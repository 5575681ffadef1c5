//! A queue in which nothing waits twice, so that everything with work to do is served in turn.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Instant;

use rustc_hash::FxHashSet;

pub(crate) struct ReadyQueue<T> {
    /// Most turns have one member or none. It is kept apart, so that they touch no other memory.
    first: Option<(T, Instant)>,
    rest: VecDeque<(T, Instant)>,
    /// The items in `rest`, for finding out whether one is waiting already.
    members: FxHashSet<T>,
}

impl<T> Default for ReadyQueue<T> {
    fn default() -> Self {
        Self { first: None, rest: VecDeque::new(), members: FxHashSet::default() }
    }
}

impl<T: Copy + Eq + Hash> ReadyQueue<T> {
    pub fn push(&mut self, member: T) {
        match self.first {
            None => self.first = Some((member, Instant::now())),
            Some((first, _)) if first != member && self.members.insert(member) => {
                self.rest.push_back((member, Instant::now()))
            }
            Some(_) => {}
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        let next = self.rest.pop_front().inspect(|(next, _)| _ = self.members.remove(next));
        std::mem::replace(&mut self.first, next).map(|(member, _)| member)
    }

    /// Since when the one whose turn it is has waited.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.first.map(|(_, since)| since)
    }

    pub fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.len()
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }
}
