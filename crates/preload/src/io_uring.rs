//! Keeping programs from an io_uring that they can do without, since one that has it cannot move.

use crate::next::missing;

const IO_URING_SETUP: i32 = 425;

interpose! {
    /// Event loops such as that of Node.js ask through this function. liburing makes its own system calls.
    fn syscall(number: usize, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
        if number as i32 == IO_URING_SETUP {
            return missing();
        }
        next!(syscall(number, a, b, c, d, e, f) -> isize)
    }
}
