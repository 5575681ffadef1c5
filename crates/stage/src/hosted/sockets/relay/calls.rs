//! A relay's calls on its stream.

use std::time::Duration;

use driftline_core::{CallError, CallId, Descriptor, Direction, Interest, Reply, Request, Status};

use super::{Connecting, Ending, Inquiry, Peer, READ_BYTES_MIN, Relay, Role, ToSocket};
use crate::hosted::sockets::records::{self, Kind};
use crate::hosted::sockets::table::Caller;

impl Relay {
    /// Makes the calls that are due.
    pub fn call(&mut self, caller: &mut Caller) {
        if let Some(Connecting { name, call: call @ None, .. }) = &mut self.connecting {
            *call = Some(caller.call(Request::Connect { name: name.clone() }));
        }
        let Some(stream) = self.stream else {
            if self.connecting.is_none() {
                self.drop_writes();
            }
            return;
        };
        let (next_read, awaits_receipt) = (self.next_read(), self.awaits_receipt());
        let (is_short, is_declared) = (self.is_short(), self.is_declared());
        self.control.iter_mut().for_each(|it| it.call(caller, !self.is_closed));
        let Self { to_socket, to_stream, socket, .. } = self;
        // While a program has its socket, a close may still reset either side.
        let shut_down = |direction| match &*socket {
            Some(socket) if is_declared && !socket.has_peer_closed() => {
                Request::HalfClose(stream, direction)
            }
            _ => Request::Shutdown(stream, direction),
        };
        let is_ending = to_stream.ending == Some(Ending::Clean)
            && to_stream.writes.is_empty()
            && !to_stream.is_refused
            && !std::mem::replace(&mut to_stream.is_shut, true);
        if is_ending && self.role == Role::Anchor && self.is_unix && !self.is_closed {
            to_stream.writes.push_back(records::encode(Kind::End, &[]));
        } else if is_ending && (awaits_receipt || !self.is_closed || to_stream.was_reset) {
            caller.cx.call(shut_down(Direction::Write));
        }
        if let (Some(data), None) = (to_stream.writes.front().cloned(), to_stream.writing) {
            let write = Request::Write { to: stream, data, pass: Vec::new(), chained: false };
            to_stream.writing = Some(caller.call(write));
        }
        if self.is_closed && to_stream.writes.is_empty() && !awaits_receipt {
            return self.finish(caller, stream);
        }
        if to_socket.is_refused && !awaits_receipt && self.lent.is_none() {
            to_stream.has_discarded |= is_short;
            // A peer that is blocked in a write would never get round to reading the rest.
            if !std::mem::replace(&mut to_socket.has_told_refusal, true) {
                to_socket.reading.inspect(|&(call, _)| caller.cx.cancel(call));
                caller.cx.call(shut_down(Direction::Read));
            }
        } else if let Some(max) = next_read {
            let call = match to_socket.inquiry.take() {
                None => caller.call(Request::Read { from: stream, max }),
                Some(Inquiry::Poll) => {
                    let poll = Request::Wait(vec![(stream, Interest::Broken)]);
                    caller.call_within(poll, Some(Duration::ZERO))
                }
                Some(Inquiry::Status) => caller.call(Request::Status(stream)),
            };
            to_socket.reading = Some((call, max));
        }
        // A Unix socket's peer learns of a refusal before it writes, and any other only of a close.
        let is_watched = (to_socket.has_ended || self.is_unix) && to_stream.ending.is_none()
            || self.role == Role::Anchor && self.is_unix;
        let is_watched = if is_declared {
            to_stream.peer != Peer::Gone
        } else {
            is_watched && !to_stream.is_refused
        };
        if is_watched && to_stream.watching.is_none() {
            to_stream.watching =
                Some(caller.call(match (to_stream.peer, to_stream.has_no_reader) {
                    (Peer::HalfClosed, _) => Request::Wait(vec![(stream, Interest::ConfirmedLoss)]),
                    (_, false) => Request::Wait(vec![(stream, Interest::Broken)]),
                    (_, true) => Request::Status(stream),
                }));
        }
        self.account();
    }

