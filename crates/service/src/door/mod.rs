//! Doors: pinned processes that join real TCP connections to Driftline sockets.
//!
//! A door only accepts. Each connection gets a process of its own, so that a TCP reset can become
//! that process's death, which the other end sees as a loss and never as a clean close.
//!
//! A restart of the daemon keeps the connections: their processes wait on other nodes (`parking`), and
//! their TCP sockets wait on this machine (`handover`).
//!
//! # Reaching a TCP server
//!
//! `Connect` to an outbound door's name, write [`dial_request`], read one byte and give it to
//! [`dial_result`]. From then on the socket is the connection, wherever its holder moves.

mod bridge;
mod handover;
mod inbound;
mod loan;
pub mod offer;
mod outbound;
mod parking;
mod pool;
mod vacancy;
mod visitor;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

pub use driftline_local::{dial_request, dial_result};
pub use handover::{HOLDER_ARGUMENT, hold};
pub(crate) use handover::{Kept, Label};
pub(crate) use inbound::InboundDoor;
pub(crate) use outbound::OutboundDoor;

use driftline_node::front::{CONNECTION_KIND, Names};
use driftline_node::program::Programs;
use serde::{Deserialize, Serialize};

use self::pool::{Pool, Share};

const CHUNK_BYTES_MIN: usize = 2 << 10;
const CHUNK_BYTES_MAX: usize = 128 << 10;

/// How long to wait before trying again what the node's limits prevented.
const RETRY: Duration = Duration::from_millis(20);

/// Where a door leads.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Route {
    /// Of the listener.
    pub name: String,
    pub is_service: bool,
    /// Each connection starts with an [`offer`], and is only lent until the program accepts it.
    pub tells_peers: bool,
}

/// What all the doors of a node have in common.
pub(crate) struct Doors {
    pub inbound: Pool,
    pub outbound: Pool,
    /// This node can save no write, and has given up the nodes that it used.
    pub is_cut_off: Cell<bool>,
    /// When this node last suspected another, or gave one up.
    pub missed_a_node_at: Cell<Option<Instant>>,
    names: Names,
    /// The sockets that the last daemon left, and those that this one leaves to the next.
    pub kept: RefCell<Kept>,
    /// The daemon is about to stop, so its doors close, and their connections may leave.
    pub is_handing_over: Cell<bool>,
}

impl Doors {
    /// Four fifths of each are for the ways in.
    pub fn new(bytes: usize, descriptors: usize, names: Names, kept: Kept) -> Rc<Self> {
        let fifths = |count| Pool::new(bytes / 5 * count, descriptors / 5 * count);
        Rc::new(Self {
            inbound: fifths(4),
            outbound: fifths(1),
            is_cut_off: false.into(),
            missed_a_node_at: None.into(),
            names,
            kept: kept.into(),
            is_handing_over: false.into(),
        })
    }

    pub fn register(self: &Rc<Self>, programs: &mut Programs) {
        let never_launched = |_| Err("only a door makes connections".to_owned());
        let doors = self.clone();
        programs.register(CONNECTION_KIND, never_launched, move |state| {
            parking::restore(doors.clone(), state, visitor::unpack)
        });
    }
}
