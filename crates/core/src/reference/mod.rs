//! The references that live on this node.
//!
//! Every change to one goes through `References::update`, which keeps the budget, the indexes and the
//! owner's waits in step with it.

mod forewarned;
mod hold;
mod intake;
mod outbox;
mod tether;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use self::hold::Farewell;
pub(crate) use self::{hold::Reference, tether::Tether};
use crate::budget::Held;
use crate::context::{Context, Custody};
use crate::id::{Id, InboxId, NodeId, ProcessId, ReferenceId, Table};
use crate::limits::DEADLINE;
use crate::marks::Mark;
use crate::time::Time;
use crate::wire::*;

#[derive(Default)]
pub(crate) struct References {
    references: Table<ReferenceId, Box<Reference>>,
    owned: BTreeSet<(ProcessId, ReferenceId)>,
    /// Those that need looking at on every tick. The rest wait for a census.
    restless: BTreeSet<ReferenceId>,
    /// Those that gave up or left lately. If a cut healed or an inbox moved just then, it may not know.
    gone: BTreeMap<ReferenceId, (Epoch, Farewell, Time)>,
}

impl References {
    pub fn len(&self) -> usize {
        self.references.len()
    }

    pub fn ownerless(&self) -> usize {
        self.references.len().saturating_sub(self.owned.len())
    }

    pub fn get(&self, id: ReferenceId) -> Option<&Reference> {
        self.references.get(&id).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Reference> {
        self.references.values().map(Box::as_ref)
    }

    pub fn after(&self, after: Option<ReferenceId>) -> impl Iterator<Item = &Reference> {
        crate::view::beyond(&self.references, after).map(|(_, reference)| reference.as_ref())
    }

    pub fn owned_by(&self, process: ProcessId) -> impl Iterator<Item = &Reference> {
        self.owned.range(all_of(process)).filter_map(|&(_, id)| self.get(id))
    }

    pub fn count_owned_by(&self, process: ProcessId) -> usize {
        self.owned.range(all_of(process)).count()
    }

    pub fn ids_owned_by(&self, process: ProcessId) -> Vec<ReferenceId> {
        self.owned_by(process).map(|reference| reference.tether.id).collect()
    }

    /// Adds a reference and attaches it from here.
    pub fn insert(&mut self, cx: &mut Context, mut reference: Reference) {
        let id = reference.tether.id;
        // Two keepers of a passed reference can meet on one node. The later speaks for it.
        if self.get(id).is_some_and(|known| known.tether.epoch() >= reference.tether.epoch()) {
            return;
        }
        if let Some(earlier) = self.remove(cx, id) {
            // Or this node's signs of life would vouch for the seat while the later one seeks elsewhere.
            earlier.tether.send(cx, ToInbox::Detach { since: cx.now });
            reference.tether.learn(cx, earlier.tether.hint(), cx.now);
        }
        cx.budget.record(reference.account, Held::NOTHING, reference.held());
        self.owned.extend(reference.owner.map(|owner| (owner, id)));
        self.references.insert(id, Box::new(reference));
        self.update(cx, id, |reference, cx| reference.attach(cx));
    }

    pub fn remove(&mut self, cx: &mut Context, id: ReferenceId) -> Option<Reference> {
        let reference = self.references.swap_remove(&id)?;
        cx.budget.record(reference.account, reference.held(), Held::NOTHING);
        self.restless.remove(&id);
        if let Some(owner) = reference.owner {
            self.owned.remove(&(owner, id));
        }
        Some(*reference)
    }

    pub fn update<T>(
        &mut self,
        cx: &mut Context,
        id: ReferenceId,
        change: impl FnOnce(&mut Reference, &mut Context) -> T,
    ) -> Option<T> {
        let reference = self.references.get_mut(&id)?;
        let (held, owner, readiness) = (reference.held(), reference.owner, reference.readiness(cx));
        let was_live = reference.tether.ending().is_none();
        let was_attached = reference.tether.is_attached();
        let result = change(reference, cx);
        reference.pump(cx);
        cx.budget.record(reference.account, held, reference.held());
        if reference.owner != owner {
            owner.inspect(|&owner| _ = self.owned.remove(&(owner, id)));
            self.owned.extend(reference.owner.map(|owner| (owner, id)));
        }
        if let Some(owner) = reference.owner
            && reference.readiness(cx) & !readiness != 0
        {
            cx.stir(owner);
        }
        if was_live && let Some(farewell) = reference.farewell() {
            self.gone.insert(id, (reference.tether.epoch(), farewell, cx.now));
        }
        if reference.is_spent() {
            self.remove(cx, id);
        } else if !reference.tether.is_attached() || reference.is_forewarned() {
            self.restless.insert(id);
        } else if !was_attached && !reference.is_restless(cx) {
            self.restless.remove(&id);
        }
        Some(result)
    }

    pub fn on_message(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        inbox: InboxId,
        to: Party,
        body: ToReference,
    ) {
        if let ToReference::Moved { address, .. } | ToReference::Attached { address, .. } = body
            && let Some(&(epoch, farewell, _)) = self.gone.get(&to.reference)
        {
            let (from, body) = (Party { epoch, ..to }, farewell.message());
            let gateway = if address.node == cx.id { cx.id } else { inbox.0.birth };
            cx.send(gateway, Message::ToInbox { inbox, from, body });
        }
        // A late attach has seated one that is gone, or seeks elsewhere. Signs of life would vouch for it for ever.
        let here = self.get(to.reference).is_some_and(|known| known.tether.holder() == Some(from));
        // So would they, under congestion, for one that moved on while its inbox did.
        let missed = matches!(body, ToReference::Moved { address, .. } if address.node == from)
            && self.get(to.reference).is_none();
        if missed || !here && matches!(body, ToReference::Attached { .. }) {
            let body = ToInbox::Detach { since: Time::LONG_AGO }; // The attach said all that is known.
            cx.send(from, Message::ToInbox { inbox, from: to, body });
        }
        self.update(cx, to.reference, |reference, cx| {
            if reference.tether.inbox == inbox {
                reference.on_message(cx, from, to.epoch, body);
            }
        });
    }

    /// Takes up a reference that has come in a message.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        passed: Passed,
        keeper: Keeper,
        owner: Option<ProcessId>,
    ) {
        let tether = Tether::new(passed.reference, passed.inbox, passed.hint, keeper, cx.now);
        let tether = tether.ended(passed.ending);
        self.insert(cx, Reference::new(tether, passed.direction, owner, passed.account));
    }

