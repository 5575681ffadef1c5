//! Leaving stdout's full blocks in a ring that the node reads, so that they cost no round trip.
//!
//! A block goes there at the very point at which a pipe would have got it, and is the node's from then on. So no
//! byte depends on anything that this process does later, and a *barrier* only waits until the blocks are saved.
//! Other writes to stdout may come the same way, each with a barrier of its own (`strict_writes.rs`).
//! Whenever anything is amiss, the block goes by `write`. `stage/src/hosted/ring.rs` is the other side.

use core::ffi::{CStr, c_char};
use core::mem::transmute;
use core::ptr::{copy_nonoverlapping, null_mut};
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use core::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize};

use crate::layout::ring::*;
use crate::stat::{Stat, Statx};
use crate::stdio::{CHAIN, FLAGS, File, Function, Hook, NUMBER, READ_AND_WRITE, TABLE};
use crate::stdio::{WRITE_POINTER, patch};
use crate::strict_writes::Pieces;
use crate::system::{self, EINTR, PAGE_BYTES, ask_warden, is_confined, set_errno};
use crate::{size_limit, strict_writes, symbols};

/// The oracle has passed with these. The sentinel depends on how glibc walks its list of streams.
const PROVED_VERSIONS: core::ops::RangeInclusive<&[u8]> = b"2.31"..=b"2.41";

pub const STDOUT: i32 = 1;
const IOCTL: usize = 16;
const CLOSE_CALL: usize = 3;
const MMAP: usize = 9;
const MADVISE: usize = 28;
const SHARED_FIXED: usize = 0x11;
const PRIVATE: usize = 0x22;
const PRIVATE_FIXED: usize = 0x32;
const WIPE_ON_FORK: usize = 18;
const EIO: i32 = 5;
const EBADF: i32 = 9;
const ENOTTY: i32 = 25;
const EAGAIN: isize = 11;
const ENOTSUP: isize = 95;

const UNBUFFERED: usize = 0x2;
const NO_READS: usize = 0x4;
const ERROR_SEEN: usize = 0x20;
const LINE_BUFFERED: usize = 0x200;
const USER_LOCK: usize = 0x8000;

/// So many blocks go by `write` first. That doubles with each ring that is refused, or taken away before it has paid.
const PATIENCE_MIN: u32 = 4 * WRITES_PER_BLOCK;
const PATIENCE_MAX: u32 = 1024 * WRITES_PER_BLOCK;
/// A write that waits gains less than a block, so it takes this many to count for one.
const WRITES_PER_BLOCK: u32 = 8;
const BLOCK_BYTES_MIN: usize = 2048;
const PAID_BYTES: u64 = 64 << 10;

static OVERFLOW: Hook = Hook::new(3, "_IO_file_overflow");
static SYNC: Hook = Hook::new(12, "_IO_file_sync");
static WRITE: Hook = Hook::new(15, "_IO_file_write");
static STAT: Hook = Hook::new(18, "_IO_file_stat");
pub static CLOSE: Hook = Hook::new(17, "_IO_file_close");

static IS_ON: AtomicBool = AtomicBool::new(false);
/// glibc's flag that the process has never had a second thread. It is null if no write may go by the ring.
static IS_ALONE: AtomicPtr<AtomicBool> = AtomicPtr::new(null_mut());
/// A page for `Own`, and then the ring.
static AREA: AtomicPtr<Own> = AtomicPtr::new(null_mut());
static PATIENCE: AtomicU32 = AtomicU32::new(PATIENCE_MIN);
static STRICT_WRITES: AtomicU32 = AtomicU32::new(0);
static TEST_CANCEL: AtomicUsize = AtomicUsize::new(0);

/// It is last in stdio's list of streams, and never empty. So `fflush(NULL)` and `exit` come to it, even if
/// stdout's own buffer is empty, and whoever calls them.
static SENTINEL: File = File([const { AtomicUsize::new(0) }; _]);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Block,
    /// Its caller waits until it is saved. One that `is_hurried` counts towards asking for a ring, and any other against.
    Write {
        is_hurried: bool,
    },
}

