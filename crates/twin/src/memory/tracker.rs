//! A `userfaultfd` through which the kernel notes which pages a process writes. No write waits for anybody.
//!
//! A scan *marks* a page and protects it, and a write removes the mark, but only while the area is registered.
//! `mremap` ends the registration of what it moves, and of any neighbour that this joins, whose marks stay. They
//! then outlast every write, and the move too. So a mark is believed only for these reasons:
//!
//! - Only `cover` registers anything. An area joins no other that is not registered alike, and `fork`, `execve`
//!   and `mremap` give areas that are not registered.
//! - All marks are taken off what `cover` has registered before the next scan, by `wipe`.
//!
//! So a page that is both marked and registered has been both ever since a scan of this move protected it.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use linux_raw_sys::general::{
    UFFD_API, UFFD_FEATURE_WP_ASYNC, UFFD_FEATURE_WP_UNPOPULATED, UFFD_USER_MODE_ONLY,
    UFFDIO_REGISTER_MODE_WP, uffdio_api, uffdio_range, uffdio_register, uffdio_writeprotect,
};
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_REGISTER};
use rustix::mm::{self, MapFlags, MremapFlags, ProtFlags, UserfaultfdFlags};

use super::area::Map;
use super::pagemap::{Pagemap, Pages};
use super::{PAGE, size};
use crate::Injector;
use crate::procfs::duplicate;
use crate::trace::Thread;

/// Any user may have one of this kind, and it hears of the kernel's writes all the same.
const FLAGS: u32 = libc::O_CLOEXEC as u32 | UFFD_USER_MODE_ONLY;
const UFFDIO_WRITEPROTECT: u32 = libc::_IOWR::<uffdio_writeprotect>(UFFD_API, 6) as u32;

pub(crate) struct Tracker {
    file: OwnedFd,
    /// Where marks may be left from before the registration.
    unwiped: Vec<Range<u64>>,
    has_covered: bool,
}

impl Tracker {
    /// Linux has had the means since 6.7, but at first a page that `mremap` had moved looked unwritten.
    pub fn is_available() -> bool {
        let (page, access) = (PAGE as usize, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: nothing else knows of these two pages.
        let try_out = |first: *mut libc::c_void| unsafe {
            let tracker = Self::new(mm::userfaultfd(UserfaultfdFlags::from_bits_retain(FLAGS))?)?;
            let pagemap = Pagemap::open(Thread(std::process::id() as i32))?;
            let protect = || {
                let (both, mut pages) = (first as u64..first as u64 + 2 * PAGE, Pages::default());
                tracker.register(&both)?;
                pagemap.scan(&both, false, true, &mut pages).map(|()| pages.unwritten.pages())
            };
            first.cast::<u8>().write_volatile(1);
            let before = [protect()?, protect()?];
            mm::mremap_fixed(first, page, page, MremapFlags::MAYMOVE, first.add(page))?;
            io::Result::Ok(before == [0, 1] && protect()? == 0)
        };
        // SAFETY: as above.
        unsafe {
            let pages =
                mm::mmap_anonymous(std::ptr::null_mut(), 2 * page, access, MapFlags::PRIVATE);
            pages.is_ok_and(|it| try_out(it).unwrap_or(false) & mm::munmap(it, 2 * page).is_ok())
        }
    }

    /// Each process has the descriptor only during this call.
    pub(super) fn attach_all(processes: &[Injector]) -> io::Result<Vec<Self>> {
        let openings = processes.iter().map(|it| (it, libc::SYS_userfaultfd, [FLAGS.into()]));
        let theirs = Vec::from_iter(processes.iter().zip(Injector::call_all(openings)));
        let ours = theirs.iter().map(|&(it, number)| duplicate(it.thread.0, number? as i32));
        let ours = ours.collect::<io::Result<Vec<_>>>();
        let closings =
            theirs.iter().filter_map(|&(it, number)| Some((it, libc::SYS_close, [number.ok()?])));
        Injector::call_all(closings).into_iter().try_for_each(|it| it.map(drop))?;
        ours?.into_iter().map(Self::new).collect()
    }

    /// The areas that `cover` would register. At first that is all, as a helper of an earlier move may still have
    /// that move's tracker open.
    pub(super) fn uncovered(&self, map: &Map, pagemap: &Pagemap) -> Vec<Range<u64>> {
        let ranges = map.areas.iter().filter(|it| it.can_be_tracked()).map(|it| it.range.clone());
        ranges.filter(|it| !self.has_covered || !pagemap.is_tracked(it)).collect()
    }

    /// The process must be held, or this could split an area that has just grown. One that cannot be registered
    /// counts as written.
    pub(super) fn cover(&mut self, map: &Map, pagemap: &Pagemap) {
        for range in self.uncovered(map, pagemap) {
            self.register(&range).ok();
            self.unwiped.push(range);
        }
        self.has_covered = true;
    }

    /// Must come before any scan. The process may run, and an area that it moves meanwhile is no longer registered.
    pub(super) fn wipe(&mut self, pagemap: &Pagemap) -> io::Result<()> {
        while let Some(range) = self.unwiped.last() {
            let mut marked = pagemap.marked(range)?;
            while !marked.is_empty() {
                marked.iter().for_each(|it| _ = self.unmark(&it));
                let left = pagemap.marked(range)?;
                if std::mem::replace(&mut marked, left) == marked {
                    return Err(io::Error::other("its writes to memory cannot be tracked"));
                }
            }
            self.unwiped.pop();
        }
        Ok(())
    }

    fn new(file: OwnedFd) -> io::Result<Self> {
        let features = (UFFD_FEATURE_WP_ASYNC | UFFD_FEATURE_WP_UNPOPULATED).into();
        let tracker = Self { file, unwiped: Vec::new(), has_covered: false };
        tracker.request(UFFDIO_API, uffdio_api { api: UFFD_API.into(), features, ioctls: 0 })?;
        Ok(tracker)
    }

    fn register(&self, range: &Range<u64>) -> io::Result<()> {
        let range = uffdio_range { start: range.start, len: size(range) };
        let mode = UFFDIO_REGISTER_MODE_WP.into();
        self.request(UFFDIO_REGISTER, uffdio_register { range, mode, ioctls: 0 })
    }

    fn unmark(&self, range: &Range<u64>) -> io::Result<()> {
        let range = uffdio_range { start: range.start, len: size(range) };
        self.request(UFFDIO_WRITEPROTECT, uffdio_writeprotect { range, mode: 0 })
    }

    fn request<T>(&self, kind: u32, mut argument: T) -> io::Result<()> {
        // SAFETY: each caller gives the structure that its kind of request reads and writes.
        match unsafe { libc::ioctl(self.file.as_raw_fd(), kind as libc::Ioctl, &raw mut argument) }
        {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }
}
