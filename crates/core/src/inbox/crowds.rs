//! What a crowded holder answers without a look at its other seats, and what its other work has cost.

use super::holder::Holder;
use crate::context::Context;
use crate::id::{NodeId, ReferenceId};
use crate::ledger::Seat;
use crate::limits::FEW_SEATS;
use crate::stream::{Party, Want};
use crate::wire::{ToInbox, ToReference};

/// The throttle counts in what one of a few seats adds to a message, which looks at it several times.
const LOOKS_PER_WORK: u64 = 4;
/// A place in a list is small, and lies beside the next.
const PLACES_PER_WORK: u64 = 16;

impl Holder {
    /// Returns whether `body` is one of the questions that all of a crowd ask at once, or again and again. Those
    /// change nothing, so they need not wait their turn.
    pub(super) fn answer_at_once(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        from: Party,
        body: &ToInbox,
    ) -> bool {
        let id = from.reference;
        let is_current = |seat: &Seat| seat.epoch == from.epoch && seat.is_attached_at(node);
        match *body {
            _ if !self.ledger.seats.get(id).is_some_and(is_current) => return false,
            ToInbox::ShutOut { bytes, allowance } => self.on_shut_out(cx, id, bytes, allowance),
            ToInbox::Knock { bytes } => self.on_knock(cx, id, bytes),
            ToInbox::AskSuspects => self.on_ask_suspects(cx, id),
            ToInbox::Claim { number, want: Want::Read { .. } }
                if self.is_due_the_end(id, number) =>
            {
                self.answer(cx, id, ToReference::Finished(self.ledger.final_losses()))
            }
            _ => return false,
        }
        true
    }

    /// Another reader has been given the end, nothing has changed since, and this one has nothing to settle.
    fn is_due_the_end(&self, reader: ReferenceId, number: u64) -> bool {
        let reading =
            self.ledger.seats.get(reader).filter(|it| it.is_reader()).and_then(Seat::reading);
        self.ended_at == Some(self.replication.index())
            && reading
                .is_some_and(|it| number.checked_sub(it.granted) == Some(1) && !it.has_bytes())
            && !self.ledger.has_set_aside()
    }

    /// The work since the last call that has grown with the crowd.
    pub(super) fn take_work(&self) -> u64 {
        let lists = [self.late.len(), self.borrowers.len(), self.overdue.len()];
        let places = lists.into_iter().filter(|&it| it > FEW_SEATS).sum::<usize>() as u64
            + self.declined.take_searched()
            + self.turned_down.take_searched();
        self.ledger.seats.take_looks() / LOOKS_PER_WORK + places / PLACES_PER_WORK
    }
}
