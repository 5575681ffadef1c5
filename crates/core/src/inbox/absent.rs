//! What this node does about inboxes that it does not hold: it parks frames for those that may be
//! on their way in or out, and keeps tombstones for those that have left. It never forwards data.
//!
//! "Gone" is final for whoever asks, so a tombstone stays for as long as a reference may name this
//! node. The inbox's next node knows when that ends, and is asked at every sweep.
//!
//! A straggler may ask after any time. So a shared inbox also leaves a *trail*, which holds up no drain
//! and watches no node.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::ledger::Ledger;
use crate::stream::{Address, Party};
use crate::trails::Trails;
use crate::wire::{Floor, Message, ToInbox, ToReference};

#[derive(Default)]
pub(super) struct Absent {
    /// How many moves may bring each inbox. One can still be in doubt when a later one begins.
    expected: BTreeMap<InboxId, u32>,
    /// Bounded by the senders' windows.
    parked: BTreeMap<InboxId, Vec<Parked>>,
    tombstones: BTreeMap<InboxId, Tombstone>,
    /// Where each shared inbox went from here. An address of this node means that it has ended here.
    pub trails: Trails<InboxId, Address>,
}

#[derive(Clone, Copy)]
pub(super) struct Tombstone {
    pub address: Address,
    /// No reference names an address of a lower rank than this.
    pub floor: u64,
    /// What references are told. It differs only where the rank of `address` is an upper bound.
    pub redirect: Address,
    /// Only an inbox that has had a standby can have stragglers.
    was_shared: bool,
}

impl Tombstone {
    pub fn new(address: Address, ledger: &Ledger) -> Self {
        let was_shared = !ledger.questions().is_empty();
        Self { address, floor: ledger.floor(), redirect: address, was_shared }
    }

    /// For a standby that has lost an election. The winner starts a new term unless it was the
    /// holder, which this node cannot know: it may have missed a swap.
    pub fn of_loser(known: Address, winner: NodeId, ledger: &Ledger) -> Self {
        let redirect = Address { node: winner, ..known };
        Self { redirect, ..Self::new(known.next_term(winner), ledger) }
    }
}

pub(super) struct Parked {
    pub node: NodeId,
    pub from: Party,
    pub body: ToInbox,
    /// Its sender has been told that the inbox waits for a verdict, having last been held at this address.
    pub stalled_at: Option<Box<Address>>,
    /// Its sender has been told of an unreachable node for which it waits.
    pub is_reported: bool,
    /// A serial number from when it first waited for a word of the holder's.
    pub serial: Option<u64>,
    /// The throttle had no room for this much of a write. Unless that is 0, the write must be declined.
    pub shed_bytes: u64,
}

impl Absent {
    pub fn len(&self) -> usize {
        self.tombstones.len() + self.expected.len() + self.parked.len()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.tombstones.values().map(|tombstone| tombstone.address.node)
    }

    pub fn tombstone(&self, inbox: InboxId) -> Option<Tombstone> {
        self.tombstones.get(&inbox).copied()
    }

    pub fn bury(&mut self, inbox: InboxId, tombstone: Tombstone) {
        let rank = |it: Tombstone| it.redirect.rank();
        if self.tombstone(inbox).is_none_or(|known| rank(known) <= rank(tombstone)) {
            self.tombstones.insert(inbox, tombstone);
            if tombstone.was_shared {
                self.leave_trail(inbox, tombstone.redirect);
            }
        }
    }

    pub fn leave_trail(&mut self, inbox: InboxId, address: Address) {
        if self.trails.get(inbox).is_none_or(|known| known.rank() <= address.rank()) {
            self.trails.insert(inbox, address);
        }
    }

    pub fn trail(&self, inbox: InboxId) -> Option<Address> {
        self.trails.get(inbox)
    }

