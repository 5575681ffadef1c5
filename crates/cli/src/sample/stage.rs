//! One stage of a sample pipeline: a source, a relay or a sink.
//!
//! Each byte of the stream follows from the pipeline's number and the byte's offset, so a reader can
//! verify whatever it reads. A stage has at most one call in progress.

use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::{Context, Launch, Program};
use serde::{Deserialize, Serialize};

use super::{News, PipelinePlan, Tally, decode, encode};

const INPUT: Descriptor = Descriptor(0);
const READ_BYTES: u32 = 64 << 10;
/// Small enough to stay in the cache.
const BLOCK_BYTES: usize = 16 << 10;
/// How long to wait when the node says that it is overloaded.
const RETRY: Duration = Duration::from_millis(20);
/// A source that has been held up for longer than this does not make up for all of the time.
const CATCH_UP_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Source,
    Relay,
    Sink,
}

#[derive(Serialize, Deserialize)]
pub struct Stage {
    pipeline: u64,
    position: usize,
    role: Role,
    plan: PipelinePlan,
    /// How many bytes it has read or, if it is the source, made.
    offset: u64,
    wrong_reads: u64,
    /// What it has yet to see saved by the next stage.
    unwritten: Option<Bytes>,
    is_calling: bool,
    /// When the source's next record is due. A reading of a clock means nothing on another machine.
    #[serde(skip, default = "Instant::now")]
    due: Instant,
}

impl Stage {
    pub const KIND: &str = "sample";

    pub fn request(pipeline: u64, position: usize, role: Role, plan: PipelinePlan) -> Launch {
        let command = format!("pipeline {:04x}, stage {position}", pipeline as u16);
        let arguments = encode(&(pipeline, position, role, plan));
        Launch { kind: Self::KIND.to_owned(), command, arguments }
    }

    pub fn launch(arguments: Bytes) -> Result<Box<dyn Program>, String> {
        let (pipeline, position, role, plan) = decode(&arguments)?;
        let (offset, wrong_reads, unwritten, is_calling, due) = (0, 0, None, false, Instant::now());
        Self { pipeline, position, role, plan, offset, wrong_reads, unwritten, is_calling, due }
            .checked()
    }

    pub fn restore(state: Bytes) -> Result<Box<dyn Program>, String> {
        let (stage, rest): (Self, _) =
            driftline_codec::take(&state).map_err(|error| error.to_string())?;
        if !stage.padding().eq(rest.chunks(BLOCK_BYTES)) {
            return Err("its state was damaged on the way".to_owned());
        }
        stage.checked()
    }

    /// The state comes from another node, which must not be able to make this one panic.
    fn checked(self) -> Result<Box<dyn Program>, String> {
        self.plan.check(2).map_err(|error| error.to_string())?;
        Ok(Box::new(self))
    }

    /// What it carries in a move besides itself. That is made as it leaves, and verified as it arrives.
    fn padding(&self) -> impl Iterator<Item = Bytes> {
        let (seed, whole) = (self.pipeline ^ self.offset, self.plan.state_bytes as usize);
        (0..whole)
            .step_by(BLOCK_BYTES)
            .map(move |at| pattern(seed, at as u64, BLOCK_BYTES.min(whole - at)))
    }

    fn go_on(&mut self, cx: &mut Context) {
        if self.is_calling {
            return;
        }
        if self.role == Role::Source && self.unwritten.is_none() {
            self.unwritten = self.record_due(cx);
        }
        let to = Descriptor(u64::from(self.role == Role::Relay));
        cx.call(match self.unwritten.clone() {
            Some(data) => Request::Write { to, data, pass: Vec::new(), chained: false },
            None if self.role == Role::Source => return,
            None => Request::Read { from: INPUT, max: READ_BYTES },
        });
        self.is_calling = true;
    }

    /// The source's next record if it is due. Otherwise the timer is set for when it is.
    fn record_due(&mut self, cx: &mut Context) -> Option<Bytes> {
        let (now, gap) = (Instant::now(), Duration::from_secs(1).checked_div(self.plan.rate)?);
        if now < self.due {
            cx.set_timer(0, self.due);
            return None;
        }
        self.due = (self.due + gap).max(now - CATCH_UP_MAX);
        Some(self.advance(self.plan.record_bytes as usize))
    }

    /// The bytes that come next in the stream.
    fn advance(&mut self, count: usize) -> Bytes {
        let bytes = pattern(self.pipeline, self.offset, count);
        self.offset = self.offset.wrapping_add(count as u64);
        bytes
    }
}

impl Program for Stage {
    fn start(&mut self, cx: &mut Context) {
        cx.emit(encode(&News::Running { pipeline: self.pipeline, position: self.position }));
        self.go_on(cx);
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.go_on(cx);
    }

    fn thawed(&mut self, cx: &mut Context) {
        self.go_on(cx);
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        self.go_on(cx);
    }

    fn completed(&mut self, cx: &mut Context, _: CallId, result: Result<Reply, CallError>) {
        self.is_calling = false;
        match result {
            Ok(Reply::Data { chunks, .. }) => {
                let data = Bytes::from(chunks.concat());
                let is_wrong = data != self.advance(data.len());
                self.wrong_reads = self.wrong_reads.saturating_add(is_wrong.into());
                self.unwritten = (self.role == Role::Relay).then_some(data);
            }
            Ok(Reply::Saved { .. }) => self.unwritten = None,
            Err(CallError::Overloaded) => return cx.set_timer(0, Instant::now() + RETRY),
            // No stage ends while all is well. Its neighbours are to see a loss, and end too.
            Ok(_) | Err(_) => return cx.abort(),
        }
        self.go_on(cx);
    }

    /// Any message asks for its tally.
    fn message(&mut self, cx: &mut Context, _: Bytes) {
        let (bytes, wrong) = (self.offset, self.wrong_reads);
        let records = bytes / u64::from(self.plan.record_bytes);
        cx.emit(encode(&News::Tally(Tally { records, bytes, wrong })));
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        into.extend(encode(self));
        self.padding().for_each(|block| into.extend_from_slice(&block));
        Ok(())
    }
}

/// The bytes of a pipeline's stream from `offset` on. No two of its aligned eight-byte words are alike,
/// so bytes that are lost, repeated or reordered do not match.
fn pattern(pipeline: u64, offset: u64, count: usize) -> Bytes {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let skipped = (offset % 8) as usize;
    let words = (offset / 8..).take((skipped + count).div_ceil(8));
    let words: Vec<_> = words.map(|it| (it ^ pipeline).wrapping_mul(ODD).to_le_bytes()).collect();
    Bytes::from(words.into_flattened()).slice(skipped..skipped + count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pattern_depends_on_the_offset_and_not_on_how_the_stream_is_cut() {
        let whole = pattern(7, 0, 100);
        assert_eq!([pattern(7, 0, 13), pattern(7, 13, 3), pattern(7, 16, 84)].concat(), whole);
        assert!((1..64).all(|offset| pattern(7, offset, 100) != whole));
        assert_ne!(pattern(8, 0, 100), whole);
    }
}
