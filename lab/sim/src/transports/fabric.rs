//! The network between the transports: its delays, its losses, and its queues.

use fastrand::Rng;

use super::shape::Shape;
use crate::queue::Queue;
use crate::time::Micros;

/// Of IP, UDP and the sealing.
const OVERHEAD_BYTES: usize = 70;

pub(super) struct Fabric {
    queues: Vec<Queue>,
    pub packets: u64,
    /// Of those that met a queue, how many there were, how many it dropped, and how long the rest stood.
    pub queued_packets: u64,
    pub dropped_packets: u64,
    pub queued_for: Micros,
}

impl Fabric {
    pub fn new(shape: &Shape) -> Self {
        let queues = vec![Queue::default(); shape.nodes];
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
            self.queued_packets += 1;
            let passed = self.queues[queue].pass(bottleneck.capacity, now, bytes + OVERHEAD_BYTES);
            self.dropped_packets += u64::from(passed.is_none());
            self.queued_for += passed?;
            leaves += passed?;
        }
        let takes = (shape.latency)(from, to, now) + rng.u64(..=shape.jitter);
        (rng.u8(..100) >= shape.loss_percent).then_some(leaves + takes)
    }
}
