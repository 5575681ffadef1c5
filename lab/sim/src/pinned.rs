//! The seeds that show open defects, and are expected to fail.
//!
//! A sweep does not count them as failed, and `tests/random.rs` requires each to fail still. Any change to the
//! core, the mesh or the transport gives a seed another run, so a defect that has a scenario needs no entry
//! here unless the checks run its seed. Only a late or needless error belongs here, and never a lost byte.

use crate::failure::Failure;

/// Each with the words that its failure must have.
pub const PINNED: &[(u64, &str)] = &[
    // A move is refused 5.6 s after a machine has come back.
    (3_000_702_268, "was refused with NotQuiet"),
    // A node wakes from a pause of twelve minutes, and its read fails 0.55 s later.
    (4_000_700_138, "was still waiting"),
    // The rest have a longer `give-up`. A move is slow to end after a third node has lost power.
    (32_000_000_540, "had nothing in its way"),
    // A writer moves to a node that already misses its reader, and has only the rest of that pair's time.
    (31_000_000_031, "got Lost for Write"),
    // A report comes late among overlapping pauses and filters.
    (32_000_000_610, "was told nothing of it"),
    // A report stands for over 5 s after the faults have healed.
    (33_000_000_000, "was told that a node is unreachable"),
    // A pause ends while a wrong MTU goes on, and the report lapses for 1.7 s.
    (33_000_000_490, "was told nothing of it"),
    // Large packets are stopped one way, and only their sender reports it in time.
    (33_000_000_787, "was told nothing of it"),
    // An opening waits for 9 s after a dead node and the arbiter have come back.
    (35_000_000_241, "nothing was in its way"),
];

pub(crate) fn is_expected(seed: u64, failure: &Failure) -> bool {
    PINNED.iter().any(|&(pinned, words)| pinned == seed && failure.to_string().contains(words))
}