/// A child finds this all zeros, however it was forked.
#[repr(C)]
struct Own {
    /// Another thread or a signal's handler goes by `write` meanwhile.
    is_busy: AtomicBool,
    /// That of the stream to which the ring leads.
    device: AtomicU64,
    /// How many blocks have been committed, and how many of those a barrier has waited for. Writes count too.
    blocks: AtomicU64,
    awaited_blocks: AtomicU64,
}

pub fn install() -> Option<()> {
    let library = symbols::objects().find(|it| it.find(b"_IO_file_jumps").is_some())?;
    let version = library.find(b"gnu_get_libc_version")?;
    // SAFETY: it has no arguments, and returns a constant string.
    let version =
        unsafe { CStr::from_ptr(transmute::<usize, extern "C" fn() -> *const c_char>(version)()) };
    PROVED_VERSIONS.contains(&version.to_bytes().get(..4)?).then_some(())?;
    let (table, list) = (library.find(b"_IO_file_jumps")?, library.find(b"_IO_list_all")?);
    let (lock, unlock) = (library.find(b"_IO_list_lock")?, library.find(b"_IO_list_unlock")?);
    let changes: [(&Hook, Function); 5] = [
        (&OVERFLOW, on_overflow),
        (&SYNC, on_sync),
        (&CLOSE, on_close),
        (&WRITE, on_write),
        (&STAT, on_stat),
    ];
    patch(library, table, &changes)?;

    SENTINEL.0[FLAGS].store(USER_LOCK | UNBUFFERED | NO_READS, Relaxed);
    SENTINEL.0[WRITE_POINTER].store(1, Relaxed);
    SENTINEL.0[NUMBER].store(u32::MAX as usize, Relaxed);
    SENTINEL.0[TABLE].store(table, Relaxed);
    // SAFETY: each link leads to a `FILE`, and neither function has arguments.
    unsafe {
        transmute::<usize, extern "C" fn()>(lock)();
        let mut link = list as *mut usize;
        while *link != 0 {
            link = (*link as *mut usize).add(CHAIN);
        }
        *link = &raw const SENTINEL as usize;
        transmute::<usize, extern "C" fn()>(unlock)();
    }
    // Another library that wraps these must see every call.
    let is_glibcs = |name: &[u8]| symbols::find_next(name, 0) == library.find(name);
    if is_glibcs(b"write") && is_glibcs(b"writev") {
        // The program may have its own copy, and then that is the one which glibc keeps up to date.
        let is_alone = symbols::objects().find_map(|it| it.find(b"__libc_single_threaded"));
        IS_ALONE.store(is_alone.unwrap_or(0) as *mut AtomicBool, Relaxed);
    }
    IS_ON.store(true, Relaxed);
    Some(())
}

impl File {
    fn has_stdouts_number(&self) -> bool {
        self.word(NUMBER) as i32 == STDOUT
    }

    /// Says whether the node has the block.
    pub fn leave_in_ring(&self, data: usize, size: usize) -> bool {
        self.has_stdouts_number()
            && self.word(FLAGS) & (UNBUFFERED | LINE_BUFFERED) == 0
            && (BLOCK_BYTES_MIN..=BYTES).contains(&size)
            && with_ring(Kind::Block, |own| own.commit(Pieces::One([data, size]), Kind::Block))
                .is_some()
    }

    /// For the `result` of a flush.
    pub fn after_barrier(&self, result: isize) -> isize {
        if result as i32 != 0 || !self.has_stdouts_number() || barrier() {
            return result;
        }
        self.0[FLAGS].fetch_or(ERROR_SEEN, Relaxed);
        -1
    }
}

