//! A program's standard input. A kernel pipe is kept full; a FUSE file takes bytes from the stream
//! only for a read in progress.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, Bytes, BytesMut};
use driftline_core::{CallError, CallId, Descriptor, Direction, Reply, Request};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::fuse::{Caller, Event};
use super::pipe::Errand;
use super::turn::{CHUNK_BYTES, End, Turn};
use crate::leash::{Cause, ToWarden};

#[derive(Serialize, Deserialize)]
pub(super) struct Input {
    from: Descriptor,
    /// Its place among the plan's ports.
    pub stream: usize,
    reading: Option<CallId>,
    /// Read from the stream, and not yet by the program.
    unfed: Bytes,
    ended: bool,
    #[serde(skip)]
    pub end: Option<End>,
    /// With the most that each wants.
    #[serde(skip)]
    readers: VecDeque<(Caller, u32)>,
}

impl Input {
    pub fn new(from: Descriptor, stream: usize) -> Self {
        let (unfed, readers) = Default::default();
        Self { from, stream, reading: None, unfed, ended: false, end: None, readers }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.reading == Some(call)
    }

    /// Fails if the input was cut short. The program sees its end, as a pipe can say no more.
    pub fn completed(&mut self, result: Result<Reply, CallError>) -> Result<(), CallError> {
        self.reading = None;
        match result {
            Ok(Reply::Data { mut chunks, .. }) if chunks.len() == 1 => {
                self.unfed = chunks.remove(0)
            }
            Ok(Reply::Data { chunks, .. }) => {
                let mut joined = BytesMut::with_capacity(chunks.iter().map(Bytes::len).sum());
                chunks.iter().for_each(|chunk| joined.extend_from_slice(chunk));
                self.unfed = joined.freeze();
            }
            Err(CallError::Cancelled | CallError::WouldBlock | CallError::Overloaded) => {}
            last => {
                self.ended = true;
                last?;
            }
        }
        Ok(())
    }

    pub fn pump(&mut self, turn: &mut Turn) -> io::Result<()> {
        let wanted = match self.end {
            Some(End::Pipe(_)) => self.fill_pipe(turn)?,
            Some(End::Fuse(_)) => self.serve(turn)?,
            _ => None,
        };
        if let Some(max) = wanted.filter(|_| turn.may_call && self.reading.is_none()) {
            self.reading = Some(turn.cx.call(Request::Read { from: self.from, max }));
        }
        Ok(())
    }

    /// Says how much to read next.
    fn fill_pipe(&mut self, turn: &mut Turn) -> io::Result<Option<u32>> {
        let Some(End::Pipe(pipe)) = &mut self.end else { return Ok(None) };
        match pipe.outcome() {
            Some(Ok(written)) => self.unfed.advance(written.len()),
            Some(Err(Errno::PIPE)) if !turn.frozen => self.close(turn),
            None | Some(Err(Errno::AGAIN | Errno::PIPE)) => {}
            Some(Err(error)) => return Err(error.into()),
        }
        if turn.frozen {
            return Ok(None);
        }
        if let (Some(End::Pipe(pipe)), false) = (&mut self.end, self.unfed.is_empty()) {
            pipe.begin(Errand::Write(self.unfed.clone()));
            return Ok(None);
        }
        if self.ended {
            self.end = None;
            turn.leash.send(&ToWarden::EndInput, &[])?;
        }
        Ok((!self.ended).then_some(CHUNK_BYTES as u32))
    }

    /// Says how much to read next.
    fn serve(&mut self, turn: &mut Turn) -> io::Result<Option<u32>> {
        let Some(End::Fuse(fuse)) = &self.end else { return Ok(None) };
        for event in turn.events(fuse)? {
            match event {
                Event::Read(caller, max) => self.readers.push_back((caller, max)),
                Event::Write(caller, _) => fuse.fail(caller.request, Errno::BADF),
                Event::Interrupt(request) => {
                    let at = self.readers.iter().position(|(it, _)| it.request == request);
                    let Some((caller, _)) = at.and_then(|at| self.readers.remove(at)) else {
                        continue;
                    };
                    turn.fail(self.stream, caller, Cause::Signal)?;
                    // Across a move the call stays, for the read that starts again.
                    if let Some(call) = self.reading.filter(|_| !turn.frozen) {
                        turn.cx.cancel(call);
                    }
                }
                Event::Closed if !turn.frozen => {
                    self.end = None;
                    self.close(turn);
                    return Ok(None);
                }
                Event::Closed | Event::Answered => {}
            }
        }
        while let Some((caller, max)) =
            self.readers.pop_front_if(|_| self.ended || !self.unfed.is_empty())
        {
            fuse.reply(caller.request, &self.unfed.split_to(self.unfed.len().min(max as usize)));
        }
        Ok(self.readers.front().map(|&(_, max)| max))
    }

    /// The program has closed its input, so the writer is to get a broken pipe.
    fn close(&mut self, turn: &mut Turn) {
        (self.unfed, self.reading) = (Bytes::new(), None);
        if !std::mem::replace(&mut self.ended, true) {
            turn.cx.call(Request::Shutdown(self.from, Direction::Read));
        }
    }
}
