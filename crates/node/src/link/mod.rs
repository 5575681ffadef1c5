//! Links: one authenticated, ordered connection to each node that we have something to say to.
//!
//! This keeps the contract in the core's `driver` module. No frame is sent until both nodes have
//! settled on one connection, so dials that cross lose nothing and reset nothing.

mod connection;
mod fault;
pub(crate) mod fuzzing;
mod greeting;
mod handshake;
mod pieces;
mod porch;
mod queue;
mod room;
mod session;
mod trust;
mod tunnel;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::{Duration, Instant};

use driftline_core::{Frame, Input, NodeId};
use mio::Registry;
use mio::event::Event;
use mio::net::{TcpListener, UnixStream};
use rustc_hash::{FxHashMap, FxHashSet};
use tracing::{debug, warn};

pub(crate) use handshake::Introduction;

use self::connection::{Connection, RETRIES_MAX};
use self::fault::Fault;
use self::handshake::Greeted;
use self::pieces::News;
use self::porch::Porch;
use self::queue::Queue;
use self::room::Room;
use self::session::{Received, Scratch};
use self::tunnel::Tunnels;
use crate::control::{Departing, LinkUsage};
use crate::peers::Peers;
use crate::rota::Rota;
use crate::tcp;
use crate::users::Owner;

/// How often to look for links that TCP is slow to mend. It rides on the core's ticks.
const INSPECTION_GAP: Duration = Duration::from_millis(400);
/// A paused peer's kernel keeps its link open, and the room that it has would hold up everyone's huge
/// frames, and the attaches behind those. It may sit on that room for this many inspections.
const IDLE_INSPECTIONS_MAX: u8 = 3;

pub(crate) struct Links {
    porch: Porch,
    links: FxHashMap<NodeId, Link>,
    /// The peer of each open connection.
    owners: FxHashMap<usize, NodeId>,
    /// Connections that may have input.
    readable: Rota<usize>,
    /// Handshakes that may have, and since when. A step of one costs as much as a hundred frames, so
    /// they wait apart. The oldest go first, or in a crowd all would finish last.
    greeting: BTreeMap<usize, Instant>,
    /// Those among them whose other end has closed, which a short read does not reveal.
    closing: Vec<usize>,
    writable: Rota<NodeId>,
    /// Connections whose sockets are full, with their peers.
    blocked: FxHashMap<usize, NodeId>,
    /// Those written to since TCP last had nothing left to deliver.
    in_flight: FxHashSet<NodeId>,
    scratch: Scratch,
    room: Room,
    inputs: VecDeque<Input>,
    /// Until the core has taken its `LinkReset`, what it sends was meant for the broken link.
    resets_owed: Vec<NodeId>,
    resets: u64,
    inspect_at: Instant,
    tunnels: Tunnels,
    /// Peers whose last link was made with a certificate that is no longer trusted.
    shunned: BTreeSet<NodeId>,
    /// Control clients that have come by tunnels, and their users.
    pub visitors: Vec<(UnixStream, Owner)>,
}

#[derive(Default)]
struct Link {
    queue: Queue,
    /// `None` while we dial.
    open: Option<Open>,
}

struct Open {
    number: usize,
    connection: Box<Connection>,
    /// Of the peer's greeting.
    serial: u64,
    /// How many inspections in a row have found it in the way, and sending nothing.
    idle_inspections: u8,
}

impl Links {
    pub fn new(
        us: Introduction,
        listener: TcpListener,
        registry: Registry,
        reassembly_bytes: usize,
    ) -> io::Result<Self> {
        Ok(Self {
            porch: Porch::new(us, listener, registry)?,
            links: FxHashMap::default(),
            owners: FxHashMap::default(),
            readable: Rota::default(),
            greeting: BTreeMap::new(),
            closing: Vec::new(),
            writable: Rota::default(),
            blocked: FxHashMap::default(),
            in_flight: FxHashSet::default(),
            scratch: Scratch::default(),
            room: Room::new(reassembly_bytes),
            inputs: VecDeque::new(),
            resets_owed: Vec::new(),
            resets: 0,
            inspect_at: Instant::now(),
            tunnels: Tunnels::default(),
            shunned: BTreeSet::new(),
            visitors: Vec::new(),
        })
    }

