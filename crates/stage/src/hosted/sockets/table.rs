//! A stage's connections: finding one by its ends, and knowing which have something to do.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::calls::ConnectionId;
use super::connection::Connection;
use crate::network::Ends;

/// What all of a stage's connections may hold in each direction, unless each is at the floor.
const BUFFER_BYTES: usize = 16 << 20;
const CAPACITY_BYTES_MIN: usize = 16 << 10;
const CAPACITY_BYTES_MAX: usize = 512 << 10;
const CONNECTIONS_MAX: usize = 4096;
/// A program whose backlog is full takes no more from a shared listener than this.
pub(super) const ARRIVING_MAX: usize = 8;

/// What each of so many connections may hold in each direction.
pub(super) fn capacity_for(connections: usize) -> usize {
    (BUFFER_BYTES / connections.max(1)).clamp(CAPACITY_BYTES_MIN, CAPACITY_BYTES_MAX)
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Table {
    connections: BTreeMap<ConnectionId, Connection>,
    last: ConnectionId,
    by_ends: BTreeMap<Ends, ConnectionId>,
    /// The connections to which something has happened since they were last served.
    ready: BTreeSet<ConnectionId>,
    arriving: BTreeSet<ConnectionId>,
}

impl Table {
    pub fn insert(&mut self, connection: Connection) {
        self.last += 1;
        self.by_ends.extend(connection.tcp.as_ref().map(|tcp| (tcp.ends, self.last)));
        self.arriving.extend(connection.is_arriving().then_some(self.last));
        self.connections.insert(self.last, connection);
        self.ready.insert(self.last);
    }

    pub fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.connections.len() >= CONNECTIONS_MAX
    }

    /// How many have been taken from a listener, and have yet to reach the program.
    pub fn arriving(&self) -> usize {
        self.arriving.len()
    }

    pub fn capacity(&self) -> usize {
        capacity_for(self.connections.len())
    }

    pub fn all(&self) -> impl Iterator<Item = &Connection> {
        self.connections.values()
    }

    /// Calls `change` for each connection. Those for which it says so count as ready.
    pub fn change_all(&mut self, mut change: impl FnMut(&mut Connection) -> bool) {
        let changed = self.connections.iter_mut().filter_map(|(&id, it)| change(it).then_some(id));
        self.ready.extend(changed);
    }

    /// It then counts as ready.
    pub fn wake(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.connections.get_mut(&id).inspect(|_| _ = self.ready.insert(id))
    }

    /// As `wake`, for the one that has these ends and is not closed.
    pub fn wake_at(&mut self, ends: Ends) -> Option<&mut Connection> {
        self.wake(*self.by_ends.get(&ends)?).filter(|it| !it.is_closed())
    }

    /// Gives a connection these ends, or the nearest that are free: two doors may each have a client
    /// with the same address.
    pub fn offer(&mut self, id: ConnectionId, mut ends: Ends) {
        while self.by_ends.contains_key(&ends) {
            ends.peer.set_port(ends.peer.port().checked_add(1).unwrap_or(2));
        }
        self.by_ends.insert(ends, id);
        self.connections.entry(id).and_modify(|it| it.offer(ends));
    }

    /// Takes one of those that are ready. `put_back` must follow.
    pub fn next_ready(&mut self) -> Option<ConnectionId> {
        self.ready.pop_first()
    }

    pub fn get(&mut self, id: ConnectionId) -> &mut Connection {
        self.connections.get_mut(&id).expect("only `put_back` removes one")
    }

    /// Forgets what of this connection has ended.
    pub fn put_back(&mut self, id: ConnectionId) {
        let connection = &self.connections[&id];
        if connection.is_arriving() {
            self.arriving.insert(id);
        } else {
            self.arriving.remove(&id);
        }
        if let Some(tcp) = connection.tcp.as_ref().filter(|_| connection.is_closed())
            && self.by_ends.get(&tcp.ends) == Some(&id)
        {
            self.by_ends.remove(&tcp.ends);
        }
        if connection.relay.is_done() {
            self.connections.remove(&id);
        }
    }
}
