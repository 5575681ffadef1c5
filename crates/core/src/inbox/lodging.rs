//! Readers that lie in messages on their holder's node, and why those need no election either.
//!
//! Such a *lodger* can leave with its message at any time, and asks nobody. So the ledger is pinned
//! with a standing permit: the standby bids for a later keeper of the lodger that shows the same
//! number as its seat. The holder may go on without that standby only once no keeper ever will. It
//! therefore gives the lodger a new number, as that is taken out here or while it is still queued.
//!
//! That is sound only if the carrier is not shared, since then no other node can have the message. A
//! lodger that changes its keeper or its seat in any other way may have been elsewhere, and lifts the pin.

use std::collections::BTreeMap;

use super::holder::Holder;
use super::inboxes::Inboxes;
use crate::context::Context;
use crate::id::{InboxId, ReferenceId};
use crate::ledger::Command;
use crate::stream::{Custody, Epoch, Keeper, Parcel, Party, Passed};

impl Inboxes {
    /// A process on this node takes `passed` out of a message of the inbox `carrier`.
    pub fn on_unpacked(&mut self, cx: &mut Context, carrier: InboxId, passed: &mut Passed) {
        let keeper = self.holders.get(&carrier).and_then(|holder| holder.sole_keeper());
        let seat = self.holders.get(&passed.inbox).and_then(|holder| {
            holder.lodgers().find(|lodger| lodger.reference == passed.reference)
        });
        if seat.is_none_or(|lodger| Some(lodger.epoch.keeper) != keeper) {
            return;
        }
        self.holders.update(cx, passed.inbox, |holder, cx| {
            holder.renumber(cx, |holder, cx, permit| {
                let epoch = Epoch::with_permit(Keeper::Owner, permit);
                let party = Party { reference: passed.reference, epoch };
                holder.record(cx, Command::Attach { party, node: cx.id, knows: 0 });
                passed.permit = permit;
            });
            if holder.has_standby_to_drop() {
                cx.tick_next();
            }
        });
    }

    /// Lets each of these holders drop its overdue standbys, if all its lodgers are still queued here.
    pub(super) fn renumber_lodgers(&mut self, cx: &mut Context, inboxes: Vec<InboxId>) {
        if inboxes.is_empty() {
            return;
        }
        let mut carriers = BTreeMap::new();
        for holder in self.holders.values() {
            let Some(keeper) = holder.sole_keeper() else { continue };
            let queued = holder.ledger.queued_ends();
            carriers.extend(queued.map(|end| ((end.reference, keeper), holder.id)));
        }
        let find = |Party { reference, epoch }| {
            Some((*carriers.get(&(reference, epoch.keeper))?, reference))
        };
        for inbox in inboxes {
            let holder = self.holders.get(&inbox).filter(|it| it.has_standby_to_drop());
            let lodgers = holder.and_then(|it| it.lodgers().map(find).collect::<Option<Vec<_>>>());
            let Some(lodgers) = lodgers else { continue };
            let mut number = 0;
            self.holders.update(cx, inbox, |holder, cx| {
                holder.renumber(cx, |_, _, permit| number = permit);
                holder.drop_pinned_standbys(cx);
            });
            for (carrier, reference) in lodgers {
                self.holders
                    .update(cx, carrier, |it, cx| it.renumber_parcel(cx, reference, number));
            }
            cx.tick_next();
        }
    }
}

impl Holder {
    /// The readers of a pinned ledger that lie in messages.
    pub(super) fn lodgers(&self) -> impl Iterator<Item = Party> {
        let seats = self.ledger.has_readers_at_home().then(|| self.ledger.seats.of_reading_end());
        let lodgers = seats.into_iter().flatten().filter(|(_, seat)| seat.is_carried_reader());
        lodgers.map(|(reference, seat)| Party { reference, epoch: seat.epoch })
    }

    /// Whether the command shows that a lodger may have been on another node.
    pub(super) fn dislodges(&self, command: &Command) -> bool {
        let (id, keeper) = match *command {
            Command::Attach { party, node, .. } => {
                (party.reference, (node == self.address.node).then_some(party.epoch.keeper))
            }
            Command::Remove { reference: id, .. } | Command::Lapse { reader: id } => (id, None),
            _ => return false,
        };
        let lodger = self.ledger.seats.get(id).filter(|seat| seat.is_carried_reader());
        self.ledger.has_readers_at_home()
            && lodger.is_some_and(|it| Some(it.epoch.keeper) != keeper)
    }

    /// What keeps the ends in its messages, if no other node can come to keep them unasked.
    fn sole_keeper(&self) -> Option<Keeper> {
        (!self.shared).then(|| Keeper::Carrier(self.address.rank()))
    }

    /// Hands `give` a permit that is void at once, so that no standby ever takes it for the latest.
    fn renumber(&mut self, cx: &mut Context, give: impl FnOnce(&mut Self, &mut Context, u32)) {
        self.permit(cx, true);
        let permit = self.ledger.permit().expect("it has just been issued");
        give(self, cx, permit);
        self.permit(cx, true);
    }

    /// The reference attaches anew, which puts the number into its seat.
    fn renumber_parcel(&mut self, cx: &mut Context, reference: ReferenceId, permit: u32) {
        self.apply(cx, Command::Renumber { reference, permit });
        if let Some(&passed) = self.ledger.queued_ends().find(|end| end.reference == reference) {
            self.raise_custody(cx, Parcel::Stream(vec![passed]), Custody::Begins);
        }
    }
}
