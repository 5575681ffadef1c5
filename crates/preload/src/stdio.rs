//! Hooks in glibc's tables of a stream's functions. Its stdio calls no `write` that another library could stand in front of.

use core::ops::Range;
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use crate::symbols::Object;
use crate::system::{self, PAGE_BYTES};

const MPROTECT: usize = 10;
const READ_ONLY: usize = 1;
pub const READ_AND_WRITE: usize = 3;

// The words of a `FILE`. Programs have them compiled in, by `putc_unlocked`.
pub const FLAGS: usize = 0;
pub const WRITE_POINTER: usize = 5;
const BUFFER_START: usize = 7;
const BUFFER_END: usize = 8;
pub const CHAIN: usize = 13;
pub const NUMBER: usize = 14;
pub const TABLE: usize = 27;

/// A `FILE`.
#[repr(C)]
pub struct File(pub [AtomicUsize; TABLE + 1]);

/// An entry of a stream's table of functions.
pub struct Hook {
    index: usize,
    /// What glibc must have put there.
    name: &'static str,
    original: AtomicUsize,
}

/// Every such function fits this: what it does not take it ignores, and so does its caller.
pub type Function = extern "C" fn(&File, usize, usize) -> isize;

impl File {
    pub fn word(&self, index: usize) -> usize {
        self.0[index].load(Relaxed)
    }

    pub fn buffer(&self) -> Range<usize> {
        self.word(BUFFER_START)..self.word(BUFFER_END)
    }
}

impl Hook {
    pub const fn new(index: usize, name: &'static str) -> Self {
        Self { index, name, original: AtomicUsize::new(0) }
    }

    pub fn call(&self, file: &File, one: usize, two: usize) -> isize {
        // SAFETY: `patch` stores the function before it lets anything call this.
        let original =
            unsafe { core::mem::transmute::<usize, Function>(self.original.load(Relaxed)) };
        original(file, one, two)
    }
}

/// Changes nothing unless every entry is as expected.
pub fn patch(library: &Object, table: usize, changes: &[(&Hook, Function)]) -> Option<()> {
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
