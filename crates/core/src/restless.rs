//! Which entries of a table the next sweep is to look at.
//!
//! Nearly all streams are idle, and to read each once a second would take over a core at 400,000 of them.
//! So an entry that a sweep would leave alone, whatever else happens, is *still*, and is not visited
//! until it has changed.

use std::mem::{replace, take};

pub(crate) struct Restless<K>(Vec<K>);

impl<K> Default for Restless<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Ord> Restless<K> {
    /// The entry keeps `is_listed`, and the sweep that visits it clears that.
    pub fn list(&mut self, key: K, is_listed: &mut bool) {
        if !replace(is_listed, true) {
            self.0.push(key);
        }
    }

    /// Some of them may be gone.
    pub fn take(&mut self) -> Vec<K> {
        let mut keys = take(&mut self.0);
        // One that has left and come back is there twice.
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}
