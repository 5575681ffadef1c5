//! One kernel socket joined to one Driftline socket, its *stream*. A stage has one for each connection
//! that is carried, and an anchor has the other.
//!
//! Each direction holds one chunk, so back-pressure passes through, and ends by itself, so a half-close
//! does too. A loss becomes a reset, once every saved byte has been delivered. All but the socket is
//! plain data that moves with its calls, so at a move each byte is in the stream, here, or in the kernel.

mod calls;
mod control;
mod lent;
mod unix;

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use driftline_codec::Since;
use driftline_core::{CallId, Descriptor};
use driftline_service::door::offer;
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::{Shutdown, shutdown};
use serde::{Deserialize, Serialize};

use self::control::Control;
use super::allowance::{CHUNK_BYTES_MAX, Charge};
use super::delivery::Delivery;
use super::records::{self, Decoder, Kind, Piece};
use super::socket::Socket;
use crate::hosted::deadline::Deadline;
use crate::protocol::leash::Connections;
use crate::sockets::socket_calls::{Ends, cookie, readiness};

/// A read that waits counts as full, so an idle connection asks for little.
const READ_BYTES_MIN: usize = 8 << 10;
/// A program that only ever writes would never hear of the end. So one that has sent more than a
/// socket's buffers hold in vain, and has taken nothing for `STALL_MAX`, is reset without the rest.
const DISCARDED_BYTES_MAX: usize = 4 << 20;
const STALL_MAX: Duration = Duration::from_millis(4_500);
/// A connection waits this long for there to be a listener, within the five seconds that an error may take.
const VACANCY_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Serialize, Deserialize)]
pub(super) struct Relay {
    role: Role,
    is_unix: bool,
    delivery: Delivery,
    /// `None` while it is being connected, and once it is closed.
    stream: Option<Descriptor>,
    connecting: Option<Connecting>,
    /// For a Unix connection that has an anchor.
    control: Option<Control>,
    /// `None` if the stream leads to no anchor, and has only the connection's bytes.
    decoder: Option<Decoder>,
    /// For a connection from a door, whose stream begins with that.
    offer: Option<offer::Reader>,
    /// Until the program is known to have accepted it: all that the client has sent, since it may be dialled again.
    lent: Option<Vec<u8>>,
    to_socket: ToSocket,
    to_stream: ToStream,
    /// Bytes may be missing, so the socket must end in a reset.
    is_lost: bool,
    /// The socket has been closed. Before that, it is missing only while the stage arrives.
    is_closed: bool,
    /// No process of the program is left.
    is_deserted: bool,
    /// The call that gives the stream to a child which nothing runs, so that its peer sees a loss.
    abandoning: Option<CallId>,
    #[serde(skip)]
    pub socket: Option<Socket>,
    /// Those that the peer of its TCP socket had when that was joined.
    #[serde(skip)]
    ends: Option<Ends>,
    /// That of its socket, which it may have closed since.
    #[serde(skip)]
    cookie: Option<u64>,
    #[serde(skip)]
    pub charge: Option<Charge>,
}

/// Whose socket it has.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Role {
    /// A stage's, for a connection that its program has made.
    Caller,
    /// A stage's, for one that its program accepts.
    Callee,
    Anchor,
}

#[derive(Serialize, Deserialize)]
struct Connecting {
    name: String,
    call: Option<CallId>,
    until: Deadline,
}

#[derive(Default, Serialize, Deserialize)]
struct ToSocket {
    pieces: VecDeque<Piece>,
    /// With the most that it may bring.
    reading: Option<(CallId, u32)>,
    last_read_bytes: u32,
    /// What the socket has taken, as a receipt counts it, and an anchor's last receipt.
    taken: u64,
    receipt: Option<u64>,
    /// Nothing follows the pieces.
    has_ended: bool,
    is_shut: bool,
    /// The socket takes nothing more.
    is_refused: bool,
    has_told_refusal: bool,
    /// The other side was reset or lost, perhaps after a clean end of this direction.
    ends_in_reset: bool,
    /// Takes the place of the next read. After a move the end is simply read again.
    #[serde(skip)]
    inquiry: Option<Inquiry>,
}

