//! A table by identifier, in which a lookup reads one place in memory.
//!
//! A node that shares its core finds every cache cold, so a lookup costs as much as it has dependent reads.
//! `IndexMap` has three, the standard map two, and a tree more. This table probes linearly among the entries
//! themselves. Its order follows from its history alone, on any machine, so seeds replay.

use std::hash::{BuildHasher, Hash};
use std::mem::replace;
use std::ops::{Index, IndexMut};

use rustc_hash::FxBuildHasher;

use crate::prefetch;

const SLOTS_MIN: usize = 8;

pub struct Table<K, V> {
    /// A power of two of them, or none. No free slot lies between an entry and its `home`.
    slots: Vec<Option<(K, V)>>,
    len: usize,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { slots: Vec::new(), len: 0 }
    }
}

impl<K: Copy + Eq + Hash, V> Table<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Begins to load the place at which a lookup of the key starts.
    pub fn prefetch(&self, key: &K) {
        self.slots.get(self.home(key)).inspect(|&slot| prefetch(slot));
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.find(key).is_ok()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.slots[self.find(key).ok()?].as_ref().map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let at = self.find(key).ok()?;
        self.slots[at].as_mut().map(|(_, value)| value)
    }

    pub fn get_or_insert_with(&mut self, key: K, make: impl FnOnce() -> V) -> &mut V {
        let at = self.find(&key).unwrap_or_else(|_| self.make_room_for(&key));
        &mut self.slots[at].get_or_insert_with(|| (key, make())).1
    }

    pub fn insert(&mut self, key: K, value: V) {
        let at = self.find(&key).unwrap_or_else(|_| self.make_room_for(&key));
        self.slots[at] = Some((key, value));
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let mut gap = self.find(key).ok()?;
        let (removed, mask) = (self.slots[gap].take(), self.slots.len() - 1);
        let mut at = (gap + 1) & mask;
        while let Some((later, _)) = &self.slots[at] {
            if at.wrapping_sub(self.home(later)) & mask >= at.wrapping_sub(gap) & mask {
                self.slots.swap(replace(&mut gap, at), at);
            }
            at = (at + 1) & mask;
        }
        self.len -= 1;
        if self.len * 8 < self.slots.len() && self.slots.len() > SLOTS_MIN {
            self.resize(self.slots.len() / 2);
        }
        removed.map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.slots.iter().flatten().map(|(key, value)| (key, value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.slots.iter_mut().flatten().map(|(_, value)| value)
    }

    /// Where the key is, or else where it would go.
    fn find(&self, key: &K) -> Result<usize, usize> {
        let mut at = self.home(key);
        while let Some(Some((other, _))) = self.slots.get(at) {
            if other == key {
                return Ok(at);
            }
            at = (at + 1) & (self.slots.len() - 1);
        }
        Err(at)
    }

    fn home(&self, key: &K) -> usize {
        let mixed = FxBuildHasher.hash_one(key).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed >> 32) as usize & self.slots.len().saturating_sub(1)
    }

    /// Returns the free slot that the caller must fill.
    fn make_room_for(&mut self, key: &K) -> usize {
        self.len += 1;
        if self.len * 4 > self.slots.len() * 3 {
            self.resize(SLOTS_MIN.max(self.slots.len() * 2));
        }
        let (Ok(at) | Err(at)) = self.find(key);
        at
    }

    fn resize(&mut self, slots: usize) {
        let old = replace(&mut self.slots, (0..slots).map(|_| None).collect());
        for (key, value) in old.into_iter().flatten() {
            let (Ok(at) | Err(at)) = self.find(&key);
            self.slots[at] = Some((key, value));
        }
    }
}

impl<K: Copy + Eq + Hash, V> Table<K, Box<V>> {
    /// As `get`, and begins to load all of the value.
    pub fn fetch(&self, key: &K) -> Option<&V> {
        self.get(key).map(Box::as_ref).inspect(|&value| prefetch(value))
    }
}

impl<K: Copy + Eq + Hash, V> Index<&K> for Table<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the table")
    }
}

impl<K: Copy + Eq + Hash, V> IndexMut<&K> for Table<K, V> {
    fn index_mut(&mut self, key: &K) -> &mut V {
        self.get_mut(key).expect("the key is in the table")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn it_agrees_with_a_tree_while_it_grows_and_shrinks() {
        let (mut table, mut tree) = (Table::default(), BTreeMap::new());
        for step in 0..200_000_u64 {
            let draw = xxh3_64(&step.to_le_bytes());
            let (key, is_filling) = (draw % 500, step / 10_000 % 2 == 0);
            match (draw >> 32) % 3 {
                0 if is_filling => _ = (table.insert(key, step), tree.insert(key, step)),
                1 if is_filling => assert_eq!(
                    table.get_or_insert_with(key, || step),
                    tree.entry(key).or_insert(step)
                ),
                _ => assert_eq!(table.remove(&key), tree.remove(&key)),
            }
            assert_eq!(table.len(), tree.len());
            if step % 100 == 0 {
                assert!(tree.iter().all(|(key, value)| table.get(key) == Some(value)));
                assert_eq!(table.iter().count(), tree.len());
            }
        }
        assert_eq!(table.slots.len(), SLOTS_MIN);
    }
}
