//! Deadlines on the clocks of processor time.
//!
//! Such a deadline is by the time that was shown, so the kernel is given what is left of it, which no
//! move changes.

use core::iter::successors;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicUsize};

use crate::clocks::{self, OF_THREAD, THREAD_CLOCK, Whose, counts_processor_time};
use crate::system::{EINTR, SECOND, Time};

const ABSOLUTE: i32 = 1;
const NO_CLOCK: i32 = 0;

unsafe extern "C" {
    safe fn calloc(count: usize, size: usize) -> *mut Timer;
}

/// The timers that count processor time. An entry is used again but never freed, so a signal handler
/// can read the list while other threads change it.
static TIMERS: AtomicPtr<Timer> = AtomicPtr::new(null_mut());

#[repr(C)]
struct Timer {
    next: AtomicPtr<Timer>,
    is_free: AtomicBool,
    clock: AtomicI32,
    id: AtomicUsize,
}

#[derive(Clone, Copy)]
#[repr(C)]
struct Setting {
    interval: Time,
    /// Zero stops the timer.
    expiry: Time,
}

impl Timer {
    fn all() -> impl Iterator<Item = &'static Self> {
        // SAFETY: no entry is ever freed.
        let follow = |link: &AtomicPtr<Self>| unsafe { link.load(SeqCst).as_ref() };
        successors(follow(&TIMERS), move |it| follow(&it.next))
    }

    fn take() -> Option<&'static Self> {
        Self::all().find(|it| it.is_free.swap(false, SeqCst)).or_else(|| {
            let new = calloc(1, size_of::<Self>());
            // SAFETY: all zeros are an entry that is taken and has no clock.
            let entry = unsafe { new.as_ref() }?;
            TIMERS.update(SeqCst, SeqCst, |first| {
                entry.next.store(first, SeqCst);
                new
            });
            Some(entry)
        })
    }

    fn find(id: usize) -> Option<&'static Self> {
        Self::all().find(|it| it.clock.load(SeqCst) != NO_CLOCK && it.id.load(SeqCst) == id)
    }

    fn free(&self) {
        self.clock.store(NO_CLOCK, SeqCst);
        self.is_free.store(true, SeqCst);
    }
}

fn is_valid(&[seconds, rest]: &Time) -> bool {
    seconds >= 0 && (0..SECOND).contains(&rest)
}

/// The seconds are negative if the deadline has passed.
fn time_left(clock: i32, deadline: Time) -> Option<Time> {
    let now = clocks::read_processor_clock(clock)?;
    let [seconds, rest] = [deadline[0] - now[0], deadline[1] - now[1]];
    Some(if rest < 0 { [seconds - 1, rest + SECOND] } else { [seconds, rest] })
}

/// The flags and the setting to give the kernel for an absolute one.
fn translate(id: usize, flags: i32, mut setting: Setting) -> Option<(i32, Setting)> {
    if flags & ABSOLUTE == 0 || !is_valid(&setting.expiry) || setting.expiry == [0; 2] {
        return None;
    }
    let clock = Timer::find(id)?.clock.load(SeqCst);
    let left = time_left(clock, setting.expiry)?;
    if left > [0; 2] {
        return Some((flags & !ABSOLUTE, Setting { expiry: left, ..setting }));
    }
    // It rings at once. One that has an interval keeps its phase, if the kernel's count goes back that far.
    let now = (setting.interval != [0; 2]).then(|| clocks::read_clock(clock)).flatten();
    let past = now.map_or(1, |now| (now[0] + left[0]) * SECOND + now[1] + left[1]).max(1);
    setting.expiry = [past / SECOND, past % SECOND];
    Some((flags, setting))
}

interpose! {
    fn clock_nanosleep(clock: i32, flags: i32, time: *const Time, rest: *mut Time) -> i32 {
        let is_absolute = flags & ABSOLUTE != 0;
        let asked = counts_processor_time(clock).then(|| time.as_ref().copied()).flatten();
        let left = asked.filter(is_valid).and_then(|it| if is_absolute { time_left(clock, it) } else { Some(it) });
        let Some(mut left) = left.map(|it| it.max([0; 2])) else {
            return next!(clock_nanosleep(clock, flags, time, rest) -> i32);
        };
        // A move has the call made again, and the kernel has by then put what is left in its argument.
        let place = &raw mut left;
        let error = next!(clock_nanosleep(clock, flags & !ABSOLUTE, place, place) -> i32);
        if error == EINTR && !is_absolute && !rest.is_null() {
            *rest = left;
        }
        error
    }

    fn timer_create(clock: i32, event: usize, id: *mut usize) -> i32 {
        let entry = match counts_processor_time(clock).then(Timer::take) {
            Some(None) => return -1,
            entry => entry.flatten(),
        };
        if next!(timer_create(clock, event, id) -> i32) != 0 {
            entry.inspect(|it| it.free());
            return -1;
        }
        // The list outlasts a fork, which the timers do not.
        Timer::find(*id).inspect(|it| it.free());
        if let Some(entry) = entry {
            // Another thread may set the timer, and "this thread's clock" would be another to that.
            let own = || clocks::clock_of(clocks::own_id(Whose::Thread)) | OF_THREAD;
            entry.id.store(*id, SeqCst);
            entry.clock.store(if clock == THREAD_CLOCK { own() } else { clock }, SeqCst);
        }
        0
    }

    fn timer_delete(id: usize) -> i32 {
        Timer::find(id).inspect(|it| it.free());
        next!(timer_delete(id) -> i32)
    }

    fn timer_settime(id: usize, flags: i32, setting: *const Setting, old: *mut Setting) -> i32 {
        let translated = setting.as_ref().and_then(|it| translate(id, flags, *it));
        let (flags, setting) = translated.as_ref().map_or((flags, setting), |it| (it.0, &raw const it.1));
        next!(timer_settime(id, flags, setting, old) -> i32)
    }
}
