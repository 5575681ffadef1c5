//! One direction of one connection: what is on its way, and in which order it may arrive.

use std::collections::VecDeque;

use driftline_core::Frame;

use crate::time::{MS, Micros};

/// TCP's first wait before it sends a lost packet again. Each later wait is twice the last.
const RETRANSMIT: Micros = 200 * MS;
/// The daemon has the kernel give a connection up after this long without an acknowledgement.
pub(super) const STALL_MAX: Micros = 4_000 * MS;

pub(super) enum Item {
    /// The last step of the handshake, by which the side that was dialled learns of the connection.
    Hello,
    Frame(Frame),
    Close,
}

#[derive(Default)]
pub(super) struct Wire {
    /// In order of arrival.
    flights: VecDeque<Flight>,
    stall: Option<Stall>,
}

struct Flight {
    item: Item,
    due: Micros,
    /// The lane of a frame that is large or waits behind a large one. Other lanes may overtake it.
    slow_lane: Option<u64>,
}

#[derive(Clone, Copy)]
struct Stall {
    since: Micros,
    retry: Micros,
}

impl Wire {
    /// Sends an item that would arrive at `due` on an empty wire. Returns when it does arrive.
    pub fn push(&mut self, item: Item, due: Micros, large: bool) -> Micros {
        let lane = if let Item::Frame(frame) = &item { Some(frame.lane()) } else { None };
        let may_overtake =
            |flight: &Flight| flight.slow_lane.zip(lane).is_some_and(|(a, b)| a != b);
        let ahead = self.flights.iter().rfind(|flight| !may_overtake(flight));
        let due = due.max(ahead.map_or(0, |flight| flight.due));
        let slow = large || self.flights.iter().any(|flight| flight.slow_lane == lane);
        let place = self.flights.partition_point(|flight| flight.due <= due);
        self.flights.insert(place, Flight { item, due, slow_lane: lane.filter(|_| slow) });
        due
    }

    /// The item whose turn and time have come.
    pub fn arriving(&self, now: Micros) -> Option<&Item> {
        let waiting = self.stall.is_some_and(|stall| now < stall.retry);
        self.flights
            .front()
            .filter(|flight| flight.due <= now && !waiting)
            .map(|flight| &flight.item)
    }

    pub fn pop(&mut self) -> Option<Item> {
        self.stall = None;
        self.flights.pop_front().map(|flight| flight.item)
    }

    /// The arriving item was lost on the way. Returns when it is sent again.
    pub fn back_off(&mut self, now: Micros) -> Micros {
        let since = self.stall.map_or(now, |stall| stall.since);
        let retry = (now + (now - since) + RETRANSMIT).min(since + STALL_MAX);
        self.stall = Some(Stall { since, retry });
        retry
    }

    pub fn stalled_since(&self) -> Option<Micros> {
        self.stall.map(|stall| stall.since)
    }

    pub fn len(&self) -> usize {
        self.flights.len()
    }

    /// Loses all but the first `keep` items.
    pub fn truncate(&mut self, keep: usize) {
        self.flights.truncate(keep);
    }
}
