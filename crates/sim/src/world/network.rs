//! Links, as the core's driver contract describes them and as TCP really behaves.
//!
//! Each side of a connection has its own idea of whether it is open. A side that has left answers
//! with a reset, a cut holds frames until a retransmission after the healing, and a break loses
//! whatever had not arrived.

use std::collections::BTreeMap;

use driftline_core::{Frame, Input};

use super::env::{Env, Event, HostId, Life, Machine};
use super::wire::{Item, Wire};
use crate::time::{MS, Micros, spread};

const REDIAL: std::ops::RangeInclusive<Micros> = 50 * MS..=400 * MS;

/// Picks out frames on their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frames {
    /// As `Frame::kind` gives it.
    pub kind: &'static str,
    pub from: Option<Machine>,
    pub to: Option<Machine>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Treatment {
    /// The frame waits, and so does all that is behind it on its link.
    Hold,
    /// The frame vanishes from a link that stays open, which no real link does.
    Drop,
}

#[derive(Default)]
pub(super) struct Network {
    /// What each host's driver thinks of its link to each other host. Absent means none.
    ends: BTreeMap<(HostId, HostId), End>,
    connections: Vec<Connection>,
    filters: Vec<(Frames, Treatment)>,
}

enum End {
    /// With the frames that wait for it, and the time of the next attempt.
    Dialling(Vec<Frame>, Micros),
    Open(usize),
}

/// Side 0 dialled. `wires[side]` carries what `hosts[side]` sends.
struct Connection {
    hosts: [HostId; 2],
    wires: [Wire; 2],
    /// Something between the two has forgotten the connection, and answers both with resets.
    severed: bool,
    /// How many more packets a side may send without hearing from the other.
    window: u32,
}

impl Frames {
    pub fn from(self, machine: Machine) -> Self {
        Self { from: Some(machine), ..self }
    }

    pub fn to(self, machine: Machine) -> Self {
        Self { to: Some(machine), ..self }
    }

    pub(crate) fn matches(&self, kind: &str, from: Machine, to: Machine) -> bool {
        self.kind == kind && self.from.is_none_or(|m| m == from) && self.to.is_none_or(|m| m == to)
    }
}

impl Network {
    pub fn send(&mut self, env: &mut Env, from: HostId, to: HostId, frame: Frame) {
        match self.ends.get_mut(&(from, to)) {
            Some(End::Open(connection)) => {
                let connection = *connection;
                self.push(env, connection, from, Item::Frame(frame));
            }
            Some(End::Dialling(waiting, _)) => waiting.push(frame),
            None => {
                let handshake = env.latency() + env.latency();
                self.ends.insert((from, to), End::Dialling(vec![frame], env.now + handshake));
                env.after(handshake, Event::Dial { from, to });
            }
        }
    }

    pub fn dial(&mut self, env: &mut Env, from: HostId, to: HostId) {
        let Some(End::Dialling(waiting, attempt)) = self.ends.get_mut(&(from, to)) else { return };
        if *attempt != env.now {
            return;
        }
        let awake = [from, to].iter().all(|&host| env.hosts[host].life == Life::Up);
        if !(awake && env.links_pass(from, to) && env.links_pass(to, from)) {
            *attempt += env.rng.u64(REDIAL);
            return env.agenda.plan(*attempt, Event::Dial { from, to });
        }
        let waiting = std::mem::take(waiting);
        let connection = self.connections.len();
        let (hosts, window) = ([from, to], env.rng.u32(0..10));
        self.connections.push(Connection {
            hosts,
            wires: Default::default(),
            severed: false,
            window,
        });
        self.ends.insert((from, to), End::Open(connection));
        self.push(env, connection, from, Item::Hello);
        waiting.into_iter().for_each(|frame| self.push(env, connection, from, Item::Frame(frame)));
    }

