//! The bytes that one side of a channel has written and does not yet know to have arrived.

use std::collections::VecDeque;
use std::ops::Range;

use super::path::WINDOW_MAX;
use super::{SEGMENT_BYTES, SEGMENTS_MAX};

/// It holds no memory while it is empty.
#[derive(Default)]
pub(super) struct Outgoing {
    /// This many bytes of the stream have arrived without a gap.
    acknowledged: u32,
    /// The stream from `acknowledged` on begins at `start` in these.
    bytes: Vec<u8>,
    start: usize,
    /// The segments that have been sent, in the order of the stream.
    segments: VecDeque<Segment>,
    /// Of the segments that may still be on their way, and how many are known to be lost.
    flight_bytes: u32,
    lost: u32,
}

/// The bytes of one packet. If they are sent again, it is as the same segment.
struct Segment {
    range: Range<u32>,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Its latest packet has this stamp.
    Sent(u64),
    Lost,
    /// It has arrived, and waits behind a gap.
    Held,
}

impl Outgoing {
    pub fn write(&mut self, bytes: &[u8]) {
        if self.start > self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.start));
        }
        self.bytes.extend_from_slice(bytes);
    }

    pub fn acknowledged(&self) -> u32 {
        self.acknowledged
    }

    /// Whether they have been sent or not.
    pub fn unacknowledged(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    /// How many bytes of the stream have been sent at least once.
    pub fn sent(&self) -> u32 {
        self.segments.back().map_or(self.acknowledged, |last| last.range.end)
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unacknowledged().len() - (self.sent() - self.acknowledged) as usize
    }

    pub fn flight_bytes(&self) -> u32 {
        self.flight_bytes
    }

    pub fn lost_segments(&self) -> u32 {
        self.lost
    }

    pub fn has_losses(&self) -> bool {
        self.lost > 0
    }

    /// Whether the receiver could hold another segment, should an earlier one be lost.
    pub fn may_extend(&self) -> bool {
        self.segments.len() < SEGMENTS_MAX
            && self.sent() - self.acknowledged + SEGMENT_BYTES as u32 <= WINDOW_MAX
    }

    /// Takes the first lost segment, or else a new one, for the packet with this stamp.
    pub fn take_next(&mut self, stamp: u64) -> Range<u32> {
        if self.has_losses() {
            let at = self.segments.iter().position(|it| it.state == State::Lost);
            return self.repeat(at.expect("the count of lost segments is right"), stamp);
        }
        let length = self.unsent_bytes().min(SEGMENT_BYTES) as u32;
        let range = self.sent()..self.sent() + length;
        self.segments.push_back(Segment { range: range.clone(), state: State::Sent(stamp) });
        self.flight_bytes += length;
        range
    }

    /// Takes the oldest segment, whether or not it is known to be lost.
    pub fn take_first(&mut self, stamp: u64) -> Range<u32> {
        self.repeat(0, stamp)
    }

    pub fn bytes(&self, range: Range<u32>) -> &[u8] {
        &self.unacknowledged()[(range.start - self.acknowledged) as usize..][..range.len()]
    }

    /// Returns how many bytes are newly known to have arrived without a gap. `received` must be at
    /// most `sent`.
    pub fn on_received(&mut self, received: u32) -> u32 {
        let before = self.acknowledged;
        while self.segments.front().is_some_and(|first| first.range.end <= received) {
            self.change(0, State::Held);
            self.acknowledged = self.segments.pop_front().expect("it was just seen").range.end;
        }
        self.start += (self.acknowledged - before) as usize;
        if self.start == self.bytes.len() {
            *self = Self { acknowledged: self.acknowledged, ..Self::default() };
        }
        self.acknowledged - before
    }

    /// The receiver has had the packet stamped `echo`, and beyond the first gap it holds these ranges
    /// and no more. Returns the latest stamp of a packet that this shows to be lost.
    pub fn on_gaps(&mut self, echo: u64, ranges: impl Iterator<Item = Range<u32>>) -> Option<u64> {
        let (mut ranges, mut latest) = (ranges.peekable(), None);
        for at in 0..self.segments.len() {
            let Segment { range: Range { start, end }, state } = self.segments[at];
            while ranges.next_if(|held| held.end < end).is_some() {}
            match state {
                _ if ranges.peek().is_some_and(|held| held.start <= start) => {
                    self.change(at, State::Held);
                }
                State::Sent(stamp) if stamp < echo => {
                    self.change(at, State::Lost);
                    latest = latest.max(Some(stamp));
                }
                State::Sent(_) | State::Lost | State::Held => {}
            }
        }
        latest
    }

    fn repeat(&mut self, at: usize, stamp: u64) -> Range<u32> {
        self.change(at, State::Sent(stamp));
        self.segments[at].range.clone()
    }

    /// Keeps the counts in step.
    fn change(&mut self, at: usize, state: State) {
        let segment = &mut self.segments[at];
        let length = segment.range.len() as u32;
        match std::mem::replace(&mut segment.state, state) {
            State::Sent(_) => self.flight_bytes -= length,
            State::Lost => self.lost -= 1,
            State::Held => {}
        }
        match state {
            State::Sent(_) => self.flight_bytes += length,
            State::Lost => self.lost += 1,
            State::Held => {}
        }
    }
}
