//! The bytes that processes write, and how a reader names the bytes that it gets.
//!
//! Every eight bytes of a record are a keyed permutation of the record's id and of how many of its
//! bytes are left. So a record needs no header, looks like noise, and any word of it says where it
//! belongs. A damaged word names a record that nobody wrote, which the checker reports.

use std::fmt;

use serde::{Deserialize, Serialize};

const WORD: usize = 8;
const LEFT_BITS: u32 = 22;

/// Names a record within a run. Must be below `1 << RecordId::BITS`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId(pub u64);

impl RecordId {
    pub const BITS: u32 = u64::BITS - LEFT_BITS;
}

/// What one write holds. From 8 bytes to `Record::BYTES_MAX`, if it is to be read.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub id: RecordId,
    pub len: u32,
}

impl Record {
    pub const BYTES_MAX: u32 = 1 << LEFT_BITS;

    /// The piece that a reader makes of the whole record.
    pub fn whole(self) -> Piece {
        Piece { record: self.id, left: self.len, len: self.len }
    }
}

/// `len` verified bytes of a record, beginning `left` bytes before its end.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub record: RecordId,
    pub left: u32,
    pub len: u32,
}

/// Makes the bytes of one run's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    key: u64,
}

impl Records {
    pub fn new(seed: u64) -> Self {
        Self { key: scramble(seed ^ 0x6472_6966_746c_696e) }
    }

    pub fn bytes(self, record: Record) -> Vec<u8> {
        let mut bytes = vec![0; record.len as usize];
        self.fill(record.id, &mut bytes);
        bytes
    }

    /// Fills `bytes` with the record of that length. Any length will do for bytes that no `Parser`
    /// sees, such as a process's state.
    pub fn fill(self, id: RecordId, bytes: &mut [u8]) {
        let mut place = place(id, bytes.len() as u64);
        let (words, tail) = bytes.as_chunks_mut::<WORD>();
        for word in words {
            *word = self.word(place);
            place = place.wrapping_sub(WORD as u64);
        }
        tail.copy_from_slice(&self.word(place)[..tail.len()]);
    }

    fn word(self, place: u64) -> [u8; WORD] {
        scramble(place.wrapping_add(self.key)).to_le_bytes()
    }

    fn identify(self, word: [u8; WORD]) -> (RecordId, u32) {
        let place = unscramble(u64::from_le_bytes(word)).wrapping_sub(self.key);
        (RecordId(place >> LEFT_BITS), (place as u32 & (Record::BYTES_MAX - 1)) + 1)
    }
}

/// Names the bytes that one descriptor reads. It is a few words long, and moves with its process.
///
/// A stream's only reader may read any number of bytes at a time. Where several descriptors ever
/// read one stream, each read must begin a multiple of eight bytes into a record: read whole
/// records, or keep all sizes multiples of eight.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parser {
    /// The record being read, with the length that it had left when this parser met it.
    current: Option<Record>,
    left: u32,
    /// The start of a word that a read cut short. It is named when the rest comes.
    partial: [u8; WORD],
    partial_len: u8,
}

impl Parser {
    /// Appends the names of `bytes` to `pieces`, and calls `finished` for each record that they end.
    /// Feed the chunks of one read into the same `pieces`.
    pub fn feed(
        &mut self,
        records: Records,
        mut bytes: &[u8],
        pieces: &mut Vec<Piece>,
        mut finished: impl FnMut(Record),
    ) {
        while !bytes.is_empty() {
            let run = self.run_length(records, bytes);
            let piece = if let (Some(record), 1..) = (self.current, run) {
                bytes = &bytes[run..];
                Piece { record: record.id, left: self.left, len: run as u32 }
            } else if let Some(piece) = self.take_word(records, &mut bytes) {
                piece
            } else {
                return;
            };
            self.left = piece.left - piece.len;
            match pieces.last_mut() {
                Some(last) if last.is_followed_by(piece) => last.len += piece.len,
                _ => pieces.push(piece),
            }
            if self.left == 0 {
                self.current.take().map(&mut finished);
            }
        }
    }

    /// How many bytes of whole words at the front of `bytes` continue the current record.
    fn run_length(&self, records: Records, bytes: &[u8]) -> usize {
        let (Some(record), 0) = (self.current, self.partial_len) else { return 0 };
        let (words, _) = bytes[..bytes.len().min(self.left as usize)].as_chunks::<WORD>();
        let mut place = place(record.id, self.left.into());
        let matches = |word: &&[u8; WORD]| {
            let expected = records.word(place);
            place = place.wrapping_sub(WORD as u64);
            **word == expected
        };
        words.iter().take_while(matches).count() * WORD
    }

    /// Names the next word, or the record's short last one, unless `bytes` runs out first.
    fn take_word(&mut self, records: Records, bytes: &mut &[u8]) -> Option<Piece> {
        let tail = self.current.filter(|_| (self.left as usize) < WORD);
        let want = if tail.is_some() { self.left as usize } else { WORD };
        let have = usize::from(self.partial_len);
        let (taken, rest) = bytes.split_at(bytes.len().min(want - have));
        self.partial[have..have + taken.len()].copy_from_slice(taken);
        self.partial_len += taken.len() as u8;
        *bytes = rest;
        if usize::from(self.partial_len) < want {
            return None;
        }
        self.partial_len = 0;
        if let Some(record) = tail {
            let expected = records.word(place(record.id, self.left.into()));
            if self.partial[..want] == expected[..want] {
                return Some(Piece { record: record.id, left: self.left, len: self.left });
            }
            self.current = None;
            return Some(Piece { record: RecordId(u64::MAX), left: self.left, len: self.left });
        }
        let (id, left) = records.identify(self.partial);
        if self.current.is_none_or(|record| record.id != id || self.left != left) {
            self.current = Some(Record { id, len: left });
        }
        Some(Piece { record: id, left, len: left.min(WORD as u32) })
    }
}

impl Piece {
    fn is_followed_by(self, next: Piece) -> bool {
        self.record == next.record && self.left.checked_sub(self.len) == Some(next.left)
    }
}

fn place(id: RecordId, left: u64) -> u64 {
    (id.0 << LEFT_BITS).wrapping_add(left).wrapping_sub(1)
}

const FIRST: u64 = 0x9e37_79b9_7f4a_7c15;
const SECOND: u64 = 0xd6e8_feb8_6659_fd93;

/// A permutation of 64-bit numbers that turns neighbours into noise.
pub(crate) fn scramble(number: u64) -> u64 {
    fold_halves(fold_halves(number.wrapping_mul(FIRST)).wrapping_mul(SECOND))
}

fn unscramble(number: u64) -> u64 {
    let half_way = fold_halves(number).wrapping_mul(const { inverse(SECOND) });
    fold_halves(half_way).wrapping_mul(const { inverse(FIRST) })
}

/// Its own inverse.
fn fold_halves(number: u64) -> u64 {
    number ^ (number >> 32)
}

/// Newton's method: an odd number is its own inverse to 3 bits, and each round doubles that.
const fn inverse(odd: u64) -> u64 {
    let (mut inverse, mut bits) = (odd, 3);
    while bits < u64::BITS {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse)));
        bits *= 2;
    }
    inverse
}

impl fmt::Debug for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "r{}", self.0)
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}({} bytes)", self.id, self.len)
    }
}

impl fmt::Debug for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}({} of its last {} bytes)", self.record, self.len, self.left)
    }
}