    /// Lets the next item on a wire arrive, if it can. Returns what a core is to be told.
    pub fn carry(&mut self, env: &mut Env, id: usize, side: usize) -> Option<(HostId, Input)> {
        let connection = &mut self.connections[id];
        let (from, to) = (connection.hosts[side], connection.hosts[1 - side]);
        let item = connection.wires[side].arriving(env.now)?;
        let treatment = treatment(&self.filters, env, item, from, to);
        if treatment == Some(Treatment::Hold) || !connection.passes(env, id, side) {
            return None;
        }
        let item = connection.wires[side].pop()?;
        if connection.wires[side].arriving(env.now).is_some() {
            env.after(0, Event::Wire { connection: id, side });
        }
        let reachable = !connection.severed && env.is_alive(to);
        match item {
            Item::Hello if reachable => self.accept(env, id),
            Item::Close => self.reset(env, id, 1 - side),
            Item::Frame(frame) if reachable && self.is_open(id, 1 - side) => {
                let input = Input::Frame { from: env.hosts[from].id, frame };
                treatment.is_none().then_some((to, input))
            }
            Item::Hello | Item::Frame(_) => {
                let delay = env.latency();
                env.after(delay, Event::Reset { connection: id, side });
                None
            }
        }
    }

    /// One side finds its connection dead.
    pub fn reset(&mut self, env: &mut Env, id: usize, side: usize) -> Option<(HostId, Input)> {
        let hosts = self.connections[id].hosts;
        let (host, peer) = (hosts[side], hosts[1 - side]);
        if !self.is_open(id, side) {
            return None;
        }
        if env.hosts[host].life == Life::Paused {
            env.after(20 * MS, Event::Reset { connection: id, side });
            return None;
        }
        self.disconnect(env, host, peer);
        Some((host, Input::LinkReset(env.hosts[peer].id)))
    }

    /// What the kernel had taken may still arrive, and then the news of the closing.
    pub fn disconnect(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        if let Some(End::Open(id)) = self.ends.remove(&(host, peer)) {
            self.connections[id].lose_some(env, host);
            if env.hosts[host].life != Life::Dark && !self.connections[id].severed {
                self.push(env, id, host, Item::Close);
            }
        }
    }

    /// Cuts short a wait for a retransmission or for the next attempt to dial.
    pub fn revive(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        match self.ends.get_mut(&(host, peer)) {
            Some(End::Open(id)) => {
                let side = self.connections[*id].side_of(host);
                if self.connections[*id].wires[side].is_stalled() {
                    env.after(0, Event::Reset { connection: *id, side });
                }
            }
            Some(End::Dialling(_, attempt)) => {
                *attempt = (*attempt).min(env.now + env.latency() + env.latency());
                env.agenda.plan(*attempt, Event::Dial { from: host, to: peer });
            }
            None => {}
        }
    }

    /// Breaks a link. Each side notices in its own time, or only when it next sends.
    pub fn sever(&mut self, env: &mut Env, host: HostId, peer: HostId) {
        let Some(&End::Open(id)) = self.ends.get(&(host, peer)) else { return };
        self.connections[id].severed = true;
        for side in 0..2 {
            if env.rng.u8(..4) > 0 {
                let delay = spread(&mut env.rng, 10..=300 * MS);
                env.after(delay, Event::Reset { connection: id, side });
            }
        }
    }

    pub fn bury(&mut self, env: &mut Env, host: HostId) {
        (0..env.hosts.len()).for_each(|peer| self.disconnect(env, host, peer));
    }

    pub fn filter(&mut self, frames: Frames, treatment: Treatment) {
        self.filters.push((frames, treatment));
    }

    pub fn unfilter(&mut self, env: &mut Env, gone: impl Fn(&Frames) -> bool) {
        self.filters.retain(|(frames, _)| !gone(frames));
        self.stir(env);
    }

    /// Whether a filter is holding up one of these frames now.
    pub fn holds(&self, env: &Env, frames: Frames) -> bool {
        self.connections.iter().any(|Connection { hosts, wires, .. }| {
            (0..2).any(|side| {
                let item = wires[side].arriving(env.now);
                let only = [(frames, Treatment::Hold)];
                item.and_then(|item| treatment(&only, env, item, hosts[side], hosts[1 - side]))
                    .is_some()
            })
        })
    }

