//! `ulimit -f`, which the kernel applies to a FUSE output as to any file.
//!
//! A thread whose write meets it is stopped as that returns, and made to write the rest (`calls`).

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::moving::holdings::field;
use driftline_twin::trace::{Registers, Thread};

pub(crate) fn of(thread: Thread) -> Option<u64> {
    field(&thread.text("limits"), "Max file size")?.parse().ok()
}

/// For a thread that has just written. The kernel appends at the size that it remembers, and the node says zero.
pub(crate) fn forget_size(thread: Thread, at: &Registers) {
    if of(thread).is_none() {
        return;
    }
    let link = format!("/proc/{}/fd/{}", thread.0, at.arguments()[0] as i32);
    statx(CWD, link, AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE).ok();
}
