//! A listener on a node that has sharers of it. It signs in once for them all, and claims for them.

use std::collections::VecDeque;
use std::mem::replace;

use super::sign_ins::SignIns;
use crate::context::{Caller, Context, Event, Parting};
use crate::id::{InboxId, NodeId, ProcessId};
use crate::stream::Listener;
use crate::time::Time;
use crate::timing::{LEAD_LIFE, RETRY};
use crate::vec_map::VecMap;
use crate::wire::{Matching, Message, ToStation};

pub(super) struct Station {
    listener: Listener,
    shares: u32,
    /// Of those, how many are sealed in moves that have no end in sight. No caller waits for them.
    pub forsaken: u32,
    pub sign_ins: SignIns,
    /// The name stands for another listener, so the station stays signed out.
    pub nameless: bool,
    /// The nodes that sharers have left for. This station stays signed in until theirs are.
    successors: Vec<NodeId>,
    /// The nodes that stay signed in until this one is.
    predecessors: Vec<NodeId>,
    /// Accepts for which no claim is open.
    idle: VecDeque<Caller>,
    /// Each waits for its connector's answer, or for that node's loss.
    claims: VecMap<InboxId, Claim>,
    /// Nodes on which a connection is believed to wait. Each stays until it
    /// is tried: an accept that cannot wait is over before any desk could answer it.
    leads: VecDeque<Lead>,
    /// When the desks were last told that an accept waits, or had no need to be.
    offered: Time,
    /// Processes that wait for the listener to become readable.
    watchers: Vec<ProcessId>,
    /// Processes that wait for a desk to know of it.
    openers: Vec<ProcessId>,
}

struct Lead {
    connector: NodeId,
    heard: Time,
    word: Word,
}

/// A desk's wake may come after its connection has been accepted, so only the connector's own word is sure.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    Hearsay,
    Asked,
    Sure,
    /// It was sure, and has been asked for again, since its caller may have gone.
    Rechecked,
}

impl Lead {
    fn is_sure(&self) -> bool {
        matches!(self.word, Word::Sure | Word::Rechecked)
    }
}

struct Claim {
    /// `None` once it has been taken back.
    caller: Option<Caller>,
    connector: NodeId,
}

impl Station {
    pub fn new(cx: &Context, listener: Listener) -> Self {
        Self {
            sign_ins: SignIns::new(cx, listener.id),
            listener,
            shares: 0,
            forsaken: 0,
            nameless: false,
            successors: Vec::new(),
            predecessors: Vec::new(),
            idle: VecDeque::new(),
            claims: VecMap::default(),
            leads: VecDeque::new(),
            offered: cx.now,
            watchers: Vec::new(),
            openers: Vec::new(),
        }
    }

