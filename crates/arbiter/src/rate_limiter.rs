//! Bounds the rate of what strangers and users can provoke, such as lines in a daemon's log.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

/// Allows a burst, and after that one in each `gap`.
pub struct RateLimiter {
    burst: u32,
    gap: Duration,
    /// When the whole burst will be allowed again.
    whole_at: Mutex<Option<Instant>>,
}

impl RateLimiter {
    pub const fn new(burst: u32, gap: Duration) -> Self {
        Self { burst, gap, whole_at: Mutex::new(None) }
    }

    pub fn allows_one(&self) -> bool {
        let (now, mut whole_at) =
            (Instant::now(), self.whole_at.lock().unwrap_or_else(PoisonError::into_inner));
        let next = whole_at.map_or(now, |at| at.max(now)) + self.gap;
        let allows = next <= now + self.gap * self.burst;
        if allows {
            *whole_at = Some(next);
        }
        allows
    }
}

/// As `tracing::warn!`, within a rate limit for each place that it is used. The rest are for debugging.
#[macro_export]
macro_rules! complain {
    ($($line:tt)*) => {{
        static LIMITER: $crate::RateLimiter = $crate::RateLimiter::new(20, std::time::Duration::from_secs(1));
        if LIMITER.allows_one() { tracing::warn!($($line)*) } else { tracing::debug!($($line)*) }
    }};
}
