//! Staying awake for the receipt of a write, in a program that does little but write and wait.

use std::time::{Duration, Instant};

use driftline_local::Spin;

/// With a longer round trip, a wake-up is too small a part of it to be worth a core.
const SPIN_MAX: Duration = Duration::from_micros(150);
/// A program that writes again this soon would only have left its core idle.
const GAP_MAX: Duration = Duration::from_micros(50);

#[derive(Default)]
pub(super) struct Pace {
    spin: Option<Spin>,
    /// When the wait for the last write ended.
    answered_at: Option<Instant>,
    has_written: bool,
    is_hurried: bool,
}

impl Pace {
    pub fn on_write(&mut self) {
        self.has_written = true;
        self.is_hurried = self.answered_at.is_some_and(|at| at.elapsed() < GAP_MAX);
    }

    /// `None` if the wait that now begins is to be slept through.
    pub fn begin_wait(&self) -> Option<Spin> {
        (self.has_written && self.is_hurried)
            .then(|| self.spin.unwrap_or_else(|| Spin::new(SPIN_MAX)))
    }

    pub fn end_wait(&mut self, spin: Option<Spin>) {
        self.spin = spin.or(self.spin);
        if std::mem::take(&mut self.has_written) {
            self.answered_at = Some(Instant::now());
        }
    }
}
