//! A worker's standard error, on its way to the leader's log.
//!
//! It is a pipe to the worker itself, so that no other node's death can break it. If the service has a
//! caller, each byte stays here until that has shown it, and the program waits when too many do.
//! What the worker has at its end, its node keeps for the caller.
//! Without a caller the program never waits, and the oldest bytes make room.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use driftline_node::users::Testament;
use serde::{Deserialize, Serialize};

const PIPE: Descriptor = Descriptor(3);
pub(super) const CHUNK_BYTES: usize = 32 << 10;
const BYTES_KEPT: usize = 256 << 10;
/// More than is kept and a pipe holds.
const BYTES_LEFT_MAX: usize = 8 << 20;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Output {
    has_caller: bool,
    reading: Option<CallId>,
    /// The pipe was left unread for a while, and has not been found empty since.
    is_behind: bool,
    kept: VecDeque<u8>,
    /// The offset of the first of those, and how many of them the present leader has been sent.
    start: u64,
    sent: usize,
    /// The program has been killed, and the pipe is being read to its end, whatever is kept.
    is_emptying: bool,
    #[serde(skip)]
    testament: Option<Testament>,
}

impl Output {
    pub fn new(has_caller: bool) -> Self {
        let mut output = Self::default();
        output.has_caller = has_caller;
        output
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.reading == Some(call)
    }

    pub fn is_sent(&self) -> bool {
        self.sent >= self.kept.len() && !self.is_behind
    }

    /// A leader keeps what it was sent only for as long as it leads.
    pub fn awaits_caller(&self) -> bool {
        self.has_caller && (self.is_behind || !self.kept.is_empty())
    }

    /// Says whether all that the pipe had is now kept. Until then it must be called after each completion.
    pub fn empty_pipe(&mut self, cx: &mut Context) -> bool {
        if !std::mem::replace(&mut self.is_emptying, true) {
            self.is_behind = self.has_caller;
            self.reading.into_iter().for_each(|call| cx.cancel(call));
        }
        if self.is_behind {
            self.pump(cx);
        }
        !self.is_behind
    }

    /// What it has goes along.
    pub fn on_departed(&mut self) {
        self.testament = None;
    }

    pub fn enrol(&mut self, cx: &Context, service: u64) {
        if self.has_caller && self.testament.is_none() {
            let (service, bytes_max) = ((cx.user(), service), cx.memory_quota());
            self.testament = Some(cx.tenants.unshown.enrol(service, cx.process(), bytes_max));
        }
    }

    pub fn pump(&mut self, cx: &mut Context) {
        if self.kept.len() > BYTES_KEPT && !self.is_emptying {
            self.is_behind = true;
        } else if self.reading.is_none() {
            let read = Request::Read { from: PIPE, max: CHUNK_BYTES as u32 };
            self.reading = Some(cx.call_within(read, self.is_behind.then_some(Duration::ZERO)));
        }
    }

    /// Says whether the next read may follow at once.
    pub fn completed(&mut self, result: Result<Reply, CallError>) -> bool {
        self.reading = None;
        let Ok(Reply::Data { chunks, .. }) = result else {
            self.is_behind = self.is_emptying && result == Err(CallError::Cancelled);
            return result == Err(CallError::WouldBlock);
        };
        let bytes = chunks.concat();
        self.is_behind |= bytes.len() == CHUNK_BYTES;
        self.kept.extend(bytes);
        // A client that has made the worker up can have kept a writing end.
        self.is_behind &= self.kept.len() < BYTES_LEFT_MAX;
        if !self.has_caller {
            self.forget(self.kept.len().saturating_sub(BYTES_KEPT));
        }
        true
    }

    /// The next bytes for the leader, with their offset.
    pub fn next_chunk(&mut self) -> Option<(u64, Bytes)> {
        let chunk = Bytes::from_iter(self.kept.iter().skip(self.sent).take(CHUNK_BYTES).copied());
        let offset = self.start.saturating_add(self.sent as u64);
        self.sent += chunk.len();
        if !self.has_caller {
            self.forget(self.sent);
        }
        (!chunk.is_empty()).then_some((offset, chunk))
    }

    pub fn on_shown(&mut self, end: u64) {
        self.forget(end.saturating_sub(self.start) as usize);
    }

    pub fn on_new_leader(&mut self) {
        self.sent = 0;
    }

    fn forget(&mut self, count: usize) {
        let count = self.kept.drain(..count.min(self.kept.len())).len();
        (self.start, self.sent) =
            (self.start.saturating_add(count as u64), self.sent.saturating_sub(count));
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        if let Some(testament) = self.testament.take().filter(|_| !self.kept.is_empty()) {
            testament.leave(self.start, Bytes::copy_from_slice(self.kept.make_contiguous()));
        }
    }
}
