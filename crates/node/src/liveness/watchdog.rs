//! How the heartbeat thread sees the main loop: how far behind it is, and whether it has hung.
//!
//! Heartbeats speak for a node whose main loop is busy, and its peers then wait however long that
//! takes. So they stop while one turn is stuck, which makes the node a paused one, and the daemon aborts if that
//! turn has hung in the daemon's own code. A wait in the kernel may yet end, and an abort kills every process of the node.
//! A loop that is only waiting for a core has not hung: with a sixtieth of one, a turn can take
//! over ten seconds. So while it is runnable only its own CPU time counts, however it is kept from
//! running: by other threads, by a cgroup's limit or by signals. Nor has one that keeps reading pages in.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::thread::{self, Thread};
use std::time::Duration;

use driftline_mesh::Time;
use mio::{Poll, Waker};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::param::clock_ticks_per_second;
use rustix::process::Pid;
use tracing::{error, warn};

use super::interrupter::Interrupter;

const STANDSTILL_MAX: Duration = Duration::from_secs(10);
/// The watchdog is to look at least this often. Any longer gap was a pause of the whole process.
pub(super) const LOOK_GAP_MAX: Duration = Duration::from_millis(500);
/// Looking more often would only cost a witness a system call for every datagram.
const LOOK_GAP_MIN: Duration = Duration::from_millis(100);
/// How soon heartbeats follow a loop that turns again.
const STUCK_LOOK_GAP: Duration = Duration::from_millis(10);
const ASLEEP: i64 = i64::MAX;

pub(crate) struct MainLoop {
    pub(super) thread: Pid,
    handle: Thread,
    turns: AtomicU64,
    /// Since when its oldest input has waited, or `ASLEEP`.
    waiting_since: AtomicI64,
    /// Its poll set, which is readable while it has events that it has not taken.
    events: OwnedFd,
    waker: Arc<Waker>,
    /// The kernel's statistics for its thread, and the scheduler's if it keeps them.
    stat: Option<File>,
    schedstat: Option<File>,
    interrupter: Option<Interrupter>,
}

/// What the kernel says of the main loop's thread.
#[derive(Clone, Copy, Default)]
struct Sample {
    is_runnable: bool,
    /// It waits for a device, or for one of the kernel's own locks.
    is_uninterruptible: bool,
    /// For how long in all it has run, how much of that in the kernel, and how long it has stood in the scheduler's queue.
    ran: Duration,
    ran_in_kernel: Duration,
    queued: Duration,
    major_faults: u64,
}

/// Adds up the time that the main loop has lost through no fault of its own.
#[derive(Default)]
struct Hindrance {
    last: Option<(Time, Sample)>,
    /// It could have run, but was not let.
    starved: Duration,
    in_kernel: Duration,
}

impl Hindrance {
    fn note(&mut self, now: Time, sample: Sample) {
        let (then, before) = self.last.replace((now, sample)).unwrap_or((now, sample));
        let gap = now.since(then).min(LOOK_GAP_MAX);
        let starved = if sample.is_runnable {
            gap.saturating_sub(sample.ran.saturating_sub(before.ran))
        } else {
            gap.min(sample.queued.saturating_sub(before.queued))
        };
        let in_kernel = match sample.is_uninterruptible {
            true => gap,
            false => sample.ran_in_kernel.saturating_sub(before.ran_in_kernel),
        };
        self.starved += starved;
        self.in_kernel += in_kernel.min(gap - starved);
    }
}

impl MainLoop {
    /// Call it on the main loop's thread.
    pub fn new(poll: &Poll, waker: Arc<Waker>) -> io::Result<Self> {
        let events = poll.registry().as_fd().try_clone_to_owned()?;
        let [stat, schedstat] =
            ["stat", "schedstat"].map(|it| File::open(format!("/proc/thread-self/{it}")).ok());
        let interrupter = Interrupter::start()?;
        Ok(Self {
            thread: rustix::thread::gettid(),
            handle: thread::current(),
            turns: 0.into(),
            waiting_since: ASLEEP.into(),
            events,
            waker,
            stat,
            schedstat,
            interrupter,
        })
    }

    pub(super) fn on_turn(&self, waiting_since: Time) {
        self.turns.store(self.turns.load(Relaxed) + 1, Relaxed);
        self.waiting_since.store(waiting_since.0, Relaxed);
    }

    pub(super) fn on_sleep(&self) {
        self.waiting_since.store(ASLEEP, Relaxed);
    }

    pub(super) fn wake(&self) {
        self.waker.wake().ok();
    }

    /// Sleeps until `resume`, for `span` at most. A loop that waits for the heartbeat thread has not hung.
    pub(super) fn stand_by(&self, span: Duration) {
        self.turns.fetch_add(1, Relaxed);
        thread::park_timeout(span);
    }

