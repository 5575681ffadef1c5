//! How much of one kind of work the loop does before it turns to the next.
//!
//! A slice measures work and not waiting. A node that is short of CPU loses its core in the middle
//! of nearly every slice. If that ended the slice, each turn would do only a few steps of each kind,
//! and a handshake that waited behind a hundred others would wait for minutes.

use std::time::{Duration, Instant};

/// A step that seems to take longer has probably been waiting for a core.
const STEP_MAX: Duration = Duration::from_micros(500);

pub(super) struct Slice {
    left: Duration,
    is_begun: bool,
    last_step: Option<Instant>,
}

impl Slice {
    pub fn new(length: Duration) -> Self {
        Self { left: length, is_begun: false, last_step: None }
    }

    pub fn is_spent_after_step(&mut self, clock: impl FnOnce() -> Instant) -> bool {
        // Most turns have one step or none of each kind, and need not look at the clock.
        if !std::mem::replace(&mut self.is_begun, true) {
            return false;
        }
        let now = clock();
        if let Some(last) = self.last_step.replace(now) {
            self.left = self.left.saturating_sub((now - last).min(STEP_MAX));
        }
        self.left.is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many steps of 10 µs fit in 10 ms, if the core is lost for `wait` in every hundredth.
    fn steps(wait: Duration) -> usize {
        let (mut slice, mut now) = (Slice::new(Duration::from_millis(10)), Instant::now());
        let is_last = |step: &usize| {
            now += if step % 100 == 99 { wait } else { Duration::from_micros(10) };
            slice.is_spent_after_step(|| now)
        };
        (0..).find(is_last).unwrap()
    }

    #[test]
    fn waiting_for_a_core_takes_little_of_a_slice() {
        assert!((1_000..1_010).contains(&steps(Duration::from_micros(10))));
        assert!(steps(Duration::from_secs(1)) > 600);
    }
}