    pub fn send(&mut self, to: NodeId, frame: Frame, peers: &mut Peers) {
        if self.resets_owed.contains(&to) {
            return;
        }
        self.links.entry(to).or_insert_with(|| {
            self.porch.dial(to, peers);
            Link::default()
        });
        self.enqueue(to, |queue| queue.push(frame));
    }

    pub fn open_tunnel(
        &mut self,
        to: &driftline_arbiter::Entry,
        client: Departing,
        user: &Owner,
        is_admin: bool,
    ) {
        self.tunnels.dial(&self.porch.us, to, client, user, is_admin);
    }

    pub fn disconnect(&mut self, peer: NodeId) {
        self.close(peer);
        self.inputs.retain(|input| !matches!(input, Input::Frame { from, .. } if *from == peer));
    }

    pub fn on_revived(&mut self, peer: NodeId) {
        match self.links.get_mut(&peer).and_then(Link::unanswered_retries) {
            Some(0) => {}
            Some(_) => self.reset(peer, &Fault::BackingOff),
            None => self.porch.hurry(peer),
        }
    }

    /// The core must be given each of these before any more is read or written.
    pub fn next_input(&mut self) -> Option<Input> {
        let input = self.inputs.pop_front()?;
        if let Input::LinkReset(peer) = input
            && let Some(index) = self.resets_owed.iter().position(|&owed| owed == peer)
        {
            self.resets_owed.swap_remove(index);
        }
        Some(input)
    }

    pub fn on_listener_event(&mut self) {
        self.porch.on_listener_event();
    }

    pub fn on_event(&mut self, number: usize, event: &Event) {
        let closed = event.is_read_closed() || event.is_error();
        if closed && !self.closing.contains(&number) {
            self.closing.push(number);
        }
        if closed || event.is_readable() || !self.owners.contains_key(&number) {
            self.await_reading(number);
        }
        if event.is_writable()
            && let Some(peer) = self.blocked.remove(&number)
        {
            self.writable.push(peer);
        }
    }

    pub fn on_time(&mut self, now: Instant, peers: &mut Peers) {
        self.porch.on_time(now, peers, |number| self.greeting.contains_key(&number));
        if self.inspect_at <= now {
            self.inspect_at = now + INSPECTION_GAP;
            self.reset_stuck_links();
            self.clear_the_way();
        }
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        let busy =
            !(self.readable.is_empty() && self.writable.is_empty() && self.greeting.is_empty());
        if busy { Some(Instant::now()) } else { self.porch.next_deadline() }
    }

    pub fn readable_count(&self) -> usize {
        self.readable.len()
    }

    pub fn writable_count(&self) -> usize {
        self.writable.len()
    }

