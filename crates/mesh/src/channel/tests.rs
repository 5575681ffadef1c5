//! Two channels joined by a network that loses, repeats and reorders packets.

use xxhash_rust::xxh3::xxh3_64;

use super::*;

const STEP: Duration = Duration::from_millis(1);

struct Side {
    channel: Channel,
    node: PathStats,
    written: Vec<u8>,
    read: Vec<u8>,
    packets: usize,
}

struct Pair {
    now: Time,
    sides: [Side; 2],
    /// With when each arrives, and at which side.
    flights: Vec<(Time, usize, Vec<u8>)>,
    draws: u64,
    /// Of the packets that are lost, and of those that are repeated and delayed.
    trouble_percent: u64,
}

fn trusting() -> Channel {
    let mut channel = Channel::new(Time(0), false);
    channel.trust();
    channel
}

impl Pair {
    fn new(seed: u64, trouble_percent: u64) -> Self {
        let (sides, flights) = ([Side::new(), Side::new()], Vec::new());
        Self { now: Time(0), sides, flights, draws: seed << 32, trouble_percent }
    }

    fn draw(&mut self, below: u64) -> u64 {
        self.draws += 1;
        xxh3_64(&self.draws.to_le_bytes()) % below
    }

    fn write(&mut self, side: usize, length: u64) {
        let bytes: Vec<_> = (0..length).map(|_| self.draw(256) as u8).collect();
        self.sides[side].channel.write(self.now, &bytes);
        self.sides[side].written.extend(bytes);
    }

    /// Sends what is due, and then lets arrive what is.
    fn step(&mut self) {
        for from in 0..2 {
            let Side { channel, node, .. } = &mut self.sides[from];
            if channel.next_deadline(node).is_some_and(|due| due <= self.now) {
                channel.on_time(self.now);
            }
            channel.poll_flow(self.now, node);
            while let Some(packet) = self.sides[from].packet(self.now) {
                let copies = 1 + u64::from(self.draw(100) < self.trouble_percent);
                for copy in u64::from(self.draw(100) < self.trouble_percent)..copies {
                    let delay = STEP * (1 + copy * self.draw(100)) as u32;
                    self.flights.push((self.now + delay, 1 - from, packet.clone()));
                }
            }
        }
        self.now = self.now + STEP;
        for (_, to, packet) in self.flights.extract_if(.., |flight| flight.0 <= self.now) {
            self.sides[to].take(self.now, &packet);
        }
    }

    /// Runs until no timer is set and no packet is on its way.
    fn settle(&mut self) {
        let is_idle = |side: &Side| side.channel.next_deadline(&side.node).is_none();
        for _ in 0..1_000_000 {
            let (packets, was_quiet) = (self.packets(), self.flights.is_empty());
            self.step();
            if was_quiet && packets == self.packets() && self.sides.iter().all(is_idle) {
                return;
            }
        }
        panic!("the channel never came to rest");
    }

    fn packets(&self) -> usize {
        self.sides[0].packets + self.sides[1].packets
    }

    fn has_delivered_all(&self) -> bool {
        (0..2).all(|side| self.sides[side].read == self.sides[1 - side].written)
    }

    /// Each side now and then writes, mostly just after it has read.
    fn chatter(&mut self, steps: u64) {
        for _ in 0..steps {
            let before = self.sides.each_ref().map(|side| side.read.len());
            self.step();
            for (side, before) in before.into_iter().enumerate() {
                let odds = if self.sides[side].read.len() > before { 3 } else { 100 };
                if self.draw(odds) == 0 {
                    let most = [40, 40, 40, 5_000, 5_000, 100_000][self.draw(6) as usize];
                    let length = 1 + self.draw(most);
                    self.write(side, length / if odds == 3 { 20 } else { 1 } + 1);
                }
            }
        }
    }
}

impl Side {
    fn new() -> Self {
        let (node, written, read, packets) = Default::default();
        Self { channel: trusting(), node, written, read, packets }
    }