    /// The nodes from which an answer or a loss is awaited.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let connectors = self.claims.values().map(|claim| claim.connector);
        let connectors = connectors.chain(self.leads.iter().map(|lead| lead.connector));
        self.sign_ins.nodes().chain(connectors).chain(self.successors.iter().copied())
    }

    pub fn shared(&self) -> Option<&Listener> {
        (self.shares > 0 && !self.nameless).then_some(&self.listener)
    }

    pub fn share(&mut self) {
        self.shares += 1;
    }

    pub fn unshare(&mut self, cx: &mut Context, parting: Parting) {
        self.shares = self.shares.saturating_sub(1);
        if let Parting::To(successor) = parting {
            self.successors.push(successor);
            self.send(cx, successor, Matching::Station(ToStation::HandedOn));
        }
    }

    /// Whether a connection could find it. If not, `process` is stirred when one could.
    pub fn is_known(&mut self, cx: &Context, process: ProcessId) -> bool {
        let is_known = self.sign_ins.is_known(cx);
        if !is_known && !self.openers.contains(&process) {
            self.openers.push(process);
        }
        is_known
    }

    /// Safe to repeat: a thaw and the end of a claim can each ask, and a second claim would take a
    /// connection for a call that is over.
    pub fn accept(&mut self, caller: Caller) {
        if self.withdraw(caller) {
            self.idle.push_back(caller);
        }
    }

    /// Returns false if a claim is open for it, which must be answered first.
    pub fn withdraw(&mut self, caller: Caller) -> bool {
        self.idle.retain(|&idle| idle != caller);
        self.claims.values().all(|claim| claim.caller != Some(caller))
    }

    pub fn has_claim_at(&self, connector: NodeId, before: u64) -> bool {
        self.claims.iter().any(|(id, claim)| claim.connector == connector && id.0.serial < before)
    }

    pub fn has_claim(&self, inbox: InboxId) -> bool {
        self.claims.get(inbox).is_some()
    }

    pub fn has_claim_for(&self, process: ProcessId) -> bool {
        self.claims.values().any(|claim| claim.caller.is_some_and(|it| it.process == process))
    }

    /// Whether a connection seems to wait. If not, `process` is stirred when one does.
    pub fn poll(&mut self, process: ProcessId) -> bool {
        let is_ready = self.leads.iter().any(Lead::is_sure);
        if !is_ready && !self.watchers.contains(&process) {
            self.watchers.push(process);
        }
        is_ready
    }

    /// It has heard of a connection, and has yet to learn whether that still waits.
    pub fn is_asking(&self) -> bool {
        self.leads.iter().any(|lead| !lead.is_sure())
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, body: ToStation) {
        match body {
            ToStation::SignedIn => self.sign_ins.on_signed_in(cx, from),
            // A claim there would only have to be taken back.
            ToStation::Wake { connector } if cx.suspects(connector) => {}
            ToStation::Wake { connector } => {
                if let Some(caller) = self.idle.pop_front() {
                    return self.claim(cx, caller, connector);
                }
                self.note_lead(cx, connector, Word::Hearsay);
                if self.watchers.is_empty() {
                    self.sign_ins.engaged(cx, from, connector);
                }
            }
            // That claim may take the connection, and its answer will say if another waits.
            ToStation::Waiting(true) if self.has_claim_at(from, u64::MAX) => {}
            ToStation::Waiting(true) => self.note_lead(cx, from, Word::Sure),
            ToStation::Waiting(false) => self.note_none_waits(cx, from),
            ToStation::Answer { claim: reads, granted, more } => {
                let Some(caller) = self.claims.get(reads).and_then(|it| it.caller) else { return };
                self.claims.remove(reads);
                let framing = self.listener.framing;
                cx.raise(match granted {
                    Some((writes, connector)) => {
                        Event::Connected { caller, framing, reads, writes, connector }
                    }
                    None => Event::Unclaimed(caller),
                });
                if more {
                    self.note_lead(cx, from, Word::Sure);
                } else {
                    self.note_none_waits(cx, from);
                }
            }
            ToStation::Withdrawn { claim } => {
                if self.claims.get(claim).is_some_and(|it| it.caller.is_none()) {
                    self.claims.remove(claim);
                }
            }
            ToStation::HandedOn => self.predecessors.push(from),
            ToStation::TakenOver => {
                if let Some(at) = self.successors.iter().position(|&node| node == from) {
                    self.successors.swap_remove(at);
                }
            }
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        self.leads.retain(|lead| lead.connector != node);
        self.sign_ins.on_reset(cx, node);
        for (inbox, claim) in self.claims.iter().filter(|(_, claim)| claim.connector == node) {
            let body = match claim.caller {
                Some(_) => Matching::Claim { inbox },
                None => Matching::Withdraw { inbox },
            };
            self.send(cx, node, body);
        }
        for _ in self.successors.iter().filter(|&&successor| successor == node) {
            self.send(cx, node, Matching::Station(ToStation::HandedOn));
        }
    }

    /// If a claim there was granted, its connector is told of the loss too.
    pub fn on_lost(&mut self, cx: &mut Context, node: NodeId) {
        self.leads.retain(|lead| lead.connector != node);
        self.sign_ins.on_lost(cx.now, node);
        self.successors.retain(|&successor| successor != node);
        let lost = self.claims.values().filter(|claim| claim.connector == node);
        cx.events.extend(lost.filter_map(|claim| claim.caller).map(Event::Unclaimed));
        self.claims.retain(|claim| claim.connector != node);
    }

    /// Frees the accepts that wait for a suspected node. Its caller has not been told that it is
    /// connected, and goes back to the backlog if it lives.
    pub fn tick(&mut self, cx: &mut Context) {
        self.leads.retain(|lead| !cx.suspects(lead.connector));
        for (inbox, claim) in self.claims.iter_mut() {
            if let Some(caller) = claim.caller.take_if(|_| cx.suspects(claim.connector)) {
                cx.raise(Event::Unclaimed(caller));
                let body = Matching::Withdraw { inbox };
                cx.send(claim.connector, Message::Listener { id: self.listener.id, body });
            }
        }
    }

    /// For an accept that will wait. It hears of such a connection anew, and so need not risk a
    /// claim at a node that may have died since.
    pub fn drop_old_leads(&mut self, now: Time) {
        self.leads.retain(|lead| now.since(lead.heard) < LEAD_LIFE);
    }

    /// Follows up leads and keeps the desks informed. Returns false once the station is not needed.
    pub fn pump(&mut self, cx: &mut Context) -> bool {
        // Desks tell only idle stations of a connector. One that has a lead for every accept would never hear of another.
        let is_due_to_offer = !self.idle.is_empty() && cx.now.since(self.offered) >= RETRY;
        while !self.idle.is_empty()
            && let Some(Lead { connector, .. }) =
                self.leads.remove(self.leads.iter().position(Lead::is_sure).unwrap_or(0))
            && let Some(caller) = self.idle.pop_front()
        {
            self.claim(cx, caller, connector);
        }
        for lead in &mut self.leads {
            lead.word = match lead.word {
                Word::Hearsay => Word::Asked,
                Word::Sure if cx.now.since(lead.heard) >= RETRY => Word::Rechecked,
                _ => continue,
            };
            cx.send(
                lead.connector,
                Message::Listener { id: self.listener.id, body: Matching::AskWaiting },
            );
        }
        let is_needed = self.shares > 0 || !self.successors.is_empty();
        let present =
            (self.shares > self.forsaken || !self.successors.is_empty()) && !self.nameless;
        let idle = self.shares > 0
            && (is_due_to_offer || !self.idle.is_empty() || !self.watchers.is_empty());
        if idle {
            self.offered = cx.now;
        }
        self.sign_ins.update(cx, present, idle);
        if !present || self.sign_ins.is_known(cx) {
            self.openers.drain(..).for_each(|opener| cx.stir(opener));
            for predecessor in std::mem::take(&mut self.predecessors) {
                self.send(cx, predecessor, Matching::Station(ToStation::TakenOver));
            }
        }
        is_needed || !self.claims.is_empty()
    }

    fn claim(&mut self, cx: &mut Context, caller: Caller, connector: NodeId) {
        let inbox = cx.mint.inbox(self.listener.framing.has_messages());
        self.claims.insert(inbox, Claim { caller: Some(caller), connector });
        self.send(cx, connector, Matching::Claim { inbox });
    }

    fn note_lead(&mut self, cx: &mut Context, connector: NodeId, word: Word) {
        cx.watch(connector);
        match self.leads.iter_mut().find(|lead| lead.connector == connector) {
            Some(lead) if lead.is_sure() && word == Word::Hearsay => lead.heard = cx.now,
            Some(lead) => (lead.heard, lead.word) = (cx.now, word),
            None => self.leads.push_back(Lead { connector, heard: cx.now, word }),
        }
        if word == Word::Sure {
            self.watchers.drain(..).for_each(|watcher| cx.stir(watcher));
        }
    }

    /// A wake that has come since the question may be for a later connection, so its lead stays.
    fn note_none_waits(&mut self, cx: &mut Context, connector: NodeId) {
        self.watchers.iter().for_each(|&watcher| cx.stir(watcher));
        self.leads.retain_mut(|lead| {
            lead.connector != connector || replace(&mut lead.word, Word::Hearsay) != Word::Asked
        });
    }

    fn send(&self, cx: &mut Context, to: NodeId, body: Matching) {
        cx.send(to, Message::Listener { id: self.listener.id, body });
    }
}
