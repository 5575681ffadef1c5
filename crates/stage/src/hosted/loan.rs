//! The calls by which a kernel pipe's bytes are borrowed from a shared stream, and given back.

use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Interest, Reply, Request};
use serde::{Deserialize, Serialize};

use super::turn::{CHUNK_BYTES, Turn};
use super::watch::Watch;

/// How long the other readers have the stream to themselves after bytes have gone back. It doubles
/// while the program reads nothing, so that an idle one seldom holds them up.
const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(320);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Loan {
    state: State,
    recall: Watch,
    pause: Duration,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    /// No other reader has asked for the bytes, if there are any.
    #[default]
    Unwanted,
    Recalled,
    GoingBack(CallId),
    /// The bytes have gone back, and the pause has yet to begin.
    Returned,
    /// They cannot go back.
    Kept,
}

impl Loan {
    /// Makes the call that brings more bytes, or the pause before that.
    pub fn borrow(&mut self, turn: &mut Turn, from: Descriptor) -> CallId {
        self.recall.stop(turn);
        if take(&mut self.state) == State::Returned {
            self.pause = self.pause.saturating_mul(2).clamp(PAUSE_MIN, PAUSE_MAX);
            return turn.cx.call_within(Request::Wait(Vec::new()), Some(self.pause));
        }
        turn.cx.call(Request::BorrowBytes { from, max: CHUNK_BYTES as u32 })
    }

    pub fn note_use(&mut self, bytes: usize) {
        if bytes > 0 {
            self.pause = Duration::ZERO;
        }
    }

    pub fn await_recall(&mut self, turn: &mut Turn, on: Descriptor) {
        if self.state == State::Unwanted {
            self.recall.start(turn, on, &[Interest::Recalled]);
        }
    }

    pub fn is_recalled(&self) -> bool {
        self.state == State::Recalled
    }

    pub fn is_going_back(&self) -> bool {
        matches!(self.state, State::GoingBack(_))
    }

    /// Whether what is unused is to go back now.
    pub fn is_due(&self, is_leaving: bool) -> bool {
        self.is_recalled() || (is_leaving && self.state == State::Unwanted)
    }

    pub fn give_back(&mut self, turn: &mut Turn, to: Descriptor, bytes: usize) -> CallId {
        self.recall.stop(turn);
        let call = turn.cx.call(Request::GiveBack { to, bytes: bytes as u32 });
        self.state = State::GoingBack(call);
        call
    }

    pub fn is_watch(&self, call: CallId) -> bool {
        self.recall.awaits(call)
    }

    /// Says whether this was the recall or the giving back, and empties `unused` if that has gone.
    pub fn completed(
        &mut self,
        call: CallId,
        result: &Result<Reply, CallError>,
        unused: &mut Bytes,
    ) -> bool {
        if self.recall.completed(call) {
            // If the wait was refused, nobody knows whether the bytes are wanted.
            self.state = State::Recalled;
            return true;
        }
        if self.state != State::GoingBack(call) {
            return false;
        }
        self.state = match result {
            Ok(_) | Err(CallError::Unknown) => {
                *unused = Bytes::new();
                State::Returned
            }
            Err(CallError::Overloaded) => State::Recalled,
            Err(_) => State::Kept,
        };
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_may_have_gone_back_are_not_fed_to_the_program() {
        for (error, left) in [(CallError::Unknown, 0), (CallError::Lost, 5)] {
            let mut loan = Loan { state: State::GoingBack(CallId(1)), ..Loan::default() };
            let mut unused = Bytes::from_static(b"bytes");
            assert!(loan.completed(CallId(1), &Err(error), &mut unused));
            assert_eq!(unused.len(), left);
        }
    }
}
