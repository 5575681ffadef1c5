//! The bytes that one side of a channel has taken from its driver, and does not yet know to have arrived.

use std::collections::VecDeque;
use std::ops::Range;

use driftline_mesh::Time;

use crate::deque::Deque;
use crate::limits::SEGMENTS_MAX;
use crate::packet::{Ack, SMALL_BODY_BYTES};

/// It holds no memory while it is empty.
#[derive(Default)]
pub(crate) struct Outgoing {
    /// This many bytes of the stream have arrived without a gap.
    acknowledged: u64,
    /// The stream from `acknowledged` on, as the driver gave it, each block with the offset of its end.
    blocks: Deque<(u64, Vec<u8>)>,
    /// The segments that have been sent, in the order of the stream.
    segments: Deque<Segment>,
    /// Those that may still be on their way.
    flight: Amount,
    /// When each lost segment may be sent again, and its offset. The first is still lost.
    repeats: VecDeque<(Time, u64)>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Amount {
    pub packets: u32,
    pub bytes: u64,
}

/// What an acknowledgement has shown for the first time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub arrived: Amount,
    /// Of packets that are too large to pass on every path.
    pub has_large_arrived: bool,
    pub has_large_vanished: bool,
}

/// The bytes of one packet.
struct Segment {
    range: Range<u64>,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Its latest packet has this number.
    Sent(u64),
    Lost,
    Arrived,
}

impl Outgoing {
    /// Lets `append` add to the end of the stream.
    pub fn extend<T>(&mut self, append: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let mut block = Vec::new();
        let result = append(&mut block);
        if !block.is_empty() {
            self.blocks.push_back((self.end() + block.len() as u64, block));
        }
        result
    }

    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    /// How many bytes of the stream have been sent at least once.
    pub fn sent(&self) -> u64 {
        self.segments.back().map_or(self.acknowledged, |last| last.range.end)
    }

    /// Whether they have been sent or not.
    pub fn unacknowledged_bytes(&self) -> usize {
        (self.end() - self.acknowledged) as usize
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unacknowledged_bytes() - (self.sent() - self.acknowledged) as usize
    }

    pub fn flight(&self) -> Amount {
        self.flight
    }

    /// Whether the receiver could hold another segment, should an earlier one be lost.
    pub fn has_room(&self) -> bool {
        self.segments.len() < SEGMENTS_MAX
    }

    /// When `take_lost` may next be called.
    pub fn next_repeat(&self) -> Option<Time> {
        self.repeats.front().map(|&(due, _)| due)
    }

    /// Appends this part of the stream.
    pub fn copy(&self, mut range: Range<u64>, into: &mut Vec<u8>) {
        let mut at = self.blocks.partition_point(|&(end, _)| end <= range.start);
        while !range.is_empty() {
            let (end, block) = &self.blocks[at];
            let index = |offset: u64| block.len() - end.saturating_sub(offset) as usize;
            into.extend_from_slice(&block[index(range.start)..index(range.end)]);
            (range.start, at) = (*end, at + 1);
        }
    }

    /// Makes a segment of the next unsent bytes, for the packet with this number.
    pub fn take_new(&mut self, number: u64, bytes_max: usize) -> Range<u64> {
        let range = self.sent()..self.sent() + self.unsent_bytes().min(bytes_max) as u64;
        self.segments.push_back(Segment { range, state: State::Lost });
        self.send(self.segments.len() - 1, number)
    }

    /// Makes one segment of all that is unacknowledged.
    pub fn take_all(&mut self, number: u64) -> Range<u64> {
        self.segments = Deque::default();
        self.repeats.clear();
        self.flight = Amount::default();
        self.take_new(number, usize::MAX)
    }

    /// Takes the segment that was found lost first, or as much of it as fits.
    pub fn take_lost(&mut self, number: u64, bytes_max: usize) -> Range<u64> {
        let at = self.index_of(self.repeats[0].1);
        let Range { start, end } = self.segments[at].range;
        let middle = start + bytes_max as u64;
        if middle < end {
            self.segments[at].range.end = middle;
            self.segments.insert_after(at, Segment { range: middle..end, state: State::Lost });
            self.repeats[0].1 = middle;
        }
        self.send(at, number)
    }

