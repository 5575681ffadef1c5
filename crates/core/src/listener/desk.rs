//! One of a listener's desks, where waiting connections are matched with idle sharers.
//!
//! It is soft state and grants nothing: a wrong or missing match only costs time.

use std::time::Duration;

use super::SIGN_IN_PERIOD;
use crate::context::Context;
use crate::driver::{Effect, Placement, Role};
use crate::id::{ListenerId, NodeId};
use crate::limits::ms;
use crate::time::Time;
use crate::vec_map::VecMap;
use crate::wire::{Lead, Matching, Message, Report, ToDesk, ToStation};

/// Outlasts a short pause, so that a paused sharer is busy and not gone.
const SIGN_IN_LIFE: Duration = ms(3_500);
/// A connector that still waits says so well within this.
const SEEK_LIFE: Duration = ms(600);

#[derive(Default)]
pub(super) struct Desk {
    stations: VecMap<NodeId, SignIn>,
    /// Connectors for which no station was idle, with how many connections wait on each.
    connectors: VecMap<NodeId, Seek>,
    wakes: u64,
    /// The history has been told that this node is a matchmaker.
    recorded: bool,
}

#[derive(Clone, Copy)]
struct Seek {
    lead: Lead,
    waiting: u32,
    heard: Time,
}

struct SignIn {
    idle: bool,
    as_of: Time,
    /// Stations are woken in turn, by this.
    last_wake: u64,
}

impl Desk {
    pub fn is_empty(&self) -> bool {
        self.stations.is_empty()
    }

    pub fn on_message(&mut self, cx: &mut Context, id: ListenerId, from: NodeId, body: ToDesk) {
        match body {
            ToDesk::SignIn { idle, as_of } => {
                let last_wake = self.stations.get(from).map_or(0, |known| known.last_wake);
                self.stations
                    .insert(from, SignIn { idle, as_of: cx.local(from, as_of), last_wake });
                cx.send(
                    from,
                    Message::Listener { id, body: Matching::Station(ToStation::SignedIn) },
                );
                for connector in self.connectors.keys().into_iter().filter(|_| idle) {
                    if let Some(Seek { lead, waiting, heard }) = self.connectors.remove(connector)
                        && cx.now.since(heard) < SEEK_LIFE
                    {
                        self.wake(cx, id, lead.older(cx.now.since(heard)), waiting);
                    }
                }
            }
            ToDesk::SignOut => drop(self.stations.remove(from)),
            ToDesk::Seek { waiting, stamp } => {
                let report = self.wake(cx, id, Lead::new(from, stamp), waiting);
                cx.send(from, Message::Listener { id, body: Matching::Report(report) });
            }
            ToDesk::Engaged(lead) => {
                if let Some(station) = self.stations.get_mut(from) {
                    station.idle = false;
                }
                if let report @ Report::Busy { .. } = self.wake(cx, id, lead, 1) {
                    cx.send(
                        lead.connector,
                        Message::Listener { id, body: Matching::Report(report) },
                    );
                }
            }
        }
    }

    /// Tells the history when the first station has signed in, and when the last has gone.
    pub fn record(&mut self, cx: &mut Context, id: ListenerId) {
        if self.recorded == self.is_empty() {
            self.recorded = !self.recorded;
            let change = if self.recorded { Placement::Took } else { Placement::Left };
            cx.effects.push(Effect::Placement(change(Role::Matchmaker(id))));
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.stations.retain(|station| now.since(station.as_of) < SIGN_IN_LIFE);
        self.connectors.retain(|seek| now.since(seek.heard) < SEEK_LIFE);
    }

    fn wake(&mut self, cx: &mut Context, id: ListenerId, lead: Lead, waiting: u32) -> Report {
        let Some(as_of) = self.stations.values().map(|station| station.as_of).max() else {
            return Report::Nobody;
        };
        let prompt = |station: &SignIn| cx.now.since(station.as_of) < SIGN_IN_PERIOD * 3 / 2;
        let idle = self.stations.iter().filter(|(_, station)| station.idle && prompt(station));
        let mut idle: Vec<_> = idle.map(|(node, station)| (station.last_wake, node)).collect();
        if idle.is_empty() {
            self.connectors.insert(lead.connector, Seek { lead, waiting, heard: cx.now });
            return Report::Busy { as_of };
        }
        idle.sort_unstable();
        for (_, node) in idle.into_iter().take(waiting as usize) {
            self.wakes += 1;
            if let Some(station) = self.stations.get_mut(node) {
                station.last_wake = self.wakes;
            }
            cx.send(node, Message::Listener { id, body: Matching::Station(ToStation::Wake(lead)) });
        }
        Report::Woke
    }
}
