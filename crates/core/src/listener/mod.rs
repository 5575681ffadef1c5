//! Listeners, which need no order and so have no home.
//!
//! A connection waits in a *backlog* on the node that made it. Sharers are represented by a *station*
//! on each of their nodes. *Desks* tell idle stations where to claim.

mod backlog;
mod desk;
mod station;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::backlog::Backlog;
pub(crate) use self::backlog::{REMEMBERED_PATIENCE, Waiting};
use self::desk::Desk;
use self::station::Station;
use crate::arbiter::{Binding, Name};
use crate::call::{CallError, Framing};
use crate::context::{Caller, Context, Event, Parting};
use crate::id::{InboxId, ListenerId, NodeId, ProcessId};
use crate::limits::{DEADLINE, ms};
use crate::marks::Mark;
use crate::time::Time;
use crate::wire::{Matching, Message, ToDesk, ToStation};

const SIGN_IN_PERIOD: Duration = ms(1_000);
/// A station gives a claim up at the deadline. One that was held up for longer than this is turned
/// down, since a grant might not be back in time, were it to meet a brief fault. So is a repeat
/// whose first answer has been forgotten.
const CLAIM_AGE_MAX: Duration = DEADLINE.saturating_sub(ms(2_000));

/// All there is to a reference to a listener.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listener {
    pub id: ListenerId,
    name: String,
    framing: Framing,
    backlog: u32,
}

impl Listener {
    pub fn named(name: &Name) -> Option<Self> {
        let Binding::Listener { id, framing, backlog } = name.binding else { return None };
        Some(Self { id, name: name.text.clone(), framing, backlog })
    }

    pub fn name(&self) -> Name {
        let Self { id, framing, backlog, .. } = *self;
        Name { text: self.name.clone(), binding: Binding::Listener { id, framing, backlog } }
    }
}

#[derive(Default)]
pub(crate) struct Listeners {
    stations: BTreeMap<ListenerId, Station>,
    backlogs: BTreeMap<ListenerId, Backlog>,
    desks: BTreeMap<ListenerId, Desk>,
    /// A claim that is repeated after a reset gets the same answer, be it a grant or not.
    answered: BTreeMap<InboxId, (Option<InboxId>, Time)>,
    changed: BTreeSet<ListenerId>,
}

impl Listeners {
    pub fn len(&self) -> usize {
        self.stations.len() + self.backlogs.len() + self.desks.len() + self.answered.len()
    }

    pub fn stations_and_desks(&self) -> usize {
        self.stations.len() + self.desks.values().filter(|desk| !desk.is_empty()).count()
    }

    pub fn share(&mut self, cx: &mut Context, listener: Listener) {
        cx.raise(Event::KeepName(listener.name()));
        self.changed.insert(listener.id);
        self.stations.entry(listener.id).or_insert_with(|| Station::new(cx, listener)).share();
    }

    pub fn unshare(&mut self, cx: &mut Context, listener: &Listener, parting: Parting) {
        cx.raise(Event::ReleaseName(listener.name(), parting));
        self.station(listener.id).into_iter().for_each(|station| station.unshare(cx.now, parting));
    }

    pub fn on_kept_elsewhere(&mut self, name: &Name) {
        if let Some(station) = Listener::named(name).and_then(|listener| self.station(listener.id))
        {
            station.stop_lingering();
        }
    }

    pub fn accept(&mut self, cx: &mut Context, id: ListenerId, caller: Caller) {
        if let Some(station) = self.stations.get_mut(&id) {
            station.accept(caller);
            station.pump(cx); // Now, so that a non-blocking accept has its claim before it expires.
        }
    }

    /// Returns false if a claim is open for it. `Event::Connected` or `Event::Unclaimed` follows.
    pub fn withdraw_accept(&mut self, id: ListenerId, caller: Caller) -> bool {
        self.station(id).is_none_or(|station| station.withdraw(caller))
    }

    pub fn has_claim_for(&self, process: ProcessId) -> bool {
        self.stations.values().any(|station| station.has_claim_for(process))
    }

