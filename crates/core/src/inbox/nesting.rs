//! Frees inboxes that nobody can ever read, because their readers lie in each other's messages.
//!
//! An inbox's depth is that of its shallowest reader, and a reader in a message lies one deeper than
//! the inbox that carries it. Where some process can reach them, depths stay small. In a cycle they
//! count up without end, and at the limit the readers are closed.

use std::time::Duration;

use super::holder::Holder;
use crate::call::Direction;
use crate::context::{Context, Event};
use crate::id::{NodeId, ReferenceId};
use crate::limits::{NESTING_MAX, ms};
use crate::marks::Mark;
use crate::roster::affinity;
use crate::wire::{Keeper, Parcel, ToReference};

const LINGER: Duration = ms(100);

impl Holder {
    pub(super) fn report_nesting(&self, cx: &mut Context) {
        let carried = self.ledger.parcels().flat_map(Parcel::halves);
        for reader in carried.filter(|half| half.direction == Direction::Read) {
            cx.raise(Event::Nested(reader.reference, self.depth().saturating_add(1)));
        }
    }

    /// Two inboxes that carry each other's readers would change places for ever. So one that follows
    /// only such readers tosses a coin at each stop, and on heads waits a little for the other to come.
    pub(super) fn lingers(&self, cx: &Context, successor: NodeId) -> bool {
        let heads = affinity(self.id.0, cx.id).rotate_right(self.address.epoch) & 1 == 1;
        let mut followed = self.ledger.readers().filter(|seat| seat.is_attached_at(successor));
        heads
            && cx.now.since(self.arrived) < LINGER
            && followed.all(|seat| matches!(seat.epoch.keeper, Keeper::Carrier(_)))
    }

    pub(super) fn on_nested(&mut self, cx: &mut Context, reader: ReferenceId, depth: u8) {
        let before = self.depth();
        if let Some(seat) = self.ledger.seats.get_mut(reader) {
            seat.depth = depth;
        }
        if self.depth() > NESTING_MAX {
            cx.mark(Mark::CycleCollected);
            for id in self.ledger.seats.keys() {
                if self.ledger.seats.get(id).is_some_and(|seat| seat.reading().is_some()) {
                    self.tell(cx, id, ToReference::Evicted);
                    self.remove(cx, id, false);
                }
            }
        } else if self.depth() != before {
            self.report_nesting(cx);
        }
    }

    fn depth(&self) -> u8 {
        let depths =
            self.ledger.readers().map(|seat| if seat.is_attached() { seat.depth } else { 0 });
        depths.min().unwrap_or(0)
    }
}
