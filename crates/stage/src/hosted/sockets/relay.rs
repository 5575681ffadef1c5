//! One kernel socket joined to one Driftline socket, its *stream*. A stage has one for each connection
//! that is carried, and an anchor has the other.
//!
//! Each direction holds one chunk, so back-pressure passes through, and ends by itself, so a half-close
//! does too. A loss becomes a reset, once every saved byte has been delivered. All but the socket is
//! plain data that moves with its calls, so at a move each byte is in the stream, here, or in the kernel.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use bytes::{Buf, Bytes};
use driftline_core::{CallError, CallId, Descriptor, Direction, Interest, Reply, Request};
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::{Shutdown, shutdown};
use serde::{Deserialize, Serialize};

use super::allowance::{CHUNK_BYTES_MAX, Charge};
use super::records::{self, Decoder, Kind, Piece};
use super::socket::Socket;
use super::table::Caller;
use crate::leash::HeldConnections;
use crate::socket_calls::readiness;

/// A read that waits counts as full, so an idle connection asks for little.
const READ_BYTES_MIN: usize = 8 << 10;
/// A program that only ever writes would never hear of the end. So one that has sent more than a
/// socket's buffers hold in vain, and has taken nothing for `STALL_MAX`, is reset without the rest.
const DISCARDED_BYTES_MAX: usize = 4 << 20;
const STALL_MAX: Duration = Duration::from_millis(4_500);
/// A Unix socket that refuses writes can no longer be reset, so that waits for a loss which may follow.
const REFUSE_AFTER: Duration = Duration::from_secs(1);
/// A connection waits this long for there to be a listener, within the five seconds that an error may take.
const VACANCY_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Serialize, Deserialize)]
pub(super) struct Relay {
    /// `None` while it is being connected, and once it is closed.
    stream: Option<Descriptor>,
    connecting: Option<Connecting>,
    /// `None` if the stream leads to no anchor, and has only the connection's bytes.
    decoder: Option<Decoder>,
    to_socket: ToSocket,
    to_stream: ToStream,
    /// Bytes may be missing, so the socket must end in a reset.
    is_lost: bool,
    /// The socket has been closed. Before that, it is missing only while the stage arrives.
    is_closed: bool,
    /// The call that gives the stream to a child which nothing runs, so that its peer sees a loss.
    abandoning: Option<CallId>,
    #[serde(skip)]
    pub socket: Option<Socket>,
    #[serde(skip)]
    pub charge: Option<Charge>,
}

#[derive(Serialize, Deserialize)]
struct Connecting {
    name: String,
    call: Option<CallId>,
    /// On the wall clock, which means about the same after a move.
    until: SystemTime,
}

#[derive(Default, Serialize, Deserialize)]
struct ToSocket {
    pieces: VecDeque<Piece>,
    /// With the most that it may bring.
    reading: Option<(CallId, u32)>,
    last_read_bytes: u32,
    /// What the socket has taken, as a receipt counts it, and the last receipt.
    taken: u64,
    receipt: Option<u64>,
    /// Nothing follows the pieces.
    has_ended: bool,
    is_shut: bool,
    /// The socket takes nothing more.
    is_refused: bool,
    has_told_refusal: bool,
    /// When the `standstill` began, and what had been `taken` by then.
    #[serde(skip)]
    stuck: Option<(Instant, u64)>,
}

#[derive(Default, Serialize, Deserialize)]
struct ToStream {
    writes: VecDeque<Bytes>,
    /// The call that makes the first of them.
    writing: Option<CallId>,
    ending: Option<Ending>,
    /// A write to the socket has taken its error, so that its end only looks clean.
    was_reset: bool,
    /// Its end, which is yet to be read, may be that of a crash.
    is_suspect: bool,
    is_shut: bool,
    /// Waits for the stream's reader to go.
    watching: Option<CallId>,
    /// It has. What the socket brings is discarded, as its program may read only once it has sent all.
    is_refused: bool,
    has_discarded: bool,
    /// How much, and since when, while the socket took nothing.
    #[serde(skip)]
    discarded: Option<(usize, Instant)>,
}

