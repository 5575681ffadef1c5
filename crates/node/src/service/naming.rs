//! Getting at a name that any of a service's controllers may be the first to make.

use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Framing, Opened, Reply, Request};

use crate::program::Context;

/// Between two tries of a name.
const RETRY: Duration = Duration::from_millis(200);
/// The connections that may wait at each node for a worker, and the workers for a leader.
pub(super) const BACKLOG: u32 = 4096;

/// Tries in turn to make a name and to use it, until one succeeds.
pub(super) struct Attempt {
    pub makes: bool,
    call: Option<CallId>,
    at: Instant,
}

/// A listener that all the controllers share.
pub(super) struct SharedListener {
    name: String,
    opened: Option<Opened>,
    attempt: Option<Attempt>,
}

impl Attempt {
    pub fn new(makes: bool) -> Self {
        Self { makes, call: None, at: Instant::now() }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    pub fn pump(&mut self, cx: &mut Context, request: impl FnOnce(bool) -> Request) {
        if self.call.is_none() && self.at <= Instant::now() {
            self.call = Some(cx.call(request(self.makes)));
        }
    }

    pub fn completed(&mut self, result: Result<Reply, CallError>) -> Option<Opened> {
        if let Ok(Reply::Opened(opened)) = result {
            return Some(opened);
        }
        let pause = if self.makes { Duration::ZERO } else { RETRY };
        *self = Self { makes: !self.makes, call: None, at: Instant::now() + pause };
        None
    }
}

impl SharedListener {
    pub fn new(name: String, is_new: bool) -> Self {
        Self { name, opened: None, attempt: Some(Attempt::new(is_new)) }
    }

    pub fn has_been_opened(&self) -> bool {
        self.opened.is_some()
    }

    /// None while it is being opened, for the first time or afresh.
    pub fn current(&self) -> Option<Opened> {
        self.opened.filter(|_| self.attempt.is_none())
    }

    /// A node that was out of the roster may hold a listener whose name another has taken since.
    pub fn open_afresh(&mut self) {
        self.attempt.get_or_insert(Attempt::new(false));
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.awaits(call))
    }

    pub fn pump(&mut self, cx: &mut Context) {
        let Some(attempt) = &mut self.attempt else { return };
        attempt.pump(cx, |makes| match (makes, self.name.clone()) {
            (true, name) => Request::Listen { name, framing: Framing::Bytes, backlog: BACKLOG },
            (false, name) => Request::JoinListener { name },
        });
    }

    pub fn completed(&mut self, cx: &mut Context, result: Result<Reply, CallError>) {
        let Some(opened) = self.attempt.as_mut().and_then(|it| it.completed(result)) else {
            return;
        };
        self.attempt = None;
        if let Some(old) = self.opened.replace(opened) {
            cx.call(Request::Close(old.descriptor));
        }
    }
}
