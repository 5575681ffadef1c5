//! Joining the full blocks of a fast stdout into large writes, since each write costs a round trip.
//!
//! Only bytes that the program has not asked to have flushed are held, and only while it does nothing that
//! another process could notice. `trap` shows each call to `barriers`, which has them written first. `guard` has them
//! written if the program crashes or goes on computing.

use core::sync::atomic::Ordering::{Relaxed, SeqCst};
use core::sync::atomic::{AtomicBool, AtomicI32};

use crate::fitness::{self, Page, Status};
use crate::system::{self, SECOND, keeping_errno};
use crate::{clocks, courier, guard, stat, stdio, trap};

/// What stdio writes to a kernel pipe at a time.
pub const BLOCK_BYTES: usize = 4096;
/// Of each of the two buffers.
const ROOM_BYTES: usize = 256 << 10;
/// Blocks that are further apart make a slow producer, and none waits longer for company.
const HOLD_MAX: i64 = SECOND / 200;
/// So many blocks in a row must have come quickly. Most programs never get that far.
const STREAK_MIN: u32 = 8;
/// A fast input is often empty for a moment.
const AWAIT_INPUT_MS: i32 = 1;

const MONOTONIC: i32 = 1;
const POLLIN: i16 = 1;

static IS_OFF: AtomicBool = AtomicBool::new(false);
/// Bytes are held only while this is set.
static IS_ACTIVE: AtomicBool = AtomicBool::new(false);
/// Of a write that has failed, until stdio has been told.
static ERROR: AtomicI32 = AtomicI32::new(0);
static IS_BORROWED: AtomicBool = AtomicBool::new(false);
static mut BUFFER: Buffer = Buffer {
    room: &mut [],
    spare: &mut [],
    size: 0,
    limit: 0,
    since: 0,
    last_block_at: 0,
    streak: 0,
    has_failed: false,
    input: None,
    page: [0; _],
};

struct Buffer {
    room: &'static mut [u8],
    /// The `courier` may be writing from this.
    spare: &'static mut [u8],
    size: usize,
    /// It doubles with each write, so that a reader that wants little is not outrun by much.
    limit: usize,
    since: i64,
    last_block_at: i64,
    streak: u32,
    has_failed: bool,
    /// The descriptor that was last read, and whether it is a file that makes nobody wait.
    input: Option<(i32, bool)>,
    page: Page,
}

/// Gives nothing to a signal handler that has interrupted another borrower.
fn borrow<T>(work: impl FnOnce(&mut Buffer) -> T) -> Option<T> {
    if IS_BORROWED.swap(true, SeqCst) {
        return None;
    }
    let buffer = &raw mut BUFFER;
    // SAFETY: the flag admits one borrower.
    let buffer = unsafe { &mut *buffer };
    let work = || {
        let result = work(buffer);
        if is_off() {
            buffer.pause();
        }
        result
    };
    let result = keeping_errno(|| trap::bypassing(work));
    IS_BORROWED.store(false, SeqCst);
    Some(result)
}

fn now() -> i64 {
    clocks::read_clock(MONOTONIC).map_or(0, |[seconds, rest]| seconds * SECOND + rest)
}

fn is_ready(file: i32, events: i16, within_ms: i32) -> bool {
    #[repr(C)]
    struct Watched(i32, i16, i16);
    // SAFETY: that is one `struct pollfd`.
    unsafe { next!(poll(&mut Watched(file, events, 0), 1_usize, within_ms) -> i32) > 0 }
}

impl Buffer {
    fn activate(&mut self) -> Option<()> {
        let status = Status::read(&mut self.page);
        (!status.is_sandboxed() && stat::is_blocking_stream(1)).then_some(())?;
        let (needs_guard, is_traced) = (!fitness::is_gnu_sort(), status.is_traced());
        (!needs_guard || fitness::is_on_first_stack() && status.allows_guard()).then_some(())?;
        // A debugger would stop at each call that is caught. The tracer may as well be a move, which ends.
        if is_traced {
            self.streak = 0;
            return Some(());
        }
        if self.room.is_empty() {
            (self.room, self.spare) =
                system::map(2 * ROOM_BYTES)?.split_at_mut_checked(ROOM_BYTES)?;
            if !needs_guard {
                pause_before_forks();
            }
        }
        (self.limit, self.input) = (4 * BLOCK_BYTES, None);
        IS_ACTIVE.store(true, SeqCst);
        if needs_guard { guard::post() } else { Some(()) }
    }

    fn take(&mut self, data: &[u8], is_block: bool) -> bool {
        let time = now();
        let is_quick = is_block && time - self.last_block_at < HOLD_MAX;
        self.streak = if is_quick { self.streak.saturating_add(1) } else { 0 };
        self.last_block_at = time;
        if !is_active() && self.streak >= STREAK_MIN && self.activate().is_none() {
            IS_OFF.store(true, SeqCst);
        }
        if self.size + data.len() > self.room.len() {
            self.write_behind();
        }
        if self.size == 0 {
            self.since = self.last_block_at;
        }
        let is_wanted = is_active() && (is_quick || self.size > 0);
        let place = self.room.get_mut(self.size..).and_then(|it| it.get_mut(..data.len()));
        let Some(place) = place.filter(|_| is_wanted) else { return false };
        place.copy_from_slice(data);
        self.size += data.len();
        if !is_quick {
            self.write();
        } else if self.size < self.limit && time - self.since < HOLD_MAX {
            guard::set_timer();
        } else {
            self.write_behind();
        }
        true
    }

