//! What is remembered of a holder that has stopped, so that one of its standbys can go on without
//! a verdict.
//!
//! Such a holder never went on alone, and never will. But any of its standbys might, so it gives way
//! to one of them only once each of the others has *yielded*: it never took over, and never will.

use std::collections::BTreeMap;

use super::health::Health;
use super::heirs::Will;
use super::holder::Holder;
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::stream::Address;
use crate::time::Time;
use crate::timing::YIELD_LIFE;
use crate::wire::{Message, Ticket, ToMirror, Vacancy};

/// Beyond so many a holder is not remembered, and its standbys need a verdict instead.
const ESTATES_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Estates(BTreeMap<InboxId, Estate>);

struct Estate {
    address: Address,
    /// Those that have not yielded.
    standbys: Vec<Standby>,
    /// The holder knew of no winner, so a standby that has won nothing may inherit.
    is_unclaimed: bool,
    /// The ticket of the holder's own copy, if that stays until its successor has made another.
    kept: Option<Ticket>,
    will: Option<Will>,
    /// The first standby to have asked for it. Were that to change, all might be told to resign.
    heir: Option<NodeId>,
    /// The standby to which the holder gave way, and has sent its references.
    chosen: Option<NodeId>,
    since: Time,
}

struct Standby {
    node: NodeId,
    ticket: Ticket,
    /// It is dead, or does not remember yielding. So it may have taken over.
    is_past_asking: bool,
    /// It was out of reach when the holder stopped, and so may ask after any time.
    was_lost: bool,
}

/// Whether a standby may go on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Consent {
    Given,
    /// Other standbys have yet to yield.
    Pending,
    /// Only a verdict will do.
    Withheld,
}

impl Estates {
    pub fn open(&mut self, now: Time, holder: &Holder, is_unclaimed: bool) {
        let standbys = holder.replication.standbys().map(|member| Standby {
            node: member.node,
            ticket: member.ticket,
            is_past_asking: member.is_dead,
            was_lost: matches!(member.health, Health::Lost(_)),
        });
        let (address, standbys) = (holder.address, standbys.collect());
        if self.0.len() < ESTATES_MAX {
            let estate = Estate {
                address,
                standbys,
                is_unclaimed,
                kept: None,
                will: None,
                heir: None,
                chosen: None,
                since: now,
            };
            self.0.insert(holder.id, estate);
        }
    }

    /// For a holder that has swapped to `address`, and has then given up its copy. If the handover went
    /// missing, its standbys still take this node for the holder.
    pub fn open_for(
        &mut self,
        cx: &Context,
        inbox: InboxId,
        address: Address,
        standbys: Vec<(NodeId, Ticket)>,
    ) {
        let standby = |(node, ticket)| Standby {
            node,
            ticket,
            is_past_asking: cx.peers.is_dead(node),
            was_lost: true,
        };
        if self.0.len() < ESTATES_MAX {
            let standbys = standbys.into_iter().map(standby).collect();
            self.0.insert(
                inbox,
                Estate {
                    address,
                    standbys,
                    is_unclaimed: true,
                    kept: None,
                    will: None,
                    heir: None,
                    chosen: None,
                    since: cx.now,
                },
            );
        }
    }

    /// The nodes of the standbys that have not yielded, if the holder was of an earlier term than this.
    pub fn standbys_before(&self, inbox: InboxId, later: Address) -> impl Iterator<Item = NodeId> {
        let estate = self.0.get(&inbox).filter(|estate| estate.address.term < later.term);
        estate.into_iter().flat_map(|estate| &estate.standbys).map(|standby| standby.node)
    }

    /// The holder's copy stays under `ticket`, and expects the standby on `successor` to go on.
    pub fn keep_copy(
        &mut self,
        inbox: InboxId,
        ticket: Ticket,
        successor: NodeId,
        will: Option<Will>,
    ) {
        self.0
            .entry(inbox)
            .and_modify(|it| (it.kept, it.heir, it.will) = (Some(ticket), Some(successor), will));
    }

    pub fn kept_copy(&self, inbox: InboxId) -> Option<Ticket> {
        self.0.get(&inbox)?.kept
    }

    pub fn note_choice(&mut self, inbox: InboxId, successor: NodeId) {
        self.0.entry(inbox).and_modify(|estate| estate.chosen = Some(successor));
    }

    /// A holder's last word may have been lost, and its references would be turned away without it.
    pub fn on_reset(&self, cx: &mut Context, node: NodeId) {
        for (&inbox, estate) in self.0.iter().filter(|(_, it)| it.chosen == Some(node)) {
            for &Standby { ticket, .. } in estate.standbys.iter().filter(|it| it.node == node) {
                let body = self.last_word(inbox, node, ticket);
                cx.send(node, Message::ToMirror { inbox, ticket, body });
            }
        }
    }

    /// This node holds the inbox again.
    pub fn close(&mut self, inbox: InboxId) {
        self.0.remove(&inbox);
    }

    /// A holder at `address` has made this node a mirror. If it is a successor, nothing is left to inherit.
    pub fn on_seed(&mut self, inbox: InboxId, address: Address) {
        if let Some(estate) = self.0.get_mut(&inbox) {
            estate.is_unclaimed &= address.rank() < estate.address.rank();
        }
    }

    /// One whose holder was outbid and `keeps_copy` stays for as long as that does.
    pub fn sweep(&mut self, now: Time, keeps_copy: impl Fn(InboxId) -> bool) {
        let has_room = self.0.len() < ESTATES_MAX;
        self.0.retain(|&inbox, estate| {
            let is_awaited = estate.standbys.iter().any(|it| it.was_lost && !it.is_past_asking);
            now.since(estate.since) < YIELD_LIFE || has_room && is_awaited || keeps_copy(inbox)
        });
    }

