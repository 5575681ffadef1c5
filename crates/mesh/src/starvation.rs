//! Whether the heartbeat threads of living nodes are standing still for want of a core.
//!
//! On a full machine they do so for seconds, one here and one there, and no timer is long enough for the
//! unluckiest. While that goes on, silence is no evidence of a death. It takes two nodes to show it, this
//! one and a witness, or one that starved alone would never lose the dead.

use crate::limits::{CROWDING_MEMORY, STRAIN_MEMORY};
use crate::time::Time;

pub(crate) struct Starvation {
    /// When this node's thread last stood still, and when a witness last said that it is short of a core.
    own: Time,
    witness: Time,
    /// When both were last short of a core, in a shortage that has made either thread stand still.
    pub shared: Time,
}

impl Starvation {
    pub const NONE: Self =
        Self { own: Time::LONG_AGO, witness: Time::LONG_AGO, shared: Time::LONG_AGO };

    pub fn on_own(&mut self, now: Time) {
        self.own = now;
        if now.since(self.witness) < STRAIN_MEMORY {
            self.shared = now;
        }
    }

    /// `is_starved` if its thread has stood still, and `is_swamped` if this node is short of a core too.
    pub fn on_crowded_witness(&mut self, now: Time, is_starved: bool, is_swamped: bool) {
        self.witness = now;
        // A node sees only four threads of the many, so it goes by what it has seen until the shortage ends.
        let is_known = is_starved || now.since(self.shared) < STRAIN_MEMORY;
        if is_known && is_swamped || self.is_own(now) {
            self.shared = now;
        }
    }

    pub fn is_own(&self, now: Time) -> bool {
        now.since(self.own) < CROWDING_MEMORY
    }
}
