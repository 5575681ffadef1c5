//! Listeners, which need no order and so have no home.
//!
//! A connection waits in a *backlog* on the node that made it. Sharers are represented by an *acceptor*
//! on each of their nodes. *Matchmakers* tell idle acceptors where to claim. The backlog answers a claim
//! with an offer, and the acceptor has the last word, so that no accept need wait for a dead caller.

mod acceptor;
mod backlog;
mod matchmaker;
mod sign_ins;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use self::acceptor::Acceptor;
use self::backlog::Backlog;
use self::matchmaker::Matchmaker;
use crate::budget::Account;
use crate::call::CallError;
use crate::context::{Caller, Context, Event, Parting};
use crate::id::{InboxId, ListenerId, NodeId, ProcessId, ReferenceId};
use crate::marks::Mark;
use crate::stream::Listener;
use crate::wire::{Matching, Message, ToAcceptor, ToMatchmaker};

#[derive(Default)]
pub(crate) struct Listeners {
    acceptors: BTreeMap<ListenerId, Acceptor>,
    backlogs: BTreeMap<ListenerId, Backlog>,
    matchmakers: BTreeMap<ListenerId, Matchmaker>,
    /// By claim, until the connector is known to have heard. An offer that is repeated after a reset
    /// must get the same verdict.
    accepted: BTreeMap<InboxId, Accepted>,
    changed: BTreeSet<ListenerId>,
}

#[derive(Clone, Copy)]
struct Accepted {
    listener: ListenerId,
    connector: NodeId,
    /// A serial number from when the verdict was last sent.
    sent: u64,
}

impl Listeners {
    pub fn len(&self) -> usize {
        self.acceptors.len() + self.backlogs.len() + self.matchmakers.len() + self.accepted.len()
    }

    pub fn acceptors_and_matchmakers(&self) -> usize {
        self.acceptors.len()
            + self.matchmakers.values().filter(|matchmaker| !matchmaker.is_empty()).count()
    }

    pub fn share(&mut self, cx: &mut Context, listener: Listener) {
        cx.raise(Event::KeepName(listener.name()));
        self.resume(cx, listener);
    }

    /// No connection is to wait for one of this node's sharers, though that still keeps the name.
    pub fn suspend(&mut self, cx: &mut Context, id: ListenerId) {
        self.acceptor(id).into_iter().for_each(|acceptor| acceptor.unshare(cx, Parting::ForGood));
    }

    pub fn resume(&mut self, cx: &mut Context, listener: Listener) {
        self.changed.insert(listener.id);
        self.acceptors.entry(listener.id).or_insert_with(|| Acceptor::new(cx, listener)).share();
    }

    pub fn unshare(&mut self, cx: &mut Context, listener: &Listener, parting: Parting) {
        cx.raise(Event::ReleaseName(listener.name(), parting));
        self.acceptor(listener.id).into_iter().for_each(|acceptor| acceptor.unshare(cx, parting));
    }

    /// Whether a connection could find this node's sharers. If not, `process` is notified when one could.
    pub fn is_known(&mut self, cx: &Context, id: ListenerId, process: ProcessId) -> bool {
        self.acceptor(id).is_none_or(|acceptor| acceptor.is_known(cx, process))
    }

