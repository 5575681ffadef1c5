//! How the heartbeat thread sees the main loop: how far behind it is, and whether it has hung.
//!
//! Heartbeats speak for a node whose main loop is busy, and its peers then wait however long that
//! takes. So they must not speak for one that has hung, and the daemon aborts if it does.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use driftline_mesh::Time;
use mio::{Poll, Waker};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing::error;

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
}

impl MainLoop {
    pub fn new(poll: &Poll, waker: Arc<Waker>) -> io::Result<Self> {
        let events = poll.registry().as_fd().try_clone_to_owned()?;
        Ok(Self { turns: 0.into(), waiting_since: ASLEEP.into(), events, waker })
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
}

impl Watchdog {
    /// Returns how long the main loop's oldest input has waited.
    pub fn look(&mut self, now: Time, main_loop: &MainLoop) -> Duration {
        let turn = main_loop.turns.load(Relaxed);
        if self.looked_at.is_none_or(|last| now.since(last) >= LOOK_GAP_MIN) {
            self.note(now, main_loop.has_work().then_some(turn));
        }
        if self.standstill >= STANDSTILL_MAX {
            error!("the main loop has not turned for {STANDSTILL_MAX:?}; aborting");
            std::process::abort();
        }
        now.since(Time(main_loop.waiting_since.load(Relaxed))).max(self.standstill)
    }

    fn note(&mut self, now: Time, busy_turn: Option<u64>) {
        let gap = now.since(self.looked_at.replace(now).unwrap_or(now));
        let was_busy_turn = std::mem::replace(&mut self.busy_turn, busy_turn);
        self.standstill = match busy_turn.is_some() && busy_turn == was_busy_turn {
            true => self.standstill + gap.min(LOOK_GAP_MAX),
            false => Duration::ZERO,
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
            watchdog.note(Time(ms * 1000), turn.map(i64::unsigned_abs));
            (watchdog.standstill >= STANDSTILL_MAX).then_some(ms)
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
}
