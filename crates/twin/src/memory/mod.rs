//! Bringing a twin's mappings and pages up to date.
//!
//! No call is replayed. The original's areas are compared with the twin's, and so are the pages that it
//! *owns*, which are neither a file's nor the zero page. A page is sent unless it was sent before and is
//! still write-protected, for which `tracker` has the proof. One that is no longer owned is dropped. The last
//! stop lists every area and scans every page, whatever the program was heard to do.

mod area;
mod landmarks;
mod pagemap;
mod ranges;
mod receiver;
mod runs;
mod sender;
mod tracker;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::area::Map;
pub(crate) use self::area::describe_flags;
use self::landmarks::Landmarks;
pub(crate) use self::ranges::Ranges;
pub(crate) use self::receiver::Receiver;
pub(crate) use self::sender::Sender;
pub(crate) use self::tracker::Tracker;

pub(crate) const PAGE: u64 = 4096;

/// What a twin's process is to have mapped.
#[derive(Serialize, Deserialize)]
pub(crate) struct Layout {
    map: Map,
    landmarks: Landmarks,
    /// What stays of the last layout, with its pages.
    kept: Ranges,
    /// Those of its pages that the original no longer owns.
    dropped: Ranges,
    /// The pages of files that the original has used, and for which the twin should not have to wait.
    warm: Ranges,
}

/// That of the code which this kernel maps into every process.
pub(crate) fn vdso_digest() -> std::io::Result<u64> {
    let maps = std::fs::read("/proc/self/maps")?;
    let line = maps.split(|&byte| byte == b'\n').find(|it| it.ends_with(b" [vdso]"));
    let code = Map::parse(line.unwrap_or_default())?.vdso.pop();
    let ours = crate::Thread(std::process::id() as i32);
    let code = code.and_then(|it| ours.read(it.start, size(&it) as usize));
    Ok(xxhash_rust::xxh3::xxh3_64(&code.ok_or(std::io::ErrorKind::Unsupported)?))
}

/// The parts of a private mapping in which the process has no copy of its own, and so sees each change of the file.
///
/// To lock a writable one copies every page, though `ftruncate` may have dropped the original's copies since it
/// was locked. So these are listed before that, and dropped again by `MADV_DONTNEED_LOCKED`.
pub fn pages_of_file(
    process: crate::Thread,
    range: &Range<u64>,
) -> std::io::Result<Vec<Range<u64>>> {
    let mut pages = pagemap::Pages::default();
    pagemap::Pagemap::open(process)?.list(range, true, &mut pages)?;
    Ok(Ranges::from_iter(Some(range.clone())).without(&pages.owned).iter().collect())
}

fn size(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}