    /// The nodes from which an answer or a loss is awaited.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.acceptors
            .values()
            .flat_map(Acceptor::nodes)
            .chain(self.matchmakers.values().flat_map(Matchmaker::nodes))
            .chain(self.backlogs.values().flat_map(Backlog::claimants))
    }

    pub fn accept(&mut self, cx: &mut Context, id: ListenerId, caller: Caller) {
        if let Some(acceptor) = self.acceptors.get_mut(&id) {
            acceptor.accept(caller);
            acceptor.pump(cx); // Now, so that a non-blocking accept has its claim before it expires.
        }
    }

    /// Returns false if a claim is open for it. `Event::Connected` or `Event::Unclaimed` follows.
    pub fn withdraw_accept(&mut self, id: ListenerId, caller: Caller) -> bool {
        self.acceptor(id).is_none_or(|acceptor| acceptor.withdraw(caller))
    }

    pub fn may_open(&self, reference: ReferenceId) -> bool {
        self.backlogs.values().any(|backlog| backlog.may_open(reference))
    }

    pub fn has_claim_for(&self, process: ProcessId) -> bool {
        self.acceptors.values().any(|acceptor| acceptor.has_claim_for(process))
    }

    pub fn poll(&mut self, id: ListenerId, process: ProcessId) -> bool {
        self.acceptor(id).is_some_and(|acceptor| acceptor.poll(process))
    }

    pub fn connect(
        &mut self,
        cx: &mut Context,
        listener: Listener,
        caller: (Caller, Account),
        doubtful: bool,
    ) -> Result<(), CallError> {
        self.backlogs
            .entry(listener.id)
            .or_insert_with(|| Backlog::new(cx, listener))
            .connect(cx, caller, doubtful)
    }

    /// Returns false if it has been offered. `Event::Connected`, `Unclaimed` or `Done` follows.
    pub fn withdraw_connect(&mut self, id: ListenerId, caller: Caller) -> bool {
        self.backlogs.get_mut(&id).is_none_or(|backlog| backlog.withdraw(caller))
    }

    /// See `Backlog::may_leave`.
    pub fn may_leave(&self, id: ListenerId, caller: Caller) -> bool {
        self.backlogs.get(&id).is_none_or(|backlog| backlog.may_leave(caller))
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, id: ListenerId, body: Matching) {
        match body {
            Matching::Matchmaker(body) => {
                cx.mark(Mark::MatchmakerMessage);
                self.matchmakers
                    .entry(id)
                    .or_insert_with(|| Matchmaker::new(id))
                    .on_message(cx, from, body);
            }
            Matching::Acceptor(ToAcceptor::Answer { claim, offer, more }) => {
                if self.accepted.contains_key(&claim) || claim.0.birth != cx.id {
                    return; // The reset that had the offer repeated has had the verdict repeated too.
                }
                let mut acceptor = self.acceptor(id);
                acceptor.iter_mut().filter(|_| more).for_each(|it| it.note_lead(cx, from));
                if let Some(connected) = acceptor.and_then(|it| it.on_answer(cx, claim, offer)) {
                    let accepted = Accepted { listener: id, connector: from, sent: 0 };
                    self.accepted.entry(claim).or_insert(accepted).send(cx, claim);
                    cx.mark(Mark::ConnectionGranted);
                    // After the verdict: a connector on this node must make its inbox before this end attaches.
                    cx.raise(connected);
                } else if offer.is_some() {
                    let body = Matching::Verdict { claim, accepted: false };
                    cx.send(from, Message::Listener { id, body });
                } else {
                    cx.mark(Mark::ConnectionClaimTurnedDown);
                }
            }
            Matching::Acceptor(body) => {
                if let Some(acceptor) = self.acceptor(id) {
                    return acceptor.on_message(cx, from, body);
                }
                let mut reply = |body| cx.send(from, Message::Listener { id, body });
                match body {
                    ToAcceptor::SignedIn => reply(Matching::Matchmaker(ToMatchmaker::SignOut)),
                    ToAcceptor::Wake { connector } => {
                        reply(Matching::Matchmaker(ToMatchmaker::SignOut));
                        reply(Matching::Matchmaker(ToMatchmaker::Engaged { connector }));
                    }
                    ToAcceptor::HandedOn => reply(Matching::Acceptor(ToAcceptor::TakenOver)),
                    ToAcceptor::Answer { .. } | ToAcceptor::TakenOver => {}
                }
            }
            Matching::Claim { inbox: claim } | Matching::Verdict { claim, .. }
                if claim.0.birth != from => {}
            body => match (self.backlogs.get_mut(&id), body) {
                (Some(backlog), Matching::Claim { inbox }) => backlog.on_claim(cx, inbox),
                (Some(backlog), Matching::Verdict { claim, accepted }) => {
                    backlog.on_verdict(cx, claim, accepted)
                }
                (Some(backlog), Matching::Report(report)) => backlog.on_report(cx, from, report),
                (None, Matching::Claim { inbox: claim }) => {
                    let answer = ToAcceptor::Answer { claim, offer: None, more: false };
                    cx.send(from, Message::Listener { id, body: Matching::Acceptor(answer) });
                }
                _ => {}
            },
        }
    }

    /// It must come before anything else is sent to `node`: a connector makes its end of a socket
    /// when it has the verdict, and until then would say that it knows nothing of that end.
    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        for (&claim, accepted) in self.accepted.iter_mut().filter(|(_, it)| it.connector == node) {
            accepted.send(cx, claim);
        }
        self.acceptors.values_mut().for_each(|acceptor| acceptor.on_reset(cx, node));
        self.backlogs.values_mut().for_each(|backlog| backlog.on_reset(cx, node));
        self.matchmakers.values().for_each(|matchmaker| matchmaker.on_reset(cx, node));
    }

    pub fn on_lost(&mut self, cx: &mut Context, node: NodeId) {
        self.accepted.retain(|_, accepted| accepted.connector != node);
        self.acceptors.values_mut().for_each(|acceptor| acceptor.on_lost(cx, node));
        self.backlogs.values_mut().for_each(|backlog| backlog.on_lost(cx, node));
        self.matchmakers.values_mut().for_each(|matchmaker| matchmaker.sign_out(cx, node));
        self.changed.extend(self.acceptors.keys());
    }

    pub fn on_roster(&mut self, cx: &Context) {
        self.acceptors.values_mut().for_each(|acceptor| acceptor.sign_ins.choose_matchmakers(cx));
        self.backlogs.values_mut().for_each(|backlog| backlog.choose_matchmakers(cx));
        self.changed.extend(self.acceptors.keys());
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn flush(&mut self, cx: &mut Context) {
        for id in take(&mut self.changed) {
            if self.acceptors.get_mut(&id).is_some_and(|acceptor| !acceptor.pump(cx)) {
                self.acceptors.remove(&id);
            }
        }
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        self.matchmakers.retain(|_, matchmaker| matchmaker.sweep(cx.now));
        self.accepted.retain(|_, &mut Accepted { connector, sent, .. }| {
            let is_delivered = connector == cx.id || cx.peers.has_echoed(connector, sent);
            if !is_delivered {
                cx.ping(connector);
            }
            !is_delivered
        });
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.acceptors.values_mut().for_each(|acceptor| acceptor.tick(cx));
        self.changed.extend(self.acceptors.keys());
        self.backlogs.retain(|_, backlog| backlog.tick(cx));
    }

    fn acceptor(&mut self, id: ListenerId) -> Option<&mut Acceptor> {
        self.changed.insert(id);
        self.acceptors.get_mut(&id)
    }
}

impl Accepted {
    fn send(&mut self, cx: &mut Context, claim: InboxId) {
        self.sent = cx.ids.serial();
        let body = Matching::Verdict { claim, accepted: true };
        cx.send(self.connector, Message::Listener { id: self.listener, body });
    }
}
