//! The bytes that come to one side of a channel, put back in their order.

use std::collections::BTreeMap;
use std::ops::Range;

use super::SEGMENTS_MAX;
use super::path::WINDOW_MAX;
use crate::datagram::Malformed;

#[derive(Default)]
pub(super) struct Incoming {
    /// This many bytes have been delivered.
    received: u32,
    /// Segments that wait behind a gap, by their offsets.
    held: BTreeMap<u32, Box<[u8]>>,
}

/// What a segment turned out to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Next,
    /// It has opened, widened or filled a gap.
    OutOfOrder,
    Repeat,
}

impl Incoming {
    pub fn received(&self) -> u32 {
        self.received
    }

    pub fn has_gaps(&self) -> bool {
        !self.held.is_empty()
    }

    /// Delivers all that the segment puts in order. Segments never overlap unless they are equal.
    pub fn take<E: From<Malformed>>(
        &mut self,
        offset: u32,
        bytes: &[u8],
        mut deliver: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<Arrival, E> {
        let end = offset + bytes.len() as u32;
        if offset < self.received || self.held.contains_key(&offset) {
            return Ok(Arrival::Repeat);
        }
        if offset > self.received {
            if end - self.received > WINDOW_MAX || self.held.len() >= SEGMENTS_MAX {
                return Err(Malformed("it is beyond the window").into());
            }
            self.held.insert(offset, bytes.into());
            return Ok(Arrival::OutOfOrder);
        }
        self.received = end;
        deliver(bytes)?;
        if !self.has_gaps() {
            return Ok(Arrival::Next);
        }
        while let Some(bytes) = self.held.remove(&self.received) {
            self.received += bytes.len() as u32;
            deliver(&bytes)?;
        }
        Ok(Arrival::OutOfOrder)
    }

    /// What is held, with neighbours joined.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> {
        let mut all = self.held.iter().map(|(&at, it)| at..at + it.len() as u32).peekable();
        std::iter::from_fn(move || {
            let mut range = all.next()?;
            while let Some(next) = all.next_if(|next| next.start == range.end) {
                range.end = next.end;
            }
            Some(range)
        })
    }
}
