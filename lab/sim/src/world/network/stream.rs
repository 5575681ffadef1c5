//! One direction of a channel, above the transport. The transport carries as many bytes as the items
//! would take, and an item arrives when the last of its bytes has been delivered.

use std::collections::VecDeque;

use driftline_transport::{Backlog, Priority};

use super::Payload;
use super::wire::Item;

/// What a frame takes beyond its payload.
const FRAMING_BYTES: usize = 40;
/// The daemon sends a longer frame in chunks, which the frames of other lanes overtake.
const SMALL_BYTES_MAX: usize = 16 << 10;

pub(super) struct Stream<F> {
    small: VecDeque<Item<F>>,
    /// Large frames, and those behind them in their lanes. So many bytes of the first have been pulled.
    large: VecDeque<Item<F>>,
    large_pulled: usize,
    /// Those that have been pulled, each with the offset of its end.
    pulled: VecDeque<(usize, Item<F>)>,
    written_bytes: usize,
    pulled_bytes: usize,
    delivered_bytes: usize,
}

impl<F: Payload> Stream<F> {
    pub fn new() -> Self {
        let (small, large, pulled) = Default::default();
        let [large_pulled, written_bytes, pulled_bytes, delivered_bytes] = [0; 4];
        Self { small, large, large_pulled, pulled, written_bytes, pulled_bytes, delivered_bytes }
    }

    pub fn push(&mut self, item: Item<F>) {
        self.written_bytes += length(&item);
        let is_held_up = self.large.iter().any(|large| large.lane() == item.lane());
        let is_large = is_held_up || item.bytes() > SMALL_BYTES_MAX;
        if is_large { &mut self.large } else { &mut self.small }.push_back(item);
    }

    pub fn backlog(&self) -> Option<Backlog> {
        let priority = match self.small.iter().map(Item::bytes).min() {
            Some(0) => Priority::Control,
            Some(_) => Priority::Small,
            None => Priority::Bulk,
        };
        let bytes = self.written_bytes - self.pulled_bytes;
        (bytes > 0).then_some(Backlog { bytes, priority, is_question: false })
    }

    pub fn pull(&mut self, bytes_wanted: usize, into: &mut Vec<u8>) {
        let start = self.pulled_bytes;
        for item in self.small.drain(..) {
            self.pulled_bytes += length(&item);
            self.pulled.push_back((self.pulled_bytes, item));
        }
        if let Some(left) = self.large.front().map(|first| length(first) - self.large_pulled) {
            self.pulled_bytes += left.min(bytes_wanted);
            self.large_pulled += left.min(bytes_wanted);
            if left <= bytes_wanted {
                self.large_pulled = 0;
                self.pulled.extend(self.large.pop_front().map(|item| (self.pulled_bytes, item)));
            }
        }
        into.extend((start..self.pulled_bytes).map(byte_at));
    }

    /// Returns the items that these bytes complete.
    pub fn deliver(&mut self, bytes: &[u8]) -> impl Iterator<Item = Item<F>> + use<'_, F> {
        let expected = (self.delivered_bytes..self.pulled_bytes).take(bytes.len()).map(byte_at);
        assert!(expected.eq(bytes.iter().copied()), "the transport delivered wrong bytes");
        self.delivered_bytes += bytes.len();
        let count = self.pulled.partition_point(|&(end, _)| end <= self.delivered_bytes);
        self.pulled.drain(..count).map(|(_, item)| item)
    }
}

fn length<F: Payload>(item: &Item<F>) -> usize {
    FRAMING_BYTES + item.bytes()
}

fn byte_at(offset: usize) -> u8 {
    (offset % 251) as u8
}
