//! A writer that has nothing unread, and whose write is not taken.
//!
//! Only its reader's node can tell whether that is a deadlock: see `process::deadlocks`. So the writer asks its
//! inbox at each sweep, and a write is refused whole once enough answers in a row say so.

use crate::time::Time;
use crate::timing::{FAST_TICK, SWEEP, TICK};

/// Answers are counted, and not seconds, so that a pause of a node is not taken for that of its readers.
const ANSWERS_TO_REFUSE: u8 = 3;

#[derive(Debug)]
pub(super) struct ShutOut {
    pub bytes: u64,
    /// When the writer's own node last refused the write.
    pub refused: Time,
    /// When that or the inbox did.
    pub noted: Time,
    asked: Time,
    knocked: Time,
    /// See `ToReference::AwaitedWhole`. It holds for the next try.
    pub is_awaited_whole: bool,
    is_asking: bool,
    answers: Option<(u8, u64)>,
}

impl Default for ShutOut {
    fn default() -> Self {
        let never = Time::LONG_AGO;
        Self {
            bytes: 0,
            refused: never,
            noted: never,
            asked: never,
            knocked: never,
            is_awaited_whole: false,
            is_asking: false,
            answers: None,
        }
    }
}

impl ShutOut {
    /// Returns whether it is time to. A suspicion brings a sweep forward.
    pub fn ask(&mut self, now: Time) -> bool {
        let is_time = now.since(self.asked) >= SWEEP - TICK;
        if is_time {
            self.answers.take_if(|_| self.is_asking);
            (self.is_asking, self.asked) = (true, now);
        }
        is_time
    }

    /// Returns whether to ask about a write that has just been refused here.
    pub fn knock(&mut self, now: Time) -> bool {
        let is_time = self.refused == now && now.since(self.knocked) >= FAST_TICK;
        if is_time {
            self.knocked = now;
        }
        is_time
    }

    pub fn on_answer(&mut self, bound: u64) {
        if std::mem::take(&mut self.is_asking) {
            self.answers = Some((self.answers.map_or(1, |it| it.0.saturating_add(1)), bound));
        }
    }

    pub fn is_due(&self) -> bool {
        self.answers.is_some_and(|it| it.0 >= ANSWERS_TO_REFUSE)
    }

    /// The bound for which a write is to be refused now. The next write waits anew.
    pub fn take_due(&mut self) -> Option<u64> {
        self.is_due().then(|| self.answers.take()).flatten().map(|it| it.1)
    }
}
