//! What a node remembers of where inboxes and readers went, for those who may ask after a cut.
//!
//! A cut can last for any time, and a node that knows nothing says "gone", which is final. So neither age
//! nor number ends a trail. Past `Limits::trails` the oldest are *reviewed*: a question follows each to its
//! end, and the trail is forgotten only if the answer is that nobody can need it.

use std::collections::BTreeMap;
use std::mem::take;

/// So many may be reviewed in a sweep however few are new. Those that lead to dead nodes are never answered.
const REVIEWS_MIN: usize = 256;
/// Keeps a sweep short, and its frames small.
const REVIEWS_MAX: usize = 1 << 14;

pub(crate) struct Trails<K, V> {
    /// With each one's place in `queue`.
    entries: BTreeMap<K, (V, u64)>,
    queue: BTreeMap<u64, K>,
    last_place: u64,
    /// How many have been left since the last review.
    fresh: usize,
}

impl<K, V> Default for Trails<K, V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), queue: BTreeMap::new(), last_place: 0, fresh: 0 }
    }
}

impl<K: Copy + Ord, V: Copy> Trails<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: K) -> Option<V> {
        self.entries.get(&key).map(|&(value, _)| value)
    }

    pub fn values(&self) -> impl Iterator<Item = V> {
        self.entries.values().map(|&(value, _)| value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.fresh += 1;
        self.enqueue(key, value);
    }

    /// Returns some of those that are beyond the latest `kept`, each with the place that `forget` takes.
    pub fn review(&mut self, kept: usize) -> Vec<(u64, K, V)> {
        let pace = (2 * take(&mut self.fresh)).clamp(REVIEWS_MIN, REVIEWS_MAX);
        let due = self.queue.values().take(self.len().saturating_sub(kept).min(pace));
        let due = Vec::from_iter(due.map(|key| (*key, self.entries[key].0)));
        due.into_iter().map(|(key, value)| (self.enqueue(key, value), key, value)).collect()
    }

    /// A trail that has changed since its review has another place, and so stays.
    pub fn forget(&mut self, place: u64) {
        self.queue.remove(&place).inspect(|key| _ = self.entries.remove(key));
    }

    fn enqueue(&mut self, key: K, value: V) -> u64 {
        self.last_place += 1;
        if let Some((_, earlier)) = self.entries.insert(key, (value, self.last_place)) {
            self.queue.remove(&earlier);
        }
        self.queue.insert(self.last_place, key);
        self.last_place
    }
}