    /// Since when a link has waited for its turn to be read or written.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.readable.waiting_since().into_iter().chain(self.writable.waiting_since()).min()
    }

    /// Since when a handshake has waited for its next step.
    pub fn greeting_since(&self) -> Option<Instant> {
        self.greeting.values().min().copied()
    }

    /// Reads once from the connection whose turn it is.
    pub fn read_next(&mut self, peers: &mut Peers) {
        if let Some(number) = self.readable.pop() {
            self.read_connection(number, peers);
        }
    }

    /// Takes one handshake a step further, if any waits.
    pub fn greet_next(&mut self, peers: &mut Peers) -> bool {
        self.greeting.pop_first().map(|(number, _)| self.read_connection(number, peers)).is_some()
    }

    fn await_reading(&mut self, number: usize) {
        if self.owners.contains_key(&number) {
            self.readable.push(number);
        } else {
            self.greeting.entry(number).or_insert_with(Instant::now);
        }
    }

    fn read_connection(&mut self, number: usize, peers: &mut Peers) {
        let received = match self.owners.get(&number) {
            Some(&peer) => self.read(peer).unwrap_or_else(|fault| {
                self.reset(peer, &fault);
                Received::Nothing
            }),
            None => {
                let (received, greeted) = self.porch.advance(number, &mut self.scratch);
                if let Some(greeted) = greeted {
                    self.on_greeted(number, greeted, peers);
                }
                received
            }
        };
        match received {
            Received::Nothing => self.closing.retain(|&other| other != number),
            Received::Short if !self.closing.contains(&number) => {}
            Received::Short | Received::Full => self.await_reading(number),
        }
    }

    /// Writes once to the link whose turn it is.
    pub fn write_next(&mut self) {
        let Some(peer) = self.writable.pop() else { return };
        if let Err(fault) = self.write(peer) {
            self.reset(peer, &fault);
        }
    }

    pub fn usage(&self) -> LinkUsage {
        LinkUsage {
            open: self.owners.len() as u64,
            queued_bytes: self.links.values().map(|link| link.queue.bytes() as u64).sum(),
            resets: self.resets,
            rejected: self.porch.rejected,
        }
    }

    fn enqueue(&mut self, to: NodeId, push: impl FnOnce(&mut Queue)) {
        let Some(Link { queue, .. }) = self.links.get_mut(&to) else { return };
        push(queue);
        self.writable.push(to);
    }

    fn reset_stuck_links(&mut self) {
        for peer in std::mem::take(&mut self.in_flight) {
            let Some(Link { open: Some(open), .. }) = self.links.get_mut(&peer) else { continue };
            if open.connection.unanswered_retries() >= RETRIES_MAX {
                self.reset(peer, &Fault::BackingOff);
            } else if open.connection.session.in_flight {
                self.in_flight.insert(peer);
            }
        }
    }

    fn clear_the_way(&mut self) {
        for peer in self.room.in_the_way() {
            let Some(Link { open: Some(open), .. }) = self.links.get_mut(&peer) else { continue };
            // If the link waits for its turn here, that it is slow is our own fault.
            if !self.readable.contains(open.number) && !self.writable.contains(peer) {
                open.idle_inspections += 1;
            }
            if open.idle_inspections >= IDLE_INSPECTIONS_MAX {
                self.reset(peer, &Fault::InTheWay);
            }
        }
    }

    fn give_room(&mut self) {
        while let Some((peer, lane)) = self.room.give() {
            self.enqueue(peer, |queue| queue.push_go(lane));
        }
    }

    fn read(&mut self, from: NodeId) -> Result<Received, Fault> {
        let Some(Link { open: Some(open), .. }) = self.links.get_mut(&from) else {
            return Ok(Received::Nothing);
        };
        open.idle_inspections = 0;
        let received = open.connection.receive(&mut self.scratch, &mut |bytes| {
            self.inputs.push_back(decode(from, bytes)?);
            Ok(())
        })?;
        // TLS may have had something to answer.
        if open.connection.session.is_blocked() {
            self.blocked.insert(open.number, from);
        }
        for news in open.connection.reassembly.take_news() {
            match news {
                News::Begun { lane, bytes } => self.room.ask(from, lane, bytes),
                News::Whole(lane) => self.room.release(from, lane),
                News::Go(lane) => self.enqueue(from, |queue| queue.on_go(lane)),
            }
        }
        self.give_room();
        Ok(received)
    }

    fn write(&mut self, peer: NodeId) -> Result<(), Fault> {
        let Some(Link { queue, open: Some(open) }) = self.links.get_mut(&peer) else {
            return Ok(());
        };
        self.in_flight.insert(peer);
        let session = &mut open.connection.session;
        session.flush()?;
        if !session.is_blocked() && queue.has_output() {
            queue.pop(|plain| session.send(plain, &mut self.scratch))?;
        }
        if session.is_blocked() {
            self.blocked.insert(open.number, peer);
        } else if queue.has_output() {
            self.writable.push(peer);
        }
        Ok(())
    }

    fn on_greeted(&mut self, number: usize, greeted: Greeted, peers: &mut Peers) {
        let Greeted { mut connection, peer, serial, caller, visitor, frames } = greeted;
        if let Some(user) = visitor {
            self.closing.retain(|&other| other != number);
            return self
                .on_visit(connection, user)
                .unwrap_or_else(|fault| debug!("dropped a tunnel: {fault}"));
        }
        if let Some(caller) = caller {
            if !self.may_welcome(&caller, serial, peers) {
                return debug!("dropped a connection from {}: {}", caller.name, Fault::Crossed);
            }
            let welcome = self.porch.us.welcome().to_piece();
            if connection.session.send(&welcome, &mut self.scratch).is_err() {
                return;
            }
            peers.meet(caller);
        }
        if self.links.get(&peer).is_some_and(|link| link.open.is_some()) {
            self.reset(peer, &Fault::Crossed);
        }
        self.porch.stop_dialling(peer);
        self.links.entry(peer).or_default().open =
            Some(Open { number, connection, serial, idle_inspections: 0 });
        self.owners.insert(number, peer);
        self.shunned.remove(&peer);
        self.writable.push(peer);
        match frames.iter().map(|bytes| decode(peer, bytes)).collect::<Result<Vec<_>, _>>() {
            Ok(inputs) => self.inputs.extend(inputs),
            Err(fault) => self.reset(peer, &fault),
        }
    }

    fn on_visit(&mut self, mut connection: Box<Connection>, user: Owner) -> Result<(), Fault> {
        connection.session.send(&self.porch.us.welcome().to_piece(), &mut self.scratch)?;
        self.porch.release(&mut connection.session.socket)?;
        self.visitors.push((self.tunnels.accept(connection)?, user));
        Ok(())
    }

    fn may_welcome(
        &self,
        caller: &driftline_arbiter::Entry,
        serial: u64,
        peers: &mut Peers,
    ) -> bool {
        // The certificate vouches for the name; the roster, for the name's id.
        if peers.find(caller.id).is_some_and(|known| known.name != caller.name) {
            return false;
        }
        match self.links.get(&caller.id).and_then(|link| link.open.as_ref()) {
            // Otherwise it said hello before it agreed to the present link, and has since hung up.
            Some(open) => serial > open.serial,
            // When two hellos cross, the lower id's stands.
            None => caller.id < self.porch.us.me.id || !self.porch.has_said_hello(caller.id),
        }
    }

    fn reset(&mut self, peer: NodeId, fault: &Fault) {
        if fault.is_routine() {
            debug!("reset the link to node {peer}: {fault}");
        } else {
            warn!("reset the link to node {peer}: {fault}");
        }
        self.disconnect(peer);
        self.resets += 1;
        self.resets_owed.push(peer);
        self.inputs.push_back(Input::LinkReset(peer));
    }

    fn close(&mut self, peer: NodeId) {
        self.porch.stop_dialling(peer);
        let Some(link) = self.links.remove(&peer) else { return };
        self.room.release_all(peer);
        self.give_room();
        if let Some(open) = link.open {
            self.owners.remove(&open.number);
            self.blocked.remove(&open.number);
            // The kernel would otherwise go on trying to deliver what we have given up.
            tcp::set_reset_on_close(&open.connection.session.socket, true).ok();
        }
    }
}

impl Link {
    fn unanswered_retries(&mut self) -> Option<u8> {
        Some(self.open.as_mut()?.connection.unanswered_retries())
    }
}

fn decode(from: NodeId, bytes: &[u8]) -> Result<Input, Fault> {
    let frame = Frame::decode(bytes).map_err(|_| Fault::Malformed("a malformed frame"))?;
    Ok(Input::Frame { from, frame })
}
