//! Grants that no reader has confirmed, and that cannot go back into the queue.

use std::mem::take;

use serde::{Deserialize, Serialize};

use super::seat::Unconfirmed;
use super::{Aftermath, Ledger, Rare};
use crate::id::{NodeId, ReferenceId};
use crate::limits::SET_ASIDE_MAX;
use crate::stream::{Custody, Grant, Keeper, Parcel, Successor};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SetAside {
    pub grant: Grant,
    /// Its position among the inbox's grants, if it came from the queue.
    pub place: Option<u64>,
    pub claim: Option<Claim>,
    /// The straggler whose loan it was, which may yet say that it has used it.
    pub borrower: Option<ReferenceId>,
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
}

impl SetAside {
    /// The bytes alone, for one that no read will get.
    pub fn into_grant(mut self, after: &mut Aftermath) -> Grant {
        self.release(after);
        self.grant
    }

    /// If the grant may have arrived, only the node that it was sent to can say whether its ends live.
    pub fn release(&mut self, after: &mut Aftermath) {
        let Some(Claim { node, parcels, .. }) = self.claim.take() else { return };
        let delivered = Custody::Passes(Successor { node, keeper: Keeper::Owner });
        after.note(parcels, if self.grant.maybe_delivered { delivered } else { Custody::Lost });
    }
}

impl Ledger {
    pub(super) fn set_aside(&self) -> impl Iterator<Item = &SetAside> {
        self.rare.iter().flat_map(|rare| &rare.set_aside)
    }

    /// To put a grant back behind a later one would show some reader the stream out of order.
    pub(super) fn take_back(
        &mut self,
        unconfirmed: Unconfirmed,
        maybe_delivered: bool,
        claimant: Option<ReferenceId>,
        after: &mut Aftermath,
    ) {
        let Unconfirmed { mut grant, place, node } = unconfirmed;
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
        let Rare { set_aside, forfeited, salvages, .. } = &mut **self.rare.get_or_insert_default();
        let claim = claimant.map(|reader| Claim { reader, node, parcels });
        set_aside.push_back(SetAside { grant, place, claim, borrower: None });
        // Those that a reader may yet claim are bounded by the seats, and are never dropped.
        if set_aside.len() > SET_ASIDE_MAX
            && salvages.is_none()
            && let Some(at) = set_aside.iter().position(|it| it.claim.is_none())
            && let Some(oldest) = set_aside.remove(at)
        {
            *forfeited = true;
            self.free(oldest.grant.len() as u64, false);
        }
    }

    /// Leaves to `Recover` the grants that no reader can claim any more.
    pub(super) fn release_claims(&mut self, after: &mut Aftermath) {
        for it in self.rare.iter_mut().flat_map(|rare| &mut rare.set_aside) {
            if it.claim.as_ref().is_some_and(|claim| self.seats.get(claim.reader).is_none()) {
                it.release(after);
            }
        }
    }
}
