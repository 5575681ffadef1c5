//! A listener on a node that has sharers of it. It signs in once for them all, and claims for them.

use std::collections::VecDeque;

use super::sign_ins::SignIns;
use crate::budget::Account;
use crate::context::{Caller, Context, Event, Parting};
use crate::id::{InboxId, NodeId, ProcessId};
use crate::stream::Listener;
use crate::time::Time;
use crate::timing::{LEAD_LIFE, TICK};
use crate::vec_map::VecMap;
use crate::wire::{Matching, Message, ToAcceptor};

pub(super) struct Acceptor {
    listener: Listener,
    shares: u32,
    pub sign_ins: SignIns,
    /// The nodes that sharers have left for. This acceptor stays signed in until theirs are.
    successors: Vec<NodeId>,
    /// The nodes that stay signed in until this one is.
    predecessors: Vec<NodeId>,
    /// Accepts for which no claim is open.
    idle: VecDeque<Caller>,
    /// Each waits for its connector's answer, unless that node is suspected.
    claims: VecMap<InboxId, Claim>,
    /// Nodes on which a connection is believed to wait, and when that was heard.
    leads: VecDeque<(NodeId, Time)>,
    /// Processes that wait for the listener to become readable.
    watchers: Vec<ProcessId>,
    /// Processes that wait for a matchmaker to know of it.
    openers: Vec<ProcessId>,
}

struct Claim {
    caller: Caller,
    connector: NodeId,
}

impl Acceptor {
    pub fn new(cx: &Context, listener: Listener) -> Self {
        Self {
            sign_ins: SignIns::new(cx, listener.id),
            listener,
            shares: 0,
            successors: Vec::new(),
            predecessors: Vec::new(),
            idle: VecDeque::new(),
            claims: VecMap::default(),
            leads: VecDeque::new(),
            watchers: Vec::new(),
            openers: Vec::new(),
        }
    }

    /// The nodes from which an answer or a loss is awaited.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let connectors = self.claims.values().map(|claim| claim.connector);
        self.sign_ins.nodes().chain(connectors).chain(self.successors.iter().copied())
    }

    pub fn share(&mut self) {
        self.shares += 1;
    }

    pub fn unshare(&mut self, cx: &mut Context, parting: Parting) {
        self.shares = self.shares.saturating_sub(1);
        if let Parting::To(successor) = parting {
            self.successors.push(successor);
            self.send(cx, successor, Matching::Acceptor(ToAcceptor::HandedOn));
        }
    }

    /// Whether a connection could find it. If not, `process` is notified when one could.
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
        self.claims.values().all(|claim| claim.caller != caller)
    }

    pub fn has_claim_for(&self, process: ProcessId) -> bool {
        self.claims.values().any(|claim| claim.caller.process == process)
    }

    /// Whether a connection seems to wait. If not, `process` is notified when one does.
    pub fn poll(&mut self, process: ProcessId) -> bool {
        if self.leads.is_empty() && !self.watchers.contains(&process) {
            self.watchers.push(process);
        }
        !self.leads.is_empty()
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, body: ToAcceptor) {
        match body {
            ToAcceptor::SignedIn => self.sign_ins.on_signed_in(cx, from),
            // A claim there would only hold an accept up.
            ToAcceptor::Wake { connector } if cx.suspects(connector) => {}
            ToAcceptor::Wake { connector } => {
                if let Some(caller) = self.idle.pop_front() {
                    return self.claim(cx, caller, connector);
                }
                self.note_lead(cx, connector);
                self.sign_ins.engaged(cx, from, connector);
            }
            ToAcceptor::Answer { .. } => {} // See `on_answer`.
            ToAcceptor::HandedOn => self.predecessors.push(from),
            ToAcceptor::TakenOver => {
                if let Some(at) = self.successors.iter().position(|&node| node == from) {
                    self.successors.swap_remove(at);
                }
            }
        }
    }

    /// If an accept takes the connection that is offered, returns the event that opens its end.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        reads: InboxId,
        offer: Option<(InboxId, Account)>,
    ) -> Option<Event> {
        let caller = self.claims.remove(reads).map(|claim| claim.caller);
        let Some((writes, connector)) = offer else {
            cx.events.extend(caller.map(Event::Unclaimed));
            return None;
        };
        let (caller, framing) = (caller.or_else(|| self.idle.pop_front())?, self.listener.framing);
        Some(Event::Connected { caller, framing, reads, writes, connector })
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        self.leads.retain(|&(connector, _)| connector != node);
        self.sign_ins.on_reset(cx, node);
        for (inbox, _) in self.claims.iter().filter(|(_, claim)| claim.connector == node) {
            self.send(cx, node, Matching::Claim { inbox });
        }
        for _ in self.successors.iter().filter(|&&successor| successor == node) {
            self.send(cx, node, Matching::Acceptor(ToAcceptor::HandedOn));
        }
    }

    pub fn on_lost(&mut self, cx: &mut Context, node: NodeId) {
        self.sign_ins.on_lost(node);
        self.successors.retain(|&successor| successor != node);
        self.pass_over(cx, node);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.leads.retain(|&(node, heard)| cx.now.since(heard) < LEAD_LIFE && !cx.suspects(node));
        for connector in self.claims.values().map(|claim| claim.connector).collect::<Vec<_>>() {
            if connector != cx.id
                && cx.heartbeat(connector, TICK).length >= TICK
                && cx.suspects(connector)
            {
                self.pass_over(cx, connector);
            }
        }
    }

    /// Frees the accepts that wait for that node. An offer that comes after all can be declined.
    fn pass_over(&mut self, cx: &mut Context, node: NodeId) {
        self.leads.retain(|&(connector, _)| connector != node);
        let claims = self.claims.values().filter(|claim| claim.connector == node);
        cx.events.extend(claims.map(|claim| Event::Unclaimed(claim.caller)));
        self.claims.retain(|claim| claim.connector != node);
    }

    /// Follows up leads and keeps the matchmakers informed. Returns false once the acceptor is not needed.
    pub fn pump(&mut self, cx: &mut Context) -> bool {
        while !self.idle.is_empty()
            && let Some((connector, _)) = self.leads.pop_front()
            && let Some(caller) = self.idle.pop_front()
        {
            self.claim(cx, caller, connector);
        }
        let present = self.shares > 0 || !self.successors.is_empty();
        let idle = self.shares > 0 && !(self.idle.is_empty() && self.watchers.is_empty());
        self.sign_ins.update(cx, present, idle);
        if !present || self.sign_ins.is_known(cx) {
            self.openers.drain(..).for_each(|opener| cx.notify(opener));
            for predecessor in std::mem::take(&mut self.predecessors) {
                self.send(cx, predecessor, Matching::Acceptor(ToAcceptor::TakenOver));
            }
        }
        present || !self.claims.is_empty()
    }

    fn claim(&mut self, cx: &mut Context, caller: Caller, connector: NodeId) {
        let inbox = cx.ids.inbox();
        self.claims.insert(inbox, Claim { caller, connector });
        self.send(cx, connector, Matching::Claim { inbox });
    }

    pub fn note_lead(&mut self, cx: &mut Context, connector: NodeId) {
        match self.leads.iter_mut().find(|(known, _)| *known == connector) {
            Some((_, heard)) => *heard = cx.now,
            None => self.leads.push_back((connector, cx.now)),
        }
        self.watchers.drain(..).for_each(|watcher| cx.notify(watcher));
    }

    fn send(&self, cx: &mut Context, to: NodeId, body: Matching) {
        cx.send(to, Message::Listener { id: self.listener.id, body });
    }
}
