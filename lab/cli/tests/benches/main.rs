//! Benchmarks and campaigns of faults, with real node processes.

mod bad_input;
mod benched;
mod benching;
mod campaigns;
mod cleanup;
mod faults;
mod machines;
mod reporting;
#[allow(dead_code, reason = "it is shared with the product's tests")]
#[path = "../../../../crates/cli/tests/end_to_end/sandbox.rs"]
mod sandbox;
