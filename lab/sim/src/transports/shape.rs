//! The networks and loads that the transport is run on.

use crate::queue::Capacity;
use crate::time::{MS, Micros, SECOND};

/// A network, the nodes on it, and what they send.
#[derive(Clone)]
pub struct Shape {
    pub name: &'static str,
    pub nodes: usize,
    /// How many others each node writes to.
    pub peers: usize,
    pub packet_bytes: usize,
    pub receive_bytes: usize,
    /// One way, from one node to another, without queues.
    pub latency: fn(usize, usize, Micros) -> Micros,
    /// Each packet takes up to this much longer, so that packets overtake each other.
    pub jitter: Micros,
    pub loss_percent: u8,
    pub bottleneck: Option<Bottleneck>,
    /// Of each node, in the sizes of the peak. Each write is answered by a receipt.
    pub writes_per_second: f64,
    /// The first so many nodes write ten times as often.
    pub hot_nodes: usize,
    /// Every node writes a few bytes to each of its peers at once, as when all streams open or close.
    pub storms: &'static [Micros],
    /// To whom a node writes as fast as it can.
    pub bulk: fn(usize) -> Option<usize>,
    /// The longest that a node's main loop stands still between two turns.
    pub starvation: fn(usize) -> Micros,
    /// Whether a node has lost its power by then.
    pub is_dead: fn(usize, Micros) -> bool,
    /// Writes to and from the first so many nodes are not timed, since those are meant to suffer.
    pub victims: usize,
    pub duration: Micros,
}

/// Queues that drop what they have no room for.
#[derive(Clone, Copy)]
pub struct Bottleneck {
    /// Which of them, if any, a packet from one node to another must pass.
    pub queue_of: fn(usize, usize) -> Option<usize>,
    pub capacity: Capacity,
}

/// 300 nodes that each carry the load of one node of the peak.
const CALM: Shape = Shape {
    name: "calm",
    nodes: 300,
    peers: 200,
    packet_bytes: 8_900,
    receive_bytes: 4 << 20,
    latency: |_, _, _| 50,
    jitter: 20,
    loss_percent: 0,
    bottleneck: None,
    writes_per_second: 40.0,
    hot_nodes: 0,
    storms: &[0, 20 * SECOND],
    bulk: |_| None,
    starvation: |_| 0,
    is_dead: |_, _| false,
    victims: 0,
    duration: 30 * SECOND,
};

const FULL: Shape = Shape { name: "full", bottleneck: one_queue(4_000), ..CALM };
const STEADY: Shape = Shape { storms: &[0], ..CALM };

/// One bulk stream, with a few small writes beside it.
const PAIR: Shape = Shape {
    nodes: 2,
    peers: 1,
    packet_bytes: 1_400,
    receive_bytes: 16 << 20,
    jitter: 0,
    bulk: |node| (node == 0).then_some(1),
    duration: 15 * SECOND,
    ..STEADY
};

/// A queue for what goes to each node.
const fn ports(megabits: u64, queue_packets: usize) -> Bottleneck {
    Bottleneck {
        queue_of: |_, to| Some(to),
        capacity: Capacity {
            packets_per_second: u64::MAX,
            bytes_per_second: megabits * 125_000,
            queue_packets,
        },
    }
}

/// One queue for the whole network.
const fn one_queue(queue_packets: usize) -> Option<Bottleneck> {
    Some(Bottleneck { queue_of: |_, _| Some(0), capacity: packets(40_000, queue_packets) })
}

const fn packets(packets_per_second: u64, queue_packets: usize) -> Capacity {
    Capacity { packets_per_second, bytes_per_second: u64::MAX, queue_packets }
}

const fn between_zones(from: usize, to: usize, _: Micros) -> Micros {
    if from % 3 == to % 3 { 50 } else { 40 * MS }
}

