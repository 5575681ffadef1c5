//! How one copy of a shared inbox stands with another.

use crate::time::Time;
use crate::timing::VERDICT_PATIENCE;

/// What has been heard of the other node of a pair that must agree, or else hold an election.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Health {
    Present,
    /// It says that it does not have its part, so there is no use in waiting for it.
    Gone,
    /// The mesh lost it at this time.
    Lost(Time),
}

impl Health {
    /// Whether the inbox is to be given up if there is no verdict yet.
    pub fn is_hopeless(self, now: Time) -> bool {
        matches!(self, Self::Lost(at) if now.since(at) >= VERDICT_PATIENCE)
    }

    pub fn lose(&mut self, now: Time) {
        if !matches!(self, Self::Lost(_)) {
            *self = Self::Lost(now);
        }
    }
}
