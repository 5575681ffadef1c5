//! The memory in which huge frames are reassembled, shared by all of a node's links.
//!
//! The core can decline a write only once it is whole, so without this a node would hold the largest
//! write from every peer at once. Room is given in the order asked for. While one lane waits for it,
//! the link is still read and its other lanes flow.

use std::collections::{HashMap, HashSet, VecDeque};

use driftline_core::{NodeId, WRITE_BYTES_MAX};

pub(super) struct Room {
    free_bytes: usize,
    waiting: VecDeque<((NodeId, u64), usize)>,
    given: HashMap<(NodeId, u64), usize>,
}

impl Room {
    pub fn new(bytes: usize) -> Self {
        let free_bytes = bytes.max(WRITE_BYTES_MAX);
        Self { free_bytes, waiting: VecDeque::new(), given: HashMap::new() }
    }

    pub fn ask(&mut self, peer: NodeId, lane: u64, bytes: usize) {
        // Anything larger than a write belongs to a move, for which the core has set memory aside.
        self.waiting.push_back(((peer, lane), bytes.min(WRITE_BYTES_MAX)));
    }

    /// Gives room to the next lane, if it fits.
    pub fn give(&mut self) -> Option<(NodeId, u64)> {
        let (lane, bytes) = self.waiting.pop_front_if(|(_, bytes)| *bytes <= self.free_bytes)?;
        self.free_bytes -= bytes;
        self.free_bytes += self.given.insert(lane, bytes).unwrap_or(0);
        Some(lane)
    }

    /// The peers that have room while another waits for it.
    pub fn in_the_way(&self) -> HashSet<NodeId> {
        let peers = self.given.keys().map(|&(peer, _)| peer);
        peers.filter(|&peer| self.waiting.iter().any(|((other, _), _)| *other != peer)).collect()
    }

    pub fn release(&mut self, peer: NodeId, lane: u64) {
        self.free_bytes += self.given.remove(&(peer, lane)).unwrap_or(0);
    }

    pub fn release_all(&mut self, peer: NodeId) {
        self.waiting.retain(|((other, _), _)| *other != peer);
        let released = self.given.extract_if(|(other, _), _| *other == peer);
        self.free_bytes += released.map(|(_, bytes)| bytes).sum::<usize>();
    }
}
