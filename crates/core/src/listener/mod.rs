//! Listeners, which need no order and so have no home.
//!
//! A connection waits in a *backlog* on the node that made it. Sharers are represented by a *station*
//! on each of their nodes. *Desks* tell idle stations where to claim.

mod backlog;
mod desk;
mod sign_ins;
mod station;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use self::backlog::Backlog;
use self::desk::Desk;
use self::station::Station;
use crate::budget::Account;
use crate::context::{Caller, Context, Event, Parting};
use crate::id::{InboxId, ListenerId, NodeId, ProcessId, ReferenceId};
use crate::marks::Mark;
use crate::stream::Listener;
use crate::time::Time;
use crate::wire::{Matching, Message, ToDesk, ToStation};

#[derive(Default)]
pub(crate) struct Listeners {
    stations: BTreeMap<ListenerId, Station>,
    backlogs: BTreeMap<ListenerId, Backlog>,
    desks: BTreeMap<ListenerId, Desk>,
    /// By claim, until the claimant is known to have the answer. One that is repeated after a reset
    /// gets the same, be it a grant or not.
    answered: BTreeMap<InboxId, Answered>,
    changed: BTreeSet<ListenerId>,
}

#[derive(Clone, Copy)]
struct Answered {
    listener: ListenerId,
    claimant: NodeId,
    granted: Option<(InboxId, Account)>,
    /// A serial number from when it was last sent.
    sent: u64,
}

impl Listeners {
    pub fn len(&self) -> usize {
        self.stations.len() + self.backlogs.len() + self.desks.len() + self.answered.len()
    }

    pub fn stations_and_desks(&self) -> usize {
        self.stations.len() + self.desks.values().filter(|desk| !desk.is_empty()).count()
    }

    pub fn share(&mut self, cx: &mut Context, listener: Listener) {
        if listener.displaced {
            return;
        }
        cx.raise(Event::KeepName(listener.name()));
        self.changed.insert(listener.id);
        self.stations.entry(listener.id).or_insert_with(|| Station::new(cx, listener)).share();
    }

    pub fn unshare(&mut self, cx: &mut Context, listener: &Listener, parting: Parting) {
        if listener.displaced {
            return;
        }
        cx.raise(Event::ReleaseName(listener.name(), parting));
        self.station(listener.id).into_iter().for_each(|station| station.unshare(cx, parting));
    }

    /// A sharer on this node begins or ceases to be one that no caller may wait for. It keeps the name.
    pub fn set_forsaken(&mut self, listener: &Listener, is_forsaken: bool) {
        if let Some(station) = self.station(listener.id).filter(|_| !listener.displaced) {
            station.forsaken =
                station.forsaken.saturating_add_signed(if is_forsaken { 1 } else { -1 });
        }
    }

    pub fn is_shared(&self, id: ListenerId) -> bool {
        self.stations.get(&id).is_some_and(|station| station.shared().is_some())
    }

    pub fn shared(&self) -> impl Iterator<Item = (ListenerId, &str)> {
        self.stations.values().filter_map(Station::shared).map(|it| (it.id, it.text()))
    }

    /// While its name is another's, no caller may wait for a sharer that lies in a message here.
    pub fn set_nameless(&mut self, id: ListenerId, nameless: bool) {
        self.station(id).into_iter().for_each(|station| station.nameless = nameless);
    }

    /// Whether a connection could find this node's sharers. If not, `process` is stirred when one could.
    pub fn is_known(&mut self, cx: &Context, id: ListenerId, process: ProcessId) -> bool {
        self.station(id).is_none_or(|station| station.is_known(cx, process))
    }

