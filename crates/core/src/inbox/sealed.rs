//! An inbox that travels with its sole reader, and what it tells those who stay behind.

use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::turns::Order;
use crate::context::{Context, Custody, Event};
use crate::id::{InboxId, NodeId};
use crate::wire::{Address, Message, Parcel, Party, Ticket, ToMirror, ToReference};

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
    /// Tells every reference but the reader that it travels with.
    pub fn tell_writers(&self, cx: &mut Context, body: ToReference) {
        for (reference, seat) in self.ledger.seats.iter().filter(|(_, it)| it.writing().is_some()) {
            cx.tell(seat.node, self.id, Party { reference, epoch: seat.epoch }, body.clone());
        }
    }

    /// The source keeps what lies in the inbox's messages until it knows where the inbox goes on.
    pub fn tell_custody(&self, cx: &mut Context, which: fn(&Parcel) -> bool, custody: Custody) {
        for parcel in self.ledger.parcels().filter(|parcel| which(parcel)) {
            cx.raise(Event::Custody(parcel.clone(), self.address.carrier().keeper, custody));
        }
    }

    pub fn dismiss_mirrors(&self, cx: &mut Context) {
        for &(node, ticket) in &self.mirrors {
            cx.send(node, Message::ToMirror { inbox: self.id, ticket, body: ToMirror::Dismiss });
        }
    }
}
