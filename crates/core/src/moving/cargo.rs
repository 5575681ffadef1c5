//! All of a process that the node itself holds, sealed for a move: one piece, so that no move can
//! take some of its references and leave others.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::call::Direction;
use crate::context::{Context, Parting};
use crate::endpoints::{Description, Endpoints};
use crate::id::{InboxId, NodeId, ProcessId, ReferenceId};
use crate::inbox::SealedInbox;
use crate::limits::{DEADLINE, RETRY, SUSPECT_UNPROVEN};
use crate::listener::Listener;
use crate::process::{Process, Processes};
use crate::reference::Reference;
use crate::time::Time;
use crate::wire::{Parcel, ToInbox, ToReference};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cargo {
    process: Process,
    pub references: Vec<Reference>,
    pub inboxes: Vec<SealedInbox>,
}

/// What the target of a move waits for before it reports.
pub(super) struct Unsettled {
    references: Vec<ReferenceId>,
    travelled: Vec<InboxId>,
    /// The inboxes of all its references. Any that is on the target must have its second copy.
    touched: Vec<InboxId>,
    pub all_attached: bool,
}

impl Cargo {
    /// The bytes that would travel, and the nodes that the target would have to reach.
    pub(super) fn survey(
        cx: &Context,
        endpoints: &Endpoints,
        process: ProcessId,
    ) -> (u64, Vec<NodeId>) {
        let (mut bytes, mut peers) = (0, BTreeSet::new());
        for reference in endpoints.references.owned_by(process) {
            bytes += reference.bytes();
            peers.extend(reference.tether.holder());
            if reference.direction() == Direction::Read
                && let Some((held, writers)) = endpoints.inboxes.travelling(reference.tether.inbox)
            {
                bytes += held;
                peers.extend(writers);
            }
        }
        // One that the source cannot reach either is no reason to stay.
        let reached = |&peer: &NodeId| {
            peer != cx.id
                && !cx.suspects(peer)
                && cx.now.since(cx.in_touch(peer)) < SUSPECT_UNPROVEN
        };
        (bytes, peers.into_iter().filter(reached).collect())
    }

    pub(super) fn may_seal(cx: &Context, endpoints: &Endpoints, process: ProcessId) -> bool {
        let mut halves = endpoints.references.owned_by(process);
        halves.all(|half| {
            !half.tether.is_overdue(cx)
                && endpoints.inboxes.may_be_left(half.tether.inbox, half.direction())
        })
    }

    pub(super) fn seal(cx: &mut Context, processes: &mut Processes, id: ProcessId) -> Option<Self> {
        let mut cargo =
            Self { process: processes.take(cx, id)?, references: Vec::new(), inboxes: Vec::new() };
        let Endpoints { references, inboxes, listeners, .. } = &mut processes.endpoints;
        for reference in references.ids_owned_by(id) {
            let Some(mut reference) = references.remove(cx, reference) else { continue };
            if reference.direction() == Direction::Read {
                cargo.inboxes.extend(inboxes.seal(cx, reference.tether.inbox, reference.tether.id));
            }
            reference.tether.seal(cx);
            cargo.references.push(reference);
        }
        // An inbox that stays must stop counting on a reader's being here. Those elsewhere are told
        // only if the move is slow, since the attach from the target says it all.
        cargo.detach(cx, cx.now, true);
        cargo
            .listeners()
            .for_each(|listener| listeners.unshare(cx, listener, Parting::ToSuccessor));
        Some(cargo)
    }

    /// Starts the countdowns of its references' seats, at the inboxes here or at those elsewhere.
    pub(super) fn detach(&self, cx: &mut Context, since: Time, here: bool) {
        let travelling: BTreeSet<_> = self.inboxes.iter().map(|inbox| inbox.id).collect();
        for reference in &self.references {
            let travels = travelling.contains(&reference.tether.inbox);
            if !travels && (reference.tether.hint().node == cx.id) == here {
                let since = since.min(reference.tether.in_touch(cx));
                reference.tether.send(cx, ToInbox::Detach { since });
            }
        }
    }

    /// Keeps signs of life going with the other ends, whose proofs then stand in once it runs here.
    pub(super) fn watch_peers(&self, cx: &mut Context) {
        let holders = self.references.iter().filter_map(|reference| reference.tether.holder());
        let seats = self.inboxes.iter().flat_map(|inbox| inbox.ledger.seats.values());
        holders.chain(seats.map(|seat| seat.node)).for_each(|node| cx.watch(node, false));
    }

    /// Tells its references' seats that they will be sought again, from one of two nodes that were
    /// in touch at `since`.
    pub(super) fn vouch(&self, cx: &mut Context, since: Time) {
        self.references.iter().for_each(|reference| reference.tether.vouch(cx, since));
    }

