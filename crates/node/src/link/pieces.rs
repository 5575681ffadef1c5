//! How frames lie in a link's stream of bytes, and their reassembly.
//!
//! Each piece starts with a 32-bit word: its length, and a flag for a chunk. A piece that is not a
//! chunk is a whole frame. A chunk starts with its lane and the length of its whole frame, and
//! continues the frame that its lane has begun.

use std::collections::HashMap;

use driftline_core::FRAME_BYTES_MAX;

use super::fault::Fault;

/// A longer frame is large, and travels in chunks of this size.
pub(super) const CHUNK_BYTES: usize = 16 << 10;
/// How many large frames one link may have under way.
pub(super) const LANES_MAX: usize = 32;

const WORD_BYTES: usize = 4;
const CHUNK_HEADER_BYTES: usize = 12;
const CHUNK_FLAG: u32 = 1 << 31;

/// Appends what `encode` writes as one piece. If that is large, returns it instead.
pub(super) fn put_whole(into: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) -> Option<Vec<u8>> {
    let start = into.len();
    into.extend([0; WORD_BYTES]);
    encode(into);
    let length = into.len() - start - WORD_BYTES;
    if length > CHUNK_BYTES {
        let large = into.split_off(start + WORD_BYTES);
        into.truncate(start);
        return Some(large);
    }
    into[start..][..WORD_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    None
}

/// Appends the chunk of `frame` that starts at `offset`, and returns the next one's offset.
pub(super) fn put_chunk(into: &mut Vec<u8>, lane: u64, frame: &[u8], offset: usize) -> usize {
    let end = frame.len().min(offset + CHUNK_BYTES);
    into.extend(((CHUNK_HEADER_BYTES + end - offset) as u32 | CHUNK_FLAG).to_le_bytes());
    into.extend(lane.to_le_bytes());
    into.extend((frame.len() as u32).to_le_bytes());
    into.extend(&frame[offset..end]);
    end
}

pub(super) type Deliver<'a> = dyn FnMut(&[u8]) -> Result<(), Fault> + 'a;

#[derive(Default)]
pub(super) struct Reassembly {
    /// The start of a piece whose rest has not come.
    partial: Vec<u8>,
    lanes: HashMap<u64, Vec<u8>>,
}

impl Reassembly {
    /// Delivers each frame that `bytes` complete.
    pub fn feed(&mut self, mut bytes: &[u8], deliver: &mut Deliver) -> Result<(), Fault> {
        while !self.partial.is_empty() {
            let missing = piece_bytes(&self.partial)? - self.partial.len();
            if missing == 0 {
                let piece = std::mem::take(&mut self.partial);
                self.take(&piece, deliver)?;
            } else if bytes.is_empty() {
                return Ok(());
            } else {
                let (more, rest) = bytes.split_at(missing.min(bytes.len()));
                self.partial.extend(more);
                bytes = rest;
            }
        }
        while let Some((piece, rest)) = bytes.split_at_checked(piece_bytes(bytes)?) {
            self.take(piece, deliver)?;
            bytes = rest;
        }
        self.partial.extend(bytes);
        Ok(())
    }

    fn take(&mut self, piece: &[u8], deliver: &mut Deliver) -> Result<(), Fault> {
        let short = || Fault::Malformed("a chunk without a header");
        let (word, body) = piece.split_first_chunk().ok_or_else(short)?;
        if u32::from_le_bytes(*word) & CHUNK_FLAG == 0 {
            return deliver(body);
        }
        let (lane, body) = body.split_first_chunk().ok_or_else(short)?;
        let (total, chunk) = body.split_first_chunk().ok_or_else(short)?;
        let (lane, total) = (u64::from_le_bytes(*lane), u32::from_le_bytes(*total) as usize);

        let mut frame = self.lanes.remove(&lane).unwrap_or_default();
        if total > FRAME_BYTES_MAX || frame.len() + chunk.len() > total {
            return Err(Fault::Malformed("a frame that is too long"));
        }
        if self.lanes.len() >= LANES_MAX || frame.try_reserve_exact(total - frame.len()).is_err() {
            return Err(Fault::Malformed("too many large frames at once"));
        }
        frame.extend(chunk);
        if frame.len() < total {
            self.lanes.insert(lane, frame);
            return Ok(());
        }
        self.lanes.shrink_to_fit();
        deliver(&frame)
    }
}

/// The length of the piece that `bytes` begin, or the least that it can be.
fn piece_bytes(bytes: &[u8]) -> Result<usize, Fault> {
    let Some(word) = bytes.first_chunk() else { return Ok(WORD_BYTES) };
    match (u32::from_le_bytes(*word) & !CHUNK_FLAG) as usize {
        length if length <= CHUNK_HEADER_BYTES + CHUNK_BYTES => Ok(WORD_BYTES + length),
        _ => Err(Fault::Malformed("a piece that is too long")),
    }
}
