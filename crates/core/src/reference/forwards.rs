//! Where references have gone that were on this node.
//!
//! A seat names this node until its inbox learns better, and only this node can say where to ask
//! next. So a forward stays until the inbox has recorded the new place, or the reference is known
//! to have attached from there.
//!
//! A reader keeps its seat however long its inbox is out of reach. So its forward leaves a *trail*,
//! which holds up no drain and watches no node, for a copy that never heard of the move.

use std::collections::BTreeMap;

use crate::call::Direction;
use crate::context::Context;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::stream::{Address, Epoch, Party, Successor};
use crate::trails::Trails;
use crate::wire::{Message, ToInbox, ToReference};

#[derive(Default)]
pub(super) struct Forwards {
    forwards: BTreeMap<ReferenceId, Forward>,
    /// The last epoch that each reader used on this node, and where it went.
    pub trails: Trails<ReferenceId, (Epoch, Successor)>,
}

pub(super) struct Forward {
    pub inbox: InboxId,
    pub hint: Address,
    /// The last that the reference used on this node.
    pub epoch: Epoch,
    pub successor: Successor,
    pub direction: Direction,
    /// The inbox has been told, and its answer is awaited. Most moves settle before that is needed.
    pub told: bool,
    /// The rank of the last address that it was redirected to. An older one would lead round in a circle.
    pub redirected: u64,
}

impl Forwards {
    pub fn len(&self) -> usize {
        self.forwards.len()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.forwards.values().map(|forward| forward.hint.node)
    }

    /// An earlier keeper can pass through this node after a later one. The later one's word stands.
    pub fn insert(&mut self, id: ReferenceId, forward: Forward) {
        if self.forwards.get(&id).is_none_or(|known| known.epoch <= forward.epoch) {
            self.forwards.insert(id, forward);
        }
    }

    /// The reference has come here in this epoch. Returns the address that its forward knew for
    /// `inbox`. It knew none if the reference has turned to a salvage since it left.
    pub fn on_return(&mut self, inbox: InboxId, party: Party) -> Option<Address> {
        self.forwards.get(&party.reference).filter(|forward| forward.epoch <= party.epoch)?;
        self.forwards
            .remove(&party.reference)
            .filter(|it| it.inbox == inbox)
            .map(|forward| forward.hint)
    }

    /// The reference that left in this epoch has attached from its new node.
    pub fn drop_settled(&mut self, party: Party) {
        if self.of(party).is_some() {
            self.forwards.remove(&party.reference);
        }
    }

    /// Tells the inbox where the reference that left in this epoch has gone, unless that was done.
    pub fn tell(&mut self, cx: &mut Context, party: Party) {
        if let Some(forward) = self.of(party).filter(|forward| !forward.told) {
            forward.tell(cx, party.reference);
        }
    }

    /// Answers the holder at `address`. Returns false if nothing is known of that reference.
    pub fn on_question(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        party: Party,
        address: Address,
    ) -> bool {
        let forward = self.forwards.get_mut(&party.reference);
        let Some(forward) = forward.filter(|forward| forward.epoch >= party.epoch) else {
            let Some((from, to)) = self.whereabouts(party) else { return false };
            let body = ToInbox::Left { to, rank: 0 };
            cx.send(address.node, Message::ToInbox { inbox, from, body });
            return true;
        };
        if inbox != forward.inbox || address.term < forward.hint.term {
            // A salvage asks, or a holder whose standby may never have won. The one that the reference
            // named may live on, and must still be told.
            let from = Party { epoch: forward.epoch, ..party };
            let body = ToInbox::Left { to: forward.successor, rank: 0 };
            cx.send(address.node, Message::ToInbox { inbox, from, body });
        } else if address.rank() >= forward.hint.rank() {
            forward.hint = address;
            forward.tell(cx, party.reference);
        }
        true
    }

    /// The reference as it last was on this node, and where it went, if that was not before this epoch.
    pub fn whereabouts(&self, party: Party) -> Option<(Party, Successor)> {
        let forward = self.forwards.get(&party.reference).map(|it| (it.epoch, it.successor));
        let (epoch, successor) = forward.or(self.trails.get(party.reference))?;
        (epoch >= party.epoch).then_some((Party { epoch, ..party }, successor))
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, to: Party, body: &ToReference) {
        let Some(forward) = self.forwards.get_mut(&to.reference) else { return };
        let answers = forward.told && forward.hint.node == from && forward.epoch == to.epoch;
        match *body {
            // A node that no longer has the inbox says the same as one that has recorded the new place.
            ToReference::Gone | ToReference::Lost if answers => self.retire(to.reference),
            ToReference::Redirect { address } if answers => {
                forward.redirected = address.rank();
                forward.follow(cx, to, address)
            }
            ToReference::Moved { address } if address.rank() > forward.hint.rank() => {
                forward.follow(cx, to, address)
            }
            ToReference::Outbid { winner } if answers => {
                forward.follow(cx, to, winner.next_term(cx.id))
            }
            _ => {}
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        let unanswered = |forward: &Forward| forward.told && forward.hint.node == node;
        for (&id, forward) in self.forwards.iter_mut().filter(|(_, forward)| unanswered(forward)) {
            forward.tell(cx, id);
        }
    }

    pub fn on_lost(&mut self, node: NodeId) {
        let unheard = self.forwards.iter().filter(|(_, it)| it.told && it.hint.node == node);
        Vec::from_iter(unheard.map(|(&id, _)| id)).into_iter().for_each(|id| self.retire(id));
    }

    fn retire(&mut self, id: ReferenceId) {
        let forward = self.forwards.remove(&id).filter(|it| it.direction == Direction::Read);
        let Some(Forward { epoch, successor, .. }) = forward else { return };
        self.trails.insert(id, (epoch, successor));
    }

    fn of(&mut self, party: Party) -> Option<&mut Forward> {
        self.forwards.get_mut(&party.reference).filter(|forward| forward.epoch == party.epoch)
    }
}

impl Forward {
    fn follow(&mut self, cx: &mut Context, party: Party, address: Address) {
        self.hint = address;
        if self.told {
            self.tell(cx, party.reference);
        }
    }

    fn tell(&mut self, cx: &mut Context, reference: ReferenceId) {
        self.told = true;
        let from = Party { reference, epoch: self.epoch };
        let body = ToInbox::Left { to: self.successor, rank: self.redirected };
        cx.send(self.hint.node, Message::ToInbox { inbox: self.inbox, from, body });
    }
}
