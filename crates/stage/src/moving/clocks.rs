//! A program's monotonic clocks, which count from a machine's boot and so must be shifted in a move.

use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::thread::UnshareFlags;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

const OFFSETS: &str = "/proc/self/timens_offsets";
const CLOCKS: [(ClockId, &str); 2] =
    [(ClockId::Monotonic, "monotonic"), (ClockId::Boottime, "boottime")];
const NANOS: i128 = 1_000_000_000;

/// How many nanoseconds each of the program's clocks is ahead of the warden's.
#[derive(Default)]
pub(crate) struct Clocks([i128; 2]);

/// What the program's clocks and the time of day showed at one instant.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reading {
    clocks: [Duration; 2],
    time_of_day: Duration,
}

impl Clocks {
    /// Gives the warden's later children a time namespace whose clocks go on from the source's reading.
    ///
    /// The time of day says how old that is, so that the clocks keep step with it. Two machines may disagree on
    /// the time of day, but the reading is no older than the question for it, and that bounds the error.
    pub fn resume(source: &Reading, asked_at: Instant) -> io::Result<Self> {
        // SAFETY: this flag leaves the table of descriptors as it is.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWTIME) }?;
        let ahead = source.lead_over(&Self::default().reading(), asked_at.elapsed());
        // The node may be in a time namespace itself, and offsets are from the machine's clocks.
        let (inherited, mut offsets) = (fs::read_to_string(OFFSETS)?, String::new());
        for ((line, (_, name)), ahead) in inherited.lines().zip(CLOCKS).zip(ahead) {
            let parts = line.split_whitespace().flat_map(str::parse::<i128>);
            let offset = ahead + parts.fold(0, |sum, part| sum * NANOS + part);
            let (seconds, nanos) = (offset.div_euclid(NANOS), offset.rem_euclid(NANOS));
            offsets += &format!("{name} {seconds} {nanos}\n");
        }
        fs::write(OFFSETS, offsets)?;
        Ok(Self(ahead))
    }

    pub fn read(&self) -> [Duration; 2] {
        [0, 1].map(|it| Duration::from_nanos((now(CLOCKS[it].0) + self.0[it]) as u64))
    }

    /// The warden may lose its processor between two clocks, so the quickest of some tries counts.
    pub fn reading(&self) -> Reading {
        let mut tries = [(); 4].map(|()| {
            let clocks = self.read();
            let time_of_day = Duration::from_nanos(now(ClockId::Realtime) as u64);
            (self.read()[0].abs_diff(clocks[0]), clocks, time_of_day)
        });
        tries.sort();
        let [(_, clocks, time_of_day), ..] = tries;
        Reading { clocks, time_of_day }
    }
}

impl Reading {
    fn lead_over(&self, later: &Self, age_max: Duration) -> [i128; 2] {
        let age = later.time_of_day.saturating_sub(self.time_of_day).min(age_max);
        let nanos = |time: Duration| time.as_nanos() as i128;
        [0, 1].map(|it| nanos(self.clocks[it]) + nanos(age) - nanos(later.clocks[it]))
    }
}

pub(crate) fn now(clock: ClockId) -> i128 {
    let time = clock_gettime(clock);
    i128::from(time.tv_sec) * NANOS + i128::from(time.tv_nsec)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_time_of_day_shifts_the_clocks_by_no_more_than_the_round_trip() {
        let reading = |clock, time_of_day| Reading {
            clocks: [Duration::from_nanos(clock); 2],
            time_of_day: Duration::from_nanos(time_of_day),
        };
        for (time_of_day, lead) in [(5003, 903), (1, 900), (9000, 910)] {
            let (source, target) = (reading(1000, 5000), reading(100, time_of_day));
            assert_eq!(source.lead_over(&target, Duration::from_nanos(10)), [lead; 2]);
        }
    }
}
