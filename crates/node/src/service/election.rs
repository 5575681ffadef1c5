//! Finding a service's leader, or becoming it: the leader is whoever listens under one name.

use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Descriptor, Framing, Reply, Request};

use crate::program::Context;

const RETRY: Duration = Duration::from_millis(200);
/// A leader starts each worker on its own node, so controllers that have room for one bid this much earlier.
const HEAD_START: Duration = Duration::from_secs(1);
/// The connections that may wait at each node for a worker, and the workers for a leader.
pub(super) const BACKLOG: u32 = 4096;

/// Tries in turn to take the name and to connect to it, until one succeeds.
pub(super) struct Election {
    is_bidding: bool,
    call: Option<CallId>,
    at: Instant,
    began: Instant,
}

pub(super) enum Outcome {
    Won { listener: Descriptor },
    Lost { socket: Descriptor },
}

impl Election {
    pub fn new() -> Self {
        Self { is_bidding: true, call: None, at: Instant::now(), began: Instant::now() }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    pub fn pump(&mut self, cx: &mut Context, name: &str, has_room: bool) {
        if self.call.is_none() && self.at <= Instant::now() {
            self.is_bidding &= has_room || self.began.elapsed() > HEAD_START;
            self.call = Some(cx.call(match (self.is_bidding, name.to_owned()) {
                (true, name) => {
                    Request::Listen { name, framing: Framing::Messages, backlog: BACKLOG }
                }
                (false, name) => Request::Connect { name },
            }));
        }
    }

    pub fn completed(&mut self, result: Result<Reply, CallError>) -> Option<Outcome> {
        match (result, self.is_bidding) {
            (Ok(Reply::Opened(it)), true) => Some(Outcome::Won { listener: it.descriptor }),
            (Ok(Reply::Opened(it)), false) => Some(Outcome::Lost { socket: it.descriptor }),
            (_, was_bidding) => {
                let pause = if was_bidding { Duration::ZERO } else { RETRY };
                *self = Self {
                    is_bidding: !was_bidding,
                    call: None,
                    at: Instant::now() + pause,
                    ..*self
                };
                None
            }
        }
    }
}
