//! The holder's side of writing: which writes it takes, and when it says that they are saved.

use std::mem::take;

use super::holder::{Holder, is_in_reach};
use super::replication::{Owed, Sequel};
use crate::context::{Context, Event, KeptOut};
use crate::id::ReferenceId;
use crate::ledger::{Command, Seat, Writing};
use crate::limits::{SPARE_PER_RESERVED_BYTE, WRITE_BYTES_MAX, WRITE_OVERHEAD_BYTES};
use crate::marks::Mark;
use crate::stream::{Ending, Item, Party};
use crate::timing::ISOLATION_PATIENCE;
use crate::view::Blockage;
use crate::wire::*;

/// Added to the size of a write that only the reserve may take.
const BEYOND_ANY_BUDGET: u64 = 1 << 62;
/// Added to the size of a write that passes ends while its account is past its quota of those. Only a waiting reader
/// takes it, and none at twice the quota.
const BEYOND_THE_QUOTA: u64 = 1 << 61;

fn bytes_of(size: u64) -> u64 {
    size % BEYOND_THE_QUOTA
}

impl Holder {
    pub(super) fn on_write(
        &mut self,
        cx: &mut Context,
        writer: ReferenceId,
        number: u64,
        item: Item,
        pressure: Pressure,
        shed_bytes: u64,
    ) {
        let Some(writing) = self.ledger.seats.get(writer).and_then(Seat::writing) else { return };
        if number <= writing.appended {
            return cx.mark(Mark::WriteRepeated); // The attach before it has been acknowledged.
        }
        if self.ledger.ending().is_some() {
            return self.receipts.push(writer);
        }
        if number - writing.appended > 1 || writing.closed {
            return; // It follows one that was declined.
        }
        let is_close = matches!(item, Item::Close);
        let is_late = self.late.extract_if(.., |it| it.0 == writer).count() > 0;
        let called = self.declined.has_come(writer) || is_late;
        let tight = matches!(pressure, Pressure::Tight | Pressure::Standstill);
        let is_surplus =
            !item.parcels().is_empty() && cx.budget.has_references_beyond(self.ledger.account, 1);
        let size = item.size_to_admit()
            + shed_bytes
            + if tight { BEYOND_ANY_BUDGET } else { 0 }
            + if is_surplus { BEYOND_THE_QUOTA } else { 0 };
        // An invitation keeps a writer's turn, but no memory: other inboxes may have used that up,
        // and this write may be larger than the one that was declined.
        let invited = called && self.can_hold(cx, size, self.ledger.queued_bytes());
        let fits = || !self.declined.has_waiting() && self.has_room(cx, size);
        let relieves = || match pressure {
            Pressure::Standstill => !is_surplus && self.can_relieve(cx, item.cost()),
            Pressure::Drain => self.can_hold(cx, size, self.ledger.queued_bytes()),
            Pressure::Grown => self.has_spare_room(cx, size),
            Pressure::None | Pressure::Tight => false,
        };
        let is_reserved = || {
            self.ledger.reservation().is_some_and(|(its, bytes)| {
                its == writer && self.ledger.queued_bytes() + item.cost() <= bytes
            }) && !self.shared
                && self.has_reader_here(cx)
        };
        if shed_bytes > 0 || !(is_close || is_reserved() || invited || fits() || relieves()) {
            cx.mark(Mark::WriteDeclined);
            if called {
                self.declined.wait_first(writer, size);
            }
            self.declined.wait(writer, size);
            return self.answer(cx, writer, ToReference::Declined { number });
        }
        self.declined.remove(writer);
        if !is_close && item.cost() > cx.budget.free_bytes(self.ledger.account) {
            cx.mark(Mark::WriteFromReserve);
        }
        if !is_close
            && !self.is_within_budget(cx, size, self.ledger.queued_bytes())
            && !self.has_reserve_for(cx, item.size_to_admit())
        {
            self.overdraw(cx);
        }
        let (size, queued) = (item.len(), self.ledger.queued());
        self.apply(cx, Command::Append { writer, item });
        if self.shared && self.ledger.queued() > queued {
            self.replication.note_append(size);
            // A writer that is ahead of the last grant is busy, and must not be slowed to the pace of claims.
            self.replication.has_lone_write =
                queued == 0 && self.ledger.unconfirmed().next().is_none();
        }
        self.acknowledge(cx, writer, number, is_close);
    }

