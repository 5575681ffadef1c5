//! One of a listener's matchmakers, where waiting connections are matched with idle sharers.
//!
//! It grants nothing: a wrong or missing match only costs time. An acceptor stays signed in until it
//! signs out or its node is lost, so a slow sharer is busy and never gone.

use crate::context::Context;
use crate::driver::{Effect, Placement, Role};
use crate::id::{ListenerId, NodeId};
use crate::time::Time;
use crate::timing::{CACHE_LIFE, LEAD_LIFE};
use crate::vec_map::VecMap;
use crate::wire::{Matching, Message, Report, Sharers, ToAcceptor, ToMatchmaker};

pub(super) struct Matchmaker {
    id: ListenerId,
    acceptors: VecMap<NodeId, SignIn>,
    /// Connectors for which no acceptor was idle.
    connectors: VecMap<NodeId, Seek>,
    wakes: u64,
    /// When the last acceptor signed out, and a serial number from then.
    emptied: Option<(Time, u64)>,
}

#[derive(Clone, Copy)]
struct Seek {
    waiting: u32,
    heard: Time,
}

struct SignIn {
    idle: bool,
    /// Acceptors are woken in turn, by this.
    last_wake: u64,
}

impl Matchmaker {
    pub fn new(id: ListenerId) -> Self {
        let (acceptors, connectors) = Default::default();
        Self { id, acceptors, connectors, wakes: 0, emptied: None }
    }

    pub fn is_empty(&self) -> bool {
        self.acceptors.is_empty()
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.acceptors.keys()
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, body: ToMatchmaker) {
        match body {
            ToMatchmaker::SignIn { idle } => {
                if self.is_empty() {
                    cx.effects.push(Effect::Placement(Placement::Took(Role::Matchmaker(self.id))));
                }
                let last_wake = self.acceptors.get(from).map_or(0, |known| known.last_wake);
                self.acceptors.insert(from, SignIn { idle, last_wake });
                self.send(cx, from, Matching::Acceptor(ToAcceptor::SignedIn));
                for connector in self.connectors.keys().into_iter().filter(|_| idle) {
                    if let Some(Seek { waiting, heard }) = self.connectors.remove(connector)
                        && cx.now.since(heard) < LEAD_LIFE
                    {
                        self.wake(cx, connector, waiting);
                    }
                }
            }
            ToMatchmaker::SignOut => self.sign_out(cx, from),
            ToMatchmaker::Seek { waiting, number } => {
                let woke = self.wake(cx, from, waiting);
                let report = Report { number, woke, sharers: self.sharers(cx) };
                self.send(cx, from, Matching::Report(report));
            }
            ToMatchmaker::Engaged { connector } => {
                if let Some(acceptor) = self.acceptors.get_mut(from) {
                    acceptor.idle = false;
                }
                if !self.wake(cx, connector, 1) && !self.is_empty() {
                    let report = Report { number: 0, woke: false, sharers: self.sharers(cx) };
                    self.send(cx, connector, Matching::Report(report));
                }
            }
        }
    }

    /// A sign-out may have been lost. If so, the acceptor answers this with another.
    pub fn on_reset(&self, cx: &mut Context, node: NodeId) {
        if self.acceptors.get(node).is_some() {
            self.send(cx, node, Matching::Acceptor(ToAcceptor::SignedIn));
        }
    }

    pub fn sign_out(&mut self, cx: &mut Context, node: NodeId) {
        if self.acceptors.remove(node).is_some() && self.is_empty() {
            self.emptied = Some((cx.now, cx.ids.serial()));
            cx.effects.push(Effect::Placement(Placement::Left(Role::Matchmaker(self.id))));
        }
    }

    /// Returns false once it is not needed.
    pub fn sweep(&mut self, now: Time) -> bool {
        self.connectors.retain(|seek| now.since(seek.heard) < LEAD_LIFE);
        !self.is_empty() || self.emptied.is_some_and(|(at, _)| now.since(at) < CACHE_LIFE)
    }

    fn sharers(&self, cx: &Context) -> Sharers {
        let nodes = self.acceptors.iter().map(|(node, _)| node);
        let likeliest = nodes.min_by_key(|&node| cx.suspects(node));
        likeliest.map_or(Sharers::Nobody(self.emptied.map_or(0, |(_, serial)| serial)), Sharers::On)
    }

    /// Returns whether any acceptor was idle.
    fn wake(&mut self, cx: &mut Context, connector: NodeId, waiting: u32) -> bool {
        let idle = self.acceptors.iter().filter(|&(node, it)| it.idle && !cx.suspects(node));
        let mut idle: Vec<_> = idle.map(|(node, acceptor)| (acceptor.last_wake, node)).collect();
        if idle.is_empty() {
            self.connectors.insert(connector, Seek { waiting, heard: cx.now });
            return false;
        }
        idle.sort_unstable();
        for (_, node) in idle.into_iter().take(waiting as usize) {
            self.wakes += 1;
            if let Some(acceptor) = self.acceptors.get_mut(node) {
                acceptor.last_wake = self.wakes;
            }
            self.send(cx, node, Matching::Acceptor(ToAcceptor::Wake { connector }));
        }
        true
    }

    fn send(&self, cx: &mut Context, to: NodeId, body: Matching) {
        cx.send(to, Message::Listener { id: self.id, body });
    }
}
