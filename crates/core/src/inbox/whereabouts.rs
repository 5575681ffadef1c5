//! How a holder tells the references that are not attached where their inbox is.

use super::holder::Holder;
use super::seat::Seat;
use crate::context::{Context, Event};
use crate::directory::{self, Reach};
use crate::wire::{Party, ToReference};

impl Holder {
    /// Tells the directory, if a reference may have no other way to find the inbox.
    pub(super) fn publish(&self, cx: &mut Context) {
        let patient = cx.now.since(self.arrived) < directory::PATIENCE;
        let astray = self.ledger.seats.values().filter(|seat| {
            !seat.is_attached() && !seat.knows_address && (!patient || cx.suspects(seat.node))
        });
        if let Some(oldest) = astray.map(|seat| seat.in_touch(cx)).min() {
            cx.raise(Event::Publish(self.id, self.address, Reach::after(cx.now.since(oldest))));
        }
    }

    /// Pushes the address to the seats that are not attached. Each gets its seat's countdown: one
    /// that was beside a deposed holder has none running yet.
    pub(super) fn announce(&mut self, cx: &mut Context) {
        self.announce_to(cx, |_, _| true);
    }

    pub(super) fn announce_to(
        &mut self,
        cx: &mut Context,
        chosen: impl Fn(&Context, &Seat) -> bool,
    ) {
        self.announced = cx.now;
        for (reference, seat) in self.ledger.seats.iter().filter(|(_, seat)| !seat.is_attached()) {
            if !chosen(cx, seat) {
                continue;
            }
            let body = ToReference::Moved { address: self.address, since: seat.in_touch(cx) };
            cx.tell(seat.node, self.id, Party { reference, epoch: seat.epoch }, body);
        }
    }
}