    /// One writer at a time has room kept for it. A shared inbox keeps none, as its standby could not answer for that.
    pub(super) fn on_reserve(&mut self, cx: &mut Context, writer: ReferenceId, asked: u64) {
        let (its, kept) = self.ledger.reservation().unwrap_or((writer, 0));
        let spare = cx.budget.free_bytes(self.ledger.account) / SPARE_PER_RESERVED_BYTE;
        let granted = match its == writer {
            true if asked <= kept || !self.shared && asked - kept <= spare => asked,
            true => kept,
            false => 0,
        };
        if its == writer && granted != kept {
            self.ledger.reserve(writer, granted);
        }
        self.answer(cx, writer, ToReference::Reserved { asked, granted });
    }

    /// Tells the writer that its writes up to `number` are saved, once they are.
    pub(super) fn acknowledge(
        &mut self,
        cx: &Context,
        writer: ReferenceId,
        number: u64,
        is_close: bool,
    ) {
        let Some(seat) = self.ledger.seats.get(writer) else { return };
        let Some(writing) = seat.writing().filter(|writing| writing.saved < number) else { return };
        let outbox_is_second_copy = seat.node != cx.id;
        let nothing_to_copy = is_close && writing.saved + 1 == number;
        // A standby that has taken over may be no reader's node, and then has to wait for one.
        let broken = self.ledger.ending() == Some(Ending::Broken);
        let only_close = writing.closed && writing.saved + 1 == writing.appended;
        if !(only_close || broken || self.has_reader_here(cx)) {
            return;
        }
        if !self.shared && (outbox_is_second_copy || nothing_to_copy) {
            self.save(writer, number);
        } else {
            self.replication.owe(writer, Owed::Saved(number));
        }
    }

    /// For a writer that has attached, and may have missed any receipt.
    pub(super) fn acknowledge_again(&mut self, cx: &Context, writer: ReferenceId) {
        let seat = self.ledger.seats.get(writer).filter(|seat| seat.is_attached());
        let Some(&Writing { appended, .. }) = seat.and_then(Seat::writing) else { return };
        if appended > 0 || self.ledger.ending().is_some() {
            self.receipts.push(writer);
            self.acknowledge(cx, writer, appended, false);
        }
    }

    /// For when a reader has come here, or the last has gone.
    pub(super) fn acknowledge_all(&mut self, cx: &Context) {
        let unsaved = |seat: &Seat| seat.writing().is_some_and(|it| it.saved < it.appended);
        let writers = self.ledger.seats.iter().filter(|(_, seat)| unsaved(seat));
        for writer in writers.map(|(id, _)| id).collect::<Vec<_>>() {
            self.acknowledge_again(cx, writer);
        }
    }

    pub(super) fn has_reader_here(&self, cx: &Context) -> bool {
        self.ledger.readers().any(|seat| seat.is_attached_at(cx.id))
    }

    pub(super) fn save(&mut self, writer: ReferenceId, number: u64) {
        let ended = self.ledger.ending().is_some();
        if let Some(writing) = self.ledger.seats.get_mut(writer).and_then(Seat::writing_mut) {
            // What was dropped unread with the last reader may never have had a second copy.
            let number = if ended { number.min(writing.begun) } else { number };
            writing.saved = writing.saved.max(number);
            self.receipts.push(writer);
        }
    }

    pub(super) fn on_retire(&mut self, writer: ReferenceId) {
        let writing = self.ledger.seats.get(writer).and_then(Seat::writing);
        if writing.is_some_and(|writing| writing.closed) && !self.replication.owes_to(writer) {
            self.replication.owe(writer, Owed::Retired);
        }
    }

    /// A mirror has the writer's bytes. Without its seat they are orphans, and so keep that mirror.
    pub(super) fn retire(&mut self, cx: &mut Context, writer: ReferenceId) {
        let Some(&Seat { node, epoch, .. }) = self.ledger.seats.get(writer) else { return };
        cx.mark(Mark::OutboxRetired);
        self.remove(cx, writer, false);
        self.replication.feed(cx, self.id, self.address, false);
        let party = Party { reference: writer, epoch };
        self.replication.answer(cx, self.id, node, party, ToReference::Gone);
    }

