//! The holder's side of forewarnings: telling one end of a shared stream of a loss that is to come.
//!
//! The holder alone reports losses, and its own node may fail just before one is due. A failover does
//! not fit into what is then left of the five seconds. So the references count down too.

use super::holder::Holder;
use super::seat::Seat;
use crate::call::Direction;
use crate::context::Context;
use crate::id::ReferenceId;
use crate::limits::{RETRY, SUSPECT_UNPROVEN};
use crate::time::Time;
use crate::wire::{Forewarning, ToReference};

impl Holder {
    /// Repeats the forewarnings for as long as they hold, and takes them back as soon as they do not.
    pub(super) fn forewarn(&mut self, cx: &mut Context) {
        // A holder that may have been deposed misses even those that are well.
        if !self.shared && self.forewarned.is_none() || self.replication.unsettled {
            return;
        }
        let [of_writers, of_readers] =
            [Direction::Write, Direction::Read].map(|end| self.forewarning(cx, end));
        let ailing = [&of_writers, &of_readers].map(|warning| warning.ailing.len());
        let holds = ailing != [0, 0];
        let is_stale = |(sent, said)| said != ailing || cx.now.since(sent) >= RETRY;
        if self.forewarned.map_or(holds, is_stale) {
            for (id, seat) in self.ledger.seats.iter() {
                let of = if seat.reading().is_some() { &of_writers } else { &of_readers };
                self.tell(cx, id, ToReference::Forewarning(of.clone()));
            }
            // One that waits for the standby must be taken back too.
            let outstanding = holds || self.replication.holds_answers();
            self.forewarned = outstanding.then_some((cx.now, ailing));
        }
        if self.forewarned.is_some() {
            cx.hurry();
        }
    }

    /// Follows the answer to an attach, which voids the forewarnings of any earlier holder.
    pub(super) fn forewarn_newcomer(&mut self, cx: &mut Context, id: ReferenceId) {
        let Some(seat) = self.ledger.seats.get(id).filter(|_| self.shared) else { return };
        let other_end = if seat.reading().is_some() { Direction::Write } else { Direction::Read };
        let warning = self.forewarning(cx, other_end);
        if !warning.ailing.is_empty() && !self.replication.unsettled {
            self.forewarned.get_or_insert((Time::LONG_AGO, [0, 0]));
            cx.hurry();
            self.answer(cx, id, ToReference::Forewarning(warning));
        }
    }

    /// A reader has reported this writer's loss, so it must come true.
    pub(super) fn on_condemned(&mut self, cx: &mut Context, writer: ReferenceId) {
        if self.ledger.seats.get(writer).and_then(Seat::writing).is_some_and(|it| !it.closed) {
            self.evict(cx, writer);
        }
    }

    /// The loss of any writer is news, and that of a reader only if it is the last.
    fn forewarning(&self, cx: &Context, end: Direction) -> Forewarning {
        let open =
            |seat: &Seat| seat.direction() == end && !seat.writing().is_some_and(|it| it.closed);
        let seats = self.ledger.seats.iter().filter(|(_, seat)| open(seat));
        let seats = seats.map(|(id, seat)| (id, seat.in_touch(cx)));
        let ails = |&(_, since): &_| cx.now.since(since) >= SUSPECT_UNPROVEN;
        let ailing = match end {
            Direction::Write => seats.filter(ails).collect(),
            Direction::Read => Vec::from_iter(seats.max_by_key(|&(_, since)| since).filter(ails)),
        };
        Forewarning { writers_lost: self.ledger.losses().writers, ailing }
    }
}
