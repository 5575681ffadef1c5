//! Pipes and sockets that keep working when a program moves between machines.
//!
//! A [`Node`] is this program's connection to the daemon on its machine. It makes [`Stream`]s and
//! [`Listener`]s, which block; [`asynchronous`] has the same for tokio. A program that implements
//! [`Movable`], or answers [`asynchronous::Node::move_requested`], can be moved. `docs/client.md` is the guide.
//!
//! ```no_run
//! use std::io::Write;
//!
//! let node = driftline_client::Node::connect()?;
//! let mut log = node.open_fifo("log", driftline_client::Direction::Write)?;
//! log.write_all(b"on two machines when this returns\n")?;
//! log.close()?; // Without this the reader is told that the writer was lost.
//! # Ok::<(), std::io::Error>(())
//! ```

#![forbid(unsafe_code)]

pub mod asynchronous;
mod blocking;
mod endpoint;
mod error;
mod greeting;
mod movable;
mod session;
mod types;

pub use blocking::{Listener, Node, Stream};
pub use bytes::Bytes;
pub use driftline_local::{Cause, DATA_BYTES_MAX};
pub use endpoint::Endpoint;
pub use error::{Error, Result};
pub use movable::{Movable, run};
pub use types::{Direction, Framing, Interest, Message, ProcessId, SetAside, Status};
