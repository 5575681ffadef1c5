//! Hooks in glibc's stdio, which calls no `write` that another library could stand in front of.
//!
//! They give stdout's full blocks to `coalesce`. They also join the pieces of 16 bytes in which glibc
//! flushes a wide stream, and those are written before its call returns.

use core::slice;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicUsize};

use crate::coalesce::{self, BLOCK_BYTES};
use crate::symbols::{self, Object};
use crate::system::{self, PAGE_BYTES};

const MPROTECT: usize = 10;
const READ_ONLY: usize = 1;
const READ_AND_WRITE: usize = 3;

// The flags of a stream.
const USERS_BUFFER: i32 = 0x1;
const UNBUFFERED: i32 = 0x2;
const NO_READS: i32 = 0x4;
const ERROR_SEEN: i32 = 0x20;
const LINE_BUFFERED: i32 = 0x200;

/// The start of a `FILE`, which is part of glibc's ABI.
#[repr(C)]
struct File {
    flags: AtomicI32,
    others: [AtomicUsize; 13],
    descriptor: AtomicI32,
}

/// An entry of a stream's table of functions.
struct Hook {
    index: usize,
    /// What glibc must have put there.
    name: &'static str,
    original: AtomicUsize,
}

static SYNC: Hook = Hook::new(12, "_IO_file_sync");
static READ: Hook = Hook::new(14, "_IO_file_read");
static WRITE: Hook = Hook::new(15, "_IO_file_write");
static CLOSE: Hook = Hook::new(17, "_IO_file_close");
static WIDE_OVERFLOW: Hook = Hook::new(3, "_IO_wfile_overflow");
static WIDE_PUT: Hook = Hook::new(7, "_IO_wfile_xsputn");
static WIDE_SYNC: Hook = Hook::new(12, "_IO_wfile_sync");

/// Every such function fits this: what it does not take it ignores, and so does its caller.
type Function = extern "C" fn(&File, usize, usize) -> isize;

static STDOUT: AtomicPtr<File> = AtomicPtr::new(core::ptr::null_mut());

// The stream's own lock guards these.
const JOINED_BYTES_MAX: usize = 32 << 10;
static mut JOINED: [u8; JOINED_BYTES_MAX] = [0; JOINED_BYTES_MAX];
static JOINED_BYTES: AtomicUsize = AtomicUsize::new(0);
static IS_JOINING: AtomicBool = AtomicBool::new(false);

impl Hook {
    const fn new(index: usize, name: &'static str) -> Self {
        Self { index, name, original: AtomicUsize::new(0) }
    }

    fn call(&self, file: &File, one: usize, two: usize) -> isize {
        // SAFETY: `install` stores the function before it lets anything call this.
        let original =
            unsafe { core::mem::transmute::<usize, Function>(self.original.load(Relaxed)) };
        original(file, one, two)
    }
}

/// The C library, if it is glibc 2.34 or later, and nobody else watches the program's writes. A sanitizer
/// does, and ends a program by system calls of its own.
fn known_library() -> Option<&'static Object> {
    let mut writers = symbols::objects().filter(|it| it.find(b"write").is_some());
    writers.next().filter(|it| it.is_this_library())?;
    writers.next().filter(|it| it.find(b"_Fork").is_some())
}

pub fn install() -> Option<()> {
    let library = known_library()?;
    let find = |name: &str| library.find(name.as_bytes());
    let (narrow, wide) = (find("_IO_file_jumps")?, find("_IO_wfile_jumps")?);
    let changes: [(usize, &Hook, Function); 10] = [
        (narrow, &SYNC, on_sync),
        (narrow, &READ, on_read),
        (narrow, &WRITE, on_write),
        (narrow, &CLOSE, on_close),
        (wide, &WIDE_OVERFLOW, on_wide_overflow),
        (wide, &WIDE_PUT, on_wide_put),
        (wide, &WIDE_SYNC, on_wide_sync),
        (wide, &READ, on_read),
        (wide, &WRITE, on_write),
        (wide, &CLOSE, on_close),
    ];
    STDOUT.store(find("_IO_2_1_stdout_")? as *mut File, Relaxed);
    patch(library, &changes)
}

/// Each change begins with the address of a table. None is made unless every entry is as expected.
fn patch(library: &Object, changes: &[(usize, &Hook, Function)]) -> Option<()> {
    let entry = |table: usize, hook: &Hook| table + hook.index * size_of::<Function>();
    for &(table, hook, function) in changes {
        // SAFETY: the table has had at least so many entries in every version.
        let present = unsafe { *(entry(table, hook) as *const usize) };
        let original = library.find(hook.name.as_bytes())?;
        [original, function as usize].contains(&present).then_some(())?;
        hook.original.store(original, Relaxed);
    }

    // Some builds leave the tables among the pages that stay writable.
    let sealed = library.sealed_pages()?;
    let entries = || changes.iter().map(|&(table, hook, _)| entry(table, hook));
    let start = (entries().min()? / PAGE_BYTES * PAGE_BYTES).max(sealed.start);
    let size = (entries().max()? + 1).min(sealed.end).saturating_sub(start);
    // SAFETY: the pages are writable in between, and each function stands for the one that it replaces.
    unsafe {
        (system::call(MPROTECT, [start, size, READ_AND_WRITE]) == 0).then_some(())?;
        for &(table, hook, function) in changes {
            *(entry(table, hook) as *mut Function) = function;
        }
        system::call(MPROTECT, [start, size, READ_ONLY]);
    }
    Some(())
}

