//! An experiment's counters and switches, which all nodes of a machine share in the file `$DRIFTLINE_COUNTS`.
#![allow(clippy::all, missing_docs)]
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

unsafe extern "C" {
    fn mmap(at: usize, bytes: usize, access: i32, flags: i32, file: i32, offset: i64) -> *const AtomicU64;
}
const ROW: usize = 32;
const ROWS: usize = 64;
const SHARDS: usize = 64;
static ALL: LazyLock<(&[AtomicU64], usize)> = LazyLock::new(|| {
    let path = std::env::var("DRIFTLINE_COUNTS").unwrap_or("/dev/shm/counts".into());
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    let length = ROW * ROWS * (SHARDS + 1);
    let all = unsafe { std::slice::from_raw_parts(mmap(0, 8 * length, 3, 1, file.as_raw_fd(), 0), length) };
    (all, (1 + std::process::id() as usize % 61) * ROW * ROWS)
});
pub fn switch(number: usize) -> u64 {
    ALL.0[number].load(Relaxed)
}
pub fn count(row: usize) {
    ALL.0[ALL.1 + row * ROW].fetch_add(1, Relaxed);
}
pub fn time(row: usize, took: Duration) {
    let micros = took.as_micros() as u64;
    count(row);
    if micros >= 128 {
        ALL.0[ALL.1 + row * ROW + 1].fetch_add(micros, Relaxed);
        ALL.0[ALL.1 + row * ROW + (micros.ilog2() as usize).min(ROW - 1)].fetch_add(1, Relaxed);
    }
}
