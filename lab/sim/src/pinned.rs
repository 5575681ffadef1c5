//! The seeds that show open defects, and are expected to fail.
//!
//! A sweep does not count them as failed, and `tests/random.rs` requires each to fail still. Any change to the
//! core, the mesh or the transport gives a seed another run, so a defect that has a scenario needs no entry
//! here unless the checks run its seed. Only a late or needless error belongs here, and never a lost byte.

use crate::failure::Failure;

/// Each with the words that its failure must have.
pub const PINNED: &[(u64, &str)] = &[
    // A move's target wakes and asks after a writer. A tenth of all packets are lost, so the question and its answer take 0.7 s.
    (8_338, "was still waiting"),
    // One cut gives way to another, and the loss comes 0.6 s late.
    (1_000_000_177, "was still waiting"),
    // The same, 0.7 s late: the inbox has moved meanwhile to the node that the second cut strikes.
    (3_000_000_261, "was still waiting"),
    // An old trail leads a straggler to a former holder that has crashed since, so its move is refused.
    (21_000_000_165, "was refused with PeerUnreachable"),
    // A node that has just started gives two peers up 4 s after they were cut off, under a `give-up` of 8 s.
    (31_000_000_177, "got Unknown for Write"),
    // A socket still reports a dead node as unreachable after ten minutes, while one half waits for a verdict.
    (35_000_000_034, "was told that a node is unreachable"),
    // Behind a round trip of 2 s, a FIFO's standby hears no reader in time after the holder's crash. It gives
    // the name up, and the readers are told of a lost writer.
    (40_000_000_058, "got WriterLost for Read"),
    // Behind a round trip of seconds, late nodes pass for silent ones. These all passed with a cure for that, which
    // brought a collapse back: see `journal/bug-late-passed-for-silent.md`.
    (40_000_000_018, "last refused with Refused(TargetSilent)"),
    (40_000_000_048, "got WriterLost for Read"),
    (40_000_000_088, "has waited"),
    (40_000_000_118, "has waited"),
    (40_000_000_188, "got Unknown"),
];

pub(crate) fn is_expected(seed: u64, failure: &Failure) -> bool {
    PINNED.iter().any(|&(pinned, words)| pinned == seed && failure.to_string().contains(words))
}
