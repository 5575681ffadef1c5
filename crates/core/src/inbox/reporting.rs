//! What a holder tells its references of the nodes that do not answer it, and have not been given up.
//!
//! A reference hears from its own mesh if the holder's node is unreachable. Only the holder knows where the
//! other ends are. Its report changes nothing in the ledger, so it waits for no standby: that may be the
//! very node that is silent.

use super::health::Health;
use super::holder::Holder;
use super::replication::Sequel;
use super::report::Report;
use crate::context::Context;
use crate::id::{NodeId, ReferenceId};
use crate::ledger::Seat;
use crate::stream::Party;
use crate::wire::ToReference;

impl Holder {
    /// Tells the references what has changed. Follows every step.
    pub(super) fn report(&mut self, cx: &mut Context) {
        let earlier = self.report;
        let seats = &self.ledger.seats;
        // However a move ends, its references attach in a later epoch.
        self.in_doubt
            .retain(|(it, _)| seats.get(it.reference).is_some_and(|at| at.epoch <= it.epoch));
        let is_calm = cx.peers.unreachable().is_empty() && self.in_doubt.is_empty();
        if is_calm && earlier.readers.or(earlier.writers).is_none() {
            return;
        }
        let mut report = self.silent(cx);
        // A report does not end with its node's loss before the references have heard of that.
        let has_news = self.has_untold_loss();
        report.until = if has_news { self.replication.index() } else { earlier.until };
        if has_news || self.replication.agreed() < report.until {
            report.readers = report.readers.or(earlier.readers);
            report.writers = report.writers.or(earlier.writers);
        }
        self.report = report;
        if (report.readers, report.writers) != (earlier.readers, earlier.writers) {
            let due = self.ledger.seats.iter().filter(|(_, it)| report.to(it) != earlier.to(it));
            due.for_each(|(id, _)| self.report_to(cx, id));
            // One that has given its seat up waits for the standbys too, and so may the move of its process.
            let body = ToReference::Unreachable(self.unreachable_standby(cx));
            for (node, party) in self.replication.held_parties() {
                if self.ledger.seats.get(party.reference).is_none() {
                    cx.tell(node, self.id, party, body.clone());
                }
            }
        }
    }

    /// The source's word is taken: this node may have no dealings with the target, and so no verdict on it.
    pub(super) fn on_in_doubt(&mut self, sealed: Party, target: NodeId) {
        self.in_doubt.retain(|(it, _)| it.reference != sealed.reference);
        self.in_doubt.push((sealed, target));
    }

    /// A reference that has no report is told only if there is one.
    pub(super) fn report_to_newcomer(&self, cx: &mut Context, id: ReferenceId) {
        if self.ledger.seats.get(id).is_some_and(|seat| self.report.to(seat).is_some()) {
            self.report_to(cx, id);
        }
    }

    /// A node that has only just started takes longer to report one that it has never heard. So a report is
    /// not taken back while such a node is awaited. The reference asks again.
    pub(super) fn on_ask_unreachable(&self, cx: &mut Context, id: ReferenceId) {
        let is_unheard = |seat: &Seat| {
            let is_awaited = !seat.is_attached() && !seat.is_straggler();
            is_awaited && seat.named() != cx.id && !cx.peers.is_answering(seat.named())
        };
        let has_report = self.ledger.seats.get(id).is_some_and(|it| self.report.to(it).is_some());
        if has_report || !self.ledger.seats.values().any(is_unheard) {
            self.report_to(cx, id);
        }
    }

    /// One that is not attached is told when it attaches.
    pub(super) fn report_to(&self, cx: &mut Context, reference: ReferenceId) {
        if let Some(seat) = self.ledger.seats.get(reference).filter(|seat| seat.is_attached()) {
            let body = ToReference::Unreachable(self.report.to(seat));
            cx.tell(seat.node, self.id, Party { reference, epoch: seat.epoch }, body);
        }
    }

    /// Nothing is saved or granted until such a standby is back or has been replaced.
    pub(super) fn unreachable_standby(&self, cx: &Context) -> Option<NodeId> {
        self.replication.standbys().map(|it| it.node).find(|&node| cx.peers.is_unreachable(node))
    }

    pub(super) fn has_notices_due(&self) -> bool {
        self.owes_losses()
            || self.replication.sequels().any(|it| matches!(it, Sequel::Vanished { .. }))
    }

    fn has_untold_loss(&self) -> bool {
        self.has_notices_due()
            || self.replication.standbys().any(|it| matches!(it.health, Health::Lost(_)))
            || !self.spared().is_empty()
    }

    /// Readers wait for every open writer, and before their end for a sharer that has yet to confirm a read.
    /// Writers need only one reader.
    fn silent(&self, cx: &Context) -> Report {
        let silent = |(id, seat): (ReferenceId, &Seat)| {
            let doubt = || self.in_doubt.iter().find(|it| it.0.reference == id).map(|it| it.1);
            seat.nodes().find(|&node| cx.peers.is_unreachable(node)).or_else(doubt)
        };
        let is_awaited = |seat: &Seat| match seat.reading() {
            Some(reading) => seat.is_reader() && reading.has_bytes(),
            None => seat.writing().is_some_and(|writing| !writing.closed),
        };
        let awaited = self.ledger.seats.iter().filter(|it| is_awaited(it.1)).find_map(silent);
        let readers = self.ledger.seats.iter().filter(|it| it.1.is_reader());
        let all_readers = readers.map(silent).reduce(Option::and).flatten();
        let standby = self.unreachable_standby(cx);
        Report { readers: awaited.or(standby), writers: all_readers.or(standby), until: 0 }
    }
}
