//! Frames that are one *block* of bytes and a few small fields: a write, or a process's state.
//! They are decoded without copying the block.

use bytes::Bytes;
use postcard::de_flavors::{Flavor, Slice};

use super::{DecodeError, Frame, Message, ToInbox, ToTarget};
use crate::stream::Item;

/// No other field of such a frame is this long.
const BLOCK_BYTES_MIN: usize = 1 << 10;
/// A block keeps all of its frame in memory, and no budget counts the rest.
const REST_BYTES_MAX: usize = 256;

impl Frame {
    /// Whether `encode_part` costs little more than the copying of the part, however small that is.
    pub fn is_one_block(&self) -> bool {
        match &self.0 {
            Message::ToInbox { body: ToInbox::Write { item, .. }, .. } => item.parcels().is_empty(),
            message => matches!(message, Message::ToTarget { body: ToTarget::State(_), .. }),
        }
    }

    /// As `decode`, but the frame may share its memory with `bytes`.
    pub fn decode_sharing(bytes: &Bytes) -> Result<Self, DecodeError> {
        decode_around_block(bytes).map_or_else(|| Self::decode(bytes), Self::validate)
    }
}

fn decode_around_block(bytes: &Bytes) -> Option<Message> {
    let block_bytes_min = BLOCK_BYTES_MIN.max(bytes.len().saturating_sub(REST_BYTES_MAX));
    let input = Skipping { input: Slice::new(bytes), block_bytes_min, block: None };
    let mut decoder = postcard::Deserializer::from_flavor(input);
    let mut message = driftline_codec::compact::read(&mut decoder).ok()?;
    let ([], block) = decoder.finalize().ok()? else { return None };
    match (&mut message, block) {
        (_, None) => {}
        (
            Message::ToInbox {
                body: ToInbox::Write { item: Item::Data { bytes: place, .. }, .. },
                ..
            }
            | Message::ToTarget { body: ToTarget::State(place), .. },
            Some(block),
        ) if place.is_empty() => *place = bytes.slice_ref(block),
        _ => return None,
    }
    Some(message)
}

/// An input that passes the block off as empty, and remembers where it was.
struct Skipping<'a> {
    input: Slice<'a>,
    block_bytes_min: usize,
    block: Option<&'a [u8]>,
}

impl<'a> Flavor<'a> for Skipping<'a> {
    /// What follows the message, and the block.
    type Remainder = (&'a [u8], Option<&'a [u8]>);
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.input.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.input.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        let taken = self.input.try_take_n(count)?;
        if count < self.block_bytes_min {
            return Ok(taken);
        }
        self.block = Some(taken);
        Ok(&[])
    }

    fn finalize(self) -> postcard::Result<Self::Remainder> {
        Ok((self.input.finalize()?, self.block))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::{Id, MoveId, NodeId};

    #[test]
    fn a_large_block_is_shared_and_a_frame_of_the_wrong_length_is_refused() {
        for size in [0, 100, BLOCK_BYTES_MIN, 100_000] {
            let state: Bytes = (0..size).map(|at| at as u8).collect();
            let (id, mut bytes) = (MoveId(Id { birth: NodeId(1), serial: 1 }), Vec::new());
            Frame(Message::ToTarget { id, body: ToTarget::State(state.clone()) })
                .encode(&mut bytes);
            bytes.push(0);
            let (length, bytes) = (bytes.len() - 1, Bytes::from(bytes));
            assert!(Frame::decode_sharing(&bytes).is_err());
            assert!(Frame::decode_sharing(&bytes.slice(..length - 1)).is_err());
            let Frame(message) = Frame::decode_sharing(&bytes.slice(..length)).unwrap();
            let Message::ToTarget { body: ToTarget::State(decoded), .. } = message else {
                panic!()
            };
            assert_eq!(decoded, state);
            assert_eq!(bytes.as_ptr_range().contains(&decoded.as_ptr()), size >= BLOCK_BYTES_MIN);
        }
    }
}