/// The steps by which a declared connection finds out, at its end, whether its peer has closed with bytes unread.
#[derive(Clone, Copy)]
enum Inquiry {
    Poll,
    Status,
}

#[derive(Default, Serialize, Deserialize)]
struct ToStream {
    writes: VecDeque<Bytes>,
    /// The call that makes the first of them.
    writing: Option<CallId>,
    ending: Option<Ending>,
    /// The socket has had a reset that no read shows: a write has taken the error, or it came after the end.
    was_reset: bool,
    /// Its end, which is yet to be read, may be that of a crash.
    is_suspect: bool,
    /// That end is known to be clean, whatever has failed since.
    #[serde(with = "Since::<51>")]
    is_vouched: bool,
    is_shut: bool,
    /// Waits for the stream's reader to go, and then asks whether that was lost.
    watching: Option<CallId>,
    has_no_reader: bool,
    /// What that has found. Only a declared connection has a reader that goes in two steps.
    peer: Peer,
    /// It has gone. What the socket brings is discarded, as its program may read only once it has sent all.
    is_refused: bool,
    has_discarded: bool,
    /// A Unix socket has been made to fail its program's sends.
    has_passed_refusal: bool,
    #[serde(skip)]
    refused_at: Option<Instant>,
    /// How much, and since when, while the socket took nothing.
    #[serde(skip)]
    discarded: Option<(usize, Instant)>,
}

/// The other side of the stream.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Peer {
    #[default]
    Reading,
    /// It has shut down for reading, and may yet close with bytes unread.
    HalfClosed,
    Gone,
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
    /// Another, after a longer while: TCP announces room only once a third of its buffer is free. That can take a slow
    /// reader so long that the program's own socket times out. See also `may_miss_refusal`.
    Retry,
    /// As `Event`, once the warden has made the program's sends fail.
    Refuse,
    /// Nothing, for it has just closed its socket.
    Closed { is_unix: bool, is_reset: bool },
}

impl Relay {
    pub fn to_anchor(stream: Descriptor, control: Option<Descriptor>) -> Self {
        let (decoder, control) = (Some(Decoder::default()), control.map(Control::new));
        Self { role: Role::Caller, decoder, control, ..Self::plain(stream) }
    }

    /// A node answers each call that it has taken, so its client does not go by the success of a send.
    pub fn for_a_nodes_client(mut self, is_to_a_node: bool) -> Self {
        self.delivery.is_told = is_to_a_node;
        self
    }

    pub fn of_anchor(stream: Descriptor, control: Option<Descriptor>) -> Self {
        Self { role: Role::Anchor, ..Self::to_anchor(stream, control) }
    }

    pub fn plain(stream: Descriptor) -> Self {
        Self {
            role: Role::Callee,
            is_unix: false,
            delivery: Delivery::default(),
            stream: Some(stream),
            connecting: None,
            control: None,
            decoder: None,
            offer: None,
            lent: None,
            to_socket: ToSocket::default(),
            to_stream: ToStream::default(),
            is_lost: false,
            is_closed: false,
            is_deserted: false,
            abandoning: None,
            socket: None,
            ends: None,
            cookie: None,
            charge: None,
        }
    }

    /// For a connection that the program has made to a listener of the cluster.
    pub fn to_listener(name: String) -> Self {
        let connecting = Connecting { name, call: None, until: VACANCY_PATIENCE.into() };
        Self {
            role: Role::Caller,
            stream: None,
            connecting: Some(connecting),
            ..Self::plain(Descriptor(0))
        }
    }

    /// For a connection that will never reach the program.
    pub fn turned_away(stream: Descriptor) -> Self {
        Self { is_lost: true, is_closed: true, ..Self::plain(stream) }
    }

    /// Some process of the program has crashed, and has closed its files. If this connection was among
    /// them, the end has come by now, or waits behind unread bytes.
    pub fn on_crash(&mut self, held: &Connections) {
        let is_closed = |socket: &Socket| match Ends::of_peer(socket) {
            Some(ends) => readiness(socket).contains(PollFlags::IN) && !held.contains(&ends),
            None => readiness(socket).contains(PollFlags::HUP),
        };
        if self.socket.as_ref().map_or(!self.is_lent(), is_closed) {
            self.suspect();
        }
    }

