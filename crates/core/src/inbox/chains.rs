//! Forwarding chains: a node that an inbox has left passes its frames on.
//!
//! A move tells no writer anything. Its attachment goes on through the old node, the holder answers
//! it directly, and the first frame that took a detour earns it the address. So only a writer that
//! is idle has a long chain. Its signs of life come from the chain's first node, so both ends of every
//! hop watch each other, and a hop that breaks starts the countdowns on both sides.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::limits::ms;
use crate::time::Time;
use crate::wire::{Address, Message, Party, ToReference};

/// After this long a node hands its pointer to the writers that may still use it.
const HOP_LIFE: Duration = ms(600_000);

/// An inbox, and the rank of the address that it moved to.
type Key = (InboxId, u64);

/// The attachments that outlive a move, each with its writer's node.
pub(super) type Riders = Vec<(NodeId, Party)>;

#[derive(Default)]
pub(super) struct Chains {
    outgoing: BTreeMap<Key, Hop<Address>>,
    incoming: BTreeMap<Key, Hop<NodeId>>,
}

struct Hop<T> {
    other: T,
    riders: Riders,
    made: Time,
}

/// A seat that a chain no longer leads to, and since when.
pub(super) type Stranded = (InboxId, NodeId, Party, Time);

impl Chains {
    pub fn len(&self) -> usize {
        self.outgoing.len() + self.incoming.len()
    }

    pub fn next(&self, inbox: InboxId) -> Option<Address> {
        self.outgoing.range((inbox, 0)..=(inbox, u64::MAX)).next_back().map(|(_, hop)| hop.other)
    }

    pub fn lead_to(&mut self, now: Time, inbox: InboxId, address: Address, riders: Riders) {
        self.outgoing.insert((inbox, address.rank()), Hop { other: address, riders, made: now });
    }

    pub fn come_from(&mut self, now: Time, key: Key, source: NodeId, riders: Riders) {
        if !riders.is_empty() {
            self.incoming.insert(key, Hop { other: source, riders, made: now });
        }
    }

    /// The far end of this hop vouches for its riders no more.
    pub fn on_unchain(&mut self, cx: &mut Context, key: Key, since: Time) {
        if let Some(hop) = self.outgoing.get_mut(&key) {
            hop.hand_over(cx, key.0, since);
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) -> Vec<Stranded> {
        self.break_where(cx, |_, other| other == node)
    }

    pub fn census(&mut self, cx: &mut Context) -> Vec<Stranded> {
        self.outgoing.retain(|&(inbox, _), hop| {
            let over = cx.duty.is_leaving() || cx.now.since(hop.made) >= HOP_LIFE;
            if over {
                hop.hand_over(cx, inbox, cx.in_touch(hop.other.node));
            } else if !hop.riders.is_empty() {
                cx.watch(hop.other.node, false);
            }
            cx.now.since(hop.made) < HOP_LIFE
        });
        self.incoming.retain(|_, hop| cx.now.since(hop.made) < HOP_LIFE);
        self.incoming.values().for_each(|hop| cx.watch(hop.other, false));
        self.break_where(cx, Context::suspects)
    }

    fn break_where(
        &mut self,
        cx: &mut Context,
        failed: impl Fn(&Context, NodeId) -> bool,
    ) -> Vec<Stranded> {
        for (&(inbox, _), hop) in &mut self.outgoing {
            if failed(cx, hop.other.node) {
                hop.hand_over(cx, inbox, cx.in_touch(hop.other.node));
            }
        }
        let mut stranded = Vec::new();
        self.incoming.retain(|&(inbox, rank), hop| {
            // Answers go straight to a writer, which does not watch the node that they come from.
            let nodes = hop.riders.iter().map(|&(node, _)| node).chain([hop.other]);
            let lost = nodes.filter(|&node| failed(cx, node)).map(|node| cx.in_touch(node)).min();
            let Some(since) = lost else { return true };
            cx.send(hop.other, Message::Unchain { inbox, rank, since });
            stranded.extend(hop.riders.iter().map(|&(node, party)| (inbox, node, party, since)));
            false
        });
        stranded
    }
}

impl Hop<Address> {
    fn hand_over(&mut self, cx: &mut Context, inbox: InboxId, since: Time) {
        for (node, party) in self.riders.drain(..) {
            cx.tell(node, inbox, party, ToReference::Moved { address: self.other, since });
        }
    }
}
