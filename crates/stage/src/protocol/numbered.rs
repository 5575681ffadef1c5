//! The messages that a client sends to a stage: its orders, and each input that the client feeds.
//!
//! A client that is on two nodes cannot know what became of a write whose node has died, so it writes
//! that again through the other. Each message therefore ends with its number, and the stage drops repeats.
//! The end of an input is a message too, since the stream itself has by then lost a writer.

use driftline_core::{CallError, Reply};
use serde::{Deserialize, Serialize};

/// The number, and then one byte for the kind.
const TRAILER_BYTES: usize = 9;
const DATA: u8 = 0;
const END: u8 = 1;
const CUT_SHORT: u8 = 2;
const DRY: u8 = 3;
const REPEATABLE: u8 = 4;
const END_FOR_NOW: u8 = 5;

#[derive(Clone, Copy)]
pub enum Message<'a> {
    Data(&'a [u8]),
    End,
    CutShort,
    /// See [`crate::Want::AtOnce`].
    Dry,
    /// Data that does no harm if it comes twice or late. Its number is ignored.
    Repeatable(&'a [u8]),
    /// One read is to get no bytes, as after Ctrl-D. It stands for `Reply::Done`, and is new in protocol 51.
    EndForNow,
}

/// The lowest number that is still to be sent, or to come.
#[derive(Default, Serialize, Deserialize)]
pub struct Sequence(u64);

impl Sequence {
    pub fn starting_at(number: u64) -> Self {
        Self(number)
    }

    pub fn encode(&mut self, message: Message) -> Vec<u8> {
        let (data, kind) = match message {
            Message::Data(data) => (data, DATA),
            Message::End => (&[][..], END),
            Message::CutShort => (&[][..], CUT_SHORT),
            Message::Dry => (&[][..], DRY),
            Message::Repeatable(data) => (data, REPEATABLE),
            Message::EndForNow => (&[][..], END_FOR_NOW),
        };
        self.0 += 1;
        [data, &(self.0 - 1).to_le_bytes(), &[kind]].concat()
    }

    /// Turns the result of a read into what its message stands for, unless that is a repeat. Only
    /// clients send messages to a stage, so the bytes of a pipe pass unchanged.
    pub(crate) fn decode(
        &mut self,
        result: Result<Reply, CallError>,
    ) -> Option<Result<Reply, CallError>> {
        let Ok(Reply::Data { mut chunks, passed, is_message: true }) = result else {
            return Some(result);
        };
        let trailer = chunks.last().and_then(|it| it.last_chunk::<TRAILER_BYTES>().copied());
        let (Some([number @ .., kind]), Some(last)) = (trailer, chunks.last_mut()) else {
            return Some(Err(CallError::Invalid("a message has no number".into())));
        };
        last.truncate(last.len() - TRAILER_BYTES);
        let number = u64::from_le_bytes(number);
        match kind {
            REPEATABLE => {}
            _ if number < self.0 => return None,
            _ => self.0 = number.saturating_add(1),
        }
        Some(match kind {
            DATA | REPEATABLE => Ok(Reply::Data { chunks, passed, is_message: true }),
            DRY => Err(CallError::WouldBlock),
            END => Ok(Reply::End),
            END_FOR_NOW => Ok(Reply::Done),
            _ => Err(CallError::WriterLost),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn data(bytes: &[u8], is_message: bool) -> Result<Reply, CallError> {
        Ok(Reply::Data { chunks: vec![bytes.to_vec().into()], passed: Vec::new(), is_message })
    }

    #[test]
    fn a_repeat_is_dropped_however_late_it_comes() {
        let (mut sent, mut received) = <(Sequence, Sequence)>::default();
        let all = [Message::Data(b"one"), Message::Data(b"two"), Message::End, Message::CutShort];
        let all = all.map(|it| sent.encode(it));
        assert_eq!(
            [0, 0, 1, 0, 2, 3].map(|at| received.decode(data(&all[at], true))),
            [
                Some(data(b"one", true)),
                None,
                Some(data(b"two", true)),
                None,
                Some(Ok(Reply::End)),
                Some(Err(CallError::WriterLost))
            ]
        );
        assert_eq!(received.decode(data(b"ab", false)), Some(data(b"ab", false)));
        assert!(matches!(received.decode(data(b"ab", true)), Some(Err(CallError::Invalid(_)))));
    }
}
