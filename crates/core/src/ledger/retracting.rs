//! Grants whose reads have been refused.
//!
//! A reader that is refused while its stream waits for a verdict has not been given up. So what is kept
//! for it is no loss, and is reported only once no such reader is left to take it.

use std::mem::take;

use super::peeking::PEEKED;
use super::seat::Unconfirmed;
use super::set_aside::{Claim, SetAside};
use super::{Aftermath, Ledger, Seat};
use crate::id::ReferenceId;
use crate::stream::{Custody, Parcel};

impl Ledger {
    /// The grant rejoins the queue if nothing later has been granted, and is kept for the reader otherwise.
    pub(super) fn retract(&mut self, reader: ReferenceId, reads_on: bool, after: &mut Aftermath) {
        let mut set_aside = self.rare.iter_mut().flat_map(|rare| &mut rare.set_aside);
        match set_aside.rfind(|it| it.is_of(reader)) {
            Some(latest) if latest.place == Some(self.grants) => self.reclaim(reader),
            // It has reached nobody, so the end is not clean until it has.
            Some(overtaken) if overtaken.place.is_some() => overtaken.grant.maybe_delivered = false,
            Some(recovered) => recovered.release(after),
            None => {}
        }
        self.return_parcels_to_grant(reader);
        if let Some(mut unconfirmed) = self.take_unconfirmed(reader) {
            if self.loan(reader).is_some_and(|loan| Some(loan.place) == unconfirmed.place) {
                self.write_off_loan(reader, None, after);
            }
            let kept_for = unconfirmed.place.map(|_| reader);
            unconfirmed.grant.maybe_delivered &= kept_for.is_none();
            let is_overtaken = ![Some(self.grants), Some(PEEKED)].contains(&unconfirmed.place);
            match kept_for.filter(|_| reads_on && is_overtaken) {
                Some(reader) => self.keep(*unconfirmed, reader, false),
                None => self.take_back(*unconfirmed, false, kept_for, after),
            }
            self.rejoin_kept();
        }
        if let Some(reading) = self.seats.get_mut(reader).and_then(Seat::reading_mut) {
            reading.granted = reading.granted.saturating_sub(1);
            reading.latest = reading.previous;
        }
    }

    pub(super) fn keep(
        &mut self,
        unconfirmed: Unconfirmed,
        reader: ReferenceId,
        is_reported: bool,
    ) {
        let Unconfirmed { mut grant, place, offset, node, .. } = unconfirmed;
        let neighbours =
            self.seats.values_mut().filter(|seat| seat.node == node && seat.is_reader());
        neighbours.filter_map(Seat::reading_mut).for_each(|it| it.refused_on = Some(node));
        self.hold(grant.len() as u64, false);
        let claim = Some(Claim { reader, node, parcels: take(&mut grant.parcels), is_reported });
        let kept = SetAside { grant, place, offset, claim, borrower: None, brought_parcels: false };
        self.rare.get_or_insert_default().set_aside.push_back(kept);
    }

    /// A kept grant goes back into the queue after all, once every later one has.
    fn rejoin_kept(&mut self) {
        let is_kept = |it: &SetAside| it.claim.is_some() && !it.grant.maybe_delivered;
        while let Some(set_aside) = self.rare.as_mut().map(|rare| &mut rare.set_aside)
            && let Some(at) =
                set_aside.iter().position(|it| is_kept(it) && it.place == Some(self.grants))
            && let Some(SetAside { mut grant, claim: Some(claim), .. }) = set_aside.remove(at)
        {
            grant.parcels = claim.parcels;
            self.grants = self.grants.saturating_sub(1);
            self.free(grant.len() as u64, false);
            self.rejoin(grant);
        }
    }

    /// Reports the kept grants that at most stragglers can still read.
    pub(super) fn report_unread(&mut self, after: &mut Aftermath) {
        for it in self.rare.iter_mut().flat_map(|rare| &mut rare.set_aside) {
            let readers = self.seats.iter().filter(|(_, seat)| seat.is_reader());
            let mut readers = readers.filter_map(|(id, seat)| Some((id, seat.reading()?)));
            if it.claim.as_ref().is_some_and(|claim| !claim.is_reported)
                && !readers.any(|(id, reading)| it.may_go_to(id, reading))
                && let Some(claim) = &mut it.claim
            {
                claim.is_reported = true;
                self.losses.set_aside = self.losses.set_aside.saturating_add(1);
                after.note(claim.parcels.iter().cloned(), Custody::Lapses(None));
                claim.parcels.iter_mut().for_each(Parcel::lapse);
            }
        }
    }
}
