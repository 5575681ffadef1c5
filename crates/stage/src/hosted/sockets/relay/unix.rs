//! What a relay adds for a Unix socket: receipts both ways, and a refusal that its program sees before it sends.

use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use rustix::net::{Shutdown, shutdown};

use super::{Ending, Next, Relay, Role, ToSocket};
use crate::hosted::sockets::records::{self, Kind};
use crate::hosted::sockets::socket::Socket;
use crate::sockets::socket_calls::{expects_seal, readiness};

/// A peer that reads no more has mostly closed or been lost. That news may follow, and says more.
const REFUSE_AFTER: Duration = Duration::from_secs(1);

impl Relay {
    /// For one that is done: whether its program may think that bytes were delivered which were not. Over TCP it
    /// could not be sure of that under a shell either.
    pub fn has_sent_in_vain(&self) -> bool {
        let is_short = self.to_stream.has_discarded || self.is_short();
        self.role == Role::Caller && self.is_unix && is_short && !self.delivery.is_told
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

    /// A server that has shut down for writing can still close with bytes unread. No read of its anchor's would show that.
    pub(super) fn note_reset_after_end(&mut self, ready: PollFlags) {
        let is_reset = self.to_stream.was_reset || ready.contains(PollFlags::ERR);
        if self.is_unix && self.role == Role::Anchor && is_reset && self.to_stream.ending.is_some()
        {
            (self.to_stream.ending, self.to_socket.is_refused) = (Some(Ending::Reset), true);
        }
    }

    /// Only the end of the stream says whether such a server's close was a reset.
    pub(super) fn awaits_anchors_end(&self) -> bool {
        let ToSocket { is_shut, is_refused, has_ended, .. } = self.to_socket;
        self.hears_receipts() && is_shut && !is_refused && !has_ended
    }

    /// Though both sides have shut down for writing, that can happen until the server has read all.
    pub(super) fn may_yet_be_reset(&self, socket: &Socket) -> bool {
        let Self { to_socket, to_stream, .. } = self;
        let has_ended = matches!(to_stream.ending, Some(Ending::Unproved | Ending::Clean));
        match self.role {
            _ if !socket.is_unix || !has_ended || self.is_lost => false,
            Role::Anchor => {
                (to_socket.is_shut || socket.was_shut)
                    && !to_stream.is_refused
                    && !socket.has_peer_read_all()
            }
            // A program that has closed its socket with no shutdown has left no seal.
            Role::Caller => self.awaits_anchors_end() && expects_seal(socket),
            Role::Callee => false,
        }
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
        let is_idle = to_socket.reading.is_some() && to_socket.pieces.is_empty();
        let is_due =
            to_stream.is_refused && to_stream.ending.is_none() && !to_stream.has_passed_refusal;
        if !(socket.is_unix && !self.is_lost && is_idle && is_due) {
            return Next::Event;
        } else if to_stream.refused_at.get_or_insert_with(Instant::now).elapsed() < REFUSE_AFTER {
            return Next::Look;
        }
        to_stream.has_passed_refusal = true;
        if self.role == Role::Anchor {
            shutdown(socket, Shutdown::Read).ok();
            return Next::Event;
        }
        Next::Refuse
    }

    /// How long a server has had no room to write for what is kept, while the receipt that would free that waits
    /// behind an upload which the server does not read. To free it unasked could hide a reset from the server.
    pub(super) fn standstill(&mut self, socket: &Socket) -> Option<Duration> {
        let ToSocket { pieces, stuck, taken, .. } = &mut self.to_socket;
        let is_stuck =
            !pieces.is_empty() && self.to_stream.writes.is_empty() && socket.blocks_peer();
        stuck.take_if(|it| !is_stuck || it.1 != *taken);
        is_stuck.then(|| stuck.get_or_insert_with(|| (Instant::now(), *taken)).0.elapsed())
    }

    pub(super) fn give_receipt(&mut self, socket: &Socket) {
        match self.role {
            _ if !socket.is_unix || self.decoder.is_none() || self.to_stream.is_refused => {}
            Role::Anchor => self.confirm_delivery(),
            Role::Caller | Role::Callee => self.confirm_reading(socket),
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

    /// See `unread`. After a half-close the server reads a clean end, whatever is left unread.
    fn confirm_reading(&mut self, socket: &Socket) {
        let Self { to_socket, to_stream, .. } = self;
        if to_stream.is_shut || to_stream.was_reset {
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
}
