//! A deadline that moves with its stage. It travels as the time that is left, since two machines' clocks may differ.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// No deadline here is further off, whatever another node says.
const LEFT_MAX: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(from = "Duration", into = "Duration")]
pub(super) struct Deadline(Instant);

impl Deadline {
    pub fn has_passed(self) -> bool {
        self.0 <= Instant::now()
    }
}

impl From<Duration> for Deadline {
    fn from(left: Duration) -> Self {
        Self(Instant::now() + left.min(LEFT_MAX))
    }
}

impl From<Deadline> for Duration {
    fn from(deadline: Deadline) -> Self {
        deadline.0.saturating_duration_since(Instant::now())
    }
}
