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
mod destination;
mod inbound;
mod outbound;
mod pool;
pub mod proxy;
mod visitor;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

pub use destination::Destination;
pub use driftline_local::{dial_request, dial_result};
pub(crate) use inbound::InboundDoor;
pub(crate) use outbound::OutboundDoor;
pub(crate) use visitor::Route;

use self::pool::{Pool, Share};

const CHUNK_BYTES_MIN: usize = 2 << 10;
const CHUNK_BYTES_MAX: usize = 128 << 10;

/// How long to wait before trying again what the node's limits prevented.
const RETRY: Duration = Duration::from_millis(20);

/// What all the doors of a node have in common.
pub(crate) struct Doors {
    pub inbound: Pool,
    pub outbound: Pool,
    /// This node can save no write, and has given up the nodes that it used.
    pub is_cut_off: Cell<bool>,
}

impl Doors {
    /// Four fifths of each are for the ways in.
    pub fn new(bytes: usize, descriptors: usize) -> Rc<Self> {
        let fifths = |count| Pool::new(bytes / 5 * count, descriptors / 5 * count);
        Rc::new(Self { inbound: fifths(4), outbound: fifths(1), is_cut_off: false.into() })
    }
}
