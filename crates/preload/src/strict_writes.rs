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

/// Each piece is an address and a size.
#[derive(Clone, Copy)]
pub enum Pieces {
    One([usize; 2]),
    /// The arguments of a `writev`, which may be anything.
    List(*const [usize; 2], i32),
}

impl Pieces {
    /// Unless the kernel would refuse the list.
    pub fn all(&self) -> Option<&[[usize; 2]]> {
        let (first, length) = match self {
            Self::One(piece) => return Some(core::slice::from_ref(piece)),
            &Self::List(first, length) => (first, usize::try_from(length).ok()?),
        };
        let mut byte = 0_u8;
        // SAFETY: the byte is ours, and the kernel has read the whole list before it copies that.
        unsafe {
            (first.is_aligned() && copy(first, length, &[[&raw mut byte as usize, 1]]) == 1)
                .then(|| core::slice::from_raw_parts(first, length))
        }
    }
}

/// Returns the result of a `write` or a `writev`. `call` makes the real one.
pub fn by_ring_or(file: i32, pieces: Pieces, call: impl FnOnce() -> isize) -> isize {
    if file != STDOUT || !ring::may_take_writes() {
        return call();
    }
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
pub unsafe fn copy(pieces: *const [usize; 2], length: usize, places: &[[usize; 2]]) -> isize {
    let [from, to] = [pieces, places.as_ptr()].map(|it| it as usize);
    // SAFETY: the caller's promise. The pid is not kept, since a child of `vfork` shares this memory.
    unsafe {
        let process = system::call(GETPID, []) as usize;
        system::call(PROCESS_VM_READV, [process, to, places.len(), from, length, 0])
    }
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
