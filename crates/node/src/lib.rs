//! The daemon. One thread drives one `driftline_core::Node`, and does all of its I/O.

mod config;
pub mod control;
pub mod program;

pub use config::{Config, Identity};
