//! Looks after the references that lie in an inbox's messages.
//!
//! Their addresses are kept up to date, so that the nodes which those replace can be forgotten. And
//! inboxes are freed that nobody can ever read, because their readers lie in each other's messages.
//! An inbox's depth is that of its shallowest reader, and a reader in a message lies one deeper than
//! the inbox that carries it. Where some process can reach an inbox, its most direct way has no laps,
//! however long it is. In a cycle every way goes round without end, and after a few laps the readers go
//! as the last reachable one did: closed or lost.

use super::holder::Holder;
use super::replication::Sequel;
use crate::context::{Context, Event};
use crate::id::{NodeId, ReferenceId};
use crate::ledger::{Command, Seat};
use crate::marks::Mark;
use crate::roster::affinity;
use crate::stream::{Address, Depth, Keeper, Parcel, Passed};
use crate::timing::FAST_TICK;
use crate::wire::ToReference;

/// A change of depth is passed on at once for this many steps, and after that by one step in each
/// sweep. That bounds the work which a long chain can cause. It is enough for a tangle of 32 inboxes.
const PROMPT_STEPS_MAX: u32 = 128;
/// No shorter way is taken for a cycle.
const CYCLE_STEPS_MIN: u32 = 33;
/// While messages are read and sent again, old news can make a way seem to have a lap or two.
const LAPS_MAX: u8 = 2;

impl Holder {
    /// `hint` gives the address that a reference on this node names. One that has ended has none,
    /// nor has a straggler.
    pub(super) fn readdress(
        &mut self,
        cx: &mut Context,
        hint: impl Fn(ReferenceId) -> Option<Address>,
    ) {
        // A reference is missing here for other reasons too, while it is being taken up or handed on.
        let is_at_rest = !self.replication.sequels().any(|it| matches!(it, Sequel::Custody(..)));
        let is_outdated = |half: &&Passed| match hint(half.reference) {
            Some(hint) => hint.rank() > half.hint.rank(),
            None => {
                is_at_rest
                    && half.ending.is_none()
                    && !half.is_straggler
                    && !self.ledger.has_granted(half.reference)
            }
        };
        let outdated = self.ledger.parcels().flat_map(Parcel::halves).filter(is_outdated);
        let outdated: Vec<_> = outdated
            .map(|&Passed { reference, .. }| Command::Readdress {
                reference,
                hint: hint(reference),
            })
            .collect();
        for command in outdated {
            cx.mark(Mark::ParcelReaddressed);
            self.apply(cx, command);
            self.replication.readdressed_at = self.replication.index();
        }
    }

    pub(super) fn report_stored(&self, cx: &mut Context) {
        let agreed = self.replication.agreed() >= self.replication.readdressed_at;
        let depth = self.depth().through(self.ways_in().map(|(id, _)| id));
        for half in self.ledger.parcels().flat_map(Parcel::halves) {
            // A standby or a reader may have the message with an older address.
            let is_everywhere = agreed && !self.ledger.has_granted(half.reference);
            let knows = if is_everywhere { half.hint.rank() } else { 0 };
            cx.raise(Event::Stored { reference: half.reference, depth, knows });
        }
    }

    /// Two inboxes that carry each other's readers would change places for ever. So one that follows
    /// only such readers tosses a coin at each stop, and on heads waits a little for the other to come.
    pub(super) fn lingers(&self, cx: &Context, successor: NodeId) -> bool {
        let heads = affinity(self.id.0, cx.id).rotate_right(self.address.epoch) & 1 == 1;
        let mut followed = self.ledger.readers().filter(|seat| seat.is_attached_at(successor));
        heads
            && cx.now.since(self.arrived) < 2 * FAST_TICK
            && followed.all(|seat| matches!(seat.epoch.keeper, Keeper::Carrier(_)))
    }

    pub(super) fn on_stored(
        &mut self,
        cx: &mut Context,
        id: ReferenceId,
        depth: Depth,
        knows: u64,
    ) {
        let before = self.depth();
        if let Some(seat) = self.ledger.seats.get_mut(id) {
            (seat.depth, seat.knows) = (depth, seat.knows.max(knows));
        }
        let depth = self.depth();
        if depth.steps >= CYCLE_STEPS_MIN && depth.laps > LAPS_MAX {
            cx.mark(Mark::CycleCollected);
            let lost = self.ledger.lost_latest_reader;
            for id in Vec::from_iter(self.ways_in().map(|(id, _)| id)) {
                self.tell(cx, id, ToReference::Gone);
                self.remove(cx, id, lost);
            }
        } else if depth.steps != before.steps && depth.steps <= PROMPT_STEPS_MAX {
            self.report_stored(cx);
        }
    }

    /// Its readers, or its stragglers once it has no reader. Those can lie in each other's messages too.
    fn ways_in(&self) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        let counts =
            if self.ledger.ending().is_some() { Seat::is_straggler } else { Seat::is_reader };
        self.ledger.seats.iter().filter(move |(_, seat)| counts(seat))
    }

    fn depth(&self) -> Depth {
        // Any process may yet open it by its name.
        if self.ledger.is_open_fifo() {
            return Depth::default();
        }
        let depths = self
            .ways_in()
            .map(|(_, seat)| if seat.is_attached() { seat.depth } else { Depth::default() });
        depths.min().unwrap_or_default()
    }
}
