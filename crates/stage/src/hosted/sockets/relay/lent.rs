//! What a relay adds for a connection that a door has lent, until the program accepts it. See `server`.

use bytes::Bytes;
use driftline_core::Descriptor;
use driftline_service::door::offer::{Peers, Reader, Word};
use rustix::event::PollFlags;

use super::Relay;
use crate::hosted::sockets::records::{Kind, Piece};

impl Relay {
    pub fn lent(stream: Descriptor) -> Self {
        Self { offer: Some(Reader::default()), lent: Some(Vec::new()), ..Self::plain(stream) }
    }

    pub fn is_lent(&self) -> bool {
        self.lent.is_some()
    }

    pub fn peers(&self) -> Option<Peers> {
        self.offer.as_ref()?.peers
    }

    /// The door wants it back, or has gone while the program could not accept it.
    pub fn is_recalled(&self) -> bool {
        self.offer.as_ref().is_some_and(|it| it.has_ended)
            || self.socket.is_none() && self.to_socket.has_ended
    }

    /// It has been taken out of the program's backlog, and is as if it had never been dialled.
    pub fn on_withdrawn(&mut self) {
        let early = self.lent.iter().filter(|it| !it.is_empty());
        self.to_socket.pieces =
            early.map(|it| Piece { kind: Kind::Bytes, data: it.clone().into() }).collect();
        (self.socket, self.ends, self.cookie) = (None, None, None);
        (self.to_socket.is_refused, self.to_stream.was_reset, self.to_stream.is_suspect) =
            (false, false, false);
    }

    pub fn tell_door(&mut self, word: Word) {
        self.lent.take_if(|_| word != Word::Overdue);
        self.to_stream.writes.push_back(Bytes::from(vec![word as u8]));
    }

    /// For one that has no socket.
    pub fn give_back(&mut self) {
        self.tell_door(Word::Returned);
        (self.is_closed, self.to_socket.is_refused) = (true, true);
        self.drop_pieces();
    }

    /// Resets a connection that will never reach the program.
    pub fn turn_away(&mut self) {
        (self.lent, self.is_lost, self.is_closed) = (None, true, true);
    }

    /// Only a program that has accepted can send bytes or an end, so its answer need not wait for the supervisor's
    /// word. A reset proves nothing, since that is how the supervisor withdraws a connection.
    pub(super) fn note_acceptance(&mut self, ready: PollFlags) {
        if self.is_lent() && ready & (PollFlags::IN | PollFlags::HUP) == PollFlags::IN {
            self.tell_door(Word::Accepted);
        }
    }

    /// The only write that is due, if it is a word to the door that the program's first bytes can go along with.
    pub(super) fn unsent_word(&self) -> Option<&Bytes> {
        let writes = &self.to_stream.writes;
        let is_alone =
            self.offer.is_some() && self.to_stream.writing.is_none() && writes.len() == 1;
        writes.front().filter(|it| is_alone && it.len() == 1)
    }
}