/// How the socket's peer has stopped sending.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Ending {
    /// The kernel closes the sockets of a program that crashes just as the program would.
    Unproved,
    Clean,
    Reset,
}

/// What is to follow an exchange.
#[derive(PartialEq, Eq)]
pub(super) enum Next {
    /// An event of the socket's, or the completion of a call.
    Event,
    /// Another, after a while: the kernel does not announce acknowledgements.
    Look,
    /// Nothing, for it has just closed its socket.
    Closed { is_unix: bool, is_reset: bool },
}

impl Relay {
    pub fn to_anchor(stream: Descriptor) -> Self {
        Self { decoder: Some(Decoder::default()), ..Self::plain(stream, &[]) }
    }

    /// `early` has been read from the stream already.
    pub fn plain(stream: Descriptor, early: &[u8]) -> Self {
        let mut relay = Self {
            stream: Some(stream),
            connecting: None,
            decoder: None,
            to_socket: ToSocket::default(),
            to_stream: ToStream::default(),
            is_lost: false,
            is_closed: false,
            abandoning: None,
            socket: None,
            charge: None,
        };
        relay.take_in(early);
        relay
    }

    /// For a connection that the program has made to a listener of the cluster.
    pub fn to_listener(name: String) -> Self {
        let connecting =
            Connecting { name, call: None, until: SystemTime::now() + VACANCY_PATIENCE };
        Self { stream: None, connecting: Some(connecting), ..Self::plain(Descriptor(0), &[]) }
    }

    /// For a connection that will never reach the program.
    pub fn turned_away(stream: Descriptor) -> Self {
        Self { is_lost: true, is_closed: true, ..Self::plain(stream, &[]) }
    }

    /// Some process of the program has crashed, and has closed its files. If this connection was among
    /// them, the end has come by now, or waits behind unread bytes.
    pub fn on_crash(&mut self, held: &HeldConnections) {
        let is_closed = |socket: &Socket| match socket.addresses() {
            Some([ours, peer]) => {
                readiness(socket).contains(PollFlags::IN) && !held.contains(&[peer, ours])
            }
            None => readiness(socket).contains(PollFlags::HUP),
        };
        if self.socket.as_ref().is_none_or(is_closed) {
            self.prove(Ending::Reset);
            self.to_stream.is_suspect = true;
        }
    }

    pub fn is_done(&self) -> bool {
        self.stream.is_none() && self.connecting.is_none() && self.is_closed
    }

    pub fn lacks_socket(&self) -> bool {
        self.socket.is_none() && !self.is_closed
    }

    pub fn awaits_proof(&self) -> bool {
        self.to_stream.ending == Some(Ending::Unproved)
    }

    pub fn prove(&mut self, ending: Ending) {
        if self.awaits_proof() {
            self.to_stream.ending = Some(ending);
            self.is_lost |= ending == Ending::Reset;
            self.to_socket.is_refused |= ending == Ending::Reset;
        }
    }

    /// Nobody is left to read the socket.
    pub fn on_deserted(&mut self) {
        self.to_socket.is_refused = true;
    }

    /// Moves what it can between the socket and this.
    pub fn exchange(&mut self, buffer: &mut [u8]) -> Next {
        let Some(socket) = self.socket.take() else { return Next::Event };
        let ready = readiness(&socket);
        self.send(&socket, ready);
        let is_readable = ready.intersects(PollFlags::IN | PollFlags::HUP | PollFlags::ERR);
        if self.to_stream.writes.is_empty() {
            if is_readable {
                self.receive(&socket, ready, buffer);
            }
            self.give_receipt(&socket);
        }
        if self.to_socket.is_refused {
            socket.unblock_peer();
        }
        let standstill = self.standstill(&socket);
        self.account();
        let Self { to_socket, to_stream, .. } = &*self;
        let (discarded, stalled) =
            to_stream.discarded.map_or((0, Duration::ZERO), |(bytes, at)| (bytes, at.elapsed()));
        let is_hopeless =
            discarded > DISCARDED_BYTES_MAX && stalled > STALL_MAX || standstill > Some(STALL_MAX);
        let is_spent = to_socket.is_refused || (to_socket.has_ended && to_socket.pieces.is_empty());
        let is_over = is_spent && (to_stream.ending.is_some() || to_stream.is_refused);
        if is_hopeless || is_over && (to_socket.is_refused || socket.has_delivered_all()) {
            self.is_lost |= is_hopeless;
            return self.close(socket);
        }
        if socket.is_unix && !self.is_lost && to_socket.reading.is_some() && stalled > REFUSE_AFTER
        {
            shutdown(&socket, Shutdown::Read).ok();
        }
        let is_discarding = to_stream.has_discarded && to_stream.ending.is_none();
        self.socket = Some(socket);
        if is_over || is_discarding || standstill.is_some() { Next::Look } else { Next::Event }
    }