    /// A process that fails is about to close these, or has just done so.
    pub fn on_abandoned(&mut self, all: &Connections) {
        if self.ends.is_some_and(|it| all.contains(&it)) {
            self.suspect();
        }
    }

    pub fn on_failed(&mut self, cookies: &BTreeSet<u64>) {
        if self.cookie.is_some_and(|it| cookies.contains(&it)) {
            self.suspect();
        }
    }

    fn suspect(&mut self) {
        self.prove(Ending::Reset);
        self.distrust_end();
    }

    /// If the program has yet to end it, that will be a reset.
    pub fn distrust_end(&mut self) {
        self.to_stream.is_suspect |= !self.to_stream.is_vouched;
    }

    /// The program's ends of a TCP connection whose end, if it has one, lies behind bytes that have to wait.
    pub fn hidden_ends(&self) -> Option<Ends> {
        let ToStream { writing, ending, is_suspect, is_vouched, .. } = self.to_stream;
        let is_open = writing.is_some() && ending.is_none() && !is_suspect && !is_vouched;
        let has_bytes = |it: &Socket| readiness(it).contains(PollFlags::IN);
        self.ends.filter(|_| is_open && self.socket.as_ref().is_some_and(has_bytes))
    }

    pub fn on_closed_behind(&mut self) {
        self.to_stream.is_vouched = !self.to_stream.is_suspect;
    }

    pub fn join(&mut self, socket: Socket) {
        (self.is_unix, self.ends) = (socket.is_unix, Ends::of_peer(&socket));
        self.cookie = cookie(&socket).ok();
        self.socket = Some(socket);
    }

    pub fn is_connecting(&self) -> bool {
        self.connecting.is_some()
    }

    pub fn is_done(&self) -> bool {
        self.stream.is_none() && self.connecting.is_none() && self.is_closed
    }

    pub fn lacks_socket(&self) -> bool {
        self.socket.is_none() && !self.is_closed && !self.is_lent()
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
        (self.is_deserted, self.to_socket.is_refused) = (true, true);
    }

    /// Moves what it can between the socket and this.
    pub fn exchange(&mut self, buffer: &mut [u8]) -> Next {
        let Some(socket) = self.socket.take() else { return Next::Event };
        let ready = readiness(&socket);
        self.note_acceptance(ready);
        self.send(&socket, ready);
        if self.is_lent() {
            self.socket = Some(socket);
            return Next::Event;
        }
        self.pass_late_reset();
        let is_readable = ready.intersects(PollFlags::IN | PollFlags::HUP | PollFlags::ERR);
        if is_readable && (self.to_stream.writes.is_empty() || self.unsent_word().is_some()) {
            self.receive(&socket, ready, buffer);
        }
        self.note_reset_after_end(ready);
        self.exchange_receipts(&socket);
        self.account();
        let Self { to_socket, to_stream, .. } = &*self;
        let (discarded, stalled) =
            to_stream.discarded.map_or((0, Duration::ZERO), |(bytes, at)| (bytes, at.elapsed()));
        let is_hopeless = discarded > DISCARDED_BYTES_MAX && stalled > STALL_MAX;
        let is_spent = to_socket.is_refused
            || to_socket.is_shut
            || (to_socket.has_ended && to_socket.pieces.is_empty());
        let is_over = is_spent
            && (to_stream.ending.is_some() || to_stream.is_refused)
            && !self.may_yet_be_reset(&socket);
        if is_over && self.must_hold_reset_back(&socket) {
            let next = self.hold_reset_back(&socket);
            self.socket = Some(socket);
            return next;
        } else if is_hopeless || is_over && (to_socket.is_refused || socket.has_delivered_all()) {
            self.is_lost |= is_hopeless;
            return self.close(socket);
        }
        let is_discarding = to_stream.has_discarded && to_stream.ending.is_none();
        let next = self.pass_refusal(&socket);
        let must_look = is_over || is_discarding;
        let is_blocked = self.may_miss_refusal(&socket)
            || self.role == Role::Anchor && !self.is_unix && !self.to_socket.pieces.is_empty();
        self.socket = Some(socket);
        match next {
            Next::Event if must_look => Next::Look,
            Next::Event if is_blocked => Next::Retry,
            next => next,
        }
    }

