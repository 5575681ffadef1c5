//! A channel: a link's stream of bytes, carried by datagrams, whole and in order.
//!
//! It needs no handshake and nothing in the kernel, so it is how a link begins, and most links never
//! need more. One that stalls or carries bulk goes on over a connection; see `handover.rs`.
//!
//! Waking a node costs more than all else that a small write does, so a channel is built to send few
//! packets. An acknowledgement waits for one that goes its way anyway. And a small *reply*, which
//! carries the first acknowledgement of what it answers, is not itself acknowledged: if it is lost,
//! the other side sends its own bytes again, and that brings the reply again. So a write and its
//! receipt are two packets, and need no timer to ring.
//!
//! The driver seals and authenticates the packets. They may come late, twice or out of order. Until it
//! knows that the key is the peer's own, the channel sends only empty packets, which ask for an answer.

mod handover;
mod incoming;
mod outgoing;
mod pace;
mod packet;
mod path;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use self::handover::{Handover, Resumption};
use self::incoming::{Arrival, Incoming};
use self::outgoing::Outgoing;
use self::pace::{Outcome, Turn};
use self::packet::{HEADER_BYTES, Header, Kind, RANGE_BYTES};
use self::path::Path;
pub use self::path::PathStats;
use crate::datagram::Malformed;
use crate::driver::Stall;
use crate::limits::*;
use crate::time::Time;

const SEGMENT_BYTES: usize = PACKET_BYTES_MAX - HEADER_BYTES;
/// Segments in flight are few enough that one acknowledgement can list every gap between them.
const SEGMENTS_MAX: usize = 128;
const _: () = assert!(SEGMENTS_MAX * RANGE_BYTES <= SEGMENT_BYTES);
/// This many losses at once are more than chance on a path that loses one packet in twenty.
const OVERRUN_SEGMENTS: u32 = 8;
/// A reply is kept until the other side next sends anything, which may be never.
const REPLY_BYTES_MAX: usize = 512;
/// Offsets have 32 bits. This also keeps one key far from the limits of its cipher.
const STREAM_BYTES_MAX: u32 = 1 << 31;

pub struct Channel {
    outgoing: Outgoing,
    incoming: Incoming,
    path: Path,
    began: Time,
    /// Of this side's latest packet, and of the latest when the window last shrank.
    stamp: u64,
    shrunk: u64,
    /// The other side's highest stamp.
    latest: u64,
    /// The same but for repeats that were needless, so that the other side can tell, and when it came.
    echo: u64,
    echo_came: Time,
    /// The other side has had a packet from this one.
    is_heard: bool,
    is_trusted: bool,
    ack_owed: Option<AckOwed>,
    /// Set while an acknowledgement is awaited, which is not so for a reply.
    waiting: Option<Waiting>,
    /// Only a repeat on time is sent before this.
    paused_until: Option<Time>,
    /// Set while it has something to send, if its node's channels are taking turns.
    turn: Option<Turn>,
    /// Its next repeat need not queue. At the back it would tell of the loss too late to slow the rest.
    has_had_turn: bool,
    surveyed: Time,
    /// The last packet filled the window.
    is_full: bool,
    /// The driver has been told of a stall, and not yet of its end.
    is_stalled: bool,
    /// When the present second of writing began, and how many bytes it has had.
    load: (Time, usize),
}

/// An acknowledgement that this side owes.
#[derive(Clone, Copy)]
struct AckOwed {
    due: Time,
    /// It covers bytes that no earlier packet has acknowledged, so their sender is still waiting.
    is_first: bool,
}

#[derive(Clone, Copy)]
struct Waiting {
    /// When bytes last arrived, leaving out any time in which this side could not send.
    since: Time,
    retry: Time,
    retries: u32,
    /// When the oldest segment was first repeated, when it was last sent, and the time before that.
    repeated: Time,
    sent: Time,
    earlier: Time,
    /// The oldest segment is to be sent again as soon as it may be.
    is_due: bool,
}

/// A change in how a channel is doing, which the mesh must be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    Stalled(Stall),
    Flowing,
    /// This node's channels are sending more than arrives, or are held back so that they do not.
    Congested,
}

impl Channel {
    /// `is_stalled` is as `Order::Begin` has it.
    pub fn new(now: Time, is_stalled: bool) -> Self {
        Self {
            outgoing: Outgoing::default(),
            incoming: Incoming::default(),
            path: Path::new(),
            began: now,
            stamp: 0,
            shrunk: 0,
            latest: 0,
            echo: 0,
            echo_came: Time::LONG_AGO,
            is_heard: false,
            is_trusted: false,
            ack_owed: None,
            waiting: None,
            paused_until: None,
            turn: None,
            has_had_turn: false,
            surveyed: Time::LONG_AGO,
            is_full: false,
            is_stalled,
            load: (now, 0),
        }
    }

