//! The directory: hints for references whose inbox's old node is silent or has forgotten.
//!
//! A reference that needs a hint has a detached seat at the inbox, so a holder knows when one is
//! needed and publishes only then. An undisturbed move costs the directory nothing, and entries can be
//! so short-lived that nothing is ever withdrawn or handed from shard to shard.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use crate::context::Context;
use crate::id::{Id, InboxId, NodeId};
use crate::limits::ms;
use crate::marks::Mark;
use crate::roster::{Roster, Zone, affinity};
use crate::time::Time;
use crate::wire::{Address, Message};

const ENTRY_LIFE: Duration = ms(3_000);
const ENTRIES_MAX: usize = 1 << 20;
const SHARDS_MIN: usize = 4;
/// Each entry is on this many shards, in different zones if there are that many.
const COPIES: usize = 3;

#[derive(Default)]
pub(crate) struct Directory {
    shards: Vec<(NodeId, Option<Zone>)>,
    /// This node's part, if it is a shard.
    entries: BTreeMap<InboxId, (Address, Time)>,
    to_publish: BTreeMap<InboxId, Address>,
    to_look_up: BTreeSet<InboxId>,
}

impl Directory {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn choose_shards(&mut self, roster: &Roster) {
        let count = roster.nodes().len().isqrt().max(SHARDS_MIN);
        let shards = roster.top(Id { birth: NodeId(0), serial: 0 }, count);
        self.shards = shards.into_iter().map(|node| (node, roster.zone(node))).collect();
    }

    pub fn publish(&mut self, inbox: InboxId, address: Address) {
        self.to_publish.insert(inbox, address);
    }

    pub fn look_up(&mut self, inbox: InboxId) {
        self.to_look_up.insert(inbox);
    }

    /// Sends one frame to each shard for all that has gathered.
    pub fn flush(&mut self, cx: &mut Context) {
        for (shard, batch) in self.by_shard(self.to_publish.iter().map(|(&id, &to)| (id, (id, to))))
        {
            cx.send(shard, Message::Publish(batch));
        }
        self.to_publish.clear();
        let lookups = take(&mut self.to_look_up);
        lookups.iter().for_each(|_| cx.mark(Mark::DirectoryLookup));
        if !lookups.is_empty() {
            // The inbox may have come to this very node, and no shard be within reach to say so.
            cx.send(cx.id, Message::Lookup(lookups.iter().copied().collect()));
        }
        for (shard, batch) in self.by_shard(lookups.into_iter().map(|id| (id, id))) {
            cx.send(shard, Message::Lookup(batch));
        }
    }

    pub fn on_publish(&mut self, now: Time, batch: Vec<(InboxId, Address)>) {
        for (inbox, address) in batch {
            let fits = match self.entries.get(&inbox) {
                Some((known, _)) => known.rank() <= address.rank(),
                None => self.entries.len() < ENTRIES_MAX,
            };
            if fits {
                self.entries.insert(inbox, (address, now));
            }
        }
    }

    /// `held` gives the address of an inbox that this node holds.
    pub fn on_lookup(
        &self,
        cx: &mut Context,
        from: NodeId,
        batch: Vec<InboxId>,
        held: impl Fn(InboxId) -> Option<Address>,
    ) {
        let found = |inbox| {
            let known = self
                .entries
                .get(&inbox)
                .map(|&(address, _)| address)
                .into_iter()
                .chain(held(inbox));
            Some((inbox, known.max_by_key(|address| address.rank())?))
        };
        let found: Vec<_> = batch.into_iter().filter_map(found).collect();
        if !found.is_empty() {
            cx.send(from, Message::Found(found));
        }
    }

    pub fn census(&mut self, now: Time) {
        self.entries.retain(|_, (_, published)| now.since(*published) < ENTRY_LIFE);
    }

    fn by_shard<T: Copy>(
        &self,
        items: impl Iterator<Item = (InboxId, T)>,
    ) -> BTreeMap<NodeId, Vec<T>> {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (inbox, item) in items {
            let mut chosen: Vec<(NodeId, Option<Zone>)> = Vec::with_capacity(COPIES);
            for _ in 0..COPIES {
                let left = self.shards.iter().filter(|shard| !chosen.contains(shard));
                let best = left.max_by_key(|(node, zone)| {
                    (chosen.iter().all(|(_, taken)| taken != zone), affinity(inbox.0, *node))
                });
                chosen.extend(best.copied());
            }
            chosen.into_iter().for_each(|(node, _)| batches.entry(node).or_default().push(item));
        }
        batches
    }
}
