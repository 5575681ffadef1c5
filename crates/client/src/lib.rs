//! Pipes and sockets that keep working when a program moves between machines.
//!
//! A [`Node`] is this program's connection to the daemon on its machine. It makes [`Stream`]s and
//! [`Listener`]s, which block; [`asynchronous`] has the same for tokio. A program that implements
//! [`Movable`], or answers [`asynchronous::Node::move_requested`], can be moved. `docs/client.md` is the guide.
//!
//! A named pipe between two nodes:
//!
//! ```
//! use std::io::{Write, read_to_string};
//!
//! use driftline_client::{Direction, Node};
//! # let _cluster = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs"));
//!
//! let (here, there) = (Node::connect()?, Node::connect_named("n1")?);
//! let reader = there.open_fifo("log", Direction::Read)?;
//! let mut log = here.open_fifo("log", Direction::Write)?;
//! log.write_all(b"on two machines when this returns")?;
//! log.close()?;
//! assert_eq!(read_to_string(reader)?, "on two machines when this returns");
//! # Ok::<(), std::io::Error>(())
//! ```
//!
//! A listener behind a real TCP port:
//!
//! ```
//! use driftline_client::{Framing, Node};
//! # let _cluster = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs"));
//!
//! let node = Node::connect()?;
//! let listener = node.listen("greeter", Framing::Bytes, 128)?;
//! let (address, _door) = node.open_door("greeter", ([127, 0, 0, 1], 0).into())?;
//!
//! let visitor = std::net::TcpStream::connect(address)?;
//! let connection = listener.accept()?;
//! connection.send(b"hello")?;
//! connection.close()?;
//! assert_eq!(std::io::read_to_string(visitor)?, "hello");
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
pub use driftline_api::local::{Cause, DATA_BYTES_MAX};
pub use endpoint::{Endpoint, Message};
pub use error::{Error, Result};
pub use movable::{Movable, run};
pub use types::{Direction, Framing, Interest, ProcessId, SetAside, Status};
