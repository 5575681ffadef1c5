//! A program's monotonic clocks, which count from a machine's boot and so must be shifted in a move.

use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, io};

use rustix::thread::UnshareFlags;
use rustix::time::{ClockId, clock_gettime};

use super::mapping;
use super::trace::Thread;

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

    pub fn read(&self) -> [Duration; 2] {
        [0, 1].map(|it| Duration::from_nanos((now(CLOCKS[it].0) + self.0[it]) as u64))
    }
}

/// Whether a thread that has just been held is running the kernel's code for that, in the vDSO.
pub(super) fn is_being_read_by(thread: Thread) -> bool {
    static BYTES: LazyLock<u64> = LazyLock::new(|| {
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let code = maps.lines().find(|it| it.ends_with(" [vdso]")).and_then(mapping::area);
        code.map_or(0, |(range, _)| range.end - range.start)
    });
    let Some(registers) = thread.registers().filter(|it| it.call() < 0) else { return false };
    let start = thread.auxiliary(libc::AT_SYSINFO_EHDR);
    start.is_some_and(|it| registers.instruction().wrapping_sub(it) < *BYTES)
}

pub(super) fn now(clock: ClockId) -> i128 {
    let time = clock_gettime(clock);
    i128::from(time.tv_sec) * NANOS + i128::from(time.tv_nsec)
}