    /// The key is known to be the peer's, so the stream may be sent under it.
    pub fn trust(&mut self) {
        if !std::mem::replace(&mut self.is_trusted, true) {
            self.waiting = None;
        }
    }

    /// How many more bytes could be sent at once. More may be written, but nothing overtakes them.
    pub fn room(&self, now: Time, node: &PathStats) -> usize {
        let taken = self.outgoing.flight_bytes() as usize + self.outgoing.unsent_bytes();
        let is_open = self.outgoing.may_extend() && !self.outgoing.has_losses();
        if is_open { (self.path.window(now, node) as usize).saturating_sub(taken) } else { 0 }
    }

    pub fn write(&mut self, now: Time, bytes: &[u8]) {
        if now >= self.load.0 + BULK_PERIOD {
            self.load = (now, 0);
        }
        self.load.1 += bytes.len();
        self.outgoing.write(bytes);
    }

    /// Whether a connection would do better. It is cheaper for much, and faster on a long or lossy
    /// path, but no help behind a queue. `backlog` is for how long bytes have waited for `room`.
    pub fn is_outgrown(&self, now: Time, backlog: Duration) -> bool {
        let is_narrow = self.path.has_been_queued(now);
        backlog > BULK_PERIOD && !is_narrow
            || self.load.1 >= BULK_BYTES
            || self.outgoing.sent() >= STREAM_BYTES_MAX / 2
    }

    /// It can carry no more, and no connection has taken over. The link must be reset.
    pub fn is_exhausted(&self) -> bool {
        self.outgoing.sent() >= STREAM_BYTES_MAX
    }

    /// Whether the other side is known to have had a packet.
    pub fn is_heard(&self) -> bool {
        self.is_heard
    }

    pub fn has_lost_lately(&self, now: Time) -> bool {
        self.path.has_lost_lately(now)
    }

    /// Appends the next packet, of `PACKET_BYTES_MAX` at most, and says whether there was one. Call
    /// it until there is none after every other call but those that only ask.
    pub fn poll_packet(&mut self, now: Time, node: &mut PathStats, into: &mut Vec<u8>) -> bool {
        let is_repeat_due = self.waiting.is_some_and(|waiting| waiting.is_due);
        let may_send = self.may_send(now, node);
        if !(is_repeat_due || may_send) {
            self.has_had_turn |= self.turn.take().is_some();
        } else if is_repeat_due && std::mem::take(&mut self.has_had_turn) {
            node.pace.charge(now);
        } else if self.ack_owed.is_none() {
            // Bytes that go with an acknowledgement cost no further packet, and need no turn.
            let bytes = self.outgoing.unsent_bytes().min(self.path.window(now, node) as usize);
            let packets = if may_send { bytes.div_ceil(SEGMENT_BYTES).max(1) } else { 1 };
            if !node.pace.admits(now, &mut self.turn, packets as u32) {
                return false;
            }
        }
        let stamp = (self.stamp + 1).max(now.since(self.began).as_micros() as u64);
        let is_owing = self.ack_owed.is_some_and(|ack_owed| ack_owed.due <= now);
        let has_reply_out = self.waiting.is_none() && self.outgoing.flight_bytes() > 0;
        let (kind, range) = if is_owing && self.incoming.has_gaps() {
            (Kind::Acknowledgement, 0..0)
        } else if let Some(waiting) = self.waiting.as_mut().filter(|_| is_repeat_due) {
            waiting.since = waiting.since + now.since(waiting.retry + TIMER_SLACK);
            waiting.retry = now + self.path.timeout(waiting.retries, node);
            (waiting.earlier, waiting.sent, waiting.is_due) = (waiting.sent, now, false);
            waiting.repeated = waiting.repeated.min(now);
            (Kind::Urgent, if self.is_trusted { self.outgoing.take_first(stamp) } else { 0..0 })
        } else if may_send && !self.is_trusted {
            (Kind::Urgent, 0..0)
        } else if may_send {
            let is_reply = self.ack_owed.is_some_and(|ack_owed| ack_owed.is_first)
                && self.outgoing.sent() == self.outgoing.acknowledged()
                && self.outgoing.unsent_bytes() <= REPLY_BYTES_MAX;
            let (is_repeat, range) = (self.outgoing.has_losses(), self.outgoing.take_next(stamp));
            self.is_full = !self.has_window(now, node);
            match is_reply {
                true => (Kind::Reply, range),
                false if self.is_full || is_repeat => (Kind::Urgent, range),
                false => (Kind::Data, range),
            }
        } else if is_owing && has_reply_out {
            (Kind::Data, self.outgoing.take_first(stamp))
        } else if is_owing {
            (Kind::Acknowledgement, 0..0)
        } else {
            return false;
        };
        // Once any later packet has acknowledged what a reply did, its loss would go unnoticed.
        if matches!(kind, Kind::Data | Kind::Urgent) || has_reply_out {
            self.await_acknowledgement(now, node);
        }
        self.put(Header { kind, offset: range.start, ..self.header(now, stamp) }, into);
        if !range.is_empty() {
            into.extend_from_slice(self.outgoing.bytes(range));
        }
        true
    }

