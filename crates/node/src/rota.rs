//! A queue in which nothing waits twice, so that everything with work to do is served in turn.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashSet;

pub(crate) struct Rota<T> {
    order: VecDeque<T>,
    members: FxHashSet<T>,
}

impl<T> Default for Rota<T> {
    fn default() -> Self {
        Self { order: VecDeque::new(), members: FxHashSet::default() }
    }
}

impl<T: Copy + Eq + Hash> Rota<T> {
    pub fn push(&mut self, member: T) {
        if self.members.insert(member) {
            self.order.push_back(member);
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        let member = self.order.pop_front()?;
        self.members.remove(&member);
        Some(member)
    }

    pub fn contains(&self, member: T) -> bool {
        self.members.contains(&member)
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}
