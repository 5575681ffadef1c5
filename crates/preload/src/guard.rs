//! The signals by which held output gets written when the program makes no call: a timer of processor time,
//! and those of a crash.
//!
//! The program never sees these handlers, since every call that could show them dismisses the guard first.

use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicUsize};

use crate::files::O_CLOEXEC;
use crate::system::{self, AT_FDCWD, Time, keeping_errno, number};
use crate::{coalesce, tables};

const SIGPROF: i32 = 27;
/// `ILL`, `TRAP`, `ABRT`, `BUS`, `FPE`, `SEGV` and `SYS`, and then the timer's.
const SIGNALS: [i32; 8] = [4, 5, 6, 7, 8, 11, 31, SIGPROF];
/// `SA_SIGINFO`, `SA_ONSTACK` and `SA_RESTART`.
const FLAGS: i32 = 4 | 0x0800_0000 | 0x1000_0000;
const SIG_IGN: usize = 1;
const SI_KERNEL: i32 = 0x80;
const SS_DISABLE: i32 = 2;
const ITIMER_PROF: i32 = 2;
/// It counts only while the program runs, so it interrupts no wait.
const TIMER_MICROSECONDS: i64 = 10_000;
const STACK_BYTES: usize = 64 << 10;
const OPENAT: usize = number(257, 56);
const READ: usize = number(0, 63);
const CLOSE: usize = number(3, 57);
const RT_TGSIGQUEUEINFO: usize = number(297, 240);

/// A `struct sigaction`.
#[repr(C)]
struct Action {
    handler: usize,
    mask: [u64; 16],
    flags: i32,
    restorer: usize,
}

/// A `stack_t`.
#[repr(C)]
struct Stack {
    start: usize,
    flags: i32,
    size: usize,
}

const DEFAULT: Action = Action { handler: 0, mask: [0; 16], flags: 0, restorer: 0 };
const NO_STACK: Stack = Stack { start: 0, flags: SS_DISABLE, size: 0 };

static mut PROGRAMS_ACTIONS: [Action; SIGNALS.len()] = [DEFAULT; SIGNALS.len()];
/// For a program that overflows its own, and has no other for that.
static STACK: AtomicUsize = AtomicUsize::new(0);
static IS_STACK_LENT: AtomicBool = AtomicBool::new(false);
static IS_POSTED: AtomicBool = AtomicBool::new(false);
static IS_TIMER_SET: AtomicBool = AtomicBool::new(false);

/// A handler of the program's could end it in the middle of a large write, when nobody can tell how much of
/// that is out. Another thread could act while this one holds bytes. A sandbox could kill it for our calls,
/// so this makes only those that the loader has made.
pub fn can_be_posted() -> bool {
    let mut status = [0_u8; 4096];
    // SAFETY: the path ends in zero, there is that much room, and the descriptor is ours.
    unsafe {
        let path = c"/proc/self/status".as_ptr();
        let file = system::call(OPENAT, [AT_FDCWD as _, path as _, O_CLOEXEC as _]) as usize;
        system::call(READ, [file, status.as_mut_ptr() as _, status.len()]);
        system::call(CLOSE, [file]);
    }
    let field = |name: &str, radix: u32| {
        let digits =
            status.split(|&it| it == b'\n').find_map(|it| it.strip_prefix(name.as_bytes()))?;
        let add = |sum, &digit| {
            Some(sum * u64::from(radix) + u64::from(char::from(digit).to_digit(radix)?))
        };
        digits.iter().try_fold(0, add)
    };
    let bit = |signal: i32| 1_u64 << (signal - 1);
    let ours: u64 = SIGNALS.into_iter().map(bit).sum();
    let lacks = |name, signals: u64| field(name, 16).is_some_and(|it| it & signals == 0);
    field("Threads:\t", 10) == Some(1)
        && field("Seccomp_filters:\t", 10).is_some_and(|it| it <= tables::seccomp_filters())
        && lacks("SigCgt:\t", !ours | bit(SIGPROF))
        && lacks("SigBlk:\t", ours)
        && lacks("SigIgn:\t", ours)
}

