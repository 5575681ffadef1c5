//! The parts as one, and the events that concern several of them.

use std::collections::{BTreeMap, BTreeSet};

use super::absent::Absent;
use super::absentees::Absentees;
use super::estates::Estates;
use super::holder::Holder;
use super::holders::Holders;
use super::mirrors::Mirrors;
use super::poll::Poll;
use super::replication::Replication;
use super::resting::Pace;
use super::silences::Silences;
use super::throttle::Throttle;
use super::verdicts::Verdicts;
use crate::arbiter::Question;
use crate::call::{Direction, Framing};
use crate::context::Context;
use crate::id::{InboxId, ListenerId, NodeId, ReferenceId};
use crate::ledger::{Command, Ledger};
use crate::stream::{Address, Keeper, Party, Successor};
use crate::time::Time;

#[derive(Default)]
pub(crate) struct Inboxes {
    pub(super) holders: Holders,
    pub(super) mirrors: Mirrors,
    pub(super) absent: Absent,
    pub(super) estates: Estates,
    pub(super) verdicts: Verdicts,
    pub(super) polls: BTreeMap<Question, Poll>,
    /// The copies elsewhere that an inbox is known to have gone on without.
    pub(super) outlived: Absentees,
    /// The other standbys of the holders that have swapped away from here. They may not have heard.
    pub(super) swapped: Absentees,
    pub(super) silences: Silences,
    pub(super) throttle: Throttle,
    pub(super) pace: Pace,
    /// Inboxes that are sealed for a move, and had no mirror for all their bytes then.
    pub(super) sealed_alone: BTreeSet<InboxId>,
}

impl Inboxes {
    /// Makes an inbox with seats for the first references of `ends`, which are on the given nodes.
    pub fn create(
        &mut self,
        cx: &mut Context,
        id: InboxId,
        mut ledger: Ledger,
        ends: &[(Direction, NodeId)],
    ) {
        for &(direction, node) in ends {
            let admit = Command::Admit {
                reference: id.first_reference(direction),
                direction,
                node,
                sponsor: None,
            };
            ledger.apply(admit, &mut Default::default());
        }
        let holder = Holder::new(cx, id, Address::first(cx.id), ledger, Replication::default());
        self.insert(cx, holder);
    }

    pub fn holders_of_kept_bytes(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let is_for_others = |it: &Holder| it.shared || !it.has_reader_here(cx);
        let holds = self.holders.values().any(|it| it.ledger.bytes() > 0 && is_for_others(it));
        holds.then_some(cx.id).into_iter().chain(self.mirrors.holders_of_kept_bytes())
    }

    /// A later run of `node` has joined, so the copies that it had are gone for good.
    pub fn on_superseded(&mut self, now: Time, node: NodeId) {
        self.mirrors.on_superseded(now, node);
        self.estates.on_superseded(node);
        self.outlived.on_superseded(node);
        self.swapped.on_superseded(node);
        self.holders.on_superseded(node);
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        self.absent.drop_frames_of(node);
        self.throttle.drop_messages_of(cx, node);
        self.estates.on_reset(cx, node);
        self.mirrors.on_reset(cx, node);
        for id in self.holders.naming(node) {
            self.holders.update(cx, id, |holder, cx| holder.on_reset(cx, node));
        }
    }

    /// References wait here for a move to end or for a standby to take over. `partner` gives the other node of
    /// such a move, if that is unreachable.
    pub fn report_to_parked(
        &mut self,
        cx: &mut Context,
        partner: impl Fn(&Context, InboxId) -> Option<NodeId>,
    ) {
        self.absent.report(cx, |cx, inbox| {
            let holder = self.mirrors.address(inbox).map(|address| address.node);
            partner(cx, inbox).or(holder.filter(|&node| cx.peers.is_unreachable(node)))
        });
    }

    /// The node has become unreachable, or has ceased to be.
    pub fn on_reachability(&mut self, node: NodeId) {
        self.holders.naming(node).into_iter().for_each(|id| self.holders.mark_changed(id, false));
    }

    pub fn on_lost(&mut self, cx: &mut Context, node: NodeId) {
        self.absent.on_lost(node);
        self.silences.on_lost(cx, node);
        self.throttle.drop_messages_of(cx, node);
        for legacy in self.mirrors.on_lost(cx, node, &mut self.pace) {
            self.inherit(cx, legacy);
        }
        for id in self.holders.naming(node) {
            let fate = self.holders.on_lost(cx, id, node, &mut self.pace);
            self.meet(cx, id, fate);
        }
    }

