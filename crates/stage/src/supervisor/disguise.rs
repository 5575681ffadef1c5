//! Calling a FUSE stream a pipe, for the programs that the preloaded library does not reach.
//!
//! The kernel calls it a regular file, and no size is right for that: `cmp -s` answers by the size alone.
//! Fortran's runtime keeps a prompt in its buffer.
//! But each `stat` of it waits for the node. So the thread can be made to stop as that call returns, and
//! the answer is put right in its memory before it looks.

use std::path::Path;

use super::preload::{self, MARK_NANOSECONDS};
use driftline_twin::trace::{Registers, Thread};

/// Their numbers on x86-64.
const SYS_STAT: i64 = 4;
const SYS_FSTAT: i64 = 5;
const SYS_NEWFSTATAT: i64 = 262;
const SYS_STATX: i64 = 332;

/// Where some fields are in the answer, in words of eight bytes.
struct Layout {
    mode: usize,
    /// Within its word.
    mode_shift: u32,
    size: usize,
    inode: usize,
    /// The seconds are in the word before.
    modified_nanoseconds: usize,
}

const STAT: Layout = Layout { mode: 3, mode_shift: 0, size: 6, inode: 1, modified_nanoseconds: 12 };
const STATX: Layout =
    Layout { mode: 3, mode_shift: 32, size: 5, inode: 4, modified_nanoseconds: 15 };

/// Whether nothing else would correct the answer for which this thread waits.
pub(crate) fn is_needed(thread: Thread) -> bool {
    !preload::reaches(Path::new(&format!("/proc/{}", thread.0))).unwrap_or(true)
        || makes_its_own_call(thread).unwrap_or(false)
}

/// As a Rust program does with `rustix`. The library's calls, which must see the truth, are made by it or by the C library.
fn makes_its_own_call(thread: Thread) -> Option<bool> {
    let number = |text: &str| u64::from_str_radix(text.trim_start_matches("0x"), 16).ok();
    let address = number(thread.text("syscall").split_whitespace().last()?)?;
    let has_it = |area: &&str| {
        let ends = area.split(' ').next().and_then(|it| it.split_once('-'));
        ends.is_some_and(|(start, end)| (number(start)..number(end)).contains(&Some(address)))
    };
    let areas = thread.text("maps");
    let file = areas.lines().find(has_it)?.rsplit('/').next()?;
    Some(![preload::FILE_NAME, "libc.", "libc-", "ld-musl"].iter().any(|it| file.starts_with(it)))
}

/// Does nothing unless the thread has stopped just after a `stat` of a FUSE stream.
pub(crate) fn apply(thread: Thread, at: &Registers) -> Option<()> {
    let (argument, layout) = match (at.call(), at.result()) {
        (SYS_STAT | SYS_FSTAT, 0) => (1, STAT),
        (SYS_NEWFSTATAT, 0) => (2, STAT),
        (SYS_STATX, 0) => (4, STATX),
        _ => return None,
    };
    let address = at.arguments()[argument];
    let words: [u64; 16] = thread.words(address)?;
    let is_marked = words[layout.modified_nanoseconds] as u32 == MARK_NANOSECONDS;
    let seconds = words[layout.modified_nanoseconds - 1];
    (is_marked && seconds == 0 && words[layout.inode] == 1).then_some(())?;
    let others = words[layout.mode] & !(u64::from(u16::MAX) << layout.mode_shift);
    let mode = u64::from(libc::S_IFIFO | 0o600) << layout.mode_shift;
    thread.write(address + 8 * layout.mode as u64, &[others | mode])?;
    thread.write(address + 8 * layout.size as u64, &[0])
}