    pub(super) fn answer_parked(
        &self,
        cx: &mut Context,
        processes: &mut Processes,
        answer: &ToReference,
    ) {
        let inboxes = &mut processes.endpoints.inboxes;
        self.inboxes.iter().for_each(|inbox| inboxes.answer_parked(cx, inbox.id, answer));
    }

    /// Makes it live on this node, still frozen. `announce` if nobody else will push the addresses.
    pub(super) fn install(
        self,
        cx: &mut Context,
        processes: &mut Processes,
        source: NodeId,
        id: ProcessId,
        announce: bool,
    ) -> Unsettled {
        let Endpoints { references, inboxes, listeners, names } = &mut processes.endpoints;
        let inbox_names = self.inboxes.iter().filter_map(|inbox| inbox.ledger.name().cloned());
        for name in self.listeners().map(Listener::name).chain(inbox_names) {
            names.inherit(name, source);
        }
        self.listeners().for_each(|listener| listeners.share(cx, listener.clone()));
        let live = self.references.iter().filter(|reference| reference.tether.ending().is_none());
        let unsettled = Unsettled {
            references: live.clone().map(|reference| reference.tether.id).collect(),
            travelled: self.inboxes.iter().map(|inbox| inbox.id).collect(),
            touched: live.map(|reference| reference.tether.inbox).collect(),
            all_attached: true,
        };
        let addresses: BTreeMap<_, _> = self
            .inboxes
            .into_iter()
            .map(|inbox| (inbox.id, inboxes.install(cx, source, inbox, announce)))
            .collect();
        for mut reference in self.references {
            reference.arrive(cx, source, addresses.get(&reference.tether.inbox).copied());
            references.insert(cx, reference);
        }
        processes.install(cx, source, id, self.process);
        unsettled
    }

    /// On the source's clock.
    pub(super) fn sealed_at(&self) -> Option<Time> {
        self.process.sealed
    }

    /// Whether a loss is due, which the process cannot be told of until it runs. `source` sealed it.
    pub(super) fn has_loss_due(&self, cx: &Context, source: NodeId) -> bool {
        let seats = self.inboxes.iter().flat_map(|inbox| inbox.countdowns(cx));
        let references = self.references.iter().filter_map(|reference| reference.countdown(cx));
        let earliest = references.chain(seats).min();
        earliest.is_some_and(|since| cx.now.since(cx.local(source, since)) >= DEADLINE - RETRY)
    }

    pub fn bytes(&self) -> u64 {
        let inboxes = self.inboxes.iter().map(|inbox| inbox.ledger.bytes());
        self.references.iter().map(Reference::bytes).chain(inboxes).fold(0, u64::saturating_add)
    }

    pub(super) fn is_sound(&self) -> bool {
        self.references.iter().all(Reference::is_sound)
    }

    pub(super) fn inbox_ids(&self) -> Vec<InboxId> {
        self.inboxes.iter().map(|inbox| inbox.id).collect()
    }

    fn listeners(&self) -> impl Iterator<Item = &Listener> {
        let passed =
            self.references.iter().flat_map(Reference::parcels).filter_map(Parcel::listener);
        self.process.descriptors.values().filter_map(Description::listener).chain(passed)
    }
}

impl Unsettled {
    /// Returns whether every reference is attached and every unread byte is on two nodes again.
    ///
    /// This follows every input, so it looks no further than the first that is not.
    pub fn check(&mut self, cx: &Context, endpoints: &Endpoints) -> bool {
        let inboxes = &endpoints.inboxes;
        strike_off(&mut self.references, |id| is_done(endpoints, id, &mut self.all_attached))
            && strike_off(&mut self.travelled, |inbox| inboxes.has_every_seat_attached(inbox))
            && strike_off(&mut self.touched, |inbox| inboxes.is_protected(cx, inbox))
    }

    /// Looks past the first too. Or one that waits out its deadline would be followed by another
    /// that came loose meanwhile, and together they would outlast the source's patience.
    pub fn sift(&mut self, endpoints: &Endpoints) {
        self.references.retain(|&id| !is_done(endpoints, id, &mut self.all_attached));
        self.travelled.retain(|&inbox| !endpoints.inboxes.has_every_seat_attached(inbox));
    }
}

/// Whether the reference is attached or has ended. The latter clears `all_attached`.
fn is_done(endpoints: &Endpoints, id: ReferenceId, all_attached: &mut bool) -> bool {
    let tether = endpoints.references.get(id).map(|reference| &reference.tether);
    let live = tether.filter(|tether| tether.ending().is_none());
    *all_attached &= live.is_some();
    live.is_none_or(|tether| tether.is_attached())
}

/// Returns whether none is left.
fn strike_off<T: Copy>(list: &mut Vec<T>, mut is_done: impl FnMut(T) -> bool) -> bool {
    while list.pop_if(|last| is_done(*last)).is_some() {}
    list.is_empty()
}
