//! Finding out that this command's node can save nothing, as when it reaches no other.
//!
//! A stage elsewhere is then reported lost. But one on the same node only waits in its next write, and
//! not even a signal ends it, since that write can neither be saved nor taken back.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use driftline_client::Node;

use super::sockets::LOOK_EVERY;
use crate::output;

/// No single fault holds a write up for longer.
const SAVED_WITHIN: Duration = Duration::from_secs(5);

/// Test writes, one at a time, to a pipe of the command's own.
pub struct Probe {
    began: Instant,
    write: Option<JoinHandle<()>>,
    has_warned: bool,
    /// An ending signal, and when it came, until a later test has shown that the stages can heed it.
    signal: Option<(i32, Instant)>,
}

impl Probe {
    pub fn new() -> Self {
        Self { began: Instant::now(), write: None, has_warned: false, signal: None }
    }

    pub fn on_ending_signal(&mut self, signal: i32) {
        self.signal = Some((signal, Instant::now()));
    }

    /// Until `look` is due.
    pub fn time_left(&self) -> Duration {
        let until_overdue = SAVED_WITHIN.checked_sub(self.began.elapsed());
        until_overdue.map_or(LOOK_EVERY, |left| left.min(LOOK_EVERY))
    }

    /// Returns a signal that the command must heed by itself, since its stages cannot.
    pub fn look(&mut self, node: &Node, has_stage_beside: bool) -> Option<i32> {
        if self.write.take_if(|it| it.is_finished()).is_some() {
            self.signal.take_if(|(_, came)| *came <= self.began);
            self.has_warned = false;
        }
        let is_due =
            self.signal.is_some() || has_stage_beside && self.began.elapsed() >= SAVED_WITHIN;
        if self.write.is_none() && is_due {
            let node = node.clone();
            let write = move || drop(node.pipe().and_then(|(_reader, writer)| writer.send(&[0])));
            (self.began, self.write) = (Instant::now(), Some(thread::spawn(write)));
        }
        if self.write.is_none() || self.began.elapsed() < SAVED_WITHIN {
            return None;
        }
        if !std::mem::replace(&mut self.has_warned, true) {
            output::warning(format_args!(
                "node {} saves no write, so the stages wait; it may be paused, or reach no other node",
                node.name()
            ));
        }
        self.signal.map(|(signal, _)| signal)
    }
}
