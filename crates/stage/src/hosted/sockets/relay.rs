//! The Driftline socket behind one of a program's connections, and the bytes that wait on either side
//! of it. *Inward* is towards the program.
//!
//! It is plain data, and moves together with its calls in progress. So each byte is in exactly one of
//! three places at a move: the stream, this, or the program's socket in CRIU's image.

use bytes::{Buf, Bytes, BytesMut};
use driftline_core::{CallError, CallId, Descriptor, Direction, Reply, Request};
use serde::{Deserialize, Serialize};

use super::calls::Caller;

/// More than the kernel takes for a connection that the program has not accepted.
const REPLAY_BYTES_MAX: usize = 320 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Relay {
    socket: Socket,
    inward: BytesMut,
    /// How many of `inward` the program's kernel has taken. `None` once those are no longer kept.
    kept: Option<usize>,
    reading: Option<CallId>,
    ending: Option<Ending>,
    outward: BytesMut,
    /// What comes before `outward`, and the call that writes it unless the node was at its limit.
    writing: Option<(Bytes, Option<CallId>)>,
    /// A write has failed, so what the program sends is dropped.
    is_refusing: bool,
    program: Program,
    /// Whether reading and writing have been shut down.
    is_shut: (bool, bool),
}

#[derive(Default, Serialize, Deserialize)]
enum Socket {
    /// It is not yet known where the connection leads.
    #[default]
    Unknown,
    /// To this name, and the call unless that must be made again.
    Connecting(String, Option<CallId>),
    /// It leads back into the stage, so that the other of a pair is for a connection of its own.
    Pairing(Option<CallId>),
    Open(Descriptor),
    /// It is being given to a child that nothing runs, so that its peer sees a loss.
    Losing(Descriptor, Option<CallId>),
    Closed,
}

/// What follows the last inward byte.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Ending {
    Clean,
    Lost,
}

/// What the program has done with its end.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Program {
    #[default]
    Writing,
    HalfClosed,
    Closed,
    Reset,
}

impl Relay {
    /// For a connection that the program has yet to accept, and that a move may have to make again.
    pub fn accepted(socket: Descriptor) -> Self {
        Self { socket: Socket::Open(socket), kept: Some(0), ..Self::default() }
    }

    pub fn connect(&mut self, name: &str) {
        self.socket = Socket::Connecting(name.to_owned(), None);
    }

    pub fn pair(&mut self) {
        self.socket = Socket::Pairing(None);
    }

    pub fn is_open(&self) -> bool {
        matches!(self.socket, Socket::Open(_))
    }

    /// What the program's kernel has not taken.
    pub fn inward(&self) -> &[u8] {
        &self.inward[self.kept.unwrap_or(0)..]
    }

    pub fn ending(&self) -> Option<Ending> {
        self.ending
    }

    /// Drops what came before the connection's own bytes.
    pub fn skip(&mut self, count: usize) {
        self.inward.advance(count);
    }

    /// The program's kernel has taken this much more.
    pub fn take(&mut self, count: usize) {
        let taken = self.kept.unwrap_or(0) + count;
        self.kept = self.kept.and(Some(taken)).filter(|_| taken <= REPLAY_BYTES_MAX);
        if self.kept.is_none() {
            self.inward.advance(taken);
            if self.inward.is_empty() {
                self.inward = BytesMut::new();
            }
        }
    }

    pub fn can_replay(&self) -> bool {
        self.kept.is_some()
    }

    /// Every inward byte is to be given again.
    pub fn replay(&mut self) {
        self.kept = self.kept.and(Some(0));
    }

    /// The program has the connection, which will never be replayed.
    pub fn forget_taken(&mut self) {
        self.inward.advance(self.kept.take().unwrap_or(0));
    }

    /// What the program has sent, and is not yet saved.
    pub fn unsaved_bytes(&self) -> usize {
        self.outward.len() + self.writing.as_ref().map_or(0, |(data, _)| data.len())
    }

    pub fn push(&mut self, data: &[u8]) {
        self.forget_taken();
        if !self.is_refusing {
            self.outward.extend_from_slice(data);
        }
    }

    pub fn is_refusing(&self) -> bool {
        self.is_refusing
    }

    pub fn has_program_ended(&self) -> bool {
        self.program != Program::Writing
    }

    pub fn on_half_closed(&mut self) {
        if self.program == Program::Writing {
            self.forget_taken();
            self.program = Program::HalfClosed;
        }
    }

    /// The program's end is gone. Unless it had ended its output, the peer sees a loss.
    pub fn on_closed(&mut self) {
        (self.inward, self.kept) = (BytesMut::new(), None);
        self.program = match self.program {
            Program::Writing | Program::Reset => Program::Reset,
            Program::HalfClosed | Program::Closed => Program::Closed,
        };
    }

    /// Whether closing the socket now would tell its peer the truth.
    pub fn is_flushed(&self) -> bool {
        let is_saved = self.program == Program::HalfClosed && self.unsaved_bytes() == 0;
        self.is_done() || (is_saved && self.is_open())
    }

    pub fn is_done(&self) -> bool {
        self.is_program_gone() && matches!(self.socket, Socket::Closed | Socket::Unknown)
    }

