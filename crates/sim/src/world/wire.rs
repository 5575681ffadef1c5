//! One direction of one connection: what is on its way, and in which order it may arrive.

use std::collections::VecDeque;

use driftline_core::Frame;
use fastrand::Rng;

use crate::time::{MS, Micros};

/// TCP's first wait before it sends a lost packet again. Each later wait is twice the last.
const RETRANSMIT: Micros = 200 * MS;
/// The daemon gives a connection up when it finds that so many retransmissions went unanswered.
const RETRIES_MAX: u32 = 2;
/// How long it may take to find that.
const INSPECTION: Micros = 650 * MS;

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
    /// How many retransmissions have been lost.
    lost: u32,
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

    /// The arriving item was lost on the way. Returns when it is sent again, or given up.
    pub fn back_off(&mut self, now: Micros, rng: &mut Rng) -> Micros {
        let lost = self.stall.map_or(0, |stall| stall.lost + 1);
        let retry =
            now + if lost < RETRIES_MAX { RETRANSMIT << lost } else { rng.u64(..INSPECTION) };
        self.stall = Some(Stall { lost, retry });
        retry
    }

    pub fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }

    pub fn is_given_up(&self) -> bool {
        self.stall.is_some_and(|stall| stall.lost >= RETRIES_MAX)
    }

    pub fn len(&self) -> usize {
        self.flights.len()
    }

    /// Loses all but the first `keep` items.
    pub fn truncate(&mut self, keep: usize) {
        self.flights.truncate(keep);
    }
}
