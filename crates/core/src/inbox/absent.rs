//! What this node does about inboxes that it does not hold: it parks frames for those that are on
//! their way in or out, and keeps tombstones for those that have left. It never forwards.

use std::collections::{BTreeMap, VecDeque};

use crate::context::Context;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::limits::{DEADLINE, TOMBSTONE_LIFE, TOMBSTONES_MAX};
use crate::time::Time;
use crate::wire::{Address, Party, ToInbox, ToReference};

/// Where an inbox went, and since when this node has not vouched for it.
type Tombstone = (Address, Time);

#[derive(Default)]
pub(super) struct Absent {
    expected: BTreeMap<InboxId, Expected>,
    tombstones: BTreeMap<InboxId, (Tombstone, Time)>,
    by_age: VecDeque<(InboxId, Time)>,
    /// References that lately left or were lost here. One that moved or was cut off may not know.
    gone: BTreeMap<ReferenceId, Time>,
}

#[derive(Default)]
struct Expected {
    /// One move can still be in doubt here when a later one brings the same inbox.
    moves: u32,
    /// Bounded by the senders' windows.
    parked: Vec<(Time, Parked)>,
}

pub(super) struct Parked {
    pub node: NodeId,
    pub from: Party,
    pub body: ToInbox,
}

impl Parked {
    /// Drops the frame. An attach gets `answer`, so that its sender does not wait for ever.
    pub fn answer_attach(self, cx: &mut Context, inbox: InboxId, answer: ToReference) {
        if let ToInbox::Attach { .. } = self.body {
            cx.tell(self.node, inbox, self.from, answer);
        }
    }
}

impl Absent {
    pub fn len(&self) -> usize {
        self.tombstones.len() + self.expected.len()
    }

    pub fn tombstone(&self, inbox: InboxId) -> Option<Tombstone> {
        self.tombstones.get(&inbox).map(|&(tombstone, _)| tombstone)
    }

    pub fn bury(&mut self, now: Time, inbox: InboxId, tombstone: Tombstone) {
        if self.tombstone(inbox).is_none_or(|(known, _)| known.rank() < tombstone.0.rank()) {
            self.tombstones.insert(inbox, (tombstone, now));
            self.by_age.push_back((inbox, now));
        }
    }

    /// The inbox is back. Should it end here, its tombstone would lead to a node that may be long gone.
    pub fn exhume(&mut self, inbox: InboxId) {
        self.tombstones.remove(&inbox);
    }

    pub fn note_gone(&mut self, now: Time, reference: ReferenceId) {
        self.gone.insert(reference, now);
    }

    pub fn is_gone(&self, reference: ReferenceId) -> bool {
        self.gone.contains_key(&reference)
    }

    pub fn expect(&mut self, inbox: InboxId) {
        self.expected.entry(inbox).or_default().moves += 1;
    }

    pub fn is_expected(&self, inbox: InboxId) -> bool {
        self.expected.contains_key(&inbox)
    }

    pub fn park(&mut self, now: Time, inbox: InboxId, frame: Parked) {
        self.expected.entry(inbox).or_default().parked.push((now, frame));
    }

    /// Takes the frames that wait for the inbox, which is still expected.
    pub fn unpark(&mut self, inbox: InboxId) -> Vec<Parked> {
        let parked = self.expected.get_mut(&inbox).map(|expected| expected.parked.drain(..));
        parked.into_iter().flatten().map(|(_, frame)| frame).collect()
    }

    /// Ends one `expect`, and returns the frames to be handled afresh.
    pub fn stop_expecting(&mut self, inbox: InboxId) -> Vec<Parked> {
        let Some(mut expected) = self.expected.remove(&inbox) else { return Vec::new() };
        if expected.moves > 1 {
            self.expected.insert(inbox, Expected { moves: expected.moves - 1, parked: Vec::new() });
        }
        expected.parked.drain(..).map(|(_, frame)| frame).collect()
    }

    pub fn on_reset(&mut self, node: NodeId) {
        for expected in self.expected.values_mut() {
            expected.parked.retain(|(_, frame)| frame.node != node);
        }
    }

    /// Takes the frames that have waited so long that only congestion can have kept their senders.
    pub fn take_stale(&mut self, now: Time) -> Vec<(InboxId, Parked)> {
        let mut stale = Vec::new();
        for (&inbox, expected) in &mut self.expected {
            let old =
                expected.parked.extract_if(.., |(since, _)| now.since(*since) >= 2 * DEADLINE);
            stale.extend(old.map(|(_, frame)| (inbox, frame)));
        }
        stale
    }

    pub fn census(&mut self, now: Time) {
        self.gone.retain(|_, since| now.since(*since) < DEADLINE);
        while let Some(&(inbox, buried)) = self.by_age.front()
            && (now.since(buried) >= TOMBSTONE_LIFE || self.by_age.len() > TOMBSTONES_MAX)
        {
            self.by_age.pop_front();
            if self.tombstones.get(&inbox).is_some_and(|&(_, latest)| latest == buried) {
                self.tombstones.remove(&inbox);
            }
        }
    }
}
