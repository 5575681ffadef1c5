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
use crate::limits::{SUSPECT_UNPROVEN, ms};
use crate::marks::Mark;
use crate::roster::{Roster, Zone, affinity};
use crate::time::Time;
use crate::wire::{Address, Message};

/// How long an attach may take, with no sign of a fault, before the directory is used. A cluster that
/// is merely slow would otherwise have every node dial every shard, and be slower still.
pub(crate) const PATIENCE: Duration = ms(700);
const ENTRY_LIFE: Duration = ms(3_000);
const ENTRIES_MAX: usize = 1 << 20;
/// Each entry is on this many shards, in different zones if there are that many.
const COPIES: usize = 3;
const COPIES_WIDE: usize = 8;

/// On how many shards a holder and a reference try to meet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    Usual,
    /// The usual ones may have failed together with the inbox's old node.
    Wide,
}

impl Reach {
    /// For a reference that has been out of touch for this long.
    pub fn after(age: Duration) -> Self {
        if age >= SUSPECT_UNPROVEN { Self::Wide } else { Self::Usual }
    }
}

#[derive(Default)]
pub(crate) struct Directory {
    shards: Vec<(NodeId, Option<Zone>)>,
    /// This node's part, if it is a shard.
    entries: BTreeMap<InboxId, (Address, Time)>,
    to_publish: BTreeMap<InboxId, (Address, Reach)>,
    to_look_up: BTreeMap<InboxId, Reach>,
}

impl Directory {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn choose_shards(&mut self, roster: &Roster) {
        let count = roster.nodes().len().isqrt().max(COPIES_WIDE);
        let shards = roster.top(Id { birth: NodeId(0), serial: 0 }, count);
        self.shards = shards.into_iter().map(|node| (node, roster.zone(node))).collect();
    }

    pub fn publish(&mut self, inbox: InboxId, address: Address, reach: Reach) {
        let earlier = self.to_publish.get(&inbox).map_or(reach, |&(_, earlier)| earlier);
        self.to_publish.insert(inbox, (address, reach.max(earlier)));
    }

    pub fn look_up(&mut self, inbox: InboxId, reach: Reach) {
        let widest = self.to_look_up.entry(inbox).or_insert(reach);
        *widest = reach.max(*widest);
    }

    /// Sends one frame to each shard for all that has gathered.
    pub fn flush(&mut self, cx: &mut Context) {
        if self.to_publish.is_empty() && self.to_look_up.is_empty() {
            return;
        }
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        for (inbox, (address, reach)) in take(&mut self.to_publish) {
            for shard in self.shards_of(inbox, reach) {
                entries.entry(shard).or_default().push((inbox, address));
            }
        }
        entries.into_iter().for_each(|(shard, batch)| cx.send(shard, Message::Publish(batch)));
        let mut lookups = BTreeMap::<_, Vec<_>>::new();
        for (inbox, reach) in take(&mut self.to_look_up) {
            cx.mark(Mark::DirectoryLookup);
            let mut asked = self.shards_of(inbox, reach);
            // The inbox may have come to this very node, and no shard be within reach to say so.
            asked.insert(cx.id);
            if reach == Reach::Wide {
                cx.mark(Mark::SearchWidened);
                // The holder may choose its shards from a roster that this node has lost.
                asked.extend(cx.buddies.former());
            }
            asked.into_iter().for_each(|node| lookups.entry(node).or_default().push(inbox));
        }
        lookups.into_iter().for_each(|(node, batch)| cx.send(node, Message::Lookup(batch)));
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

    fn shards_of(&self, inbox: InboxId, reach: Reach) -> BTreeSet<NodeId> {
        let mut chosen: Vec<(NodeId, Option<Zone>)> = Vec::new();
        for _ in 0..if reach == Reach::Wide { COPIES_WIDE } else { COPIES } {
            let left = self.shards.iter().filter(|shard| !chosen.contains(shard));
            let best = left.max_by_key(|(node, zone)| {
                (chosen.iter().all(|(_, taken)| taken != zone), affinity(inbox.0, *node))
            });
            chosen.extend(best.copied());
        }
        chosen.into_iter().map(|(node, _)| node).collect()
    }
}
