//! What a host's link layer does: it carries out the mesh's orders, and reports what arrives.

use std::ops::RangeInclusive;
use std::time::Duration;

use driftline_mesh::{Greeting, Mesh, Order, PeerEvent, Route};

use super::connection::{Connection, Finding, Purpose, Side};
use super::heart::{host_of, id};
use super::inputs::Arrived;
use super::wire::Item;
use super::{Network, Payload, Step, Treatment};
use crate::time::{MS, Micros, SECOND};
use crate::world::env::{Env, HostId, Life};

const REDIAL: RangeInclusive<Micros> = 50 * MS..=SECOND;
/// How soon to look again at something that waits for a main loop which stands still.
pub(super) const RECHECK: Micros = 20 * MS;

impl<F: Payload> Network<F> {
    /// Returns what the order has for the core.
    pub(super) fn obey(
        &mut self,
        env: &mut Env,
        host: HostId,
        order: Order,
    ) -> Option<(HostId, PeerEvent)> {
        let relay =
            |route| if let Route::Via(node) = route { Some(host_of(env, node)) } else { None };
        match order {
            Order::Dial { peer, route: Route::Direct, epoch, tested }
                if env.conditions.channels =>
            {
                let peer = host_of(env, peer);
                self.dial_channel(env, [host, peer], Purpose::Link { epoch, tested });
                self.tell(env, host, peer, Mesh::on_dial_queued);
            }
            Order::Dial { peer, route, epoch, tested } => {
                let (hosts, relay) = ([host, host_of(env, peer)], relay(route));
                self.fall_back(env, hosts);
                self.dial(env, hosts, relay, Purpose::Link { epoch, tested }, 0);
            }
            Order::Test { peer, route } => {
                let (hosts, relay) = ([host, host_of(env, peer)], relay(route));
                self.fall_back(env, hosts);
                self.dial(env, hosts, relay, Purpose::Test, 0);
            }
            Order::Open { peer, connection, is_padded, .. } => {
                self.open(env, host, host_of(env, peer), connection as usize, is_padded);
            }
            Order::Refuse { connection } => {
                let connection = connection as usize;
                match self.connections[connection].side_of(host) {
                    1 if self.connections[connection].is_channel() => {
                        self.refuse_hello(env, connection)
                    }
                    side => self.hang_up(env, connection, side),
                }
            }
            Order::Close { peer, event } => {
                self.drop_link(env, host, host_of(env, peer));
                return event.map(|event| (host_of(env, peer), event));
            }
            Order::Report { peer, event } => return Some((host_of(env, peer), event)),
            Order::Hold { peer } => self.inputs[host].hold(host_of(env, peer)),
            Order::Admit { peer } => self.inputs[host].admit(host_of(env, peer)),
            Order::Spare { peer, absent } => {
                let peer = host_of(env, peer);
                self.tell_transport(env, host, peer, |it, now, peer| it.spare(now, peer, absent));
            }
            Order::Carry { peer, datagram } => {
                let open = self.links.get(&(host, host_of(env, peer)))?.open?;
                self.push(env, open, host, Item::Carried(datagram));
            }
        }
        None
    }

    /// The handshakes of TCP and TLS have had their time.
    pub(super) fn connect(&mut self, env: &mut Env, id: usize) {
        let connection = &mut self.connections[id];
        if connection.sides[0] == Side::Closed {
            return;
        }
        if env.stands_still(connection.hosts[0]) {
            return env.plan(env.now + RECHECK, Step::Connect(id));
        }
        self.hearts[connection.hosts[0]].sent.probing += 1;
        match connection.purpose {
            _ if !connection.connects(env) => {
                connection.severed = true;
                self.hang_up(env, id, 0);
            }
            Purpose::Link { tested: false, .. } => connection.push(env, 0, Item::Greeting),
            Purpose::Link { .. } | Purpose::Test => connection.push(env, 0, Item::Padding),
        }
    }

    /// Lets the next item on a wire arrive, if it can.
    pub(super) fn arrive(&mut self, env: &mut Env, id: usize, side: usize) -> Option<HostId> {
        let connection = &mut self.connections[id];
        let (from, to) = (connection.hosts[side], connection.hosts[1 - side]);
        let item = connection.wires[side].arriving(env.now)?;
        let treatment = self.filters.iter().find_map(|&(frames, treatment)| {
            matches!(item, Item::Frame(frame) if frames.catches(env, frame.kind(), from, to))
                .then_some(treatment)
        });
        let bytes = item.bytes();
        if treatment == Some(Treatment::Hold) || !connection.lets_arrive(env, side, bytes) {
            return None;
        }
        let item = connection.wires[side].pop()?;
        if connection.wires[side].arriving(env.now).is_some() {
            env.plan(env.now, Step::Arrive { connection: id, side });
        }
        match item {
            Item::Close if connection.severed => return None,
            Item::Close => return self.reset(env, id, 1 - side),
            _ if connection.severed || connection.sides[1 - side] == Side::Closed => {
                let at = env.now + connection.latency(env);
                env.plan(at, Step::Reset { connection: id, side });
                return None;
            }
            Item::Frame(_) if treatment.is_some() => {
                self.tampered.push(id);
                return None;
            }
            Item::Frame(frame) => {
                self.inputs[to].push(Arrived { at: env.now, peer: from, connection: id, frame })
            }
            Item::Carried(datagram) => {
                self.tell(env, to, from, |mesh, now, from| mesh.on_carried(now, from, datagram));
            }
            Item::Vanguard | Item::Go(_) => {}
            Item::Padding if side == 0 => connection.push(env, 1, Item::Padding),
            Item::Padding | Item::Greeting => self.shake_hands(env, id, 1 - side, &item),
        }
        Some(to)
    }

