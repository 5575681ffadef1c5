//! A worker's hold on its listener: joining it by name, accepting, and letting go.

use driftline_core::{CallError, CallId, Descriptor, Framing, Reply, Request};
use driftline_history::Nanos;
use serde::{Deserialize, Serialize};

use super::lane::RETRY;
use super::pace::Leave;
use super::purpose::{Caller, Purpose};

/// Arrivals queue without bound, so the backlog must not be what refuses them.
const BACKLOG: u32 = 65_535;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acceptor {
    name: String,
    phase: Phase,
    call: Option<CallId>,
    not_before: Nanos,
    stopping: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Phase {
    Joining,
    /// Nobody has the name: this worker is the first, or the others are all gone.
    Founding,
    Accepting(Descriptor),
    Over,
}

pub enum Outcome {
    Joined,
    Accepted(Descriptor),
    CannotJoin(CallError),
    Nothing,
}

impl Acceptor {
    pub fn new(name: String) -> Self {
        Self { name, phase: Phase::Joining, call: None, not_before: 0, stopping: false }
    }

    /// Makes the next call. Returns when to try again, if only time is lacking.
    pub fn advance(&mut self, caller: &mut Caller, now: Nanos, leave: Leave) -> Option<Nanos> {
        if self.call.is_some() {
            return None;
        }
        let name = || self.name.clone();
        let (request, timeout) = match (self.phase, leave) {
            (Phase::Over, _) => return None,
            (phase, _) if self.stopping => {
                if let Phase::Accepting(listener) = phase {
                    caller.call(Purpose::Tidy, Request::Close(listener));
                }
                self.phase = Phase::Over;
                return None;
            }
            _ if now < self.not_before => return Some(self.not_before),
            (Phase::Joining, _) => (Request::JoinListener { name: name() }, None),
            (Phase::Founding, _) => {
                (Request::Listen { name: name(), framing: Framing::Bytes, backlog: BACKLOG }, None)
            }
            (Phase::Accepting(_), Leave::NotBefore(at)) => return Some(at),
            (Phase::Accepting(listener), Leave::Now(timeout)) => {
                (Request::Accept(listener), timeout)
            }
        };
        self.call = Some(caller.call_within(Purpose::Listen, request, timeout));
        None
    }

    pub fn completed(&mut self, result: Result<Reply, CallError>, now: Nanos) -> Outcome {
        self.call = None;
        match (self.phase, result) {
            (Phase::Accepting(_), Ok(Reply::Opened(socket))) => {
                return Outcome::Accepted(socket.descriptor);
            }
            (_, Ok(Reply::Opened(listener))) => {
                self.phase = Phase::Accepting(listener.descriptor);
                return Outcome::Joined;
            }
            (_, Err(CallError::NoSuchName(_))) => self.phase = Phase::Founding,
            (_, Err(CallError::NameInUse(_))) => {
                (self.phase, self.not_before) = (Phase::Joining, now + RETRY);
            }
            (_, Err(CallError::Overloaded | CallError::ArbiterUnavailable)) => {
                self.not_before = now + RETRY;
            }
            (_, Err(CallError::TimedOut | CallError::WouldBlock | CallError::Cancelled)) => {}
            (Phase::Joining | Phase::Founding, Err(error)) => {
                self.stopping = true;
                return Outcome::CannotJoin(error);
            }
            (_, Ok(_) | Err(_)) => self.stopping = true,
        }
        Outcome::Nothing
    }

    /// An accept is cancelled and awaited before the close, because it may yet be granted.
    pub fn stop(&mut self, caller: &mut Caller) {
        self.stopping = true;
        if let (Phase::Accepting(_), Some(call)) = (self.phase, self.call) {
            caller.cancel(call);
        }
    }

    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Over)
    }
}