/// So that `ferror` tells of a write that has failed outside any call of stdio's.
pub fn mark_stdout_failed() {
    // SAFETY: it is null, or glibc's own object.
    unsafe { STDOUT.load(Relaxed).as_ref() }
        .inspect(|it| _ = it.flags.fetch_or(ERROR_SEEN, Relaxed));
}

impl File {
    fn is_stdout(&self) -> bool {
        core::ptr::eq(self, STDOUT.load(Relaxed))
            && self.descriptor.load(Relaxed) == 1
            && self.flags.load(Relaxed) & NO_READS != 0
    }

    /// The program has left its buffering to the C library.
    fn is_default_stdout(&self) -> bool {
        self.is_stdout()
            && self.flags.load(Relaxed) & (USERS_BUFFER | UNBUFFERED | LINE_BUFFERED) == 0
    }

    /// Sets `errno` if so.
    fn has_failed_earlier(&self) -> bool {
        self.is_stdout() && coalesce::take_error().map(system::set_errno).is_some()
    }

    /// Returns how much was taken.
    fn send(&self, data: &[u8]) -> isize {
        let write = || WRITE.call(self, data.as_ptr() as usize, data.len());
        if !self.is_stdout() {
            return coalesce::write_elsewhere(write);
        }
        let unflushed = self.is_default_stdout().then_some(data);
        coalesce::send(unflushed, data.len() >= BLOCK_BYTES, write).unwrap_or(0)
    }

    fn send_joined(&self) -> bool {
        let size = JOINED_BYTES.load(Relaxed);
        JOINED_BYTES.store(0, Relaxed);
        // SAFETY: `on_write` keeps the count within the array.
        let joined = unsafe { slice::from_raw_parts((&raw const JOINED).cast(), size) };
        size == 0 || self.send(joined) == size as isize
    }

    fn joining(&self, hook: &Hook, one: usize, two: usize, failure: isize) -> isize {
        if !self.is_stdout() {
            return hook.call(self, one, two);
        }
        IS_JOINING.store(true, Relaxed);
        let result = hook.call(self, one, two);
        IS_JOINING.store(false, Relaxed);
        if self.send_joined() { result } else { failure }
    }
}

extern "C" fn on_write(file: &File, data: usize, size: usize) -> isize {
    // SAFETY: stdio is about to write these.
    let data = unsafe { slice::from_raw_parts(data as *const u8, size) };
    if !(file.is_stdout() && IS_JOINING.load(Relaxed)) {
        return file.send(data);
    }
    let used = JOINED_BYTES.load(Relaxed);
    if used + size > JOINED_BYTES_MAX {
        return if file.send_joined() { file.send(data) } else { 0 };
    }
    // SAFETY: there is room.
    unsafe {
        (&raw mut JOINED).cast::<u8>().add(used).copy_from_nonoverlapping(data.as_ptr(), size)
    };
    JOINED_BYTES.store(used + size, Relaxed);
    size as isize
}

extern "C" fn on_read(file: &File, data: usize, size: usize) -> isize {
    coalesce::before_read(file.descriptor.load(Relaxed));
    coalesce::past_the_trap(|| READ.call(file, data, size))
}

extern "C" fn on_close(file: &File, _: usize, _: usize) -> isize {
    let result = CLOSE.call(file, 0, 0);
    if file.has_failed_earlier() { -1 } else { result }
}

fn after_sync(file: &File, result: isize) -> isize {
    if file.is_stdout() {
        coalesce::flush();
    }
    if file.has_failed_earlier() { -1 } else { result }
}

extern "C" fn on_sync(file: &File, _: usize, _: usize) -> isize {
    after_sync(file, SYNC.call(file, 0, 0))
}

extern "C" fn on_wide_sync(file: &File, _: usize, _: usize) -> isize {
    after_sync(file, file.joining(&WIDE_SYNC, 0, 0, -1))
}

extern "C" fn on_wide_overflow(file: &File, character: usize, _: usize) -> isize {
    file.joining(&WIDE_OVERFLOW, character, 0, -1)
}

extern "C" fn on_wide_put(file: &File, data: usize, count: usize) -> isize {
    file.joining(&WIDE_PUT, data, count, 0)
}