    /// One side finds its connection dead.
    pub(super) fn reset(&mut self, env: &mut Env, id: usize, side: usize) -> Option<HostId> {
        let Connection { hosts, sides, purpose, .. } = self.connections[id];
        if sides[side] != Side::Closed && env.stands_still(hosts[side]) {
            env.plan(env.now + RECHECK, Step::Reset { connection: id, side });
            return None;
        }
        if side == 0 && sides[0] == Side::Greeting && sides[1] == Side::Closed {
            self.tell(env, hosts[0], hosts[1], Mesh::on_dial_refused);
        }
        self.hang_up(env, id, side);
        let (Side::Open, Purpose::Link { epoch, .. }) = (sides[side], purpose) else { return None };
        self.tell(env, hosts[side], hosts[1 - side], |mesh, now, peer| {
            mesh.on_link_broken(now, peer, epoch);
        });
        Some(hosts[side])
    }

    pub(super) fn inspect(&mut self, env: &mut Env, id: usize, side: usize) {
        let Connection { hosts, sides, purpose, .. } = self.connections[id];
        if let (Side::Open, Purpose::Link { epoch, .. }) = (sides[side], purpose)
            && env.hosts[hosts[side]].life == Life::Up
        {
            while let Some(finding) = self.connections[id].inspect(env, side) {
                let true_now = env.now;
                self.tell(env, hosts[side], hosts[1 - side], |mesh, now, peer| match finding {
                    Finding::Flowing => mesh.on_link_flowing(now, peer, epoch),
                    Finding::Stalled { since } => {
                        let since = now - Duration::from_micros(true_now - since);
                        mesh.on_link_stalled(now, peer, epoch, since);
                    }
                });
            }
        }
        self.connections[id].keep_inspecting(env, side);
    }

    pub(super) fn dial(
        &mut self,
        env: &mut Env,
        hosts: [HostId; 2],
        relay: Option<HostId>,
        purpose: Purpose,
        delay: Micros,
    ) {
        let id = self.connections.len();
        let connection = Connection::new(env, id, hosts, relay, purpose);
        let handshakes: Micros = (0..4).map(|_| connection.latency(env)).sum();
        env.plan(env.now + delay + handshakes, Step::Connect(id));
        self.connections.push(connection);
        self.link(hosts[0], hosts[1]).dials.push(id);
    }

    /// A test has come back to its dialler, or a greeting has come to either side.
    pub(super) fn shake_hands(
        &mut self,
        env: &mut Env,
        connection: usize,
        side: usize,
        item: &Item<F>,
    ) {
        let Connection { hosts, relay, purpose, .. } = self.connections[connection];
        let (host, peer) = (hosts[side], hosts[1 - side]);
        let route = relay.map_or(Route::Direct, |relay| Route::Via(id(env, relay)));
        match (purpose, item) {
            (Purpose::Test, _) => {
                self.hang_up(env, connection, side);
                self.tell(env, host, peer, |mesh, now, peer| mesh.on_test_passed(now, peer, route));
            }
            (Purpose::Link { .. }, Item::Padding) => {
                self.push(env, connection, host, Item::Greeting)
            }
            (Purpose::Link { epoch, tested }, _) => {
                if side == 1 && relay.is_some() {
                    self.give_way(env, host, peer, epoch);
                }
                let is_by_tcp = !self.connections[connection].is_channel();
                let is_fallback = env.conditions.channels && is_by_tcp && relay.is_none();
                self.tell(env, host, peer, |mesh, now, peer| {
                    let (connection, dialled) = (connection as u64, side == 0);
                    mesh.on_greeting(
                        now,
                        Greeting { peer, connection, epoch, route, dialled, tested, is_fallback },
                    );
                })
            }
        }
    }

    fn open(&mut self, env: &mut Env, host: HostId, peer: HostId, id: usize, is_padded: bool) {
        let link = self.link(host, peer);
        assert!(link.open.replace(id).is_none(), "the mesh opened a second link");
        let (dials, queue) = (std::mem::take(&mut link.dials), std::mem::take(&mut link.queue));
        for other in dials.into_iter().filter(|&other| other != id) {
            self.close(env, other, 0);
        }
        let connection = &mut self.connections[id];
        let side = connection.side_of(host);
        assert!(connection.sides[side] == Side::Greeting, "the mesh opened a closed connection");
        connection.sides[side] = Side::Open;
        let welcome = (side == 1 && !connection.is_channel()).then_some(Item::Greeting);
        if connection.is_channel() {
            self.open_channel(env, id, side, is_padded);
        }
        let opening = welcome.into_iter().chain(is_padded.then_some(Item::Vanguard));
        for item in opening.chain(queue.into_iter().map(Item::Frame)) {
            self.push(env, id, host, item);
        }
    }

    /// Closes one side of a connection. If that was a dial, it starts again.
    fn hang_up(&mut self, env: &mut Env, id: usize, side: usize) {
        let Connection { hosts, relay, purpose, sides, .. } = self.connections[id];
        self.close(env, id, side);
        if let (0, Side::Greeting, Purpose::Link { .. }) = (side, sides[side], purpose) {
            self.link(hosts[0], hosts[1]).dials.retain(|&dial| dial != id);
            if self.connections[id].is_channel() {
                return self.dial_channel(env, hosts, purpose);
            }
            let delay = env.rng.u64(REDIAL);
            self.dial(env, hosts, relay, purpose, delay);
        }
    }
}
