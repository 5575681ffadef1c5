//! Telling a program that bytes wait in an input.
//!
//! The kernel answers `FIONREAD` for a FUSE file by itself, with zero. Java's `GZIPInputStream` takes that for the end.

use crate::stat::seems_a_pipe;
use crate::system::{self, EINTR, is_confined};

const FIONREAD: u32 = 0x541b;
const PPOLL: usize = system::number(271, 73);
const POLLIN: i16 = 1;

#[repr(C)]
struct Polled {
    file: i32,
    wanted: i16,
    found: i16,
}

fn has_bytes(file: i32) -> bool {
    let (mut it, mut no_time) =
        (Polled { file, wanted: POLLIN, found: 0 }, system::Time::default());
    let arguments = [&raw mut it as usize, 1, &raw mut no_time as usize];
    // SAFETY: the kernel reads and writes just those two.
    while unsafe { system::call(PPOLL, arguments) } == -EINTR as isize {}
    it.found & POLLIN != 0
}

interpose! {
    /// The node takes nothing from an input before it is read, so it knows of one byte and of no more.
    fn ioctl(file: i32, request: usize, argument: usize) -> i32 {
        let result = next!(ioctl(file, request, argument) -> i32);
        let count = argument as *mut i32;
        let is_zero = result == 0 && request as u32 == FIONREAD && count.read_unaligned() == 0;
        if is_zero && !is_confined() && seems_a_pipe(file) && has_bytes(file) {
            count.write_unaligned(1);
        }
        result
    }
}
