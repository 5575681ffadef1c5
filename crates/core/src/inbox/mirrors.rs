//! The mirrors on this node, and the tickets that it has given out for more.

use std::collections::BTreeMap;

use super::candidacy::Candidacy;
use super::footprint::Footprint;
use super::holder::Holder;
use super::ledger::Ledger;
use super::mirror::{Fate, Mirror};
use super::replication::Replication;
use super::turns::Turns;
use crate::arbiter::{Answer, Name, Question};
use crate::context::{Context, Custody, Parting};
use crate::driver::Role;
use crate::id::{InboxId, NodeId};
use crate::limits::DEADLINE;
use crate::marks::Mark;
use crate::roster::Duty;
use crate::time::Time;
use crate::wire::*;

/// An inbox can have a dismissed mirror and a new one on the same node, so the ticket is part of the key.
type Key = (InboxId, Ticket);

#[derive(Default)]
pub(super) struct Mirrors {
    mirrors: BTreeMap<Key, Box<Mirror>>,
    tickets: BTreeMap<Key, Time>,
}

impl Mirrors {
    pub fn len(&self) -> usize {
        self.mirrors.len() + self.tickets.len()
    }

    pub fn ledgers(&self) -> impl Iterator<Item = (InboxId, &Ledger)> {
        self.mirrors.iter().map(|(&(inbox, _), mirror)| (inbox, &mirror.ledger))
    }

    /// The newest address that a mirror here knows.
    pub fn address(&self, inbox: InboxId) -> Option<Address> {
        self.of(inbox).map(|(_, mirror)| mirror.address).max_by_key(|address| address.rank())
    }

    pub fn on_offer(&mut self, cx: &mut Context, from: NodeId, inbox: InboxId, echo: Time) {
        if cx.duty == Duty::Drained {
            return;
        }
        let ticket = Ticket(cx.mint.serial());
        self.tickets.insert((inbox, ticket), cx.now);
        cx.send(from, Message::ToHolder { inbox, ticket, body: ToHolder::Ticket { echo } });
    }

