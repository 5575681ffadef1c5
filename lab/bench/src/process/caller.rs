//! The one way in which the lab's programs make calls and take results, so that all are recorded.

use std::time::Duration;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, NodeId, Reply, Request};
use driftline_history::{Piece, What};
use driftline_node::program::{Context, Launch};
use driftline_transcript::{self as transcript, Written};
use serde::{Deserialize, Serialize};

use super::scribe::Scribe;
use super::{News, encode};

/// What each call in progress is for. It moves with the process, as the calls do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Calls<P>(Vec<(CallId, P)>);

/// The context carries out a call only after the callback, so recording it here comes first.
pub struct Caller<'a, 'b, P> {
    pub cx: &'a mut Context<'b>,
    pub scribe: &'a Scribe,
    pub calls: &'a mut Calls<P>,
}

impl<P> Default for Calls<P> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<P> Caller<'_, '_, P> {
    pub fn call(&mut self, purpose: P, request: Request) -> CallId {
        self.make(purpose, request, None, None)
    }

    pub fn call_within(
        &mut self,
        purpose: P,
        request: Request,
        timeout: Option<Duration>,
    ) -> CallId {
        self.make(purpose, request, timeout, None)
    }

    pub fn write(&mut self, purpose: P, to: Descriptor, data: Bytes, written: Written) {
        let request = Request::Write { to, data, pass: Vec::new(), chained: false };
        self.make(purpose, request, None, Some(written));
    }

    pub fn spawn(&mut self, purpose: P, give: Vec<Descriptor>, launch: Launch, on: NodeId) {
        let request = transcript::request(&Request::Spawn { give: give.clone() }, None);
        let elsewhere = (on != self.cx.node().id).then_some(on);
        let call = self.cx.spawn(give, launch, elsewhere);
        self.made(call, purpose, request, None);
    }

    pub fn cancel(&mut self, call: CallId) {
        self.record(|process| What::Cancel { process, call: call.0 });
        self.cx.cancel(call);
    }

    /// Takes what the call was for.
    pub fn purpose(&mut self, call: CallId) -> Option<P> {
        // Calls are numbered in the order in which they are made.
        let index = self.calls.0.binary_search_by_key(&call, |(call, _)| *call).ok()?;
        Some(self.calls.0.remove(index).1)
    }

    /// `pieces` name the bytes that the call returned, if any.
    pub fn returned(&self, call: CallId, result: &Result<Reply, CallError>, pieces: Vec<Piece>) {
        let result = transcript::result(result, |_| pieces);
        self.record(|process| What::Return { process, call: call.0, result });
    }

    pub fn label(&self, label: u32) {
        self.record(|process| What::Label { process, label });
    }

    pub fn tell(&mut self, news: &News) {
        self.cx.emit(encode(news));
    }

    fn make(
        &mut self,
        purpose: P,
        request: Request,
        timeout: Option<Duration>,
        written: Option<Written>,
    ) -> CallId {
        let transcribed = transcript::request(&request, written);
        let call = self.cx.call_within(request, timeout);
        self.made(call, purpose, transcribed, timeout);
        call
    }

    fn made(
        &mut self,
        call: CallId,
        purpose: P,
        request: driftline_history::Request,
        timeout: Option<Duration>,
    ) {
        let timeout = timeout.map(|timeout| timeout.as_nanos() as u64);
        self.record(|process| What::Call { process, call: call.0, request, timeout });
        self.calls.0.push((call, purpose));
    }

    fn record(&self, what: impl FnOnce(driftline_history::ProcessId) -> What) {
        self.scribe.record(|| what(transcript::process(self.cx.process())));
    }
}
