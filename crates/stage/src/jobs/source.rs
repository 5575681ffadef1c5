//! A stream that both keepers read in full.
//!
//! A read at an offset frees the bytes before it. So a keeper reads only while its peer has all that it
//! has itself, and each byte is always either in both keepers or in the stream, which has two copies too.

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Position {
    pub offset: u64,
    pub has_ended: bool,
    /// It has ended for this keeper, but there may have been more.
    pub is_lost: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Source {
    /// None once it has ended.
    pub descriptor: Option<Descriptor>,
    pub position: Position,
    pub reading: Option<CallId>,
    was_empty: bool,
}

/// The call was refused, and may succeed later.
pub(super) struct Refused;

impl Source {
    pub fn new(descriptor: Option<Descriptor>, position: Position) -> Self {
        Self { descriptor, position, reading: None, was_empty: false }
    }

    pub fn pump(&mut self, cx: &mut Context, peer: Position, max: u32) {
        let offset = self.position.offset;
        if let (Some(from), None, true) = (self.descriptor, self.reading, offset <= peer.offset) {
            self.reading = Some(cx.call(Request::ReadAt { from, offset, max, is_patient: false }));
        }
    }

    pub fn skip_to(&mut self, cx: &mut Context, offset: u64) {
        if offset > self.position.offset {
            self.reading.take().into_iter().for_each(|it| cx.cancel(it));
            (self.position.offset, self.was_empty) = (offset, false);
        }
    }

    /// Returns the new bytes, if any.
    pub fn completed(
        &mut self,
        cx: &mut Context,
        result: Result<Reply, CallError>,
    ) -> Result<Bytes, Refused> {
        self.reading = None;
        let was_empty = std::mem::take(&mut self.was_empty);
        match result {
            Ok(Reply::Data { chunks, .. }) => {
                let bytes = chunks.concat();
                self.position.offset = self.position.offset.saturating_add(bytes.len() as u64);
                // One reply is empty if the stream held only earlier bytes. A second shows a gap.
                self.was_empty = bytes.is_empty();
                if was_empty && self.was_empty {
                    self.end(cx, true);
                }
                return Ok(bytes.into());
            }
            Ok(_) => self.end(cx, false),
            // A lost writer is a stage, whose exit will be missed. A read by offset skips nothing.
            Err(CallError::WriterLost | CallError::Skipped) => {}
            Err(error) => self.on_error(cx, &error)?,
        }
        Ok(Bytes::new())
    }

    pub fn on_error(&mut self, cx: &mut Context, error: &CallError) -> Result<(), Refused> {
        let is_final = matches!(error, CallError::Lost | CallError::BadDescriptor(_));
        is_final.then(|| self.end(cx, true)).ok_or(Refused)
    }

    pub fn end(&mut self, cx: &mut Context, is_lost: bool) {
        if let Some(descriptor) = self.descriptor.take() {
            self.position = Position { has_ended: true, is_lost, ..self.position };
            cx.call(Request::Close(descriptor));
        }
    }
}
