//! One path of records through a process: a descriptor that it reads, one that it writes, or both.
//!
//! A lane behaves as a thread with blocking calls would. It has one write in flight at a time, and
//! if it forwards, it reads again only when all that it has read is saved.

use std::collections::VecDeque;

use bytes::Bytes;
use driftline_core::{CallError, Descriptor, Direction, Interest, Reply, Request, WRITE_BYTES_MAX};
use driftline_history::{Nanos, Parser, Piece, Record, Records};
use driftline_transcript::Written;
use serde::{Deserialize, Serialize};

use super::pace::Leave;
use super::purpose::{Caller, Purpose};
use super::{Due, Numbering};
use crate::clock::MILLISECOND;

/// How long to wait before repeating a call that an overloaded node refused.
pub const RETRY: Nanos = 20 * MILLISECOND;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lane {
    input: Option<End>,
    output: Option<End>,
    forwards: bool,
    parser: Parser,
    /// The first is in flight while the output is `Busy`.
    queue: VecDeque<(Record, Nanos)>,
    not_before: Nanos,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct End {
    descriptor: Descriptor,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    Idle,
    Busy,
    Over,
}

impl Lane {
    /// At least one of the descriptors is given. They are the same for a socket.
    pub fn new(input: Option<Descriptor>, output: Option<Descriptor>, forwards: bool) -> Self {
        let end = |descriptor| End { descriptor, state: State::Idle };
        let (input, output) = (input.map(end), output.map(end));
        Self {
            input,
            output,
            forwards,
            parser: Parser::default(),
            queue: VecDeque::new(),
            not_before: 0,
        }
    }

    /// Names the lane within its process.
    pub fn key(&self) -> Descriptor {
        self.input.or(self.output).map_or(Descriptor(0), |end| end.descriptor)
    }

    /// Asks to hear of a loss at once, however idle, slow or stalled the process is then.
    pub fn watch(&self, caller: &mut Caller) {
        let output = self.output.filter(|_| !self.is_socket());
        for End { descriptor, .. } in self.input.into_iter().chain(output) {
            self.await_news(caller, descriptor, Interest::Unreachable);
        }
    }

    /// A report that a node is unreachable, or its end, is only recorded. The watch goes on until a loss.
    pub fn watched(
        &mut self,
        caller: &mut Caller,
        descriptor: Descriptor,
        result: &Result<Reply, CallError>,
    ) {
        match result {
            Ok(Reply::Ready(ready)) if ready[..] == [(descriptor, Interest::Unreachable)] => {
                self.await_news(caller, descriptor, Interest::Reachable)
            }
            Ok(Reply::Ready(ready)) if ready[..] == [(descriptor, Interest::Reachable)] => {
                self.await_news(caller, descriptor, Interest::Unreachable)
            }
            Ok(_) | Err(CallError::CutOff) => self.saw_loss(descriptor),
            Err(_) => {}
        }
    }

    fn await_news(&self, caller: &mut Caller, descriptor: Descriptor, news: Interest) {
        let purpose = Purpose::Watch { lane: self.key(), descriptor };
        caller.call(purpose, Request::Wait(vec![(descriptor, Interest::Loss), (descriptor, news)]));
    }

    pub fn can_take_record(&self) -> bool {
        self.queue.is_empty() && is(self.output, State::Idle)
    }

    pub fn push(&mut self, record: Record, due: Nanos) {
        self.queue.push_back((record, due));
    }

    /// Makes whichever calls can be made. Returns when to try again, if only time is lacking.
    pub fn advance(&mut self, caller: &mut Caller, step: Step) -> Option<Nanos> {
        if step.now < self.not_before {
            return Some(self.not_before);
        }
        let lane = self.key();
        if let (Some(output), Some(&(record, due))) = (idle(&mut self.output), self.queue.front()) {
            assert!(record.len as usize <= WRITE_BYTES_MAX, "no write holds such a record");
            output.state = State::Busy;
            let data = Bytes::from(step.records.bytes(record));
            let written = Written { record, due, tag: 0 };
            caller.write(Purpose::Write { lane }, output.descriptor, data, written);
        }
        let input = idle(&mut self.input).filter(|_| !self.forwards || self.queue.is_empty())?;
        match step.leave {
            Leave::NotBefore(at) => Some(at),
            Leave::Now(timeout) => {
                input.state = State::Busy;
                let request = Request::Read { from: input.descriptor, max: step.read_max };
                caller.call_within(Purpose::Read { lane }, request, timeout);
                None
            }
        }
    }

    /// Verifies and names every byte of `chunks`, and gives `finished` each record that they end.
    pub fn parse(&mut self, records: Records, chunks: &[Bytes], now: Nanos) -> Vec<Piece> {
        let forwards = self.forwards && !is(self.output, State::Over);
        let mut pieces = Vec::new();
        for chunk in chunks {
            self.parser.feed(records, chunk, &mut pieces, |record| {
                self.queue.extend(forwards.then_some((record, now)));
            });
        }
        pieces
    }

    pub fn read(&mut self, result: &Result<Reply, CallError>, now: Nanos) {
        let state = match result {
            Ok(Reply::Data { .. }) | Err(CallError::TimedOut | CallError::WouldBlock) => {
                State::Idle
            }
            // End-of-stream must follow at once, and the history should show that it does.
            Err(CallError::WriterLost | CallError::Skipped | CallError::Forfeited) => State::Idle,
            Err(CallError::Overloaded | CallError::ArbiterUnavailable) => self.back_off(now),
            Ok(_) | Err(_) => State::Over,
        };
        set(&mut self.input, state);
    }

    pub fn written(&mut self, result: &Result<Reply, CallError>, now: Nanos) {
        let state = match result {
            Ok(_) => State::Idle,
            Err(CallError::Overloaded | CallError::ArbiterUnavailable) => return self.refused(now),
            Err(_) => State::Over,
        };
        self.queue.pop_front();
        set(&mut self.output, state);
    }

    /// A reader keeps reading until a read fails. A write in flight will fail by itself.
    fn saw_loss(&mut self, descriptor: Descriptor) {
        let writes_only = !self.is_socket();
        if let Some(output) = idle(&mut self.output)
            && output.descriptor == descriptor
            && writes_only
        {
            output.state = State::Over;
        }
    }

    /// For a source with nothing more to write.
    pub fn finish_writing(&mut self, caller: &mut Caller) {
        if self.is_socket() {
            caller.call(Purpose::Tidy, Request::Shutdown(self.key(), Direction::Write));
        }
        set(&mut self.output, State::Over);
    }

    pub fn is_reading(&self) -> bool {
        is(self.input, State::Busy)
    }

    pub fn can_write(&self) -> bool {
        self.output.is_some_and(|output| output.state != State::Over)
    }

    /// A socket is read to its end even if it cannot be written, so that saved bytes are delivered.
    pub fn is_over(&self) -> bool {
        let writing = is(self.output, State::Busy);
        let output_over = is(self.output, State::Over) && !self.is_socket();
        output_over || (is(self.input, State::Over) && !writing)
    }

    /// Takes the writes that are due but will never be made.
    pub fn abandon(&mut self) -> Vec<Due> {
        let due = |(record, at): (Record, Nanos)| Due { at, probe: Numbering::is_probe(record.id) };
        self.queue.drain(..).map(due).collect()
    }

    fn refused(&mut self, now: Nanos) {
        let state = self.back_off(now);
        set(&mut self.output, state);
    }

    fn back_off(&mut self, now: Nanos) -> State {
        self.not_before = now + RETRY;
        State::Idle
    }

    fn is_socket(&self) -> bool {
        self.input
            .zip(self.output)
            .is_some_and(|(input, output)| input.descriptor == output.descriptor)
    }
}

/// What a lane needs of its process to make calls.
#[derive(Clone, Copy)]
pub struct Step {
    pub now: Nanos,
    pub records: Records,
    pub read_max: u32,
    pub leave: Leave,
}

fn is(end: Option<End>, state: State) -> bool {
    end.is_some_and(|end| end.state == state)
}

fn idle(end: &mut Option<End>) -> Option<&mut End> {
    end.as_mut().filter(|end| end.state == State::Idle)
}

fn set(end: &mut Option<End>, state: State) {
    if let Some(end) = end {
        end.state = state;
    }
}
