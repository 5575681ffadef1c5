//! What this node does about inboxes that it does not hold: it parks frames for those that are on
//! their way in or out, and keeps tombstones for those that have left. It never forwards.

use std::collections::{BTreeMap, VecDeque};

use crate::context::Context;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::limits::{DEADLINE, TOMBSTONE_LIFE, TOMBSTONES_MAX};
use crate::time::Time;
use crate::wire::{Address, Party, ToInbox};

#[derive(Default)]
pub(super) struct Absent {
    expected: BTreeMap<InboxId, Expected>,
    tombstones: BTreeMap<InboxId, (Address, Time)>,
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

impl Absent {
    pub fn len(&self) -> usize {
        self.tombstones.len() + self.expected.len()
    }

    pub fn tombstone(&self, inbox: InboxId) -> Option<Address> {
        self.tombstones.get(&inbox).map(|&(address, _)| address)
    }

    pub fn bury(&mut self, now: Time, inbox: InboxId, address: Address) {
        if self.tombstone(inbox).is_none_or(|known| known.rank() < address.rank()) {
            self.tombstones.insert(inbox, (address, now));
            self.by_age.push_back((inbox, now));
        }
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

    /// Ends one `expect`, and returns the frames to be handled afresh.
    pub fn stop_expecting(&mut self, inbox: InboxId) -> Vec<Parked> {
        let Some(mut expected) = self.expected.remove(&inbox) else { return Vec::new() };
        if expected.moves > 1 {
            self.expected.insert(inbox, Expected { moves: expected.moves - 1, parked: Vec::new() });
        }
        expected.parked.drain(..).map(|(_, frame)| frame).collect()
    }

    pub fn on_reset(&mut self, cx: &Context, node: NodeId) {
        for (&inbox, expected) in &mut self.expected {
            expected.parked.retain(|(_, frame)| cx.gateway(inbox, frame.node) != node);
        }
    }

    pub fn census(&mut self, now: Time) {
        self.gone.retain(|_, since| now.since(*since) < DEADLINE);
        for expected in self.expected.values_mut() {
            // Their senders have given up by now.
            expected.parked.retain(|&(parked, _)| now.since(parked) < 2 * DEADLINE);
        }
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