fn swap_action(signal: i32, new: *const Action, old: *mut Action) {
    // SAFETY: each is an action or null.
    unsafe { next!(sigaction(signal, new, old) -> i32) };
}

fn swap_stack(new: Option<&Stack>, old: Option<&mut Stack>) -> bool {
    // SAFETY: each is a stack or null.
    unsafe { next!(sigaltstack(new, old) -> i32) == 0 }
}

fn programs_actions() -> impl Iterator<Item = (i32, *mut Action)> {
    let first = (&raw mut PROGRAMS_ACTIONS).cast::<Action>();
    SIGNALS.iter().enumerate().map(move |(index, &signal)| (signal, first.wrapping_add(index)))
}

fn ring_in(microseconds: i64) -> bool {
    let setting: [Time; 2] = [[0; 2], [0, microseconds]];
    // SAFETY: that is a `struct itimerval`.
    unsafe { next!(setitimer(ITIMER_PROF, &setting, 0_usize) -> i32) == 0 }
}

pub fn post() -> Option<()> {
    let mut present = NO_STACK;
    (swap_stack(None, Some(&mut present)) && ring_in(0)).then_some(())?;
    if present.flags == SS_DISABLE {
        if STACK.load(SeqCst) == 0 {
            STACK.store(system::map(STACK_BYTES)?.as_mut_ptr() as usize, SeqCst);
        }
        let stack = Stack { start: STACK.load(SeqCst), flags: 0, size: STACK_BYTES };
        IS_STACK_LENT.store(swap_stack(Some(&stack), None), SeqCst);
    }
    let ours = Action { handler: on_signal as *const () as usize, flags: FLAGS, ..DEFAULT };
    // All are read first, as the first of ours may be called at once.
    programs_actions().for_each(|(signal, old)| swap_action(signal, core::ptr::null(), old));
    IS_POSTED.store(true, SeqCst);
    for &signal in SIGNALS.iter().take_while(|_| IS_POSTED.load(SeqCst)) {
        swap_action(signal, &ours, core::ptr::null_mut());
    }
    Some(())
}

/// Unless it is running already.
pub fn set_timer() {
    if IS_POSTED.load(SeqCst) && !IS_TIMER_SET.swap(true, SeqCst) {
        ring_in(TIMER_MICROSECONDS);
    }
}

pub fn dismiss() {
    let was_posted = IS_POSTED.swap(false, SeqCst);
    if IS_TIMER_SET.swap(false, SeqCst) {
        ring_in(0);
    }
    if was_posted {
        restore_actions();
    }
    if IS_STACK_LENT.swap(false, SeqCst) {
        swap_stack(Some(&NO_STACK), None);
    }
}

fn restore_actions() {
    // This discards one that is pending.
    swap_action(SIGPROF, &Action { handler: SIG_IGN, ..DEFAULT }, core::ptr::null_mut());
    programs_actions().for_each(|(signal, old)| swap_action(signal, old, core::ptr::null_mut()));
}

/// The details begin with the signal, an error and its cause.
extern "C" fn on_signal(signal: i32, details: &[i32; 3], _: usize) {
    keeping_errno(|| {
        if signal == SIGPROF && details[2] == SI_KERNEL {
            IS_TIMER_SET.store(false, SeqCst);
            if !coalesce::flush_in_handler() {
                set_timer();
            }
            return;
        }
        coalesce::turn_off();
        dismiss();
        // It may have interrupted a dismissal.
        restore_actions();
        // It comes again when this returns, with the same details and registers, and does what the program chose.
        // SAFETY: the details are the kernel's own.
        unsafe {
            let ids = [next!(getpid() -> i32), next!(gettid() -> i32)];
            system::call(
                RT_TGSIGQUEUEINFO,
                [ids[0] as _, ids[1] as _, signal as _, details.as_ptr() as _],
            );
        }
    });
}
