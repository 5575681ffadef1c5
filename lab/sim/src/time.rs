//! True time, which no node knows, and the agenda of what happens when.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;

use fastrand::Rng;

/// Microseconds of true time: since the run began, or between two instants.
pub type Micros = u64;

pub const MS: Micros = 1_000;
pub const SECOND: Micros = 1_000 * MS;

/// Draws from `range` so that every order of magnitude in it is about as likely as any other.
pub(crate) fn spread(rng: &mut Rng, range: RangeInclusive<u64>) -> u64 {
    let (low, high) = range.into_inner();
    let magnitudes = (high / low.max(1)).max(1).ilog2();
    let top = high >> rng.u32(0..=magnitudes);
    rng.u64((top / 2).max(low).min(top)..=top)
}

/// Things to come, earliest first, and in order of planning when they fall together.
pub(crate) struct Agenda<T> {
    heap: BinaryHeap<Entry<T>>,
    planned: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { heap: BinaryHeap::new(), planned: 0 }
    }

    pub fn plan(&mut self, at: Micros, item: T) {
        self.planned += 1;
        self.heap.push(Entry { key: (at, self.planned), item });
    }

    pub fn next_at(&self) -> Option<Micros> {
        self.heap.peek().map(|entry| entry.key.0)
    }

    /// Takes the earliest item, unless that falls after `limit`.
    pub fn pop_until(&mut self, limit: Micros) -> Option<(Micros, T)> {
        self.next_at().filter(|&at| at <= limit)?;
        self.heap.pop().map(|entry| (entry.key.0, entry.item))
    }
}

struct Entry<T> {
    key: (Micros, u64),
    item: T,
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Entry<T> {}
