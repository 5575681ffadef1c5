//! How a stage and its anchor mark urgent bytes and the bounds of messages in a stream of bytes.
//!
//! Each record is a kind, a length of three bytes, and that many bytes.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::allowance::CHUNK_BYTES_MAX;

const HEADER_BYTES: usize = 4;

/// What one call reads from a socket, or writes to it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Piece {
    pub kind: Kind,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    Bytes,
    Urgent,
    Message,
    /// From the anchor of a Unix connection, with the count of what its socket has taken (`delivery`).
    Receipt,
    /// An anchor's last receipt. Its socket takes nothing more.
    Refusal,
    /// The server has shut its side down. The stream stays open for receipts.
    End,
}

impl Kind {
    pub fn is_data(self) -> bool {
        matches!(self, Self::Bytes | Self::Urgent | Self::Message)
    }
}

/// For a whole record.
pub(super) fn is_data(record: &[u8]) -> bool {
    record.first().is_some_and(|&kind| kind < Kind::Receipt as u8)
}

pub(super) fn encode(kind: Kind, data: &[u8]) -> Bytes {
    [&((kind as u32) << 24 | data.len() as u32).to_be_bytes(), data].concat().into()
}

/// Ordinary bytes come out as they come in, and only a message is gathered.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Decoder {
    /// The kind of the record that has begun, and how many of its bytes are still to come.
    begun: Option<(Kind, usize)>,
    /// The start of a header, or of a message.
    gathered: Vec<u8>,
}

impl Decoder {
    pub fn held_bytes(&self) -> usize {
        self.gathered.len()
    }

    /// Of the record or the header that has begun.
    pub fn missing_bytes(&self) -> usize {
        let of_header = HEADER_BYTES.saturating_sub(self.gathered.len()) % HEADER_BYTES;
        self.begun.map_or(of_header, |(_, left)| left)
    }

    /// `None` if these are no records.
    pub fn decode(&mut self, mut bytes: &[u8], pieces: &mut VecDeque<Piece>) -> Option<()> {
        loop {
            let Some((kind, left)) = &mut self.begun else {
                let wanted = HEADER_BYTES.checked_sub(self.gathered.len())?;
                self.gathered.extend(bytes.split_off(..wanted.min(bytes.len()))?);
                let [kind, high, middle, low] = self.gathered[..] else { return Some(()) };
                let kind = *[
                    Kind::Bytes,
                    Kind::Urgent,
                    Kind::Message,
                    Kind::Receipt,
                    Kind::Refusal,
                    Kind::End,
                ]
                .get(usize::from(kind))?;
                let length = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.begun = Some((kind, Some(length).filter(|&it| it <= CHUNK_BYTES_MAX)?));
                self.gathered.clear();
                continue;
            };
            let part = bytes.split_off(..bytes.len().min(*left))?;
            *left -= part.len();
            self.gathered.extend(part);
            if *left == 0 || (*kind == Kind::Bytes && !part.is_empty()) {
                let data = std::mem::take(&mut self.gathered).into();
                pieces.push_back(Piece { kind: *kind, data });
            }
            if *left > 0 {
                return Some(());
            }
            self.begun = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_the_same_wherever_their_stream_is_cut() {
        let records = [
            (Kind::Message, "whole"),
            (Kind::Bytes, "a"),
            (Kind::Urgent, "!"),
            (Kind::Message, ""),
        ];
        let stream = records.map(|(kind, text)| encode(kind, text.as_bytes())).concat();
        for size in 1..=stream.len() {
            let (mut decoder, mut pieces) = (Decoder::default(), VecDeque::new());
            stream.chunks(size).for_each(|part| decoder.decode(part, &mut pieces).unwrap());
            assert_eq!(pieces, records.map(|(kind, text)| Piece { kind, data: text.into() }));
        }
        assert_eq!(Decoder::default().decode(b"HTTP", &mut VecDeque::new()), None);
    }
}