    /// How long a server has had no room to write for what is kept, while the receipt that would free that waits
    /// behind an upload which the server does not read. To free it unasked could hide a reset from the server.
    fn standstill(&mut self, socket: &Socket) -> Option<Duration> {
        let ToSocket { pieces, stuck, taken, .. } = &mut self.to_socket;
        let is_stuck =
            !pieces.is_empty() && self.to_stream.writes.is_empty() && socket.blocks_peer();
        stuck.take_if(|it| !is_stuck || it.1 != *taken);
        is_stuck.then(|| stuck.get_or_insert_with(|| (Instant::now(), *taken)).0.elapsed())
    }

    /// Takes all that a program has left in a connection which it has closed, unless more is to come.
    pub fn empty(&mut self, buffer: &mut [u8]) -> Next {
        let Some(socket) = self.socket.take() else { return Next::Event };
        while self.receive(&socket, readiness(&socket), buffer) {}
        self.give_receipt(&socket);
        self.account();
        if self.to_stream.ending.is_some() {
            return self.close(socket);
        }
        self.socket = Some(socket);
        Next::Look
    }

    /// Makes the calls that are due.
    pub fn call(&mut self, caller: &mut Caller) {
        if let Some(Connecting { name, call: call @ None, .. }) = &mut self.connecting {
            *call = Some(caller.call(Request::Connect { name: name.clone() }));
        }
        let Some(stream) = self.stream else { return };
        let (room, to_socket, to_stream) = (self.room(), &mut self.to_socket, &mut self.to_stream);
        if let (Some(data), None) = (to_stream.writes.front().cloned(), to_stream.writing) {
            let write = Request::Write { to: stream, data, pass: Vec::new(), chained: false };
            to_stream.writing = Some(caller.call(write));
        }
        if self.is_closed && to_stream.writes.is_empty() {
            return self.finish(caller, stream);
        }
        if to_stream.ending == Some(Ending::Clean)
            && to_stream.writes.is_empty()
            && !to_stream.is_refused
            && !std::mem::replace(&mut to_stream.is_shut, true)
        {
            caller.cx.call(Request::Shutdown(stream, Direction::Write));
        }
        if to_socket.is_refused {
            // A peer that is blocked in a write would never get round to reading the rest.
            if !std::mem::replace(&mut to_socket.has_told_refusal, true) {
                to_socket.reading.inspect(|&(call, _)| caller.cx.cancel(call));
                caller.cx.call(Request::Shutdown(stream, Direction::Read));
            }
        } else if !to_socket.has_ended && to_socket.pieces.is_empty() && to_socket.reading.is_none()
        {
            let max = (8 * to_socket.last_read_bytes as usize).max(READ_BYTES_MIN).min(room) as u32;
            to_socket.reading = Some((caller.call(Request::Read { from: stream, max }), max));
        }
        let is_half_open = to_socket.has_ended && to_stream.ending.is_none();
        if is_half_open && !to_stream.is_refused && to_stream.watching.is_none() {
            to_stream.watching = Some(caller.call(Request::Wait(vec![(stream, Interest::Broken)])));
        }
        self.account();
    }

