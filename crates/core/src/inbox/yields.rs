//! The standbys that went from this node without taking over. A holder that hears so needs no verdict.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::time::Time;
use crate::timing::YIELD_LIFE;
use crate::wire::Ticket;

/// Beyond so many a yield is not remembered, and its holder needs a verdict instead.
const YIELDS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Yields(BTreeMap<(InboxId, Ticket), Yield>);

struct Yield {
    holder: NodeId,
    /// Since when it has been ageing. It does not while the holder may have missed it, and may be back.
    since: Option<Time>,
}

impl Yields {
    pub fn contains(&self, standby: (InboxId, Ticket)) -> bool {
        self.0.contains_key(&standby)
    }

    pub fn insert(&mut self, cx: &Context, standby: (InboxId, Ticket), holder: NodeId) {
        if self.0.len() < YIELDS_MAX {
            let ages = cx.peers.is_answering(holder) || cx.peers.is_dead(holder);
            self.0.insert(standby, Yield { holder, since: ages.then_some(cx.now) });
        }
    }

    /// The holder seemed to be in touch when they yielded, but their word may have been lost with it.
    pub fn on_lost(&mut self, cx: &Context, holder: NodeId) {
        if !cx.peers.is_dead(holder) {
            self.made_to(holder).for_each(|it| it.since = None);
        }
    }

    pub fn on_superseded(&mut self, now: Time, holder: NodeId) {
        self.made_to(holder).for_each(|it| it.since = it.since.or(Some(now)));
    }

    pub fn sweep(&mut self, now: Time) {
        let has_room = self.0.len() < YIELDS_MAX;
        self.0.retain(|_, it| it.since.map_or(has_room, |since| now.since(since) < YIELD_LIFE));
    }

    fn made_to(&mut self, holder: NodeId) -> impl Iterator<Item = &mut Yield> {
        self.0.values_mut().filter(move |it| it.holder == holder)
    }
}
