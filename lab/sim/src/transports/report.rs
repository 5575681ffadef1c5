//! What came of a run of transports.

use std::fmt;

use crate::time::{MS, Micros};

/// Rates and waits leave out the first third of the run, in which the links open.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TransportReport {
    pub name: &'static str,
    /// Of writes that had their receipts.
    pub writes_per_second: f64,
    pub bytes_per_second: f64,
    /// From a write to its receipt: the median, and the 99th percentile.
    pub waits: [Micros; 2],
    /// Writes between living nodes that had no receipt even long after the load had ended.
    pub unfinished_writes: u64,
    pub packets_per_write: f64,
    /// The part of the packets that met a queue which it dropped, and how long the rest stood in it.
    pub dropped: f64,
    pub queued_for: Micros,
    /// Packets for which a node's socket had no room.
    pub overflowed_packets: u64,
    /// The longest that any living node went without a heartbeat of its own being answered.
    pub silence: Micros,
    /// How often a channel between living nodes was reported as stalled.
    pub stalls: u64,
}

impl TransportReport {
    pub const HEADING: &str = "shape               writes/s    MB/s   p50 ms   p99 ms  packets/write  \
        dropped  queue ms  overflowed  silence ms  stalls  unfinished";
}

impl fmt::Display for TransportReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = |micros| micros as f64 / MS as f64;
        write!(f, "{:<19} {:>8.0}", self.name, self.writes_per_second)?;
        write!(f, " {:>7.2}", self.bytes_per_second / 1e6)?;
        write!(f, " {:>8.1} {:>8.1}", ms(self.waits[0]), ms(self.waits[1]))?;
        write!(f, " {:>14.2} {:>7.1}%", self.packets_per_write, 100.0 * self.dropped)?;
        write!(f, " {:>9.1} {:>11}", ms(self.queued_for), self.overflowed_packets)?;
        write!(f, " {:>11} {:>7} {:>11}", self.silence / MS, self.stalls, self.unfinished_writes)
    }
}
