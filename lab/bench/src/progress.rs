//! One line on a terminal that says how far a run has got.

use std::cell::Cell;
use std::io::{self, Write};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

use crate::clock::{MILLISECOND, Nanos, now};

const REFRESH: Nanos = 200 * MILLISECOND;

/// Shows nothing unless standard error is a terminal.
pub struct Progress {
    bar: ProgressBar,
    updated: Cell<Nanos>,
    announces: bool,
}

impl Progress {
    /// `announces` is for an operator who must time faults, or a trace, of their own.
    pub fn new(wanted: bool, announces: bool) -> Self {
        let bar = if wanted { ProgressBar::new_spinner() } else { ProgressBar::hidden() };
        if let Ok(style) = ProgressStyle::with_template("{spinner} [{elapsed}] {wide_msg}") {
            bar.set_style(style);
        }
        bar.enable_steady_tick(Duration::from_nanos(REFRESH));
        Self { bar, updated: Cell::new(0), announces: wanted && announces }
    }

    pub fn say(&self, message: String) {
        self.bar.set_message(message);
        self.updated.set(now());
    }

    /// A line that stays, terminal or not.
    pub fn announce(&self, line: String) {
        if self.announces {
            self.bar.suspend(|| drop(writeln!(io::stderr(), "{line}")));
        }
    }

    /// Cheap enough to call on every turn of a loop.
    pub fn update(&self, message: impl FnOnce() -> String) {
        if now() >= self.updated.get() + REFRESH {
            self.say(message());
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
