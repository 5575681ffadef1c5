//! The local API: all that a node and its clients have in common.
//!
//! A connection is one process. It carries [`Frame`]s, each a [`Kind`], some numbers and some bytes,
//! so that any language can speak it without a library. `docs/local-api.md` has the conversations.

#![forbid(unsafe_code)]

mod cause;
mod command;
mod frame;
mod kind;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
pub use cause::Cause;
pub use command::Command;
pub use frame::{Decoder, Encoder, Frame, Malformed, head, receive};
pub use kind::Kind;

pub const VERSION: u64 = 1;
/// The most that one write may hold, and the most that one read returns.
pub const DATA_BYTES_MAX: usize = 4 << 20;

/// What a node's socket for clients has after the name of its control socket.
pub const SOCKET_SUFFIX: &str = ".clients";
/// The directory of a node that runs as a service of its machine.
pub const SYSTEM_DIR: &str = "/run/driftline";
/// Names the socket that a client is to use.
pub const SOCKET_VARIABLE: &str = "DRIFTLINE_SOCKET";
/// Holds the node's pid in a process that the node started. Its standard input is its connection.
pub const STARTED_VARIABLE: &str = "DRIFTLINE_STARTED_BY";

/// A timeout this long is as good as none, and a longer one could overflow a clock.
const TIMEOUT_MAX: Duration = Duration::from_secs(10 * 365 * 86_400);

pub fn socket_beside(control: &Path) -> PathBuf {
    let mut path = control.as_os_str().to_owned();
    path.push(SOCKET_SUFFIX);
    path.into()
}

/// In microseconds, rounded up so that only zero means non-blocking.
pub fn encode_timeout(timeout: Option<Duration>) -> u64 {
    timeout.and_then(|it| it.as_nanos().div_ceil(1000).try_into().ok()).unwrap_or(u64::MAX)
}

pub fn decode_timeout(number: u64) -> Option<Duration> {
    Some(Duration::from_micros(number)).filter(|&timeout| timeout < TIMEOUT_MAX)
}

/// What to write first to an outbound door.
pub fn dial_request(server: SocketAddr) -> Bytes {
    format!("{server}\n").into()
}

/// What the first byte from an outbound door means: the result of its `connect(2)`.
pub fn dial_result(answer: u8) -> io::Result<()> {
    if answer == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(answer.into())) }
}