    /// Says whether the call is to be made again after a while.
    pub fn completed(&mut self, call: CallId, result: Result<Reply, CallError>) -> bool {
        let is_passing = result.as_ref().is_err_and(is_passing);
        let is_it = |it: &mut CallId| *it == call;
        if let Some(connecting) = self.connecting.take_if(|it| it.call == Some(call)) {
            let is_vacant =
                matches!(result, Err(CallError::NoSuchName(_) | CallError::ConnectionRefused));
            match result {
                Ok(Reply::Opened(opened)) => self.stream = Some(opened.descriptor),
                // The core has waited for nearly as long as an error may take.
                Err(CallError::ArbiterUnavailable) => self.on_lost(),
                _ if result == Err(CallError::BacklogFull)
                    || (is_passing || is_vacant) && SystemTime::now() < connecting.until =>
                {
                    self.connecting = Some(Connecting { call: None, ..connecting });
                    return true;
                }
                _ => self.on_lost(),
            }
        } else if self.to_socket.reading.take_if(|it| it.0 == call).is_some() {
            self.on_read(result);
        } else if self.to_stream.writing.take_if(is_it).is_some() {
            match result {
                Ok(_) => drop(self.to_stream.writes.pop_front()),
                Err(_) if is_passing => {}
                Err(error) => {
                    (self.to_stream.is_refused, self.to_stream.has_discarded) = (true, true);
                    self.to_stream.writes.clear();
                    self.is_lost |= error != CallError::BrokenPipe;
                }
            }
        } else if self.to_stream.watching.take_if(is_it).is_some() {
            self.to_stream.is_refused |= !is_passing && result != Err(CallError::Cancelled);
        } else if self.abandoning.take_if(is_it).is_some() && !is_passing {
            self.stream = None;
        }
        is_passing
    }

    pub fn account(&mut self) {
        let pieces = self.to_socket.pieces.iter().map(|it| size_of::<Piece>() + it.data.len());
        let bytes = pieces.chain(self.to_stream.writes.iter().map(Bytes::len)).sum::<usize>()
            + self.to_socket.reading.map_or(0, |(_, max)| max as usize)
            + self.decoder.as_ref().map_or(0, Decoder::held_bytes);
        self.charge.iter_mut().for_each(|charge| charge.set(bytes));
    }

    fn room(&self) -> usize {
        self.charge.as_ref().map_or(READ_BYTES_MIN, Charge::room)
    }

    fn on_read(&mut self, result: Result<Reply, CallError>) {
        match result {
            // Only a message is longer than what was asked for, and no quota would count it here.
            Ok(Reply::Data { is_message: true, .. }) => self.on_lost(),
            Ok(Reply::Data { chunks, .. }) => {
                self.to_socket.last_read_bytes = chunks.iter().map(|it| it.len() as u32).sum();
                chunks.iter().for_each(|chunk| self.take_in(chunk));
            }
            Ok(_) => self.to_socket.has_ended = true,
            Err(_) if self.to_socket.is_refused => {}
            Err(error) if is_passing(&error) => {}
            Err(_) => self.on_lost(),
        }
    }

    /// The bytes are copied, since they may be the last slice of a large write, and would keep all of it.
    fn take_in(&mut self, bytes: &[u8]) {
        let pieces = &mut self.to_socket.pieces;
        match &mut self.decoder {
            _ if bytes.is_empty() => {}
            None => pieces.push_back(Piece { kind: Kind::Bytes, data: bytes.to_vec().into() }),
            Some(decoder) => decoder.decode(bytes, pieces).unwrap_or_else(|| self.on_lost()),
        }
    }

    pub fn on_lost(&mut self) {
        self.connecting.take_if(|it| it.call.is_none());
        (self.is_lost, self.to_socket.has_ended, self.to_stream.is_refused) = (true, true, true);
    }

