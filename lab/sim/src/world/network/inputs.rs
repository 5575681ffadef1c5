//! The frames that have reached one host, and that its core has yet to be given.

use std::collections::{BTreeMap, VecDeque};

use super::Step;
use super::links::RECHECK;
use crate::time::Micros;
use crate::world::env::{Env, HostId, Life};

pub(super) struct Inputs<F> {
    frames: VecDeque<Arrived<F>>,
    /// Those of each peer that wait by `Order::Hold`.
    held: BTreeMap<HostId, Vec<Arrived<F>>>,
    /// Until when the main loop is busy with the last frame.
    busy_until: Micros,
    /// `Step::Turn` is planned.
    has_turn: bool,
}

pub(super) struct Arrived<F> {
    pub at: Micros,
    pub peer: HostId,
    pub connection: usize,
    pub frame: F,
}

impl<F> Default for Inputs<F> {
    fn default() -> Self {
        Self { frames: VecDeque::new(), held: BTreeMap::new(), busy_until: 0, has_turn: false }
    }
}

impl<F> Inputs<F> {
    pub fn push(&mut self, arrived: Arrived<F>) {
        self.frames.push_back(arrived);
    }

    pub fn hold(&mut self, peer: HostId) {
        self.held.insert(peer, Vec::new());
    }

    pub fn admit(&mut self, peer: HostId) {
        let held = self.held.remove(&peer).unwrap_or_default();
        held.into_iter().rev().for_each(|frame| self.frames.push_front(frame));
    }

    pub fn forget(&mut self, peer: HostId) {
        self.held.remove(&peer);
    }

    /// The next frame, if the main loop has time for it.
    pub fn take(&mut self, env: &mut Env, host: HostId) -> Option<Arrived<F>> {
        while let Some(next) = self.frames.pop_front_if(|_| self.busy_until <= env.now) {
            let Some(held) = self.held.get_mut(&next.peer) else {
                self.busy_until = env.now + env.conditions.frame_cost;
                return Some(next);
            };
            held.push(next);
        }
        env.hosts[host].unread_since = self.frames.front().map(|it| it.at);
        if !self.frames.is_empty() {
            self.plan_turn(env, host);
        }
        None
    }

    pub fn plan_turn(&mut self, env: &mut Env, host: HostId) {
        if !std::mem::replace(&mut self.has_turn, true) {
            let is_busy = self.busy_until > env.now;
            let at = if is_busy { self.busy_until } else { env.now + env.conditions.frame_cost };
            env.plan(at, Step::Turn(host));
        }
    }

    /// Returns the host, if it can take its turn.
    pub fn on_turn(&mut self, env: &mut Env, host: HostId) -> Option<HostId> {
        self.has_turn = env.stands_still(host);
        if self.has_turn {
            env.plan(env.now + RECHECK, Step::Turn(host));
        }
        (env.hosts[host].life == Life::Up).then_some(host)
    }
}
