//! When a leader gives up on the caller of a tied service.
//!
//! A node of the caller's machine removes the service when the caller goes. This is for when those nodes went with it.
//! One that is drained has no controller that could speak for the caller, so the leader asks through the register.

use std::time::{Duration, Instant};

/// A tied service is removed if its caller does not turn up at a home that runs for this long...
const CALLER_PATIENCE: Duration = Duration::from_secs(15);
/// ...or if no node has had it for this long.
const HOME_PATIENCE: Duration = Duration::from_secs(600);
const SEARCH_GAP: Duration = Duration::from_secs(5);

pub(super) struct Abandonment {
    /// Since when no caller has been known.
    since: Instant,
    /// Whether a home has run a controller in all that time.
    pub has_home: bool,
    search_at: Instant,
    /// What `Fact::found_in` was as it began.
    pub found_in: u32,
}

impl Abandonment {
    pub fn new(has_home: bool, found_in: u32) -> Self {
        Self { since: Instant::now(), has_home, found_in, search_at: Instant::now() + SEARCH_GAP }
    }

    pub fn age(&self) -> Duration {
        self.since.elapsed()
    }

    pub fn is_final(&self) -> bool {
        self.age() > if self.has_home { CALLER_PATIENCE } else { HOME_PATIENCE }
    }

    /// Says whether one is due.
    pub fn begin_search(&mut self) -> bool {
        let is_due = self.search_at <= Instant::now();
        if is_due {
            self.search_at = Instant::now() + SEARCH_GAP;
        }
        is_due
    }
}
