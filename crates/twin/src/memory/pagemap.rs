//! Which pages a process owns, and which of those it has written.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use linux_raw_sys::general::{
    PAGE_IS_FILE, PAGE_IS_PFNZERO, PAGE_IS_PRESENT, PAGE_IS_SWAPPED, PAGE_IS_WPALLOWED,
    PAGE_IS_WRITTEN, PM_SCAN_WP_MATCHING, page_region, pm_scan_arg,
};

use super::{PAGE, Ranges};
use crate::trace::Thread;

const PAGEMAP_SCAN: libc::Ioctl = libc::_IOWR::<pm_scan_arg>(b'f' as u32, 16);
/// Fewer than the kernel gathers at a time, beyond which some versions misreport where they have stopped.
const REGIONS_MAX: usize = 256;
const ENTRIES_MAX: u64 = 8192;
const ENTRY_IS_FILE: u64 = 1 << 61;
const ENTRY_IS_SWAPPED: u64 = 1 << 62;
const ENTRY_IS_PRESENT_OR_SWAPPED: u64 = 3 << 62;

pub(super) struct Pagemap(File, Thread);

#[derive(Default)]
pub(super) struct Pages {
    pub owned: Ranges,
    /// Those that are still write-protected.
    pub unwritten: Ranges,
}

impl Pagemap {
    pub fn open(process: Thread) -> io::Result<Self> {
        File::open(format!("/proc/{}/pagemap", process.0)).map(|it| Self(it, process))
    }

    /// Adds the pages of some private areas. If it `protects`, that is done as each page is looked at, and the kernel
    /// leaves out any area that is not registered.
    pub fn scan(
        &self,
        range: &Range<u64>,
        has_file: bool,
        protects: bool,
        pages: &mut Pages,
    ) -> io::Result<()> {
        // Asking whether a page is a file's makes the kernel look beyond the page table.
        let not_owned = u64::from(PAGE_IS_PFNZERO | if has_file { PAGE_IS_FILE } else { 0 });
        let question = pm_scan_arg {
            flags: if protects { PM_SCAN_WP_MATCHING.into() } else { 0 },
            category_inverted: not_owned,
            category_mask: not_owned,
            category_anyof_mask: (PAGE_IS_PRESENT | PAGE_IS_SWAPPED).into(),
            // A copy of a file's page that has been dropped looks swapped out, and still protected.
            return_mask: (PAGE_IS_WPALLOWED | PAGE_IS_WRITTEN | PAGE_IS_SWAPPED).into(),
            ..about(range)
        };
        let mut swapped = Ranges::default();
        self.ask(question, |found| {
            pages.owned.push(found.start..found.end);
            if has_file && found.categories & u64::from(PAGE_IS_SWAPPED) != 0 {
                swapped.push(found.start..found.end);
            }
            if found.categories == PAGE_IS_WPALLOWED.into() {
                pages.unwritten.push(found.start..found.end);
            }
        })?;
        self.disown_dropped(&swapped, pages)
    }

    /// The same on any kernel, with every page counted as written.
    pub fn list(&self, range: &Range<u64>, has_file: bool, pages: &mut Pages) -> io::Result<()> {
        let mut swapped = Ranges::default();
        self.visit_entries(range, |page, entry| {
            if entry & ENTRY_IS_PRESENT_OR_SWAPPED != 0 && entry & ENTRY_IS_FILE == 0 {
                pages.owned.push(page.clone());
                if has_file && entry & ENTRY_IS_SWAPPED != 0 {
                    swapped.push(page);
                }
            }
        })?;
        self.disown_dropped(&swapped, pages)
    }