    pub fn poll(&mut self, id: ListenerId, process: ProcessId) -> bool {
        self.station(id).is_some_and(|station| station.poll(process))
    }

    pub fn connect(
        &mut self,
        cx: &mut Context,
        listener: Listener,
        waiting: Waiting,
    ) -> Result<(), CallError> {
        self.backlogs
            .entry(listener.id)
            .or_insert_with(|| Backlog::new(cx, listener))
            .connect(cx, waiting)
    }

    /// Returns the start of its countdown.
    pub fn withdraw_connect(&mut self, id: ListenerId, caller: Caller) -> Option<Time> {
        self.backlogs.get_mut(&id)?.withdraw(caller)
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, id: ListenerId, body: Matching) {
        match body {
            Matching::Desk(body) => {
                cx.mark(Mark::DeskMessage);
                let desk = self.desks.entry(id).or_default();
                desk.on_message(cx, id, from, body);
                desk.record(cx, id);
            }
            Matching::Station(body) => match (self.station(id), body) {
                (Some(station), _) => station.on_message(cx, from, body),
                (None, ToStation::Wake(lead)) => {
                    for body in [ToDesk::SignOut, ToDesk::Engaged(lead)] {
                        cx.send(from, Message::Listener { id, body: Matching::Desk(body) });
                    }
                }
                (None, _) => {}
            },
            Matching::Claim { inbox, stamp } => self.on_claim(cx, from, id, inbox, stamp),
            Matching::Report(report) => {
                self.backlogs
                    .get_mut(&id)
                    .into_iter()
                    .for_each(|backlog| backlog.on_report(cx, from, report));
            }
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        self.stations.values_mut().for_each(|station| station.on_reset(cx, node));
    }

    pub fn on_roster(&mut self, cx: &Context) {
        self.stations.values_mut().for_each(|station| station.choose_desks(cx));
        self.backlogs.values_mut().for_each(|backlog| backlog.choose_desks(cx));
        self.changed.extend(self.stations.keys());
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn flush(&mut self, cx: &mut Context) {
        for id in take(&mut self.changed) {
            if self.stations.get_mut(&id).is_some_and(|station| !station.pump(cx)) {
                self.stations.remove(&id);
            }
        }
    }

    pub fn census(&mut self, now: Time) {
        self.answered.retain(|_, (_, answered)| now.since(*answered) < 2 * DEADLINE);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.stations.values_mut().for_each(|station| station.tick(cx));
        self.changed.extend(self.stations.keys());
        self.backlogs.retain(|_, backlog| backlog.tick(cx));
        self.desks.retain(|&id, desk| {
            desk.expire(cx.now);
            desk.record(cx, id);
            !desk.is_empty()
        });
    }

    fn on_claim(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        id: ListenerId,
        claim: InboxId,
        stamp: Time,
    ) {
        let mut backlog = self.backlogs.get_mut(&id);
        let (granted, connected) = match self.answered.entry(claim) {
            Entry::Occupied(answered) => (answered.get().0, None),
            Entry::Vacant(entry) => {
                let timely = cx.now.since(cx.waiting_since(from, stamp)) < CLAIM_AGE_MAX;
                let (granted, connected) = backlog
                    .as_mut()
                    .filter(|_| timely)
                    .and_then(|backlog| backlog.grant(cx, claim))
                    .unzip();
                cx.mark(
                    granted.map_or(Mark::ConnectionClaimTurnedDown, |_| Mark::ConnectionGranted),
                );
                (entry.insert((granted, cx.now)).0, connected)
            }
        };
        let more = backlog.is_some_and(|backlog| backlog.has_waiting()).then_some(cx.now);
        cx.send(
            from,
            Message::Listener {
                id,
                body: Matching::Station(ToStation::Answer { claim, granted, more }),
            },
        );
        // After the answer: a claimant on this node must make its inbox before this end attaches.
        cx.events.extend(connected);
    }

    fn station(&mut self, id: ListenerId) -> Option<&mut Station> {
        self.changed.insert(id);
        self.stations.get_mut(&id)
    }
}
