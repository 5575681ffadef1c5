//! Many transports without cores or meshes, on a network whose queues are shared and finite.
//!
//! It is quick enough to try a change to the budget on every [`Shape`] within a minute. Nodes write to
//! each other and answer with receipts. Heartbeats share the queues, and show what a mesh would hear.

mod fabric;
mod node;
mod report;
mod shape;

use std::time::Duration;

use driftline_mesh::{NodeId, Time};
use driftline_transport::{Event, Opening, Transmit};
use fastrand::Rng;

use self::fabric::Fabric;
use self::node::{Datagram, Message, Node, Write};
pub use self::report::TransportReport;
pub use self::shape::{Bottleneck, SHAPES, Shape};
use crate::time::{Agenda, Micros, SECOND};

const HEARTBEAT: Micros = SECOND / 2;
/// Stands for back-pressure: a node with this many writes under way makes no more.
const PENDING_WRITES_MAX: usize = 400;
const BULK_WRITES: usize = 64;
/// How long the writes that are under way when the load ends have to finish.
const GRACE: Micros = 120 * SECOND;

/// Runs one shape. The same seed gives the same report.
pub fn run_transports(shape: &Shape, seed: u64) -> TransportReport {
    let mut run = Run {
        shape,
        now: 0,
        rng: Rng::with_seed(seed),
        agenda: Agenda::new(),
        fabric: Fabric::new(shape),
        nodes: (0..shape.nodes).map(|_| Node::new(shape)).collect(),
        distances: (1..shape.nodes).collect(),
        waits: Vec::new(),
        finished_writes: 0,
        report: TransportReport { name: shape.name, ..TransportReport::default() },
    };
    run.start();
    while let Some((now, step)) = run.agenda.pop_until(shape.duration + GRACE)
        && (now < shape.duration || run.report.unfinished_writes > 0)
    {
        run.now = now;
        if !(shape.is_dead)(step.0, now) {
            run.step(step.0, step.1);
        }
    }
    run.finish()
}

enum Step {
    Write,
    Storm,
    Heartbeat,
    /// A heartbeat from this node has reached that one.
    Witnessed(usize),
    Arrive(usize, Datagram),
    Wake,
}

struct Run<'a> {
    shape: &'a Shape,
    now: Micros,
    rng: Rng,
    agenda: Agenda<(usize, Step)>,
    fabric: Fabric,
    nodes: Vec<Node>,
    /// Each node's peers are those whose numbers are so far beyond its own.
    distances: Vec<usize>,
    waits: Vec<Micros>,
    finished_writes: u64,
    report: TransportReport,
}

