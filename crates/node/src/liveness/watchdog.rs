//! How the heartbeat thread sees the main loop: how far behind it is, and whether it has hung.
//!
//! Heartbeats speak for a node whose main loop is busy, and its peers then wait however long that
//! takes. So they must not speak for one that has hung, and the daemon aborts if it does.
//! A loop that is only waiting for a core has not hung: on a machine that is full enough, one such
//! wait can take over ten seconds.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::sync::{Arc, LockResult, Mutex, MutexGuard};
use std::time::Duration;

use driftline_mesh::Time;
use mio::{Poll, Waker};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, getpriority_process, setpriority_process};
use tracing::error;

use crate::scheduler::Schedstat;

const STANDSTILL_MAX: Duration = Duration::from_secs(10);
/// The watchdog is to look at least this often. Any longer gap was a pause of the whole process.
pub(super) const LOOK_GAP_MAX: Duration = Duration::from_millis(500);
/// Looking more often would only cost a witness a system call for every datagram.
const LOOK_GAP_MIN: Duration = Duration::from_millis(100);
const ASLEEP: i64 = i64::MAX;

pub(crate) struct MainLoop {
    turns: AtomicU64,
    /// Since when its oldest input has waited, or `ASLEEP`.
    waiting_since: AtomicI64,
    /// Its poll set, which is readable while it has events that it has not taken.
    events: OwnedFd,
    waker: Arc<Waker>,
    schedstat: Schedstat,
    pub(super) thread: Pid,
}

impl MainLoop {
    /// Call it on the main loop's thread.
    pub fn new(poll: &Poll, waker: Arc<Waker>) -> io::Result<Self> {
        let events = poll.registry().as_fd().try_clone_to_owned()?;
        let schedstat = Schedstat::of_this_thread();
        let thread = rustix::thread::gettid();
        Ok(Self { turns: 0.into(), waiting_since: ASLEEP.into(), events, waker, schedstat, thread })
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

    /// Takes a lock that the main loop may hold. A starved loop that lost its core with the lock could
    /// keep it for seconds, and the node would be given up. So it has the caller's priority meanwhile.
    pub(super) fn take_lock<'a, T>(&self, lock: &'a Mutex<T>) -> LockResult<MutexGuard<'a, T>> {
        if let Ok(guard) = lock.try_lock() {
            return Ok(guard);
        }
        let its = getpriority_process(Some(self.thread)).ok();
        let lent = its.zip(getpriority_process(None).ok()).filter(|&(its, ours)| {
            ours < its && setpriority_process(Some(self.thread), ours).is_ok()
        });
        let guard = lock.lock();
        lent.inspect(|&(its, _)| _ = setpriority_process(Some(self.thread), its));
        guard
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
    /// For how much of that it ran or was blocked.
    at_fault: Duration,
    /// How long it had run in all at the last look, if it was runnable then.
    ran: Option<Duration>,
}

impl Watchdog {
    /// Returns how long the main loop's oldest input has waited.
    pub fn look(&mut self, now: Time, main_loop: &MainLoop) -> Duration {
        let turn = main_loop.turns.load(Relaxed);
        if self.looked_at.is_none_or(|last| now.since(last) >= LOOK_GAP_MIN) {
            self.note(now, main_loop.has_work().then_some(turn), || {
                main_loop.schedstat.ran_if_runnable()
            });
        }
        if self.has_hung() {
            error!("the main loop has not turned for {STANDSTILL_MAX:?}; aborting");
            std::process::abort();
        }
        now.since(Time(main_loop.waiting_since.load(Relaxed))).max(self.standstill)
    }

    fn has_hung(&self) -> bool {
        self.at_fault >= STANDSTILL_MAX
    }

    fn note(&mut self, now: Time, busy_turn: Option<u64>, ran: impl Fn() -> Option<Duration>) {
        let gap = now.since(self.looked_at.replace(now).unwrap_or(now));
        let was_busy_turn = std::mem::replace(&mut self.busy_turn, busy_turn);
        if busy_turn.is_none() || busy_turn != was_busy_turn {
            (self.standstill, self.at_fault, self.ran) = Default::default();
            return;
        }
        let (gap, ran) = (gap.min(LOOK_GAP_MAX), ran());
        self.standstill += gap;
        self.at_fault += match (std::mem::replace(&mut self.ran, ran), ran) {
            (before, Some(ran)) => ran.saturating_sub(before.unwrap_or(ran)),
            (_, None) => gap,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the watchdog first finds the loop hung, given when it looks and which turn it then sees.
    fn hung_at(looks: impl IntoIterator<Item = (i64, Option<i64>)>) -> Option<i64> {
        let mut watchdog = Watchdog::default();
        looks.into_iter().find_map(|(ms, turn)| {
            watchdog.note(Time(ms * 1000), turn.map(i64::unsigned_abs), || None);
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

    #[test]
    fn a_loop_that_holds_the_lock_has_its_waiters_priority_until_it_lets_go() {
        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let (main_loop, lock) = (MainLoop::new(&poll, waker).unwrap(), Mutex::new(()));
        let niceness = || getpriority_process(None).unwrap();
        let usual = niceness();
        std::thread::scope(|scope| {
            let _held = lock.lock().unwrap();
            scope.spawn(|| {
                setpriority_process(None, usual - 1).expect("this test needs CAP_SYS_NICE");
                drop(main_loop.take_lock(&lock));
            });
            let nap = |_: &u32| std::thread::sleep(Duration::from_millis(10));
            assert!((0..3_000).inspect(nap).any(|_| niceness() == usual - 1));
        });
        assert_eq!(niceness(), usual);
    }

    #[test]
    fn time_spent_waiting_for_a_core_is_no_part_of_a_hang() {
        let hung_at = |percent_run: u64| {
            let mut watchdog = Watchdog::default();
            (0..600_000).step_by(250).find(|&ms| {
                let ran = || Some(Duration::from_millis(5_000 + ms * percent_run / 100));
                watchdog.note(Time(ms as i64 * 1000), Some(7), ran);
                watchdog.has_hung()
            })
        };
        assert_eq!(hung_at(100), Some(10_250), "it spins");
        assert_eq!(hung_at(10), Some(100_250));
        assert_eq!(hung_at(0), None, "its one wait has not ended");
    }
}
