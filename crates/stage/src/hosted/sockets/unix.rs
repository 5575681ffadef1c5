//! A program's Unix sockets at declared paths.
//!
//! The node holds the far end of each connection. A move does not carry the kernel's sockets: the node
//! empties its end, the supervisor copies what the program has yet to read, and the target makes a new pair.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use driftline_core::{CallError, CallId, Descriptor, Reply};
use driftline_node::program::Context;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::net::{SocketFlags, accept_with};
use serde::{Deserialize, Serialize};

use super::acceptor::Acceptor;
use super::calls::{Calls, ConnectionId};
use super::relay::Relay;
use super::table::{ARRIVING_MAX, capacity_for};
use super::unix_end::UnixEnd;
use crate::hosted::turn::Turn;
use crate::supervisor_socket::ToSupervisor;
use crate::{Plan, Report, Role};

/// Each takes a descriptor in the node, and two in the supervisor while it moves.
const CONNECTIONS_MAX: usize = 512;
/// What the poller calls any of the listeners. No connection has this number.
const LISTENERS: ConnectionId = 0;

#[derive(Serialize, Deserialize)]
pub(in crate::hosted) struct UnixSockets {
    /// One for each of the plan's paths.
    paths: Vec<(PathBuf, Use)>,
    connections: BTreeMap<ConnectionId, UnixEnd>,
    last: ConnectionId,
    calls: Calls,
    /// The connections to which something has happened since they were last served.
    ready: BTreeSet<ConnectionId>,
    /// The connections that have been taken from a listener, and have yet to reach the program.
    arriving: BTreeSet<ConnectionId>,
    #[serde(skip)]
    poller: Option<OwnedFd>,
    /// The node's listener for each path to which the program connects.
    #[serde(skip)]
    listeners: Vec<OwnedFd>,
    #[serde(skip)]
    has_callers: bool,
}

#[derive(Serialize, Deserialize)]
enum Use {
    /// The program listens there.
    Served(Acceptor),
    /// The program connects there, and so to this name.
    Called(String),
    Fifo,
}

impl UnixSockets {
    /// `listeners` has one for each path at which the program listens.
    pub fn new(plan: &Plan, mut listeners: impl Iterator<Item = Descriptor>) -> Self {
        let paths = plan.sockets.paths.iter().map(|declared| {
            let usage = match &declared.role {
                Role::Listen => listeners.next().map(Acceptor::new).map(Use::Served),
                Role::Connect { name } => Some(Use::Called(name.clone())),
                Role::Fifo(_) => None,
            };
            (declared.path.clone(), usage.unwrap_or(Use::Fifo))
        });
        let (connections, calls, ready, arriving, listeners) = Default::default();
        let (paths, last, poller) = (paths.collect(), LISTENERS, None);
        Self {
            paths,
            connections,
            last,
            calls,
            ready,
            arriving,
            poller,
            listeners,
            has_callers: false,
        }
    }

    pub fn attach(&mut self, cx: &mut Context, listeners: Vec<OwnedFd>) -> io::Result<()> {
        if self.paths.iter().all(|(_, usage)| matches!(usage, Use::Fifo)) {
            return Ok(());
        }
        let poller = self.poller.insert(epoll::create(epoll::CreateFlags::CLOEXEC)?);
        cx.watch(poller)?;
        listeners.iter().try_for_each(|listener| watch(poller, listener, LISTENERS))?;
        self.listeners = listeners;
        self.ready.extend(self.connections.keys());
        Ok(())
    }

    /// The supervisor has connected to the program for this connection, or failed with an `errno`.
    pub fn on_dialled(&mut self, id: ConnectionId, socket: Result<OwnedFd, i32>) -> io::Result<()> {
        let Some((end, poller)) = self.connections.get_mut(&id).zip(self.poller.as_ref()) else {
            return Ok(());
        };
        self.ready.insert(id);
        match socket {
            Ok(socket) => watch(poller, &socket, id).and_then(|()| end.join(socket))?,
            Err(errno) => end.on_not_dialled(errno),
        }
        Ok(())
    }

    /// The target's supervisor has made these in place of the sockets that had these inodes.
    pub fn on_rejoined(&mut self, inodes: &[u64], sockets: Vec<OwnedFd>) -> io::Result<()> {
        let mut sockets: BTreeMap<_, _> = inodes.iter().copied().zip(sockets).collect();
        let left = self.connections.iter().filter(|(_, end)| end.is_left_behind());
        let found: Vec<_> =
            left.filter_map(|(&id, end)| Some((id, sockets.remove(&end.inode()?)?))).collect();
        found.into_iter().try_for_each(|(id, socket)| self.on_dialled(id, Ok(socket)))
    }

    pub(super) fn acceptors(&mut self) -> impl Iterator<Item = &mut Acceptor> {
        self.paths.iter_mut().filter_map(|(_, usage)| match usage {
            Use::Served(acceptor) => Some(acceptor),
            Use::Called(_) | Use::Fifo => None,
        })
    }

    pub fn has_connections(&self) -> bool {
        !self.connections.is_empty() || self.is_accepting()
    }

    pub fn is_flushed(&self) -> bool {
        let is_flushed = |end: &UnixEnd| end.relay.is_flushed();
        !self.is_accepting() && !self.has_callers && self.connections.values().all(is_flushed)
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.calls.has(call) || self.acceptor_for(call).is_some()
    }

