//! The directory: hints for a reference that cannot be asked after, and whose own question goes to
//! a node that is silent.
//!
//! That happens when a reference and its inbox both leave a node as it dies, and to one that joins
//! by name or straggles. A holder knows when that may be so, and publishes only then. An undisturbed move costs
//! the directory nothing, and entries are so short-lived that nothing is ever withdrawn.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use crate::context::{Context, Reach};
use crate::id::{Id, InboxId, NodeId};
use crate::marks::Mark;
use crate::roster::{Roster, Zone, affinity};
use crate::stream::Address;
use crate::time::Time;
use crate::timing::DIRECTORY_LIFE;
use crate::wire::Message;

const ENTRIES_MAX: usize = 1 << 20;
/// Each entry is on this many shards, in different zones if there are that many.
const COPIES: usize = 3;
const COPIES_WIDE: usize = 8;

#[derive(Default)]
pub(crate) struct Directory {
    shards: Vec<(NodeId, Option<Zone>)>,
    /// This node's part, if it is a shard.
    entries: BTreeMap<InboxId, (Address, Time)>,
    to_publish: BTreeMap<InboxId, (Address, Reach)>,
    to_look_up: BTreeSet<InboxId>,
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

    pub fn look_up(&mut self, inbox: InboxId) {
        self.to_look_up.insert(inbox);
    }

    /// Sends one frame to each shard for all that has gathered. The `companions` serve as shards too,
    /// since all the others may be out of reach.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        companions: impl FnOnce(&Context) -> BTreeSet<NodeId>,
    ) {
        if self.to_publish.is_empty() && self.to_look_up.is_empty() {
            return;
        }
        let (mut entries, companions) = (BTreeMap::<_, Vec<_>>::new(), companions(cx));
        for (inbox, (address, reach)) in take(&mut self.to_publish) {
            let mut shards = self.shards_of(inbox, reach);
            shards.extend(companions.iter().filter(|_| reach == Reach::Wide));
            for shard in shards {
                entries.entry(shard).or_default().push((inbox, address));
            }
        }
        entries.into_iter().for_each(|(shard, batch)| cx.remind(shard, Message::Publish(batch)));
        let mut lookups = BTreeMap::<_, Vec<_>>::new();
        for inbox in take(&mut self.to_look_up) {
            cx.mark(Mark::DirectoryLookup);
            let mut asked = self.shards_of(inbox, Reach::Wide);
            // The inbox may have come to this very node, and no shard be within reach to say so.
            asked.insert(cx.id);
            // The holder may choose its shards from a roster that this node has lost.
            asked.extend(cx.buddies.former());
            asked.extend(&companions);
            asked.into_iter().for_each(|node| lookups.entry(node).or_default().push(inbox));
        }
        lookups.into_iter().for_each(|(node, batch)| cx.remind(node, Message::Lookup(batch)));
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

    pub fn sweep(&mut self, now: Time) {
        self.entries.retain(|_, (_, published)| now.since(*published) < DIRECTORY_LIFE);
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