    /// A protected copy of a file's page leaves a marker when it is dropped, which looks like a page that is swapped out.
    /// A read tells them apart: it brings the file's own page in place of a marker, or fails beyond the file's end.
    fn disown_dropped(&self, swapped: &Ranges, pages: &mut Pages) -> io::Result<()> {
        if swapped.is_empty() {
            return Ok(());
        }
        let (memory, mut dropped) =
            (File::open(format!("/proc/{}/mem", self.1.0))?, Ranges::default());
        for start in swapped.iter().flat_map(|it| it.step_by(PAGE as usize)) {
            let is_read = memory.read_exact_at(&mut [0], start).is_ok();
            self.visit_entries(&(start..start + PAGE), |page, entry| {
                if !is_read || entry & ENTRY_IS_FILE != 0 {
                    dropped.push(page);
                }
            })?;
        }
        pages.owned = pages.owned.without(&dropped);
        Ok(())
    }

    /// Adds the pages of a file that the process has at hand.
    pub fn list_used(&self, range: &Range<u64>, used: &mut Ranges) -> io::Result<()> {
        let category_mask = (PAGE_IS_PRESENT | PAGE_IS_FILE).into();
        self.ask(pm_scan_arg { category_mask, ..about(range) }, |it| used.push(it.start..it.end))
    }

    /// Whether all that is mapped there is registered with a `Tracker`.
    pub fn is_tracked(&self, range: &Range<u64>) -> bool {
        let (category_mask, mut is_tracked) = (PAGE_IS_WPALLOWED.into(), true);
        let question = pm_scan_arg {
            category_mask,
            category_inverted: category_mask,
            max_pages: 1,
            ..about(range)
        };
        self.ask(question, |_| is_tracked = false).is_ok() && is_tracked
    }

    /// The pages of registered areas that are marked as unwritten.
    pub fn marked(&self, range: &Range<u64>) -> io::Result<Ranges> {
        let mut marked = Ranges::default();
        let question = pm_scan_arg {
            category_mask: (PAGE_IS_WPALLOWED | PAGE_IS_WRITTEN).into(),
            category_inverted: PAGE_IS_WRITTEN.into(),
            category_anyof_mask: (PAGE_IS_PRESENT | PAGE_IS_SWAPPED).into(),
            ..about(range)
        };
        self.ask(question, |it| marked.push(it.start..it.end)).map(|()| marked)
    }

    fn visit_entries(
        &self,
        range: &Range<u64>,
        mut visit: impl FnMut(Range<u64>, u64),
    ) -> io::Result<()> {
        let (mut entries, end) = (Vec::new(), range.end / PAGE);
        for first in (range.start / PAGE..end).step_by(ENTRIES_MAX as usize) {
            entries.resize(ENTRIES_MAX.min(end - first) as usize, [0; 8]);
            self.0.read_exact_at(entries.as_flattened_mut(), 8 * first)?;
            for (page, &entry) in (first..).zip(&entries) {
                visit(page * PAGE..(page + 1) * PAGE, u64::from_ne_bytes(entry));
            }
        }
        Ok(())
    }

    fn ask(
        &self,
        mut question: pm_scan_arg,
        mut visit: impl FnMut(&page_region),
    ) -> io::Result<()> {
        let mut found = [page_region { start: 0, end: 0, categories: 0 }; REGIONS_MAX];
        while question.start < question.end {
            question.vec = found.as_mut_ptr() as u64;
            // SAFETY: the kernel writes to the question, and to at most `vec_len` regions.
            match unsafe { libc::ioctl(self.0.as_raw_fd(), PAGEMAP_SCAN, &raw mut question) } {
                -1 => return Err(io::Error::last_os_error()),
                count => found[..count as usize].iter().for_each(&mut visit),
            }
            if question.max_pages > 0 {
                break;
            }
            question.start = question.walk_end;
        }
        Ok(())
    }
}

fn about(range: &Range<u64>) -> pm_scan_arg {
    pm_scan_arg {
        size: size_of::<pm_scan_arg>() as u64,
        start: range.start,
        end: range.end,
        vec_len: REGIONS_MAX as u64,
        // SAFETY: the structure is plain numbers.
        ..unsafe { std::mem::zeroed() }
    }
}