    /// An earlier holder of the inbox has lost `node`, which it had suspected since before the swap.
    pub fn on_seats_lost(&mut self, cx: &mut Context, inbox: InboxId, node: NodeId) {
        self.silences.pass_on(cx, inbox, node);
        if node != cx.id && !cx.peers.is_answering(node) {
            self.give_up(cx, inbox, node);
        }
    }

    pub fn on_in_doubt(&mut self, cx: &mut Context, inbox: InboxId, sealed: Party, target: NodeId) {
        self.holders.update(cx, inbox, |holder, _| holder.on_in_doubt(sealed, target));
    }

    /// Evicts the inbox's seats on `node`, unless one has attached from there.
    pub fn give_up(&mut self, cx: &mut Context, inbox: InboxId, node: NodeId) {
        self.holders.update(cx, inbox, |holder, cx| {
            if !holder.ledger.seats.values().any(|seat| seat.is_attached_at(node)) {
                holder.evict_on_hearsay(cx, node);
            }
        });
    }

    /// The nodes from which an answer or a loss is awaited.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let held = self.holders.values().flat_map(|holder| holder.nodes());
        held.chain(self.mirrors.nodes()).chain(self.absent.nodes())
    }

    /// Whether this node may be about to carry the reference in a message, as this keeper.
    pub fn may_carry(&self, cx: &Context, reference: ReferenceId, keeper: Keeper) -> bool {
        matches!(keeper, Keeper::Carrier(rank) if self.mirrors.may_carry(cx, reference, rank))
            || keeper != Keeper::Owner && self.holders.values().any(|it| it.is_to_keep(reference))
    }

    /// Where to ask next for a passed reference, if an earlier keeper took this node for its carrier.
    ///
    /// A sender names the holder that gave it its receipt, which may have got the inbox after the read.
    pub fn true_keeper(&self, Party { reference, epoch }: Party) -> Option<Successor> {
        let Keeper::Carrier(_) = epoch.keeper else { return None };
        let mut here = self.ledgers().flat_map(|(_, ledger, _)| ledger.delivered());
        let found = here.find(|it| it.0 == reference).map(|it| it.1);
        let node = found.or(self.holders.delivered.get(reference))?;
        Some(Successor { node, keeper: Keeper::Owner })
    }

    /// Whether a swap could bring this node a message in which a sharer of the listener lies.
    pub fn may_carry_listener(&self, id: ListenerId) -> bool {
        self.mirrors.standing_by().any(|ledger| ledger.carries_listener(id))
    }

    pub fn displace(&mut self, cx: &mut Context, inbox: InboxId) {
        self.holders.update(cx, inbox, |holder, cx| holder.displace(cx));
    }

    /// When a tick is due for a reader that has left its wake unanswered.
    pub fn wake_deadline(&self) -> Option<Time> {
        self.holders.wake_deadline()
    }

    pub fn has_changes(&self) -> bool {
        self.holders.has_changes()
    }

    /// Receipts and feeds wait until here, so that a write which is read at once costs one of each.
    pub fn flush(&mut self, cx: &mut Context) {
        let mut changed = self.holders.take_changed();
        for (id, poll) in changed.drain(..) {
            let payer = self.throttle.unflushed.remove(&id);
            payer.inspect(|_| _ = self.take_work(id));
            let fate = self.holders.flush(cx, id, poll, &mut self.outlived);
            if let Some(account) = payer {
                self.throttle.charge(cx, account, self.take_work(id), 0);
            }
            self.meet(cx, id, fate);
        }
        self.holders.recycle(changed);
    }

    /// `hint` gives the address that a reference on this node names.
    pub fn sweep(&mut self, cx: &mut Context, hint: impl Fn(ReferenceId) -> Option<Address>) {
        self.absent.sweep(cx);
        self.silences.sweep(cx);
        self.outlived.sweep(cx);
        self.swapped.sweep(cx);
        self.mirrors.sweep(cx);
        self.estates.sweep(cx.now, |inbox| self.mirrors.has_outbid(inbox));
        self.holders.sweep(cx, hint);
    }

    /// Whether the inbox is held here, and can give no duplicate a seat for want of a second node.
    pub fn finds_no_standby(&self, cx: &Context, inbox: InboxId) -> bool {
        self.holders.get(&inbox).is_some_and(|holder| holder.finds_no_standby(cx))
    }

    pub fn framing(&self, inbox: InboxId) -> Option<Framing> {
        self.holders.get(&inbox).map(|holder| holder.ledger.framing)
    }

    pub fn address(&self, inbox: InboxId) -> Option<Address> {
        self.holders.get(&inbox).map(|holder| holder.address)
    }
}
