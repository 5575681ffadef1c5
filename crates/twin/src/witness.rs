//! The proof that a program has changed nothing in the kernel since its state was read.
//!
//! Each thread has a perf event on the entry of system calls. The kernel drops the harmless ones, and records
//! the rest. After an unknown call or a lost record, and for a thread without an event, anything is possible.
//! So it is if a thread has come or gone, as only those are heard that lived at both stops. No process changes
//! another's mappings, unless they share them, which no twin is given.
//!
//! Only root can have such events. While one is open, each system call on the machine costs 0.1 µs more.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};

use libc::*;
use memmap2::{MmapOptions, MmapRaw};
use perf_event_open_sys::bindings as perf;
use rustix::fs::{Mode, OFlags};

use crate::memory::PAGE;
use crate::procfs::mount_detached;
use crate::trace::Thread;

/// These change only memory, or what a `Moment` has. So do the 32-bit calls with the same numbers, which any
/// program can make by `int 0x80`, and which the kernel's filter takes for them. The most common come first.
#[rustfmt::skip]
const HARMLESS: &[i64] = &[
    SYS_read, SYS_write, SYS_futex, SYS_readv, SYS_writev, SYS_pread64, SYS_pwrite64, SYS_pselect6,
    SYS_epoll_pwait, SYS_clock_nanosleep, SYS_nanosleep, SYS_rt_sigsuspend, SYS_splice, SYS_newfstatat,
    SYS_sched_yield, SYS_getcpu, SYS_getrusage, SYS_times, SYS_sysinfo, SYS_getrandom,
    #[cfg(target_arch = "x86_64")] SYS_poll,
    #[cfg(target_arch = "x86_64")] SYS_epoll_wait,
    #[cfg(target_arch = "x86_64")] SYS_stat,
    #[cfg(target_arch = "x86_64")] SYS_readlink,
];
/// These are as harmless, but must be recorded, as their numbers are those of `creat`, `mkdir` and the like too.
#[rustfmt::skip]
const HARMLESS_IF_NATIVE: &[i64] = &[
    SYS_lseek, SYS_ppoll, SYS_restart_syscall, SYS_rt_sigprocmask, SYS_rt_sigtimedwait, SYS_sendfile,
    SYS_fstat, SYS_statx, SYS_clock_gettime, SYS_getpid,
    #[cfg(target_arch = "x86_64")] SYS_select,
];

/// A sample ends with `rcx` and `rip`, which the instruction for 64-bit calls makes equal.
const SAMPLED_REGISTERS: u64 = 1 << 2 | 1 << 8;
const RING_BYTES: u64 = 16 * PAGE;
/// A sample has a header, the size of its data, and the fields that all tracepoints have. Then comes this.
const CALL_AT: u64 = 20;

pub(crate) struct Witness {
    tracepoint: u64,
    filter: CString,
    events: BTreeMap<Thread, Event>,
    /// Opening the machine's first event waits for every processor, which must not happen in a stop.
    pub first: File,
    /// So does unmounting this, and the program may need its tracer meanwhile.
    _tracing: OwnedFd,
}

/// What the threads of a process may have done between two stops.
#[derive(Default)]
pub(crate) struct Heard {
    pub is_anything_possible: bool,
    /// It may have changed its `State`, but not by a call that touches mappings.
    pub has_changed_state: bool,
    pub has_moved_break: bool,
    pub has_moved_area: bool,
    pub has_changed_access: bool,
    /// What was there may have gone. Any new area is private and anonymous, and has the usual flags.
    pub unmapped: Vec<Range<u64>>,
}

struct Event {
    file: File,
    ring: MmapRaw,
    /// How many calls the kernel had counted at the last look.
    count: u64,
}

impl Witness {
    pub fn new() -> io::Result<Self> {
        let (tracing, path) = (mount_detached("tracefs", &[])?, "events/raw_syscalls/sys_enter/id");
        let id = File::from(rustix::fs::openat(&tracing, path, OFlags::CLOEXEC, Mode::empty())?);
        let tracepoint = io::read_to_string(id)?.trim().parse().map_err(io::Error::other)?;
        let tests = HARMLESS.iter().map(|it| format!("id != {it}"));
        let filter = CString::new(Vec::from_iter(tests).join(" && "))?;
        let first = open_event(tracepoint, 0)?;
        Ok(Self { tracepoint, filter, events: BTreeMap::new(), first, _tracing: tracing })
    }

    /// The thread must be held, so each call that was recorded has also ended.
    pub fn hear(&mut self, thread: Thread, heard: &mut Heard) {
        let event = self.events.get_mut(&thread).filter(|it| it.is_alive());
        let is_complete =
            event.is_some_and(|it| it.drain(|number, given| heard.add(number, given)));
        heard.is_anything_possible |= !is_complete;
    }

    /// Watches these threads from now on. They must still be held, and have made their last injected call.
    pub fn watch(&mut self, threads: impl Iterator<Item = Thread>) {
        let mut old = std::mem::take(&mut self.events);
        for thread in threads {
            let event = old.remove(&thread).filter(Event::is_alive);
            if let Some(mut event) = event.or_else(|| self.open(thread).ok()) {
                event.drain(|_, _| {});
                self.events.insert(thread, event);
            }
        }
    }