    fn send(&mut self, socket: &Socket, ready: PollFlags) {
        let Self { to_socket, to_stream, .. } = self;
        to_socket.is_refused |= ready.contains(PollFlags::HUP) && !to_socket.is_shut;
        while !to_socket.is_refused
            && let Some(piece) = to_socket.pieces.front_mut()
        {
            match socket.send(piece) {
                Ok(count) => {
                    piece.data.advance(count);
                    to_socket.taken += count.max(1) as u64;
                    to_socket.pieces.pop_front_if(|it| it.data.is_empty());
                    to_stream.discarded = None;
                }
                Err(Errno::AGAIN) => break,
                Err(error) => {
                    to_socket.is_refused = true;
                    to_stream.was_reset |= error != Errno::PIPE;
                    if socket.has_messages && error != Errno::PIPE {
                        // No end would ever be read from it.
                        (to_stream.ending, self.is_lost) = (Some(Ending::Reset), true);
                    }
                }
            }
        }
        if to_socket.is_refused {
            to_socket.pieces.clear();
        } else if to_socket.has_ended && to_socket.pieces.is_empty() && !self.is_lost {
            if !to_socket.is_shut {
                shutdown(socket, Shutdown::Write).ok();
            }
            to_socket.is_shut = true;
        }
    }

    /// See `unread`. After a half-close the server reads a clean end, whatever is left unread.
    fn give_receipt(&mut self, socket: &Socket) {
        let Self { to_socket, to_stream, .. } = self;
        let is_open = !to_stream.is_shut && !to_stream.is_refused;
        if !is_open || self.decoder.is_none() || !socket.owes_receipts() || to_stream.was_reset {
            return;
        }
        let count = match to_stream.ending {
            Some(Ending::Reset) => return,
            Some(_) if to_socket.is_shut || !readiness(socket).contains(PollFlags::HUP) => u64::MAX,
            _ if socket.has_peer_read_all() => to_socket.taken,
            _ => return,
        };
        if Some(count) > to_socket.receipt {
            to_socket.receipt = Some(count);
            to_stream.writes.push_back(records::encode(Kind::Receipt, &count.to_be_bytes()));
        }
    }

    /// Says whether it has read anything.
    fn receive(&mut self, socket: &Socket, ready: PollFlags, buffer: &mut [u8]) -> bool {
        let is_whole = socket.has_messages || self.to_stream.is_refused;
        // A write fills the stream's window until its last byte is read, so it must fit in one of the peer's reads.
        let room = self.room() - self.decoder.as_ref().map_or(0, |_| records::HEADER_BYTES);
        let buffer = &mut buffer[..if is_whole { CHUNK_BYTES_MAX } else { room }];
        let to_stream = &mut self.to_stream;
        if to_stream.ending.is_some() {
            return false;
        }
        match socket.receive(ready, buffer) {
            Ok(Some((_, count))) if to_stream.is_refused => {
                to_stream.has_discarded = true;
                to_stream.discarded.get_or_insert_with(|| (0, Instant::now())).0 += count;
            }
            Ok(Some((kind, count))) => to_stream.writes.push_back(match self.decoder {
                Some(_) => records::encode(kind, &buffer[..count]),
                None => Bytes::copy_from_slice(&buffer[..count]),
            }),
            Err(Errno::AGAIN) => return false,
            Ok(None) if !to_stream.was_reset && !to_stream.is_suspect => {
                to_stream.ending = Some(Ending::Unproved)
            }
            ended => {
                (to_stream.ending, self.to_socket.is_refused) = (Some(Ending::Reset), true);
                // The socket's peer may live on, and must not take this for a clean end either.
                self.is_lost |=
                    to_stream.is_suspect || matches!(ended, Err(Errno::NOTSUP | Errno::MSGSIZE));
            }
        }
        true
    }

    fn close(&mut self, socket: Socket) -> Next {
        let is_unix = socket.is_unix;
        // Over TCP, only a reset tells a program that it has written in vain.
        let is_reset = self.is_lost || (self.to_stream.has_discarded && !is_unix);
        (self.is_closed, self.to_socket.is_refused) = (true, true);
        self.to_socket.pieces.clear();
        socket.close(is_reset);
        Next::Closed { is_unix, is_reset }
    }

