//! A program's monotonic clocks, which count from a machine's boot and so must be shifted in a move.

use std::time::Duration;
use std::{fs, io};

use rustix::thread::UnshareFlags;
use rustix::time::{ClockId, clock_gettime};

const OFFSETS: &str = "/proc/self/timens_offsets";
const CLOCKS: [(ClockId, &str); 2] =
    [(ClockId::Monotonic, "monotonic"), (ClockId::Boottime, "boottime")];
const NANOS: i128 = 1_000_000_000;

/// How many nanoseconds each of the program's clocks is ahead of the warden's.
#[derive(Default)]
pub(super) struct Clocks([i128; 2]);

impl Clocks {
    /// Gives the warden's later children a time namespace whose clocks go on from these readings.
    pub fn resume(readings: [Duration; 2]) -> io::Result<Self> {
        // SAFETY: this flag leaves the table of descriptors as it is.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWTIME) }?;
        let ahead = [0, 1].map(|it| readings[it].as_nanos() as i128 - now(CLOCKS[it].0));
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

    /// In nanoseconds. The kernel gives it the offset of the monotonic clock.
    pub fn read_raw(&self) -> i64 {
        (now(ClockId::MonotonicRaw) + self.0[0]) as i64
    }

    pub fn read(&self) -> [Duration; 2] {
        [0, 1].map(|it| Duration::from_nanos((now(CLOCKS[it].0) + self.0[it]) as u64))
    }
}

pub(super) fn now(clock: ClockId) -> i128 {
    let time = clock_gettime(clock);
    i128::from(time.tv_sec) * NANOS + i128::from(time.tv_nsec)
}
