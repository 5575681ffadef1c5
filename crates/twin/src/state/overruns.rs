//! The periods of a POSIX timer that have passed while its signal waited, for a move by either way.
//!
//! The kernel tells their number only to who takes the signal, and CRIU drops them. So the signal is taken,
//! and the timer is set back to the first period that the program has not heard of. It then rings at once, and
//! the kernel counts them all again. The same is done to the copy.
//!
//! Setting a timer clears the count of the signal that was taken last. The copy gets that by taking one as late.
//! No timer can be given both that count and a signal that waits, so a move is refused if one would need both.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::signals::{self, Queue};
use super::timers::{self, Posix, READINGS_MAX, Setting, nanoseconds};
use super::{Run, malformed, require};
use crate::args;
use crate::script::Script;
use crate::trace::Thread;

const UNCOUNTABLE: &str = "has a signal waiting from a periodic timer whose missed periods cannot be \
                           counted; it can move once it has taken that";

const HAS_OVERRUNS: &str = "has missed periods of a timer, and `timer_getoverrun` would forget those in this move; \
                            it can move once it has taken a signal of that timer in time";

/// A timer that is overdue rings at the next interrupt.
const RING_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Default, Serialize, Deserialize)]
pub struct Overruns(Vec<Beat>);

#[derive(Serialize, Deserialize)]
struct Beat {
    process: Thread,
    timer: i32,
    interval: u64,
    /// The end of the first period that the program has not heard of, by its monotonic clock.
    due: i128,
    /// What `timer_getoverrun` has said.
    last_overruns: u32,
}

impl Overruns {
    /// The processes must be held.
    pub fn of(processes: impl Iterator<Item = i32>, run: Run) -> io::Result<Self> {
        let mut beats = Vec::new();
        for process in processes.map(Thread).filter(|it| it.mask().is_some()) {
            let all = Posix::all_of(process)?;
            for timer in &all {
                beats.extend(Beat::of(process, timer, timer.is_countable_among(&all), run)?);
            }
        }
        Ok(Self(beats))
    }

    /// The processes must be held, and have their timers.
    pub fn restore(&self, run: Run) -> io::Result<()> {
        self.0.iter().try_for_each(|it| it.restore(run))
    }
}

impl Beat {
    fn of(
        process: Thread,
        timer: &Posix,
        is_countable: bool,
        run: Run,
    ) -> io::Result<Option<Self>> {
        let Some(taker) = timer.addressee() else { return Ok(None) };
        let (mut takes, mut taken, mut tries) = (false, 0, 0);
        let beat = loop {
            let mut script = Script::default();
            let before = timers::ask_clock(&mut script, libc::CLOCK_MONOTONIC);
            let last = script.call(libc::SYS_timer_getoverrun, args![timer.id]);
            let info = takes.then(|| signals::take(&mut script, timer.signal()));
            let left = script.room(size_of::<libc::itimerspec>());
            script.call(libc::SYS_timer_gettime, args![timer.id, left]);
            let after = timers::ask_clock(&mut script, libc::CLOCK_MONOTONIC);
            let done = run(taker, &script)?;
            if let Some(info) = info {
                taken += periods_in(info(&done), process, run)?;
            }
            let [before, after, interval, left] = [before, after, left, left.at(16)]
                .map(|it| i128::from(nanoseconds(done.words(it))));
            if interval == 0 || left == 0 {
                return Ok(None);
            }
            tries += 1;
            // A period that has ended between the two readings may or may not have been counted.
            let is_settled = match takes {
                true => after + left - interval <= before || tries == READINGS_MAX,
                false => !has_rung(taker, timer, is_countable)?,
            };
            let last_overruns = if takes { 0 } else { done.result(last) as u32 };
            require(last_overruns == 0 || is_settled && is_countable, process, HAS_OVERRUNS)?;
            if is_settled {
                let due = after + left - taken * interval;
                break Self {
                    process,
                    timer: timer.id,
                    interval: interval as u64,
                    due,
                    last_overruns,
                };
            }
            takes = true;
        };
        if taken > 0 {
            beat.restore(run)?;
        }
        Ok(Some(beat).filter(|_| is_countable))
    }

    fn restore(&self, run: Run) -> io::Result<()> {
        if self.last_overruns == 0 {
            return self.set(0, run).map(drop);
        }
        require(self.set(i128::from(self.last_overruns) + 1, run)?, self.process, HAS_OVERRUNS)
    }

    /// Sets the timer so many periods `early`, and takes the signal for those. Says whether that stood for no others.
    fn set(&self, early: i128, run: Run) -> io::Result<bool> {
        let all = Posix::all_of(self.process)?;
        let timer = all.iter().find(|it| it.id == self.timer).ok_or_else(malformed)?;
        let taker = timer.addressee().ok_or_else(malformed)?;
        let set = |script: &mut Script, setting: Setting| {
            let (flags, value) = setting.write(script);
            script.call(libc::SYS_timer_settime, args![timer.id, flags, value, 0]);
        };
        let mut script = Script::default();
        set(&mut script, Setting::default());
        let clocks =
            [libc::CLOCK_MONOTONIC, timer.clock].map(|it| timers::ask_clock(&mut script, it));
        let done = run(taker, &std::mem::take(&mut script))?;
        let [monotonic, its] = clocks.map(|it| i128::from(nanoseconds(done.words(it))));
        let has_rung = has_rung(taker, timer, true);
        let info = matches!(has_rung, Ok(true)).then(|| signals::take(&mut script, timer.signal()));
        let left = self.due.saturating_sub(monotonic + early * i128::from(self.interval));
        // A timer that is set by the time of day follows the steps of that.
        let is_absolute = left <= 0 || timer.clock != libc::CLOCK_REALTIME;
        let value = left.saturating_add(if is_absolute { its } else { 0 }).max(1) as u64;
        set(&mut script, Setting { interval: self.interval, value, is_absolute });
        let late =
            (early > 0).then(|| signals::take_within(&mut script, timer.signal(), RING_PATIENCE));
        let done = run(taker, &script)?;
        info.map_or(has_rung.map(drop), |info| {
            periods_in(info(&done), self.process, run).map(drop)
        })?;
        Ok(late.map_or(Ok(0), |it| periods_in(it(&done), self.process, run))? == early)
    }
}

/// Whether the timer's signal waits. Fails if that could not be taken alone.
fn has_rung(taker: Thread, timer: &Posix, is_countable: bool) -> io::Result<bool> {
    let queues = [Queue::of_thread(taker), Queue::of_process(taker)];
    let place = queues
        .iter()
        .flat_map(|it| it.timers_of(timer.signal()))
        .position(|it| it == Some(timer.id));
    require(place.is_none_or(|it| it == 0 && is_countable), taker, UNCOUNTABLE)?;
    Ok(place.is_some())
}

/// Another's signal of the same number may just have overtaken the timer's, and is then put back.
fn periods_in(taken: Queue, process: Thread, run: Run) -> io::Result<i128> {
    if let Some(periods) = taken.periods() {
        return Ok(periods.into());
    }
    let mut script = Script::default();
    taken.give(&mut script, process, None);
    run(process, &script).map(|_| 0)
}
