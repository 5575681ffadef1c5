//! Which connection each call in progress is for.

use std::collections::BTreeMap;

use driftline_core::{CallId, Request};
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

/// A stage's own number for a connection. They rise, and are never used again.
pub(super) type ConnectionId = u64;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Calls(BTreeMap<CallId, ConnectionId>);

/// Makes the calls of one connection.
pub(super) struct Caller<'a, 'b> {
    cx: &'a mut Context<'b>,
    calls: &'a mut Calls,
    connection: ConnectionId,
}

impl Calls {
    pub fn caller<'a, 'b>(
        &'a mut self,
        cx: &'a mut Context<'b>,
        connection: ConnectionId,
    ) -> Caller<'a, 'b> {
        Caller { cx, calls: self, connection }
    }

    pub fn has(&self, call: CallId) -> bool {
        self.0.contains_key(&call)
    }

    pub fn completed(&mut self, call: CallId) -> Option<ConnectionId> {
        self.0.remove(&call)
    }
}

impl Caller<'_, '_> {
    pub fn call(&mut self, request: Request) -> CallId {
        let call = self.cx.call(request);
        self.calls.0.insert(call, self.connection);
        call
    }

    /// `None` if the stage's user may not use that name.
    pub fn connect(&mut self, name: &str) -> Option<CallId> {
        let name = self.cx.resolve(name).ok()?;
        Some(self.call(Request::Connect { name }))
    }

    pub fn cancel(&mut self, call: CallId) {
        self.cx.cancel(call);
    }
}
