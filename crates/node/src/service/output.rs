//! A worker's standard error, on its way to the leader's log.
//!
//! It is a pipe to the worker itself, so that no other node's death can break it. If the service has a
//! caller, each byte stays here until that has shown it, and the program waits when too many do.
//! Otherwise the program never waits, and the oldest bytes make room.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use serde::{Deserialize, Serialize};

use crate::program::Context;

const PIPE: Descriptor = Descriptor(3);
pub(super) const CHUNK_BYTES: usize = 32 << 10;
const BYTES_KEPT: usize = 256 << 10;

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
}

impl Output {
    pub fn new(has_caller: bool) -> Self {
        Self { has_caller, ..Self::default() }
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

    pub fn pump(&mut self, cx: &mut Context) {
        if self.kept.len() > BYTES_KEPT {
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
            self.is_behind = false;
            return result == Err(CallError::WouldBlock);
        };
        let bytes = chunks.concat();
        self.is_behind |= bytes.len() == CHUNK_BYTES;
        self.kept.extend(bytes);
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
