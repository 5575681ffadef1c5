//! The bound on the time that one turn of the main loop spends on frames.
//!
//! One read can bring thousands of frames, and a user decides what each costs the core. Those that are left at
//! the bound wait for the next turn, so that ticks, writes and clients come between. Nothing more is read meanwhile.

use std::time::{Duration, Instant};

/// Far more than a turn takes on a busy node, and far less than any deadline.
const FRAMES_TIME_MAX: Duration = Duration::from_millis(100);
/// The clock is read for one in so many, as most turns have only a few.
const FRAMES_PER_LOOK: u32 = 4;

#[derive(Default)]
pub(super) struct Turn {
    frames: u32,
    began: Option<Instant>,
    is_spent: bool,
}

impl Turn {
    /// Whether another frame may be given to the core. The first few always may.
    pub fn admit(&mut self, clock: impl FnOnce() -> Instant) -> bool {
        self.frames += 1;
        if !self.is_spent && self.frames.is_multiple_of(FRAMES_PER_LOOK) {
            let now = clock();
            self.is_spent = now - *self.began.get_or_insert(now) >= FRAMES_TIME_MAX;
        }
        !self.is_spent
    }

    /// When it began to give frames, if it has had to leave some.
    pub fn spent_since(&self) -> Option<Instant> {
        self.began.filter(|_| self.is_spent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frames_in_a_turn(each: Duration) -> u32 {
        let (mut turn, start) = (Turn::default(), Instant::now());
        (0..).find(|&given| !turn.admit(|| start + each * given)).unwrap()
    }

    #[test]
    fn a_turn_ends_in_time_and_gives_some_frames_whatever_they_cost() {
        assert!((1_000..1_010).contains(&frames_in_a_turn(Duration::from_micros(100))));
        assert!((1..10).contains(&frames_in_a_turn(Duration::from_secs(1))));
    }
}