    /// Takes the oldest segment if it is small, and otherwise no bytes. It may only be late, and a
    /// large repeat would add to whatever has delayed it.
    pub fn take_probe(&mut self, number: u64) -> Range<u64> {
        match self.segments.front() {
            Some(first) if !first.is_large() => self.send(0, number),
            _ => self.sent()..self.sent(),
        }
    }

    /// `ranges` are what has come beyond `ack.received`, which must be at most `sent`. Whatever is
    /// missing, although a later packet has come, is lost, and may be sent again at `repeat_at`.
    pub fn on_ack(
        &mut self,
        ack: &Ack,
        ranges: impl Iterator<Item = Range<u64>>,
        repeat_at: Time,
    ) -> Progress {
        let mut progress = Progress::default();
        let mut ranges = std::iter::once(0..ack.received).chain(ranges).peekable();
        // While nothing has been repeated or overtaken, packets are numbered in the order of the stream.
        let is_in_order = self.flight.packets as usize == self.segments.len();
        for at in 0..self.segments.len() {
            let Segment { range: Range { start, end }, state } = self.segments[at];
            while ranges.next_if(|range| range.end < end).is_some() {}
            match (state, ranges.peek()) {
                (State::Arrived, _) => {}
                (_, Some(range)) if range.start <= start => {
                    progress.arrived.packets += 1;
                    progress.arrived.bytes += end - start;
                    progress.has_large_arrived |= self.segments[at].is_large();
                    self.change(at, State::Arrived);
                }
                (_, None) if ack.has_unlisted => break,
                (State::Sent(number), _) if number < ack.echo.number => {
                    progress.has_large_vanished |= self.segments[at].is_large();
                    self.change(at, State::Lost);
                    self.repeats.push_back((repeat_at, start));
                }
                (State::Sent(_), None) if is_in_order => break,
                (State::Sent(_) | State::Lost, _) => {}
            }
        }
        self.forget_up_to(ack.received);
        progress
    }

    fn end(&self) -> u64 {
        self.blocks.back().map_or(self.acknowledged, |&(end, _)| end)
    }

    fn forget_up_to(&mut self, received: u64) {
        while let Some(first) = self.segments.pop_front_if(|first| first.range.end <= received) {
            self.acknowledged = first.range.end;
        }
        self.skip_needless_repeats();
        while self.blocks.pop_front_if(|(end, _)| *end <= self.acknowledged).is_some() {}
        if self.blocks.is_empty() {
            *self = Self { acknowledged: self.acknowledged, ..Self::default() };
        }
    }

    fn send(&mut self, at: usize, number: u64) -> Range<u64> {
        self.change(at, State::Sent(number));
        self.skip_needless_repeats();
        self.segments[at].range.clone()
    }

    fn skip_needless_repeats(&mut self) {
        while let Some(&(_, offset)) = self.repeats.front() {
            let segment = self.segments.get(self.index_of(offset));
            if segment.is_some_and(|it| it.range.start == offset && it.state == State::Lost) {
                break;
            }
            self.repeats.pop_front();
        }
    }

    fn index_of(&self, offset: u64) -> usize {
        self.segments.partition_point(|segment| segment.range.end <= offset)
    }

    /// Keeps `flight` in step.
    fn change(&mut self, at: usize, state: State) {
        let segment = &mut self.segments[at];
        let length = segment.range.end - segment.range.start;
        if let State::Sent(_) = std::mem::replace(&mut segment.state, state) {
            self.flight.packets -= 1;
            self.flight.bytes -= length;
        }
        if let State::Sent(_) = state {
            self.flight.packets += 1;
            self.flight.bytes += length;
        }
    }
}

impl Segment {
    fn is_large(&self) -> bool {
        self.range.end - self.range.start > SMALL_BODY_BYTES as u64
    }
}
