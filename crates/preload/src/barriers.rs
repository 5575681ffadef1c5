//! The calls before which held output is written. That is any system call that is not known to be private.

use crate::coalesce::{self, before_read, flush};
use crate::files::CHANGING_FLAGS;
use crate::{python, stat};

const CLOSE: usize = 3;
const MMAP: usize = 9;
const FCNTL: usize = 72;
const OPENAT: usize = 257;
/// `read`, `pread64` and `readv`.
const READS: [usize; 3] = [0, 17, 19];
/// `write`, `poll`, `pwrite64`, `writev`, `select` and `sendto`, which may come between any two blocks.
const FREQUENT: [usize; 6] = [1, 7, 18, 20, 23, 44];
#[rustfmt::skip]
const PRIVATE: [usize; 27] = [
    // `munmap`, `brk`, `mremap` and `madvise`.
    11, 12, 25, 28,
    // `stat`, `fstat`, `lstat`, `statfs`, `fstatfs`, `newfstatat` and `statx`.
    4, 5, 6, 137, 138, 262, 332,
    // `lseek`, `access`, `getcwd`, `readlink`, `getxattr`, `lgetxattr`, `getdents64`, `readlinkat` and both of
    // `faccessat`.
    8, 21, 79, 89, 191, 192, 217, 267, 269, 439,
    // `getpid`, `gettimeofday`, `getuid`, `geteuid`, `clock_gettime` and `getrandom`.
    39, 96, 102, 107, 228, 318,
];
/// `F_DUPFD`, `F_GETFD`, `F_SETFD`, `F_GETFL` and `F_DUPFD_CLOEXEC`.
const PRIVATE_CONTROLS: [i32; 5] = [0, 1, 2, 3, 1030];
const MAP_SHARED: usize = 1;

/// Writes what is held if the call needs that. Says whether the call may be made by a handler, and while the
/// guard stays posted.
pub fn admit(number: usize, &[first, second, third, fourth, ..]: &[usize; 6]) -> bool {
    let file = first as i32;
    match number {
        CLOSE if file != 1 => coalesce::before_close(file),
        MMAP => return fourth & MAP_SHARED == 0,
        FCNTL => return PRIVATE_CONTROLS.contains(&(second as i32)),
        OPENAT => coalesce::flush_if(&|_| {
            third as i32 & CHANGING_FLAGS != 0 || !stat::is_plain(file, second as _)
        }),
        _ if READS.contains(&number) => before_read(file),
        _ if FREQUENT.contains(&number) => flush(),
        _ => return PRIVATE.contains(&number),
    }
    true
}

// These spare the commonest calls the cost of a signal.
interpose! {
    fn read(file: i32, into: usize, size: usize) -> isize {
        before_read(file);
        coalesce::past_the_trap(|| next!(read(file, into, size) -> isize))
    }

    fn write(file: i32, data: *const u8, size: usize) -> isize {
        let write = || next!(write(file, data, size) -> isize);
        if file == 1 { python::write_stdout(data, size, write) } else { coalesce::write_elsewhere(write) }
    }
}

#[cfg(target_arch = "x86_64")]
mod functions {
    use crate::coalesce::{pause, turn_off};
    use crate::forward::Arguments;
    use crate::next::missing;

    const IO_URING_SETUP: i32 = 425;
    /// `prctl` and `seccomp`.
    const CALLS_THAT_TURN_OFF: [i32; 2] = [157, 317];

    // These may flush a stream without any system call.
    before!(|_| pause(); freopen64 setvbuf setbuf setbuffer setlinebuf fcloseall);
    before!(|it| if it[0] == 0 { pause() }; fflush fflush_unlocked);

    // Entering a sandbox, or taking the timer.
    before!(|_| turn_off(); prctl setitimer);

    // A coroutine's stack may have no room for the trap's signal, even if it lies within the first stack.
    before!(|_| turn_off(); makecontext);

    // A program with an io_uring cannot move. Event loops that can do without one, such as that of Node.js, ask
    // for it through this function, so it says that the kernel has none. liburing makes its own system calls.
    route!(syscall, |&[number, ..], next| {
        if CALLS_THAT_TURN_OFF.contains(&(number as i32)) {
            turn_off();
        }
        if number as i32 == IO_URING_SETUP { missing as *const () as usize } else { next }
    });
}