    pub(super) fn resume(&self) {
        self.handle.unpark();
    }

    /// Says where the loop stands in the kernel.
    fn complain(&self) {
        let kernel = |file| {
            let path = format!("/proc/self/task/{}/{file}", self.thread.as_raw_pid());
            std::fs::read_to_string(path).unwrap_or_default()
        };
        let [waits_in, kernel_stack] = ["wchan", "stack"].map(kernel);
        warn!(
            waits_in,
            kernel_stack,
            "the main loop has not turned for {STANDSTILL_MAX:?}; no heartbeats go until it does"
        );
    }

    /// Says where the loop stands in this program, and ends the process.
    fn abort(&self) -> ! {
        error!("the main loop has hung; aborting");
        if let Some(stack) = crate::sys::last_stack_of(self.thread) {
            error!("the main loop's stack: {stack}");
        }
        std::process::abort()
    }

    /// How long the loop has waited for a core in all, if the scheduler counts that.
    fn time_queued(&self) -> Option<Duration> {
        let mut buffer = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let nanos = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(Duration::from_nanos(nanos))
    }

    fn sample(&self) -> Option<Sample> {
        let mut buffer = [0; 512];
        let length = self.stat.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let stat = String::from_utf8_lossy(&buffer[..length]);
        let fields: Vec<_> = stat.rsplit(')').next()?.split_whitespace().collect();
        let time = |at: usize| {
            let ticks: u64 = fields.get(at)?.parse().ok()?;
            Some(Duration::from_millis(ticks * 1000 / clock_ticks_per_second()))
        };
        let (ran_itself, ran_in_kernel) = (time(11)?, time(12)?);
        Some(Sample {
            // The watchdog's own thread may have been continued a moment before it.
            is_runnable: matches!(fields[0], "R" | "T"),
            is_uninterruptible: fields[0] == "D",
            ran: ran_itself + ran_in_kernel,
            ran_in_kernel,
            queued: self.time_queued().unwrap_or_default(),
            major_faults: fields[9].parse().ok()?,
        })
    }

    /// A starved loop can have been woken long ago, and still be waiting for a core.
    fn has_work(&self) -> bool {
        let mut events = [PollFd::new(&self.events, PollFlags::IN)];
        self.waiting_since.load(Relaxed) != ASLEEP
            || poll(&mut events, Some(&Timespec::default())) == Ok(1)
    }
}

#[derive(Default)]
pub(super) struct Watchdog {
    looked_at: Option<Time>,
    /// The turn on which the main loop was last seen with work to do.
    busy_turn: Option<u64>,
    /// For how long it has been seen so, leaving out the time when nothing ran.
    standstill: Duration,
    /// How much of the standstill had passed when the loop last read a page in.
    paging: Duration,
    major_faults: u64,
    /// Since then.
    hindrance: Hindrance,
}

impl Watchdog {
    /// Returns how long the main loop's oldest input has waited, but not while the loop is stuck.
    pub fn look(&mut self, now: impl Fn() -> Time, main_loop: &MainLoop) -> Duration {
        if self.finds_stuck(now(), main_loop) {
            main_loop.complain();
            while self.finds_stuck(now(), main_loop) {
                if self.has_hung() {
                    main_loop.abort();
                }
                thread::sleep(STUCK_LOOK_GAP);
            }
        }
        now().since(Time(main_loop.waiting_since.load(Relaxed))).max(self.standstill)
    }

    fn finds_stuck(&mut self, now: Time, main_loop: &MainLoop) -> bool {
        let turn = main_loop.turns.load(Relaxed);
        if self.looked_at.is_none_or(|last| now.since(last) >= LOOK_GAP_MIN) {
            self.observe(now, main_loop.has_work().then_some(turn), || {
                let sample = main_loop.sample();
                if !sample.is_some_and(|it| it.is_runnable) {
                    main_loop.interrupter.iter().for_each(Interrupter::raise);
                }
                sample
            });
        }
        // Before its first turn, a node may wait in the kernel behind hundreds that start with it.
        turn > 0 && self.busy_turn == Some(turn) && self.is_stuck()
    }

    fn is_stuck(&self) -> bool {
        self.unhindered() >= STANDSTILL_MAX
    }

    fn has_hung(&self) -> bool {
        self.unhindered() >= STANDSTILL_MAX + self.hindrance.in_kernel
    }

    /// The part of the standstill in which the loop has lacked neither a core nor a page.
    fn unhindered(&self) -> Duration {
        self.standstill.saturating_sub(self.paging + self.hindrance.starved)
    }

