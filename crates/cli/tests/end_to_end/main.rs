//! Tests of the real binary, with real node processes.

mod bad_input;
mod cleanup;
mod finding;
mod maintaining;
mod operating;
mod restoring;
mod routines;
#[allow(dead_code, reason = "it is shared with the other tests of the binaries")]
mod sandbox;
mod seeing;
mod serving;
mod upgrading;