    /// Takes all that a program has left in a connection which it has closed, unless more is to come.
    pub fn empty(&mut self, buffer: &mut [u8]) -> Next {
        let Some(socket) = self.socket.take() else { return Next::Event };
        while self.receive(&socket, readiness(&socket), buffer) {}
        self.note_reset_after_end(readiness(&socket));
        self.exchange_receipts(&socket);
        self.account();
        if self.to_stream.ending.is_some() {
            return self.close(socket);
        }
        self.socket = Some(socket);
        Next::Look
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

    /// The bytes are copied, since they may be the last slice of a large write, and would keep all of it.
    fn take_in(&mut self, bytes: &[u8]) {
        let pieces = &mut self.to_socket.pieces;
        let mut push = |data: Vec<u8>| {
            self.lent.iter_mut().for_each(|it| it.extend(&data));
            pieces
                .extend((!data.is_empty()).then(|| Piece { kind: Kind::Bytes, data: data.into() }));
        };
        let understood = match (&mut self.decoder, &mut self.offer) {
            (Some(decoder), _) => decoder.decode(bytes, pieces),
            (None, Some(offer)) => offer.read(bytes).map(push),
            (None, None) => Some(bytes.to_vec()).map(&mut push),
        };
        understood.unwrap_or_else(|| self.on_lost());
        let ToSocket { pieces, is_refused, .. } = &mut self.to_socket;
        if self.role == Role::Caller {
            pieces.retain(|it| !self.delivery.take_receipt(it));
            self.to_stream.is_refused |= self.delivery.is_final;
        }
        if *is_refused {
            self.drop_pieces();
        }
    }

    /// A peer that has shut down for writing can still close with bytes unread, and no read would show that.
    fn note_reset_after_end(&mut self, ready: PollFlags) {
        let is_reset = self.to_stream.was_reset || ready.contains(PollFlags::ERR);
        // A server's reset after its end answers bytes that the stage has sent, which knows that they were in vain.
        let is_news = self.is_unix || self.role != Role::Anchor;
        if is_reset && is_news && self.to_stream.ending.is_some() {
            (self.to_stream.was_reset, self.to_socket.is_refused) = (true, true);
            // Over TCP the end still comes first.
            if self.is_unix {
                self.to_stream.ending = Some(Ending::Reset);
            }
        }
    }

    /// Such a reset on the other side counts here once all that came before it has been passed on.
    fn pass_late_reset(&mut self) {
        let ToSocket { ends_in_reset, has_ended, is_shut, is_refused, has_told_refusal, .. } =
            self.to_socket;
        if ends_in_reset && (has_ended && (is_shut || is_refused) || has_told_refusal) {
            self.on_lost();
        }
    }

    fn drop_pieces(&mut self) {
        self.delivery.is_given_up |= self.to_socket.pieces.drain(..).any(|it| it.kind.is_data());
    }

    pub fn on_lost(&mut self) {
        self.connecting.take_if(|it| it.call.is_none());
        (self.is_lost, self.to_socket.has_ended, self.to_stream.is_refused) = (true, true, true);
    }

    fn send(&mut self, socket: &Socket, ready: PollFlags) {
        let is_declared = self.is_declared();
        let Self { to_socket, to_stream, .. } = self;
        to_socket.is_refused |= !to_socket.is_shut && ready.contains(PollFlags::HUP);
        let is_idle = to_socket.pieces.is_empty() && !to_socket.is_shut && !to_socket.is_refused;
        let mut failure = (is_idle && socket.is_unix).then(|| socket.probe()).flatten();
        while !to_socket.is_refused
            && let Some(piece) = to_socket.pieces.front_mut()
        {
            if piece.kind == Kind::End {
                shutdown(socket, Shutdown::Write).ok();
                to_socket.is_shut = true;
                to_socket.pieces.clear();
                break;
            }
            match socket.send(piece) {
                Ok(count) => {
                    piece.data.advance(count);
                    to_socket.taken += if piece.kind.is_data() { count.max(1) as u64 } else { 0 };
                    to_socket.pieces.pop_front_if(|it| it.data.is_empty());
                    to_stream.discarded = None;
                }
                Err(Errno::AGAIN) => break,
                Err(error) => (failure, to_socket.is_refused) = (Some(error), true),
            }
        }
        if let Some(error) = failure {
            to_socket.is_refused = true;
            to_stream.was_reset |= error != Errno::PIPE;
            if socket.has_messages && error != Errno::PIPE {
                // No end would ever be read from it.
                (to_stream.ending, self.is_lost) = (Some(Ending::Reset), true);
            }
        }
        if to_socket.is_refused {
            self.drop_pieces();
        } else if to_socket.has_ended && to_socket.pieces.is_empty() && !self.is_lost {
            // A program that has read the end of a peer that reads no more must not be able to send. While a
            // reset may follow, only `pass_refusal` can see to that.
            if to_stream.peer == Peer::HalfClosed && to_stream.ending.is_none() {
                return;
            } else if !to_socket.is_shut {
                let has_gone =
                    if is_declared { to_stream.peer == Peer::Gone } else { to_stream.is_refused };
                let is_closed = socket.is_unix && has_gone && !to_socket.ends_in_reset;
                shutdown(socket, if is_closed { Shutdown::Both } else { Shutdown::Write }).ok();
            }
            to_socket.is_shut = true;
        }
    }

    /// Says whether it has read anything.
    fn receive(&mut self, socket: &Socket, ready: PollFlags, buffer: &mut [u8]) -> bool {
        let is_whole = socket.has_messages || self.to_stream.is_refused;
        let buffer = &mut buffer[..if is_whole { CHUNK_BYTES_MAX } else { self.room() }];
        let word = self.unsent_word().cloned();
        let to_stream = &mut self.to_stream;
        if to_stream.ending.is_some() {
            return false;
        }
        let received = socket.receive(ready, buffer).and_then(|it| match it {
            // Only records can mark it, and the peer must not take it for an ordinary byte.
            Some((Kind::Urgent, _)) if self.decoder.is_none() => Err(Errno::NOTSUP),
            it => Ok(it),
        });
        received.iter().flatten().for_each(|&(_, count)| self.delivery.on_sent(count));
        match received {
            Ok(Some((_, count))) if to_stream.is_refused => {
                to_stream.has_discarded = true;
                to_stream.discarded.get_or_insert_with(|| (0, Instant::now())).0 += count;
            }
            Ok(Some((_, count))) if let Some(word) = word => {
                to_stream.writes[0] = [&word[..], &buffer[..count]].concat().into();
            }
            Ok(Some((kind, count))) => to_stream.writes.push_back(match self.decoder {
                Some(_) => records::encode(kind, &buffer[..count]),
                None => Bytes::copy_from_slice(&buffer[..count]),
            }),
            Err(Errno::AGAIN) => return false,
            Ok(None) if !to_stream.was_reset && !to_stream.is_suspect => {
                let is_clean = to_stream.is_vouched;
                to_stream.ending = Some(if is_clean { Ending::Clean } else { Ending::Unproved })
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
        if is_unix && self.role == Role::Caller && !self.is_lost && self.to_stream.ending.is_none()
        {
            self.to_stream.has_discarded |= socket.refuse_rest();
        }
        // Only a reset tells a program that it has written in vain.
        let is_short = self.to_stream.has_discarded || self.is_short() && !self.awaits_receipt();
        // An anchor or a door stops reading only if its own TCP socket has been reset.
        let was_reset = !is_unix
            && self.role != Role::Anchor
            && self.to_stream.is_refused
            && self.to_stream.ending.is_none()
            && self.delivery.is_short();
        let is_reset =
            self.is_lost || was_reset || is_short && (!is_unix || self.role == Role::Caller);
        self.note_if_told(&socket);
        (self.is_closed, self.to_socket.is_refused) = (true, true);
        if self.role == Role::Anchor {
            self.exchange_receipts(&socket);
        }
        self.drop_pieces();
        socket.close(is_reset);
        Next::Closed { is_unix, is_reset }
    }
}

#[cfg(test)]
mod tests {
    use driftline_core::{CallError, Reply};

    use super::*;

    fn relay_with_calls() -> Relay {
        let mut relay = Relay::plain(Descriptor(0));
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
