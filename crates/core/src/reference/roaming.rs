//! The search of last resort, for stragglers whose trails all end at nodes that have left the cluster.
//!
//! Such a node may have handed the stream on. A holder asks after its stragglers only while it has bytes
//! for them, so one that is owed none would never hear so. It therefore asks every node in turn.

use super::tether::Tether;
use crate::context::Context;
use crate::wire::Message;

#[derive(Default)]
pub(super) struct Roaming {
    /// The place in the roster of the next node to ask.
    next: usize,
}

impl Roaming {
    pub fn tick<'a>(&mut self, cx: &mut Context, searching: impl Iterator<Item = &'a Tether>) {
        let at_dead_end = Vec::from_iter(searching.filter(|tether| is_at_dead_end(cx, tether)));
        if at_dead_end.is_empty() {
            return;
        }
        // All the stragglers of a node ask the same few.
        let count = cx.roster.asked_per_tick();
        let turn = cx.roster.nodes().skip(self.next).take(count);
        let nodes = Vec::from_iter(turn.filter(|&node| node != cx.id).chain([cx.id]));
        self.next += count;
        if self.next >= cx.roster.nodes().len() {
            self.next = 0;
        }
        for tether in at_dead_end {
            let (inbox, reader) = (tether.inbox, tether.party());
            for &node in &nodes {
                cx.send(node, Message::Seek { inbox, reader, is_leaving: false });
            }
        }
    }
}

fn is_at_dead_end(cx: &Context, tether: &Tether) -> bool {
    let mut silent = tether.route.silent_copies(cx).peekable();
    silent.peek().is_some() && silent.all(|it| !cx.roster.contains(it) || cx.peers.is_dead(it))
}
