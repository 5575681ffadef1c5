//! Grants that no reader has confirmed, and that cannot go back into the queue.
//!
//! One that its reader has retracted is *kept*. It belongs to the node that it was sent to: any reader
//! that was given up there, or a duplicate of one, gets it before anything later, unless it has read
//! past it. So a process never reads backwards, whichever of its descriptors it uses.

use std::mem::take;

use serde::{Deserialize, Serialize};

use super::seat::{Reading, Unconfirmed};
use super::{Aftermath, Ledger, OVERTAKEN, Seat};
use crate::call::Framing;
use crate::id::{NodeId, ReferenceId};
use crate::stream::{Custody, Gap, Grant, Keeper, Parcel, Successor};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SetAside {
    pub grant: Grant,
    /// Its position among the inbox's grants, if it came from the queue. In a salvage it is `PEEKED` for a
    /// write that can be read by its offset.
    pub place: Option<u64>,
    /// See `Unconfirmed::offset`.
    pub offset: u64,
    pub claim: Option<Claim>,
    /// The straggler whose loan it was, which may yet say that it has used it.
    pub borrower: Option<ReferenceId>,
    /// That one has had the ends that came with it.
    pub brought_parcels: bool,
}

/// Says which reader may yet claim the grant again. Once that has retracted it, the grant is no longer
/// maybe delivered, and is kept for later reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Claim {
    pub reader: ReferenceId,
    /// Where the grant was sent.
    pub node: NodeId,
    /// The ends that came with it. The holder stays their keeper.
    pub parcels: Vec<Parcel>,
    /// It counts among the losses, and its ends have lapsed.
    pub is_reported: bool,
}

impl SetAside {
    pub fn gap(&self) -> Gap {
        if self.grant.maybe_delivered || self.claim.is_some() {
            Gap::Skipped
        } else {
            Gap::Forfeited
        }
    }

    /// The reader has yet to say whether it has had this grant.
    pub fn is_of(&self, reader: ReferenceId) -> bool {
        self.grant.maybe_delivered
            && self.borrower.is_none()
            && self.claim.as_ref().is_some_and(|it| it.reader == reader)
    }

    /// Whether the reader may read these bytes, once they are known to have reached nobody.
    pub fn may_go_to(&self, reader: ReferenceId, reading: &Reading) -> bool {
        let Some(claim) = self.claim.as_ref().filter(|_| self.place.is_some()) else {
            return false;
        };
        claim.reader == reader
            || reading.refused_on == Some(claim.node) && reading.latest <= self.offset
    }

    /// The bytes alone, for one that no read will get.
    pub fn into_grant(mut self, after: &mut Aftermath) -> Grant {
        self.release(after);
        self.grant
    }

    /// If the grant may have arrived, only the node that it was sent to can say whether its ends live.
    pub fn release(&mut self, after: &mut Aftermath) {
        let Some(Claim { node, parcels, .. }) = self.claim.take() else { return };
        let delivered = Custody::Passes(Successor { node, keeper: Keeper::Owner });
        let were_sent = self.grant.maybe_delivered && self.borrower.is_none();
        after.note(parcels, if were_sent { delivered } else { Custody::Lost });
    }
}

impl Ledger {
    pub(super) fn set_aside(&self) -> impl Iterator<Item = &SetAside> {
        self.rare.iter().flat_map(|rare| &rare.set_aside)
    }

    /// The grants that are set aside, and that a reader may yet claim or retract.
    pub fn claimable(&self) -> impl Iterator<Item = &Grant> {
        self.set_aside().filter(|it| it.claim.is_some()).map(|it| &it.grant)
    }

    /// What is set aside and no reader will claim, so that only `Recover` or the stream's end frees it.
    pub fn abandoned_bytes(&self) -> u64 {
        let has_left = |reader| self.seats.get(reader).is_none();
        let abandoned =
            self.set_aside().filter(|it| it.claim.is_none() && it.borrower.is_none_or(has_left));
        abandoned.map(|it| it.grant.len() as u64).sum()
    }

    /// Whether a retracted grant could not rejoin the queue, and waits for this reader or its neighbours.
    pub fn has_kept_for(&self, reader: ReferenceId) -> bool {
        self.first_kept_for(reader).is_some()
    }