    /// The ticket and the next address of the standby on `node`, if it may yet inherit.
    pub fn left_to(&self, inbox: InboxId, node: NodeId) -> Option<(Ticket, Address)> {
        let estate = self.0.get(&inbox)?;
        let ticket = estate.standbys.iter().find(|standby| standby.node == node)?.ticket;
        (estate.consent_to_inherit(node, ticket) != Consent::Withheld)
            .then(|| (ticket, estate.address.next_term(node)))
    }

    /// What the mirror on `node` is to be told, which no holder here counts on.
    pub fn last_word(&self, inbox: InboxId, node: NodeId, ticket: Ticket) -> ToMirror {
        let Some(estate) = self.0.get(&inbox) else { return ToMirror::Vacant(Vacancy::Unknown) };
        match estate.consent_to_inherit(node, ticket) {
            Consent::Given => ToMirror::Abdicate(estate.will.as_ref().map(|will| will.question)),
            Consent::Pending if let Some(will) = &estate.will => {
                ToMirror::Bequeath(Box::new(will.succession.clone()))
            }
            Consent::Pending => ToMirror::Vacant(Vacancy::Unclaimed),
            Consent::Withheld => ToMirror::Vacant(Vacancy::Unknown),
        }
    }

    /// A standby that can get no verdict asks to inherit.
    pub fn on_petition(&mut self, cx: &mut Context, inbox: InboxId, node: NodeId, ticket: Ticket) {
        if let Some(estate) = self.0.get_mut(&inbox)
            && estate.consent_to_inherit(node, ticket) == Consent::Pending
        {
            if *estate.heir.get_or_insert(node) == node {
                estate.ask_others_to_resign(cx, inbox, node);
            }
            return;
        }
        let body = self.last_word(inbox, node, ticket);
        cx.send(node, Message::ToMirror { inbox, ticket, body });
    }

    /// A standby has won one round, at the address `winner`, and can get no second verdict.
    pub fn on_succeeded(&self, cx: &mut Context, inbox: InboxId, winner: Address) -> Consent {
        let estate = self.0.get(&inbox).filter(|it| it.address.next_term(winner.node) == winner);
        let Some(estate) = estate.filter(|it| !it.is_of_a_nominee()) else {
            return Consent::Withheld;
        };
        estate.ask_others_to_resign(cx, inbox, winner.node);
        consent_of(estate.others(winner.node))
    }

    pub fn on_yield(&mut self, inbox: InboxId, node: NodeId, ticket: Ticket) {
        let Some(estate) = self.0.get_mut(&inbox) else { return };
        estate.standbys.retain(|standby| (standby.node, standby.ticket) != (node, ticket));
        estate.heir.take_if(|&mut heir| estate.standbys.iter().all(|it| it.node != heir));
    }

    pub fn on_gone(&mut self, inbox: InboxId, node: NodeId, ticket: Ticket) {
        for standby in self.0.get_mut(&inbox).into_iter().flat_map(|it| &mut it.standbys) {
            standby.is_past_asking |= (standby.node, standby.ticket) == (node, ticket);
        }
    }

    pub fn on_superseded(&mut self, node: NodeId) {
        for standby in self.0.values_mut().flat_map(|estate| &mut estate.standbys) {
            standby.is_past_asking |= standby.node == node;
        }
    }
}

impl Estate {
    fn consent_to_inherit(&self, node: NodeId, ticket: Ticket) -> Consent {
        let is_standby = self.standbys.iter().any(|it| (it.node, it.ticket) == (node, ticket));
        match self.is_unclaimed && is_standby && !self.is_of_a_nominee() {
            true => consent_of(self.others(node)),
            false => Consent::Withheld,
        }
    }

    /// Every copy that a nominee has outbid stays until a win is final. The nominee does not know them
    /// all, and so can vouch for none.
    fn is_of_a_nominee(&self) -> bool {
        self.standbys.iter().any(|standby| standby.ticket == Ticket::NONE)
    }

    fn others(&self, node: NodeId) -> impl Iterator<Item = &Standby> {
        self.standbys.iter().filter(move |standby| standby.node != node)
    }

    fn ask_others_to_resign(&self, cx: &mut Context, inbox: InboxId, node: NodeId) {
        let heir = self.address.next_term(node);
        for &Standby { node, ticket, .. } in self.others(node) {
            cx.send(node, Message::ToMirror { inbox, ticket, body: ToMirror::Resign(heir) });
        }
    }
}

fn consent_of<'a>(rivals: impl Iterator<Item = &'a Standby>) -> Consent {
    rivals.fold(Consent::Given, |consent, rival| {
        if rival.is_past_asking || consent == Consent::Withheld {
            Consent::Withheld
        } else {
            Consent::Pending
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::arbiter::Era;
    use crate::limits::Limits;

    /// The node that the holder swapped to has restarted before the holder gives its copy up.
    #[test]
    fn no_standby_is_left_to_await_the_consent_of_a_node_that_is_known_to_be_dead() {
        let (here, dead, other) = (NodeId(1), NodeId(2), NodeId(3));
        let era = Era { generation: 1, number: 1 };
        let mut cx = Context::new(Time::LONG_AGO, here, Limits::default(), era);
        cx.peers.on_superseded(dead);
        let (inbox, mut estates) = (cx.mint.inbox(false), Estates::default());
        let standbys = vec![(other, Ticket(1)), (dead, Ticket(2))];
        estates.open_for(&cx, inbox, Address::first(here).next_epoch(dead), standbys);
        let word = estates.last_word(inbox, other, Ticket(1));
        assert!(matches!(word, ToMirror::Vacant(Vacancy::Unknown)), "{word:?}");
    }
}
