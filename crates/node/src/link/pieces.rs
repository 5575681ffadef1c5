//! How frames lie in a link's stream of bytes, and their reassembly.
//!
//! Each piece starts with a 32-bit word: its length, and flags. Without one, it is a whole frame. A
//! *chunk* starts with its lane and the length of its whole frame, and continues the frame that its
//! lane has begun. A *go* names a lane of the other direction, for whose huge frame there is room.

use driftline_core::FRAME_BYTES_MAX;
use rustc_hash::FxHashMap;

use super::fault::Fault;

/// A longer frame is large, and travels in chunks of this size. With its header, a chunk fills
/// one TLS record, and so seldom has to be pieced together from two.
pub(super) const CHUNK_BYTES: usize = (16 << 10) - WORD_BYTES - CHUNK_HEADER_BYTES;
/// How many large frames one link may have under way.
pub(super) const LANES_MAX: usize = 8;
/// A longer frame is huge: it stops here until its receiver says go. That has usually come by then.
pub(super) const UNASKED_BYTES_MAX: usize = 9 * CHUNK_BYTES;

const WORD_BYTES: usize = 4;
const CHUNK_HEADER_BYTES: usize = 12;
const CHUNK_FLAG: u32 = 1 << 31;
const GO_FLAG: u32 = 1 << 30;
const FLAGS: u32 = CHUNK_FLAG | GO_FLAG;

/// Appends what `encode` writes as one piece, and says so, unless that proves to be large.
pub(super) fn put_whole(into: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) -> bool {
    let start = into.len();
    into.extend([0; WORD_BYTES]);
    encode(into);
    let length = into.len() - start - WORD_BYTES;
    if length > CHUNK_BYTES {
        into.truncate(start);
        return false;
    }
    into[start..][..WORD_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    true
}

pub(super) fn put_chunk(into: &mut Vec<u8>, lane: u64, frame_bytes: usize, chunk: &[u8]) {
    into.extend(((CHUNK_HEADER_BYTES + chunk.len()) as u32 | CHUNK_FLAG).to_le_bytes());
    into.extend(lane.to_le_bytes());
    into.extend((frame_bytes as u32).to_le_bytes());
    into.extend(chunk);
}

pub(super) fn put_go(into: &mut Vec<u8>, lane: u64) {
    into.extend((size_of_val(&lane) as u32 | GO_FLAG).to_le_bytes());
    into.extend(lane.to_le_bytes());
}

pub(super) enum News {
    /// The peer has begun a huge frame, and needs room for it.
    Begun { lane: u64, bytes: usize },
    /// The peer's huge frame needs its room no more.
    Whole(u64),
    /// The peer has room for our huge frame.
    Go(u64),
}

pub(super) type Deliver<'a> = dyn FnMut(&[u8]) -> Result<(), Fault> + 'a;

#[derive(Default)]
pub(super) struct Reassembly {
    /// The start of a piece whose rest has not come.
    partial: Vec<u8>,
    lanes: FxHashMap<u64, Vec<u8>>,
    news: Vec<News>,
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

    /// What the link must act on, since this was last asked.
    pub fn take_news(&mut self) -> Vec<News> {
        std::mem::take(&mut self.news)
    }

    fn take(&mut self, piece: &[u8], deliver: &mut Deliver) -> Result<(), Fault> {
        let short = || Fault::Malformed("a piece without its header");
        let (word, body) = piece.split_first_chunk().ok_or_else(short)?;
        let flags = u32::from_le_bytes(*word) & FLAGS;
        if flags == 0 {
            return deliver(body);
        }
        let (lane, body) = body.split_first_chunk().ok_or_else(short)?;
        let lane = u64::from_le_bytes(*lane);
        if flags == GO_FLAG {
            self.news.push(News::Go(lane));
            return Ok(());
        }
        let (total, chunk) = body.split_first_chunk().ok_or_else(short)?;
        self.take_chunk(lane, u32::from_le_bytes(*total) as usize, chunk, deliver)
    }

    fn take_chunk(
        &mut self,
        lane: u64,
        total: usize,
        chunk: &[u8],
        deliver: &mut Deliver,
    ) -> Result<(), Fault> {
        let mut frame = self.lanes.remove(&lane).unwrap_or_default();
        let (filled, huge) = (frame.len() + chunk.len(), total > UNASKED_BYTES_MAX);
        if chunk.is_empty() || filled > total || total > FRAME_BYTES_MAX {
            return Err(Fault::Malformed("a chunk that does not fit its frame"));
        }
        let capacity = if huge && filled <= UNASKED_BYTES_MAX { UNASKED_BYTES_MAX } else { total };
        if self.lanes.len() >= LANES_MAX || frame.try_reserve_exact(capacity - frame.len()).is_err()
        {
            return Err(Fault::Malformed("too many large frames at once"));
        }
        if huge && frame.is_empty() {
            self.news.push(News::Begun { lane, bytes: total });
        }
        frame.extend(chunk);
        if filled < total {
            self.lanes.insert(lane, frame);
            return Ok(());
        }
        if huge {
            self.news.push(News::Whole(lane));
        }
        self.lanes.shrink_to_fit();
        deliver(&frame)
    }
}

/// The length of the piece that `bytes` begin, or the least that it can be.
fn piece_bytes(bytes: &[u8]) -> Result<usize, Fault> {
    let Some(word) = bytes.first_chunk() else { return Ok(WORD_BYTES) };
    match (u32::from_le_bytes(*word) & !FLAGS) as usize {
        length if length <= CHUNK_HEADER_BYTES + CHUNK_BYTES => Ok(WORD_BYTES + length),
        _ => Err(Fault::Malformed("a piece that is too long")),
    }
}
