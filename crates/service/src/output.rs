//! A worker's side of its standard error.
//!
//! A detached service's is a pipe to the worker itself, so that no other node's death can break it. The
//! worker sends what it reads to the leader's log. The program never waits, and the oldest bytes make room.
//! An attached service's goes to `collector`s, and the worker only watches that it still does.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Interest, Reply, Request};
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

/// Its reading end, or a second writing end if the service has a caller.
const PIPE: Descriptor = Descriptor(3);
pub(super) const CHUNK_BYTES: usize = 32 << 10;
const BYTES_KEPT: usize = 256 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Output {
    has_caller: bool,
    call: Option<CallId>,
    /// The last read was full, and the pipe has not been found empty since.
    is_behind: bool,
    kept: VecDeque<u8>,
    /// The offset of the first of those.
    start: u64,
    /// Nothing that the program writes can reach the caller any more.
    pub is_broken: bool,
}

impl Output {
    pub fn new(has_caller: bool) -> Self {
        Self { has_caller, ..Self::default() }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    pub fn is_sent(&self) -> bool {
        self.kept.is_empty() && !self.is_behind
    }

    pub fn pump(&mut self, cx: &mut Context) {
        if self.call.is_none() && !self.is_broken {
            let request = match self.has_caller {
                true => Request::Wait(vec![(PIPE, Interest::Broken)]),
                false => Request::Read { from: PIPE, max: CHUNK_BYTES as u32 },
            };
            self.call = Some(cx.call_within(request, self.is_behind.then_some(Duration::ZERO)));
        }
    }

    /// Says whether the next call may follow at once.
    pub fn completed(&mut self, result: Result<Reply, CallError>) -> bool {
        (self.call, self.is_broken) = (None, matches!(result, Ok(Reply::Ready(_))));
        let Ok(Reply::Data { chunks, .. }) = result else {
            self.is_behind = false;
            return result == Err(CallError::WouldBlock);
        };
        let bytes = chunks.concat();
        self.is_behind |= bytes.len() == CHUNK_BYTES;
        self.kept.extend(bytes);
        self.take(self.kept.len().saturating_sub(BYTES_KEPT));
        true
    }

    /// The next bytes for the leader, with their offset.
    pub fn next_chunk(&mut self) -> Option<(u64, Bytes)> {
        Some((self.start, self.take(CHUNK_BYTES))).filter(|it| !it.1.is_empty())
    }

    fn take(&mut self, most: usize) -> Bytes {
        let bytes = Bytes::from_iter(self.kept.drain(..most.min(self.kept.len())));
        self.start = self.start.saturating_add(bytes.len() as u64);
        bytes
    }
}
