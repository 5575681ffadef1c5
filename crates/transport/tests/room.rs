//! The room for huge frames, with peers of many speeds that send whatever it lets them.

use std::collections::BTreeMap;
use std::time::Duration;

use driftline_mesh::{NodeId, Time};
use driftline_transport::{ROOM_INSPECTION_GAP, Room};

const ROOM_BYTES: usize = 64 << 20;
const WRITE_BYTES: usize = 4 << 20;
const UNASKED_BYTES: usize = 144 << 10;
const STEP: Duration = Duration::from_millis(10);
/// Bytes in a step, at 4 Mbit/s and at 1 Gbit/s.
const SLOW: usize = 5_000;
const QUICK: usize = 1_250_000;
const HEALTHY: NodeId = NodeId(0);

struct Frame {
    bytes: usize,
    is_urgent: bool,
    arrived: usize,
    has_room: bool,
}

#[derive(Default)]
struct Peer {
    speed: usize,
    frames: BTreeMap<u64, Frame>,
    resets: usize,
}

struct World {
    room: Room,
    elapsed: Duration,
    peers: BTreeMap<NodeId, Peer>,
}

impl World {
    /// So many slow peers have been sending six of the largest frames each for three seconds.
    fn with_slow_peers(count: u64, are_urgent: bool) -> Self {
        let (elapsed, peers) = Default::default();
        let mut world = Self { room: Room::new(ROOM_BYTES), elapsed, peers };
        for (peer, lane) in (1..=count).flat_map(|peer| (0..6).map(move |lane| (peer, lane))) {
            world.send(NodeId(peer), SLOW, lane, WRITE_BYTES, are_urgent);
        }
        world.run_until(|it| it.elapsed >= Duration::from_secs(3));
        world
    }

    fn send(&mut self, peer: NodeId, speed: usize, lane: u64, bytes: usize, is_urgent: bool) {
        let peer = self.peers.entry(peer).or_default();
        peer.speed = speed;
        peer.frames.insert(lane, Frame { bytes, is_urgent, arrived: 0, has_room: false });
    }

    fn time_to_send(&mut self, speed: usize, bytes: usize, is_urgent: bool) -> Duration {
        let began = self.elapsed;
        self.send(HEALTHY, speed, 0, bytes, is_urgent);
        self.run_until(|it| it.peers[&HEALTHY].frames.is_empty());
        self.elapsed - began
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            assert!(self.elapsed < Duration::from_secs(3600), "it has stood still");
            self.step();
        }
    }

    fn step(&mut self) {
        let before = Time(0) + self.elapsed;
        self.elapsed += STEP;
        for (&id, peer) in &mut self.peers {
            let flows = |it: &Frame| it.has_room || it.arrived < UNASKED_BYTES;
            let share = peer.speed / peer.frames.values().filter(|it| flows(it)).count().max(1);
            for (&lane, frame) in peer.frames.iter_mut().filter(|(_, it)| flows(it)) {
                if frame.arrived == 0 {
                    self.room.on_begun(before, id, lane, frame.bytes, frame.is_urgent);
                }
                frame.arrived += share;
                if !frame.has_room && frame.arrived >= UNASKED_BYTES {
                    frame.arrived = UNASKED_BYTES;
                    self.room.on_stopped(before + STEP, id, lane, UNASKED_BYTES);
                } else if frame.arrived >= frame.bytes {
                    self.room.on_whole(id, lane);
                }
            }
            peer.frames.retain(|_, it| it.arrived < it.bytes);
        }
        self.give();
        if self.elapsed.as_millis().is_multiple_of(ROOM_INSPECTION_GAP.as_millis()) {
            self.room.inspect();
            while let Some(id) = self.room.preempt(|_| false) {
                let peer = self.peers.get_mut(&id).unwrap();
                peer.resets += 1;
                peer.frames.values_mut().for_each(|it| (it.arrived, it.has_room) = (0, false));
                self.room.on_closed(id);
                self.give();
            }
        }
        let frames = self.peers.values().flat_map(|it| it.frames.values());
        assert!(frames.filter(|it| it.has_room).map(|it| it.bytes).sum::<usize>() <= ROOM_BYTES);
    }

    fn give(&mut self) {
        while let Some((peer, lane)) = self.room.give() {
            self.peers.get_mut(&peer).unwrap().frames.get_mut(&lane).unwrap().has_room = true;
        }
    }

    fn resets(&self) -> impl Iterator<Item = usize> {
        self.peers.values().map(|it| it.resets)
    }
}

#[test]
fn no_number_of_slow_peers_holds_up_a_quick_one() {
    for (count, are_urgent) in [(3, false), (30, false), (300, false), (30, true)] {
        let mut world = World::with_slow_peers(count, are_urgent);
        for bytes in [200_000, WRITE_BYTES, 200_000, WRITE_BYTES] {
            let took = world.time_to_send(QUICK, bytes, false);
            assert!(took < Duration::from_millis(1_500), "{took:?} beside {count}");
        }
    }
}

#[test]
fn no_number_of_writes_holds_up_a_slow_copy() {
    let mut world = World::with_slow_peers(30, false);
    let own_time = STEP * WRITE_BYTES.div_ceil(SLOW) as u32;
    assert_eq!(world.time_to_send(SLOW, WRITE_BYTES, true), own_time);
}

#[test]
fn peers_that_slow_down_once_they_have_room_hold_up_no_quick_one() {
    let mut world = World::with_slow_peers(2, false);
    (3..7).for_each(|peer| world.send(NodeId(peer), QUICK, 0, WRITE_BYTES, false));
    world.step();
    world.peers.values_mut().for_each(|it| it.speed = SLOW);
    assert!(world.time_to_send(QUICK, WRITE_BYTES, false) < Duration::from_millis(1_500));
}

#[test]
fn slow_peers_get_through_beside_a_quick_one_and_are_seldom_preempted() {
    let mut world = World::with_slow_peers(20, false);
    while world.peers.values().any(|it| !it.frames.is_empty()) {
        world.time_to_send(QUICK, WRITE_BYTES, false);
        let pause = world.elapsed + Duration::from_millis(500);
        world.run_until(|it| it.elapsed >= pause);
    }
    assert!(world.resets().all(|it| it <= 1), "{:?}", Vec::from_iter(world.resets()));
}

#[test]
fn peers_of_one_speed_never_preempt_each_other() {
    let mut world = World::with_slow_peers(30, false);
    world.run_until(|it| it.peers.values().all(|peer| peer.frames.is_empty()));
    assert_eq!(world.resets().sum::<usize>(), 0);
}

#[test]
fn a_suspected_peer_loses_its_room_only_if_another_waits() {
    for (count, expected) in [(1, None), (3, Some(NodeId(1)))] {
        let mut world = World::with_slow_peers(count, false);
        assert_eq!(world.room.preempt(|peer| peer == NodeId(1)), expected);
    }
}

/// A frame that is just over the limit ends with the chunk that crosses it.
#[test]
fn a_frame_that_ends_while_it_waits_is_given_no_room() {
    let mut room = Room::new(ROOM_BYTES);
    room.on_begun(Time(0), HEALTHY, 0, UNASKED_BYTES + 1, false);
    room.on_whole(HEALTHY, 0);
    assert_eq!(room.give(), None);
}