    /// A straggler that did not know itself to be one can claim before its neighbours have retracted. It
    /// has then read past their kept bytes, and its process must not get those by another descriptor.
    pub(super) fn pass_for_neighbours(&mut self, reader: ReferenceId, node: NodeId, offset: u64) {
        if self.seats.get(reader).is_some_and(Seat::is_straggler) {
            let readings = self.seats.values_mut().filter_map(Seat::reading_mut);
            for neighbour in readings.filter(|it| it.refused_on == Some(node)) {
                neighbour.latest = neighbour.latest.max(offset);
            }
        }
    }

    fn first_kept_for(&self, reader: ReferenceId) -> Option<usize> {
        let set_aside = self.rare.as_ref()?.set_aside.iter().enumerate();
        let reading = self.seats.get(reader)?.reading()?;
        let kept =
            set_aside.filter(|(_, it)| !it.grant.maybe_delivered && it.may_go_to(reader, reading));
        kept.min_by_key(|(_, it)| it.offset).map(|(at, _)| at)
    }

    /// Takes up to `max` of those bytes, or the whole message, and says at which offset they are.
    pub(super) fn take_kept(&mut self, reader: ReferenceId, max: usize) -> Option<(Grant, u64)> {
        let at = self.first_kept_for(reader)?;
        let set_aside = &mut self.rare.as_mut()?.set_aside;
        let SetAside { grant: kept, claim, place, offset, .. } = &mut set_aside[at];
        let is_message = self.framing == Framing::Messages;
        let mut room = if is_message { usize::MAX } else { max };
        let mut grant =
            Grant { parcels: take(&mut claim.as_mut()?.parcels), is_message, ..Grant::default() };
        while room > 0
            && let Some(first) = kept.chunks.first_mut()
        {
            let chunk = first.split_to(room.min(first.len()));
            room -= chunk.len();
            grant.chunks.push(chunk);
            if first.is_empty() {
                kept.chunks.remove(0);
            }
        }
        let first = *offset;
        (*place, *offset) = (Some(OVERTAKEN), first.saturating_add(grant.len() as u64));
        if kept.chunks.is_empty() {
            set_aside.remove(at);
        }
        Some((grant, first))
    }

    /// To put a grant back behind a later one would show some reader the stream out of order.
    pub(super) fn take_back(
        &mut self,
        unconfirmed: Unconfirmed,
        maybe_delivered: bool,
        claimant: Option<ReferenceId>,
        after: &mut Aftermath,
    ) {
        let Unconfirmed { mut grant, place, offset, node } = unconfirmed;
        if place == Some(super::peeking::PEEKED) {
            return;
        }
        if place == Some(self.grants) && !maybe_delivered {
            after.rejoined = true;
            self.grants = self.grants.saturating_sub(1);
            return self.rejoin(grant);
        }
        // A reader that may have got them may be using them, so they must not seem to close in order.
        let custody = if maybe_delivered { Custody::Lost } else { Custody::Ends };
        let mut parcels = take(&mut grant.parcels);
        after.note(parcels.iter().cloned(), claimant.map_or(custody, |_| Custody::Lapses(None)));
        parcels.iter_mut().for_each(Parcel::lapse);
        grant.maybe_delivered |= maybe_delivered;
        self.losses.set_aside = self.losses.set_aside.saturating_add(1);
        self.hold(grant.len() as u64, false);
        let claim = claimant.map(|reader| Claim { reader, node, parcels, is_reported: true });
        let set_aside = &mut self.rare.get_or_insert_default().set_aside;
        set_aside.push_back(SetAside {
            grant,
            place,
            offset,
            claim,
            borrower: None,
            brought_parcels: false,
        });
    }

    /// Leaves to `Recover` the grants that no reader can claim any more.
    pub(super) fn release_claims(&mut self, after: &mut Aftermath) {
        for it in self.rare.iter_mut().flat_map(|rare| &mut rare.set_aside) {
            let mut readers =
                self.seats.iter().filter_map(|(id, seat)| Some((id, seat.reading()?)));
            if it.claim.as_ref().is_some_and(|claim| self.seats.get(claim.reader).is_none())
                && (it.grant.maybe_delivered
                    || !readers.any(|(id, reading)| it.may_go_to(id, reading)))
            {
                it.release(after);
            }
        }
    }
}
