//! A table that forgets its oldest entry when it is full.
//!
//! It is for what a node may be asked after a cut. No time would do as a bound, since a cut can last for any.

use std::collections::{BTreeMap, VecDeque};

const ENTRIES_MAX: usize = 1 << 14;

pub struct Recent<K, V> {
    entries: BTreeMap<K, V>,
    order: VecDeque<K>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), order: VecDeque::new() }
    }
}

impl<K: Copy + Ord, V: Copy> Recent<K, V> {
    pub fn get(&self, key: K) -> Option<V> {
        self.entries.get(&key).copied()
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.entries.insert(key, value).is_none() {
            self.order.push_back(key);
        }
        if self.order.len() > ENTRIES_MAX {
            self.order.pop_front().inspect(|oldest| _ = self.entries.remove(oldest));
        }
    }
}