extern "C" fn on_write(file: &File, data: usize, size: usize) -> isize {
    // An overflow writes a full buffer, or whole blocks of the caller's. So does a flush now and then, but a barrier follows that.
    let is_overflow = size.is_multiple_of(PAGE_BYTES)
        && (!file.buffer().contains(&data) || size == file.buffer().len());
    if is_overflow && file.leave_in_ring(data, size) {
        return size as isize;
    }
    let call = || WRITE.call(file, data, size);
    let count =
        strict_writes::by_ring_or(file.word(NUMBER) as i32, Pieces::One([data, size]), call);
    if count < 0 {
        file.0[FLAGS].fetch_or(ERROR_SEEN, Relaxed);
    }
    count.max(0)
}

extern "C" fn on_overflow(file: &File, character: usize, _: usize) -> isize {
    if core::ptr::eq(file, &SENTINEL) {
        return if barrier() { 0 } else { -1 };
    }
    OVERFLOW.call(file, character, 0)
}

extern "C" fn on_sync(file: &File, _: usize, _: usize) -> isize {
    file.after_barrier(SYNC.call(file, 0, 0))
}

/// Stdio asks this before it makes a buffer.
extern "C" fn on_stat(file: &File, answer: usize, _: usize) -> isize {
    // SAFETY: it has room for the answer.
    let is_known = unsafe { Stat::fill_if_stream(answer as *mut Stat, file.word(NUMBER) as i32) };
    if is_known { 0 } else { STAT.call(file, answer, 0) }
}

pub extern "C" fn on_close(file: &File, _: usize, _: usize) -> isize {
    let (flushed, closed) = (file.after_barrier(0), CLOSE.call(file, 0, 0));
    if flushed == 0 { closed } else { flushed }
}

/// A write's barrier needs descriptor 1, which another thread could replace at any time.
pub fn may_take_writes() -> bool {
    // SAFETY: neither glibc nor the program is ever unmapped.
    let is_alone = unsafe { IS_ALONE.load(Relaxed).as_ref() }.is_some_and(|it| it.load(Relaxed));
    is_alone && IS_ON.load(Relaxed) && !is_confined()
}

fn control(command: u32) -> isize {
    // SAFETY: neither command has the kernel touch memory.
    unsafe { system::call(IOCTL, [STDOUT as usize, command as usize]) }
}

fn own() -> Option<&'static Own> {
    // SAFETY: it is never unmapped.
    unsafe { AREA.load(Acquire).as_ref() }
}

/// Returns as `writev` does, unless a real one must be made.
pub fn write(pieces: Pieces, is_hurried: bool) -> Option<isize> {
    let kind = Kind::Write { is_hurried };
    with_ring(kind, |_| Some(()))?;
    // A handler could replace descriptor 1 too, or never return.
    strict_writes::without_signals(|| {
        let size = with_ring(kind, |own| own.commit(pieces, kind))?;
        Some(if await_saved(sleep_until_saved) { size.cast_signed() } else { -1 })
    })
}

fn with_ring<T>(kind: Kind, work: impl FnOnce(&Own) -> Option<T>) -> Option<T> {
    if !IS_ON.load(Relaxed) || is_confined() {
        return None;
    }
    let own = own().or_else(|| is_due(kind).then(|| make_own(kind))?)?;
    // A thread that only prints can be cancelled nowhere but at its `write`.
    if let test @ 1.. = TEST_CANCEL.load(Relaxed) {
        // SAFETY: it has no arguments, and nothing here needs dropping.
        unsafe { transmute::<usize, extern "C" fn()>(test)() };
    }
    if own.is_busy.swap(true, Acquire) {
        return None;
    }
    let is_attached = own.is_attached();
    if !is_attached && is_due(kind) {
        own.ask_for_ring(kind);
    }
    let taken = is_attached.then(|| work(own)).flatten();
    own.is_busy.store(false, Release);
    taken
}

