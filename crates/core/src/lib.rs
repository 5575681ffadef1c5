//! Driftline's protocol, with no I/O, clock, thread or randomness of its own.

#![forbid(unsafe_code)]

mod arbiter;
mod call;
mod id;
mod roster;
mod time;
mod view;

pub use arbiter::*;
pub use call::*;
pub use id::*;
pub use roster::*;
pub use time::*;
pub use view::*;
