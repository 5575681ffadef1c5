//! The keys of a stage's timers.

pub(super) const AGAIN: u64 = 0;
pub(super) const RESTED: u64 = 1;
pub(super) const TICK: u64 = 2;
pub(super) const LINE_AGAIN: u64 = 3;
pub(super) const RETIRING: u64 = 4;
