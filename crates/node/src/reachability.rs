//! Following, for a hosted program, whether a node that its streams depend on has stopped answering.

use driftline_core::{CallError, CallId, Descriptor, Interest, Reply, Request};
use serde::{Deserialize, Serialize};

use crate::program::Context;

#[derive(Default, Serialize, Deserialize)]
pub struct Reachability {
    /// A stream whose status has that report.
    unreachable: Option<Descriptor>,
    wait: Option<CallId>,
}

impl Reachability {
    pub fn is_unreachable(&self) -> bool {
        self.unreachable.is_some()
    }

    /// Keeps a call waiting for the report to begin on any of `streams`, or to end.
    pub fn watch(&mut self, cx: &mut Context, streams: impl IntoIterator<Item = Descriptor>) {
        if self.wait.is_none() {
            let interests = match self.unreachable {
                Some(stream) => vec![(stream, Interest::Reachable)],
                None => streams.into_iter().map(|it| (it, Interest::Unreachable)).collect(),
            };
            self.wait = (!interests.is_empty()).then(|| cx.call(Request::Wait(interests)));
        }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.wait == Some(call)
    }

    /// After an error, as for a stream that was closed meanwhile, the next `watch` asks afresh.
    pub fn completed(&mut self, result: &Result<Reply, CallError>) {
        let ready = if let Ok(Reply::Ready(ready)) = result { &ready[..] } else { &[] };
        let reported = ready.iter().find(|it| it.1 == Interest::Unreachable);
        *self = Self { unreachable: reported.map(|it| it.0), wait: None };
    }
}