    /// Fails if a listener was lost.
    pub fn completed(
        &mut self,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Result<(), String> {
        if let Some(path) = self.acceptor_for(call)
            && let Use::Served(acceptor) = &mut self.paths[path].1
        {
            if let Some(socket) = acceptor.completed(result)? {
                let id = self.insert(UnixEnd::new(Relay::accepted(socket), path));
                self.arriving.insert(id);
            }
        } else if let Some(id) = self.calls.completed(call)
            && let Some(end) = self.connections.get_mut(&id)
        {
            end.relay.completed(call, result);
            self.ready.insert(id);
        }
        Ok(())
    }

    /// Finds out which sockets have something to say.
    pub fn poll(&mut self) -> io::Result<()> {
        let Some(poller) = &self.poller else { return Ok(()) };
        let mut events = Vec::with_capacity(self.connections.len() + self.listeners.len() + 1);
        epoll::wait(poller, spare_capacity(&mut events), Some(&Timespec::default()))?;
        for epoll::Event { flags, data, .. } in events {
            self.has_callers |= data.u64() == LISTENERS;
            if let Some(end) = self.connections.get_mut(&data.u64()) {
                end.on_ready(flags.contains(epoll::EventFlags::HUP));
                self.ready.insert(data.u64());
            }
        }
        Ok(())
    }

    pub fn tick(&mut self) {
        let waiting = self.connections.iter_mut().filter(|(_, end)| end.needs_ticks());
        for (&id, end) in waiting {
            end.tick();
            self.ready.insert(id);
        }
    }

    /// Does all that can be done now, and says whether anything needs a tick.
    pub fn pump(&mut self, turn: &mut Turn, is_ending: bool) -> io::Result<bool> {
        self.take_callers()?;
        let (mut needs_tick, capacity) = (false, capacity_for(self.connections.len()));
        while let Some(id) = self.ready.pop_first() {
            let end = self.connections.get_mut(&id).expect("only this loop removes one");
            if end.wants_dial(is_ending) {
                turn.socket.send(&ToSupervisor::Dial { path: end.path, connection: id }, &[])?;
            }
            end.exchange(capacity);
            if end.take_loss() {
                let path = self.paths[end.path].0.display();
                turn.line
                    .tell(Report::Loss(format!("the peer of a connection at {path} was lost")));
            }
            end.relay.pump(&mut self.calls.caller(turn.cx, id), capacity);
            needs_tick |= end.needs_ticks();
            if end.is_arriving() {
                self.arriving.insert(id);
            } else {
                self.arriving.remove(&id);
            }
            if end.relay.is_done() {
                self.connections.remove(&id);
            }
        }
        // Callers that were left waiting at the limit.
        self.take_callers()?;
        if self.arriving.len() < ARRIVING_MAX && self.connections.len() < CONNECTIONS_MAX {
            self.acceptors().for_each(|acceptor| acceptor.accept(turn.cx));
        }
        Ok(needs_tick || !self.ready.is_empty())
    }

    /// Takes all that the stopped program has written, and returns the inodes of the node's ends.
    pub fn settle(&mut self, unsaved_bytes_max: usize) -> Result<Vec<u64>, String> {
        self.has_callers = true;
        self.take_callers().map_err(|error| error.to_string())?;
        let mut room = unsaved_bytes_max;
        for end in self.connections.values_mut() {
            end.empty(room);
            room = room.saturating_sub(end.relay.unsaved_bytes());
        }
        self.ready.extend(self.connections.keys());
        if self.has_callers || room == 0 {
            return Err("it has too many Unix connections, or too much waiting in them".to_owned());
        }
        Ok(self.connections.values().filter_map(UnixEnd::inode).collect())
    }

    fn take_callers(&mut self) -> io::Result<()> {
        let called = self.paths.iter().enumerate().filter_map(|(path, (_, usage))| match usage {
            Use::Called(name) if self.has_callers => Some((path, name.clone())),
            _ => None,
        });
        for (index, (path, name)) in Vec::from_iter(called).into_iter().enumerate() {
            loop {
                if self.connections.len() >= CONNECTIONS_MAX {
                    return Ok(());
                }
                let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
                let socket = match accept_with(&self.listeners[index], flags) {
                    Err(rustix::io::Errno::AGAIN) => break,
                    accepted => accepted?,
                };
                let mut relay = Relay::default();
                relay.connect(&name);
                let id = self.insert(UnixEnd::new(relay, path));
                self.on_dialled(id, Ok(socket))?;
            }
        }
        self.has_callers = false;
        Ok(())
    }

    fn insert(&mut self, end: UnixEnd) -> ConnectionId {
        self.last += 1;
        self.connections.insert(self.last, end);
        self.ready.insert(self.last);
        self.last
    }

    fn is_accepting(&self) -> bool {
        self.paths.iter().any(|(_, it)| matches!(it, Use::Served(it) if it.is_accepting()))
    }

    fn acceptor_for(&self, call: CallId) -> Option<usize> {
        self.paths.iter().position(|(_, it)| matches!(it, Use::Served(it) if it.awaits(call)))
    }
}

fn watch(poller: &OwnedFd, socket: &OwnedFd, id: ConnectionId) -> io::Result<()> {
    let edges = epoll::EventFlags::IN | epoll::EventFlags::OUT | epoll::EventFlags::ET;
    Ok(epoll::add(poller, socket, epoll::EventData::new_u64(id), edges)?)
}
