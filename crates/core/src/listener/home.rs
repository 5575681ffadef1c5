//! A listener's home: the one node that knows every idle accept and every waiting connection, and
//! pairs them in the order in which they came.
//!
//! An accept's claim is parked here, so a connection takes two hops to be granted. The state is soft:
//! when the roster gives the listener another home, stations and backlogs fill that one anew.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::SIGN_IN_PERIOD;
use crate::context::Context;
use crate::id::{InboxId, ListenerId, NodeId};
use crate::limits::ms;
use crate::time::Time;
use crate::wire::{Lead, Matching, Message, Report, ToHome, ToStation};

/// Outlasts a short pause, so that a paused sharer is busy and not gone.
const SIGN_IN_LIFE: Duration = ms(3_500);
/// A connector that still waits says so well within this.
const SEEK_LIFE: Duration = ms(600);
const SEEKS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Home {
    /// When each last had a sharer.
    stations: BTreeMap<NodeId, Time>,
    watchers: BTreeSet<NodeId>,
    claims: VecDeque<(NodeId, InboxId)>,
    /// One for each waiting connection, with when it was last heard of.
    seeks: VecDeque<(Lead, Time)>,
}

impl Home {
    pub fn is_empty(&self) -> bool {
        self.stations.is_empty() && self.claims.is_empty()
    }

    pub fn on_message(&mut self, cx: &mut Context, id: ListenerId, from: NodeId, body: ToHome) {
        match body {
            ToHome::SignIn { watching, as_of } => {
                self.stations.insert(from, cx.local(from, as_of));
                self.watchers.extend(watching.then_some(from));
                tell(cx, id, from, ToStation::SignedIn);
            }
            ToHome::SignOut => drop(self.stations.remove(&from)),
            ToHome::Claim(inbox) => self.claims.push_back((from, inbox)),
            ToHome::Recall(claim) => {
                if let Some(at) = self.claims.iter().position(|&it| it == (from, claim)) {
                    self.claims.remove(at);
                    tell(cx, id, from, ToStation::Answer { claim, granted: None });
                }
            }
            ToHome::Seek { waiting, stamp } => {
                self.seek(cx.now, Lead { connector: from, stamp }, waiting)
            }
        }
        self.pair(cx, id);
        if let ToHome::Seek { .. } = body
            && !self.seeks.is_empty()
        {
            let latest = self.stations.values().max();
            let report = latest.map_or(Report::Nobody, |&as_of| Report::Busy { as_of });
            cx.send(from, Message::Listener { id, body: Matching::Report(report) });
        }
    }

    pub fn expire(&mut self, cx: &mut Context, id: ListenerId) {
        self.stations.retain(|_, as_of| cx.now.since(*as_of) < SIGN_IN_LIFE);
        self.watchers.retain(|node| self.stations.contains_key(node));
        self.seeks.retain(|&(_, heard)| cx.now.since(heard) < SEEK_LIFE);
        self.claims.retain(|&(node, claim)| {
            let known = self.stations.contains_key(&node);
            if !known {
                tell(cx, id, node, ToStation::Answer { claim, granted: None });
            }
            known
        });
    }

    /// A station that has died must be given no connection.
    pub fn on_reset(&mut self, node: NodeId) {
        self.stations.entry(node).and_modify(|as_of| *as_of = *as_of - SIGN_IN_PERIOD * 3 / 2);
    }

    fn seek(&mut self, now: Time, lead: Lead, waiting: Option<u32>) {
        let mut missing = waiting.unwrap_or(1) as usize;
        if waiting.is_some() {
            self.seeks.retain_mut(|seek| {
                if seek.0.connector != lead.connector {
                    return true;
                }
                *seek = (lead, now);
                missing.checked_sub(1).inspect(|&left| missing = left).is_some()
            });
        }
        let missing = missing.min(SEEKS_MAX - self.seeks.len());
        self.seeks.extend(std::iter::repeat_n((lead, now), missing));
    }

    fn pair(&mut self, cx: &mut Context, id: ListenerId) {
        let now = cx.now;
        let prompt = |(node, _): &(NodeId, InboxId)| {
            self.stations.get(node).is_some_and(|&as_of| now.since(as_of) < SIGN_IN_PERIOD * 3 / 2)
        };
        while let Some(&(lead, _)) = self.seeks.front()
            && let Some(at) = self.claims.iter().position(prompt)
            && let Some((station, inbox)) = self.claims.remove(at)
        {
            self.seeks.pop_front();
            let body = Matching::Claim { station, inbox, stamp: lead.stamp };
            cx.send(lead.connector, Message::Listener { id, body });
            tell(cx, id, station, ToStation::Passed { claim: inbox, lead });
        }
        while !self.seeks.is_empty()
            && let Some(watcher) = self.watchers.pop_first()
        {
            tell(cx, id, watcher, ToStation::Pending);
        }
    }
}

fn tell(cx: &mut Context, id: ListenerId, station: NodeId, body: ToStation) {
    cx.send(station, Message::Listener { id, body: Matching::Station(body) });
}