impl Run<'_> {
    fn start(&mut self) {
        self.rng.shuffle(&mut self.distances);
        self.distances.truncate(self.shape.peers);
        for node in 0..self.shape.nodes {
            self.plan_write(node);
            self.agenda.plan(self.rng.u64(..HEARTBEAT), (node, Step::Heartbeat));
            for &at in self.shape.storms {
                self.agenda.plan(at + self.rng.u64(..SECOND / 100), (node, Step::Storm));
            }
            for to in (self.shape.bulk)(node).into_iter().cycle().take(BULK_WRITES) {
                self.write(node, to, 64 << 10, true);
            }
        }
    }

    fn step(&mut self, node: usize, step: Step) {
        match step {
            Step::Write if self.now < self.shape.duration => {
                let bytes = match self.rng.u8(..100) {
                    ..70 => 160,
                    70..95 => 4_130,
                    95..99 => 8_230,
                    _ => 65_600,
                };
                let to = self.any_peer(node);
                if self.nodes[node].pending_writes < PENDING_WRITES_MAX {
                    self.write(node, to, bytes, false);
                }
                self.plan_write(node);
            }
            Step::Write => {}
            Step::Storm => {
                for distance in self.distances.clone() {
                    self.write(node, (node + distance) % self.shape.nodes, 100, false);
                }
            }
            Step::Heartbeat => {
                self.agenda.plan(self.now + HEARTBEAT, (node, Step::Heartbeat));
                let silence = self.now.saturating_sub(self.nodes[node].heartbeat_arrived);
                self.report.silence = self.report.silence.max(silence);
                let witness = self.any_peer(node);
                if let Some(at) = self.carry_unasked(node, witness, 100) {
                    self.agenda.plan(at, (node, Step::Witnessed(witness)));
                }
            }
            Step::Witnessed(witness) => {
                if let Some(at) = self.carry_unasked(witness, node, 100) {
                    self.nodes[node].heartbeat_arrived = at;
                }
            }
            Step::Arrive(from, datagram) => self.arrive(from, node, datagram),
            Step::Wake if self.nodes[node].wakes == self.now => self.take_turn(node),
            Step::Wake => {}
        }
    }

    fn arrive(&mut self, from: usize, to: usize, datagram: Datagram) {
        let node = &mut self.nodes[to];
        if node.socket_bytes + datagram.bytes() > self.shape.receive_bytes {
            self.report.overflowed_packets += 1;
        } else {
            node.socket_bytes += datagram.bytes();
            node.socket.push((from, self.now, datagram));
            self.wake(to, self.now);
        }
    }

    fn take_turn(&mut self, at: usize) {
        let now = time(self.now);
        self.nodes[at].socket_bytes = 0;
        for (from, came, datagram) in std::mem::take(&mut self.nodes[at].socket) {
            self.receive((from, at), came, datagram);
        }
        let mut packet = Vec::new();
        while let Node { transport, links, .. } = &mut self.nodes[at]
            && let Some(transmit) = transport.poll_transmit(now, links, &mut packet)
        {
            let (to, datagram) = match transmit {
                Transmit::Packet(to) => (to, Datagram::Packet(std::mem::take(&mut packet))),
                Transmit::Hello(to) => (to, Datagram::Hello(now)),
                Transmit::Goodbye(_) => unreachable!("no link is closed"),
            };
            self.post(at, to.0 as usize, datagram);
        }
        let node = &mut self.nodes[at];
        while let Some(event) = node.transport.poll_event() {
            let is_alive = |peer: NodeId| !(self.shape.is_dead)(peer.0 as usize, self.now);
            self.report.stalls +=
                u64::from(matches!(event, Event::Stalled { peer, .. } if is_alive(peer)));
        }
        node.wakes = Micros::MAX;
        node.stands_until = self.now + self.rng.u64(..=(self.shape.starvation)(at));
        if let Some(deadline) = node.transport.next_deadline() {
            assert!(deadline > now, "the transport would keep its driver spinning");
            // The daemon sleeps for whole milliseconds.
            self.wake(
                at,
                self.now + (deadline.since(now).as_micros() as u64).next_multiple_of(1_000),
            );
        }
    }

    fn receive(&mut self, (from, to): (usize, usize), came: Micros, datagram: Datagram) {
        let (node, now, peer) = (&mut self.nodes[to], time(self.now), NodeId(from as u64));
        match datagram {
            Datagram::Hello(sent) => {
                node.transport.debit(now, 1);
                self.post(to, from, Datagram::Welcome(sent, self.now - came));
                self.open(to, from, None, 0);
            }
            Datagram::Welcome(sent, held) => {
                self.open(to, from, Some(sent), held + self.now - came)
            }
            Datagram::Packet(packet) => {
                let mut bytes = 0;
                let count = |more: &[u8]| bytes += more.len();
                if node.transport.on_packet(now, time(came), peer, &packet, count).is_ok() {
                    let link = self.nodes[from].links.0.get_mut(&to).expect("it has sent a packet");
                    link.deliver(bytes).into_iter().for_each(|it| self.on_message(from, to, it));
                }
            }
        }
    }

    fn open(&mut self, at: usize, peer: usize, hello_sent: Option<Time>, held: Micros) {
        let (node, now) = (&mut self.nodes[at], time(self.now));
        if !std::mem::replace(&mut node.links.0.entry(peer).or_default().is_open, true) {
            let packet_bytes = self.shape.packet_bytes;
            let hello_held = Duration::from_micros(held);
            let opening = Opening { packet_bytes, hello_sent, hello_held, is_stalled: false };
            node.transport.open(now, NodeId(peer as u64), opening);
            node.offer(now, peer);
        }
    }

    fn on_message(&mut self, from: usize, to: usize, Message { write, is_receipt }: Message) {
        if !is_receipt {
            return self.nodes[to].send(time(self.now), from, Message { write, is_receipt: true });
        }
        self.nodes[to].pending_writes -= 1;
        self.report.unfinished_writes -= u64::from(self.do_both_live(from, to));
        self.finished_writes += 1;
        let measured = self.shape.duration / 3..self.shape.duration;
        if measured.contains(&self.now) {
            let seconds = (measured.end - measured.start) as f64 / SECOND as f64;
            self.report.writes_per_second += 1.0 / seconds;
            self.report.bytes_per_second += write.bytes as f64 / seconds;
        }
        if !write.is_bulk && measured.contains(&write.began) && from.min(to) >= self.shape.victims {
            self.waits.push(self.now - write.began);
        } else if write.is_bulk && self.now < self.shape.duration {
            self.write(to, from, write.bytes, true);
        }
    }

    fn write(&mut self, from: usize, to: usize, bytes: usize, is_bulk: bool) {
        self.nodes[from].pending_writes += 1;
        self.report.unfinished_writes += u64::from(self.do_both_live(from, to));
        let write = Write { began: self.now, bytes, is_bulk };
        self.nodes[from].send(time(self.now), to, Message { write, is_receipt: false });
        self.wake(from, self.now);
    }

    fn plan_write(&mut self, node: usize) {
        let heat = if node < self.shape.hot_nodes { 10.0 } else { 1.0 };
        let gap = -(1.0 - self.rng.f64()).ln() / self.shape.writes_per_second / heat;
        self.agenda.plan(self.now + (gap * SECOND as f64) as Micros, (node, Step::Write));
    }

    fn wake(&mut self, at: usize, due: Micros) {
        let node = &mut self.nodes[at];
        // Waking takes a little while, in which more may come.
        let due = due.max(node.stands_until) + 20;
        if due < node.wakes {
            node.wakes = due;
            self.agenda.plan(due, (at, Step::Wake));
        }
    }

    fn post(&mut self, from: usize, to: usize, datagram: Datagram) {
        let bytes = datagram.bytes();
        if let Some(at) =
            self.fabric.carry((self.shape, &mut self.rng), self.now, (from, to), bytes)
        {
            self.agenda.plan(at, (to, Step::Arrive(from, datagram)));
        }
    }

    fn carry_unasked(&mut self, from: usize, to: usize, bytes: usize) -> Option<Micros> {
        self.nodes[from].transport.debit(time(self.now), 1);
        self.fabric.carry((self.shape, &mut self.rng), self.now, (from, to), bytes)
    }

    fn any_peer(&mut self, node: usize) -> usize {
        (node + self.distances[self.rng.usize(..self.distances.len())]) % self.shape.nodes
    }

    fn do_both_live(&self, one: usize, other: usize) -> bool {
        ![one, other].iter().any(|&node| (self.shape.is_dead)(node, Micros::MAX))
    }

    fn finish(mut self) -> TransportReport {
        self.waits.sort_unstable();
        let wait =
            |percent: usize| self.waits.get(self.waits.len() * percent / 100).copied().unwrap_or(0);
        let Fabric { packets, queued_packets, dropped_packets, queued_for, .. } = self.fabric;
        TransportReport {
            waits: [50, 99].map(wait),
            packets_per_write: packets as f64 / self.finished_writes as f64,
            dropped: dropped_packets as f64 / queued_packets.max(1) as f64,
            queued_for: queued_for / (queued_packets - dropped_packets).max(1),
            ..self.report
        }
    }
}

fn time(micros: Micros) -> Time {
    Time(micros.cast_signed())
}