    /// Returns whether there is room for that writer. One whose write is too large for the node's memory keeps its
    /// place, but a reader that waits at an empty inbox does not wait for it.
    pub(super) fn put_next_writer_first(&mut self, cx: &Context) -> bool {
        let is_in_reach = |it| is_in_reach(cx, &self.ledger, it);
        let Some(size) = self.declined.put_first(is_in_reach) else { return false };
        if self.has_room(cx, size) {
            return true;
        }
        if self.ledger.queued() > 0 || self.declined.has_called() || self.turned_down.is_empty() {
            return false;
        }
        let fits =
            |it, its| bytes_of(its) < bytes_of(size) && is_in_reach(it) && self.has_room(cx, its);
        self.declined.find(fits).map(|at| self.declined.bring_forward(at)).is_some()
    }

    pub(super) fn has_room(&self, cx: &Context, size: u64) -> bool {
        let taken = self.ledger.queued_bytes().saturating_add(self.declined.promised());
        taken < cx.limits.inbox_bytes && self.can_hold(cx, size, taken)
    }

    /// A shared inbox must be copied in time after a death, and so stays short.
    fn has_spare_room(&self, cx: &Context, size: u64) -> bool {
        let taken = self.ledger.queued_bytes();
        !self.shared
            && !self.declined.has_waiting()
            && taken < cx.limits.grown_window_bytes()
            && size <= cx.budget.spare_bytes(self.ledger.account)
            && self.can_hold(cx, size, taken)
    }

    fn is_within_budget(&self, cx: &Context, size: u64, taken: u64) -> bool {
        size <= cx.budget.free_bytes(self.ledger.account)
            && !self.replication.is_tight()
            && (!self.shared || self.may_share(cx, taken, size))
    }

    /// A reader waits for a write that only a third copy can make room for.
    pub(super) fn has_write_beyond_reserve(&self, cx: &Context) -> bool {
        let invited = self.declined.has_called().then(|| self.declined.promised());
        let size = invited.or(self.declined.next_size()).or(self.late.last().map(|it| it.1));
        self.ledger.queued() == 0
            && !self.turned_down.is_empty()
            && size.is_some_and(|size| !self.has_reserve_for(cx, bytes_of(size)))
    }

    /// Whether the nodes have the memory for a write, on top of the bytes that are `taken` here.
    fn can_hold(&self, cx: &Context, size: u64, taken: u64) -> bool {
        let account = self.ledger.account;
        let is_surplus =
            |times| size & BEYOND_THE_QUOTA != 0 && cx.budget.has_references_beyond(account, times);
        let within_budget =
            !is_surplus(1) && self.is_within_budget(cx, size & !BEYOND_THE_QUOTA, taken);
        // Or `a | b | c` deadlocks when the bytes that wait for `b` fill the node that `c` is on.
        let from_reserve = taken == 0 && !self.turned_down.is_empty();
        let is_awaited = from_reserve && !self.ledger.has_set_aside();
        let has_reserve = || self.has_reserve_for(cx, bytes_of(size)) || self.may_overdraw(cx);
        let within_quota = cx.budget.may_append(account, bytes_of(size), is_awaited)
            || is_awaited && self.passes_through(cx, bytes_of(size));
        // A saved write is on a reader's node, so none is taken while no reader is here.
        (within_budget || from_reserve && has_reserve())
            && within_quota
            && !is_surplus(2)
            && self.has_reader_here(cx)
    }

    /// Whether a read waits that would take all of a write of this `cost`. That write holds its memory for no
    /// time, so it need leave no room for others, and may be the one that lets them go on.
    fn passes_through(&self, cx: &Context, cost: u64) -> bool {
        cost <= u64::from(self.wanted_bytes) + WRITE_OVERHEAD_BYTES
            && cx.budget.may_pass_through(self.ledger.account, cost)
    }

    pub(super) fn on_knock(&self, cx: &mut Context, writer: ReferenceId, bytes: u64) {
        let cost = bytes.saturating_add(WRITE_OVERHEAD_BYTES);
        if self.passes_through(cx, cost) && self.can_relieve(cx, cost) {
            self.tell(cx, writer, ToReference::AwaitedWhole);
        }
    }

