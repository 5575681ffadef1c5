//! Whether the heartbeat thread itself is short of a core.
//!
//! It runs ahead of ordinary work and needs little, so that takes a machine that is full of other
//! heartbeat threads, or one on which it may not raise its priority. The scheduler's count is used and
//! not the clock, by which a pause would look the same.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use driftline_mesh::Time;

use super::MainLoop;

/// Evidence stays fresh for nearly twice as long, so the mesh is told before it begins to probe.
const WINDOW: Duration = Duration::from_millis(800);

pub(super) struct Crowding {
    /// The scheduler's statistics for the thread, if it keeps them.
    schedstat: Option<File>,
    /// As the present window began.
    window: Option<Reading>,
}

/// How long the heartbeat thread and the main loop had waited for a core in all, at some time.
#[derive(Clone, Copy)]
struct Reading {
    at: Time,
    own: Duration,
    main_loop: Duration,
}

impl Crowding {
    /// Call it on the heartbeat thread.
    pub fn new() -> Self {
        Self { schedstat: File::open("/proc/thread-self/schedstat").ok(), window: None }
    }

    /// If a window has just ended, the share of it for which the thread waited.
    pub fn look(&mut self, now: Time, main_loop: &MainLoop) -> Option<f32> {
        if self.window.is_some_and(|began| now.since(began.at) < WINDOW) {
            return None;
        }
        let reading = self.read(now, main_loop)?;
        Some(reading.share_since(self.window.replace(reading)?))
    }

    /// Whether it is for want of a core that the thread is so `late`. Ask before `look` ends the window.
    pub fn explains(&self, now: Time, late: Duration, main_loop: &MainLoop) -> bool {
        let readings = self.window.zip(self.read(now, main_loop));
        readings.is_some_and(|(began, reading)| reading.explains(began, late))
    }

    fn read(&self, at: Time, main_loop: &MainLoop) -> Option<Reading> {
        let own = time_queued(self.schedstat.as_ref())?;
        Some(Reading { at, own, main_loop: main_loop.time_queued() })
    }
}

impl Reading {
    fn share_since(self, began: Self) -> f32 {
        self.own.saturating_sub(began.own).div_duration_f32(self.at.since(began.at))
    }

    /// The thread also stands still while the main loop waits for a core with a lock that it needs. A
    /// loop may have waited all through the rest of the window too, so only what exceeds that counts.
    fn explains(self, began: Self, late: Duration) -> bool {
        let rest = self.at.since(began.at).saturating_sub(late);
        let main_loop = self.main_loop.saturating_sub(began.main_loop + rest);
        self.own.saturating_sub(began.own) + main_loop >= late / 2
    }
}

/// How long the thread with these statistics has waited for a core in all.
pub(super) fn time_queued(schedstat: Option<&File>) -> Option<Duration> {
    let mut buffer = [0; 64];
    let length = schedstat?.read_at(&mut buffer, 0).ok()?;
    let nanos = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(Duration::from_nanos(nanos))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(ms: i64, own: u64, main_loop: u64) -> Reading {
        let [own, main_loop] = [own, main_loop].map(Duration::from_millis);
        Reading { at: Time(ms * 1_000), own, main_loop }
    }

    #[test]
    fn only_waiting_for_a_core_is_crowding_and_a_pause_is_not() {
        let waited = time_queued(Crowding::new().schedstat.as_ref());
        assert!(waited.is_some(), "the scheduler's count cannot be read");
        let looks = [(0, 9_000), (1_000, 9_400), (2_000, 10_300), (9_000, 10_400)];
        let looks = looks.map(|(ms, waited)| reading(ms, waited, 0));
        let percent =
            [1, 2, 3].map(|it| (looks[it].share_since(looks[it - 1]) * 100.0).round() as u8);
        assert_eq!(percent, [40, 90, 1]);
    }

    #[test]
    fn the_waits_of_either_thread_explain_a_standstill_unless_they_came_before_it() {
        let explains = |own, main_loop| {
            reading(1_800, own, main_loop).explains(reading(0, 0, 0), Duration::from_secs(1))
        };
        assert!(explains(1_000, 0) && explains(0, 1_700));
        assert!(!explains(0, 0) && !explains(50, 800));
    }
}
