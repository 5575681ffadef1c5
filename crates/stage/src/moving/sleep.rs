//! How long a thread has slept, which the kernel does not tell when it interrupts a `poll`.
//!
//! The scheduler does say when each thread last ran, by a clock of that processor's own. The warden
//! reads the same clock by running there itself. That clock leaves out interrupts and stolen time, so
//! the answer errs on the short side, and a wait that is resumed from it never ends early.
//!
//! The thread may leave its wait and enter the next between that look and its interruption, and the kernel
//! counts no switch for that. So a breakpoint, which only counts, is first set where the wait returns to.
//! Where none can be set, the length is not known, and the wait begins anew at its first move.

use std::fs::File;
use std::io::Read;
use std::os::fd::FromRawFd;
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::calls;
use super::mapping::hexadecimal;
use driftline_twin::trace::Thread;

/// The scheduler's clock is not steered as the monotonic one is, and may gain this share on it.
const DRIFT: f64 = 0.001;
/// Where the number of its processor is in a thread's `stat`, counting from the end of its name.
const PROCESSOR_FIELD: usize = 36;

/// What was seen of a thread just before it was interrupted.
#[derive(Default)]
pub(crate) struct Sleep {
    /// The function of the kernel's in which it slept.
    pub place: String,
    began: Option<Beginning>,
    /// When the warden saw it enter its call, if it did.
    pub entered: Option<Instant>,
}

struct LastRun {
    processor: usize,
    milliseconds: f64,
    /// How many times it had gone to sleep, with this one.
    sleeps: f64,
}

struct Beginning {
    last_run: LastRun,
    /// Its stack pointer and the address to which its call returns.
    frame: [u64; 2],
    /// Counts the returns.
    breakpoint: File,
}

impl Sleep {
    pub fn of(thread: Thread) -> Self {
        let began = || {
            let call = thread.text("syscall");
            let words: Vec<_> = call.split_whitespace().collect();
            let (number, rest) = words.split_first()?;
            let rest: [&str; 8] = rest.try_into().ok()?;
            let [arguments @ .., stack, instruction] =
                rest.map(|it| hexadecimal(it.trim_start_matches("0x")));
            calls::may_be_timed(thread, number.parse().ok()?, arguments).then_some(())?;
            let frame = [stack, instruction];
            let breakpoint = set_breakpoint(thread, frame[1])?;
            Some(Beginning { last_run: LastRun::of(thread)?, frame, breakpoint })
        };
        Self { place: thread.text("wchan"), began: began(), entered: None }
    }

    pub fn since(entered: Option<Instant>) -> Self {
        Self { entered, ..Self::default() }
    }

    /// The thread must have stopped since, in this frame. The answer is zero if it cannot be known.
    pub fn length(&self, thread: Thread, frame: [u64; 2]) -> Duration {
        let length = || {
            let began = self.began.as_ref()?;
            // Stopping counts as one more. After any other, this is no longer the same sleep.
            let sleeps = figure(&thread.text("sched"), "nr_voluntary_switches")?;
            (sleeps == began.last_run.sleeps + 1.0).then_some(())?;
            (began.frame == frame).then_some(())?;
            let mut returns = [0; 8];
            (&began.breakpoint).read_exact(&mut returns).ok()?;
            (returns == [0; 8]).then_some(())?;
            began.last_run.age()
        };
        self.entered.map(|it| it.elapsed()).or_else(length).unwrap_or_default()
    }
}

impl LastRun {
    /// `None` unless the thread sleeps.
    fn of(thread: Thread) -> Option<Self> {
        let (figures, stat) = (thread.text("sched"), thread.text("stat"));
        let fields: Vec<_> = stat.rsplit(')').next()?.split_whitespace().collect();
        (*fields.first()? == "S").then_some(())?;
        Some(Self {
            processor: fields.get(PROCESSOR_FIELD)?.parse().ok()?,
            milliseconds: figure(&figures, "se.exec_start").filter(|&it| it > 0.0)?,
            sleeps: figure(&figures, "nr_voluntary_switches")?,
        })
    }

    fn age(&self) -> Option<Duration> {
        let milliseconds = clock_of(self.processor)? - self.milliseconds;
        Duration::try_from_secs_f64(milliseconds * (1.0 - DRIFT) / 1e3).ok()
    }
}

/// For a thread that sleeps, and is not to be interrupted.
pub(crate) fn since_last_run(thread: Thread) -> Option<Duration> {
    LastRun::of(thread)?.age()
}

/// Not every machine has breakpoints, or lets a node that is not root set them.
fn set_breakpoint(thread: Thread, address: u64) -> Option<File> {
    const BREAKPOINT: u64 = 5;
    const ON_EXECUTION: u64 = 4;
    const ONLY_IN_USER_SPACE: u64 = 0b11 << 5;
    const CLOSE_ON_EXEC: u64 = 8;
    // The start of a `struct perf_event_attr`, with its type and its size in the first word.
    let event: [u64; 9] =
        [BREAKPOINT | 72 << 32, 0, 0, 0, 0, ONLY_IN_USER_SPACE, ON_EXECUTION << 32, address, 8];
    // SAFETY: the kernel reads the event, and the call returns a new descriptor.
    let (number, file) = unsafe {
        match libc::syscall(
            libc::SYS_perf_event_open,
            &raw const event,
            thread.0,
            -1,
            -1,
            CLOSE_ON_EXEC,
        ) {
            -1 => return None,
            number => (number as u64, File::from_raw_fd(number as i32)),
        }
    };
    // A program can have more threads than the warden has descriptors.
    getrlimit(Resource::Nofile).current.is_none_or(|limit| number < limit / 2).then_some(file)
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

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::io::Write;
    use std::process::{Command, Stdio};

    use super::*;

    /// The thread waits to be woken, and then runs on without a switch, as on the way into its next wait.
    /// The registers of that wait would be those of the first.
    #[test]
    fn a_wait_that_ends_after_the_last_look_lends_its_length_to_no_other() {
        // It dies with this thread, or a failure would leave it spinning.
        let script = "import ctypes, select; name = ctypes.CDLL(None).prctl; it = select.poll()\n\
                      name(1, 9); it.register(0); it.poll(600000); name(15, b'woken')\n\
                      while True: pass";
        let mut python = Command::new("/usr/bin/python3");
        let mut child = python.args(["-c", script]).stdin(Stdio::piped()).spawn().unwrap();
        let thread = Thread(child.id() as i32);
        while !thread.text("syscall").starts_with("7 ") {
            std::thread::yield_now();
        }
        let sleep = Sleep::of(thread);
        let frame =
            sleep.began.as_ref().expect("this test needs root, and hardware breakpoints").frame;
        child.stdin.as_mut().unwrap().write_all(b"x").unwrap();
        while thread.text("comm") != "woken\n" {
            std::thread::yield_now();
        }
        assert!(thread.seize() && thread.interrupt() && thread.await_stop().is_some());
        let length = sleep.length(thread, frame);
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(length, Duration::ZERO);
    }
}
