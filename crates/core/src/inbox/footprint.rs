//! What a copy of an inbox, a holder's or a mirror's, takes of the node's budget and of the names,
//! and which role it gives the node.

use super::holder::Holder;
use crate::arbiter::Name;
use crate::budget::{Account, Held};
use crate::context::{Context, Event, Parting};
use crate::driver::{Effect, Placement, Role};
use crate::ledger::Ledger;
use crate::stream::Address;

#[derive(Default)]
pub(super) struct Footprint {
    pub account: Account,
    pub bytes: u64,
    pub is_shared: bool,
    pub seats: usize,
    pub name: Option<Name>,
    pub role: Option<Role>,
}

impl Footprint {
    pub fn of(holder: &Holder) -> Self {
        let Holder { ledger, .. } = holder;
        Self {
            account: ledger.account,
            bytes: ledger.bytes(),
            is_shared: holder.shared,
            seats: ledger.seats.len(),
            name: ledger.name().cloned(),
            role: Some(Role::Holder(holder.id)),
        }
    }

    pub fn change_to(self, cx: &mut Context, after: Self) {
        let (before, now) = (self.held(), after.held());
        if self.account == after.account {
            cx.budget.record(self.account, before, now);
        } else {
            cx.budget.record(self.account, before, Held::NOTHING);
            cx.budget.record(after.account, Held::NOTHING, now);
        }
        if self.role != after.role {
            let changes = [after.role.map(Placement::Took), self.role.map(Placement::Left)];
            cx.effects.extend(changes.into_iter().flatten().map(Effect::Placement));
        }
        if self.name != after.name {
            cx.events.extend(after.name.map(Event::KeepName));
            cx.events.extend(self.name.map(|name| Event::ReleaseName(name, Parting::ForGood)));
        }
    }

    fn held(&self) -> Held {
        let held = match self.role {
            Some(Role::Holder(_)) => Held { seats: self.seats as u64, ..Held::queued(self.bytes) },
            _ => Held::mirrored(self.bytes),
        };
        Held { shared_bytes: if self.is_shared { self.bytes } else { 0 }, ..held }
    }
}

/// For a copy that stops keeping the name of an inbox that goes on. This node may be the only keeper
/// that the arbiter knows, so it stays one until `successor` is counted.
pub(super) fn hand_name_to(cx: &mut Context, ledger: &Ledger, successor: Address) {
    if let Some(name) = ledger.name().filter(|_| successor.node != cx.id) {
        cx.raise(Event::KeepName(name.clone()));
        cx.raise(Event::ReleaseName(name.clone(), Parting::To(successor.node)));
        cx.raise(Event::NameLeads(name.clone(), successor));
    }
}
