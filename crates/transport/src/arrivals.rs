//! Which of the other side's packets have come. It lets none in twice, and counts the missing ones,
//! so that their sender can tell a packet that was lost from one that was only answered late.

use std::collections::VecDeque;
use std::ops::Range;

use driftline_mesh::Time;

use crate::limits::{LATENESS_MAX, LONG_AGO};
use crate::packet::Echo;

/// Older gaps are forgotten. A packet that would have filled one is dropped, and its bytes come again.
const GAPS_MAX: usize = 512;

pub(crate) struct Arrivals {
    highest: u64,
    /// The stamp of that packet, and when it came.
    stamp: u32,
    came: Time,
    count: u64,
    /// The numbers that may still come, in order, and when the latest of these gaps opened.
    gaps: VecDeque<Range<u64>>,
    gap_opened: Time,
}

impl Arrivals {
    pub fn new() -> Self {
        let gaps = VecDeque::new();
        Self { highest: 0, stamp: 0, came: LONG_AGO, count: 0, gaps, gap_opened: LONG_AGO }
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

    fn gap_of(&self, number: u64) -> Option<usize> {
        let at = self.gaps.partition_point(|gap| gap.end <= number);
        self.gaps.get(at).filter(|gap| gap.contains(&number)).map(|_| at)
    }
}
