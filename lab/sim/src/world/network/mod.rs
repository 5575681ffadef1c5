//! Every host's mesh and link layer, as the mesh's contract describes them, and the network between.
//!
//! It carries any kind of frame, so that the mesh can also be tested without a core.

mod channels;
mod connection;
mod filters;
mod heart;
mod inputs;
mod lifelines;
mod links;
mod room;
mod stream;
mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftline_core::Relaying;
use driftline_mesh::{Carriage, Datagram, Mesh, NodeId, PeerEvent, Roster, Time};

use self::channels::{Letter, Port};
use self::connection::{Connection, Side};
pub use self::filters::Frames;
pub(crate) use self::filters::Treatment;
pub use self::heart::Packets;
use self::heart::{Heart, id, time};
use self::inputs::{Arrived, Inputs};
pub(crate) use self::lifelines::Lifelines;
use self::lifelines::Segment;
use self::wire::Item;
use super::env::{Env, HostId, Life};
use crate::time::MS;

/// What the network needs to know of a frame.
pub(crate) trait Payload {
    fn kind(&self) -> &'static str;
    fn lane(&self) -> u64;
    fn bytes(&self) -> usize;
    fn is_urgent(&self) -> bool;
    fn expects_answer(&self) -> bool {
        false
    }
}

pub(crate) struct Network<F> {
    give_up: Duration,
    hearts: Vec<Heart>,
    ports: Vec<Port>,
    /// What each host's link layer has for each peer.
    links: BTreeMap<(HostId, HostId), Link<F>>,
    connections: Vec<Connection<F>>,
    filters: Vec<(Frames, Treatment)>,
    /// The connections from which a filter has dropped a frame.
    tampered: Vec<usize>,
    inputs: Vec<Inputs<F>>,
}

/// Something that the network has planned.
pub(crate) enum Step {
    Beat(HostId),
    Datagram {
        from: HostId,
        to: HostId,
        datagram: Datagram,
    },
    /// A datagram reaches its socket, and must wait for the shared core.
    Enqueue {
        from: HostId,
        to: HostId,
        datagram: Datagram,
    },
    /// The datagram of a lifeline or a knock may have got one step further.
    Segment(Box<Segment>),
    /// The heartbeat thread wakes the main loop for orders.
    Ring(HostId),
    /// A datagram of a channel reaches its host.
    Letter(Box<Letter>),
    /// A main loop lets its transport send.
    Transmit(HostId),
    /// A main loop that is behind takes its next turn.
    Turn(HostId),
    InspectRoom(HostId),
    Connect(usize),
    /// The next thing on one side's wire may have arrived.
    Arrive {
        connection: usize,
        side: usize,
    },
    Inspect {
        connection: usize,
        side: usize,
    },
    /// One side learns that its connection is dead.
    Reset {
        connection: usize,
        side: usize,
    },
}

/// Something for a core, from or about a peer.
pub(crate) enum Delivery<F> {
    Frame(F),
    Event(PeerEvent),
}

struct Link<F> {
    /// Frames that wait for `open`.
    queue: Vec<F>,
    dials: Vec<usize>,
    open: Option<usize>,
    /// The mesh has been told that frames use this link.
    is_used: bool,
}

impl<F: Payload> Network<F> {
    pub fn new(give_up: Duration) -> Self {
        Self {
            give_up,
            hearts: Vec::new(),
            ports: Vec::new(),
            links: BTreeMap::new(),
            connections: Vec::new(),
            filters: Vec::new(),
            tampered: Vec::new(),
            inputs: Vec::new(),
        }
    }

    /// Starts the mesh of the next host.
    pub fn boot(&mut self, env: &mut Env, roster: Arc<Roster>) {
        self.hearts.push(Heart::new(env, self.hearts.len(), roster, self.give_up));
        self.ports.push(Port::new(env));
        self.inputs.push(Inputs::default());
    }

    /// Starts the mesh of a host afresh, which is sound only if no other has had a session with it.
    pub fn reboot(&mut self, env: &mut Env, host: HostId, roster: Arc<Roster>) {
        self.hearts[host] = Heart::new(env, host, roster, self.give_up);
    }

    pub fn mesh(&self, host: HostId) -> &Mesh {
        &self.hearts[host].mesh
    }

    pub fn relaying(&self, env: &Env, host: HostId) -> Relaying {
        let is_spliced = |it: &&Connection<F>| {
            it.relay == Some(host) && !it.severed && !it.sides.contains(&Side::Closed)
        };
        let links = self.connections.iter().filter(is_spliced).count() as u64;
        Relaying { links, heartbeats: self.mesh(host).may_be_needed(time(env, host)) }
    }

