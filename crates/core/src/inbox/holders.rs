//! The holders on this node, the indexes of them, and which of them a tick looks at.
//!
//! Any part may read the table. Every change goes through a method here, which keeps the budget and
//! the indexes in step.

use driftline_locality::Table;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Deref;

use super::absent::Parked;
use super::absentees::Absentees;
use super::footprint::Footprint;
use super::holder::Holder;
use super::keeping::Fate;
use super::resting::{Pace, Resting, is_unfit};
use crate::by_node::ByNode;
use crate::context::{Context, Event, Reach};
use crate::driver::Effect;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::restless::Restless;
use crate::stream::Address;
use crate::time::Time;
use crate::timing::NAME_LAG;
use crate::trails::Trails;
use crate::wire::*;

/// Saves most writes an allocation. Clearing a larger table would cost them more than that.
const CHANGED_ROOM_KEPT: usize = 16;

/// In the order in which they came, and whether each holder is to poll its mirrors.
type Changes = indexmap::IndexMap<InboxId, bool, rustc_hash::FxBuildHasher>;

#[derive(Default)]
pub(super) struct Holders {
    holders: Table<InboxId, Box<Holder>>,
    /// The salvages that are held here, by the inboxes that they were made of.
    salvages: BTreeMap<InboxId, InboxId>,
    by_node: ByNode<InboxId>,
    /// Holders that have changed since they were flushed.
    changed: Changes,
    /// Holders that need looking at on every tick. The rest wait for a sweep.
    ticking: BTreeSet<InboxId>,
    /// The holders that wait for a woken reader, and the first deadline since there was none. Nearly every
    /// reader comes in time, and a tick for each would wake the node for nothing.
    waking: BTreeSet<InboxId>,
    wake_deadline: Option<Time>,
    resting: Resting<InboxId>,
    restless: Restless<InboxId>,
    /// Where the passed ends were read, of the inboxes that have left this node.
    pub delivered: Trails<ReferenceId, NodeId>,
}

impl Deref for Holders {
    type Target = Table<InboxId, Box<Holder>>;

    fn deref(&self) -> &Self::Target {
        &self.holders
    }
}

impl Holders {
    pub fn salvage_of(&self, lost: InboxId) -> Option<InboxId> {
        self.salvages.get(&lost).copied()
    }

    pub fn insert(&mut self, cx: &mut Context, holder: Holder) {
        Footprint::default().change_to(cx, Footprint::of(&holder));
        holder.publish_for_stragglers(cx);
        self.salvages.extend(holder.ledger.salvages().map(|lost| (lost, holder.id)));
        self.changed.entry(holder.id).or_default();
        self.holders.insert(holder.id, Box::new(holder));
    }

    pub fn naming(&mut self, node: NodeId) -> Vec<InboxId> {
        self.changed.keys().for_each(|&id| self.by_node.on_change(id));
        let nodes = |id| Some(self.holders.get(&id)?.nodes());
        self.by_node.find(node, self.holders.keys().copied(), nodes)
    }

    pub fn remove(&mut self, cx: &mut Context, id: InboxId) -> Option<Holder> {
        let holder = self.holders.remove(&id)?;
        self.ticking.remove(&id);
        self.note_wake_deadline(id, None);
        holder.rests_with.inspect(|&partner| self.resting.remove(partner, id));
        holder.ledger.delivered().for_each(|(end, node)| self.delivered.insert(end, node));
        holder.ledger.salvages().and_then(|lost| self.salvages.remove(&lost));
        if holder.state.is_stalled() {
            cx.effects.push(Effect::Stalled { inbox: id, is_stalled: false });
        }
        Footprint::of(&holder).change_to(cx, Footprint::default());
        Some(*holder)
    }

    pub fn update(
        &mut self,
        cx: &mut Context,
        id: InboxId,
        change: impl FnOnce(&mut Holder, &mut Context),
    ) {
        let Some(holder) = self.holders.get_mut(&id) else { return };
        let before = Footprint::of(holder);
        change(holder, cx);
        holder.dismiss_stragglers(cx);
        before.change_to(cx, Footprint::of(holder));
        holder.call_turns(cx);
        self.changed.entry(id).or_default();
    }

    /// See `Holder::answer_at_once`. Only the first answer that waits for the standbys needs a flush, to feed them.
    pub fn answer_at_once(&mut self, cx: &mut Context, id: InboxId, message: &Parked) -> bool {
        let Some(holder) = self.holders.get_mut(&id) else { return false };
        let held_answers = holder.replication.holds_answers();
        let is_answered = holder.answer_at_once(cx, message.node, message.from, &message.body);
        if holder.replication.holds_answers() && !held_answers {
            self.changed.entry(id).or_default();
        }
        is_answered
    }

    /// See `Holder::expect_to_be_left`. A move says this on every tick, so by itself it counts as no change.
    pub fn expect_to_be_left(
        &mut self,
        cx: &Context,
        id: InboxId,
        readers: usize,
        target: NodeId,
    ) -> bool {
        self.holders[&id].expect_to_be_left(cx, readers, target)
    }

    pub fn on_superseded(&mut self, node: NodeId) {
        let members = self.holders.values_mut().flat_map(|holder| &mut holder.replication.mirrors);
        members.for_each(|member| member.is_dead |= member.node == node);
    }

