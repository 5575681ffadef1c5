//! Tests of `bench`, `check` and `machine`, with real node processes and real faults.

mod benched;
mod benching;
mod campaigns;
mod faults;
mod machines;
mod mishaps;
mod reporting;
#[allow(dead_code, reason = "it is shared with the tests of the product's binary")]
#[path = "../../../../crates/cli/tests/end_to_end/sandbox.rs"]
mod sandbox;

const BINARY: &str = env!("CARGO_BIN_EXE_driftline-lab");
