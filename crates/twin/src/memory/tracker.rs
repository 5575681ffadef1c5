//! A `userfaultfd` through which the kernel notes which pages a process writes. No write waits for anybody.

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
use super::{PAGE, Ranges, size};
use crate::Injector;
use crate::procfs::duplicate;
use crate::trace::Thread;

/// Any user may have one of this kind, and it hears of the kernel's writes all the same.
const FLAGS: u32 = libc::O_CLOEXEC as u32 | UFFD_USER_MODE_ONLY;
const UFFDIO_WRITEPROTECT: u32 = libc::_IOWR::<uffdio_writeprotect>(UFFD_API, 6) as u32;
const ALL_ADDRESSES: Range<u64> = 1 << 16..(1 << 47) - PAGE;

pub(crate) struct Tracker(OwnedFd);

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

    /// The process has the descriptor only during this call.
    pub(super) fn attach(injector: &Injector) -> io::Result<Self> {
        let theirs = injector.call(libc::SYS_userfaultfd, &[FLAGS.into()])?;
        let ours = duplicate(injector.thread.0, theirs as i32);
        injector.call(libc::SYS_close, &[theirs])?;
        Self::new(ours?)
    }

    /// Registering an area by its bounds would split it if it had just grown. So this takes all that lies
    /// between those that cannot be registered. Whatever it misses counts as written.
    pub(super) fn cover(&self, map: &Map) {
        let obstacles = map.ranges(|it| !it.can_be_tracked());
        let stretches = Ranges::from_iter([ALL_ADDRESSES]).without(&obstacles);
        for stretch in stretches.without(&map.vdso.iter().cloned().collect()).iter() {
            self.register(&stretch).ok();
        }
    }

    /// Makes these pages count as written. It fails where they are not registered, and so count as that anyway.
    pub(super) fn unmark(&self, range: &Range<u64>) {
        let range = uffdio_range { start: range.start, len: size(range) };
        self.request(UFFDIO_WRITEPROTECT, uffdio_writeprotect { range, mode: 0 }).ok();
    }

    fn new(file: OwnedFd) -> io::Result<Self> {
        let features = (UFFD_FEATURE_WP_ASYNC | UFFD_FEATURE_WP_UNPOPULATED).into();
        let tracker = Self(file);
        tracker.request(UFFDIO_API, uffdio_api { api: UFFD_API.into(), features, ioctls: 0 })?;
        Ok(tracker)
    }

    fn register(&self, range: &Range<u64>) -> io::Result<()> {
        let range = uffdio_range { start: range.start, len: size(range) };
        let mode = UFFDIO_REGISTER_MODE_WP.into();
        self.request(UFFDIO_REGISTER, uffdio_register { range, mode, ioctls: 0 })
    }

    fn request<T>(&self, kind: u32, mut argument: T) -> io::Result<()> {
        // SAFETY: each caller gives the structure that its kind of request reads and writes.
        match unsafe { libc::ioctl(self.0.as_raw_fd(), kind as libc::Ioctl, &raw mut argument) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }
}
