//! The history's clock. On one machine that is `CLOCK_MONOTONIC`. Across several, each machine adds
//! a correction, which one of its processes keeps up to date in a file that the others map.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering};

use memmap2::{MmapOptions, MmapRaw};
use rustix::time::{ClockId, clock_gettime};

use crate::id::Nanos;

static ADOPTED: OnceLock<Correction> = OnceLock::new();

/// The time on the clock that everything in one history shares.
pub fn now() -> Nanos {
    ADOPTED.get().map_or_else(machine_time, Correction::now)
}

/// The time on this machine's own clock.
pub fn machine_time() -> Nanos {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// What to add to this machine's time, shared by all who open the same file.
pub struct Correction(MmapRaw);

impl Correction {
    const BYTES: usize = size_of::<AtomicI64>();

    /// A new file holds a correction of zero.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(Self::BYTES as u64)?;
        MmapOptions::new().len(Self::BYTES).map_raw(&file).map(Self)
    }

    /// Makes `now` follow it, for the rest of this process's life.
    pub fn adopt(self) {
        let _ = ADOPTED.set(self);
    }

    pub fn is_adopted() -> bool {
        ADOPTED.get().is_some()
    }

    pub fn now(&self) -> Nanos {
        machine_time().saturating_add_signed(self.get())
    }

    pub fn get(&self) -> i64 {
        self.cell().load(Ordering::Relaxed)
    }

    pub fn set(&self, nanos: i64) {
        self.cell().store(nanos, Ordering::Relaxed);
    }

    fn cell(&self) -> &AtomicI64 {
        // SAFETY: the mapping is page-aligned and outlives the reference, and all access is atomic.
        unsafe { AtomicI64::from_ptr(self.0.as_mut_ptr().cast()) }
    }
}
