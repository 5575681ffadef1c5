//! Noticing that a program spends much of its time on the round trips of small writes.
//!
//! A write also waits when its reader is slow or moving, and larger writes would not help with that. So
//! each wait counts for no more than a few times the shortest one, which is a bare round trip.

use std::time::{Duration, Instant};

use crate::Report;

const PERIOD: Duration = Duration::from_secs(2);
const ROUND_TRIPS_COUNTED_MAX: u32 = 8;
/// A program that writes more at a time gains little from any cure.
const SMALL_BYTES_MAX: u64 = 16 << 10;

/// The writes to one output, over one period.
#[derive(Default)]
pub(super) struct SlowWrites {
    began: Option<Instant>,
    writes: u64,
    bytes: u64,
    shortest: Option<Duration>,
    waited: Duration,
}

impl SlowWrites {
    /// Gives a report at the end of a period that went largely on round trips.
    pub fn on_saved(&mut self, made: Instant, now: Instant, bytes: usize) -> Option<Report> {
        let wait = now - made;
        let shortest = *self.shortest.insert(self.shortest.map_or(wait, |it| it.min(wait)));
        self.waited += wait.min(shortest * ROUND_TRIPS_COUNTED_MAX);
        self.writes += 1;
        self.bytes += bytes as u64;
        let period = now - *self.began.get_or_insert(made);
        if period < PERIOD {
            return None;
        }
        let Self { writes, bytes, waited, .. } = std::mem::take(self);
        let (bytes_each, wait_each) = (bytes / writes, waited.div_f64(writes as f64));
        // The kernel's part of each write is not seen here, and over loopback is as long again.
        // One or two long waits say nothing of what a round trip costs.
        let is_slow = writes >= 20 && waited > period / 4 && bytes_each <= SMALL_BYTES_MAX;
        is_slow.then_some(Report::SlowWrites { bytes_each, wait_each })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair is the microseconds that the program works, and then waits for a write.
    fn is_reported(bytes: usize, pattern: &[(u64, u64)]) -> bool {
        let (mut watch, mut now) = (SlowWrites::default(), Instant::now());
        pattern.iter().cycle().take(100_000).any(|&(work, wait)| {
            let made = now + Duration::from_micros(work);
            now = made + Duration::from_micros(wait);
            watch.on_saved(made, now, bytes).is_some()
        })
    }

    #[test]
    fn only_round_trips_of_small_writes_are_reported() {
        assert!(is_reported(7, &[(10, 100), (10, 300)]));
        assert!(!is_reported(1 << 20, &[(10, 100)]));
        assert!(!is_reported(7, &[(1_000, 100)]));
        let slow_reader = [vec![(10, 100); 99], vec![(10, 100_000)]].concat();
        assert!(!is_reported(7, &slow_reader));
    }
}
