//! One connection, direct or spliced by a relay, as TCP really behaves.
//!
//! Each side has its own idea of whether it is open. A side that has left answers with a reset, a
//! cut holds frames until a retransmission after the healing, and a break loses whatever had not
//! arrived. A channel uses only its sides and the ends of its wires: see `channels.rs`.

use std::time::Duration;

use driftline_mesh::{Epoch, STALL, Time};

use super::stream::Stream;
use super::wire::{Item, Wire};
use super::{Payload, Step};
use crate::time::{MS, Micros, SECOND, spread};
use crate::world::env::{Env, HostId, Life, Packet};

/// How often a link layer looks at a link whose bytes are not being acknowledged.
const INSPECTION: Micros = 100 * MS;
/// A handshake that is still losing packets after this long is given up.
const HANDSHAKE_MAX: Micros = 10 * SECOND;

/// Side 0 dials. `wires[side]` carries what `hosts[side]` sends.
pub(super) struct Connection<F> {
    pub id: usize,
    pub hosts: [HostId; 2],
    pub relay: Option<HostId>,
    pub purpose: Purpose,
    pub sides: [Side; 2],
    pub wires: [Wire<F>; 2],
    /// Something between the two has forgotten the connection, and answers both with resets.
    pub severed: bool,
    begun: Micros,
    /// How many more packets a side may send without hearing from the other.
    window: u32,
    /// What each side writes, if this is a channel. The fields below are only for channels too.
    streams: Option<Box<[Stream<F>; 2]>>,
    /// When the hello left that is being answered, and how long it and its welcome have waited to be read.
    pub hello: (Time, Duration),
    /// A packet has shown that the welcome has arrived.
    pub is_confirmed: bool,
    /// A channel whose hello must wait until padding has been there and back.
    pub needs_test: bool,
    /// The sides that have released it, and have had no answer.
    pub is_released: [bool; 2],
}

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Link { epoch: Epoch, tested: bool },
    Test,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Greeting,
    Open,
    Closed,
}

/// What a link layer finds when it looks at a link.
pub(super) enum Finding {
    Stalled { since: Micros },
    Flowing,
}

impl<F: Payload> Connection<F> {
    pub fn new(
        env: &mut Env,
        id: usize,
        hosts: [HostId; 2],
        relay: Option<HostId>,
        purpose: Purpose,
    ) -> Self {
        Self {
            id,
            hosts,
            relay,
            purpose,
            sides: [Side::Greeting; 2],
            wires: [Wire::new(), Wire::new()],
            severed: false,
            begun: env.now,
            window: env.rng.u32(0..10),
            streams: None,
            hello: (Time(0), Duration::ZERO),
            is_confirmed: false,
            is_released: [false; 2],
            needs_test: matches!(purpose, Purpose::Link { tested: true, .. }),
        }
    }

    pub fn into_channel(self, env: &Env) -> Self {
        let streams = [(); 2].map(|()| Stream::new(env.conditions.unasked_bytes));
        Self { streams: Some(Box::new(streams)), ..self }
    }

    pub fn is_channel(&self) -> bool {
        self.streams.is_some()
    }

    pub fn stream(&mut self, side: usize) -> &mut Stream<F> {
        &mut self.streams.as_mut().expect("only a channel has streams")[side]
    }

    /// A channel has delivered an item. Other lanes may still overtake a large one, as on any link.
    pub fn hand_in(&mut self, env: &mut Env, side: usize, item: Item<F>) {
        let large = matches!(item, Item::Frame(_)) && item.bytes() > env.conditions.large_bytes;
        let delay =
            if large { spread(&mut env.rng, env.conditions.large_delay.clone()) } else { 0 };
        let due = self.wires[side].push(item, env.now + delay, large);
        env.plan(due, Step::Arrive { connection: self.id, side });
    }

    pub fn side_of(&self, host: HostId) -> usize {
        usize::from(self.hosts[1] == host)
    }

    /// How long one packet takes from end to end.
    pub fn latency(&self, env: &mut Env) -> Micros {
        self.hops(0).map(|(from, to)| env.latency_between(from, to)).sum()
    }

    /// Whether the packets of TCP's and TLS's handshakes get through now.
    pub fn connects(&self, env: &mut Env) -> bool {
        let mut hosts = self.hosts.into_iter().chain(self.relay);
        hosts.all(|host| env.is_alive(host))
            && (0..2).all(|side| self.passes(env, side, 0) && !self.loses(env, side))
    }

    pub fn push(&mut self, env: &mut Env, side: usize, item: Item<F>) {
        let (bytes, mut sent) = (item.bytes(), env.now);
        let is_frame = matches!(item, Item::Frame(_));
        let mut large = is_frame && bytes > env.conditions.large_bytes;
        if large {
            sent += spread(&mut env.rng, env.conditions.large_delay.clone());
        }
        let slowest = self.hops(side).map(|(from, to)| env.transmission(from, to, bytes)).max();
        if let Some(transmission) = slowest.filter(|&time| time > 0 && is_frame) {
            let wire = &mut self.wires[side];
            let waits = bytes > 64;
            sent = sent.max(if waits { wire.busy_until } else { 0 }) + transmission;
            wire.busy_until = wire.busy_until.max(sent);
            large |= waits;
        }
        let due = sent + self.hops(0).map(|(from, to)| env.carry_segment(from, to)).sum::<Micros>();
        let due = self.wires[side].push(item, due, large);
        env.plan(due, Step::Arrive { connection: self.id, side });
    }

