//! What every part of the world shares: the time, the dice, who is up and who can reach whom.

use driftline_core::{Input, NodeId, Query, QueryId, Sign};
use fastrand::Rng;

use super::setup::Conditions;
use crate::time::{Agenda, Micros, spread};

/// A place for a node. It keeps its zone and its cuts when its node is restarted.
pub type Machine = usize;

/// One run of one daemon, numbered in order of starting.
pub(crate) type HostId = usize;

/// What a cut stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    All,
    Links,
    Signs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Life {
    Up,
    Paused,
    /// The daemon is dead, and its machine answers packets with resets.
    Killed,
    /// The machine has no power, and answers nothing.
    Dark,
}

pub(crate) struct Presence {
    pub id: NodeId,
    pub machine: Machine,
    pub life: Life,
}

pub(crate) enum Event {
    Tick(HostId),
    /// Something for a core that does not come over a link.
    Input(HostId, Box<Input>),
    Sign {
        from: HostId,
        to: HostId,
        sign: Sign,
    },
    Dial {
        from: HostId,
        to: HostId,
    },
    /// The next thing on one side's wire may have arrived.
    Wire {
        connection: usize,
        side: usize,
    },
    /// One side learns that its connection is dead.
    Reset {
        connection: usize,
        side: usize,
    },
    /// A query reaches the arbiter. Without an `id`, its asker has stopped waiting.
    Query {
        from: HostId,
        id: Option<QueryId>,
        query: Box<Query>,
    },
    ArbiterRound,
    /// The process that was told to freeze has been saved.
    Saved(HostId, driftline_core::MoveId),
    Boot(Machine),
}

pub(crate) struct Env {
    pub now: Micros,
    pub rng: Rng,
    pub conditions: Conditions,
    pub agenda: Agenda<Event>,
    pub hosts: Vec<Presence>,
    machines: usize,
    /// For each ordered pair of machines, how many cuts stop its links and its signs.
    cuts: Vec<[i32; 2]>,
}

impl Env {
    pub fn new(rng: Rng, conditions: Conditions, machines: usize) -> Self {
        let cuts = vec![[0; 2]; machines * machines];
        Self { now: 0, rng, conditions, agenda: Agenda::new(), hosts: Vec::new(), machines, cuts }
    }

    pub fn after(&mut self, delay: Micros, event: Event) {
        self.agenda.plan(self.now + delay, event);
    }

    /// How long one packet takes.
    pub fn latency(&mut self) -> Micros {
        if self.rng.f32() < self.conditions.hiccups {
            return spread(&mut self.rng, self.conditions.hiccup.clone());
        }
        self.rng.u64(self.conditions.latency.clone())
    }

    /// The host that a node's id names, if there ever was one.
    pub fn host_of(&self, node: NodeId) -> Option<HostId> {
        let [low, _salt, high, ..] = node.0.to_le_bytes();
        let host = usize::from(u16::from_le_bytes([low, high]));
        self.hosts.get(host).is_some_and(|presence| presence.id == node).then_some(host)
    }

    pub fn is_alive(&self, host: HostId) -> bool {
        matches!(self.hosts[host].life, Life::Up | Life::Paused)
    }

    /// Adds a cut, or with a `change` of -1 takes one away.
    pub fn cut(&mut self, from: Machine, to: Machine, traffic: Traffic, change: i32) {
        let [links, signs] = &mut self.cuts[from * self.machines + to];
        *links += if traffic == Traffic::Signs { 0 } else { change };
        *signs += if traffic == Traffic::Links { 0 } else { change };
    }

    pub fn links_pass(&self, from: HostId, to: HostId) -> bool {
        self.cuts_between(from, to)[0] == 0 && self.hosts[to].life != Life::Dark
    }

    pub fn signs_pass(&self, from: HostId, to: HostId) -> bool {
        self.cuts_between(from, to)[1] == 0
    }

    fn cuts_between(&self, from: HostId, to: HostId) -> [i32; 2] {
        self.cuts[self.hosts[from].machine * self.machines + self.hosts[to].machine]
    }
}
