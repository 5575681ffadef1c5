//! Which of the other side's packets have come. It lets none in twice, and counts the missing ones,
//! so that their sender can tell a packet that was lost from one that was only answered late.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use driftline_mesh::{GROWTH, Time};

use crate::limits::{LATENESS_MAX, LONG_AGO};
use crate::packet::Echo;

/// Older gaps are forgotten. A packet that would have filled one is dropped, and its bytes come again.
const GAPS_MAX: usize = 512;
/// Two machines' clocks drift apart by less than one part in so many.
const DRIFT_PARTS: u32 = 1_000;

pub(crate) struct Arrivals {
    highest: u64,
    /// The stamp of that packet, and when it came.
    stamp: u32,
    came: Time,
    /// How much longer it took than the quickest one since `take_slowing` last said so.
    slowing: Duration,
    count: u64,
    /// The numbers that may still come, in order, and when the latest of these gaps opened.
    gaps: VecDeque<Range<u64>>,
    gap_opened: Time,
}

impl Arrivals {
    pub fn new() -> Self {
        let gaps = VecDeque::new();
        Self {
            highest: 0,
            stamp: 0,
            came: LONG_AGO,
            slowing: Duration::ZERO,
            count: 0,
            gaps,
            gap_opened: LONG_AGO,
        }
    }

    pub fn is_new(&self, number: u64) -> bool {
        number > self.highest || self.gap_of(number).is_some()
    }

    /// Records a packet that `is_new`, and returns whether it is the highest so far.
    pub fn insert(&mut self, arrived: Time, number: u64, stamp: u32) -> bool {
        self.count += 1;
        if let Some(at) = self.gap_of(number) {
            let gap = self.gaps.remove(at).expect("it was just found");
            for part in [number + 1..gap.end, gap.start..number] {
                if !part.is_empty() {
                    self.gaps.insert(at, part);
                }
            }
        } else {
            if number > self.highest + 1 {
                self.gaps.push_back(self.highest + 1..number);
                self.gap_opened = arrived;
            } else if !self.gaps.is_empty() && arrived > self.gap_opened + LATENESS_MAX {
                self.gaps = VecDeque::new();
            }
            if self.highest > 0 {
                self.follow_delay(arrived, stamp);
            }
            (self.highest, self.stamp, self.came) = (number, stamp, arrived);
        }
        if self.gaps.len() > GAPS_MAX {
            self.gaps.pop_front();
        }
        number == self.highest
    }

    pub fn echo(&self, now: Time) -> Echo {
        let missed = (self.highest - self.count) as u16;
        Echo { number: self.highest, stamp: self.stamp, held: now.since(self.came), missed }
    }

    /// Whether packets have become slower, as they do in a queue that fills.
    pub fn take_slowing(&mut self) -> bool {
        let has_slowed = self.slowing >= GROWTH;
        if has_slowed {
            self.slowing = Duration::ZERO;
        }
        has_slowed
    }

    /// Only spans are compared, each on its own clock. The stamps wrap.
    fn follow_delay(&mut self, arrived: Time, stamp: u32) {
        let (came_after, sent_after) = (arrived.since(self.came), stamp.wrapping_sub(self.stamp));
        let change = (came_after.as_micros() as u32).wrapping_sub(sent_after) as i32;
        let micros = (self.slowing.as_micros() as u64).saturating_add_signed(change.into());
        self.slowing = Duration::from_micros(micros).saturating_sub(came_after / DRIFT_PARTS);
    }

    fn gap_of(&self, number: u64) -> Option<usize> {
        let at = self.gaps.partition_point(|gap| gap.end <= number);
        self.gaps.get(at).filter(|gap| gap.contains(&number)).map(|_| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Packets are sent so many milliseconds apart, and each takes one of the delays.
    fn slowings(gap_ms: u64, delays_ms: &[u64]) -> usize {
        let mut arrivals = Arrivals::new();
        let slows = |&(number, delay): &(u64, &u64)| {
            let came = LONG_AGO + Duration::from_millis(number * gap_ms + delay);
            arrivals.insert(came, number, ((number * gap_ms * 1_000) as u32).wrapping_sub(25_000));
            arrivals.take_slowing()
        };
        (1..).zip(delays_ms).filter(slows).count()
    }

    #[test]
    fn a_queue_that_fills_shows_again_and_again_and_a_longer_route_once() {
        assert_eq!(slowings(10, &[0, 100, 200, 300, 400]), 2);
        assert_eq!(slowings(10, &[0, 400, 400, 400, 400]), 1);
    }

    #[test]
    fn jitter_and_clocks_that_drift_for_hours_show_no_queue() {
        assert_eq!(slowings(200, &[900, 1_000, 900, 1_000, 900]), 0);
        assert_eq!(slowings(7_200_000, &[0, 700, 1_400, 2_100]), 0);
    }
}