    fn observe(&mut self, now: Time, busy_turn: Option<u64>, sample: impl Fn() -> Option<Sample>) {
        let gap = now.since(self.looked_at.replace(now).unwrap_or(now));
        let was_busy_turn = std::mem::replace(&mut self.busy_turn, busy_turn);
        if busy_turn.is_none() || busy_turn != was_busy_turn {
            (self.standstill, self.paging, self.hindrance) = Default::default();
            return;
        }
        self.standstill += gap.min(LOOK_GAP_MAX);
        let Some(sample) = sample() else { return };
        if std::mem::replace(&mut self.major_faults, sample.major_faults) != sample.major_faults {
            (self.paging, self.hindrance) = (self.standstill, Hindrance::default());
        }
        self.hindrance.note(now, sample);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the watchdog first finds the loop hung, given when it looks and which turn it then sees.
    fn hung_at(looks: impl IntoIterator<Item = (i64, Option<i64>)>) -> Option<i64> {
        let mut watchdog = Watchdog::default();
        looks.into_iter().find_map(|(ms, turn)| {
            watchdog.observe(Time(ms * 1000), turn.map(i64::unsigned_abs), || None);
            watchdog.has_hung().then_some(ms)
        })
    }

    #[test]
    fn only_a_turn_that_lasts_while_the_process_runs_is_a_hang() {
        let every_beat = || (0..60_000).step_by(250);
        assert_eq!(hung_at(every_beat().map(|ms| (ms, Some(7)))), Some(10_000));
        assert_eq!(hung_at(every_beat().map(|ms| (ms, None))), None, "it is idle");
        assert_eq!(hung_at(every_beat().map(|ms| (ms, Some(ms / 9_000)))), None, "it is slow");
        let paused = [0, 250, 60_000, 60_250].map(|ms| (ms, Some(7)));
        assert_eq!(hung_at(paused), None, "it was paused");
    }

    /// The whole process is let run for `ran_ms` in every 400 ms, and the scheduler knows of no wait.
    fn hung_when_paused_often(is_runnable: bool, ran_ms: u64) -> Option<u64> {
        let mut watchdog = Watchdog::default();
        (0..1500).find_map(|look| {
            let ran = Duration::from_millis(look * ran_ms);
            let sample = || Some(Sample { is_runnable, ran, ..Sample::default() });
            watchdog.observe(Time(look as i64 * 400_000), Some(7), sample);
            watchdog.has_hung().then_some(look * 400)
        })
    }

    #[test]
    fn a_loop_that_is_paused_again_and_again_has_not_hung_unless_it_sleeps_or_spins() {
        assert_eq!(hung_when_paused_often(true, 2), None);
        assert_eq!(hung_when_paused_often(true, 400), Some(10_000));
        assert_eq!(hung_when_paused_often(false, 0), Some(10_000));
    }

    #[test]
    fn a_loop_that_waits_for_the_disk_has_hung_only_once_no_page_comes() {
        let mut watchdog = Watchdog::default();
        let hung_at = (0..600_000).step_by(250).find(|&ms: &u64| {
            let sample =
                || Some(Sample { major_faults: ms.min(60_000) / 2000, ..Sample::default() });
            watchdog.observe(Time(ms as i64 * 1000), Some(7), sample);
            watchdog.has_hung()
        });
        assert_eq!(hung_at, Some(70_000));
    }

    #[test]
    fn a_loop_that_the_kernel_holds_up_is_stuck_and_has_not_hung() {
        let waiting = |_| Sample { is_uninterruptible: true, ..Sample::default() };
        let spinning =
            |ran| Sample { is_runnable: true, ran, ran_in_kernel: ran, ..Sample::default() };
        for sample in [waiting, spinning] {
            let mut watchdog = Watchdog::default();
            for ms in (0..600_000).step_by(250) {
                let sample = || Some(sample(Duration::from_millis(ms)));
                watchdog.observe(Time(ms as i64 * 1000), Some(7), sample);
                assert_eq!((watchdog.is_stuck(), watchdog.has_hung()), (ms >= 10_000, false));
            }
        }
    }

    #[test]
    fn the_kernel_shows_a_running_loop_as_runnable() {
        let poll = Poll::new().unwrap();
        let waker = Waker::new(poll.registry(), mio::Token(0)).unwrap();
        let main_loop = MainLoop::new(&poll, waker.into()).unwrap();
        while main_loop.sample().unwrap().ran.is_zero() {}
        assert!(main_loop.sample().unwrap().is_runnable);
    }

    #[test]
    fn time_spent_waiting_for_a_core_is_no_part_of_a_hang() {
        let mut watchdog = Watchdog::default();
        let hung_at = (0..600_000).step_by(250).find(|&ms| {
            let queued = Duration::from_millis(5_000 + ms * 9 / 10);
            watchdog.observe(Time(ms as i64 * 1000), Some(7), || {
                Some(Sample { queued, ..Sample::default() })
            });
            watchdog.has_hung()
        });
        assert!(hung_at.is_some_and(|ms| (97_000..=100_000).contains(&ms)), "{hung_at:?}");
    }
}
