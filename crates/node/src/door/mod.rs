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

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

pub use driftline_local::{dial_request, dial_result};
pub(crate) use inbound::InboundDoor;
pub(crate) use outbound::OutboundDoor;

use crate::users::Quota;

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
    /// The connections of each user who has a quota.
    by_user: Rc<RefCell<HashMap<u32, usize>>>,
    /// Whose door this is, and how many that user may have.
    user: Option<(u32, usize)>,
}

/// One connection's part of the allowance.
struct Share(Allowance);

impl Allowance {
    pub fn new(bytes: usize, descriptors: usize) -> Self {
        let connections_max = descriptors.min(bytes / (2 * CHUNK_BYTES_MIN));
        Self {
            bytes,
            connections_max,
            connections: Rc::default(),
            by_user: Rc::default(),
            user: None,
        }
    }

    /// A connection is a socket, or two of the user's streams, and half are left for its other end.
    pub fn of_user(&self, uid: u32, quota: Option<Quota>) -> Self {
        let most = |quota: Quota| (uid, (quota.streams / 4).min(self.connections_max / 4));
        Self { user: quota.map(most), ..self.clone() }
    }

    fn share(&self) -> Option<Share> {
        let mut by_user = self.by_user.borrow_mut();
        let theirs = self.user.map(|(uid, max)| (by_user.entry(uid).or_default(), max));
        let has_room = theirs.as_ref().is_none_or(|(count, max)| **count < *max);
        (has_room && self.connections.get() < self.connections_max).then(|| {
            theirs.into_iter().for_each(|(count, _)| *count += 1);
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
        if let Some((uid, _)) = self.0.user {
            self.0.by_user.borrow_mut().entry(uid).and_modify(|count| *count -= 1);
        }
    }
}
