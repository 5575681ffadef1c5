//! Keeping the parts of a mapping able to join again, after `mprotect` or `madvise` has split it.
//!
//! The kernel joins two areas only if they come from one opening of their file, and their first page was
//! written while they were one. And `mremap` takes one area only. So each *run* of areas that may have been
//! one is made by one `mmap`, and gets a page before it is split. A run that has changed is made anew, unless
//! the twin's is sure to follow it in one piece.

use std::ops::Range;

use super::area::{ACCOUNTED, Area, LASTING, Map};
use super::{Ranges, overlap, size};

pub(super) fn of(areas: &[Area]) -> impl Iterator<Item = &[Area]> {
    // Two that are alike would have joined already if they could.
    areas.chunk_by(|one, next| {
        one.range.end == next.range.start
            && (&one.file, one.flags & LASTING) == (&next.file, next.flags & LASTING)
            && (one.access, one.flags) != (next.access, next.flags)
    })
}

pub(super) fn span(run: &[Area]) -> Range<u64> {
    run[0].range.start..run[run.len() - 1].range.end
}

/// Where a new run must get a page before it is split. Two writable neighbours need none, as the kernel
/// sees to those by itself, and so an ordinary library does not.
pub(super) fn root(run: &[Area]) -> Option<u64> {
    let may_have_pages = |it: &Area| it.file.is_none() || it.flags & ACCOUNTED != 0;
    let (first, last) =
        (run.iter().position(may_have_pages)?, run.iter().rposition(may_have_pages)?);
    (last - first > usize::from(run[0].file.is_some())).then_some(run[first].range.start)
}

/// What a twin with the `old` areas and these `pages` can keep.
pub(super) fn kept(old: &Map, new: &Map, pages: &Ranges) -> Ranges {
    let keep = |run: &[Area]| {
        let whole = span(run);
        if old.within(&whole) == run {
            return Some(whole);
        }
        let worth = |part: &Range<u64>| pages.within(part).map(|it| size(&it)).sum::<u64>();
        let parts = of(old.within(&whole)).map(|it| overlap(&span(it), &whole));
        let part = parts.max_by_key(worth).filter(|it| worth(it) > 0)?;
        // What is added must join the kept part, and have no other neighbour that it could join first.
        let can_extend = |area: &Area, beyond: u64| {
            area.file.is_none()
                && area.is_writable()
                && !overlap(&area.range, &part).is_empty()
                && new.within(&(beyond..beyond + 1)).iter().all(|it| it.file.is_some())
        };
        (run.iter().all(|it| can_become(old, &overlap(&it.range, &part), it))
            && (part.start == whole.start || can_extend(&run[0], whole.start.saturating_sub(1)))
            && (part.end == whole.end || can_extend(&run[run.len() - 1], whole.end)))
        .then_some(part)
    };
    of(&new.areas).filter_map(keep).collect()
}

/// Whether `mprotect` is all that this part of the `old` areas needs.
fn can_become(old: &Map, part: &Range<u64>, area: &Area) -> bool {
    // Where a file's run has its `root` depends on this flag.
    let gained = if area.file.is_none() { area.flags & ACCOUNTED } else { 0 };
    let fits = |it: &Area| it.file == area.file && it.flags | gained == area.flags;
    old.within(part).iter().all(fits)
}
