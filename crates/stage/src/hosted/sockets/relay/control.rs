//! The second stream of a carried Unix connection, for news that must not wait behind its bytes.
//!
//! A half-close ends a direction of the first stream, and only a close ends this one: cleanly, or as a loss for a
//! reset. So a reset passes whatever was shut down before it. The stage also sends its receipts here (see `unread`),
//! since a server that waits for one may read none of an upload meanwhile.

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use serde::{Deserialize, Serialize};

use crate::hosted::sockets::table::Caller;

/// A whole number of receipts.
const READ_BYTES: u32 = 64 * size_of::<u64>() as u32;

#[derive(Serialize, Deserialize)]
pub(super) struct Control {
    pub stream: Descriptor,
    pub reading: Option<CallId>,
    writing: Option<(CallId, u64)>,
    /// The latest receipt that a stage has for its anchor, and the latest that has passed between them.
    pub due: Option<u64>,
    pub passed: Option<u64>,
    pub has_ended: bool,
    pub is_lost: bool,
}

impl Control {
    pub fn new(stream: Descriptor) -> Self {
        let (reading, writing, due, passed, has_ended, is_lost) = Default::default();
        Self { stream, reading, writing, due, passed, has_ended, is_lost }
    }

    pub fn is_flushed(&self) -> bool {
        self.due <= self.passed
    }

    pub fn call(&mut self, caller: &mut Caller, may_read: bool) {
        if may_read && self.reading.is_none() && !self.has_ended {
            self.reading = Some(caller.call(Request::Read { from: self.stream, max: READ_BYTES }));
        }
        if let (Some(count), None, false) = (self.due, self.writing, self.is_flushed()) {
            let (to, data) = (self.stream, count.to_be_bytes().to_vec().into());
            let write = Request::Write { to, data, pass: Vec::new(), chained: false };
            self.writing = Some((caller.call(write), count));
        }
    }

    pub fn completed(&mut self, call: CallId, result: &Result<Reply, CallError>) {
        let is_passing = result.as_ref().is_err_and(CallError::may_be_retried);
        if let Some((_, count)) = self.writing.take_if(|it| it.0 == call) {
            // If the anchor has gone, it needs no receipt.
            self.passed = if is_passing { self.passed } else { Some(count) };
        } else if self.reading.take_if(|it| *it == call).is_some() && !is_passing {
            match result {
                Ok(Reply::Data { chunks, .. }) => {
                    self.passed = chunks.concat().last_chunk().copied().map(u64::from_be_bytes);
                }
                ended => (self.has_ended, self.is_lost) = (true, ended.is_err()),
            }
        }
    }
}
