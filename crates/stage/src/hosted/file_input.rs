//! A standard input that is a regular file of the client's, which this node cannot open itself.
//!
//! The program has a FUSE file that seeks, and the kernel keeps its offset. The stage asks the client for
//! a range at a time, and keeps the last. Reading takes nothing from anybody, so a move drops that.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use rustix::event::PollFlags;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::fuse::{Caller, Event, Fuse};
use super::turn::Turn;
use crate::leash::Cause;
use crate::numbered::Sequence;
use crate::{FileRange, FileState, Report};

/// How much is fetched for a program that reads straight on, and for one that has just sought.
const READ_AHEAD_BYTES: u32 = 1 << 20;
const AFTER_SEEK_BYTES: u32 = 16 << 10;
/// A request of the kernel's is for 1 MiB at most, and so no true answer is this long.
const ANSWER_BYTES_MAX: usize = READ_AHEAD_BYTES as usize + 64;

#[derive(Serialize, Deserialize)]
pub(super) struct FileInput {
    from: Descriptor,
    state: FileState,
    /// The offset of the range that the client has been asked for, and what has come of its answer.
    asked: Option<(u64, Vec<u8>)>,
    reading: Option<CallId>,
    sequence: Sequence,
    has_failed: bool,
    #[serde(skip)]
    kept: Kept,
    #[serde(skip)]
    pub fuse: Option<Fuse>,
    #[serde(skip)]
    readers: VecDeque<Reader>,
}

#[derive(Default)]
struct Kept {
    offset: u64,
    bytes: Bytes,
    /// It has only just come, so the file's size is as `state` says.
    is_fresh: bool,
}

struct Reader {
    caller: Caller,
    bytes: u32,
    is_interrupted: bool,
}

impl FileInput {
    pub fn new(from: Descriptor, state: FileState) -> Self {
        let (asked, reading, sequence, has_failed, kept, fuse, readers) = Default::default();
        Self { from, state, asked, reading, sequence, has_failed, kept, fuse, readers }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.reading == Some(call)
    }

    /// Fails if the client cannot read the file. The program's reads then fail too.
    pub fn completed(&mut self, result: Result<Reply, CallError>) -> Result<(), CallError> {
        self.reading = None;
        let Some(result) = self.sequence.decode(result) else { return Ok(()) };
        let taken = match result {
            Ok(Reply::Data { chunks, .. }) => self.take_in(&chunks),
            Ok(_) => Err(CallError::Lost),
            Err(CallError::Overloaded) => Ok(()),
            Err(error) => Err(error),
        };
        taken.inspect_err(|_| self.has_failed = true)
    }

    pub fn pump(&mut self, turn: &mut Turn) -> io::Result<()> {
        self.take_requests(turn)?;
        let Some(fuse) = &self.fuse else { return Ok(()) };
        let size = std::mem::take(&mut self.kept.is_fresh).then_some(self.state.size);
        for reader in std::mem::take(&mut self.readers) {
            if let Some(bytes) = self.kept.answer(&reader, size) {
                fuse.reply(reader.caller.request, bytes);
            } else if self.has_failed {
                fuse.fail(reader.caller.request, Errno::IO);
            } else if reader.is_interrupted && turn.frozen {
                // No signal ends a read from a disk, but a thread cannot be dumped inside this one.
                turn.fail(0, reader.caller, Cause::Signal, 0)?;
            } else {
                self.readers.push_back(reader);
            }
        }
        if turn.may_call && !self.has_failed {
            self.ask(turn);
        }
        Ok(())
    }

    fn take_requests(&mut self, turn: &mut Turn) -> io::Result<()> {
        let Some(fuse) = &mut self.fuse else { return Ok(()) };
        fuse.file = Some(self.state);
        fuse.set_readiness(PollFlags::IN | PollFlags::RDNORM);
        for event in turn.events(fuse)? {
            match event {
                Event::Read(caller, bytes) | Event::ReadOrCopy(caller, bytes) => {
                    self.readers.push_back(Reader { caller, bytes, is_interrupted: false });
                }
                Event::Write(caller, _) => fuse.fail(caller.request, Errno::BADF),
                Event::Interrupt(request) => {
                    let reader = self.readers.iter_mut().find(|it| it.caller.request == request);
                    reader.into_iter().for_each(|it| it.is_interrupted = true);
                }
                Event::Stat { request, .. } => fuse.describe(request),
                Event::Closed => {
                    (self.fuse, self.kept) = (None, Kept::default());
                    break;
                }
                Event::Polled | Event::Answered => {}
            }
        }
        Ok(())
    }

    fn ask(&mut self, turn: &mut Turn) {
        if let (None, Some(reader)) = (&self.asked, self.readers.front()) {
            let offset = reader.caller.offset;
            let reads_on = offset > 0 && (self.kept.offset..=self.kept.end()).contains(&offset);
            let bytes =
                reader.bytes.max(if reads_on { READ_AHEAD_BYTES } else { AFTER_SEEK_BYTES });
            turn.line.tell(Report::WantsRange { offset, bytes });
            self.asked = Some((offset, Vec::new()));
        }
        if self.asked.is_some() && self.reading.is_none() {
            let max = ANSWER_BYTES_MAX as u32;
            self.reading = Some(turn.cx.call(Request::Read { from: self.from, max }));
        }
    }

    fn take_in(&mut self, chunks: &[Bytes]) -> Result<(), CallError> {
        let Some((offset, answer)) = &mut self.asked else { return Ok(()) };
        chunks.iter().for_each(|chunk| answer.extend_from_slice(chunk));
        match driftline_codec::decode(answer) {
            Ok(FileRange { state, bytes }) => {
                self.kept = Kept { offset: *offset, bytes, is_fresh: true };
                (self.state, self.asked) = (state, None);
                Ok(())
            }
            Err(_) if answer.len() <= ANSWER_BYTES_MAX => Ok(()),
            Err(_) => Err(CallError::Invalid("a range of its file is malformed".into())),
        }
    }
}

impl Kept {
    fn end(&self) -> u64 {
        self.offset.saturating_add(self.bytes.len() as u64)
    }

    /// A read is short only at the end of the file, which may have grown unless its `size` is known.
    fn answer(&self, reader: &Reader, size: Option<u64>) -> Option<&[u8]> {
        let start = reader.caller.offset;
        let end = start.saturating_add(reader.bytes.into()).min(size.unwrap_or(u64::MAX));
        if end <= start {
            return Some(&[]);
        }
        self.bytes.get(start.checked_sub(self.offset)? as usize..(end - self.offset) as usize)
    }
}
