//! What an inbox that travels with its sole reader tells those who stay behind.

use crate::context::{Context, Event};
use crate::id::NodeId;
use crate::stream::{Custody, Parcel, Party};
use crate::wire::{Message, SealedInbox, ToMirror, ToReference};

impl SealedInbox {
    /// Tells every reference but the reader that it travels with.
    pub fn tell_writers(&self, cx: &mut Context, body: ToReference) {
        self.writers().for_each(|(node, party)| cx.tell(node, self.id, party, body.clone()));
    }

    /// Each of them, with every node that may have it.
    pub fn writers(&self) -> impl Iterator<Item = (NodeId, Party)> {
        let seats = self.ledger.seats.iter().filter(|(_, seat)| seat.writing().is_some());
        seats.flat_map(|(reference, seat)| {
            seat.nodes().map(move |node| (node, Party { reference, epoch: seat.epoch }))
        })
    }

    pub fn end_local_writers(&self, cx: &mut Context) {
        for (reference, seat) in self.ledger.seats.iter() {
            if seat.node == cx.id && seat.writing().is_some() {
                cx.tell(cx.id, self.id, Party { reference, epoch: seat.epoch }, ToReference::Gone);
            }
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
