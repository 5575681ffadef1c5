//! A thread that writes one buffer of held blocks while the program fills the other.
//!
//! The C library does not know of it, so it makes only raw system calls. It is gone before the program makes any
//! call that a second thread would matter to. Only the borrower of `coalesce`'s buffer may call these functions.

use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicUsize};

use crate::system::{self, EINTR, Time, number};

const WRITE: usize = number(1, 64);
const RT_SIGPROCMASK: usize = number(14, 135);
const NANOSLEEP: usize = number(35, 101);
const GETPID: usize = number(39, 172);
const GETTID: usize = number(186, 178);
const FUTEX: usize = number(202, 98);
const TGKILL: usize = number(234, 131);
const PPOLL: usize = number(271, 73);
const FUTEX_WAIT_PRIVATE: usize = 128;
const FUTEX_WAKE_PRIVATE: usize = 129;
const SIG_SETMASK: usize = 2;
const SIGPIPE: usize = 13;
const EPIPE: i32 = 32;
const EAGAIN: i32 = 11;
const POLLOUT: i32 = 4;
const STACK_BYTES: usize = 16 << 10;

/// Its id, or zero.
static THREAD: AtomicUsize = AtomicUsize::new(0);
static STACK_TOP: AtomicUsize = AtomicUsize::new(0);
/// The address and the size of each parcel, by the parity of its number. An empty one ends the thread.
static PARCELS: [[AtomicUsize; 2]; 2] = [const { [const { AtomicUsize::new(0) }; 2] }; 2];
static GIVEN: AtomicU32 = AtomicU32::new(0);
static DONE: AtomicU32 = AtomicU32::new(0);
/// Once a write has failed, no other is made.
static ERROR: AtomicI32 = AtomicI32::new(0);
/// The thread blocks every signal, so the program has yet to get this one.
static OWES_SIGPIPE: AtomicBool = AtomicBool::new(false);

fn await_until(counter: &AtomicU32, is_enough: impl Fn(u32) -> bool) {
    while let Some(count) = Some(counter.load(SeqCst)).filter(|&it| !is_enough(it)) {
        // SAFETY: the kernel only reads the counter.
        unsafe { system::call(FUTEX, [counter.as_ptr() as _, FUTEX_WAIT_PRIVATE, count as _]) };
    }
}

fn advance(counter: &AtomicU32) {
    counter.fetch_add(1, SeqCst);
    // SAFETY: as above.
    unsafe { system::call(FUTEX, [counter.as_ptr() as _, FUTEX_WAKE_PRIVATE, 1]) };
}

fn write_all(start: usize, size: usize) {
    let mut sent = 0;
    while sent < size && error().is_none() {
        // SAFETY: the kernel checks the bytes, and the array is one `struct pollfd`.
        unsafe {
            match system::call(WRITE, [1, start + sent, size - sent]) {
                count @ 0.. => sent += count as usize,
                error if -error == EINTR as isize => {}
                // The program has been told that these bytes were taken.
                error if -error == EAGAIN as isize => {
                    system::call(PPOLL, [[1, POLLOUT].as_mut_ptr() as _, 1]);
                }
                error => ERROR.store(-error as i32, SeqCst),
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
fn clone() -> isize {
    extern "C" fn work() {
        loop {
            let done = DONE.load(SeqCst);
            await_until(&GIVEN, |given| given != done);
            let [start, size] = PARCELS[done as usize % 2].each_ref().map(|it| it.load(SeqCst));
            if error().is_none() {
                write_all(start, size);
                OWES_SIGPIPE.store(error() == Some(EPIPE), SeqCst);
            }
            advance(&DONE);
            if size == 0 {
                return;
            }
        }
    }
    /// `VM`, `FS`, `FILES`, `SIGHAND`, `THREAD` and `SYSVSEM`.
    const SHARED: usize = 0x5_0f00;
    let result;
    // SAFETY: the new thread has a stack of its own, and exits without coming back here.
    unsafe {
        core::arch::asm!(
            "syscall", "test rax, rax", "jnz 2f", "call {}", "mov eax, 60", "xor edi, edi", "syscall", "2:",
            sym work, inlateout("rax") 56_isize => result, in("rdi") SHARED, in("rsi") STACK_TOP.load(SeqCst),
            lateout("rcx") _, lateout("r11") _,
        );
    }
    result
}

#[cfg(not(target_arch = "x86_64"))]
fn clone() -> isize {
    -1
}

fn start() -> Option<()> {
    if STACK_TOP.load(SeqCst) == 0 {
        STACK_TOP.store(system::map(STACK_BYTES)?.as_ptr_range().end as usize, SeqCst);
    }
    let (its, mut programs) = (u64::MAX, 0_u64);
    // SAFETY: each is a set of signals.
    unsafe {
        system::call(RT_SIGPROCMASK, [SIG_SETMASK, &raw const its as _, &raw mut programs as _, 8]);
        THREAD.store(clone().max(0) as usize, SeqCst);
        system::call(RT_SIGPROCMASK, [SIG_SETMASK, &raw const programs as _, 0, 8]);
    }
    (THREAD.load(SeqCst) != 0).then_some(())
}

/// Returns once the parcel before this one is written.
fn give(parcel: &[u8]) {
    let given = GIVEN.load(SeqCst);
    let [start, size] = &PARCELS[given as usize % 2];
    start.store(parcel.as_ptr() as usize, SeqCst);
    size.store(parcel.len(), SeqCst);
    advance(&GIVEN);
    await_until(&DONE, |done| done != given.wrapping_sub(1));
}

/// There must be some bytes, and they must stay as they are until the next call of this file's returns.
pub fn write_behind(data: &[u8]) {
    if THREAD.load(SeqCst) != 0 || start().is_some() { give(data) } else { write(data) }
}

/// Returns when these bytes and all before them are saved.
pub fn write(data: &[u8]) {
    await_until(&DONE, |done| done == GIVEN.load(SeqCst));
    if OWES_SIGPIPE.swap(false, SeqCst) {
        // SAFETY: these calls take only numbers.
        unsafe {
            system::call(
                TGKILL,
                [system::call(GETPID, []) as _, system::call(GETTID, []) as _, SIGPIPE],
            )
        };
    }
    write_all(data.as_ptr() as usize, data.len());
}

/// Whether a `write` of nothing would do something.
pub fn is_busy() -> bool {
    DONE.load(SeqCst) != GIVEN.load(SeqCst) || OWES_SIGPIPE.load(SeqCst)
}

pub fn error() -> Option<i32> {
    Some(ERROR.load(SeqCst)).filter(|&it| it != 0)
}

pub fn dismiss() {
    let thread = THREAD.swap(0, SeqCst);
    if thread == 0 {
        return;
    }
    give(&[]);
    write(&[]);
    // The kernel wakes nobody when it stops counting a thread.
    let moment: Time = [0, 10_000];
    // SAFETY: no signal is sent, and that is a time.
    unsafe {
        while system::call(TGKILL, [system::call(GETPID, []) as _, thread, 0]) == 0 {
            system::call(NANOSLEEP, [moment.as_ptr() as _]);
        }
    }
}
