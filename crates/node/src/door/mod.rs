//! Doors: pinned processes that join real TCP connections to Driftline sockets.
//!
//! A door only accepts. Each connection gets a process of its own, so that a TCP reset can become
//! that process's death, which the other end sees as a loss and never as a clean close.
//!
//! # Reaching a TCP server
//!
//! `Connect` to an outbound door's name, write [`dial_request`], read one byte and give it to
//! [`dial_result`]. From then on the socket is the connection, wherever its holder moves.

mod bridge;
mod inbound;
mod outbound;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

pub use driftline_local::{dial_request, dial_result};
pub(crate) use inbound::InboundDoor;
pub(crate) use outbound::OutboundDoor;

const CHUNK_BYTES_MIN: usize = 2 << 10;
const CHUNK_BYTES_MAX: usize = 128 << 10;

/// How long to wait before trying again what the node's limits prevented.
const RETRY: Duration = Duration::from_millis(20);

/// The memory and descriptors that all of a node's doors share.
#[derive(Clone)]
pub(crate) struct Allowance {
    bytes: usize,
    connections_max: usize,
    connections: Rc<Cell<usize>>,
}

/// One connection's part of the allowance.
struct Share(Allowance);

impl Allowance {
    pub fn new(bytes: usize, descriptors: usize) -> Self {
        let connections_max = descriptors.min(bytes / (2 * CHUNK_BYTES_MIN));
        Self { bytes, connections_max, connections: Rc::default() }
    }

    fn share(&self) -> Option<Share> {
        (self.connections.get() < self.connections_max).then(|| {
            self.connections.update(|count| count + 1);
            Share(self.clone())
        })
    }
}

impl Share {
    /// How much the connection may hold in each direction.
    fn chunk_bytes(&self) -> usize {
        (self.0.bytes / 2 / self.0.connections.get()).clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.connections.update(|count| count - 1);
    }
}
