//! The network between the transports: its delays, its losses, and its queues.

use std::collections::VecDeque;

use fastrand::Rng;

use super::shape::Shape;
use crate::time::Micros;

/// Of IP, UDP and the sealing.
const OVERHEAD_BYTES: usize = 70;
const NANOS_PER_SECOND: u64 = 1_000_000_000;

pub(super) struct Fabric {
    /// For each queue, when its packets leave it, in nanoseconds.
    queues: Vec<VecDeque<u64>>,
    pub packets: u64,
    /// Of those that met a queue, how many there were, how many it dropped, and how long the rest stood.
    pub queued_packets: u64,
    pub dropped_packets: u64,
    pub queued_for: Micros,
}

impl Fabric {
    pub fn new(shape: &Shape) -> Self {
        let queues = vec![VecDeque::new(); shape.nodes];
        Self { queues, packets: 0, queued_packets: 0, dropped_packets: 0, queued_for: 0 }
    }

    /// Returns when the packet arrives, if it does.
    pub fn carry(
        &mut self,
        (shape, rng): (&Shape, &mut Rng),
        now: Micros,
        (from, to): (usize, usize),
        bytes: usize,
    ) -> Option<Micros> {
        self.packets += 1;
        let mut leaves = now;
        if let Some(bottleneck) = shape.bottleneck
            && let Some(queue) = (bottleneck.queue_of)(from, to)
        {
            let queue = &mut self.queues[queue];
            while queue.pop_front_if(|leaves| *leaves <= now * 1_000).is_some() {}
            self.queued_packets += 1;
            if queue.len() >= bottleneck.queue_packets {
                self.dropped_packets += 1;
                return None;
            }
            let by_size =
                (bytes + OVERHEAD_BYTES) as u64 * NANOS_PER_SECOND / bottleneck.bytes_per_second;
            let takes = by_size.max(NANOS_PER_SECOND / bottleneck.packets_per_second);
            let nanos = queue.back().map_or(now * 1_000, |&last| last) + takes;
            queue.push_back(nanos);
            leaves = nanos / 1_000;
            self.queued_for += leaves - now;
        }
        let takes = (shape.latency)(from, to, now) + rng.u64(..=shape.jitter);
        (rng.u8(..100) >= shape.loss_percent).then_some(leaves + takes)
    }
}