    pub fn on_custody(
        &mut self,
        cx: &mut Context,
        passed: Passed,
        keeper: Keeper,
        custody: Custody,
    ) {
        let id = passed.reference;
        let kept = self.get(id).is_some_and(|known| known.tether.epoch().keeper == keeper);
        match custody {
            Custody::Begins => self.receive(cx, passed, keeper, None),
            Custody::Passes if kept => {
                if let Some(reference) = self.remove(cx, id) {
                    reference.tether.send(cx, ToInbox::Detach { since: cx.now });
                }
            }
            Custody::Ends if kept => {
                cx.mark(Mark::ParcelDropped);
                self.update(cx, id, |reference, cx| {
                    reference.owner = None;
                    reference.close(cx, None, true);
                });
            }
            Custody::Lost if kept => _ = self.update(cx, id, |reference, cx| reference.disown(cx)),
            Custody::Passes | Custody::Ends | Custody::Lost => {} // A later keeper is on this node too.
        }
    }

    pub fn on_nested(&self, cx: &mut Context, id: ReferenceId, depth: u8) {
        if let Some(Reference { tether, .. }) = self.get(id)
            && let Keeper::Carrier(_) = tether.epoch().keeper
        {
            tether.send(cx, ToInbox::Nested { depth });
        }
    }

    pub fn on_born(
        &mut self,
        cx: &mut Context,
        child: ReferenceId,
        hint: Address,
        in_touch: Time,
        ending: Option<Ending>,
    ) {
        let writer = self.update(cx, child, |reference, cx| {
            reference.on_born(cx, hint, in_touch, ending);
            reference.escorts.take()
        });
        if let Some(Some(writer)) = writer {
            self.update(cx, *writer, |writer, _| writer.on_parcel_born(child, hint, ending));
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        let across = self.iter().filter(|reference| reference.tether.holder() == Some(node));
        for id in across.map(|reference| reference.tether.id).collect::<Vec<_>>() {
            self.update(cx, id, |reference, cx| reference.attach(cx));
        }
    }

    pub fn census(&mut self, cx: &mut Context) {
        // For as long as what they last sent may lie parked.
        self.gone.retain(|_, (.., since)| cx.now.since(*since) < 3 * DEADLINE);
        // In a pass of its own, which is so short that the references' cache misses overlap.
        let holders: Vec<_> = self.iter().filter_map(|it| it.tether.holder()).collect();
        holders.into_iter().for_each(|holder| cx.watch(holder, false));
        for (&id, reference) in &self.references {
            if cx.duty.is_leaving() && reference.is_only_a_copy() {
                reference.tether.send(cx, ToInbox::Retire);
            }
            // Nothing tells an outbox that the node's budget has room again, so a tick must.
            let blocked = reference.outbox().is_some_and(|outbox| !outbox.is_empty());
            if blocked && let Some(owner) = reference.owner {
                cx.stir(owner);
            }
            if blocked || reference.is_restless(cx) {
                self.restless.insert(id);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        for id in self.restless.clone() {
            self.update(cx, id, |reference, cx| reference.tick(cx));
            if !self.get(id).is_some_and(|reference| reference.is_restless(cx)) {
                self.restless.remove(&id);
            }
        }
    }
}

fn all_of(process: ProcessId) -> RangeInclusive<(ProcessId, ReferenceId)> {
    (process, ReferenceId(Id::MIN))..=(process, ReferenceId(Id::MAX))
}
