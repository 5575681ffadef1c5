//! Joining the pieces of 16 bytes in which glibc flushes a wide stream, since each write costs a round trip.
//!
//! They are written before the call that has made them returns, so nothing is ever held back. glibc's stdio
//! calls no `write` that another library could stand in front of, so the hooks are in its table of functions.

use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};

use crate::symbols::{self, Object};
use crate::system::{self, PAGE_BYTES};

const MPROTECT: usize = 10;
const READ_ONLY: usize = 1;
const READ_AND_WRITE: usize = 3;

/// A `FILE`.
#[repr(C)]
struct File([u8; 0]);

/// An entry of a stream's table of functions.
struct Hook {
    index: usize,
    /// What glibc must have put there.
    name: &'static str,
    original: AtomicUsize,
}

static WRITE: Hook = Hook::new(15, "_IO_file_write");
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

/// Does nothing before glibc 2.34, or unless every entry of the table is as expected.
pub fn install() -> Option<()> {
    let library = symbols::objects().find(|it| it.find(b"_IO_wfile_jumps").is_some())?;
    library.find(b"_Fork")?;
    STDOUT.store(library.find(b"_IO_2_1_stdout_")? as *mut File, Relaxed);
    let changes: [(&Hook, Function); 4] = [
        (&WIDE_OVERFLOW, on_overflow),
        (&WIDE_PUT, on_put),
        (&WIDE_SYNC, on_sync),
        (&WRITE, on_write),
    ];
    patch(library, library.find(b"_IO_wfile_jumps")?, &changes)
}

fn patch(library: &Object, table: usize, changes: &[(&Hook, Function)]) -> Option<()> {
    let entry = |hook: &Hook| table + hook.index * size_of::<Function>();
    for &(hook, _) in changes {
        // SAFETY: the table has had at least so many entries in every version.
        let present = unsafe { *(entry(hook) as *const usize) };
        (present == library.find(hook.name.as_bytes())?).then_some(())?;
        hook.original.store(present, Relaxed);
    }

    // Some builds leave the table among the pages that stay writable.
    let sealed = library.sealed_pages()?;
    let entries = || changes.iter().map(|&(hook, _)| entry(hook));
    let start = (entries().min()? / PAGE_BYTES * PAGE_BYTES).max(sealed.start);
    let size = (entries().max()? + 1).min(sealed.end).saturating_sub(start);
    // SAFETY: the pages are writable in between, and each function stands for the one that it replaces.
    unsafe {
        (system::call(MPROTECT, [start, size, READ_AND_WRITE]) == 0).then_some(())?;
        for &(hook, function) in changes {
            *(entry(hook) as *mut Function) = function;
        }
        system::call(MPROTECT, [start, size, READ_ONLY]);
    }
    Some(())
}

impl File {
    fn is_stdout(&self) -> bool {
        core::ptr::eq(self, STDOUT.load(Relaxed))
    }

    fn send_joined(&self) -> bool {
        let size = JOINED_BYTES.swap(0, Relaxed);
        size == 0 || WRITE.call(self, &raw const JOINED as usize, size) == size as isize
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
    if !(file.is_stdout() && IS_JOINING.load(Relaxed)) {
        return WRITE.call(file, data, size);
    }
    let used = JOINED_BYTES.load(Relaxed);
    if used + size > JOINED_BYTES_MAX {
        return if file.send_joined() { WRITE.call(file, data, size) } else { 0 };
    }
    // SAFETY: stdio is about to write these, and there is room.
    unsafe { (&raw mut JOINED).cast::<u8>().add(used).copy_from(data as *const u8, size) };
    JOINED_BYTES.store(used + size, Relaxed);
    size as isize
}

extern "C" fn on_sync(file: &File, _: usize, _: usize) -> isize {
    file.joining(&WIDE_SYNC, 0, 0, -1)
}

extern "C" fn on_overflow(file: &File, character: usize, _: usize) -> isize {
    file.joining(&WIDE_OVERFLOW, character, 0, -1)
}

extern "C" fn on_put(file: &File, data: usize, count: usize) -> isize {
    file.joining(&WIDE_PUT, data, count, 0)
}
