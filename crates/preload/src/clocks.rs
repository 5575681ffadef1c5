//! The raw clock, processor time and the use of resources, with what the kernel has forgotten in moves.

use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicI32, AtomicI64};

use crate::coalesce;
use crate::system::{self, SECOND, Time, keeping_errno};
use crate::tables::{has_notes, note, on_one_node};

const PROCESS_CLOCK: i32 = 2;
pub const THREAD_CLOCK: i32 = 3;
const RAW_CLOCK: i32 = 4;
// The low bits of a negative clock say that it is a thread's, and whether it counts only user time or
// is a device's.
pub const OF_THREAD: i32 = 4;
const KIND: i32 = 3;
const USER_ONLY: i32 = 1;
const ALL_TIME: i32 = 2;
const OF_DEVICE: i32 = 3;
const RUSAGE_SELF: i32 = 0;
const RUSAGE_THREAD: i32 = 1;
const TICK: i64 = SECOND / 100;
const GETPID: usize = system::number(39, 172);
const GETTID: usize = system::number(186, 178);

static KNOWN_PID: AtomicI32 = AtomicI32::new(0);
static LAST_TICKS: [AtomicI64; 4] = [const { AtomicI64::new(0) }; 4];

/// Each is the kind of its notes.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum Whose {
    Process = b'p',
    Thread = b't',
    Children = b'r',
}

/// The kind of the notes on a child that had yet to be reaped.
const CHILD: u8 = b'c';

/// A `struct rusage`.
#[repr(C)]
struct Usage {
    /// The user and the system time, in seconds and microseconds.
    times: [Time; 2],
    counts: [i64; 14],
}

impl Usage {
    fn add_times(&mut self, more: [i64; 2]) {
        self.times.iter_mut().zip(more).for_each(|(time, more)| advance(time, 1000, more));
    }

    /// Adds what the notes have besides times.
    fn add_counts(&mut self, kind: u8, id: u64) {
        const PEAK: usize = 0;
        let noted = (1..).map_while(|part: u64| note(kind, part << 32 | id)).flatten();
        for (index, earlier) in [PEAK, 4, 5, 7, 8, 12, 13].into_iter().zip(noted) {
            match self.counts.get_mut(index) {
                Some(count) if index == PEAK => *count = earlier.max(*count),
                Some(count) if *count + earlier >= 0 => *count += earlier,
                _ => {}
            }
        }
    }
}

/// Zero if the C library cannot tell.
fn known_thread_id() -> i32 {
    let mut clock = 0_i32;
    // SAFETY: the thread is this one, and there is room for the clock.
    let error = keeping_errno(|| unsafe {
        next!(pthread_getcpuclockid(next!(pthread_self() -> usize), &raw mut clock) -> i32)
    });
    if error == 0 { !(clock >> 3) } else { 0 }
}

pub fn follow_forks() {
    /// A process begins with one thread, which has its id.
    extern "C" fn begin_process() {
        KNOWN_PID.store(known_thread_id(), Relaxed);
        LAST_TICKS.iter().for_each(|it| it.store(0, Relaxed));
    }
    begin_process();
    let (none, in_child) = (0_usize, begin_process as extern "C" fn());
    // SAFETY: the first is glibc's and the second musl's, and both allow null for the others.
    keeping_errno(|| unsafe {
        next!(__register_atfork(none, none, in_child, none) -> i32) == 0
            || next!(pthread_atfork(none, none, in_child) -> i32) == 0
    });
}

pub fn own_id(whose: Whose) -> i32 {
    let (known, call) = match whose {
        Whose::Thread => (known_thread_id(), GETTID),
        Whose::Process | Whose::Children => (KNOWN_PID.load(Relaxed), GETPID),
    };
    // SAFETY: neither call has arguments.
    if known != 0 { known } else { unsafe { system::call(call, []) as i32 } }
}

/// The clock of all the processor time of this process.
pub fn clock_of(id: i32) -> i32 {
    !id << 3 | ALL_TIME
}

pub fn counts_processor_time(clock: i32) -> bool {
    if clock < 0 {
        clock & KIND != OF_DEVICE
    } else {
        matches!(clock, PROCESS_CLOCK | THREAD_CLOCK)
    }
}

/// The time as the kernel has it.
pub fn read_clock(clock: i32) -> Option<Time> {
    let mut time = [0; 2];
    // SAFETY: there is room for the time.
    (unsafe { next!(clock_gettime(clock, &raw mut time) -> i32) } == 0).then_some(time)
}

/// Only the kernel knows this. It is asked by the one call that a sandbox must allow whatever its program
/// does, since the C library falls back on that to tell the time of day.
fn is_reaped(child: i32) -> bool {
    keeping_errno(|| read_clock(clock_of(child)).is_none())
}