fn is_due(kind: Kind) -> bool {
    let weight = match kind {
        Kind::Block => WRITES_PER_BLOCK.cast_signed(),
        Kind::Write { is_hurried: true } => 1,
        Kind::Write { is_hurried: false } => -1,
    };
    let before = STRICT_WRITES.load(Relaxed);
    STRICT_WRITES.store(before.saturating_add_signed(weight), Relaxed);
    before >= PATIENCE.load(Relaxed) && weight > 0
}

fn put_off() {
    STRICT_WRITES.store(0, Relaxed);
    PATIENCE.store((2 * PATIENCE.load(Relaxed)).min(PATIENCE_MAX), Relaxed);
}

/// This is the first call that the program would not have made, and a sandbox that it has inherited has let the loader make it.
fn may_have_ring(kind: Kind) -> bool {
    let answer = ask_warden(DESCRIPTOR, [0, 0, (kind != Kind::Block).into()]);
    if answer == -ENOTSUP {
        IS_ALONE.store(null_mut(), Relaxed);
    } else if answer != 0 && answer != -EAGAIN || size_limit::is_set() {
        IS_ON.store(false, Relaxed);
        return false;
    }
    answer == 0 && Statx::cached(STDOUT).is_stream()
}

#[cold]
fn make_own(kind: Kind) -> Option<&'static Own> {
    if !may_have_ring(kind) {
        put_off();
        return None;
    }
    TEST_CANCEL.store(symbols::find_next(b"pthread_testcancel", 0).unwrap_or(0), Relaxed);
    let size = PAGE_BYTES + AREA_BYTES;
    // SAFETY: the memory is new.
    unsafe {
        let area = system::call(MMAP, [0, size, READ_AND_WRITE, PRIVATE, usize::MAX, 0]);
        if area < 0 || system::call(MADVISE, [area as usize, PAGE_BYTES, WIPE_ON_FORK]) != 0 {
            IS_ON.store(false, Relaxed);
            return None;
        }
        AREA.compare_exchange(null_mut(), area as *mut Own, SeqCst, SeqCst).ok();
    }
    own()
}

/// Waits until every block of this process is saved. If one never will be, it says no and sets `errno`.
pub fn barrier() -> bool {
    await_saved(|| {
        // If descriptor 1 has been replaced, that close has waited for them.
        while Statx::cached(STDOUT).is_stream() {
            match -control(BARRIER) as i32 {
                EINTR => {}
                EBADF | ENOTTY => break,
                error => return error,
            }
        }
        0
    })
}

/// For a write, which only its node's word may call saved.
fn sleep_until_saved() -> i32 {
    loop {
        match -control(BARRIER) as i32 {
            EINTR => {}
            error => return error,
        }
    }
}

/// `sleep` returns an error's number, or zero.
fn await_saved(sleep: impl FnOnce() -> i32) -> bool {
    let Some(own) = own() else { return true };
    let (blocks, head) = (own.blocks.load(SeqCst), own.head());
    if own.awaited_blocks.load(Relaxed) >= blocks {
        return true;
    }
    // The count is zero once this is no longer the memory that had the blocks.
    let committed = || head.word.0.load(SeqCst) & COUNT;
    let count = committed();
    let is_pending = || head.done.0.load(SeqCst) < count.min(committed());
    if !is_confined() {
        let is_node_awake = || head.is_awake.0.load(Relaxed) != 0 && !is_confined();
        strict_writes::stay_awake(is_pending, is_node_awake);
    }
    while is_confined() && is_pending() {
        core::hint::spin_loop();
    }
    let is_done = count != 0 && head.done.0.load(SeqCst) >= count;
    let error = match head.has_failed.0.load(SeqCst) {
        0 if is_done || is_confined() => 0,
        _ if is_confined() => EIO,
        _ => sleep(),
    };
    own.awaited_blocks.fetch_max(blocks, Relaxed);
    if error != 0 {
        set_errno(error);
    }
    error == 0
}

