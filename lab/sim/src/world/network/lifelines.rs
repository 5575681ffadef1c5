//! The TCP connections of heartbeat threads: lifelines, and knocks.
//!
//! Each waits for the main loop that accepts it, and after that for none.

use std::collections::BTreeMap;

use driftline_mesh::{Carriage, Datagram, LIFELINE_IDLE};

use super::Step;
use super::links::RECHECK;
use super::wire::{PACKET_BYTES, RETRANSMIT};
use crate::time::Micros;
use crate::world::env::{Env, HostId, Packet};

const IDLE: Micros = LIFELINE_IDLE.as_micros() as Micros;

/// By the host that dialled, and the one that was dialled.
#[derive(Default)]
pub(crate) struct Lifelines {
    all: BTreeMap<(HostId, HostId), Lifeline>,
    /// When each connection that is kept for knocks last delivered one.
    kept: BTreeMap<(HostId, HostId), Micros>,
    pub refuses_knocks: bool,
}

struct Lifeline {
    is_accepted: bool,
    /// When a datagram last arrived, or else when it was dialled.
    used: Micros,
    /// When the latest datagram from the dialler is due, and the latest for it.
    due: [Micros; 2],
}

/// A datagram on its way by TCP.
pub(crate) struct Segment {
    pub from: HostId,
    pub to: HostId,
    pub carriage: Carriage,
    pub datagram: Datagram,
    /// It is a knock whose connection has been accepted before.
    is_open: bool,
    sent: Micros,
    /// How often it has been lost, and whether it is now in the other kernel.
    losses: u32,
    has_arrived: bool,
}

pub(super) fn send(
    env: &mut Env,
    from: HostId,
    to: HostId,
    carriage: Carriage,
    datagram: Datagram,
    may_dial: impl FnOnce() -> bool,
) {
    let is_kept =
        || env.lifelines.kept.get(&(from, to)).is_some_and(|&used| env.now <= used + IDLE);
    let is_open = matches!(carriage, Carriage::KnockBack { .. })
        || carriage == Carriage::Knock { is_kept: true } && is_kept();
    let due = match carriage {
        Carriage::Knock { .. } if env.lifelines.refuses_knocks => None,
        Carriage::Knock { .. } | Carriage::KnockBack { .. } if is_open => {
            Some(env.now + env.carry_segment(from, to))
        }
        Carriage::Knock { .. } => connect(env, from, to).map(|at| at + env.carry_segment(from, to)),
        _ => follow_lifeline(env, from, to, may_dial),
    };
    if let Some(due) = due {
        let segment = Segment {
            from,
            to,
            carriage,
            datagram,
            is_open,
            sent: env.now,
            losses: 0,
            has_arrived: false,
        };
        env.plan(due, Step::Segment(Box::new(segment)));
    }
}

impl Segment {
    /// Returns itself if it is now for the heartbeat thread. If not, plans what comes next.
    pub(super) fn advance(mut self: Box<Self>, env: &mut Env) -> Option<Self> {
        let (from, to) = (self.from, self.to);
        if env.now > self.sent + IDLE || !env.is_alive(to) {
            return None;
        }
        let is_knock = !matches!(self.carriage, Carriage::Lifeline { .. });
        let is_padded = self.datagram.is_padded();
        let packet = Packet::Segment { bytes: usize::from(is_padded) * PACKET_BYTES };
        self.has_arrived |= env.passes(from, to, packet) && !(is_knock && env.loses(from, to));
        if !self.has_arrived {
            let wait = (RETRANSMIT + 2 * env.latency_between(from, to)) << self.losses;
            self.losses += 1;
            env.plan(env.now + wait, Step::Segment(self));
            return None;
        }
        let pair = env.lifelines.between(from, to).filter(|_| !is_knock);
        let is_accepted = pair.is_some_and(|pair| env.lifelines.all[&pair].is_accepted);
        if !is_accepted && !self.is_open && env.stands_still(to) {
            env.plan(env.now + RECHECK, Step::Segment(self));
            return None;
        }
        if let Some(lifeline) = pair.and_then(|pair| env.lifelines.all.get_mut(&pair)) {
            (lifeline.is_accepted, lifeline.used) = (true, env.now);
        }
        if self.carriage == (Carriage::Knock { is_kept: true }) {
            env.lifelines.kept.insert((from, to), env.now);
        }
        Some(*self)
    }
}

impl Lifelines {
    /// The one that `from` would send by.
    fn between(&self, from: HostId, to: HostId) -> Option<(HostId, HostId)> {
        let accepted = |pair: &_| self.all.get(pair).is_some_and(|it| it.is_accepted);
        let own = Some((from, to)).filter(|pair| self.all.contains_key(pair));
        [(from, to), (to, from)].into_iter().find(accepted).or(own)
    }
}

/// When the datagram is due, behind all earlier ones and whatever losses hold those up.
fn follow_lifeline(
    env: &mut Env,
    from: HostId,
    to: HostId,
    may_dial: impl FnOnce() -> bool,
) -> Option<Micros> {
    let now = env.now;
    for pair in [(from, to), (to, from)] {
        env.lifelines.all.extract_if(pair..=pair, |_, it| now > it.used + IDLE).for_each(drop);
    }
    if env.lifelines.between(from, to).is_none() && may_dial() {
        let due = [connect(env, from, to)? + env.latency_between(from, to); 2];
        env.lifelines.all.insert((from, to), Lifeline { is_accepted: false, used: now, due });
    }
    let pair = env.lifelines.between(from, to)?;
    // Without acknowledgements the window soon closes.
    if !env.passes(to, from, Packet::Segment { bytes: 0 }) {
        return None;
    }
    let (latency, mut delay) = (env.carry_segment(from, to), 0);
    while delay < IDLE && env.loses(from, to) {
        delay = 2 * delay + RETRANSMIT + 2 * latency;
    }
    let lifeline = env.lifelines.all.get_mut(&pair)?;
    let due = &mut lifeline.due[usize::from(pair.0 != from)];
    *due = (*due).max(now + delay + latency);
    Some(*due)
}

/// When a connection that is begun now will have been made, unless it fails.
fn connect(env: &mut Env, from: HostId, to: HostId) -> Option<Micros> {
    let mut passes = |(a, b)| env.passes(a, b, Packet::Segment { bytes: 0 }) && !env.loses(a, b);
    let is_made = passes((from, to)) && passes((to, from)) && env.is_alive(to);
    is_made.then(|| env.now + env.carry_segment(from, to) + env.carry_segment(to, from))
}
