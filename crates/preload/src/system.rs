//! The kernel's numbers and calls, and the little that is taken from whichever C library the program has.

use core::arch::asm;
use core::ffi::{CStr, c_char};
use core::sync::atomic::{AtomicU64, Ordering};

use crate::layout::Mark;
use crate::layout::ring::CONFINED_MARK;

pub const EINTR: i32 = 4;
pub const EINVAL: i32 = 22;
pub const ENOSYS: i32 = 38;
pub const AT_FDCWD: i32 = -100;
pub const PAGE_BYTES: usize = 4096;
/// In nanoseconds.
pub const SECOND: i64 = 1_000_000_000;

/// Seconds, and parts of a second.
pub type Time = [i64; 2];

unsafe extern "C" {
    safe fn __errno_location() -> *mut i32;
    fn getenv(name: *const c_char) -> *const c_char;
}

#[repr(C)]
struct Confinement(Mark, AtomicU64);

/// The warden sets this before the process enters a sandbox, which may kill it for any call that it does not make itself.
#[used]
static CONFINEMENT: Confinement = Confinement(CONFINED_MARK, AtomicU64::new(0));

pub fn is_confined() -> bool {
    CONFINEMENT.1.load(Ordering::SeqCst) != 0
}

pub fn errno() -> i32 {
    // SAFETY: each thread has one for as long as it lives.
    unsafe { *__errno_location() }
}

pub fn set_errno(error: i32) {
    // SAFETY: as above.
    unsafe { *__errno_location() = error };
}

pub fn keeping_errno<T>(work: impl FnOnce() -> T) -> T {
    let (error, result) = (errno(), work());
    set_errno(error);
    result
}

/// For constructors only, since a program may overwrite its environment.
pub fn variable(name: &CStr) -> Option<&'static [u8]> {
    // SAFETY: both strings end in zero.
    unsafe { text(getenv(name.as_ptr())) }
}

/// The pointer must be null, or lead to a C string.
pub unsafe fn text<'a>(start: *const c_char) -> Option<&'a [u8]> {
    // SAFETY: the caller's promise.
    (!start.is_null()).then(|| unsafe { CStr::from_ptr(start) }.to_bytes())
}

/// By a `close` that the filter reports, of a number which no file has. Says whether a warden has heard it.
pub fn tell_warden(descriptor: u32, words: [usize; 3]) -> bool {
    ask_warden(descriptor, words) == 0
}

/// The same, with the answer. That is the negative of `EBADF` if no warden listens.
pub fn ask_warden(descriptor: u32, [one, two, three]: [usize; 3]) -> isize {
    const CLOSE: usize = number(3, 57);
    loop {
        // SAFETY: the call takes only a number.
        let result = unsafe { call(CLOSE, [descriptor as usize, one, two, three]) };
        if result != -EINTR as isize {
            return result;
        }
    }
}

/// The number of a system call on this processor.
pub const fn number(x86_64: usize, aarch64: usize) -> usize {
    if cfg!(target_arch = "x86_64") { x86_64 } else { aarch64 }
}

/// Returns an error as its negative, and leaves `errno` alone. The arguments must suit the call.
pub unsafe fn call<const COUNT: usize>(number: usize, arguments: [usize; COUNT]) -> isize {
    let at = |index: usize| arguments.get(index).copied().unwrap_or(0);
    let result;
    // SAFETY: the caller's promise.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        asm!("syscall", inlateout("rax") number => result, in("rdi") at(0), in("rsi") at(1),
            in("rdx") at(2), in("r10") at(3), in("r8") at(4), in("r9") at(5),
            lateout("rcx") _, lateout("r11") _, options(nostack));
        #[cfg(target_arch = "aarch64")]
        asm!("svc 0", in("x8") number, inlateout("x0") at(0) => result, in("x1") at(1),
            in("x2") at(2), in("x3") at(3), in("x4") at(4), in("x5") at(5), options(nostack));
    }
    result
}