    /// The nodes from which an answer or a loss is awaited.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.stations
            .values()
            .flat_map(Station::nodes)
            .chain(self.desks.values().flat_map(Desk::nodes))
            .chain(self.backlogs.values().flat_map(Backlog::nodes))
    }

    pub fn accept(&mut self, cx: &mut Context, id: ListenerId, caller: Caller, waits: bool) {
        if let Some(station) = self.stations.get_mut(&id) {
            if waits {
                station.drop_old_leads(cx.now);
            }
            station.accept(caller);
            station.pump(cx); // Now, so that a non-blocking accept has its claim before it expires.
        }
    }

    /// Returns false if a claim is open for it. `Event::Connected` or `Event::Unclaimed` follows.
    pub fn withdraw_accept(&mut self, id: ListenerId, caller: Caller) -> bool {
        self.station(id).is_none_or(|station| station.withdraw(caller))
    }

    /// Whether a claim from before `serial` may yet be granted a socket with this reference in it.
    pub fn may_open(&self, reference: ReferenceId, serial: u64) -> bool {
        self.stations.values().any(|station| station.has_claim_at(reference.0.birth, serial))
    }

    /// Whether a grant may yet have this node make the inbox.
    pub fn has_claim(&self, inbox: InboxId) -> bool {
        self.stations.values().any(|station| station.has_claim(inbox))
    }

    pub fn has_claim_for(&self, process: ProcessId) -> bool {
        self.stations.values().any(|station| station.has_claim_for(process))
    }

    pub fn poll(&mut self, id: ListenerId, process: ProcessId) -> bool {
        self.station(id).is_some_and(|station| station.poll(process))
    }

    pub fn is_asking(&self, id: ListenerId) -> bool {
        self.stations.get(&id).is_some_and(Station::is_asking)
    }

    pub fn is_backlog_full(&self, id: ListenerId) -> bool {
        self.backlogs.get(&id).is_some_and(Backlog::is_full)
    }

    pub fn connect(
        &mut self,
        cx: &mut Context,
        listener: Listener,
        caller: (Caller, Account),
        started: Time,
        doubtful: bool,
    ) {
        self.backlogs
            .entry(listener.id)
            .or_insert_with(|| Backlog::new(cx, listener))
            .connect(cx, caller, started, doubtful)
    }

    pub fn withdraw_connect(&mut self, id: ListenerId, caller: Caller) {
        self.backlogs.get_mut(&id).into_iter().for_each(|backlog| backlog.withdraw(caller));
    }

    /// See `Backlog::is_in_doubt`.
    pub fn is_in_doubt(&self, cx: &Context, id: ListenerId, caller: Caller) -> bool {
        self.backlogs.get(&id).is_some_and(|backlog| backlog.is_in_doubt(cx, caller))
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, id: ListenerId, body: Matching) {
        match body {
            Matching::Desk(body) => {
                cx.mark(Mark::DeskMessage);
                self.desks.entry(id).or_insert_with(|| Desk::new(id)).on_message(cx, from, body);
            }
            Matching::Station(body) => {
                if let Some(station) = self.station(id) {
                    return station.on_message(cx, from, body);
                }
                let mut reply = |body| cx.send(from, Message::Listener { id, body });
                match body {
                    ToStation::SignedIn => reply(Matching::Desk(ToDesk::SignOut)),
                    ToStation::Wake { connector } => {
                        reply(Matching::Desk(ToDesk::SignOut));
                        reply(Matching::Desk(ToDesk::Engaged { connector }));
                    }
                    ToStation::HandedOn => reply(Matching::Station(ToStation::TakenOver)),
                    ToStation::Answer { .. }
                    | ToStation::Withdrawn { .. }
                    | ToStation::Waiting(_)
                    | ToStation::TakenOver => {}
                }
            }
            Matching::Claim { inbox } => self.on_claim(cx, from, id, inbox),
            Matching::Withdraw { inbox } => {
                cx.raise(Event::Declined(inbox));
                let body = Matching::Station(ToStation::Withdrawn { claim: inbox });
                cx.send(from, Message::Listener { id, body });
            }
            Matching::AskWaiting => {
                let is_waiting = self.backlogs.get(&id).is_some_and(Backlog::has_waiting);
                let body = Matching::Station(ToStation::Waiting(is_waiting));
                cx.send(from, Message::Listener { id, body });
            }
            Matching::Report(report) => {
                self.backlogs
                    .get_mut(&id)
                    .into_iter()
                    .for_each(|backlog| backlog.on_report(cx, from, report));
            }
        }
    }

    /// It must come before anything else is sent to `node`: a claimant makes its end of a socket
    /// when it has the grant, and until then would say that it knows nothing of that end.
    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        for (&claim, answered) in self.answered.iter_mut().filter(|(_, it)| it.claimant == node) {
            answered.send(cx, claim, false);
        }
        self.stations.values_mut().for_each(|station| station.on_reset(cx, node));
        self.backlogs.values_mut().for_each(|backlog| backlog.on_reset(node));
        self.desks.values().for_each(|desk| desk.on_reset(cx, node));
    }

    pub fn on_lost(&mut self, cx: &mut Context, node: NodeId) {
        self.answered.retain(|_, answered| answered.claimant != node);
        self.stations.values_mut().for_each(|station| station.on_lost(cx, node));
        self.backlogs.values_mut().for_each(|backlog| backlog.on_lost(cx, node));
        self.desks.values_mut().for_each(|desk| desk.sign_out(cx, node));
        self.changed.extend(self.stations.keys());
    }

    pub fn on_roster(&mut self, cx: &Context) {
        self.stations.values_mut().for_each(|station| station.sign_ins.choose_desks(cx));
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

    pub fn sweep(&mut self, cx: &mut Context) {
        self.desks.retain(|_, desk| desk.sweep(cx.now));
        self.answered.retain(|_, &mut Answered { claimant, sent, .. }| {
            let is_delivered = claimant == cx.id || cx.peers.has_echoed(claimant, sent);
            if !is_delivered {
                cx.ping(claimant);
            }
            !is_delivered
        });
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.stations.values_mut().for_each(|station| station.tick(cx));
        self.changed.extend(self.stations.keys());
        self.backlogs.retain(|_, backlog| backlog.tick(cx));
    }

    fn on_claim(&mut self, cx: &mut Context, from: NodeId, id: ListenerId, claim: InboxId) {
        let mut backlog = self.backlogs.get_mut(&id);
        let (answered, connected) = match self.answered.entry(claim) {
            Entry::Occupied(answered) => (answered.into_mut(), None),
            Entry::Vacant(entry) => {
                let (granted, connected) =
                    backlog.as_mut().and_then(|backlog| backlog.grant(cx, claim)).unzip();
                cx.mark(
                    granted.map_or(Mark::ConnectionClaimTurnedDown, |_| Mark::ConnectionGranted),
                );
                (
                    entry.insert(Answered { listener: id, claimant: from, granted, sent: 0 }),
                    connected,
                )
            }
        };
        answered.send(cx, claim, backlog.is_some_and(|backlog| backlog.has_waiting()));
        // After the answer: a claimant on this node must make its inbox before this end attaches.
        cx.events.extend(connected);
    }

    fn station(&mut self, id: ListenerId) -> Option<&mut Station> {
        self.changed.insert(id);
        self.stations.get_mut(&id)
    }
}

impl Answered {
    fn send(&mut self, cx: &mut Context, claim: InboxId, more: bool) {
        self.sent = cx.mint.serial();
        let body = Matching::Station(ToStation::Answer { claim, granted: self.granted, more });
        cx.send(self.claimant, Message::Listener { id: self.listener, body });
    }
}
