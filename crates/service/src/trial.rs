//! The leader's trial of a new edition: one worker runs it beside the others, and must start.
//!
//! A server must listen, and live on. Any other worker only rehearses its program, and ends with the outcome.
//!
//! Nothing of a trial lasts but its verdict, which goes to the register. So the next leader simply holds it again,
//! with the same worker if that lives.

use std::time::{Duration, Instant};

use super::worker_pool::SHORT_LIFE;
use super::{Rejection, Step};

/// How long a worker may take to get ready, before its service or its edition is given up.
pub const START_PATIENCE: Duration = Duration::from_secs(60);
const OUTPUT_BYTES_KEPT: usize = 4 << 10;

pub(super) struct Trial {
    pub edition: u64,
    state: State,
    output: Vec<u8>,
}

enum State {
    Vacant,
    Starting(Instant),
    Ready(Instant),
    Passed,
    Failed(String),
}

/// What the worker on trial shows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sign {
    Starting,
    /// It listens no more. Some servers close their port for each connection.
    Deaf,
    Serving,
}

impl Trial {
    pub fn new(edition: u64) -> Self {
        Self { edition, state: State::Vacant, output: Vec::new() }
    }

    pub fn needs_a_worker(&self) -> bool {
        matches!(self.state, State::Vacant)
    }

    /// `worker` is of the one that runs this edition, if there is one.
    pub fn look(&mut self, worker: Option<Sign>) {
        self.state = match (&self.state, worker) {
            (State::Passed | State::Failed(_), _) => return,
            (_, None) => State::Vacant,
            // A server may listen before it has loaded its application, as gunicorn does.
            (State::Ready(since), Some(Sign::Serving)) if since.elapsed() < SHORT_LIFE => return,
            (State::Ready(_), Some(Sign::Serving)) => State::Passed,
            (_, Some(Sign::Serving)) => State::Ready(Instant::now()),
            (State::Starting(since), _) | (State::Ready(since), Some(Sign::Deaf))
                if since.elapsed() < START_PATIENCE =>
            {
                return;
            }
            (State::Starting(_), _) | (State::Ready(_), Some(Sign::Deaf)) => {
                State::Failed(format!(
                    "its worker took no connections within {} s; does the program listen on that port, and accept?",
                    START_PATIENCE.as_secs()
                ))
            }
            (_, Some(_)) => State::Starting(Instant::now()),
        };
    }

    pub fn on_output(&mut self, bytes: &[u8]) {
        self.output.extend(bytes);
        self.output.drain(..self.output.len().saturating_sub(OUTPUT_BYTES_KEPT));
    }

    /// The first word counts.
    pub fn decide(&mut self, outcome: Result<(), String>) {
        if !matches!(self.state, State::Passed | State::Failed(_)) {
            self.state = outcome.map_or_else(State::Failed, |()| State::Passed);
        }
    }

    pub fn verdict(&self) -> Option<Step> {
        match self.state {
            State::Passed => Some(Step::Adopt(self.edition)),
            State::Failed(_) => Some(Step::Withdraw(self.edition)),
            _ => None,
        }
    }

    pub fn rejection(&self) -> Option<Rejection> {
        let State::Failed(why) = &self.state else { return None };
        Some(Rejection { edition: self.edition, why: why.clone(), output: self.output.clone() })
    }
}