    /// Looks again at everything that was waiting for a paused node or a filter.
    pub fn stir(&mut self, env: &mut Env) {
        let now = env.now;
        for (id, connection) in self.connections.iter().enumerate() {
            for side in (0..2).filter(|&side| connection.wires[side].arriving(now).is_some()) {
                let delay = env.rng.u64(..MS);
                env.after(delay, Event::Wire { connection: id, side });
            }
        }
    }

    /// The side that was dialled takes the connection, in place of any older one.
    fn accept(&mut self, env: &mut Env, id: usize) -> Option<(HostId, Input)> {
        let [from, to] = self.connections[id].hosts;
        let replaced = match self.ends.get(&(to, from)) {
            Some(&End::Open(newer)) if newer > id => {
                self.push(env, id, to, Item::Close);
                return None;
            }
            Some(&End::Open(older)) => self.reset(env, older, self.connections[older].side_of(to)),
            Some(End::Dialling(..)) | None => None,
        };
        if let Some(End::Dialling(waiting, _)) = self.ends.insert((to, from), End::Open(id)) {
            waiting.into_iter().for_each(|frame| self.push(env, id, to, Item::Frame(frame)));
        }
        replaced
    }

    fn is_open(&self, id: usize, side: usize) -> bool {
        let hosts = self.connections[id].hosts;
        matches!(self.ends.get(&(hosts[side], hosts[1 - side])), Some(&End::Open(open)) if open == id)
    }

    fn push(&mut self, env: &mut Env, id: usize, from: HostId, item: Item) {
        let bytes = if let Item::Frame(frame) = &item { frame.payload_bytes() } else { 0 };
        let large = bytes > env.conditions.large_bytes;
        let extra =
            if large { spread(&mut env.rng, env.conditions.large_delay.clone()) } else { 0 };
        let side = self.connections[id].side_of(from);
        let due =
            self.connections[id].wires[side].push(item, env.now + env.latency() + extra, large);
        env.agenda.plan(due, Event::Wire { connection: id, side });
    }
}

impl Connection {
    fn side_of(&self, host: HostId) -> usize {
        usize::from(self.hosts[1] == host)
    }

    fn lose_some(&mut self, env: &mut Env, sender: HostId) {
        let wire = &mut self.wires[self.side_of(sender)];
        let sent = if wire.is_stalled() { 0 } else { env.rng.usize(..=wire.len()) };
        wire.truncate(sent);
    }

    /// Whether the item that is arriving gets through now. If not, plans what comes next.
    fn passes(&mut self, env: &mut Env, id: usize, side: usize) -> bool {
        let (from, to) = (self.hosts[side], self.hosts[1 - side]);
        // What a machine sent before it lost power arrives now or never.
        let dark = env.hosts[from].life == Life::Dark;
        let acknowledged = dark || env.links_pass(to, from);
        let wire = &mut self.wires[side];
        let passable = env.links_pass(from, to) && (acknowledged || self.window > 0);
        if wire.is_given_up() || dark && !passable {
            wire.truncate(0);
            env.after(0, Event::Reset { connection: id, side });
        } else if passable {
            self.window -= u32::from(!acknowledged);
            return env.hosts[to].life != Life::Paused;
        } else {
            let retry = wire.back_off(env.now, &mut env.rng);
            env.agenda.plan(retry, Event::Wire { connection: id, side });
        }
        false
    }
}

fn treatment(
    filters: &[(Frames, Treatment)],
    env: &Env,
    item: &Item,
    from: HostId,
    to: HostId,
) -> Option<Treatment> {
    let Item::Frame(frame) = item else { return None };
    let (from, to) = (env.hosts[from].machine, env.hosts[to].machine);
    filters.iter().find(|(frames, _)| frames.matches(frame.kind(), from, to)).map(|filter| filter.1)
}