    /// Returns when all is saved.
    fn write(&mut self) {
        self.pass_to(courier::write);
        if let Some(error) = courier::error().filter(|_| !self.has_failed) {
            self.has_failed = true;
            ERROR.store(error, Relaxed);
            IS_OFF.store(true, SeqCst);
            stdio::mark_stdout_failed();
        }
    }

    /// For bytes that should go now, though nothing depends on their being saved. A short burst gets no thread.
    fn write_behind(&mut self) {
        if self.limit < ROOM_BYTES || courier::error().is_some() {
            self.write();
        } else if self.size > 0 {
            self.pass_to(courier::write_behind);
            core::mem::swap(&mut self.room, &mut self.spare);
        }
    }

    fn pass_to(&mut self, write: fn(&[u8])) {
        let size = core::mem::take(&mut self.size);
        write(self.room.get(..size).unwrap_or_default());
        if size > 0 {
            (self.limit, self.last_block_at) = (ROOM_BYTES.min(2 * self.limit), now());
        }
    }

    fn pause(&mut self) {
        self.streak = 0;
        self.write();
        if IS_ACTIVE.swap(false, SeqCst) {
            courier::dismiss();
            guard::dismiss();
        }
    }
}

fn pause_before_forks() {
    extern "C" fn before_fork() {
        pause();
    }
    // SAFETY: the other handlers and the library may be null.
    unsafe {
        next!(__register_atfork(before_fork as extern "C" fn(), 0_usize, 0_usize, 0_usize) -> i32)
    };
}

pub fn is_off() -> bool {
    IS_OFF.load(SeqCst)
}

fn is_active() -> bool {
    IS_ACTIVE.load(SeqCst)
}

/// For a call that has passed its barrier.
pub fn past_the_trap(call: impl FnOnce() -> isize) -> isize {
    if is_active() { trap::bypassing(call) } else { call() }
}

pub fn write_elsewhere(write: impl FnOnce() -> isize) -> isize {
    flush();
    past_the_trap(write)
}

/// Makes a `write` to stdout, or takes its bytes if they are `unflushed`. Less than a block is written at once,
/// with all before it. `None` if an earlier write has failed, and `errno` is then set.
pub fn send(
    unflushed: Option<&[u8]>,
    is_block: bool,
    write: impl FnOnce() -> isize,
) -> Option<isize> {
    if guard::is_posted() && !fitness::is_on_first_stack() {
        turn_off();
    }
    let offered = unflushed.filter(|_| !is_off() && (is_block || is_active()));
    let taken = offered.filter(|data| borrow(|it| it.take(data, is_block)) == Some(true));
    if taken.is_none() {
        flush();
    }
    if let Some(error) = take_error() {
        system::set_errno(error);
        return None;
    }
    Some(taken.map_or_else(
        || {
            let count = past_the_trap(write);
            // A producer is not slow for the time that its writes take.
            offered.and_then(|_| borrow(|it| it.last_block_at = now()));
            count
        },
        |data| data.len() as isize,
    ))
}

pub fn take_error() -> Option<i32> {
    Some(ERROR.swap(0, Relaxed)).filter(|&it| it != 0)
}

/// Writes what is held, if `is_needed`, which is asked only if there is something.
pub fn flush_if(is_needed: &dyn Fn(&mut Page) -> bool) {
    if is_active() {
        borrow(|it| {
            ((it.size > 0 || courier::is_busy()) && is_needed(&mut it.page)).then(|| it.write())
        });
    }
}

pub fn flush() {
    flush_if(&|_| true);
}

/// Says whether it could.
pub fn flush_in_handler() -> bool {
    borrow(Buffer::write_behind).is_some()
}

/// Flushes, and gives the program its signals back until another streak of blocks has come.
pub fn pause() {
    if !is_off() {
        borrow(Buffer::pause);
    }
}

pub fn turn_off() {
    if !is_off() {
        IS_OFF.store(true, SeqCst);
        borrow(Buffer::pause);
    }
}

pub fn before_read(file: i32) {
    if !is_active() {
        return;
    }
    borrow(|it| {
        if it.size == 0 && !courier::is_busy() {
            return;
        }
        it.input.take_if(|known| known.0 != file);
        let is_plain = it.input.get_or_insert_with(|| (file, stat::is_plain_file(file))).1;
        if !is_plain && !is_ready(file, POLLIN, AWAIT_INPUT_MS) {
            it.write();
        } else if now() - it.since >= HOLD_MAX {
            it.write_behind();
        }
    });
}

pub fn before_close(file: i32) {
    borrow(|it| it.input = None);
    flush_if(&|page| !stat::is_plain_file(file) || !fitness::closes_unnoticed(file, page));
}
