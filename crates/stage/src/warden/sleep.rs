//! How long a thread has slept, which the kernel does not tell when it interrupts a `poll`.
//!
//! The scheduler does say when each thread last ran, by a clock of that processor's own. The warden
//! reads the same clock by running there itself. That clock leaves out interrupts and stolen time, so
//! the answer errs on the short side, and a wait that is resumed from it never ends early.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::trace::Thread;

/// The scheduler's clock is not steered as the monotonic one is, and may gain this share on it.
const DRIFT: f64 = 0.001;
/// Where the number of its processor is in a thread's `stat`, counting from the end of its name.
const PROCESSOR_FIELD: usize = 36;

/// What was seen of a thread just before it was interrupted.
#[derive(Default)]
pub(super) struct Sleep {
    /// The function of the kernel's in which it slept.
    pub place: String,
    began: Option<Beginning>,
    /// When the warden saw it enter its call, if it did.
    pub entered: Option<Instant>,
}

struct Beginning {
    processor: usize,
    milliseconds: f64,
    /// How many times it had gone to sleep, with this one.
    sleeps: f64,
}

impl Sleep {
    pub fn of(thread: Thread) -> Self {
        let began = || {
            let (figures, stat) = (thread.text("sched"), thread.text("stat"));
            let fields: Vec<_> = stat.rsplit(')').next()?.split_whitespace().collect();
            (*fields.first()? == "S").then_some(())?;
            Some(Beginning {
                processor: fields.get(PROCESSOR_FIELD)?.parse().ok()?,
                milliseconds: figure(&figures, "se.exec_start").filter(|&it| it > 0.0)?,
                sleeps: figure(&figures, "nr_voluntary_switches")?,
            })
        };
        Self { place: thread.text("wchan"), began: began(), entered: None }
    }

    pub fn since(entered: Option<Instant>) -> Self {
        Self { entered, ..Self::default() }
    }

    /// For the last moment before the interruption. A thread that is awake may be entering its next
    /// wait, and would stop without the switch by which `length` tells one sleep from another.
    pub fn confirm(mut self, thread: Thread) -> Self {
        self.began.take_if(|_| thread.state() != Some('S'));
        self
    }

    /// The thread must have stopped since. The answer is zero if it cannot be known.
    pub fn length(&self, thread: Thread) -> Duration {
        let length = || {
            let began = self.began.as_ref()?;
            // Stopping counts as one more. After any other, this is no longer the same sleep.
            let sleeps = figure(&thread.text("sched"), "nr_voluntary_switches")?;
            (sleeps == began.sleeps + 1.0).then_some(())?;
            let milliseconds = clock_of(began.processor)? - began.milliseconds;
            Duration::try_from_secs_f64(milliseconds * (1.0 - DRIFT) / 1e3).ok()
        };
        self.entered.map(|it| it.elapsed()).or_else(length).unwrap_or_default()
    }
}

fn clock_of(processor: usize) -> Option<f64> {
    let (allowed, mut only) = (sched_getaffinity(None).ok()?, CpuSet::new());
    (processor < CpuSet::MAX_CPU).then(|| only.set(processor))?;
    sched_setaffinity(None, &only).ok()?;
    let figures = std::fs::read_to_string("/proc/self/sched");
    sched_setaffinity(None, &allowed).ok();
    figure(&figures.ok()?, "se.exec_start")
}

/// The first line has the thread's name, which its program chooses, so the search is from the end.
fn figure(figures: &str, name: &str) -> Option<f64> {
    let line = figures.lines().rfind(|line| line.starts_with(name))?;
    line.rsplit(' ').next()?.parse().ok()
}
