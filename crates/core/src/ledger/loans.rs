//! Bytes that a reader has taken ahead of its program.
//!
//! The ledger keeps a copy, so a reader that gives some back only says how many, and cannot put bytes
//! of its own into a stream.

use std::mem::take;

use super::seat::{Loan, Unconfirmed};
use super::set_aside::{Claim, SetAside};
use super::{Aftermath, Ledger, OVERTAKEN, Seat};
use crate::call::Framing;
use crate::id::{NodeId, ReferenceId};
use crate::stream::{Custody, Gap, Grant};

impl Ledger {
    pub fn loans(&self) -> impl Iterator<Item = &Grant> {
        let seats = self.seats.of_reading_end();
        seats.filter_map(|(_, seat)| Some(&seat.reading()?.loan.as_ref()?.grant))
    }

    /// The reader whose loan holds the others up.
    pub fn borrower(&self) -> Option<ReferenceId> {
        self.rare.as_ref()?.borrower
    }

    pub fn has_loan(&self, reader: ReferenceId) -> bool {
        self.loan(reader).is_some()
    }

    /// No later byte may have been granted, and a message goes back whole or not at all. An empty one counts as one byte.
    pub fn can_take_back(&self, reader: ReferenceId, unused: u32) -> bool {
        let Some(loan) = self.loan(reader) else { return false };
        let fits = if unused as usize == loan.grant.len().max(1) {
            !loan.brought_parcels
        } else {
            (unused as usize) < loan.grant.len() && self.framing == Framing::Bytes
        };
        fits && unused > 0 && loan.place == self.grants
    }

    /// A clean end says that every byte was used. An error need not wait for a borrower that has stalled.
    pub(super) fn awaits_a_loan(&self) -> bool {
        let losses = self.final_losses();
        let is_clean = losses.writers == 0 && losses.gap.is_none();
        self.borrower().is_some() || (is_clean && self.loans().next().is_some())
    }

    pub(super) fn lend(
        &mut self,
        reader: ReferenceId,
        grant: &mut Grant,
        place: u64,
        withholds: bool,
    ) {
        let Some(reading) = self.seats.get_mut(reader).and_then(Seat::reading_mut) else { return };
        let parcels = if withholds { take(&mut grant.parcels) } else { Vec::new() };
        grant.withholds_parcels = !parcels.is_empty();
        let copy = Grant { chunks: grant.chunks.clone(), parcels, ..Grant::default() };
        let loan = Loan { grant: copy, place, brought_parcels: !grant.parcels.is_empty() };
        reading.loan = Some(Box::new(loan));
        if place == self.grants {
            self.rare.get_or_insert_default().borrower = Some(reader);
        }
        self.hold(grant.len() as u64, false);
    }

    /// Whether ends have been withheld from the reader, and are still there for it.
    pub fn can_redeem(&self, reader: ReferenceId) -> bool {
        self.loan(reader).is_some_and(|loan| !loan.grant.parcels.is_empty())
            || self.set_aside().any(|it| it.borrower == Some(reader) && it.claim.is_some())
    }

    /// The loan as a new grant, with its ends, and its place.
    pub(super) fn redeem(&mut self, reader: ReferenceId) -> Option<(Grant, u64)> {
        let whole = Grant { is_message: self.framing == Framing::Messages, ..Grant::default() };
        if let Some(loan) = &mut self.seats.get_mut(reader)?.reading_mut()?.loan {
            let (chunks, parcels) = (loan.grant.chunks.clone(), take(&mut loan.grant.parcels));
            let (grant, place) = (Grant { chunks, parcels, ..whole }, loan.place);
            loan.brought_parcels = true;
            self.hold(grant.len() as u64, false);
            return Some((grant, place));
        }
        let Grant { chunks, parcels, .. } = self.take_loan_set_aside(reader)?;
        Some((Grant { chunks, parcels, ..whole }, OVERTAKEN))
    }