    /// Delivers the bytes that this packet puts in order. After an error the link must be reset.
    pub fn on_packet<E: From<Malformed>>(
        &mut self,
        now: Time,
        node: &mut PathStats,
        packet: &[u8],
        deliver: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (header, body) = Header::decode(packet)?;
        // Each packet says all that an earlier one did of what has arrived. So one that was overtaken
        // or replayed counts only for bytes that are new.
        let is_latest = header.stamp > self.latest;
        if is_latest {
            self.latest = header.stamp;
            let is_repeat = header.kind == Kind::Urgent && header.offset < self.incoming.received();
            if !(is_repeat && self.ack_owed.is_some()) {
                (self.echo, self.echo_came) = (header.stamp, now);
            }
            self.on_acknowledgement(now, node, &header, body)?;
        }
        let arrival = match header.kind {
            Kind::Acknowledgement => return Ok(()),
            _ if body.is_empty() => Arrival::Repeat,
            _ => self.incoming.take(header.offset, body, deliver)?,
        };
        let (due, is_first) = match (arrival, header.kind) {
            (Arrival::Repeat, _) if !is_latest => return Ok(()),
            (Arrival::Next, Kind::Reply) => return Ok(()),
            (Arrival::Next, Kind::Data) => (now + ACKNOWLEDGEMENT_DELAY, true),
            (Arrival::Next, _) => (now, true),
            (Arrival::OutOfOrder | Arrival::Repeat, _) => (now, false),
        };
        let ack_owed = self.ack_owed.get_or_insert(AckOwed { due, is_first });
        (ack_owed.due, ack_owed.is_first) = (ack_owed.due.min(due), ack_owed.is_first && is_first);
        Ok(())
    }

