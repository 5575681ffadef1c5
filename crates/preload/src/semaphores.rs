//! The named semaphores of Python's `multiprocessing`, which are kept in the stage's own `$TMPDIR`.
//!
//! The C library would put them in `/dev/shm`, which stays behind in a move. Their names are random, and are
//! told only to the program's own children, so nothing outside the stage misses them.

use core::ffi::c_char;
use core::ptr::null_mut;

use crate::files::{O_CLOEXEC, O_NOFOLLOW, open, unlink};
use crate::layout::TMPDIR_BYTES;
use crate::system::{self, PAGE_BYTES, errno};
use crate::tables;
use crate::text::Text;

const ENOENT: i32 = 2;
const O_RDWR: i32 = 2;
/// `O_CREAT` and `O_EXCL`.
const NEW: i32 = 0o300;
const READ_AND_WRITE: i32 = 3;
const MAP_SHARED: i32 = 1;
const NAME_BYTES: usize = "/mp-12345678".len();
/// By this `sem_close` tells ours from the C library's.
const SIGNATURE: [u8; 8] = *b"driftsem";

#[repr(C)]
struct Semaphore {
    own: [u64; 8],
    signature: [u8; 8],
}

/// Gives the semaphore's file, if it is one of those.
fn file_of(name: Option<&[u8]>) -> Option<Text<{ TMPDIR_BYTES + NAME_BYTES }>> {
    let name = name.filter(|it| it.len() == NAME_BYTES)?;
    name.strip_prefix(b"/mp-").filter(|it| !it.contains(&b'/'))?;
    let mut path = Text::EMPTY;
    path.push(tables::tmpdir().split(|&it| it == 0).next()?)?.push(name)?;
    Some(path)
}

/// A new semaphore has a value.
fn map(file: i32, value: Option<u32>) -> Option<*mut Semaphore> {
    // SAFETY: these are the C functions' types, and the page is mapped before it is used.
    unsafe {
        if value.is_some() && next!(ftruncate(file, PAGE_BYTES) -> i32) != 0 {
            return None;
        }
        let it = next!(mmap(0_usize, PAGE_BYTES, READ_AND_WRITE, MAP_SHARED, file, 0_i64) -> *mut Semaphore);
        if it as isize == -1 {
            return None;
        }
        let Some(value) = value else { return Some(it) };
        if next!(sem_init(it, 1_i32, value) -> i32) != 0 {
            next!(munmap(it, PAGE_BYTES) -> i32);
            return None;
        }
        (*it).signature = SIGNATURE;
        Some(it)
    }
}

interpose! {
    fn sem_open(name: *const c_char, flags: i32, mode: u32, value: u32) -> *mut Semaphore {
        let pass_on = || next!(sem_open(name, flags, mode, value) -> *mut Semaphore);
        let Some(path) = file_of(system::text(name)) else { return pass_on() };
        let is_new = flags & NEW == NEW;
        let flags = O_RDWR | O_CLOEXEC | O_NOFOLLOW | if is_new { NEW } else { 0 };
        let file = open(path.as_ptr(), flags, mode & 0o700);
        if file < 0 {
            return if errno() == ENOENT { pass_on() } else { null_mut() };
        }
        let semaphore = map(file, is_new.then_some(value));
        next!(close(file) -> i32);
        if is_new && semaphore.is_none() {
            unlink(path.as_ptr() as usize);
        }
        semaphore.unwrap_or(null_mut())
    }

    fn sem_close(it: *mut Semaphore) -> i32 {
        if !it.is_null() && it.addr().is_multiple_of(PAGE_BYTES) && (*it).signature == SIGNATURE {
            return next!(munmap(it, PAGE_BYTES) -> i32);
        }
        next!(sem_close(it) -> i32)
    }

    fn sem_unlink(name: *const c_char) -> i32 {
        let is_gone = file_of(system::text(name)).is_some_and(|it| unlink(it.as_ptr() as usize) == 0);
        if is_gone { 0 } else { next!(sem_unlink(name) -> i32) }
    }
}
