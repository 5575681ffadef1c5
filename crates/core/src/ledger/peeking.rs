//! Reads by offset, which leave their bytes in the queue until a later one says that they have arrived.
//!
//! The grant of such a read is only a copy. So it is dropped if its reader is lost, and the same read
//! can be made again through a sharer on any node.

use super::{Aftermath, Ledger};
use crate::call::Framing;
use crate::stream::{Grant, Stall};

/// The place of a grant whose bytes are still in the queue.
pub(super) const PEEKED: u64 = u64::MAX;

impl Ledger {
    pub fn is_patient(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| rare.is_patient)
    }

    /// Whether a copy of it is to outlast an outage of the arbiter.
    pub fn is_worth_keeping(&self) -> bool {
        self.bytes > 0 || self.is_patient() && self.ending.is_none()
    }

    /// What its references are told while it waits for a verdict.
    pub fn stall(&self) -> Stall {
        if self.is_patient() { Stall::Patient } else { Stall::Plain }
    }

    /// Drops the bytes before `offset`, and copies what follows. The copy is empty unless it begins at
    /// `offset`. The last `withheld` bytes of the queue are neither dropped nor copied.
    pub(super) fn peek(
        &mut self,
        offset: u64,
        max: usize,
        withheld: u64,
        after: &mut Aftermath,
    ) -> Grant {
        self.drop_before(offset, withheld, after);
        let mut grant = Grant { is_message: self.framing == Framing::Messages, ..Grant::default() };
        let mut room = if grant.is_message { usize::MAX } else { max };
        let mut queued = if self.next_offset == offset { self.queued_bytes } else { 0 };
        for entry in self.queue.iter().take(if grant.is_message { 1 } else { usize::MAX }) {
            if room == 0 || queued <= withheld {
                break;
            }
            let chunk = entry.bytes.slice(..room.min(entry.bytes.len()));
            (room, queued) = (room - chunk.len(), queued - entry.cost());
            grant.chunks.push(chunk);
        }
        self.hold(grant.len() as u64, false);
        grant
    }

    fn drop_before(&mut self, offset: u64, withheld: u64, after: &mut Aftermath) {
        while self.next_offset < offset && self.queued_bytes > withheld {
            let count = usize::try_from(offset - self.next_offset).unwrap_or(usize::MAX);
            let used = self.dequeue(count, false, withheld, after);
            // It counts as a grant, so that no earlier one can go back behind it.
            self.grants = self.grants.saturating_add(1);
            self.next_offset = self.next_offset.saturating_add(used.len().max(1) as u64);
            after.note(used.parcels, crate::stream::Custody::Ends);
        }
    }
}
