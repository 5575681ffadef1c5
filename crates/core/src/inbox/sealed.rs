//! An inbox that travels with its sole reader, and what it tells those who stay behind.

use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::turns::Order;
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::time::Time;
use crate::wire::{Address, Message, Party, Ticket, ToMirror, ToReference};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SealedInbox {
    pub id: InboxId,
    pub address: Address,
    pub ledger: Ledger,
    pub(super) declined: Order,
    /// The source's mirrors, which stay the second copy until the move is over.
    #[serde(skip)]
    pub(super) mirrors: Vec<(NodeId, Ticket)>,
}

impl SealedInbox {
    /// Tells every reference that stays behind, or is elsewhere.
    ///
    /// `body` is given the start of the countdown: the seal, or the seat's last sign of life before it.
    pub fn tell_seats(&self, cx: &mut Context, sealed: Time, body: impl Fn(Time) -> ToReference) {
        for (reference, seat) in
            self.ledger.seats.iter().filter(|(_, seat)| seat.writing().is_some())
        {
            let body = body(sealed.min(seat.in_touch(cx)));
            cx.tell(seat.node, self.id, Party { reference, epoch: seat.epoch }, body);
        }
    }

    /// When each writer that could be lost was last in touch.
    pub fn countdowns(&self, cx: &Context) -> impl Iterator<Item = Time> {
        let seats = self.ledger.seats.values();
        seats
            .filter(|seat| seat.writing().is_some_and(|it| !it.closed))
            .map(|seat| seat.in_touch(cx))
    }

    pub fn push(&self, cx: &mut Context, target: NodeId, since: Time) -> Address {
        let address = self.address.next_epoch(target);
        self.tell_seats(cx, since, |since| ToReference::Moved { address, since });
        address
    }

    pub fn dismiss_mirrors(&self, cx: &mut Context) {
        for &(node, ticket) in &self.mirrors {
            cx.send(node, Message::ToMirror { inbox: self.id, ticket, body: ToMirror::Dismiss });
        }
    }
}