    pub(super) fn end_loan(&mut self, reader: ReferenceId, unused: u32, after: &mut Aftermath) {
        // A straggler has used its loan after all, so nobody is to recover it.
        if let Some(used) = self.take_loan_set_aside(reader) {
            self.free(used.len() as u64, false);
            after.note(used.parcels, Custody::Lost);
        }
        let goes_back = self.can_take_back(reader, unused);
        let Some(mut grant) = self.take_loan(reader) else { return };
        if !goes_back || drop_used(&mut grant, unused) > 0 {
            after.note(take(&mut grant.parcels), Custody::Ends);
        }
        if !goes_back {
            return;
        }
        self.rejoin(grant);
        // It uses up its claim's number, by which a repeat of that claim is known.
        if let Some(reading) = self.seats.get_mut(reader).and_then(Seat::reading_mut) {
            reading.granted = reading.granted.saturating_add(1);
        }
    }

    /// The reader is going. One that leaves in good order has said so if it did not use its loan,
    /// and so leaves no `gap`.
    pub(super) fn write_off_loan(
        &mut self,
        reader: ReferenceId,
        gap: Option<Gap>,
        after: &mut Aftermath,
    ) {
        self.return_parcels_to_grant(reader);
        let brought_parcels = self.has_lent_parcels(reader);
        let Some(grant) = self.take_loan(reader) else { return };
        if gap.is_none() {
            return after.note(grant.parcels, Custody::Ends);
        }
        let rare = self.rare.get_or_insert_default();
        rare.gap = rare.gap.max(gap);
        // A grant that is not confirmed holds the same bytes, and is set aside in their place.
        let Some(seat) = self.seats.get(reader) else { return };
        if seat.reading().is_some_and(|reading| reading.unconfirmed.is_none()) {
            // A reader that is only given up may yet redeem the ends.
            let may_redeem = gap == Some(Gap::Skipped) && !grant.parcels.is_empty();
            let lent = Unconfirmed { grant, place: None, offset: 0, node: seat.node };
            self.take_back(lent, true, may_redeem.then_some(reader), after);
            let latest = self.rare.as_mut().and_then(|rare| rare.set_aside.back_mut());
            latest
                .into_iter()
                .for_each(|it| (it.borrower, it.brought_parcels) = (Some(reader), brought_parcels));
        } else {
            after.note(grant.parcels, Custody::Lost);
        }
    }

    /// The ends of a loan that its reader has not confirmed go the way of that grant.
    pub(super) fn return_parcels_to_grant(&mut self, reader: ReferenceId) {
        if let Some(reading) = self.seats.get_mut(reader).and_then(Seat::reading_mut)
            && let (Some(loan), Some(unconfirmed)) = (&mut reading.loan, &mut reading.unconfirmed)
            && unconfirmed.grant.withholds_parcels
        {
            unconfirmed.grant.parcels.append(&mut loan.grant.parcels);
        }
    }

    /// A straggler has confirmed such a grant after all. It has had only the bytes, so they are a loan again.
    pub(super) fn restore_loan_set_aside(
        &mut self,
        reader: ReferenceId,
        node: NodeId,
        mut grant: Grant,
    ) {
        self.hold(grant.len() as u64, false);
        let claim =
            Some(Claim { reader, node, parcels: take(&mut grant.parcels), is_reported: true });
        let loan = SetAside {
            grant,
            place: None,
            offset: 0,
            claim,
            borrower: Some(reader),
            brought_parcels: false,
        };
        self.rare.get_or_insert_default().set_aside.push_back(loan);
    }

    /// The reader has forfeited its loan. Its leaving must not pass for its word that it used that.
    pub(super) fn abandon_loan(&mut self, reader: ReferenceId, after: &mut Aftermath) {
        self.write_off_loan(reader, Some(Gap::Forfeited), after);
        for it in self.rare.iter_mut().flat_map(|rare| &mut rare.set_aside) {
            if it.borrower == Some(reader) {
                it.release(after);
                it.borrower = None;
            }
        }
    }

