//! A stage's share of a Driftline listener.

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct Acceptor {
    listener: Descriptor,
    accepting: Option<CallId>,
    is_stopped: bool,
}

impl Acceptor {
    pub fn new(listener: Descriptor) -> Self {
        Self { listener, accepting: None, is_stopped: false }
    }

    pub fn is_accepting(&self) -> bool {
        self.accepting.is_some()
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.accepting == Some(call)
    }

    /// Does nothing if it is accepting already.
    pub fn accept(&mut self, cx: &mut Context) {
        if self.accepting.is_none() && !self.is_stopped {
            self.accepting = Some(cx.call(Request::Accept(self.listener)));
        }
    }

    /// The call may yet succeed.
    pub fn cancel(&mut self, cx: &mut Context) {
        self.accepting.into_iter().for_each(|call| cx.cancel(call));
    }

    /// Leaves all further connections to the other sharers.
    pub fn stop(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.is_stopped, true) {
            self.cancel(cx);
        }
    }

    /// Fails if the listener is of no more use.
    pub fn completed(
        &mut self,
        result: Result<Reply, CallError>,
    ) -> Result<Option<Descriptor>, String> {
        self.accepting = None;
        match result {
            Ok(Reply::Opened(socket)) => Ok(Some(socket.descriptor)),
            Ok(_) | Err(CallError::Cancelled | CallError::Overloaded | CallError::OverQuota(_)) => {
                Ok(None)
            }
            Err(error) => {
                self.is_stopped = true;
                Err(format!("its listener failed: {error}"))
            }
        }
    }
}
