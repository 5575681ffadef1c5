//! The signals by which held output gets written: that of `trap`, a timer of processor time, and those of a crash.
//!
//! The program never sees these handlers, since every call that could show them dismisses the guard first.

use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicUsize};

use crate::system::{self, Time, keeping_errno, number};
use crate::{coalesce, trap};

pub const SIGPROF: i32 = 27;
pub const SIGSYS: i32 = 31;
/// The first are `ILL`, `TRAP`, `ABRT`, `BUS`, `FPE` and `SEGV`.
pub const SIGNALS: [i32; 8] = [4, 5, 6, 7, 8, 11, SIGSYS, SIGPROF];
/// `SA_SIGINFO`, `SA_RESTORER` and `SA_RESTART`.
const FLAGS: usize = 4 | 0x0400_0000 | 0x1000_0000;
const SA_ONSTACK: usize = 0x0800_0000;
const SA_NODEFER: usize = 0x4000_0000;
const SYS_USER_DISPATCH: i32 = 2;
const SIG_IGN: usize = 1;
const SI_KERNEL: i32 = 0x80;
const SS_DISABLE: i32 = 2;
const ITIMER_PROF: i32 = 2;
/// It counts only while the program runs, so it interrupts no wait.
const TIMER_MICROSECONDS: i64 = 10_000;
const STACK_BYTES: usize = 64 << 10;
const RT_SIGACTION: usize = number(13, 134);
const RT_TGSIGQUEUEINFO: usize = number(297, 240);

/// The kernel's `struct sigaction`.
#[repr(C)]
struct Action {
    handler: usize,
    flags: usize,
    restorer: usize,
    mask: u64,
}

/// The start of a `siginfo_t`.
#[repr(C)]
struct Details {
    head: [i32; 2],
    cause: i32,
    others: [i32; 4],
    /// Of a call that was caught.
    architecture: u32,
}

/// A `stack_t`.
#[repr(C)]
pub struct Stack {
    start: usize,
    flags: i32,
    size: usize,
}

const DEFAULT: Action = Action { handler: 0, flags: 0, restorer: 0, mask: 0 };
const NO_STACK: Stack = Stack { start: 0, flags: SS_DISABLE, size: 0 };

static mut PROGRAMS_ACTIONS: [Action; SIGNALS.len()] = [DEFAULT; SIGNALS.len()];
/// For a program that overflows its own, and has no other for that.
static STACK: AtomicUsize = AtomicUsize::new(0);
static IS_STACK_LENT: AtomicBool = AtomicBool::new(false);
static IS_POSTED: AtomicBool = AtomicBool::new(false);
static IS_TIMER_SET: AtomicBool = AtomicBool::new(false);

fn swap_action(signal: i32, new: *const Action, old: *mut Action) {
    // SAFETY: each is an action or null.
    unsafe { system::call(RT_SIGACTION, [signal as _, new as _, old as _, size_of::<u64>()]) };
}

pub fn handler_of(signal: i32) -> usize {
    let mut action = DEFAULT;
    swap_action(signal, core::ptr::null(), &raw mut action);
    action.handler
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
    let (handler, restorer) =
        (on_signal as *const () as usize, trap::restorer as *const () as usize);
    // All are read first, as the first of ours may be called at once.
    programs_actions().for_each(|(signal, old)| swap_action(signal, core::ptr::null(), old));
    IS_POSTED.store(true, SeqCst);
    for &signal in SIGNALS.iter().take_while(|_| IS_POSTED.load(SeqCst)) {
        // No handler can take away the stack that it runs on. That of a call may wait for long.
        let flags = FLAGS | if signal == SIGSYS { SA_NODEFER } else { SA_ONSTACK };
        // The timer would fail a `poll` that the handler makes for the program.
        let mask = 1 << (SIGPROF - 1);
        swap_action(signal, &Action { handler, flags, restorer, mask }, core::ptr::null_mut());
    }
    IS_POSTED.load(SeqCst).then(trap::set)?
}

pub fn is_posted() -> bool {
    IS_POSTED.load(SeqCst)
}

/// Unless it is running already.
pub fn set_timer() {
    if IS_POSTED.load(SeqCst) && !IS_TIMER_SET.swap(true, SeqCst) {
        ring_in(TIMER_MICROSECONDS);
    }
}

pub fn dismiss() {
    trap::remove();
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

extern "C" fn on_signal(signal: i32, details: &Details, context: &mut trap::Context) {
    let handle = || match (signal, details.cause) {
        (SIGSYS, SYS_USER_DISPATCH) => trap::on_call(details.architecture, context),
        (SIGPROF, SI_KERNEL) => {
            IS_TIMER_SET.store(false, SeqCst);
            if !coalesce::flush_in_handler() {
                set_timer();
            }
        }
        _ => pass_on(signal, details),
    };
    keeping_errno(|| trap::bypassing(handle));
    // The return from the handler would give the program our stack again.
    if !IS_STACK_LENT.load(SeqCst) && context.signal_stack.start == STACK.load(SeqCst) {
        context.signal_stack = NO_STACK;
    }
}

/// The signal comes again, with the same details, and does what the program chose.
fn pass_on(signal: i32, details: &Details) {
    coalesce::turn_off();
    dismiss();
    // It may have interrupted a dismissal.
    restore_actions();
    // SAFETY: the details are the kernel's own.
    unsafe {
        let ids = [next!(getpid() -> i32), next!(gettid() -> i32)];
        system::call(
            RT_TGSIGQUEUEINFO,
            [ids[0] as _, ids[1] as _, signal as _, &raw const *details as _],
        );
    }
}
