//! When to tell the client that a living program has closed a descriptor, so that it closes the caller's too.
//!
//! Many programs close theirs just before they exit. Whoever reads their output must then see its end only after
//! the exit, which brings the caller their temporary files. So a closing counts once it has been outlived.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Of the lease, which are counted because no clock goes along in a move.
const RENEWALS: u8 = 3;

/// For each stream that is closed, at how many renewals it has been.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Closings(BTreeMap<usize, u8>);

impl Closings {
    /// For each renewal at which the stream is closed. It says yes once.
    pub fn is_due(&mut self, stream: usize) -> bool {
        let count = self.0.entry(stream).or_default();
        *count = count.saturating_add(1);
        *count == RENEWALS
    }
}
