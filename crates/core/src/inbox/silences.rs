//! The silences that this node was counting for inboxes which it has swapped away.
//!
//! The new holder may have started after such a node fell silent. If the roster does not list that
//! node, nobody can tell it the age, and it would wait a whole deadline anew. So it is told when the
//! deadline ends here, as the target of a move is.

use std::collections::BTreeMap;

use super::holder::Holder;
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::wire::Message;

/// For each suspected node, the inboxes that have seats there, and the node to which each went.
#[derive(Default)]
pub(super) struct Silences(BTreeMap<NodeId, BTreeMap<InboxId, NodeId>>);

impl Silences {
    pub fn on_swap(&mut self, cx: &Context, holder: &Holder, successor: NodeId) {
        for seat in holder.ledger.seats.values().filter(|seat| cx.suspects(seat.node)) {
            self.0.entry(seat.node).or_default().insert(holder.id, successor);
        }
    }

    pub fn on_lost(&mut self, cx: &mut Context, node: NodeId) {
        for (inbox, successor) in self.0.remove(&node).unwrap_or_default() {
            cx.send(successor, Message::SeatsLost { inbox, node });
        }
    }

    /// Passes an earlier holder's word on, if the inbox has left this node too.
    pub fn pass_on(&mut self, cx: &mut Context, inbox: InboxId, node: NodeId) {
        if let Some(successor) = self.0.get_mut(&node).and_then(|it| it.remove(&inbox)) {
            cx.send(successor, Message::SeatsLost { inbox, node });
        }
    }

    pub fn sweep(&mut self, cx: &Context) {
        self.0.retain(|&node, _| cx.suspects(node));
    }
}
