//! A queue in the network, which drops the packets that it has no room for.

use std::collections::VecDeque;

use crate::time::Micros;

const NANOS_PER_SECOND: u64 = 1_000_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub packets_per_second: u64,
    pub bytes_per_second: u64,
    pub queue_packets: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Queue {
    /// When each of its packets leaves, in nanoseconds.
    departures: VecDeque<u64>,
    passed: u64,
    /// Until then, each packet takes so many times as long.
    slowed: (Micros, u64),
}

/// The queues that packets must pass: none, one for all, one for all that leaves each zone, or one for all that enters the first.
#[derive(Default)]
pub(crate) struct Uplinks {
    capacity: Option<Capacity>,
    queues: Vec<Queue>,
    /// By machine. It is empty if all share one queue.
    zones: Vec<u32>,
    is_inward: bool,
}

impl Uplinks {
    pub fn new(capacity: Capacity, zones: Vec<u32>) -> Self {
        let queues = vec![Queue::default(); zones.iter().max().map_or(1, |&it| it as usize + 1)];
        Self { capacity: Some(capacity), queues, zones, is_inward: false }
    }

    /// It is `slowed` until that time, by that factor.
    pub fn inward(capacity: Capacity, zones: Vec<u32>, slowed: (Micros, u64)) -> Self {
        let queues = vec![Queue { slowed, ..Queue::default() }];
        Self { capacity: Some(capacity), queues, zones, is_inward: true }
    }

    /// The queue between two machines, if there is one.
    pub fn between(&mut self, from: usize, to: usize) -> Option<(Capacity, &mut Queue)> {
        let zone = self.zones.get(if self.is_inward { to } else { from });
        let is_inside = zone.is_some() && self.zones.get(from) == self.zones.get(to);
        let capacity = self.capacity.filter(|_| !is_inside)?;
        Some((capacity, self.queues.get_mut(zone.map_or(0, |&it| it as usize))?))
    }

    /// Of the longest queue.
    pub fn delay(&self, now: Micros) -> Micros {
        self.queues.iter().map(|queue| queue.delay(now)).max().unwrap_or(0)
    }

    /// The most packets that any one queue has taken.
    pub fn busiest(&self) -> u64 {
        self.queues.iter().map(|queue| queue.passed).max().unwrap_or(0)
    }
}

impl Queue {
    /// How long its last packet has still to wait.
    pub fn delay(&self, now: Micros) -> Micros {
        self.departures.back().map_or(0, |leaves| (leaves / 1_000).saturating_sub(now))
    }

    /// Returns how long the packet takes to pass, unless it is dropped.
    pub fn pass(&mut self, capacity: Capacity, now: Micros, bytes: usize) -> Option<Micros> {
        while self.departures.pop_front_if(|leaves| *leaves <= now * 1_000).is_some() {}
        if self.departures.len() >= capacity.queue_packets {
            return None;
        }
        let by_size = bytes as u64 * NANOS_PER_SECOND / capacity.bytes_per_second;
        let takes = by_size.max(NANOS_PER_SECOND / capacity.packets_per_second);
        let turn = self.departures.back().map_or(now * 1_000, |&last| last);
        let leaves = turn + takes * if turn < self.slowed.0 * 1_000 { self.slowed.1 } else { 1 };
        self.departures.push_back(leaves);
        self.passed += 1;
        Some(leaves / 1_000 - now)
    }
}