    /// Returns the inbox, if this node is to hold it now.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        key: Key,
        body: ToMirror,
    ) -> Option<Holder> {
        // A seed without a live ticket may be a late one for a role that this node has since given up.
        let invited = self.tickets.remove(&key).is_some();
        let echo = match body {
            ToMirror::Seed(seed) => {
                if invited {
                    let empty = Ledger::new(Default::default(), crate::call::Framing::Bytes, None);
                    self.insert(cx, key, Mirror::new(cx.now, seed.address, empty, 0, seed.standby));
                } else if !self.mirrors.contains_key(&key) {
                    say_gone(cx, from, key);
                }
                self.update(cx, key, |mirror, cx| mirror.on_seed(cx, from, *seed))
            }
            ToMirror::Feed(feed) => {
                self.update(cx, key, |mirror, cx| mirror.on_feed(cx, from, feed))
            }
            ToMirror::Handover(handover) => return self.on_handover(cx, from, key, handover),
            ToMirror::Dismiss => {
                self.update(cx, key, |mirror, cx| mirror.dismiss(cx.now)).map(|()| None)
            }
        };
        let (echo, mirror) = (echo??, self.mirrors.get(&key)?);
        let fed = Fed {
            index: mirror.index,
            echo,
            standing: mirror.standing(),
            tight: cx.budget.free_bytes(mirror.ledger.account) == 0,
        };
        cx.send(from, Message::ToHolder { inbox: key.0, ticket: key.1, body: ToHolder::Fed(fed) });
        None
    }

    /// Makes a standby of a holder, and a holder of its standby on `successor`.
    pub fn swap(&mut self, cx: &mut Context, mut holder: Holder, successor: NodeId) {
        cx.mark(Mark::Swapped);
        let (inbox, ticket) = (holder.id, Ticket(cx.mint.serial()));
        let address = holder.address.next_epoch(successor);
        holder.tell_custody(cx, Custody::Passes);
        holder.replication.dismiss(cx, inbox, |member| !member.may_take_over());
        let members = holder.replication.standbys().map(|member| (member.node, member.ticket));
        let (theirs, mut standbys): (Vec<_>, Vec<_>) =
            members.partition(|&(node, _)| node == successor);
        standbys.push((cx.id, ticket));
        let (index, in_touch) = (holder.replication.index(), holder.seats_in_touch(cx));
        let parties = holder.parties();
        let mut mirror = Mirror::new(cx.now, address, holder.ledger, index, true);
        mirror.inherit_countdowns(cx, cx.id, &in_touch);
        if let Some(&(_, theirs)) = theirs.first() {
            mirror.hand_over(
                cx,
                inbox,
                theirs,
                Handover { address, index, standbys, declined: holder.declined.order(), in_touch },
            );
        }
        // If the successor is dead, this starts the countdown that this node's signs would hold off.
        for (node, party) in parties {
            cx.tell(node, inbox, party, ToReference::Moved { address, since: cx.now });
        }
        self.insert(cx, (inbox, ticket), mirror);
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        question: Question,
        answer: &Answer,
    ) {
        for key in self.of(inbox).map(|(key, _)| key).collect::<Vec<_>>() {
            let candidacy = self.mirrors.get_mut(&key).and_then(|mirror| mirror.candidacy.as_mut());
            candidacy.into_iter().for_each(|candidacy| candidacy.on_answer(cx, question, answer));
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        for key in self.keys(|mirror| mirror.holder() == node) {
            self.update(cx, key, |mirror, cx| mirror.on_reset(cx, key.0));
        }
    }

    pub fn census(&mut self, cx: &mut Context) {
        self.tickets.retain(|_, given| cx.now.since(*given) < DEADLINE);
        for (&(inbox, ticket), mirror) in
            self.mirrors.iter_mut().filter(|(_, mirror)| !mirror.is_dismissed())
        {
            cx.watch(mirror.holder(), false);
            if mirror.is_due_to_ask(cx) {
                cx.send(mirror.holder(), Message::ToHolder { inbox, ticket, body: ToHolder::Idle });
            }
        }
    }

    /// Returns the inboxes that this node is to hold now. Plain mirrors wait for a `census`.
    pub fn tick(&mut self, cx: &mut Context, census: bool) -> Vec<Holder> {
        let mut taken = Vec::new();
        for key in self.keys(|mirror| census || mirror.is_standby()) {
            match self.update(cx, key, |mirror, cx| mirror.tick(cx, key.0)) {
                None | Some(Fate::Stays) => {}
                Some(Fate::Goes) => {
                    if let Some(mirror) = self.remove(cx, key).filter(|it| !it.is_dismissed()) {
                        say_gone(cx, mirror.holder(), key);
                    }
                }
                Some(Fate::TakesOver) => taken.extend(self.remove(cx, key).map(|mut mirror| {
                    cx.mark(Mark::StandbyWon);
                    mirror.doubt_holders_seats(cx);
                    cx.buddies.shun(cx.now, mirror.holder());
                    let address = mirror.address.next_term(cx.id);
                    Holder::new(cx, key.0, address, mirror.ledger, Replication::default())
                })),
            }
        }
        taken
    }

    fn on_handover(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        key: Key,
        handover: Handover,
    ) -> Option<Holder> {
        self.mirrors.get(&key).filter(|mirror| {
            mirror.is_standby()
                && mirror.index == handover.index
                && handover.address.node == cx.id
                && handover.address.rank() > mirror.address.rank()
        })?;
        let mut mirror = self.remove(cx, key)?;
        mirror.inherit_countdowns(cx, from, &handover.in_touch);

        let in_touch = mirror.in_touch();
        let candidacy = mirror.candidacy.unwrap_or_else(Candidacy::default);
        let replication = Replication::resume(in_touch, &handover, candidacy);
        let mut holder = Holder::new(cx, key.0, handover.address, mirror.ledger, replication);
        holder.declined = Turns::from_order(handover.declined);
        Some(holder)
    }

    fn of(&self, inbox: InboxId) -> impl Iterator<Item = (Key, &Mirror)> {
        let all = (inbox, Ticket(0))..=(inbox, Ticket(u64::MAX));
        self.mirrors.range(all).map(|(&key, mirror)| (key, mirror.as_ref()))
    }

    fn keys(&self, chosen: impl Fn(&Mirror) -> bool) -> Vec<Key> {
        self.mirrors.iter().filter(|(_, mirror)| chosen(mirror)).map(|(&key, _)| key).collect()
    }

    fn insert(&mut self, cx: &mut Context, key: Key, mirror: Mirror) {
        cx.watch(mirror.holder(), false);
        Footprint::default().change_to(cx, footprint(key.0, &mirror), Parting::ForGood);
        self.mirrors.insert(key, Box::new(mirror));
    }

    fn remove(&mut self, cx: &mut Context, key: Key) -> Option<Mirror> {
        let mirror = self.mirrors.remove(&key)?;
        footprint(key.0, &mirror).change_to(cx, Footprint::default(), Parting::ForGood);
        Some(*mirror)
    }

    fn update<T>(
        &mut self,
        cx: &mut Context,
        key: Key,
        change: impl FnOnce(&mut Mirror, &mut Context) -> T,
    ) -> Option<T> {
        let mirror = self.mirrors.get_mut(&key)?;
        let before = footprint(key.0, mirror);
        let result = change(mirror, cx);
        before.change_to(cx, footprint(key.0, mirror), Parting::ForGood);
        Some(result)
    }
}

/// A holder that was only paused sees no reset, and would count on this mirror for ever.
fn say_gone(cx: &mut Context, holder: NodeId, (inbox, ticket): Key) {
    cx.send(holder, Message::ToHolder { inbox, ticket, body: ToHolder::Gone });
}

/// A standby keeps the name too, so that it outlives the holder.
fn footprint(inbox: InboxId, mirror: &Mirror) -> Footprint {
    let name: Option<&Name> = mirror.ledger.name().filter(|_| mirror.is_standby());
    let role = if mirror.is_standby() { Role::Standby(inbox) } else { Role::Mirror(inbox) };
    Footprint {
        account: mirror.ledger.account,
        bytes: mirror.ledger.bytes(),
        name: name.cloned(),
        role: Some(role),
    }
}