    fn packet(&mut self, now: Time) -> Option<Vec<u8>> {
        let mut packet = Vec::new();
        self.channel.poll_packet(now, &mut self.node, &mut packet).then(|| {
            assert!(packet.len() <= PACKET_BYTES_MAX);
            self.packets += 1;
            packet
        })
    }

    fn take(&mut self, now: Time, packet: &[u8]) {
        let deliver = |bytes: &[u8]| {
            self.read.extend(bytes);
            Ok::<(), Malformed>(())
        };
        self.channel.on_packet(now, &mut self.node, packet, deliver).unwrap();
    }
}

#[test]
fn every_byte_arrives_once_and_in_order_before_the_channel_rests() {
    for seed in 0..3_000 {
        let mut pair = Pair::new(seed, [0, 5, 20, 40][seed as usize % 4]);
        for _ in 0..5 {
            let steps = pair.draw(200);
            pair.chatter(steps);
            pair.settle();
            assert!(pair.has_delivered_all(), "seed {seed}");
        }
    }
}

#[test]
fn a_connection_takes_over_at_any_moment_and_loses_nothing() {
    for seed in 0..500 {
        let mut pair = Pair::new(seed, 30);
        let (steps, slice) = (pair.draw(400), 1 + pair.draw(7) as usize);
        pair.chatter(steps);
        let [a, b] = pair.sides.map(|side| (side.channel.hand_over(), side.written, side.read));
        let prefaces = [(b.0.preface.clone(), b.1.clone()), (a.0.preface.clone(), a.1.clone())];
        for ((mut handover, _, mut read), (preface, written)) in [a, b].into_iter().zip(prefaces) {
            for bytes in preface.chunks(slice) {
                read.extend(handover.resumption.trim(bytes).unwrap());
            }
            assert!(read == written && handover.resumption.is_done(), "seed {seed}");
        }
    }
}

#[test]
fn a_write_and_its_receipt_are_two_packets() {
    let mut pair = Pair::new(0, 0);
    for round in 1..10 {
        pair.write(0, 1_000);
        pair.step();
        pair.write(1, 40);
        pair.settle();
        assert!(pair.has_delivered_all() && pair.packets() == 2 * round);
    }
}

#[test]
fn no_byte_is_sent_until_the_key_is_trusted() {
    for seed in 0..100 {
        let mut pair = Pair::new(seed, 30);
        pair.sides[0].channel = Channel::new(Time(0), false);
        pair.write(0, 5_000);
        pair.write(1, seed % 2);
        (0..3_000).for_each(|_| pair.step());
        assert!(pair.sides[1].read.is_empty() && pair.sides[0].channel.is_heard(), "seed {seed}");
        pair.sides[0].channel.trust();
        pair.settle();
        assert!(pair.has_delivered_all(), "seed {seed}");
    }
}

#[test]
fn a_replayed_packet_delivers_nothing_and_provokes_nothing() {
    let mut pair = Pair::new(0, 0);
    pair.write(0, 3_000);
    let recorded: Vec<_> = std::iter::from_fn(|| pair.sides[0].packet(Time(0))).collect();
    for round in 0..2 {
        recorded.iter().for_each(|packet| pair.sides[1].take(pair.now, packet));
        pair.settle();
        assert!(pair.has_delivered_all() && pair.sides[1].packets == 1, "round {round}");
    }
}

#[test]
fn time_in_which_the_sender_stood_still_is_no_part_of_a_stall() {
    let mut pair = Pair::new(0, 0);
    pair.write(0, 10);
    let Side { channel, node, .. } = &mut pair.sides[0];
    channel.poll_packet(Time(0), node, &mut Vec::new());
    let woken = Time(0) + 2 * DEADLINE;
    assert_eq!(channel.poll_flow(woken, node), None);
    channel.on_time(woken);
    assert_eq!(channel.poll_flow(woken, node), None);
}

