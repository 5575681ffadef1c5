//! The holder's part in a loan: it asks for the bytes when another reader waits, and goes on without
//! them if the borrower has stalled.

use std::mem::take;

use super::holder::{Holder, Recall, is_in_reach};
use crate::context::Context;
use crate::id::ReferenceId;
use crate::ledger::{Command, Seat};
use crate::stream::{Grant, Want};
use crate::timing::{READINESS_PATIENCE, RECALL_PATIENCE};
use crate::wire::ToReference;

impl Holder {
    /// Recalls the loan that holds the readers up, if any wait. Returns whether there is such a loan.
    pub(super) fn recall_loan(&mut self, cx: &mut Context) -> bool {
        let loan = self.ledger.borrower().and_then(|it| Some((it, self.granted(it)?)));
        let ended = self.recall.take_if(|recall| Some((recall.borrower, recall.number)) != loan);
        self.wake_pollers(cx, ended.map(|it| it.pollers));
        let Some((borrower, number)) = loan else { return false };
        if self.recall.is_none() && self.turned_down.has_waiting() {
            self.recall =
                Some(Box::new(Recall { borrower, number, since: cx.now, pollers: Vec::new() }));
            self.recall_again(cx, borrower);
        }
        true
    }

    /// A reference that attaches may have missed the recall, or left it on another node. A loan that
    /// is awaited no longer was recalled too, and can go back until a later byte is granted.
    pub(super) fn recall_again(&self, cx: &mut Context, reference: ReferenceId) {
        let is_recalled = self.recall.is_some() || self.ledger.borrower() != Some(reference);
        if let Some(number) = self.granted(reference)
            && is_recalled
            && self.ledger.has_loan(reference)
        {
            self.tell(cx, reference, ToReference::Recall { number });
        }
    }

    pub(super) fn await_recall(&mut self, cx: &mut Context, reader: ReferenceId) {
        self.recall_loan(cx);
        match self.recall.as_mut().filter(|it| cx.now.since(it.since) < READINESS_PATIENCE) {
            Some(recall) => recall.pollers.push(reader),
            None => self.tell(cx, reader, ToReference::Wake),
        }
    }

    fn wake_pollers(&self, cx: &mut Context, pollers: Option<Vec<ReferenceId>>) {
        pollers.into_iter().flatten().for_each(|it| self.tell(cx, it, ToReference::Wake));
    }

    pub(super) fn tick_recall(&mut self, cx: &mut Context) {
        let slow = self.recall.as_mut().filter(|it| cx.now.since(it.since) >= READINESS_PATIENCE);
        let pollers = slow.map(|it| take(&mut it.pollers));
        self.wake_pollers(cx, pollers);
        let Some(since) = self.recall.as_ref().map(|it| it.since) else { return };
        // A reader may be behind several borrowers that have stalled. Any less time would fail healthy ones.
        let follows_a_stall = since.since(self.passed_over) < RECALL_PATIENCE;
        let patience = if follows_a_stall { RECALL_PATIENCE / 2 } else { RECALL_PATIENCE };
        if cx.now < since + patience {
            return cx.tick_by(since + patience);
        }
        self.passed_over = cx.now;
        self.apply(cx, Command::PassLoan);
        // The next borrower may have stalled too, so the readers that cannot stall go first.
        self.borrowers.sort_unstable();
        let borrows = |it| self.borrowers.binary_search(&it).is_ok();
        self.turned_down.put_last(borrows);
        self.overdue = self.turned_down.waiting().filter(|&it| !borrows(it)).collect();
        self.overdue.sort_unstable();
    }

    pub(super) fn has_overdue_readers(&mut self, cx: &Context) -> bool {
        self.overdue.retain(|&it| self.turned_down.has(it) && is_in_reach(cx, &self.ledger, it));
        !self.overdue.is_empty()
    }

    /// Does what a claim says of its reader's loan. Returns whether that has answered the claim.
    pub(super) fn settle_loan(
        &mut self,
        cx: &mut Context,
        reader: ReferenceId,
        number: u64,
        want: Want,
    ) -> bool {
        let is_new = self.granted(reader).is_some_and(|it| number.checked_sub(it) == Some(1));
        let has_borrowed = self.ledger.has_loan(reader) || self.ledger.has_loan_set_aside(reader);
        match want {
            Want::Read { .. } | Want::Peek { .. } if is_new && has_borrowed => {
                self.apply(cx, Command::EndLoan { reader, unused: 0 })
            }
            Want::GiveBack { bytes, .. } if is_new && self.ledger.can_take_back(reader, bytes) => {
                self.apply(cx, Command::EndLoan { reader, unused: bytes })
            }
            Want::GiveBack { is_abandoned: true, bytes } if is_new && has_borrowed => {
                self.apply(cx, Command::KeepLoan { reader, unused: bytes })
            }
            Want::GiveBack { .. } if is_new && self.ledger.borrower() == Some(reader) => {
                self.apply(cx, Command::PassLoan)
            }
            Want::Read { .. }
            | Want::Peek { .. }
            | Want::SetAside
            | Want::Redeem
            | Want::GiveBack { .. } => {}
        }
        let is_back = matches!(want, Want::GiveBack { .. }) && self.granted(reader) == Some(number);
        if is_back {
            let grant = Grant::default();
            self.answer(cx, reader, ToReference::Granted { number, grant, more: true });
        }
        is_back
    }

    /// A loan that could not go back is set aside. The forfeit itself is told only before the end, if the stream has one.
    pub(super) fn forfeit(&mut self, cx: &mut Context, reader: ReferenceId) {
        self.apply(cx, Command::Forfeit);
        if self.ledger.has_loan(reader) {
            self.apply(cx, Command::WriteOffLoan { reader });
            self.announce_losses(cx);
        }
    }

    fn granted(&self, reader: ReferenceId) -> Option<u64> {
        self.ledger.seats.get(reader).and_then(Seat::reading).map(|reading| reading.granted)
    }
}