    /// Says whether the call is to be made again after a while.
    pub fn completed(&mut self, call: CallId, result: Result<Reply, CallError>) -> bool {
        let is_passing = result.as_ref().is_err_and(CallError::may_be_retried);
        let is_it = |it: &mut CallId| *it == call;
        if let Some(control) = &mut self.control {
            control.completed(call, &result);
            self.to_socket.ends_in_reset |= control.is_lost;
        }
        if let Some(connecting) = self.connecting.take_if(|it| it.call == Some(call)) {
            let is_vacant =
                matches!(result, Err(CallError::NoSuchName(_) | CallError::ConnectionRefused));
            match result {
                Ok(Reply::Opened(opened)) => self.stream = Some(opened.descriptor),
                // The core has waited for nearly as long as an error may take.
                Err(CallError::ArbiterUnavailable) => self.on_lost(),
                _ if result == Err(CallError::BacklogFull)
                    || (is_passing || is_vacant) && !connecting.until.has_passed() =>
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
                    self.drop_writes();
                    self.to_stream.is_refused = true;
                    self.is_lost |= error != CallError::BrokenPipe;
                }
            }
        } else if self.to_stream.watching.take_if(is_it).is_some() {
            let to_stream = &mut self.to_stream;
            match result {
                Ok(Reply::Ready(_)) if !to_stream.has_no_reader => to_stream.has_no_reader = true,
                Ok(Reply::Ready(_) | Reply::Status(Status { writing_lost: true, .. })) => {
                    (to_stream.peer, self.to_socket.ends_in_reset) = (Peer::Gone, true);
                }
                // Beside a `control` this says nothing of the connection. Such a stream also carries receipts
                // and an end, and its reader goes at a mere shutdown.
                Ok(Reply::Status(Status { is_left_unread: true, .. }))
                    if self.control.is_none() =>
                {
                    (to_stream.peer, self.to_socket.ends_in_reset) = (Peer::Gone, true);
                }
                Ok(Reply::Status(Status { is_half_closed: true, .. })) => {
                    to_stream.peer = Peer::HalfClosed
                }
                _ if is_passing || result == Err(CallError::Cancelled) => {}
                _ => to_stream.peer = Peer::Gone,
            }
            to_stream.is_refused |= to_stream.peer != Peer::Reading;
        } else if self.abandoning.take_if(is_it).is_some() && !is_passing {
            self.stream = None;
        }
        is_passing
    }

    /// No stream will take them. Every write that is not saved ends here.
    fn drop_writes(&mut self) {
        let mut writes = self.to_stream.writes.drain(..);
        self.to_stream.has_discarded |=
            writes.any(|it| self.decoder.is_none() || records::is_data(&it));
    }

    /// The most that the read which is due may bring. A write fills the stream's window until its last byte is
    /// read, so a record that has begun is read to its end, even while the socket takes nothing.
    fn next_read(&self) -> Option<u32> {
        let ToSocket { pieces, reading: None, has_ended: false, last_read_bytes, .. } =
            &self.to_socket
        else {
            return None;
        };
        // An offer is short, and its end is a recall.
        let max = match pieces.is_empty() || self.is_lent() && !self.is_recalled() {
            true => (8 * *last_read_bytes as usize).max(READ_BYTES_MIN).min(self.room()),
            false => self.decoder.as_ref()?.missing_bytes(),
        };
        (1..=self.room()).contains(&max).then_some(max as u32)
    }

    fn on_read(&mut self, result: Result<Reply, CallError>) {
        match result {
            // Only a message is longer than what was asked for, and no quota would count it here.
            Ok(Reply::Data { is_message: true, .. }) => self.on_lost(),
            Ok(Reply::Data { chunks, .. }) => {
                self.to_socket.last_read_bytes = chunks.iter().map(|it| it.len() as u32).sum();
                chunks.iter().for_each(|chunk| self.take_in(chunk));
            }
            Ok(Reply::End | Reply::Status(Status { asks_if_broken: true, .. }))
                if self.is_declared() =>
            {
                self.to_socket.inquiry = Some(Inquiry::Poll)
            }
            Ok(Reply::Ready(_)) | Err(CallError::WouldBlock) => {
                self.to_socket.inquiry = Some(Inquiry::Status)
            }
            Ok(Reply::Status(Status { is_left_unread: true, .. })) => self.on_lost(),
            Ok(_) => self.to_socket.has_ended = true,
            Err(_) if self.to_socket.is_refused && !self.awaits_receipt() => {}
            Err(error) if error.may_be_retried() => {}
            Err(_) => self.on_lost(),
        }
    }

    /// Ends the stream, once the socket is closed and all that came from it is saved.
    fn finish(&mut self, caller: &mut Caller, stream: Descriptor) {
        let is_clean = match self.to_stream.ending {
            Some(Ending::Unproved) => return,
            Some(Ending::Reset) => false,
            Some(Ending::Clean) | None => !self.is_lost && !self.to_stream.was_reset,
        };
        let control = self.control.as_ref();
        let streams = [stream].into_iter().chain(control.map(|it| it.stream));
        let reading = self.to_socket.reading.map(|it| it.0);
        let waiting = [reading, self.to_stream.watching, control.and_then(|it| it.reading)];
        if control.is_some_and(|it| !it.is_flushed()) {
            return;
        }
        if is_clean {
            streams.for_each(|it| _ = caller.cx.call(Request::Close(it)));
            self.stream = None;
        } else if waiting != [None; 3] {
            waiting.into_iter().flatten().for_each(|call| caller.cx.cancel(call));
        } else if self.abandoning.is_none() {
            self.abandoning = Some(caller.call(Request::Spawn { give: streams.collect() }));
        }
    }
}