/// One node with a channel to each of many peers, behind a queue that passes a packet in each step.
struct Hub {
    now: Time,
    node: PathStats,
    channels: Vec<Channel>,
    /// `None` is a dead peer.
    peers: Vec<Option<Side>>,
    queue: std::collections::VecDeque<(usize, Vec<u8>)>,
    queue_max: usize,
    dropped: usize,
}

impl Hub {
    fn new(living: usize, dead: usize, queue_max: usize) -> Self {
        let peers = (0..living + dead).map(|index| (index < living).then(Side::new)).collect();
        let (node, queue, dropped) = Default::default();
        let channels = (0..living + dead).map(|_| trusting()).collect();
        Self { now: Time(0), node, channels, peers, queue, queue_max, dropped }
    }

    /// Writes a little to every peer, and returns how long it took until the living had it all.
    fn write_to_all(&mut self) -> Duration {
        self.channels.iter_mut().for_each(|channel| channel.write(self.now, &[0; 40]));
        self.peers.iter_mut().flatten().for_each(|peer| peer.read.clear());
        let began = self.now;
        while self.peers.iter().flatten().any(|peer| peer.read.is_empty()) {
            self.step();
        }
        self.now.since(began)
    }

    fn step(&mut self) {
        let Self { now, node, .. } = self;
        for (index, channel) in self.channels.iter_mut().enumerate() {
            channel.on_time(*now);
            let mut packet = Vec::new();
            while channel.poll_packet(*now, node, &mut packet) {
                let is_full = self.queue.len() >= self.queue_max;
                self.queue.extend(Some((index, std::mem::take(&mut packet))).filter(|_| !is_full));
                self.dropped += usize::from(is_full);
            }
        }
        *now = *now + STEP;
        let Some((index, packet)) = self.queue.pop_front() else { return };
        let Some(peer) = &mut self.peers[index] else { return };
        peer.take(*now, &packet);
        if let Some(answer) = peer.packet(*now + ACKNOWLEDGEMENT_DELAY) {
            self.channels[index]
                .on_packet(*now, node, &answer, |_| Ok::<_, Malformed>(()))
                .unwrap();
        }
    }
}

#[test]
fn many_channels_that_overflow_one_queue_take_turns() {
    let mut hub = Hub::new(2_000, 0, 20);
    let took = hub.write_to_all();
    // The first packets and their first repeats go before anything is known.
    assert!(hub.dropped < 3 * 2_000, "{} were dropped", hub.dropped);
    assert!(took < 4 * 2_000 * STEP, "it took {took:?}");
}

#[test]
fn peers_that_are_only_slow_slow_nobody_down() {
    let (mut node, mut channels) = (PathStats::default(), [(); 50].map(|()| trusting()));
    let (mut peers, late) = ([(); 50].map(|()| Side::new()), Time(0) + STALL);
    for (channel, peer) in channels.iter_mut().zip(&mut peers) {
        channel.write(Time(0), &[0; 40]);
        // The packet and its repeats wait in the peer's socket, and are read together.
        for now in (0..STALL.as_millis() as u32).map(|step| Time(0) + STEP * step) {
            channel.on_time(now);
            let mut packet = Vec::new();
            if channel.poll_packet(now, &mut node, &mut packet) {
                peer.take(late, &packet);
            }
        }
    }
    for (channel, peer) in channels.iter_mut().zip(&mut peers) {
        let answer = peer.packet(late).unwrap();
        channel.on_packet(late, &mut node, &answer, |_| Ok::<_, Malformed>(())).unwrap();
    }
    assert!(!node.pace.is_limited(late));
}

#[test]
fn dead_peers_do_not_slow_the_others_down() {
    let mut hub = Hub::new(10, 10, usize::MAX);
    for _ in 0..100 {
        hub.write_to_all();
        (0..100).for_each(|_| hub.step());
        assert!(!hub.node.pace.is_limited(hub.now));
    }
}
