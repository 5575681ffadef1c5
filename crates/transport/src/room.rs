//! The memory in which huge frames are reassembled, shared by all of a node's links.
//!
//! The core can decline a write only once it is whole, so without a bound a node would hold the largest
//! write from every peer at once. A huge frame therefore stops after its first bytes until it has room for
//! all the rest, while its link's other lanes flow. A slow peer keeps that room for long, so there are three parts:
//!
//! | part | size | for |
//! | --- | --- | --- |
//! | common | half | Any frame, in turn. It stays until it is whole, so the slowest peer gets through too. |
//! | urgent | a quarter | Copies and moves, so that no number of writes keeps those waiting. |
//! | express | a quarter | One frame of each peer that has no other room, the quickest first. |
//!
//! A frame that stays in the express part for much longer than a waiting one would is preempted. So the wait
//! of a quick peer depends on its own speed alone, however many slow ones there are.

use std::time::Duration;

use driftline_mesh::{NodeId, Time};
use rustc_hash::FxHashMap;

use crate::limits::{EXPRESS_STAY_MIN, ROOM_INSPECTION_GAP};

/// A frame is preempted only for one that is so many times as quick, since the estimates are rough.
const SPEED_UP_MIN: u32 = 4;

pub struct Room {
    bytes: usize,
    /// In the order in which they began.
    frames: Vec<Frame>,
    /// The peers that have been preempted, and how long their frames had stayed. They have the express part
    /// again only for quicker frames, or they would lose one frame after another there.
    preempted: FxHashMap<NodeId, Duration>,
}

struct Frame {
    peer: NodeId,
    lane: u64,
    bytes: usize,
    is_urgent: bool,
    began: Time,
    /// How long the rest would take at the pace of its first bytes, once those have all come.
    estimate: Option<Duration>,
    part: Option<Part>,
    /// For how long it has had room. Inspections count that, so a stall of this node is not held against it.
    stay: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Common,
    Urgent,
    Express,
}

impl Room {
    /// An empty part takes a frame of any size, so a room of under four frames may hold three.
    pub fn new(bytes: usize) -> Self {
        Self { bytes, frames: Vec::new(), preempted: FxHashMap::default() }
    }

    /// The peer has begun a frame that needs so many `bytes` of room.
    pub fn on_begun(&mut self, now: Time, peer: NodeId, lane: u64, bytes: usize, is_urgent: bool) {
        let (estimate, part, stay) = (None, None, Duration::ZERO);
        self.frames.push(Frame { peer, lane, bytes, is_urgent, began: now, estimate, part, stay });
    }

    /// All of the frame has come that may come without room.
    pub fn on_stopped(&mut self, now: Time, peer: NodeId, lane: u64, arrived_bytes: usize) {
        if let Some(frame) = self.frames.iter_mut().find(|it| (it.peer, it.lane) == (peer, lane)) {
            let rest =
                frame.bytes.saturating_sub(arrived_bytes) as f64 / arrived_bytes.max(1) as f64;
            frame.estimate = Some(now.since(frame.began).mul_f64(rest));
        }
    }

    pub fn on_whole(&mut self, peer: NodeId, lane: u64) {
        self.frames.retain(|it| (it.peer, it.lane) != (peer, lane));
    }

    /// The link has closed, and its frames are dropped.
    pub fn on_closed(&mut self, peer: NodeId) {
        self.frames.retain(|it| it.peer != peer);
    }

    /// Gives room to a frame, whose peer is to be told. Call it after each change, until there is none.
    pub fn give(&mut self) -> Option<(NodeId, u64)> {
        if self.frames.is_empty() {
            self.preempted = FxHashMap::default();
        }
        while let Some((index, part)) = self.next_place() {
            let frame = &mut self.frames[index];
            if frame.part.replace(part).is_none() {
                return Some((frame.peer, frame.lane));
            }
        }
        None
    }

    /// Whether it has a frame that waits, or one that may have to be preempted.
    pub fn needs_inspection(&self) -> bool {
        self.frames.iter().any(Frame::is_in_line)
    }

