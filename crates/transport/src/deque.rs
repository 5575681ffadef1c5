//! A queue that needs no allocation for its first item.
//!
//! Most channels have one packet in flight at most, and a reply stays in flight until the peer next sends.
//! By then any memory of its own would have left the caches.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

pub(crate) struct Deque<T> {
    /// `None` only if there is no other.
    first: Option<T>,
    rest: VecDeque<T>,
}

impl<T> Default for Deque<T> {
    fn default() -> Self {
        Self { first: None, rest: VecDeque::new() }
    }
}

impl<T> Deque<T> {
    pub fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.len()
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn front(&self) -> Option<&T> {
        self.first.as_ref()
    }

    pub fn back(&self) -> Option<&T> {
        self.rest.back().or(self.front())
    }

    pub fn get(&self, at: usize) -> Option<&T> {
        at.checked_sub(1).map_or(self.front(), |at| self.rest.get(at))
    }

    pub fn push_back(&mut self, item: T) {
        match self.first {
            None => self.first = Some(item),
            Some(_) => self.rest.push_back(item),
        }
    }

    pub fn insert_after(&mut self, at: usize, item: T) {
        assert!(at < self.len());
        self.rest.insert(at, item);
    }

    pub fn pop_front_if(&mut self, is_done: impl FnOnce(&mut T) -> bool) -> Option<T> {
        self.first.take_if(is_done).inspect(|_| self.first = self.rest.pop_front())
    }

    pub fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        if self.front().is_some_and(&is_before) {
            1 + self.rest.partition_point(is_before)
        } else {
            0
        }
    }
}

impl<T> Index<usize> for Deque<T> {
    type Output = T;

    fn index(&self, at: usize) -> &T {
        self.get(at).expect("the index is in bounds")
    }
}

impl<T> IndexMut<usize> for Deque<T> {
    fn index_mut(&mut self, at: usize) -> &mut T {
        let item = at.checked_sub(1).map_or(self.first.as_mut(), |at| self.rest.get_mut(at));
        item.expect("the index is in bounds")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_the_standard_queue_does() {
        let (mut ours, mut model) = (Deque::default(), VecDeque::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for item in 0..10_000 {
            match rng.u8(..5) {
                0 => {
                    ours.push_back(item);
                    model.push_back(item);
                }
                1 if !model.is_empty() => {
                    let at = rng.usize(..model.len());
                    ours.insert_after(at, model[at]);
                    model.insert(at + 1, model[at]);
                }
                _ => assert_eq!(ours.pop_front_if(|_| true), model.pop_front()),
            }
            assert!((0..ours.len()).map(|at| ours[at]).eq(model.iter().copied()));
            assert_eq!(ours.back(), model.back());
            let is_old = |it: &i32| *it < item - 3;
            assert_eq!(ours.partition_point(is_old), model.partition_point(is_old));
        }
    }
}