    pub fn packets_sent(&self, host: HostId) -> Packets {
        self.hearts[host].sent
    }

    pub fn wakings(&self, host: HostId) -> u64 {
        self.hearts[host].wakings
    }

    pub fn set_roster(&mut self, env: &mut Env, host: HostId, roster: Arc<Roster>) {
        self.tell(env, host, host, |mesh, now, _| mesh.set_roster(now, roster));
    }

    pub fn supersede(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        self.tell(env, host, peer, Mesh::on_superseded);
    }

    pub fn report_overrun(&mut self, env: &mut Env, host: HostId) {
        self.tell(env, host, host, |mesh, now, _| mesh.on_overrun(now));
    }

    pub fn report_death(&mut self, env: &mut Env, host: HostId, dead: HostId) {
        self.tell(env, host, dead, |mesh, _, dead| mesh.on_death(dead));
    }

    pub fn watch(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        self.tell(env, host, peer, Mesh::watch);
    }

    pub fn probe(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        self.tell(env, host, peer, Mesh::probe);
    }

    pub fn release(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        if let Some(open) = self.links.get(&(host, peer)).and_then(|link| link.open) {
            let connection = &mut self.connections[open];
            connection.is_released[connection.side_of(host)] = true;
        }
        self.drop_link(env, host, peer);
        self.inputs[host].forget(peer);
        self.tell(env, host, peer, Mesh::release);
    }

    pub fn send(&mut self, env: &mut Env, host: HostId, peer: HostId, frame: F) {
        let link = self.use_link(env, host, peer);
        match link.open {
            Some(open) => self.push(env, open, host, Item::Frame(frame)),
            None => link.queue.push(frame),
        }
    }

    /// Returns the host, if any, that must now be polled until it has nothing.
    pub fn step(&mut self, env: &mut Env, step: Step) -> Option<HostId> {
        match step {
            Step::Beat(host) => self.hearts[host].on_beat(env),
            Step::Datagram { from, to, datagram } => {
                self.hearts[to].on_datagram(env, from, Carriage::Udp, datagram)
            }
            Step::Enqueue { from, to, datagram } => {
                env.core.busy_until = env.core.busy_until.max(env.now) + env.core.cost;
                env.plan(env.core.busy_until, Step::Datagram { from, to, datagram });
            }
            Step::Segment(segment) => env.aside(|env| {
                if let Some(Segment { from, to, carriage, datagram, .. }) = segment.advance(env) {
                    self.hearts[to].on_datagram(env, from, carriage, datagram);
                }
            }),
            Step::Ring(host) if env.hosts[host].life == Life::Up => {
                self.hearts[host].is_ringing = false;
                return Some(host);
            }
            Step::Ring(_) => {}
            Step::Letter(letter) => return self.on_letter(env, *letter),
            Step::Transmit(host) => self.transmit(env, host),
            Step::Turn(host) => return self.inputs[host].on_turn(env, host),
            Step::InspectRoom(host) => return self.inspect_room(env, host),
            Step::Connect(connection) => self.connect(env, connection),
            Step::Arrive { connection, side } => return self.arrive(env, connection, side),
            Step::Inspect { connection, side } => {
                self.connections[connection].wires[side].is_inspected = false;
                self.inspect(env, connection, side);
            }
            Step::Reset { connection, side } => return self.reset(env, connection, side),
        }
        None
    }

    /// Carries out the host's orders until one has something for its core. A frame that has arrived
    /// comes after them all.
    pub fn poll(&mut self, env: &mut Env, host: HostId) -> Option<(HostId, Delivery<F>)> {
        while let Some(order) = self.hearts[host].mesh.poll_order() {
            if let Some((peer, event)) = self.obey(env, host, order) {
                return Some((peer, Delivery::Event(event)));
            }
        }
        while let Some(Arrived { peer, connection, frame, .. }) = self.inputs[host].take(env, host)
        {
            let connection = &self.connections[connection];
            if connection.sides[connection.side_of(host)] == Side::Open {
                self.use_link(env, host, peer);
                return Some((peer, Delivery::Frame(frame)));
            }
        }
        self.transmit(env, host);
        None
    }

    /// The host has other work for a further turn of its main loop.
    pub fn plan_turn(&mut self, env: &mut Env, host: HostId) {
        self.inputs[host].plan_turn(env, host);
    }

    /// The host's main loop runs again, and after a pause so does its heartbeat thread.
    pub fn wake(&mut self, env: &mut Env, host: HostId) {
        let links = self.links.range((host, 0)..(host + 1, 0));
        for open in links.filter_map(|(_, link)| link.open).collect::<Vec<_>>() {
            self.inspect(env, open, self.connections[open].side_of(host));
        }
        self.hearts[host].wake(env);
        self.ports[host].wake(env, host);
        self.stir(env);
    }