    /// When to call `on_time`. That may come up to `TIMER_SLACK` late, so that it seldom needs a
    /// wake-up of its own.
    pub fn next_deadline(&self, node: &PathStats) -> Option<Time> {
        let waiting = self.waiting.filter(|waiting| !waiting.is_due);
        let stall = waiting.filter(|_| !self.is_stalled).map(|it| self.stalls_at(it, node));
        let (retry, turn) = (waiting.map(|it| it.retry), self.turn.map(|turn| turn.due));
        [self.ack_owed.map(|ack_owed| ack_owed.due), retry, stall, turn, self.paused_until]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn on_time(&mut self, now: Time) {
        self.paused_until.take_if(|until| *until <= now);
        if let Some(waiting) = self.waiting.as_mut().filter(|it| it.retry <= now && !it.is_due) {
            waiting.retries += 1;
            waiting.is_due = true;
            if waiting.retries > 2 {
                self.path.on_overrun(now);
            }
        }
    }

    /// Call it after `on_time` and `on_packet`.
    pub fn poll_flow(&mut self, now: Time, node: &mut PathStats) -> Option<Flow> {
        // A retry that is overdue shows that this side has stood still, which the repeat allows for.
        let stalled = self.waiting.filter(|&it| now >= self.stalls_at(it, node) && now < it.retry);
        match stalled {
            Some(Waiting { since, .. }) if !std::mem::replace(&mut self.is_stalled, true) => {
                let (round_trip, shortest_round_trip) = self.path.round_trips(node);
                let is_congested = node.pace.is_limited(now)
                    || self.has_lost_lately(now) && self.path.has_been_queued(now);
                Some(Flow::Stalled(Stall { since, round_trip, shortest_round_trip, is_congested }))
            }
            _ if self.has_recovered() => {
                self.is_stalled = false;
                Some(Flow::Flowing)
            }
            _ => node.pace.is_news(now, self.turn).then_some(Flow::Congested),
        }
    }

    pub fn hand_over(self) -> Handover {
        let Self { outgoing, incoming, .. } = self;
        Handover::new(outgoing.acknowledged(), outgoing.unacknowledged(), incoming.received())
    }

    /// This many bytes are acknowledged, in answer to a packet that was `sent` then.
    fn note_arrival(&mut self, now: Time, node: &mut PathStats, bytes: u32, sent: Time) {
        let Some(waiting) = self.waiting else { return };
        // If that was before any repeat, nothing was lost, and one of the two nodes was only slow.
        let lost = if sent >= waiting.repeated { waiting.earlier } else { Time::LONG_AGO };
        let packets = bytes.div_ceil(SEGMENT_BYTES as u32);
        let outcome = Outcome { packets, sent: waiting.sent, lost };
        node.pace.on_outcome(now, outcome, &mut self.surveyed);
    }

    fn has_recovered(&self) -> bool {
        self.is_stalled
            && self.is_heard
            && self.waiting.is_none_or(|waiting| waiting.retries == 0)
            && self.outgoing.acknowledged() > 0
    }

    fn stalls_at(&self, waiting: Waiting, node: &PathStats) -> Time {
        waiting.since + self.path.patience(node)
    }

    fn may_send(&self, now: Time, node: &PathStats) -> bool {
        (self.outgoing.has_losses() || self.outgoing.unsent_bytes() > 0)
            && self.paused_until.is_none()
            && (self.is_trusted || self.waiting.is_none())
            && self.has_window(now, node)
    }

    fn has_window(&self, now: Time, node: &PathStats) -> bool {
        self.outgoing.flight_bytes() < self.path.window(now, node)
            && (self.outgoing.has_losses() || self.outgoing.may_extend())
    }

    fn await_acknowledgement(&mut self, now: Time, node: &PathStats) {
        let since = self.paused_until.map_or(now, |until| until.max(now));
        let retry = since + self.path.timeout(0, node);
        let (retries, is_due) = (0, false);
        let (repeated, sent, earlier) = (Time::NEVER, now, Time::LONG_AGO);
        self.waiting.get_or_insert(Waiting {
            since,
            retry,
            retries,
            repeated,
            sent,
            earlier,
            is_due,
        });
    }

    fn header(&self, now: Time, stamp: u64) -> Header {
        Header {
            stamp,
            echo: self.echo,
            held: Some(now.since(self.echo_came)),
            received: self.incoming.received(),
            offset: 0,
            kind: Kind::Acknowledgement,
        }
    }

    fn put(&mut self, header: Header, into: &mut Vec<u8>) {
        header.encode(into);
        self.stamp = header.stamp;
        if header.kind == Kind::Acknowledgement {
            self.incoming.ranges().for_each(|range| packet::put_range(into, range));
        }
        // Only an acknowledgement can tell of gaps, and any packet tells of the rest.
        self.ack_owed = None;
    }

    fn on_acknowledgement(
        &mut self,
        now: Time,
        node: &mut PathStats,
        header: &Header,
        body: &[u8],
    ) -> Result<(), Malformed> {
        if header.received > self.outgoing.sent() || header.echo > self.stamp {
            return Err(Malformed("it acknowledges what was never sent"));
        }
        self.is_heard |= header.echo > 0;
        let flight_bytes = self.outgoing.flight_bytes();
        let arrived_bytes = self.outgoing.on_received(header.received);
        let is_awaited = self.waiting.is_some();
        let lost = match header.kind {
            Kind::Acknowledgement => self.outgoing.on_gaps(header.echo, packet::ranges(body)),
            Kind::Reply | Kind::Data | Kind::Urgent => None,
        };
        let sent = self.began + Duration::from_micros(header.echo);
        let held = header.held.filter(|_| is_awaited && header.echo > 0);
        let took = held.map(|held| now.since(sent + held));
        took.into_iter().for_each(|took| self.path.on_round_trip(now, took, node));
        if self.outgoing.lost_segments() >= OVERRUN_SEGMENTS {
            self.path.on_overrun(now);
        }
        let is_congested = took.is_some_and(|took| self.path.is_congested(now, took));
        // The losses of one flight count as one.
        if lost.max(Some(header.echo).filter(|_| is_congested)) > Some(self.shrunk) {
            self.path.shrink(now, flight_bytes, node);
            self.shrunk = self.stamp;
        } else if arrived_bytes > 0 && self.is_full && header.echo > self.shrunk {
            self.path.grow(now, arrived_bytes, node);
        }
        if arrived_bytes > 0 {
            self.note_arrival(now, node, arrived_bytes, sent);
            let pause = took.map_or(Duration::ZERO, |took| self.path.pause(now, took, node));
            self.paused_until = Some(now + pause).filter(|_| pause > TIMER_SLACK);
            self.waiting = None;
            if self.outgoing.sent() > self.outgoing.acknowledged() {
                self.await_acknowledgement(now, node);
            }
        }
        Ok(())
    }
}
