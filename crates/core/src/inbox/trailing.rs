//! The inboxes' part in the review of trails.

use std::collections::BTreeSet;

use super::inboxes::Inboxes;
use crate::id::{InboxId, NodeId};
use crate::stream::Address;
use crate::wire::{Lead, Review};

impl Inboxes {
    pub fn trails(&self) -> usize {
        self.absent.trails.len()
    }

    pub fn trail(&self, inbox: InboxId) -> Option<Address> {
        self.absent.trail(inbox)
    }

    pub fn trail_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.absent.trails.values().map(|address| address.node)
    }

    pub fn review_trails(&mut self, kept: usize) -> Vec<Review> {
        let due = self.absent.trails.review(kept).into_iter();
        due.map(|(place, inbox, to)| Review { place, lead: Lead::Inbox(inbox, to) }).collect()
    }

    pub fn forget_trail(&mut self, place: u64) {
        self.absent.trails.forget(place);
    }

    /// Those of which this node has no copy and no salvage, and expects none.
    pub fn without_a_copy(&self, inboxes: Vec<InboxId>) -> impl Iterator<Item = InboxId> {
        let salvaged = BTreeSet::from_iter(self.ledgers().filter_map(|(_, it, _)| it.salvages()));
        inboxes.into_iter().filter(move |&inbox| {
            !(self.holders.contains_key(&inbox)
                || self.mirrors.has_or_awaits(inbox)
                || self.absent.is_expected(inbox)
                || salvaged.contains(&inbox))
        })
    }

    pub fn has_salvaged(&self, inbox: InboxId) -> bool {
        self.holders.salvage_of(inbox).is_some()
    }

    /// It is held here for good, at `least` or later, and every copy knows that each reader has this address.
    pub fn is_known_to_its_readers(&self, inbox: InboxId, least: Address) -> bool {
        self.holders.get(&inbox).is_some_and(|holder| {
            let rank = holder.address.rank();
            let mut readers = holder.ledger.seats.values().filter(|seat| seat.reading().is_some());
            rank >= least.rank()
                && readers.all(|seat| seat.knows >= rank)
                && holder.replication.has_agreed_addresses()
                && !holder.replication.is_provisional()
        })
    }
}
