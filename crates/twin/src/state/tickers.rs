//! The time at which a `timerfd` rings, for a move by either way.
//!
//! It keeps its deadline. One with unread ticks is set back to the first of them, so that the kernel counts them all
//! again, along with those that come during the move.

use std::io;

use serde::{Deserialize, Serialize};

use super::timers::{self, READINGS_MAX, Setting, nanoseconds};
use super::{Run, number};
use crate::args;
use crate::script::Script;
use crate::trace::Thread;

const TFD_IOC_SET_TICKS: u64 = 0x4008_5400;

#[derive(Serialize, Deserialize)]
pub(super) struct Ticker {
    pub clock: i32,
    /// Those with which it was set.
    pub flags: i32,
    interval: u64,
    /// The first tick that the program has not read, by the `reference` clock.
    due: u64,
}

impl Ticker {
    /// `None` if it shows no time and no tick. It is then idle, or due and its interrupt has yet to come.
    pub fn read((process, file): (Thread, i32), run: Run) -> io::Result<Option<Self>> {
        let info = || process.text(&format!("fdinfo/{file}"));
        let first = info();
        let (clock, flags) =
            (number(&first, "clockid:", 10)? as i32, number(&first, "settime flags:", 8)? as i32);
        let mut script = Script::default();
        // A delay between a setting and its clock makes the deadline look later, so the earlier of two counts.
        let readings = [(); 2].map(|()| {
            let setting = script.room(size_of::<libc::itimerspec>());
            // This also counts the periods that have passed since the first unread tick.
            script.call(libc::SYS_timerfd_gettime, args![file, setting]);
            [setting, setting.at(16), timers::ask_clock(&mut script, reference(clock, flags))]
        });
        // The ticks are read on both sides of the time, as one that came in between would count twice.
        let mut ticks = number(&first, "ticks:", 10)?;
        for _ in 0..READINGS_MAX {
            let (done, later) = (run(process, &script)?, number(&info(), "ticks:", 10)?);
            let [[interval, left, now], [_, left_later, then]] =
                readings.map(|all| all.map(|it| nanoseconds(done.words(it))));
            let is_spent = ticks > 0 && (interval, left) == (0, 0);
            if std::mem::replace(&mut ticks, later) == later
                && (left.min(left_later) > 0 || is_spent)
            {
                let next = now.saturating_add(left).min(then.saturating_add(left_later));
                let due = next.saturating_sub(interval.saturating_mul(ticks));
                let due = if is_spent { 0 } else { due };
                return Ok(Some(Self { clock, flags, interval, due }));
            }
        }
        Ok(None)
    }

    /// The descriptor must be a `timerfd` with this clock.
    pub fn set(&self, (process, file): (Thread, i32), run: Run) -> io::Result<()> {
        let arm = |script: &mut Script, value: u64, is_absolute| {
            let setting = Setting { interval: self.interval, value: value.max(1), is_absolute };
            let (flags, setting) = setting.write(script);
            let flags = flags | self.flags & libc::TFD_TIMER_CANCEL_ON_SET;
            script.call(libc::SYS_timerfd_settime, args![file, flags, setting, 0]);
        };
        let reference = reference(self.clock, self.flags);
        if reference == base(self.clock) {
            let mut script = Script::default();
            arm(&mut script, self.due, true);
            return run(process, &script).map(drop);
        }
        // A time from now cannot lie in the past, so its ticks are counted here. It is late by one script.
        let mut and_now = |mut script| {
            let now = timers::ask_clock(&mut script, reference);
            run(process, &script).map(|done| nanoseconds(done.words(now)))
        };
        let mut now = and_now(Script::default())?;
        for _ in 0..READINGS_MAX {
            let overdue = now.checked_sub(self.due).and_then(|it| it.checked_div(self.interval));
            let ticks = overdue.map_or(0, |it| it + 1);
            let (next, mut script) =
                (self.due.saturating_add(ticks.saturating_mul(self.interval)), Script::default());
            arm(&mut script, next.saturating_sub(now), false);
            if ticks > 0 {
                let ticks = script.words(&[ticks]);
                script.call(libc::SYS_ioctl, args![file, TFD_IOC_SET_TICKS, ticks]);
            }
            now = and_now(script)?;
            // Else that count may have replaced a tick that had just come.
            if ticks == 0 || now < next {
                break;
            }
        }
        Ok(())
    }
}

/// The clock by which its deadline is kept. A time from now does not follow the steps of the time of day.
fn reference(clock: i32, flags: i32) -> i32 {
    match base(clock) {
        libc::CLOCK_REALTIME if flags & libc::TFD_TIMER_ABSTIME == 0 => libc::CLOCK_MONOTONIC,
        clock => clock,
    }
}

/// An alarm clock can be read only on a machine with a battery's clock.
fn base(clock: i32) -> i32 {
    match clock {
        libc::CLOCK_REALTIME_ALARM => libc::CLOCK_REALTIME,
        libc::CLOCK_BOOTTIME_ALARM => libc::CLOCK_BOOTTIME,
        clock => clock,
    }
}
