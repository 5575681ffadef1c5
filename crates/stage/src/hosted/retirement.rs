//! How a service's worker ends when it is no longer wanted: with its last connection, or at a deadline.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// How long it may go on with the connections that it has.
const FINISHING_TIME: Duration = Duration::from_secs(30);
/// How long a server has from SIGTERM until it is killed.
const TERMINATION_TIME: Duration = Duration::from_secs(5);

/// Its times are on the wall clock, which means about the same after a move.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Retirement {
    Finishing { until: SystemTime },
    Terminating { until: SystemTime },
}

pub(super) enum Step {
    Wait,
    Terminate,
    Kill,
}

impl Retirement {
    pub fn begin() -> Self {
        Self::Finishing { until: SystemTime::now() + FINISHING_TIME }
    }

    /// For a worker whose program runs. One that runs for a single connection gets no SIGTERM, since
    /// its client would take the end of its output for a clean close.
    pub fn next_step(&mut self, is_server: bool, has_connections: bool) -> Step {
        let now = SystemTime::now();
        match *self {
            Self::Finishing { until } if now < until && has_connections => Step::Wait,
            Self::Finishing { .. } if is_server => {
                *self = Self::Terminating { until: now + TERMINATION_TIME };
                Step::Terminate
            }
            Self::Terminating { until } if now < until => Step::Wait,
            Self::Finishing { .. } | Self::Terminating { .. } => Step::Kill,
        }
    }
}