    /// Returns the other socket of a pair. After a call that must be made again, `pump` does that.
    pub fn completed(
        &mut self,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Option<Descriptor> {
        if self.reading.take_if(|it| *it == call).is_some() {
            self.on_read(result);
        } else if let Some((data, _)) = self.writing.take_if(|it| it.1 == Some(call)) {
            match result {
                Ok(_) => {}
                Err(CallError::Overloaded) => self.writing = Some((data, None)),
                Err(_) => self.refuse(),
            }
        } else if let Socket::Connecting(_, pending)
        | Socket::Pairing(pending)
        | Socket::Losing(_, pending) = &mut self.socket
            && pending.take_if(|it| *it == call).is_some()
        {
            use CallError::{ArbiterUnavailable, BacklogFull, Busy, Overloaded};
            match result {
                Ok(Reply::Opened(opened)) => self.socket = Socket::Open(opened.descriptor),
                Ok(Reply::Pair(ours, other)) => {
                    self.socket = Socket::Open(ours.descriptor);
                    return Some(other.descriptor);
                }
                Err(Overloaded | BacklogFull | ArbiterUnavailable | Busy(_)) => {}
                Ok(_) | Err(_) => self.fail(),
            }
        }
        None
    }

    /// Whether a call was refused, and waits to be made again.
    pub fn is_retrying(&self) -> bool {
        use Socket::{Connecting, Losing, Pairing};
        matches!(self.socket, Connecting(_, None) | Pairing(None) | Losing(_, None))
    }

    /// Makes the calls that are due. It holds up to `capacity` inward bytes.
    pub fn pump(&mut self, caller: &mut Caller, capacity: usize) {
        let is_pointless = self.program == Program::Reset;
        match &mut self.socket {
            Socket::Connecting(_, None) | Socket::Pairing(None) if is_pointless => self.fail(),
            Socket::Connecting(name, call @ None) => match caller.connect(name) {
                Some(made) => *call = Some(made),
                None => self.fail(),
            },
            Socket::Pairing(call @ None) => {
                *call = Some(caller.call(Request::SocketPair(driftline_core::Framing::Bytes)));
            }
            Socket::Losing(socket, call @ None) => {
                *call = Some(caller.call(Request::Spawn { give: vec![*socket] }));
            }
            &mut Socket::Open(socket) => {
                self.write(caller, socket);
                if self.is_program_gone() {
                    self.close(caller, socket);
                } else {
                    self.read(caller, socket, capacity);
                }
            }
            _ => {}
        }
    }

    /// There is no socket, and there will be none.
    pub fn fail(&mut self) {
        self.socket = Socket::Closed;
        self.ending.get_or_insert(Ending::Lost);
        self.refuse();
    }

    fn refuse(&mut self) {
        self.is_refusing = true;
        (self.outward, self.writing) = (BytesMut::new(), None);
    }

    fn is_program_gone(&self) -> bool {
        matches!(self.program, Program::Closed | Program::Reset)
    }

    fn on_read(&mut self, result: Result<Reply, CallError>) {
        match result {
            Ok(Reply::Data { .. }) if self.is_program_gone() => {}
            Ok(Reply::Data { chunks, .. }) => {
                chunks.iter().for_each(|chunk| self.inward.extend_from_slice(chunk));
            }
            Err(CallError::Overloaded | CallError::Cancelled) => {}
            Ok(_) => self.ending = Some(Ending::Clean),
            Err(_) => self.ending = Some(Ending::Lost),
        }
    }

    fn read(&mut self, caller: &mut Caller, from: Descriptor, capacity: usize) {
        let room = capacity.saturating_sub(self.inward().len());
        if self.reading.is_none() && self.ending.is_none() && room >= capacity / 2 {
            self.reading = Some(caller.call(Request::Read { from, max: room as u32 }));
        }
    }

    fn write(&mut self, caller: &mut Caller, to: Descriptor) {
        if self.writing.is_none() && !self.outward.is_empty() {
            let count = self.outward.len().min(driftline_core::WRITE_BYTES_MAX);
            self.writing = Some((self.outward.split_to(count).freeze(), None));
            if self.outward.is_empty() {
                self.outward = BytesMut::new();
            }
        }
        match &mut self.writing {
            Some((data, call @ None)) => {
                let (data, pass) = (data.clone(), Vec::new());
                *call = Some(caller.call(Request::Write { to, data, pass, chained: false }));
            }
            None if self.program == Program::HalfClosed && !self.is_shut.1 => {
                self.is_shut.1 = true;
                caller.call(Request::Shutdown(to, Direction::Write));
            }
            _ => {}
        }
    }

    fn close(&mut self, caller: &mut Caller, socket: Descriptor) {
        if self.writing.is_none() && self.program == Program::Closed {
            caller.call(Request::Close(socket));
            self.socket = Socket::Closed;
            return;
        }
        if !std::mem::replace(&mut self.is_shut.0, true) {
            self.reading.into_iter().for_each(|call| caller.cancel(call));
            // A peer that is blocked in a write would never get round to reading the rest.
            if self.writing.is_some() {
                caller.call(Request::Shutdown(socket, Direction::Read));
            }
        }
        if self.writing.is_none() && self.reading.is_none() {
            let call = caller.call(Request::Spawn { give: vec![socket] });
            self.socket = Socket::Losing(socket, Some(call));
        }
    }
}
