//! Writes to stdout that go by the ring and still return only once they are saved.
//!
//! A write to a FUSE file puts its thread to sleep, and the wake-up takes as long as a round trip to another node. So
//! a thread that has a ring leaves its bytes there, and watches the ring's head for the receipt. It does so only while
//! its node is awake too, and only on a core that nobody else wants. Otherwise it sleeps in a barrier.

use core::arch::x86_64::_rdtsc;
use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::Relaxed;

use crate::ring::{self, STDOUT};
use crate::system;

const SIGPROCMASK: usize = 14;
const SET_MASK: usize = 2;
const SCHED_YIELD: usize = 24;
const GETPID: usize = 39;
const PROCESS_VM_READV: usize = 310;
const PIECES_MAX: i32 = 1024;

/// In ticks of the processor's counter, roughly. Unlike a clock that never takes a system call, which a sandbox may forbid.
const MICROSECOND: u64 = 3000;
/// A program that works longer between its writes gains little, and a ring makes each of its moves dearer.
const HURRIED_GAP: u64 = 400 * MICROSECOND;
/// The node may have been stopped while it was awake.
const AWAKE_MAX: u64 = 1000 * MICROSECOND;
/// A yield that takes this long has let another task run. A sleeper would have got the core back sooner.
const YIELD_TAKEN: u64 = 10 * MICROSECOND;
/// After it has stayed awake in vain, a process sleeps in its waits for a while. That doubles with each further
/// failure, and shrinks by an eighth with each success.
const RESPITE_MIN: u64 = 200 * MICROSECOND;
const RESPITE_MAX: u64 = 100_000 * MICROSECOND;

// A move changes the counter, so these are only ever subtracted from it.
static RETURNED_AT: AtomicU64 = AtomicU64::new(0);
static RESPITE_FROM: AtomicU64 = AtomicU64::new(0);
static RESPITE: AtomicU64 = AtomicU64::new(0);

fn now() -> u64 {
    // SAFETY: the loader has used this instruction too.
    unsafe { _rdtsc() }
}

fn since(then: u64) -> u64 {
    now().wrapping_sub(then)
}

/// Takes the arguments of a `writev`, and returns its result. `call` makes the real one.
pub unsafe fn by_ring_or(
    file: i32,
    pieces: *const [usize; 2],
    length: i32,
    call: impl FnOnce() -> isize,
) -> isize {
    let is_sound = !pieces.is_null() && (1..=PIECES_MAX).contains(&length);
    if file != STDOUT || !is_sound || !ring::may_take_writes() {
        return call();
    }
    // SAFETY: the caller's promise.
    let pieces = unsafe { core::slice::from_raw_parts(pieces, length as usize) };
    let is_hurried = since(RETURNED_AT.load(Relaxed)) < HURRIED_GAP;
    let count = ring::write(pieces, is_hurried).unwrap_or_else(call);
    RETURNED_AT.store(now(), Relaxed);
    count
}

/// Their handlers run afterwards, as they do once a real write can no longer be taken back.
pub fn without_signals<T>(work: impl FnOnce() -> T) -> T {
    let set = |mask: u64| {
        let mut old = 0_u64;
        let arguments =
            [SET_MASK, &raw const mask as usize, &raw mut old as usize, size_of::<u64>()];
        // SAFETY: both masks have that size.
        unsafe { system::call(SIGPROCMASK, arguments) };
        old
    };
    let (old, result) = (set(u64::MAX), work());
    system::keeping_errno(|| set(old));
    result
}

/// The kernel does it, so a bad address raises no signal and is left to a real write. A collector's protected page is
/// one, and so is the end of a mapped file that has shrunk. The `places` must be free to be written.
pub unsafe fn copy(pieces: &[[usize; 2]], places: &[[usize; 2]]) -> isize {
    let [from, to] = [pieces, places].map(|it| it.as_ptr() as usize);
    // SAFETY: the caller's promise.
    unsafe {
        let process = system::call(GETPID, []) as usize;
        system::call(PROCESS_VM_READV, [process, to, places.len(), from, pieces.len(), 0])
    }
}

/// Whether the list itself can be read, and its first byte.
pub fn is_readable(pieces: &[[usize; 2]]) -> bool {
    let mut byte = 0_u8;
    // SAFETY: the byte is ours.
    unsafe { copy(pieces, &[[&raw mut byte as usize, 1]]) == 1 }
}

/// Returns once the receipt is no longer `is_pending`, or it seems better to sleep.
pub fn stay_awake(is_pending: impl Fn() -> bool, is_node_awake: impl Fn() -> bool) {
    let respite = RESPITE.load(Relaxed);
    if since(RESPITE_FROM.load(Relaxed)) < respite || !is_node_awake() {
        return;
    }
    let began = now();
    while is_pending() {
        let before = now();
        let goes_on = is_node_awake() && since(began) < AWAKE_MAX && {
            // SAFETY: it has no arguments. The node that is to save the bytes may be waiting for this very core.
            unsafe { system::call(SCHED_YIELD, []) };
            since(before) < YIELD_TAKEN
        };
        if !goes_on {
            RESPITE.store((2 * respite).clamp(RESPITE_MIN, RESPITE_MAX), Relaxed);
            return RESPITE_FROM.store(now(), Relaxed);
        }
    }
    RESPITE.store(respite - respite / 8, Relaxed);
}
