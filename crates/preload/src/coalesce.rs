//! Joining the full blocks of a fast stdout into large writes, since each write costs a round trip.
//!
//! Only bytes that the program has not asked to have flushed are held, and only while it does nothing that
//! another process could notice. `barriers` has the calls before which they are written. `guard` has them
//! written if the program crashes or goes on computing.

use core::sync::atomic::Ordering::{Relaxed, SeqCst};
use core::sync::atomic::{AtomicBool, AtomicI32};

use crate::system::{self, EINTR, SECOND, keeping_errno};
use crate::{clocks, guard, stat, stdio};

/// What stdio writes to a kernel pipe at a time.
pub const BLOCK_BYTES: usize = 4096;
const HELD_BYTES_MAX: usize = 256 << 10;
/// Blocks that are further apart make a slow producer, and none waits longer for company.
const HOLD_MAX: i64 = SECOND / 200;
/// So many blocks in a row must have come quickly. Most programs never get that far.
const STREAK_MIN: u32 = 8;
/// A fast input is often empty for a moment.
const AWAIT_INPUT_MS: i32 = 1;

const EAGAIN: i32 = 11;
const MONOTONIC: i32 = 1;
const POLLIN: i16 = 1;
const POLLOUT: i16 = 4;
const WRITE: usize = system::number(1, 64);

static IS_OFF: AtomicBool = AtomicBool::new(false);
/// Bytes are held only while this is set. The program then has one thread, and the guard has its signals.
static IS_ACTIVE: AtomicBool = AtomicBool::new(false);
/// Of a write that has failed, until stdio has been told.
static ERROR: AtomicI32 = AtomicI32::new(0);
static IS_BORROWED: AtomicBool = AtomicBool::new(false);
static mut BUFFER: Buffer =
    Buffer { room: &mut [], size: 0, limit: 0, since: 0, last_block_at: 0, streak: 0, input: None };

struct Buffer {
    room: &'static mut [u8],
    size: usize,
    /// It doubles with each write, so that a reader that wants little is not outrun by much.
    limit: usize,
    since: i64,
    last_block_at: i64,
    streak: u32,
    /// The descriptor that was last read, and whether it is a file that makes nobody wait.
    input: Option<(i32, bool)>,
}

/// Gives nothing to a signal handler that has interrupted another borrower.
fn borrow<T>(work: impl FnOnce(&mut Buffer) -> T) -> Option<T> {
    if IS_BORROWED.swap(true, SeqCst) {
        return None;
    }
    let buffer = &raw mut BUFFER;
    // SAFETY: the flag admits one borrower.
    let buffer = unsafe { &mut *buffer };
    let result = keeping_errno(|| {
        let result = work(buffer);
        if is_off() {
            buffer.pause();
        }
        result
    });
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
        is_possible().then_some(())?;
        if self.room.is_empty() {
            self.room = system::map(HELD_BYTES_MAX)?;
        }
        guard::post()?;
        (self.limit, self.input) = (4 * BLOCK_BYTES, None);
        IS_ACTIVE.store(true, SeqCst);
        Some(())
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
            self.write();
        }
        if self.size == 0 {
            self.since = self.last_block_at;
        }
        let is_wanted = is_active() && (is_quick || self.size > 0);
        let place = self.room.get_mut(self.size..).and_then(|it| it.get_mut(..data.len()));
        let Some(place) = place.filter(|_| is_wanted) else { return false };
        place.copy_from_slice(data);
        self.size += data.len();
        if is_quick && self.size < self.limit && time - self.since < HOLD_MAX {
            guard::set_timer();
        } else {
            self.write();
        }
        true
    }

    fn write(&mut self) {
        let size = core::mem::take(&mut self.size);
        let mut sent = 0;
        while sent < size {
            // SAFETY: those bytes are within the room.
            match unsafe {
                system::call(WRITE, [1, self.room.as_ptr() as usize + sent, size - sent])
            } {
                count @ 0.. => sent += count as usize,
                error if -error == EINTR as isize => {}
                // stdio has been told that these bytes were taken.
                error if -error == EAGAIN as isize => _ = is_ready(1, POLLOUT, -1),
                error => {
                    ERROR.store(-error as i32, Relaxed);
                    IS_OFF.store(true, SeqCst);
                    return stdio::mark_stdout_failed();
                }
            }
            self.limit = HELD_BYTES_MAX.min(2 * self.limit);
            self.last_block_at = now();
        }
    }

    fn pause(&mut self) {
        self.streak = 0;
        self.write();
        if IS_ACTIVE.swap(false, SeqCst) {
            guard::dismiss();
        }
    }
}

pub fn is_off() -> bool {
    IS_OFF.load(SeqCst)
}

fn is_active() -> bool {
    IS_ACTIVE.load(SeqCst)
}

/// If not, it never will be.
pub fn is_possible() -> bool {
    let is_possible = !is_off() && guard::can_be_posted() && stat::is_blocking_stream(1);
    IS_OFF.fetch_or(!is_possible, SeqCst);
    is_possible
}

/// Says whether it has taken the bytes. Less than a block is written at once, with all before it.
pub fn offer(data: &[u8], is_block: bool) -> bool {
    !is_off() && (is_block || is_active()) && borrow(|it| it.take(data, is_block)) == Some(true)
}

/// A producer is not slow for the time that its writes take.
pub fn off_the_clock(write: impl FnOnce() -> isize) -> isize {
    let count = write();
    if !is_off() {
        borrow(|it| it.last_block_at = now());
    }
    count
}

pub fn take_error() -> Option<i32> {
    Some(ERROR.swap(0, Relaxed)).filter(|&it| it != 0)
}

/// Writes what is held, if `is_needed`, which is asked only if there is something.
pub fn flush_if(is_needed: &dyn Fn() -> bool) {
    if is_active() {
        borrow(|it| (it.size > 0 && is_needed()).then(|| it.write()));
    }
}

pub fn flush() {
    flush_if(&|| true);
}

/// Says whether it could.
pub fn flush_in_handler() -> bool {
    borrow(Buffer::write).is_some()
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
        if it.size == 0 {
            return;
        }
        it.input.take_if(|known| known.0 != file);
        let is_plain = it.input.get_or_insert_with(|| (file, stat::is_plain_file(file))).1;
        if now() - it.since >= HOLD_MAX || !is_plain && !is_ready(file, POLLIN, AWAIT_INPUT_MS) {
            it.write();
        }
    });
}

pub fn before_close(file: i32) {
    if file == 1 {
        pause();
    } else if is_active() {
        borrow(|it| it.input = None);
        flush_if(&|| !stat::is_plain_file(file));
    }
}