    pub fn sever(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        if let Some(open) = self.links.get(&(host, peer)).and_then(|link| link.open) {
            self.connections[open].sever(env);
        }
    }

    /// The host finds that its link to the peer is dead.
    pub fn reset_link(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        if let Some(connection) = self.links.get(&(host, peer)).and_then(|link| link.open) {
            env.plan(
                env.now,
                Step::Reset { connection, side: self.connections[connection].side_of(host) },
            );
        }
    }

    /// The host has died. If its kernel lives, that ends the connections that it relayed.
    pub fn bury(&mut self, env: &mut Env, host: HostId) {
        if env.hosts[host].life == Life::Killed {
            self.send_last_goodbyes(env, host);
        }
        self.links.extract_if((host, 0)..(host + 1, 0), |_, _| true).for_each(drop);
        for connection in &mut self.connections {
            if connection.hosts.contains(&host) {
                connection.close(env, connection.side_of(host));
            } else if connection.relay == Some(host) && env.hosts[host].life == Life::Dark {
                connection.severed = true;
            } else if connection.relay == Some(host) {
                connection.sever(env);
            }
        }
    }

    pub fn filter(&mut self, frames: Frames, treatment: Treatment) {
        self.filters.push((frames, treatment));
    }

    pub fn unfilter(&mut self, env: &mut Env, gone: impl Fn(&Frames) -> bool) {
        self.filters.retain(|(frames, _)| !gone(frames));
        self.stir(env);
    }

    /// Resets every link from which a filter has dropped a frame, as the mesh's contract requires.
    pub fn reset_tampered(&mut self, env: &mut Env) {
        for connection in self.tampered.drain(..) {
            env.plan(env.now, Step::Reset { connection, side: 0 });
        }
    }

    /// Whether a filter is holding up one of these frames now.
    pub fn holds(&self, env: &Env, frames: Frames) -> bool {
        self.connections.iter().any(|Connection { hosts, wires, .. }| {
            (0..2).any(|side| {
                matches!(wires[side].arriving(env.now), Some(Item::Frame(frame))
                    if frames.catches(env, frame.kind(), hosts[side], hosts[1 - side]))
            })
        })
    }

    /// Looks again at everything that was waiting for a main loop or a filter.
    pub fn stir(&mut self, env: &mut Env) {
        let now = env.now;
        for connection in &self.connections {
            for side in (0..2).filter(|&side| connection.wires[side].arriving(now).is_some()) {
                let at = now + env.rng.u64(..MS);
                env.plan(at, Step::Arrive { connection: connection.id, side });
            }
        }
    }

    /// A call from the host's main loop to its mesh.
    fn tell(
        &mut self,
        env: &mut Env,
        host: HostId,
        peer: HostId,
        call: impl FnOnce(&mut Mesh, Time, NodeId),
    ) {
        call(&mut self.hearts[host].mesh, time(env, host), id(env, peer));
        self.hearts[host].follow_up(env);
    }

    fn link(&mut self, host: HostId, peer: HostId) -> &mut Link<F> {
        let new = || Link { queue: Vec::new(), dials: Vec::new(), open: None, is_used: false };
        self.links.entry((host, peer)).or_insert_with(new)
    }

    fn use_link(&mut self, env: &mut Env, host: HostId, peer: HostId) -> &mut Link<F> {
        if !std::mem::replace(&mut self.link(host, peer).is_used, true) {
            self.tell(env, host, peer, Mesh::use_link);
        }
        self.link(host, peer)
    }

    fn drop_link(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        let Some(link) = self.links.remove(&(host, peer)) else { return };
        for connection in link.dials.into_iter().chain(link.open) {
            self.close(env, connection, self.connections[connection].side_of(host));
        }
    }

    fn close(&mut self, env: &mut Env, connection: usize, side: usize) {
        let Connection { hosts, sides, .. } = self.connections[connection];
        self.leave_channel(env, connection, side);
        self.connections[connection].close(env, side);
        if sides[side] == Side::Open {
            self.ports[hosts[side]].room.on_closed(id(env, hosts[1 - side]));
            self.give_room(env, hosts[side]);
        }
    }

    fn push(&mut self, env: &mut Env, connection: usize, from: HostId, item: Item<F>) {
        let side = self.connections[connection].side_of(from);
        match self.connections[connection].is_channel() {
            true => self.write_to_channel(env, connection, side, item),
            false => self.connections[connection].push(env, side, item),
        }
    }
}
