//! What this node does about inboxes that it does not hold: it parks frames for those that are on
//! their way in or out. It never forwards.

use std::collections::BTreeMap;

use crate::id::{InboxId, NodeId, ReferenceId};
use crate::limits::DEADLINE;
use crate::time::Time;
use crate::wire::{Party, ToInbox};

#[derive(Default)]
pub(super) struct Absent {
    expected: BTreeMap<InboxId, Expected>,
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
        self.expected.len()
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

    pub fn on_reset(&mut self, node: NodeId) {
        for expected in self.expected.values_mut() {
            expected.parked.retain(|(_, frame)| frame.node != node);
        }
    }

    pub fn census(&mut self, now: Time) {
        self.gone.retain(|_, since| now.since(*since) < DEADLINE);
        for expected in self.expected.values_mut() {
            // Their senders have given up by now.
            expected.parked.retain(|&(parked, _)| now.since(parked) < 2 * DEADLINE);
        }
    }
}