pub const SHAPES: &[Shape] = &[
    CALM,
    FULL,
    Shape { name: "full-twice", writes_per_second: 120.0, duration: 90 * SECOND, ..FULL },
    Shape {
        name: "full-uneven",
        hot_nodes: 30,
        writes_per_second: 50.0,
        duration: 60 * SECOND,
        ..FULL
    },
    Shape { name: "shallow", bottleneck: one_queue(200), ..FULL },
    Shape { name: "shallow-twice", bottleneck: one_queue(200), writes_per_second: 120.0, ..FULL },
    Shape { name: "small-packets", packet_bytes: 1_400, ..FULL },
    Shape { name: "2000-nodes", nodes: 2_000, peers: 50, writes_per_second: 18.0, ..FULL },
    Shape {
        name: "one-uplink",
        bottleneck: Some(Bottleneck {
            queue_of: |from, to| ((from < 30) != (to < 30)).then_some(usize::from(to < 30)),
            capacity: packets(1_500, 500),
        }),
        victims: 30,
        ..STEADY
    },
    Shape {
        name: "machines",
        nodes: 1_000,
        peers: 100,
        writes_per_second: 100.0,
        duration: 15 * SECOND,
        storms: &[0],
        jitter: 2 * MS,
        bottleneck: Some(Bottleneck {
            queue_of: |from, to| (from / 50 != to / 50).then_some(from / 50),
            capacity: packets(6_000, 1_000),
        }),
        ..CALM
    },
    Shape { name: "full-starved", starvation: |_| 300 * MS, writes_per_second: 120.0, ..FULL },
    Shape {
        name: "full-long-lossy",
        latency: between_zones,
        loss_percent: 2,
        writes_per_second: 120.0,
        ..FULL
    },
    Shape { name: "steady", ..STEADY },
    Shape {
        name: "one-narrow-peer",
        bottleneck: Some(Bottleneck { queue_of: |_, to| (to == 0).then_some(0), ..ports(2, 100) }),
        packet_bytes: 1_400,
        bulk: |node| (1..4).contains(&node).then_some(0),
        victims: 1,
        ..STEADY
    },
    Shape {
        name: "a-third-dies",
        is_dead: |node, now| node < 100 && now > 15 * SECOND,
        victims: 100,
        duration: 20 * SECOND,
        ..STEADY
    },
    Shape { name: "lossy", loss_percent: 5, ..STEADY },
    Shape { name: "lossy-noisy", loss_percent: 5, jitter: 5 * MS, packet_bytes: 1_400, ..STEADY },
    Shape { name: "jittery", jitter: 30 * MS, ..STEADY },
    Shape { name: "long", latency: between_zones, ..STEADY },
    Shape { name: "long-lossy", latency: between_zones, loss_percent: 5, ..STEADY },
    Shape { name: "starved", starvation: |_| 300 * MS, ..CALM },
    Shape {
        name: "incast",
        nodes: 501,
        peers: 4,
        writes_per_second: 1.0,
        bulk: |node| (node > 0).then_some(0),
        starvation: |node| if node == 0 { 50 * MS } else { 0 },
        victims: 1,
        duration: 12 * SECOND,
        ..STEADY
    },
    Shape {
        name: "incast-at-a-port",
        nodes: 501,
        peers: 4,
        packet_bytes: 1_400,
        writes_per_second: 1.0,
        bottleneck: Some(ports(1_000, 500)),
        bulk: |node| (node > 0).then_some(0),
        victims: 1,
        duration: 12 * SECOND,
        ..STEADY
    },
    Shape { name: "bulk", bottleneck: Some(ports(1_000, 100)), ..PAIR },
    Shape { name: "bulk-lossy", bottleneck: Some(ports(1_000, 1_000)), loss_percent: 5, ..PAIR },
    Shape { name: "bulk-reordered", bottleneck: Some(ports(1_000, 1_000)), jitter: 5 * MS, ..PAIR },
    Shape { name: "bulk-long", bottleneck: Some(ports(200, 300)), latency: between_zones, ..PAIR },
    Shape {
        name: "bulk-long-lossy",
        bottleneck: Some(ports(200, 300)),
        latency: between_zones,
        loss_percent: 2,
        ..PAIR
    },
    Shape {
        name: "bulk-lengthened",
        bottleneck: Some(ports(200, 300)),
        latency: |_, _, now| if now < 2 * SECOND { 50 } else { 40 * MS },
        ..PAIR
    },
    Shape { name: "bulk-narrow", bottleneck: Some(ports(1, 50)), writes_per_second: 1.0, ..PAIR },
];

impl Shape {
    pub fn named(name: &str) -> Option<Self> {
        SHAPES.iter().find(|shape| shape.name == name).cloned()
    }
}