    pub fn on_lost(
        &mut self,
        cx: &mut Context,
        id: InboxId,
        node: NodeId,
        pace: &mut Pace,
    ) -> Fate {
        let partner = self.holders.get(&id).and_then(|holder| holder.rests_with);
        if partner == Some(node) && !pace.admit(cx, id) && self.holders[&id].ledger.is_pinned() {
            self.resting.wake_in_turn(id);
        } else if partner.is_some() {
            self.wake(id);
        }
        let mut fate = Fate::Stays;
        self.update(cx, id, |holder, cx| fate = holder.on_lost(cx, node));
        fate
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// With `poll`, its next flush feeds its mirrors even if it has nothing for them.
    pub fn mark_changed(&mut self, id: InboxId, poll: bool) {
        *self.changed.entry(id).or_default() |= poll;
    }

    /// Each is to be flushed, and the emptied table given to `recycle`.
    pub fn take_changed(&mut self) -> Changes {
        take(&mut self.changed)
    }

    pub fn recycle(&mut self, emptied: Changes) {
        if self.changed.is_empty() && emptied.capacity() <= CHANGED_ROOM_KEPT {
            self.changed = emptied;
        }
    }

    pub fn flush(
        &mut self,
        cx: &mut Context,
        id: InboxId,
        poll: bool,
        outlived: &mut Absentees,
    ) -> Fate {
        self.by_node.on_change(id);
        let Some(holder) = self.holders.get_mut(&id) else { return Fate::Stays };
        for (node, ticket) in take(&mut holder.replication.outlived) {
            outlived.insert(cx.now, (id, node, ticket), holder.address);
            if ticket == Ticket::NONE && cx.peers.is_answering(node) {
                outlived.tell(cx, id, node);
            }
        }
        let before = Footprint::of(holder);
        let fate = holder.flush(cx, poll);
        before.change_to(cx, Footprint::of(holder));
        if !holder.is_listed && !holder.is_still() {
            self.restless.list(id, &mut holder.is_listed);
        }
        // To find out takes a look at every seat.
        let is_awake = holder.rests_with.is_none() && self.ticking.contains(&id);
        let wake_deadline = holder.wake_deadline();
        if !is_awake && holder.needs_tick(cx) {
            self.wake(id);
        }
        self.note_wake_deadline(id, wake_deadline);
        fate
    }

    pub fn wake_deadline(&self) -> Option<Time> {
        self.wake_deadline
    }

    fn note_wake_deadline(&mut self, id: InboxId, deadline: Option<Time>) {
        if let Some(deadline) = deadline {
            self.waking.insert(id);
            self.wake_deadline = Some(self.wake_deadline.map_or(deadline, |it| it.min(deadline)));
        } else if self.waking.remove(&id) && self.waking.is_empty() {
            self.wake_deadline = None;
        }
    }

    /// `hint` gives the address that a reference on this node names.
    pub fn sweep(&mut self, cx: &mut Context, hint: impl Fn(ReferenceId) -> Option<Address>) {
        self.by_node.forget();
        let mut unsettled = Vec::new();
        debug_assert!(self.holders.iter().all(|(id, it)| {
            it.is_listed || it.is_still() && !it.needs_tick(cx) || self.changed.contains_key(id)
        }));
        for id in self.restless.take() {
            let Some(holder) = self.holders.get_mut(&id) else { continue };
            holder.note_if_alone(cx.now);
            if holder.sweep_stand_in(cx) {
                self.changed.entry(id).or_default();
            }
            holder.seek_stragglers(cx);
            holder.publish_for_stragglers(cx);
            if holder.ledger.has_unheard_end() {
                self.changed.entry(id).or_default();
            }
            if holder.ledger.parcels().next().is_some() {
                holder.report_stored(cx);
                holder.readdress(cx, &hint);
                self.changed.entry(id).or_default();
            }
            // Those who would join by name have no seat, so the holder cannot know that they seek it.
            // But the name leads them to a silent node only while a copy is replaced, and for a while after.
            let is_settled = holder.rests_with.is_some_and(|partner| !cx.misses(partner))
                && cx.now.since(holder.regrouped) >= NAME_LAG;
            if holder.ledger.name().is_some() && !is_settled {
                cx.raise(Event::Publish(id, holder.address, Reach::Usual));
            }
            if holder.needs_tick(cx) {
                unsettled.push(id);
            } else if holder.rests_with.is_some() {
                holder.publish(cx);
                if holder.has_outdated_question(cx) {
                    self.resting.wake_in_turn(id);
                }
            }
            holder.is_listed = false;
            if !holder.is_still() {
                self.restless.list(id, &mut holder.is_listed);
            }
        }
        unsettled.into_iter().for_each(|id| self.wake(id));
    }

    pub fn is_awake(&self, id: InboxId) -> bool {
        self.ticking.contains(&id)
    }

    /// Wakes those whose turn has come, and returns all that are to be ticked. Their next flush
    /// decides whether they stay awake.
    pub fn take_awake(&mut self, cx: &mut Context, pace: &mut Pace) -> BTreeSet<InboxId> {
        let is_exposed = |id: &InboxId| !self.holders[id].ledger.is_pinned();
        for id in self.resting.watch(cx, pace.room(cx), is_unfit, is_exposed) {
            pace.admit(cx, id);
            self.wake(id);
        }
        self.waking.clear();
        self.wake_deadline = None;
        take(&mut self.ticking)
    }

    /// For a holder whose `rests_with` has just been set.
    pub fn note_rest(&mut self, id: InboxId, partner: NodeId) {
        self.resting.insert(partner, id);
    }

    fn wake(&mut self, id: InboxId) {
        if let Some(partner) = self.holders.get_mut(&id).and_then(|it| it.rests_with.take()) {
            self.resting.remove(partner, id);
        }
        self.ticking.insert(id);
    }
}
