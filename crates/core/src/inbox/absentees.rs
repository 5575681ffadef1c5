//! Copies elsewhere that may have missed where their inbox went on, and will ask this node.
//!
//! Such a copy may be back only when the arbiter has forgotten its question. Unless it is told, it
//! takes the inbox for lost, and offers bytes to `Recover` that have long been read.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::stream::Address;
use crate::time::Time;
use crate::timing::YIELD_LIFE;
use crate::wire::{Message, Ticket, ToHolder};

/// Beyond so many the oldest are forgotten, and new ones are not remembered meanwhile.
const ABSENTEES_MAX: usize = 1 << 16;

/// With `Ticket::NONE`, an entry stands for any copy of an earlier term on that node.
#[derive(Default)]
pub(super) struct Absentees(BTreeMap<(InboxId, NodeId, Ticket), Entry>);

struct Entry {
    /// Where the inbox went on.
    address: Address,
    since: Time,
    /// Since when the copy's node has been in touch again, and so has had the chance to ask.
    back: Option<Time>,
}

impl Absentees {
    pub fn insert(&mut self, now: Time, copy: (InboxId, NodeId, Ticket), address: Address) {
        if self.0.len() < ABSENTEES_MAX {
            self.0.insert(copy, Entry { address, since: now, back: None });
        }
    }

    /// Where the inbox went on without that copy, if it did.
    pub fn address(&self, inbox: InboxId, node: NodeId, ticket: Ticket) -> Option<Address> {
        self.0.get(&(inbox, node, ticket)).map(|entry| entry.address)
    }

    /// The nodes of the copies that were left at an earlier term than that of `later`.
    pub fn before(&self, inbox: InboxId, later: Address) -> impl Iterator<Item = NodeId> {
        self.of(inbox).filter(move |(_, _, at)| at.term < later.term).map(|(node, ..)| node)
    }

    /// The latest term that is known to have begun for good.
    pub fn latest_term(&self, inbox: InboxId) -> Option<Address> {
        let terms = self.of(inbox).filter(|&(_, ticket, _)| ticket == Ticket::NONE);
        terms.map(|(.., address)| address).max_by_key(|address| address.rank())
    }

    /// Tells `node` of that term, since it may have a copy of an earlier one.
    pub fn tell(&self, cx: &mut Context, inbox: InboxId, node: NodeId) {
        if let Some(address) = self.latest_term(inbox) {
            let body = ToHolder::WentOn(address);
            cx.send(node, Message::ToHolder { inbox, ticket: Ticket::NONE, body });
        }
    }

    pub fn on_superseded(&mut self, node: NodeId) {
        self.0.retain(|&(_, at, _), _| at != node);
    }

    pub fn sweep(&mut self, cx: &Context) {
        let is_full = self.0.len() >= ABSENTEES_MAX;
        self.0.retain(|&(_, node, _), entry| {
            if cx.peers.is_answering(node) {
                entry.back.get_or_insert(cx.now);
            } else if cx.suspects(node) {
                entry.back = None;
            }
            let since = if is_full { Some(entry.since) } else { entry.back };
            since.is_none_or(|since| cx.now.since(since) < YIELD_LIFE)
        });
    }

    fn of(&self, inbox: InboxId) -> impl Iterator<Item = (NodeId, Ticket, Address)> {
        let all = (inbox, NodeId(0), Ticket::NONE)..=(inbox, NodeId(u64::MAX), Ticket(u64::MAX));
        self.0.range(all).map(|(&(_, node, ticket), entry)| (node, ticket, entry.address))
    }
}
