//! What programs and operators say to a node over its Unix sockets, and how that is encoded.
//!
//! A program, a balancer or any other tool needs this crate, and not the daemon's. The `control`
//! module is behind a feature of that name, since its messages carry the core's types, and a program
//! that only reads and writes streams has no use for them.

#![forbid(unsafe_code)]

#[cfg(feature = "control")]
pub mod control;
pub mod local;
