//! The copies elsewhere that an inbox is known to have gone on without.
//!
//! Such a copy may be back only when the arbiter has forgotten the verdict. Unless it is told, it
//! takes the inbox for lost, and offers bytes to `Recover` that have long been read.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::stream::Address;
use crate::time::Time;
use crate::timing::YIELD_LIFE;
use crate::wire::{Message, Ticket, ToHolder};

/// Beyond so many the oldest are forgotten, and new ones are not remembered meanwhile.
const OUTLIVED_MAX: usize = 1 << 16;

/// With `Ticket::NONE`, an entry stands for any copy of an earlier term on that node.
#[derive(Default)]
pub(super) struct Outlived(BTreeMap<(InboxId, NodeId, Ticket), Entry>);

struct Entry {
    /// Where the inbox went on.
    address: Address,
    since: Time,
    /// Since when the copy's node has been in touch again, and so has had the chance to ask.
    back: Option<Time>,
}

impl Outlived {
    pub fn insert(&mut self, now: Time, copy: (InboxId, NodeId, Ticket), address: Address) {
        if self.0.len() < OUTLIVED_MAX {
            self.0.insert(copy, Entry { address, since: now, back: None });
        }
    }

    /// Where the inbox went on without that copy, if it did.
    pub fn address(&self, inbox: InboxId, node: NodeId, ticket: Ticket) -> Option<Address> {
        self.0.get(&(inbox, node, ticket)).map(|entry| entry.address)
    }

    /// Tells `node` of the later term, if it may have a copy of an earlier one.
    pub fn tell(&self, cx: &mut Context, inbox: InboxId, node: NodeId) {
        if let Some(address) = self.address(inbox, node, Ticket::NONE) {
            let body = ToHolder::WentOn(address);
            cx.send(node, Message::ToHolder { inbox, ticket: Ticket::NONE, body });
        }
    }

    pub fn on_superseded(&mut self, node: NodeId) {
        self.0.retain(|&(_, at, _), _| at != node);
    }

    pub fn sweep(&mut self, cx: &Context) {
        let is_full = self.0.len() >= OUTLIVED_MAX;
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
}