    /// Due every [`ROOM_INSPECTION_GAP`] while the room needs it, and never made up for.
    pub fn inspect(&mut self) {
        for frame in self.frames.iter_mut().filter(|it| it.part.is_some()) {
            frame.stay += ROOM_INSPECTION_GAP;
        }
    }

    /// A peer whose link is to be reset, since nothing else takes a frame's room back. Call it after each
    /// inspection, and then `on_closed` and `give`, until there is none.
    ///
    /// A paused peer's kernel keeps its link open, so a suspected one is in the way in any part.
    pub fn preempt(&mut self, is_suspected: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let holding = || self.frames.iter().filter(|it| it.part.is_some());
        let waits = |it: &Frame, peer| it.part.is_none() && it.peer != peer;
        let mut suspects = holding().map(|it| it.peer).filter(|&peer| is_suspected(peer));
        if let Some(peer) = suspects.find(|&peer| self.frames.iter().any(|it| waits(it, peer))) {
            return Some(peer);
        }
        let patience = self.frames[self.first_for_express()?].patience();
        let overdue = holding().filter(|it| it.part == Some(Part::Express) && it.stay > patience);
        let &Frame { peer, stay, .. } = overdue.min_by_key(|it| (it.is_urgent, it.stay))?;
        self.preempted.insert(peer, stay);
        Some(peer)
    }

    /// Nothing overtakes the first in a part's line, so small frames cannot keep a large one out.
    fn next_place(&self) -> Option<(usize, Part)> {
        let place = |part, first: Option<usize>| {
            first.filter(|&index| self.fits(part, &self.frames[index])).map(|index| (index, part))
        };
        let in_line = || self.frames.iter().enumerate().filter(|(_, it)| it.is_in_line());
        in_line().next()?;
        // A peer that has much room lets the others go first.
        let held = self.held_by_peers(|part| part != Part::Express);
        let rank = |it: &Frame| (!it.is_urgent, held.get(&it.peer).copied());
        let (first, frame) = in_line().min_by_key(|(_, it)| rank(it))?;
        place(Part::Urgent, frame.is_urgent.then_some(first))
            .or_else(|| place(Part::Common, Some(first)))
            .or_else(|| place(Part::Express, self.first_for_express()))
    }

    fn first_for_express(&self) -> Option<usize> {
        let held = self.held_by_peers(|_| true);
        let may_enter = |it: &Frame| {
            let is_quick = |estimate| self.preempted.get(&it.peer).is_none_or(|&it| estimate < it);
            !held.contains_key(&it.peer) && it.estimate.is_some_and(is_quick)
        };
        let line = self.frames.iter().enumerate().filter(|(_, it)| may_enter(it));
        line.min_by_key(|(_, it)| (it.patience(), !it.is_urgent)).map(|(index, _)| index)
    }

    fn fits(&self, part: Part, frame: &Frame) -> bool {
        let taken: usize =
            self.frames.iter().filter(|it| it.part == Some(part)).map(|it| it.bytes).sum();
        taken == 0 || taken + frame.bytes <= self.bytes / if part == Part::Common { 2 } else { 4 }
    }

    fn held_by_peers(&self, counts: impl Fn(Part) -> bool) -> FxHashMap<NodeId, usize> {
        let mut held = FxHashMap::default();
        for frame in self.frames.iter().filter(|it| it.part.is_some_and(&counts)) {
            *held.entry(frame.peer).or_default() += frame.bytes;
        }
        held
    }
}

impl Frame {
    /// One in the express part keeps its place in the line, and so is safe once its turn has come.
    fn is_in_line(&self) -> bool {
        self.part.is_none_or(|part| part == Part::Express)
    }

    /// How long it lets another frame stay in the express part.
    fn patience(&self) -> Duration {
        self.estimate.unwrap_or_default().saturating_mul(SPEED_UP_MIN).max(EXPRESS_STAY_MIN)
    }
}
