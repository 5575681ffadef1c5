//! Whether the heartbeat thread itself is short of a core.
//!
//! It runs ahead of ordinary work and needs little, so that takes a machine that is full of other
//! heartbeat threads, or one on which it may not raise its priority. The scheduler's count is used and
//! not the clock, by which a pause would look the same.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use driftline_mesh::Time;

/// Evidence stays fresh for nearly twice as long, so the mesh is told before it begins to probe.
const WINDOW: Duration = Duration::from_millis(800);

pub(super) struct Crowding {
    /// The scheduler's statistics for the thread, if it keeps them.
    schedstat: Option<File>,
    /// When the present window began, and how long the thread had waited in all by then.
    window: Option<(Time, Duration)>,
}

impl Crowding {
    /// Call it on the heartbeat thread.
    pub fn new() -> Self {
        Self { schedstat: File::open("/proc/thread-self/schedstat").ok(), window: None }
    }

    /// If a window has just ended, the share of it for which the thread waited.
    pub fn look(&mut self, now: Time) -> Option<f32> {
        let is_over = self.window.is_none_or(|(began, _)| now.since(began) >= WINDOW);
        if is_over { self.note(now, self.waited()?) } else { None }
    }

    fn waited(&self) -> Option<Duration> {
        let mut buffer = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let nanos = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(Duration::from_nanos(nanos))
    }

    fn note(&mut self, now: Time, waited: Duration) -> Option<f32> {
        let (began, before) = self.window.replace((now, waited))?;
        Some(waited.saturating_sub(before).div_duration_f32(now.since(began)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_waiting_for_a_core_is_crowding_and_a_pause_is_not() {
        let mut crowding = Crowding::new();
        assert!(crowding.waited().is_some(), "the scheduler's count cannot be read");
        let looks = [(0, 9_000), (1_000, 9_400), (2_000, 10_300), (9_000, 10_400)];
        let found = looks
            .map(|(ms, waited)| crowding.note(Time(ms * 1_000), Duration::from_millis(waited)));
        let percent = found.map(|share| share.map(|it| (it * 100.0).round() as u8));
        assert_eq!(percent, [None, Some(40), Some(90), Some(1)]);
    }
}
