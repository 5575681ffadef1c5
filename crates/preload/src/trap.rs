//! Catching every system call that the program makes while its output may be held, whatever code makes it.
//!
//! The kernel's syscall user dispatch raises `SIGSYS` in place of the call. A move makes calls in the program's
//! name, so `stage/src/warden/traps.rs` lifts the trap for that time. The numbers here are those of x86-64.

use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::SeqCst;

use crate::guard::Stack;
use crate::layout::{SET_DISPATCH, TRAP_MARK, Trap};
use crate::tables::Marked;
use crate::{barriers, system};

const PRCTL: usize = 157;
const NATIVE: u32 = 0xc000_003e;
/// Of `syscall`, and of `int 0x80`.
const INSTRUCTION_BYTES: usize = 2;

// Indexes of `Context::registers`.
const ARGUMENTS: [usize; 6] = [8, 9, 12, 2, 0, 1];
const NUMBER_OR_RESULT: usize = 13;
const INSTRUCTION: usize = 16;

static TRAP: Marked<Trap<AtomicUsize>> = Marked(
    TRAP_MARK,
    Trap {
        selector: AtomicUsize::new(0),
        lifted_selector: AtomicUsize::new(0),
        mode: AtomicUsize::new(0),
        exempt: AtomicUsize::new(0),
    },
);
/// How many calls of `bypassing` have yet to return.
static DEPTH: AtomicUsize = AtomicUsize::new(0);

/// The start of a `ucontext_t`.
#[repr(C)]
pub struct Context {
    head: [usize; 2],
    pub signal_stack: Stack,
    registers: [usize; 17],
}

/// Our handlers return through this, which is the one call that is never caught.
#[unsafe(naked)]
pub unsafe extern "C" fn restorer() {
    #[cfg(target_arch = "x86_64")]
    core::arch::naked_asm!("mov eax, 15", "syscall", "ud2");
    #[cfg(target_arch = "aarch64")]
    core::arch::naked_asm!("mov x8, 139", "svc 0");
}

/// Must be called inside `bypassing`, and `SIGSYS` must have its handler.
pub fn set() -> Option<()> {
    let exempt = restorer as *const () as usize;
    TRAP.1.exempt.store(exempt, SeqCst);
    TRAP.1.mode.store(1, SeqCst);
    let arguments = crate::layout::dispatch(exempt, TRAP.1.selector.as_ptr() as usize);
    // SAFETY: the selector lasts as long as the program.
    (unsafe { system::call(PRCTL, arguments) } == 0).then_some(())
}

pub fn remove() {
    TRAP.1.selector.store(0, SeqCst);
    if TRAP.1.mode.swap(0, SeqCst) != 0 {
        // SAFETY: the call takes only numbers.
        unsafe { system::call(PRCTL, [SET_DISPATCH]) };
        TRAP.1.exempt.store(0, SeqCst);
    }
}

/// Lets the calls of `work` through.
pub fn bypassing<T>(work: impl FnOnce() -> T) -> T {
    DEPTH.fetch_add(1, SeqCst);
    TRAP.1.selector.store(0, SeqCst);
    let result = work();
    if DEPTH.fetch_sub(1, SeqCst) == 1 {
        TRAP.1.selector.store(TRAP.1.mode.load(SeqCst), SeqCst);
    }
    result
}

/// Makes the call that was caught, or has the program make it again once the trap is gone.
pub fn on_call(architecture: u32, Context { registers, .. }: &mut Context) {
    let (number, arguments) = (registers[NUMBER_OR_RESULT], ARGUMENTS.map(|it| registers[it]));
    if architecture == NATIVE && barriers::admit(number, &arguments) {
        // SAFETY: the program has asked for just this.
        registers[NUMBER_OR_RESULT] = unsafe { system::call(number, arguments) } as usize;
    } else {
        crate::coalesce::pause();
        registers[INSTRUCTION] -= INSTRUCTION_BYTES;
    }
}
