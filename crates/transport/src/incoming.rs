//! The bytes that come to one side of a channel, put back in their order.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::limits::{SEGMENTS_MAX, SPAN_BYTES_MAX};

#[derive(Default)]
pub(crate) struct Incoming {
    /// This many bytes have been delivered.
    received: u64,
    /// Segments that wait behind a gap, by their offsets. They overlap if the sender has split one.
    held: BTreeMap<u64, Box<[u8]>>,
    held_bytes: usize,
}

impl Incoming {
    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn has_gaps(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn has_room_for(&self, offset: u64, bytes: &[u8]) -> bool {
        let is_full = self.held.len() >= SEGMENTS_MAX || self.held_bytes as u64 >= SPAN_BYTES_MAX;
        offset + bytes.len() as u64 <= self.received + SPAN_BYTES_MAX
            && (!is_full || offset <= self.received || bytes.is_empty())
    }

    /// Delivers all that the segment puts in order.
    pub fn insert(&mut self, offset: u64, bytes: &[u8], mut deliver: impl FnMut(&[u8])) {
        if offset > self.received {
            let known_bytes = self.held.get(&offset).map_or(0, |known| known.len());
            if bytes.len() > known_bytes {
                self.held_bytes += bytes.len() - known_bytes;
                self.held.insert(offset, bytes.into());
            }
            return;
        }
        self.deliver_new(offset, bytes, &mut deliver);
        while let Some(first) = self.held.first_entry().filter(|it| *it.key() <= self.received) {
            let (offset, bytes) = first.remove_entry();
            self.held_bytes -= bytes.len();
            self.deliver_new(offset, &bytes, &mut deliver);
        }
    }

    /// What is held, with neighbours joined.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let mut all = self.held.iter().map(|(&at, it)| at..at + it.len() as u64).peekable();
        std::iter::from_fn(move || {
            let mut range = all.next()?;
            while let Some(next) = all.next_if(|next| next.start <= range.end) {
                range.end = range.end.max(next.end);
            }
            Some(range)
        })
    }

    fn deliver_new(&mut self, offset: u64, bytes: &[u8], deliver: &mut impl FnMut(&[u8])) {
        if let Some(new @ [_, ..]) = bytes.get((self.received - offset) as usize..) {
            self.received += new.len() as u64;
            deliver(new);
        }
    }
}
