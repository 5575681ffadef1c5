//! Tests of the real binary, with real node processes.

mod bad_input;
mod benched;
mod benching;
mod campaigns;
mod cleanup;
mod faults;
mod machines;
mod maintaining;
mod operating;
mod reporting;
mod sandbox;
mod seeing;
mod serving;
