//! Doors: pinned processes that join real TCP connections to Driftline sockets.
//!
//! A door only accepts. Each connection gets a process of its own, so that a TCP reset can become
//! that process's death, which the other end sees as a loss and never as a clean close.
//!
//! A restart of the daemon keeps them: the processes wait on other nodes (`parking`), and their TCP
//! sockets wait on this machine (`handover`).
//!
//! # Reaching a TCP server
//!
//! `Connect` to an outbound door's name, write [`dial_request`], read one byte and give it to
//! [`dial_result`]. From then on the socket is the connection, wherever its holder moves.

mod acceptor;
mod bridge;
mod handover;
mod inbound;
mod outbound;
mod parking;
mod pool;
pub mod proxy;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

pub(crate) use acceptor::Acceptor;
pub use driftline_api::local::{dial_request, dial_result};
pub use handover::{HOLDER_ARGUMENT, hold};
pub(crate) use handover::{Kept, Label};
pub(crate) use inbound::InboundDoor;
pub(crate) use outbound::OutboundDoor;
pub(crate) use parking::CONNECTION_KIND;

use self::pool::{Pool, Share};
use crate::peers::Names;
use crate::program::Programs;

const CHUNK_BYTES_MIN: usize = 2 << 10;
const CHUNK_BYTES_MAX: usize = 128 << 10;

/// How long to wait before trying again what the node's limits prevented.
const RETRY: Duration = Duration::from_millis(20);

/// What all the doors of a node have in common.
pub(crate) struct Doors {
    inbound: Pool,
    outbound: Pool,
    names: Names,
    /// The sockets that the last daemon left, and those that this one leaves to the next.
    pub kept: RefCell<Kept>,
    /// The daemon is about to stop, so doors accept nothing more, and may leave with their connections.
    pub is_handing_over: Cell<bool>,
    /// Since when a connection has waited for the node to have time for it.
    pub waiting_since: Cell<Option<Instant>>,
}

impl Doors {
    /// Four fifths of the bytes and of the descriptors are for the ways in.
    pub fn new(bytes: usize, descriptors: usize, names: Names, kept: Kept) -> Rc<Self> {
        let fifths = |out, count| Pool::new(out, bytes / 5 * count, descriptors / 5 * count);
        let (inbound, outbound) = (fifths(false, 4), fifths(true, 1));
        let (is_handing_over, waiting_since) = Default::default();
        Rc::new(Self {
            inbound,
            outbound,
            names,
            kept: kept.into(),
            is_handing_over,
            waiting_since,
        })
    }

    pub fn register(self: &Rc<Self>, programs: &mut Programs) {
        let restore =
            |doors: Rc<Self>| move |state| parking::restore(doors.clone(), state, inbound::unpack);
        let never_launched = |_| Err("only a door makes connections".to_owned());
        programs.register(CONNECTION_KIND, never_launched, restore(self.clone()));
        let doors = self.clone();
        let launch = move |arguments| InboundDoor::launch(doors.clone(), &arguments);
        programs.offer(driftline_api::local::DOOR_KIND, launch, restore(self.clone()));
    }

    /// The TCP connections that are open, inbound and outbound.
    pub fn connections(&self) -> usize {
        self.inbound.connections() + self.outbound.connections()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_way_out_leaves_room_on_the_way_in() {
        let doors = Doors::new(1 << 30, 100, Names::default(), Kept::default());
        let take = |pool: &Pool| pool.take(driftline_core::Account::UNLIMITED, Default::default());
        let _all = Vec::from_iter(std::iter::from_fn(|| take(&doors.outbound)));
        assert!(take(&doors.inbound).is_some());
    }
}
