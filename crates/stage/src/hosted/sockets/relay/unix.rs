//! What a relay adds for a Unix socket: receipts both ways, and a refusal that its program sees before it sends.

use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use rustix::net::{Shutdown, shutdown};

use super::{Ending, Next, Peer, Relay, Role, ToSocket};
use crate::hosted::sockets::records::{self, Kind};
use crate::hosted::sockets::socket::Socket;
use crate::sockets::socket_calls::readiness;

/// A peer that reads no more has mostly closed or been lost. That news may follow, and says more.
const REFUSE_AFTER: Duration = Duration::from_secs(1);

impl Relay {
    /// For one that is done: whether its program may think that bytes were delivered which were not. Over TCP it
    /// could not be sure of that under a shell either.
    pub fn has_sent_in_vain(&self) -> bool {
        let is_short = self.to_stream.has_discarded || self.is_short();
        self.role == Role::Caller && self.is_unix && is_short && !self.delivery.is_told
    }

    /// It is at a declared path. Its peer may be a program on the client libraries, so it has one plain stream.
    pub(super) fn is_declared(&self) -> bool {
        self.is_unix && self.decoder.is_none()
    }

    fn hears_receipts(&self) -> bool {
        self.role == Role::Caller
            && self.is_unix
            && self.decoder.is_some()
            && !self.to_socket.has_told_refusal
            && !self.delivery.is_given_up
    }

    pub(super) fn is_short(&self) -> bool {
        self.hears_receipts() && self.delivery.is_short()
    }

    /// While it does, it goes on reading the stream, also if its socket takes nothing.
    pub(super) fn awaits_receipt(&self) -> bool {
        let is_writing = self.to_stream.writes.iter().any(|it| records::is_data(it));
        self.hears_receipts()
            && (self.delivery.is_pending() || is_writing)
            && !(self.to_socket.has_ended || self.is_lost)
    }

    /// Though no more bytes pass either way, a close still resets the peer of a side that leaves some unread.
    pub(super) fn may_yet_be_reset(&self, socket: &Socket) -> bool {
        if self.is_lost || self.to_stream.ending == Some(Ending::Reset) {
            return false;
        }
        // A server may yet reset its client, and a client its server until it has read what the anchor keeps.
        let is_at_risk = self.role != Role::Anchor && !self.is_deserted || socket.keeps_unread();
        let is_open = match &self.control {
            Some(control) => !control.has_ended,
            None => self.is_declared() && self.to_stream.peer != Peer::Gone,
        };
        self.to_socket.ends_in_reset
            || is_open && (is_at_risk && !socket.has_peer_closed() || !socket.has_peer_read_all())
    }

    pub(super) fn note_if_told(&mut self, socket: &Socket) {
        let is_listening =
            !readiness(socket).contains(PollFlags::HUP) && !self.to_stream.has_passed_refusal;
        self.delivery.is_told |= self.is_lost && is_listening;
    }

    /// The kernel shows a reset before unread messages, and may drop one behind unread bytes. So that of a lost
    /// anchor waits until the program has read all. A server's own reset comes at once, as under a shell.
    pub(super) fn must_hold_reset_back(&self, socket: &Socket) -> bool {
        let has_lost_anchor = self.role == Role::Caller
            && self.decoder.is_some()
            && self.is_lost
            && !self.delivery.is_final;
        let is_reading = socket.is_unix && !self.to_socket.is_refused;
        has_lost_anchor && is_reading && !socket.has_peer_read_all()
    }

    /// Its sends fail meanwhile.
    pub(super) fn hold_reset_back(&mut self, socket: &Socket) -> Next {
        self.note_if_told(socket);
        if std::mem::replace(&mut self.to_stream.has_passed_refusal, true) {
            Next::Event
        } else {
            Next::Refuse
        }
    }

    /// Has the sends to a Unix socket fail, once it is clear that its peer has only stopped reading.
    pub(super) fn pass_refusal(&mut self, socket: &Socket) -> Next {
        let Self { to_socket, to_stream, .. } = self;
        let is_over = to_socket.is_shut || to_socket.is_refused;
        let is_idle = to_socket.pieces.is_empty() && (to_socket.reading.is_some() || is_over);
        let is_known = to_stream.peer == Peer::HalfClosed;
        let is_due =
            to_stream.is_refused && to_stream.ending.is_none() && !to_stream.has_passed_refusal;
        // A server that waits for room to write would never read the rest.
        if !(socket.is_unix
            && is_due
            && (!self.is_lost && (is_idle || is_known) || socket.blocks_peer()))
        {
            return Next::Event;
        } else if !is_known
            && to_stream.refused_at.get_or_insert_with(Instant::now).elapsed() < REFUSE_AFTER
        {
            return Next::Look;
        }
        to_stream.has_passed_refusal = true;
        if self.role == Role::Anchor {
            shutdown(socket, Shutdown::Read).ok();
            return Next::Event;
        }
        Next::Refuse
    }

    /// The kernel announces that the peer has shut down for reading only as room to write, which unread bytes can take.
    pub(super) fn may_miss_refusal(&self, socket: &Socket) -> bool {
        let ToSocket { is_shut, is_refused, .. } = self.to_socket;
        self.is_unix && !(is_shut || is_refused || readiness(socket).contains(PollFlags::OUT))
    }

    pub(super) fn exchange_receipts(&mut self, socket: &Socket) {
        let Some(control) = &mut self.control else { return };
        if self.role == Role::Anchor {
            control.passed.inspect(|&count| socket.on_receipt(count));
            if !self.to_stream.is_refused && (self.to_stream.writing.is_none() || self.is_closed) {
                self.confirm_delivery();
            }
        } else if self.to_stream.ending != Some(Ending::Reset)
            && !self.to_stream.was_reset
            && socket.has_peer_read_all()
        {
            // See `unread`.
            control.due = Some(self.to_socket.taken);
        }
    }

    /// See `delivery`.
    fn confirm_delivery(&mut self) {
        let Self { to_socket, to_stream, .. } = self;
        let (kind, receipt) = match to_socket.is_refused {
            true => (Kind::Refusal, u64::MAX),
            false => (Kind::Receipt, to_socket.taken),
        };
        if receipt > to_socket.receipt.unwrap_or(0) {
            to_socket.receipt = Some(receipt);
            to_stream.writes.push_back(records::encode(kind, &to_socket.taken.to_be_bytes()));
        }
    }
}