    pub(super) fn tell_writers_if_alone(&self, cx: &mut Context) {
        if self.finds_no_standby(cx) && self.replication.finds_no_mirror(cx) {
            for (id, seat) in self.ledger.seats.iter() {
                if seat.node == cx.id && seat.writing().is_some_and(|it| it.saved < it.appended) {
                    self.tell(cx, id, ToReference::Alone);
                }
            }
        }
    }

    /// Whether a reader waits for the write, and the very last of the quota holds it.
    fn can_relieve(&self, cx: &Context, bytes: u64) -> bool {
        self.ledger.bytes() == 0
            && !self.turned_down.is_empty()
            && self.has_reader_here(cx)
            && (self.has_reserve_for(cx, bytes) || self.may_overdraw(cx))
            && cx.budget.may_relieve(self.ledger.account, bytes)
    }

    /// See `process::deadlocks`. Most such writes only wait for their own reader.
    pub(super) fn on_shut_out(
        &self,
        cx: &mut Context,
        writer: ReferenceId,
        bytes: u64,
        allowance: Option<u64>,
    ) {
        let Some(&Seat { node, epoch, .. }) = self.ledger.seats.get(writer) else { return };
        let (account, bytes) = (self.ledger.account, bytes.min(WRITE_BYTES_MAX as u64));
        let cost = bytes + WRITE_OVERHEAD_BYTES;
        let is_awaited = self.ledger.queued() == 0
            && !self.turned_down.is_empty()
            && self.has_reader_here(cx)
            && !self.state.is_stalled();
        let has_room = cx.budget.may_append(account, cost, !self.ledger.has_set_aside());
        if is_awaited && (allowance.is_some() || !has_room) {
            let writer = Party { reference: writer, epoch };
            let write = KeptOut { inbox: self.id, account, writer, node, bytes, allowance };
            cx.raise(Event::KeptOut(Box::new(write)));
        }
    }

    pub(super) fn blockage(&self, cx: &Context) -> Option<Blockage> {
        let replication = &self.replication;
        let uncopied = replication.election.is_open(self.ledger.questions())
            || !replication.mirrors.iter().any(|it| it.seeded)
            || self.awaits_third_copy(cx);
        if self.state.is_stalled() {
            Some(Blockage::NoVerdict)
        } else if replication.owes() && uncopied {
            Some(Blockage::NoSecondCopy)
        } else if !self.declined.has_waiting() {
            None
        } else if !self.has_reader_here(cx) {
            Some(Blockage::NoReader)
        } else if self.ledger.queued_bytes().saturating_add(self.declined.promised())
            >= cx.limits.inbox_bytes
        {
            Some(Blockage::SlowReader)
        } else {
            Some(Blockage::OverBudget)
        }
    }

    pub(super) fn send_receipts(&mut self, cx: &mut Context) {
        let mut receipts = take(&mut self.receipts);
        // The last reader has closed, but a failover could still bring back one that was lost, or let
        // others join by the name.
        let revocable = (self.ledger.was_named()
            || self.replication.agreed() < self.replication.evicted_at)
            && self.replication.sequels().any(|sequel| matches!(sequel, Sequel::Left));
        let vanished =
            self.replication.sequels().any(|sequel| matches!(sequel, Sequel::Vanished { .. }));
        // With no second node to be had, a write that may have been read can be neither saved nor refused.
        let overdue = self.ledger.ending().is_some()
            && cx.now.since(*self.deserted.get_or_insert(cx.now))
                >= ISOLATION_PATIENCE + cx.limits.grace()
            && self.replication.finds_no_mirror(cx);
        if overdue && self.replication.owes() {
            receipts.extend(self.ledger.seats.keys());
        }

        receipts.sort_unstable();
        receipts.dedup();
        for writer in receipts {
            let Some(writing) = self.ledger.seats.get(writer).and_then(Seat::writing) else {
                continue;
            };
            // "Broken" tells the writer that the rest is refused, so all that was read comes first.
            let known = |&ending: &Ending| {
                !vanished
                    && (ending == Ending::Lost || writing.saved >= writing.begun && !revocable)
            };
            let ending = self.ledger.ending().filter(known).or(overdue.then_some(Ending::Lost));
            let released = writing.released().min(self.replication.releasable(writer));
            let (saved, is_left_unread) = (writing.saved, self.ledger.is_left_unread);
            let body = ToReference::Receipt { saved, released, ending, is_left_unread };
            self.tell(cx, writer, body);
        }
    }
}