    /// Whether the arriving item gets to the other side's main loop now. If not, plans what comes next.
    pub fn lets_arrive(&mut self, env: &mut Env, side: usize, bytes: usize) -> bool {
        if self.is_channel() {
            return env.hosts[self.hosts[1 - side]].life == Life::Up;
        }
        let is_gone = self.sides[side] == Side::Closed;
        let acknowledged = is_gone || self.passes(env, 1 - side, 0);
        let passes = self.passes(env, side, bytes) && (acknowledged || self.window > 0);
        // A packet that has reached a paused node's kernel is not lost again each time it is looked at.
        let mut ahead = self.relay.into_iter().chain([self.hosts[1 - side]]);
        let is_read = ahead.all(|host| !env.stands_still(host));
        if passes && !(is_read && (self.loses(env, side) || self.loses(env, 1 - side))) {
            self.window -= u32::from(!acknowledged && is_read);
            self.wires[side].end_backoff();
            let is_vanguard = matches!(self.wires[side].arriving(env.now), Some(Item::Vanguard));
            self.wires[side].is_proven |= is_vanguard && (is_read || self.relay.is_none());
            // On a detour it is the peer's main loop that acknowledges, and not its kernel.
            self.note_progress(env, side, acknowledged && (is_read || self.relay.is_none()));
            return is_read;
        }
        if is_gone || self.sides[side] == Side::Greeting && env.now > self.begun + HANDSHAKE_MAX {
            // What a side sent before it left arrives now or never.
            self.wires[side].truncate(0);
            env.plan(env.now, Step::Reset { connection: self.id, side });
        } else {
            let round_trip = 2 * self.latency(env);
            let retry = self.wires[side].back_off(env.now, round_trip);
            env.plan(retry, Step::Arrive { connection: self.id, side });
            self.note_progress(env, side, false);
        }
        false
    }

    /// What the kernel had taken may still arrive, and then the news of the closing.
    pub fn close(&mut self, env: &mut Env, side: usize) {
        if std::mem::replace(&mut self.sides[side], Side::Closed) == Side::Closed
            || self.is_channel()
        {
            return;
        }
        let wire = &mut self.wires[side];
        let sent = if wire.is_backing_off() { 0 } else { env.rng.usize(..=wire.len()) };
        wire.truncate(sent);
        if env.hosts[self.hosts[side]].life != Life::Dark && !self.severed {
            self.push(env, side, Item::Close);
        }
    }

    /// Each side notices in its own time, or only when it next sends.
    pub fn sever(&mut self, env: &mut Env) {
        self.severed = true;
        for side in 0..2 {
            if env.rng.u8(..4) > 0 {
                let at = env.now + spread(&mut env.rng, 10..=300 * MS);
                env.plan(at, Step::Reset { connection: self.id, side });
            }
        }
    }

    /// Returns one change that the side's mesh has not been told of.
    pub fn inspect(&mut self, env: &mut Env, side: usize) -> Option<Finding> {
        let is_read = self.wires[side].arriving(env.now).is_none();
        if is_read && !self.wires[side].is_backing_off() && self.passes(env, 1 - side, 0) {
            self.wires[side].unacknowledged = None;
        }
        let wire = &mut self.wires[side];
        let has_recovered = wire.reported.is_some() && wire.reported != wire.unacknowledged;
        if std::mem::take(&mut wire.is_proven) || has_recovered {
            wire.reported = None;
            return Some(Finding::Flowing);
        }
        let since = wire.unacknowledged.filter(|_| wire.reported.is_none())?;
        wire.reported = Some(since).filter(|_| env.now - since >= STALL.as_micros() as Micros);
        wire.reported.map(|since| Finding::Stalled { since })
    }

    /// Plans the next look at the wire, if it needs one and none is planned.
    pub fn keep_inspecting(&mut self, env: &mut Env, side: usize) {
        let wire = &mut self.wires[side];
        let is_needed = wire.unacknowledged.or(wire.reported).is_some() || wire.is_proven;
        if is_needed && self.sides[side] != Side::Closed && !wire.is_inspected {
            wire.is_inspected = true;
            env.plan(env.now + INSPECTION, Step::Inspect { connection: self.id, side });
        }
    }

    fn note_progress(&mut self, env: &mut Env, side: usize, acknowledged: bool) {
        let since = &mut self.wires[side].unacknowledged;
        *since = since.or(Some(env.now)).filter(|_| !acknowledged);
        self.keep_inspecting(env, side);
    }

    fn passes(&self, env: &Env, side: usize, bytes: usize) -> bool {
        self.hops(side).all(|(from, to)| env.passes(from, to, Packet::Segment { bytes }))
    }

    fn loses(&self, env: &mut Env, side: usize) -> bool {
        self.hops(side).any(|(from, to)| env.loses(from, to))
    }

    fn hops(&self, side: usize) -> impl Iterator<Item = (HostId, HostId)> + use<F> {
        let (from, to) = (self.hosts[side], self.hosts[1 - side]);
        let second = self.relay.map(|relay| (relay, to));
        [(from, self.relay.unwrap_or(to))].into_iter().chain(second)
    }
}