    /// The reader has dropped the last `unused` bytes of its loan, which cannot rejoin the queue. They have
    /// reached nobody, so they are kept for it and its neighbours, as a retracted grant is.
    pub(super) fn keep_loan(&mut self, reader: ReferenceId, unused: u32, after: &mut Aftermath) {
        if unused == 0 {
            return self.end_loan(reader, 0, after);
        }
        let Some(seat) = self.seats.get(reader) else { return };
        let (node, latest) = (seat.node, seat.reading().map_or(0, |it| it.latest));
        let lacks_ends = self.has_lent_parcels(reader);
        let set_aside = self.take_loan_set_aside(reader);
        self.free(set_aside.as_ref().map_or(0, |it| it.len() as u64), false);
        let is_reported = set_aside.is_some();
        let Some(Grant { chunks, parcels, .. }) = set_aside.or_else(|| self.take_loan(reader))
        else {
            return;
        };
        let mut grant = Grant { chunks, parcels, ..Grant::default() };
        let used = drop_used(&mut grant, unused) as u64;
        if used > 0 {
            after.note(
                take(&mut grant.parcels),
                if is_reported { Custody::Lost } else { Custody::Ends },
            );
        }
        let offset = latest.saturating_add(used);
        // A read would take the rest of a message, or a write without its ends, for a whole one.
        if used > 0 && self.framing == Framing::Messages || used == 0 && lacks_ends {
            self.rare.get_or_insert_default().gap = Some(Gap::Forfeited);
            let counted = self.losses.set_aside;
            self.take_back(Unconfirmed { grant, place: None, offset, node }, true, None, after);
            self.losses.set_aside = counted.saturating_add((!is_reported).into());
            return;
        }
        self.keep(Unconfirmed { grant, place: Some(OVERTAKEN), offset, node }, reader, is_reported);
    }

    /// Whether the reader's loan was set aside when it was given up, and still is.
    pub fn has_loan_set_aside(&self, reader: ReferenceId) -> bool {
        self.rare.iter().flat_map(|rare| &rare.set_aside).any(|it| it.borrower == Some(reader))
    }

    fn has_lent_parcels(&self, reader: ReferenceId) -> bool {
        self.loan(reader).is_some_and(|it| it.brought_parcels)
            || self.set_aside().any(|it| it.borrower == Some(reader) && it.brought_parcels)
    }

    /// With the ends that were withheld. Its bytes stay on the books.
    fn take_loan_set_aside(&mut self, reader: ReferenceId) -> Option<Grant> {
        let set_aside = &mut self.rare.as_mut()?.set_aside;
        let loan =
            set_aside.remove(set_aside.iter().position(|it| it.borrower == Some(reader))?)?;
        let parcels = loan.claim.map(|Claim { parcels, .. }| parcels).unwrap_or_default();
        Some(Grant { parcels, ..loan.grant })
    }

    pub(super) fn loan(&self, reader: ReferenceId) -> Option<&Loan> {
        self.seats.get(reader)?.reading()?.loan.as_deref()
    }

    fn take_loan(&mut self, reader: ReferenceId) -> Option<Grant> {
        let loan = self.seats.get_mut(reader)?.reading_mut()?.loan.take()?;
        if let Some(rare) = &mut self.rare {
            rare.borrower.take_if(|it| *it == reader);
        }
        self.free(loan.grant.len() as u64, false);
        Some(loan.grant)
    }
}

/// Leaves its last `unused` bytes, and returns how many have gone.
fn drop_used(grant: &mut Grant, unused: u32) -> usize {
    let used = grant.len().saturating_sub(unused as usize);
    let mut left = used;
    grant.chunks.retain_mut(|chunk| {
        left -= chunk.split_to(left.min(chunk.len())).len();
        used == 0 || !chunk.is_empty()
    });
    used
}
