//! Run as a program, the library is the process of `stage/src/supervisor/adopter.rs`.
//!
//! No loader has then relocated it, so this may use nothing but system calls.

use crate::system::{self, EINTR};

const WAIT4: usize = system::number(61, 260);
const GETPID: usize = system::number(39, 172);
const EXIT_GROUP: usize = system::number(231, 94);
const PRCTL: usize = system::number(157, 167);
const SIGACTION: usize = system::number(13, 134);
const SIGPROCMASK: usize = system::number(14, 135);
const KILL: usize = system::number(62, 129);
const SET_DUMPABLE: usize = 4;
const UNBLOCK: usize = 1;
const ANY_CHILD: usize = usize::MAX;
/// `__WALL`.
const OF_ANY_KIND: usize = 0x4000_0000;

/// It is not on the stack, which the kernel aligns otherwise than a caller would.
static USUAL_ACTION: [usize; 4] = [0; 4];

/// Reaps whatever ends, and ends in the same way once that is the process with the next pid.
#[unsafe(no_mangle)]
extern "C" fn driftline_adopt() -> ! {
    let mut status = 0_usize;
    // SAFETY: the calls take numbers, and room for a status.
    unsafe {
        // A move by CRIU needs a jump to itself, at which a thread can wait. And a twin's vector registers are always in use.
        #[cfg(target_arch = "x86_64")]
        core::arch::asm!("jmp 3f", "2: jmp 2b", "3: pcmpeqb xmm7, xmm7", out("xmm7") _);
        let program = system::call(GETPID, []) + 1;
        loop {
            let ended = system::call(WAIT4, [ANY_CHILD, &raw mut status as usize, OF_ANY_KIND]);
            if ended == program || ended < 0 && ended != -EINTR as isize {
                let signal = status & 0x7f;
                if signal != 0 {
                    let set = 1_usize.wrapping_shl(signal as u32 - 1);
                    // Its core would replace the program's.
                    system::call(PRCTL, [SET_DUMPABLE, 0]);
                    system::call(
                        SIGACTION,
                        [signal, &raw const USUAL_ACTION as usize, 0, size_of_val(&set)],
                    );
                    system::call(KILL, [program as usize - 1, signal]);
                    system::call(
                        SIGPROCMASK,
                        [UNBLOCK, &raw const set as usize, 0, size_of_val(&set)],
                    );
                }
                system::call(EXIT_GROUP, [if signal == 0 { status >> 8 } else { 128 + signal }]);
            }
        }
    }
}