/// How much user and system time the kernel has forgotten. The rest is added to `usage`.
fn forgotten(whose: Whose, id: Option<i32>, mut usage: Option<&mut Usage>) -> [i64; 2] {
    let mut sum = [0; 2];
    if !has_notes() {
        return sum;
    }
    let (mut kind, mut id) = (whose as u8, id.unwrap_or_else(|| own_id(whose)));
    while id != 0
        && let Some([user, system, child]) = note(kind, id as u64)
    {
        if kind != CHILD || is_reaped(id) {
            sum = [sum[0] + user, sum[1] + system];
            usage.iter_mut().for_each(|it| it.add_counts(kind, id as u64));
        }
        (kind, id) = (CHILD, child as i32);
    }
    sum
}

/// `time` has seconds, and then parts of `unit` nanoseconds.
#[inline(always)]
fn advance(time: &mut Time, unit: i64, nanoseconds: i64) {
    let sum = time[0] * SECOND + time[1] * unit + nanoseconds;
    if sum >= 0 {
        *time = [sum / SECOND, sum % SECOND / unit];
    }
}

pub fn read_processor_clock(clock: i32) -> Option<Time> {
    // While the timer of `guard` runs, the kernel advances these clocks only at each tick.
    coalesce::turn_off();
    let is_threads = if clock < 0 { clock & OF_THREAD != 0 } else { clock == THREAD_CLOCK };
    let whose = if is_threads { Whose::Thread } else { Whose::Process };
    on_one_node(|| {
        let mut time = read_clock(clock)?;
        let [user, system] = forgotten(whose, (clock < 0).then_some(!(clock >> 3)), None);
        let is_user_only = clock < 0 && clock & KIND == USER_ONLY;
        advance(&mut time, 1, if is_user_only { user } else { user + system });
        Some(time)
    })
}

/// What the vDSO has added to the raw clock already, in a process that has moved since its `execve`.
/// `twin/src/vdso.rs` records that.
fn vdso_shift() -> i64 {
    const AT_SYSINFO_EHDR: usize = 33;
    const SHIFT_AT: usize = 88;
    unsafe extern "C" {
        safe fn getauxval(kind: usize) -> usize;
    }
    match keeping_errno(|| getauxval(AT_SYSINFO_EHDR)) {
        0 => 0,
        // SAFETY: the word lies in the image's first page.
        image => unsafe { ((image + SHIFT_AT) as *const i64).read_volatile() },
    }
}

fn read_raw_clock() -> Option<Time> {
    on_one_node(|| {
        let mut time = read_clock(RAW_CLOCK)?;
        if let Some([ahead, ..]) = note(b'w', 0) {
            advance(&mut time, 1, ahead - vdso_shift());
        }
        Some(time)
    })
}

interpose! {
    fn clock_gettime(clock: i32, time: *mut Time) -> i32 {
        if clock == RAW_CLOCK && !time.is_null() {
            return read_raw_clock().map(|it| *time = it).map_or(-1, |()| 0);
        }
        if !counts_processor_time(clock) || time.is_null() {
            return next!(clock_gettime(clock, time) -> i32);
        }
        read_processor_clock(clock).map(|it| *time = it).map_or(-1, |()| 0)
    }

    fn getrusage(who: i32, usage: *mut Usage) -> i32 {
        let whose = match who {
            RUSAGE_SELF => Whose::Process,
            RUSAGE_THREAD => Whose::Thread,
            _ => Whose::Children,
        };
        on_one_node(|| {
            let result = next!(getrusage(who, usage) -> i32);
            if result == 0 {
                let more = forgotten(whose, None, usage.as_mut());
                (*usage).add_times(more);
            }
            result
        })
    }

    fn wait4(pid: i32, status: *mut i32, options: i32, usage: *mut Usage) -> i32 {
        let pid = next!(wait4(pid, status, options, usage) -> i32);
        if pid > 0 && let Some(usage) = usage.as_mut() {
            if let Some([user, system, _]) = note(CHILD, pid as u64) {
                usage.add_times([user, system]);
            }
            usage.add_counts(CHILD, pid as u64);
        }
        pid
    }

    fn wait3(status: *mut i32, options: i32, usage: *mut Usage) -> i32 {
        wait4(-1, status, options, usage)
    }

    fn times(ticks: *mut [i64; 4]) -> i64 {
        let (now, more) = on_one_node(|| {
            let now = next!(times(ticks) -> i64);
            (now, [Whose::Process, Whose::Children].map(|whose| forgotten(whose, None, None)))
        });
        let Some(ticks) = ticks.as_mut().filter(|_| now != -1) else { return now };
        for ((ticks, more), last) in ticks.iter_mut().zip(more.as_flattened()).zip(&LAST_TICKS) {
            *ticks += more / TICK;
            // Two counts that were each rounded down can add up to one tick less than was shown before.
            *ticks += i64::from(has_notes() && *ticks + 1 == last.load(Relaxed));
            last.store(*ticks, Relaxed);
        }
        now
    }
}

#[unsafe(no_mangle)]
extern "C" fn clock() -> i64 {
    read_processor_clock(PROCESS_CLOCK)
        .map_or(-1, |[seconds, rest]| seconds * 1_000_000 + rest / 1000)
}
