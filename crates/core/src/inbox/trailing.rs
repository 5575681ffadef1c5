//! The inboxes' part in the review of trails.

use std::collections::BTreeSet;

use super::inboxes::Inboxes;
use crate::context::Context;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::ledger::Command;
use crate::limits::PARCELS_MAX;
use crate::stream::{Address, Epoch, Keeper, Party};
use crate::wire::{Lead, Review, Trail};

/// An inbox that has carried no more ends than this causes no review.
const DELIVERIES_UNREVIEWED: usize = 2 * PARCELS_MAX;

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
        due.map(|(at, inbox, to)| Review { trail: Trail::Inbox(at), lead: Lead::Inbox(inbox, to) })
            .collect()
    }

    /// The older notes of where passed ends were read. The inbox of such an end asks here until it has
    /// heard from the end's owner, which can take any time.
    pub fn review_deliveries(&mut self, kept: usize) -> Vec<Review> {
        let departed = self.holders.delivered.review(kept).into_iter();
        let departed = departed.map(|(place, end, node)| (Trail::Delivery(place), end, node));
        let held = self.holders.values().flat_map(|holder| {
            let due = holder.ledger.delivered().skip(DELIVERIES_UNREVIEWED);
            due.map(|(end, node)| (Trail::DeliveryFrom(holder.id, end), end, node))
        });
        let review = |(trail, reference, node)| Review {
            trail,
            lead: Lead::Reader(node, Party { reference, epoch: Epoch::first(Keeper::Owner) }),
        };
        departed.chain(held).map(review).collect()
    }

    pub fn forget_delivery(&mut self, place: u64) {
        self.holders.delivered.forget(place);
    }

    pub fn forget_deliveries_from(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        ends: BTreeSet<ReferenceId>,
    ) {
        self.holders.update(cx, inbox, |it, cx| it.apply(cx, Command::ForgetDelivered(ends)));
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
