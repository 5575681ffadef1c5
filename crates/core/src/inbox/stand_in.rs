//! A mirror that stands in for the outbox of a writer whose node is unreachable.
//!
//! That outbox is the second copy of the writer's unread bytes, and its node may be dead long before it is given up.
//! But it may also be only overloaded, and a burst of copies would add to that. So these copies take turns, and one
//! that has been made stays for a while after the node is back, in case that falls silent again.

use super::holder::Holder;
use crate::context::Context;
use crate::id::NodeId;
use crate::ledger::Seat;
use crate::timing::STAND_IN_LIFE;

impl Holder {
    pub(super) fn needs_stand_in(&self, cx: &Context) -> bool {
        let is_missed = |seat: &Seat| {
            seat.writing().is_some_and(|it| it.unread > 0) && cx.peers.is_unreachable(seat.node)
        };
        !cx.peers.unreachable().is_empty()
            && self.ledger.queued() > 0
            && self.ledger.seats.values().any(is_missed)
    }

    pub(super) fn keeps_stand_in(&self) -> bool {
        self.needed_stand_in.is_some() && self.ledger.queued() > 0
    }

    /// It has yet to ask for one, and the copies on their way to `node` already take up their part of the link.
    pub(super) fn awaits_turn_for_stand_in(&self, cx: &Context, node: NodeId) -> bool {
        self.recruit().is_none() && !cx.budget.may_copy_as_a_precaution(node)
    }

    /// Due on every sweep. Returns whether a stand-in has just ceased to be kept.
    pub(super) fn sweep_stand_in(&mut self, cx: &Context) -> bool {
        if self.needs_stand_in(cx) {
            self.needed_stand_in = Some(cx.now);
        }
        self.needed_stand_in.take_if(|since| cx.now.since(*since) >= STAND_IN_LIFE).is_some()
    }
}
