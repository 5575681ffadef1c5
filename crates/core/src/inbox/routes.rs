//! Relaying: an inbox's birth node is its *home*, and all that passes between it and a reference on
//! another node goes through there.
//!
//! So only the home need hear of a move. It holds frames from the seal to the commit, and the
//! attachments go on. Both ends take their signs of life from the home, which watches them in turn,
//! and starts the countdowns on both sides when either falls silent.

use std::collections::BTreeMap;
use std::mem::take;

use crate::context::Context;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::limits::DEADLINE;
use crate::time::Time;
use crate::vec_map::VecMap;
use crate::wire::{Address, Epoch, Message, Party, ToHome, ToInbox, ToReference};

/// The attachments that outlive a move, each with its writer's node.
pub(super) type Riders = Vec<(NodeId, Party)>;

#[derive(Default)]
pub(super) struct Routes(BTreeMap<InboxId, Route>);

struct Route {
    address: Address,
    since: Time,
    /// While the inbox is sealed. Bounded by the senders' windows.
    held: Option<Vec<(NodeId, Party, ToInbox)>>,
    /// How many of those have come back from the sealed inbox.
    bounced: usize,
    /// With when each was last known to be in touch.
    seats: VecMap<ReferenceId, (NodeId, Epoch, Time)>,
}

impl Routes {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn open(&mut self, cx: &Context, inbox: InboxId) {
        let (address, seats) = (Address::first(cx.id), VecMap::default());
        self.0.insert(inbox, Route { address, since: cx.now, held: None, bounced: 0, seats });
    }

    /// Gives the frame back if it is for this node to answer.
    pub fn on_frame(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        inbox: InboxId,
        from: Party,
        body: ToInbox,
    ) -> Option<ToInbox> {
        let Some(route) = self.0.get_mut(&inbox) else { return Some(body) };
        if route.seats.get(from.reference).is_none_or(|&(_, epoch, _)| epoch <= from.epoch) {
            match body {
                ToInbox::Attach { in_touch, .. } => {
                    route.seats.insert(from.reference, (node, from.epoch, in_touch));
                }
                ToInbox::Leave { .. } | ToInbox::Abandon | ToInbox::Withdraw => {
                    route.seats.remove(from.reference);
                }
                _ => {}
            }
        }
        if route.address.node == cx.id && route.held.is_none() {
            return Some(body);
        }
        route.relay(cx, inbox, node, from, body);
        None
    }

    /// Returns the frames that were held for an inbox that has come to this node.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        sender: NodeId,
        inbox: InboxId,
        body: ToHome,
    ) -> Vec<(NodeId, Party, ToInbox)> {
        match (body, self.0.get_mut(&inbox)) {
            (ToHome::Answer { node, to, body }, _) => {
                let body = body.map_time(|time| cx.local(sender, time));
                cx.send(node, Message::ToReference { inbox, to, body });
            }
            (ToHome::Sealed(address), Some(route)) if address.rank() >= route.address.rank() => {
                (route.address, route.since) = (address, cx.now);
                route.held.get_or_insert_default();
            }
            (ToHome::At(address), Some(route)) if address.rank() > route.address.rank() => {
                (route.address, route.since) = (address, cx.now);
                route.bounced = 0;
                let held = route.held.take().unwrap_or_default();
                if address.node == cx.id {
                    return held;
                }
                route.watch(cx);
                for (node, from, body) in held {
                    route.relay(cx, inbox, node, from, body);
                }
            }
            (ToHome::Bounced { node, from, body }, Some(route)) => {
                let body = body.map_time(|time| cx.local(sender, time));
                match &mut route.held {
                    Some(held) if route.address.node == sender => {
                        held.insert(route.bounced.min(held.len()), (node, from, body));
                        route.bounced += 1;
                    }
                    // The target has been heard first, and later frames have gone ahead.
                    _ => {
                        let (address, since) = (route.address, cx.now);
                        cx.tell(node, inbox, from, ToReference::Moved { address, since });
                    }
                }
            }
            (ToHome::Ended, _) => _ = self.0.remove(&inbox),
            (ToHome::Sealed(_) | ToHome::At(_) | ToHome::Bounced { .. }, _) => {}
        }
        Vec::new()
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        for (&inbox, route) in &mut self.0 {
            route.held.iter_mut().for_each(|held| held.retain(|&(from, ..)| from != node));
            route.break_where(cx, inbox, |_, other| other == node);
        }
    }

    pub fn census(&mut self, cx: &mut Context) {
        self.0.retain(|&inbox, route| {
            route.watch(cx);
            route.break_where(cx, inbox, Context::suspects);
            cx.now.since(cx.in_touch(route.address.node).max(route.since)) < 3 * DEADLINE
        });
    }
}

impl Route {
    fn relay(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        origin: NodeId,
        from: Party,
        body: ToInbox,
    ) {
        match &mut self.held {
            Some(held) => held.push((origin, from, body)),
            None => cx.send(self.address.node, Message::Relayed { inbox, origin, from, body }),
        }
    }

    fn watch(&self, cx: &mut Context) {
        if self.address.node != cx.id {
            cx.watch(self.address.node, false);
            self.seats.values().for_each(|&(node, ..)| cx.watch(node, false));
        }
    }

    fn break_where(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        failed: impl Fn(&Context, NodeId) -> bool,
    ) {
        let holder = self.address.node;
        let nodes = || self.seats.values().map(|&(node, ..)| node).chain([holder]);
        if (holder == cx.id && self.held.is_none()) || !nodes().any(|node| failed(cx, node)) {
            return;
        }
        for (reference, &(node, epoch, attached)) in take(&mut self.seats).iter() {
            if !failed(cx, holder) && !failed(cx, node) {
                self.seats.insert(reference, (node, epoch, attached));
                continue;
            }
            let since = cx.in_touch(holder).max(self.since).min(cx.in_touch(node)).max(attached);
            let party = Party { reference, epoch };
            self.relay(cx, inbox, node, party, ToInbox::Detach { since });
            cx.tell(node, inbox, party, ToReference::Unsettled { since });
        }
    }
}
