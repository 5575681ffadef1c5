//! How a service's worker ends when it is no longer wanted: with its last connection, or at a deadline.

use std::time::Duration;

use driftline_core::{Descriptor, Request};
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

use super::deadline::Deadline;

/// How long a server has from SIGTERM until it is killed.
const TERMINATION_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Retirement {
    phase: Phase,
    has_left: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Phase {
    Finishing { until: Option<Deadline> },
    Terminating { until: Deadline },
}

pub(super) enum Step {
    Wait,
    Terminate,
    Kill,
}

impl Default for Retirement {
    fn default() -> Self {
        Self { phase: Phase::Finishing { until: None }, has_left: false }
    }
}

impl Retirement {
    /// It may go on with the connections that it has for no longer than this.
    pub fn shorten(&mut self, limit: Option<Duration>) {
        if let Phase::Finishing { until } = &mut self.phase {
            *until = until.map(Duration::from).into_iter().chain(limit).min().map(Deadline::from);
        }
    }

    /// No connection is to wait for a worker that will accept none.
    pub fn leave(&mut self, cx: &mut Context, listener: Descriptor) {
        if !std::mem::replace(&mut self.has_left, true) {
            cx.call(Request::Close(listener));
        }
    }

    /// For a worker whose program runs. One that runs for a single connection gets no SIGTERM, since
    /// its client would take the end of its output for a clean close.
    pub fn next_step(&mut self, is_server: bool, has_connections: bool) -> Step {
        match self.phase {
            Phase::Finishing { until }
                if has_connections && !until.is_some_and(Deadline::has_passed) =>
            {
                Step::Wait
            }
            Phase::Finishing { .. } if is_server => {
                self.phase = Phase::Terminating { until: TERMINATION_TIME.into() };
                Step::Terminate
            }
            Phase::Terminating { until } if !until.has_passed() => Step::Wait,
            Phase::Finishing { .. } | Phase::Terminating { .. } => Step::Kill,
        }
    }
}

#[cfg(test)]
mod tests {
    use driftline_service::FINISHING_TIME;

    use super::*;

    #[test]
    fn a_workers_state_has_the_time_that_is_left_and_no_reading_of_a_clock() {
        let mut retirement = Retirement::default();
        retirement.shorten(Some(FINISHING_TIME));
        let state = driftline_codec::encode(&retirement).unwrap();
        let (_variant, _some, left): (u8, u8, Duration) = driftline_codec::decode(&state).unwrap();
        assert!(Duration::ZERO < left && left <= FINISHING_TIME, "{left:?}");
        let mut moved: Retirement = driftline_codec::decode(&state).unwrap();
        assert!(matches!(moved.next_step(true, true), Step::Wait));
    }
}
