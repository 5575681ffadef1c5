//! A bound on how long the loop waits for helper threads that nearly always answer at once.

use std::time::{Duration, Instant};

/// The longest single wait.
const CREDIT_MAX: Duration = Duration::from_millis(500);
/// In the long run, one part in this many of the time is spent waiting.
const SHARE: u32 = 10;

/// For work that takes microseconds unless something outside the node has stalled, and whose result
/// can be done without.
pub struct Patience {
    /// When the waiting so far will have been paid for.
    paid_at: Instant,
}

impl Default for Patience {
    fn default() -> Self {
        Self { paid_at: Instant::now() }
    }
}

impl Patience {
    /// How long the next wait may be.
    pub fn left(&self) -> Duration {
        CREDIT_MAX.saturating_sub(self.paid_at.saturating_duration_since(Instant::now()) / SHARE)
    }

    pub fn spend(&mut self, waited: Duration) {
        self.paid_at = self.paid_at.max(Instant::now()) + waited.min(self.left()) * SHARE;
    }
}