impl Own {
    fn ring(&self) -> usize {
        core::ptr::from_ref(self) as usize + PAGE_BYTES
    }

    fn head(&self) -> &Head {
        // SAFETY: something is always mapped there.
        unsafe { &*(self.ring() as *const Head) }
    }

    /// After a move the ring is all zeros.
    fn is_attached(&self) -> bool {
        self.device.load(Relaxed) != 0 && self.head().word.0.load(Relaxed) & ATTACHED != 0
    }

    /// Each attachment has new memory, so a copy that comes too late can spoil nothing. The node attaches it in its own time.
    #[cold]
    fn ask_for_ring(&self, kind: Kind) {
        put_off();
        // SAFETY: the area is ours.
        let map = |flags, file| unsafe {
            system::call(MMAP, [self.ring(), AREA_BYTES, READ_AND_WRITE, flags, file, 0]) > 0
        };
        if !may_have_ring(kind) {
            return;
        }
        let device = Statx::cached(STDOUT).device();
        // A handler that never returns would leave the program with a descriptor that it does not know.
        let is_mapped = strict_writes::without_signals(|| {
            usize::try_from(ask_warden(DESCRIPTOR, [MAKE, 0, 0])).is_ok_and(|file| {
                let is_mapped = map(SHARED_FIXED, file);
                // SAFETY: the descriptor is ours.
                unsafe { system::call(CLOSE_CALL, [file]) };
                is_mapped
            })
        });
        let is_asked = is_mapped && ask_warden(DESCRIPTOR, [HAND_OVER, device as usize, 0]) == 0;
        self.device.store(if is_asked { device } else { 0 }, Relaxed);
        if !is_asked {
            map(PRIVATE_FIXED, usize::MAX);
        }
    }

    /// No list of functions would see every way to replace a descriptor. This asks only the kernel.
    fn leads_to_stdout(&self) -> bool {
        !is_confined() && Statx::cached(STDOUT).device() == self.device.load(Relaxed)
    }

    fn commit(&self, pieces: Pieces, kind: Kind) -> Option<usize> {
        let head = self.head();
        let word = head.word.0.load(Acquire);
        if word & OPEN == 0 || !self.leads_to_stdout() {
            return None;
        }
        let pieces = pieces.all()?;
        let size = pieces.iter().try_fold(0_usize, |sum, it| sum.checked_add(it[1]));
        let size = size.filter(|it| (1..=BYTES).contains(it))?;
        let (start, end) = (word & COUNT, (word & COUNT) + size as u64);
        (end <= head.limit.0.load(Acquire)).then_some(())?;
        let (bytes, at) = (self.ring() + HEAD_BYTES, start as usize % BYTES);
        let first = size.min(BYTES - at);
        // SAFETY: stdio is about to write a block, and both parts are inside the ring.
        unsafe {
            if let (Kind::Block, &[[data, _]]) = (kind, pieces) {
                copy_nonoverlapping(data as *const u8, (bytes + at) as *mut u8, first);
                copy_nonoverlapping((data + first) as *const u8, bytes as *mut u8, size - first);
            } else {
                let parts = [[bytes + at, first], [bytes, size - first]];
                let copied = strict_writes::copy(pieces.as_ptr(), pieces.len(), &parts);
                (copied == size.cast_signed()).then_some(())?;
                head.awaited.0.store(end, Relaxed);
            }
        }
        head.word.0.compare_exchange(word, word + size as u64, SeqCst, Relaxed).ok()?;
        self.blocks.fetch_add(1, SeqCst);
        if end >= PAID_BYTES {
            PATIENCE.store(PATIENCE_MIN, Relaxed);
        }
        // A write's barrier wakes the node too.
        let wants_bell = kind == Kind::Block && head.wants_bell.0.load(SeqCst) != 0;
        if wants_bell && head.wants_bell.0.swap(0, SeqCst) != 0 {
            control(BELL);
        }
        Some(size)
    }
}
