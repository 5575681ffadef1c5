//! How busy a node and its processes are.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A count, and how fast it has lately grown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    pub total: u64,
    pub per_second: u64,
}

/// Of a process since it came to this node, or of a node and all that it has hosted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub written_bytes: Flow,
    pub read_bytes: Flow,
    /// For a node, the daemon's own. `None` for a process that runs inside the daemon.
    pub cost: Option<Cost>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    pub cpu_us: Flow,
    /// Resident.
    pub memory_bytes: u64,
}

/// How many durations were at most each of `BOUNDS_US` and above the one before; then how many were longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    pub counts: [u64; Histogram::BOUNDS_US.len() + 1],
    pub sum_us: u64,
}

impl Histogram {
    pub const BOUNDS_US: [u64; 14] = [
        100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
        1_000_000, 5_000_000,
    ];

    pub fn record(&mut self, duration: Duration) {
        let us = duration.as_micros() as u64;
        self.counts[Self::BOUNDS_US.partition_point(|&bound| bound < us)] += 1;
        self.sum_us += us;
    }
}