    /// Ends the stream, once the socket is closed and all that came from it is saved.
    fn finish(&mut self, caller: &mut Caller, stream: Descriptor) {
        let is_clean = match self.to_stream.ending {
            Some(Ending::Unproved) => return,
            Some(Ending::Reset) => false,
            Some(Ending::Clean) | None => !self.is_lost,
        };
        let waiting = [self.to_socket.reading.map(|it| it.0), self.to_stream.watching];
        if is_clean {
            caller.cx.call(Request::Close(stream));
            self.stream = None;
        } else if waiting != [None, None] {
            waiting.into_iter().flatten().for_each(|call| caller.cx.cancel(call));
        } else if self.abandoning.is_none() {
            self.abandoning = Some(caller.call(Request::Spawn { give: vec![stream] }));
        }
    }
}

/// Whether a call that has failed so has had no effect, and may succeed later.
pub(super) fn is_passing(error: &CallError) -> bool {
    use CallError::{ArbiterUnavailable, BacklogFull, Busy, CutOff, OverQuota, Overloaded};
    matches!(error, Overloaded | OverQuota(_) | Busy(_) | BacklogFull | ArbiterUnavailable | CutOff)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn relay_with_calls() -> Relay {
        let mut relay = Relay::plain(Descriptor(0), &[]);
        relay.to_stream.writes.push_back("unsaved".into());
        (relay.to_socket.reading, relay.to_stream.writing) =
            (Some((CallId(0), 1)), Some(CallId(1)));
        relay
    }

    #[test]
    fn a_refusal_that_may_pass_loses_nothing() {
        for error in [CallError::ArbiterUnavailable, CallError::CutOff, CallError::Overloaded] {
            let mut relay = relay_with_calls();
            assert!((0..2).all(|call| relay.completed(CallId(call), Err(error.clone()))));
            assert!(!relay.is_lost && !relay.to_socket.has_ended);
            assert_eq!(relay.to_stream.writes, ["unsaved"]);
        }
    }

    #[test]
    fn a_full_chunk_and_its_header_fit_in_one_read_of_the_peers() {
        let (mut program, ours) = std::os::unix::net::UnixStream::pair().unwrap();
        let mut relay = Relay::to_anchor(Descriptor(0));
        relay.socket = Some(Socket::new(ours.into(), None).unwrap());
        std::io::Write::write_all(&mut program, &vec![0; 2 * relay.room()]).unwrap();
        relay.exchange(&mut vec![0; CHUNK_BYTES_MAX]);
        assert_eq!(relay.to_stream.writes[0].len(), relay.room());
    }

    #[test]
    fn a_server_that_a_kept_byte_blocks_behind_an_upload_is_reset_and_so_is_its_client() {
        use std::io::{ErrorKind, Read, Write};
        let (mut server, ours) = std::os::unix::net::UnixStream::pair().unwrap();
        let mut socket = Socket::new(ours.into(), None).unwrap();
        socket.anchor(0).unwrap();
        let (mut relay, mut buffer) =
            (Relay::plain(Descriptor(0), &vec![0; 1 << 20]), vec![0; CHUNK_BYTES_MAX]);
        relay.socket = Some(socket);
        rustix::net::sockopt::set_socket_send_buffer_size(&server, 1).unwrap();
        server.write_all(&[1; 2000]).unwrap();
        relay.exchange(&mut buffer);
        relay.to_stream.writes.clear();
        assert!(relay.exchange(&mut buffer) == Next::Look && !relay.is_lost);
        relay.to_socket.stuck.as_mut().unwrap().0 -= STALL_MAX;
        assert!(relay.exchange(&mut buffer) == Next::Closed { is_unix: true, is_reset: true });
        let error = server.read_to_end(&mut Vec::new()).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }

    #[test]
    fn after_a_lost_write_even_a_clean_end_of_the_stream_is_a_reset() {
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let program = std::net::TcpStream::connect(server.local_addr().unwrap()).unwrap();
        let mut relay = relay_with_calls();
        relay.socket = Some(Socket::new(server.accept().unwrap().0.into(), None).unwrap());
        relay.completed(CallId(1), Err(CallError::Unknown));
        relay.completed(CallId(0), Ok(Reply::End));
        relay.exchange(&mut vec![0; CHUNK_BYTES_MAX]);
        let error = std::io::read_to_string(program).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
}
