//! The seeds that show open defects, and are expected to fail.
//!
//! A sweep does not count them as failed, and `tests/random.rs` requires each to fail still. Any change to the
//! core, the mesh or the transport gives a seed another run, so a defect that has a scenario needs no entry
//! here unless the checks run its seed. Only a late or needless error belongs here, and never a lost byte.

use crate::failure::Failure;

/// Each with words that a violation must have. Any other violation fails the seed as usual.
pub const PINNED: &[(u64, &str)] = &[
    // A straggler's search is about to end when the drained node that it last asked stops, so its moves are refused.
    (7_109, "was refused with PeerUnreachable"),
    // An old trail leads a straggler to a former holder that has crashed since, so its move is refused.
    (21_000_000_165, "was refused with PeerUnreachable"),
    // With a tenth of all packets lost and two of five nodes dead, a move's two nodes stay out of step on a detour.
    (35_000_000_055, "had nothing in its way from 4.721954 to 10.867067"),
    // Behind a round trip of 2 s, a shared pipe's standby is unreachable just as its holder is lost. So the writer
    // and the reader of a third node do not turn to it, and each gets an error.
    (40_000_000_038, "p2500-31 got Lost for Write"),
    (40_000_000_038, "p2500-12 got Lost for Read"),
];

pub(crate) fn is_expected(seed: u64, failure: &Failure) -> bool {
    let is_pinned =
        |line: &str| PINNED.iter().any(|&(it, words)| it == seed && line.contains(words));
    failure.to_string().lines().all(is_pinned)
}
