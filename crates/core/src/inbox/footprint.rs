//! What a copy of an inbox, a holder's or a mirror's, takes of the node's budget and of the names,
//! and which role it gives the node.

use super::holder::Holder;
use crate::arbiter::Name;
use crate::budget::{Account, Held, Tally};
use crate::context::{Context, Event, Parting};
use crate::driver::{Effect, Placement, Role};
use crate::id::NodeId;
use crate::ledger::Ledger;
use crate::stream::Address;

#[derive(Default)]
pub(super) struct Footprint {
    pub account: Account,
    pub bytes: u64,
    /// A holder counts for at least so many.
    pub reserved_bytes: u64,
    pub is_shared: bool,
    pub is_pinned: bool,
    pub is_overdrawn: bool,
    /// Its stream is over, so any bytes are kept only for a straggler that may never be back. They are
    /// bounded as exposed bytes, and its user, who cannot free them, does not pay for them.
    pub has_ended: bool,
    /// See `Holder::recruit`.
    pub recruit: Option<NodeId>,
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
            reserved_bytes: ledger.reservation().map_or(0, |it| it.1),
            is_shared: holder.shared,
            is_pinned: ledger.is_pinned(),
            is_overdrawn: ledger.is_overdrawn(),
            has_ended: ledger.ending().is_some(),
            recruit: holder.recruit(),
            seats: ledger.seats.len(),
            name: ledger.name().cloned(),
            role: Some(Role::Holder(holder.id)),
        }
    }

    pub fn change_to(self, cx: &mut Context, after: Self) {
        if (self.account, self.is_holder()) == (after.account, after.is_holder()) {
            self.record(cx, &self, &after);
        } else {
            self.record(cx, &self, &Self::default());
            after.record(cx, &Self::default(), &after);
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

    /// Books a change to this one's account and kind of copy.
    fn record(&self, cx: &mut Context, before: &Self, after: &Self) {
        let (budget, account, is_holder) = (&mut cx.budget, self.account, self.is_holder());
        budget.record(account, before.held(), after.held());
        budget.record(
            Account::UNLIMITED,
            Held::bytes(before.kept_bytes()),
            Held::bytes(after.kept_bytes()),
        );
        before.recruit.inspect(|&node| budget.record_copying(node, before.bytes, 0));
        after.recruit.inspect(|&node| budget.record_copying(node, 0, after.bytes));
        budget.shared.record(account, is_holder, before.shared(), after.shared());
        budget.exposed.record(account, is_holder, before.exposed(), after.exposed());
    }

    fn is_holder(&self) -> bool {
        matches!(self.role, Some(Role::Holder(_)))
    }

    fn held(&self) -> Held {
        let bytes = self.bytes - self.kept_bytes();
        match self.is_holder() {
            true => Held {
                seats: self.seats as u64,
                bytes: bytes.max(self.reserved_bytes),
                ..Held::queued(bytes)
            },
            false => Held::mirrored(bytes),
        }
    }

    fn kept_bytes(&self) -> u64 {
        if self.has_ended { self.exposed().bytes } else { 0 }
    }

    fn shared(&self) -> Tally {
        self.tally_if(self.is_shared && !self.has_ended)
    }

    fn exposed(&self) -> Tally {
        let tally = self.tally_if(self.is_shared && !self.is_pinned);
        if self.is_overdrawn { Tally { bytes: 0, ..tally } } else { tally }
    }

    fn tally_if(&self, counts: bool) -> Tally {
        if counts { Tally { bytes: self.bytes, inboxes: 1 } } else { Tally::default() }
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
