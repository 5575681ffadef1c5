//! Tests of the real binary, with real node processes.

mod bad_input;
mod cleanup;
mod faults;
mod operating;
mod sandbox;