    /// What the trail tells a straggler that names an address of the rank `asked`. One of no higher
    /// rank could lead it round in a circle.
    pub fn answer_straggler(
        &self,
        cx: &Context,
        inbox: InboxId,
        asked: u64,
    ) -> Option<ToReference> {
        match self.trail(inbox)? {
            last if last.node == cx.id => (last.rank() >= asked).then_some(ToReference::Lost),
            address => (address.rank() > asked).then_some(ToReference::Redirect { address }),
        }
    }

    /// The inbox is back. Should it end here, its tombstone would lead to a node that may be long gone.
    pub fn exhume(&mut self, inbox: InboxId) {
        self.tombstones.remove(&inbox);
    }

    pub fn expect(&mut self, inbox: InboxId) {
        *self.expected.entry(inbox).or_default() += 1;
    }

    pub fn is_expected(&self, inbox: InboxId) -> bool {
        self.expected.contains_key(&inbox)
    }

    pub fn stop_expecting(&mut self, inbox: InboxId) {
        if let Some(moves @ 2..) = self.expected.remove(&inbox) {
            self.expected.insert(inbox, moves - 1);
        }
    }

    pub fn park(&mut self, inbox: InboxId, frame: Parked) {
        self.parked.entry(inbox).or_default().push(frame);
    }

    /// Whether a frame of this reference must wait, so as not to overtake an earlier one.
    pub fn has_parked(&self, inbox: InboxId, reference: ReferenceId) -> bool {
        let parked = self.parked.get(&inbox);
        parked.is_some_and(|parked| parked.iter().any(|frame| frame.from.reference == reference))
    }

    /// Takes the frames that wait for the inbox, to be handled afresh.
    pub fn unpark(&mut self, inbox: InboxId) -> Vec<Parked> {
        self.parked.remove(&inbox).unwrap_or_default()
    }

    /// The inboxes whose frames wait for something other than a move.
    pub fn awaited(&self) -> Vec<InboxId> {
        self.parked.keys().copied().filter(|&inbox| !self.is_expected(inbox)).collect()
    }

    /// Tells each reference whose attach waits here if `silent` gives an unreachable node that it waits for.
    pub fn report(
        &mut self,
        cx: &mut Context,
        silent: impl Fn(&Context, InboxId) -> Option<NodeId>,
    ) {
        for (&inbox, frames) in &mut self.parked {
            let Some(node) = silent(cx, inbox) else { continue };
            for frame in frames.iter_mut().filter(|it| matches!(it.body, ToInbox::Attach { .. })) {
                if !std::mem::replace(&mut frame.is_reported, true) {
                    cx.tell(frame.node, inbox, frame.from, ToReference::Unreachable(Some(node)));
                }
            }
        }
    }

    /// Its references will attach again, or are lost.
    pub fn drop_frames_of(&mut self, node: NodeId) {
        self.parked.retain(|_, parked| {
            parked.retain(|frame| frame.node != node);
            !parked.is_empty()
        });
    }

    pub fn on_lost(&mut self, node: NodeId) {
        self.drop_frames_of(node);
        self.tombstones.retain(|_, tombstone| tombstone.address.node != node);
    }

    pub fn on_floors(&mut self, from: NodeId, floors: Vec<Floor>) {
        for Floor { inbox, asked, floor } in floors {
            let Some(tombstone) = self.tombstones.get_mut(&inbox) else { continue };
            if (tombstone.address.node, tombstone.address.rank()) == (from, asked) {
                tombstone.floor = tombstone.floor.max(floor);
                if floor >= asked {
                    self.tombstones.remove(&inbox);
                }
            }
        }
    }

    pub fn sweep(&self, cx: &mut Context) {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (&inbox, &Tombstone { address, .. }) in &self.tombstones {
            batches.entry(address.node).or_default().push((inbox, address.rank()));
        }
        batches.into_iter().for_each(|(node, batch)| cx.remind(node, Message::AskFloors(batch)));
    }
}
