//! The seeds that show open defects, and are expected to fail.
//!
//! A sweep does not count them as failed, and `tests/random.rs` requires each to fail still. Any change to the
//! core, the mesh or the transport gives a seed another run, so a defect that has a scenario needs no entry
//! here unless the checks run its seed. Only a late or needless error belongs here, and never a lost byte.

use crate::failure::Failure;

/// Each with the words that its failure must have.
pub const PINNED: &[(u64, &str)] = &[
    // A move is refused for a copy on a node that lost power ten seconds before.
    (6_999, "was refused with PeerUnreachable"),
    // A duplicate is refused just after the only other node is back.
    (8_058, "got NoSecondNode"),
    // Two cuts overlap, and the node is given up late.
    (3_000_000_261, "was still waiting"),
    // Under a longer `give-up`, a move settles only once its new target has missed a paused node too.
    (30_000_000_544, "had nothing in its way"),
];

pub(crate) fn is_expected(seed: u64, failure: &Failure) -> bool {
    PINNED.iter().any(|&(pinned, words)| pinned == seed && failure.to_string().contains(words))
}