    fn open(&self, thread: Thread) -> io::Result<Event> {
        let file = open_event(self.tracepoint, thread.0)?;
        let ring = MmapOptions::new().len((PAGE + RING_BYTES) as usize).map_raw(&file)?;
        // SAFETY: the kernel only reads the filter.
        let has_failed = unsafe {
            perf_event_open_sys::ioctls::SET_FILTER(
                file.as_raw_fd(),
                self.filter.as_ptr().cast_mut(),
            ) < 0
                || perf_event_open_sys::ioctls::ENABLE(file.as_raw_fd(), 0) < 0
        };
        if has_failed {
            Err(io::Error::last_os_error())
        } else {
            Ok(Event { file, ring, count: 0 })
        }
    }
}

impl Heard {
    #[expect(non_upper_case_globals, reason = "the calls have their names from C")]
    fn add(&mut self, number: i64, [address, length, third, fourth, ..]: [u64; 6]) {
        let (range, third, fourth) =
            (address..address.saturating_add(length), third as i32, fourth as i32);
        let usual = MAP_PRIVATE | MAP_ANONYMOUS;
        match number {
            SYS_brk => self.has_moved_break = true,
            SYS_mmap if fourth & !MAP_POPULATE == usual => {}
            SYS_mmap if fourth == usual | MAP_FIXED => self.unmapped.push(range),
            SYS_munmap => self.unmapped.push(range),
            SYS_mremap if fourth & !MREMAP_MAYMOVE == 0 && length > 0 => {
                self.has_moved_area = true;
                self.unmapped.push(range);
            }
            // Memory that may only be executed gets a protection key.
            SYS_mprotect if third != PROT_EXEC => self.has_changed_access = true,
            SYS_madvise if [MADV_DONTNEED, MADV_FREE, MADV_WILLNEED].contains(&third) => {}
            // If it has reaped a child, the list of threads shows that.
            SYS_wait4 if third & (WUNTRACED | WCONTINUED) == 0 => {}
            // The return from a handler puts the signal stack back as it was when that began.
            SYS_rt_sigreturn => self.has_changed_state = true,
            SYS_openat | SYS_close | SYS_fcntl | SYS_rt_sigaction | SYS_getdents64 => {
                self.has_changed_state = true;
            }
            _ => self.is_anything_possible |= !HARMLESS_IF_NATIVE.contains(&number),
        }
    }
}

impl Event {
    /// Whether its thread has yet to end, and so to give its id up.
    fn is_alive(&self) -> bool {
        let mut watched =
            [rustix::event::PollFd::new(&self.file, rustix::event::PollFlags::empty())];
        rustix::event::poll(&mut watched, Some(&Default::default())) == Ok(0)
    }

    /// Visits each 64-bit call that was recorded since the last look. Says whether there was no other.
    fn drain(&mut self, mut visit: impl FnMut(i64, [u64; 6])) -> bool {
        let control = self.ring.as_mut_ptr().cast::<perf::perf_event_mmap_page>();
        // SAFETY: these are aligned words of the first page, which the kernel treats as atomic too.
        let [head, tail] = unsafe {
            [&raw mut (*control).data_head, &raw mut (*control).data_tail]
                .map(|it| AtomicU64::from_ptr(it))
        };
        // SAFETY: it is inside the ring, in a part that the kernel has finished with.
        let half = |at: u64| unsafe {
            u64::from(
                self.ring.as_ptr().add((PAGE + at % RING_BYTES) as usize).cast::<u32>().read(),
            )
        };
        let word = |at| half(at) | half(at + 4) << 32;
        let (mut at, end) = (tail.load(Ordering::Relaxed), head.load(Ordering::Acquire));
        let mut expected = self.count;
        while at < end {
            let next = at + (word(at) >> 48);
            if half(at) == perf::PERF_RECORD_SAMPLE.into() && word(next - 16) == word(next - 8) {
                let [number, given @ ..] =
                    std::array::from_fn::<_, 7, _>(|index| word(at + CALL_AT + 8 * index as u64));
                visit(number as i64, given);
                expected += 1;
            }
            at = next;
        }
        tail.store(end, Ordering::Release);
        let mut count = [0; 8];
        let is_counted = (&self.file).read_exact(&mut count).is_ok();
        self.count = u64::from_ne_bytes(count);
        is_counted && self.count == expected
    }
}

fn open_event(tracepoint: u64, thread: i32) -> io::Result<File> {
    let mut event = perf::perf_event_attr::default();
    (event.type_, event.config) = (perf::PERF_TYPE_TRACEPOINT, tracepoint);
    (event.size, event.sample_type) =
        (perf::PERF_ATTR_SIZE_VER3, perf::PERF_SAMPLE_RAW | perf::PERF_SAMPLE_REGS_USER);
    event.sample_regs_user = SAMPLED_REGISTERS;
    event.__bindgen_anon_1.sample_period = 1;
    event.set_disabled(1);
    let flags = perf::PERF_FLAG_FD_CLOEXEC.into();
    // SAFETY: the kernel reads the structure, and returns a new descriptor.
    unsafe {
        match perf_event_open_sys::perf_event_open(&raw mut event, thread, -1, -1, flags) {
            ..0 => Err(io::Error::last_os_error()),
            number => Ok(File::from_raw_fd(number)),
        }
    }
}
