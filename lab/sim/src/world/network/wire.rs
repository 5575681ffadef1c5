//! One direction of one connection: what is on its way, and in which order it may arrive.

use std::collections::VecDeque;

use driftline_mesh::Datagram;

use super::Payload;
use crate::time::{MS, Micros};

/// TCP's least wait before it sends a lost packet again. Each later wait is twice the last.
pub(super) const RETRANSMIT: Micros = 200 * MS;
pub(super) const PACKET_BYTES: usize = 1_400;
/// The lane of the mesh's own datagrams, which no frame holds up.
const CARRIED: u64 = u64::MAX;

pub(super) enum Item<F> {
    /// Either half of a test.
    Padding,
    /// A hello, or the welcome that answers it.
    Greeting,
    /// The padding that goes ahead of the frames of a new link.
    Vanguard,
    Carried(Datagram),
    /// There is room for the huge frame of this lane. Only channels have these.
    Go(u64),
    Frame(F),
    Close,
}

pub(super) struct Wire<F> {
    /// In order of arrival.
    flights: VecDeque<Flight<F>>,
    backoff: Option<Backoff>,
    /// Since when the sender has had bytes outstanding, and no acknowledgement.
    pub unacknowledged: Option<Micros>,
    /// What of that its mesh has been told.
    pub reported: Option<Micros>,
    /// The link's padding has arrived, and the mesh has yet to be told.
    pub is_proven: bool,
    /// The sender's link layer is going to look at this wire.
    pub is_inspected: bool,
    /// Until when a slow link is busy with large frames.
    pub busy_until: Micros,
}

struct Flight<F> {
    item: Item<F>,
    due: Micros,
    /// The lane of a frame that is large or waits behind a large one. Other lanes may overtake it.
    slow_lane: Option<u64>,
}

#[derive(Clone, Copy)]
struct Backoff {
    /// How many retransmissions have been lost.
    lost: u32,
    retry: Micros,
}

impl<F: Payload> Item<F> {
    pub fn bytes(&self) -> usize {
        match self {
            Self::Padding | Self::Vanguard => PACKET_BYTES,
            Self::Carried(datagram) if datagram.is_padded() => PACKET_BYTES,
            Self::Frame(frame) => frame.bytes(),
            Self::Greeting | Self::Carried(_) | Self::Go(_) | Self::Close => 0,
        }
    }

    pub fn lane(&self) -> Option<u64> {
        match self {
            Self::Frame(frame) => Some(frame.lane()),
            Self::Carried(_) => Some(CARRIED),
            Self::Padding | Self::Vanguard | Self::Greeting | Self::Go(_) | Self::Close => None,
        }
    }
}

impl<F: Payload> Wire<F> {
    pub fn new() -> Self {
        Self {
            flights: VecDeque::new(),
            backoff: None,
            unacknowledged: None,
            reported: None,
            is_proven: false,
            is_inspected: false,
            busy_until: 0,
        }
    }

    /// Sends an item that would arrive at `due` on an empty wire. Returns when it does arrive.
    pub fn push(&mut self, item: Item<F>, due: Micros, large: bool) -> Micros {
        let lane = item.lane();
        let may_overtake =
            |flight: &Flight<F>| flight.slow_lane.zip(lane).is_some_and(|(a, b)| a != b);
        let ahead = self.flights.iter().rfind(|flight| !may_overtake(flight));
        let due = due.max(ahead.map_or(0, |flight| flight.due));
        let slow = large || self.flights.iter().any(|flight| flight.slow_lane == lane);
        let place = self.flights.partition_point(|flight| flight.due <= due);
        self.flights.insert(place, Flight { item, due, slow_lane: lane.filter(|_| slow) });
        due
    }

    /// The item whose turn and time have come.
    pub fn arriving(&self, now: Micros) -> Option<&Item<F>> {
        let waiting = self.backoff.is_some_and(|backoff| now < backoff.retry);
        self.flights
            .front()
            .filter(|flight| flight.due <= now && !waiting)
            .map(|flight| &flight.item)
    }

    pub fn pop(&mut self) -> Option<Item<F>> {
        self.flights.pop_front().map(|flight| flight.item)
    }

    /// The arriving item was lost on the way. Returns when it is sent again.
    pub fn back_off(&mut self, now: Micros, round_trip: Micros) -> Micros {
        let lost = self.backoff.map_or(0, |backoff| backoff.lost + 1);
        let retry = now + ((RETRANSMIT + round_trip) << lost.min(9));
        self.backoff = Some(Backoff { lost, retry });
        retry
    }

    /// The arriving item has reached the other kernel.
    pub fn end_backoff(&mut self) {
        self.backoff = None;
    }

    pub fn is_backing_off(&self) -> bool {
        self.backoff.is_some()
    }

    pub fn len(&self) -> usize {
        self.flights.len()
    }

    /// Loses all but the first `keep` items.
    pub fn truncate(&mut self, keep: usize) {
        self.flights.truncate(keep);
        self.backoff = None;
    }
}
