//! A listener on a node that has sharers of it. It signs in once for them all, and claims for them.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use super::{Listener, SIGN_IN_PERIOD};
use crate::context::{Caller, Context, Event, Parting};
use crate::id::{Id, InboxId, NodeId, ProcessId};
use crate::limits::{DEADLINE, DESKS, LINGER, SUSPECT_UNPROVEN, ms};
use crate::marks::Mark;
use crate::roster::affinity;
use crate::time::Time;
use crate::vec_map::VecMap;
use crate::wire::{Lead, Matching, Message, ToDesk, ToStation};

const SIGN_INS: usize = 2;
const DESK_PATIENCE: Duration = ms(700);
const DESK_SHUN: Duration = ms(5_000);
/// A connector that still waits is heard of again well within this.
const LEAD_LIFE: Duration = ms(600);

pub(super) struct Station {
    listener: Listener,
    shares: u32,
    /// When a sharer last left for another node, which may not have signed in yet.
    parted: Option<Time>,
    /// Accepts for which no claim is open.
    idle: VecDeque<Caller>,
    claims: VecMap<InboxId, Claim>,
    /// Nodes on which a connection is believed to wait.
    leads: VecDeque<(Lead, Time)>,
    /// Processes that wait for the listener to become readable.
    watchers: Vec<ProcessId>,
    /// The listener's desks, in this node's order of preference.
    desks: Vec<DeskView>,
}

struct Claim {
    caller: Caller,
    lead: Lead,
    /// Or rather its lead, by whose age the connector judges it. So a lead that has outlived its
    /// connector holds the accept up for no longer than one that was fresh at the crash.
    made: Time,
}

struct DeskView {
    node: NodeId,
    /// When it was last signed in at, if it is in use.
    signed: Option<Time>,
    thinks_idle: bool,
    unanswered: Option<Time>,
    shunned_until: Time,
}

impl Station {
    pub fn new(cx: &Context, listener: Listener) -> Self {
        let mut station = Self {
            listener,
            shares: 0,
            parted: None,
            idle: VecDeque::new(),
            claims: VecMap::default(),
            leads: VecDeque::new(),
            watchers: Vec::new(),
            desks: Vec::new(),
        };
        station.choose_desks(cx);
        station
    }

    pub fn choose_desks(&mut self, cx: &Context) {
        let mut nodes = cx.roster.top(self.listener.id.0, DESKS);
        let key = Id { birth: cx.id, ..self.listener.id.0 };
        // A desk on this node costs no message, and cannot be dead.
        nodes.sort_by_key(|&node| (node != cx.id, Reverse(affinity(key, node))));
        let mut known = std::mem::take(&mut self.desks);
        for node in nodes {
            let fresh = DeskView {
                node,
                signed: None,
                thinks_idle: false,
                unanswered: None,
                shunned_until: Time::LONG_AGO,
            };
            let at = known.iter().position(|desk| desk.node == node);
            self.desks.push(at.map_or(fresh, |at| known.swap_remove(at)));
        }
    }

    pub fn share(&mut self) {
        if self.shares == 0 {
            // Its desks know only of the sharer that left, and may be about to forget that one.
            let signed = self.desks.iter_mut().filter_map(|desk| desk.signed.as_mut());
            signed.for_each(|signed| *signed = Time::LONG_AGO);
        }
        self.shares += 1;
    }

    pub fn unshare(&mut self, now: Time, parting: Parting) {
        self.shares = self.shares.saturating_sub(1);
        if parting == Parting::ToSuccessor {
            self.parted = Some(now);
        }
    }

    pub fn stop_lingering(&mut self) {
        self.parted = None;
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

    /// Whether a connection seems to wait. If not, `process` is stirred when one does.
    pub fn poll(&mut self, process: ProcessId) -> bool {
        if self.leads.is_empty() && !self.watchers.contains(&process) {
            self.watchers.push(process);
        }
        !self.leads.is_empty()
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, body: ToStation) {
        match body {
            ToStation::SignedIn => {
                self.desks
                    .iter_mut()
                    .filter(|desk| desk.node == from)
                    .for_each(|desk| desk.unanswered = None);
            }
            // A desk may reach a connector that this node does not. Claims there would keep failing.
            ToStation::Wake(lead) if cx.suspects(lead.connector) => {
                cx.watch(lead.connector, false);
            }
            ToStation::Wake(lead) => {
                if let Some(caller) = self.idle.pop_front() {
                    return self.claim(cx, caller, lead);
                }
                self.note_lead(cx, lead);
                let stalled = self.claims.iter().find(|(_, claim)| claim.is_stalled(cx));
                if let Some(claim) = stalled.map(|(it, _)| it).and_then(|it| self.claims.remove(it))
                {
                    cx.raise(Event::Unclaimed(claim.caller));
                }
                self.desks
                    .iter_mut()
                    .filter(|desk| desk.node == from)
                    .for_each(|desk| desk.thinks_idle = false);
                self.tell_desk(cx, from, ToDesk::Engaged(lead));
            }
            ToStation::Answer { claim: reads, granted, more } => {
                let Some(Claim { caller, .. }) = self.claims.remove(reads) else { return };
                let framing = self.listener.framing;
                cx.raise(match granted {
                    Some(writes) => Event::Connected { caller, framing, reads, writes },
                    None => Event::Unclaimed(caller),
                });
                if let Some(stamp) = more {
                    self.note_lead(cx, Lead::new(from, stamp));
                }
            }
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        self.leads.retain(|(lead, _)| lead.connector != node);
        for (inbox, claim) in self.claims.iter().filter(|(_, claim)| claim.lead.connector == node) {
            self.send_claim(cx, inbox, claim.lead);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.parted.take_if(|parted| cx.now.since(*parted) >= LINGER);
        self.leads.retain(|&(_, heard)| cx.now.since(heard) < LEAD_LIFE);
        for claim in self.claims.values_mut() {
            cx.watch(claim.lead.connector, false);
            claim.made = cx.waiting_since(claim.lead.connector, claim.made);
        }
        // If such a claim was granted, its connector is out of touch too, and reports the loss.
        for inbox in self.claims.keys() {
            if self.claims.get(inbox).is_some_and(|claim| cx.now.since(claim.made) >= DEADLINE) {
                cx.events
                    .extend(self.claims.remove(inbox).map(|claim| Event::Unclaimed(claim.caller)));
            }
        }
        for desk in &mut self.desks {
            if desk.unanswered.take_if(|sent| cx.now.since(*sent) >= DESK_PATIENCE).is_some() {
                cx.mark(Mark::DeskReplaced);
                desk.shunned_until = cx.now + DESK_SHUN;
            }
        }
    }

    /// Follows up leads and keeps the desks informed. Returns false once the station is not needed.
    pub fn pump(&mut self, cx: &mut Context) -> bool {
        while !self.idle.is_empty()
            && let Some((lead, heard)) = self.leads.pop_front()
            && let Some(caller) = self.idle.pop_front()
        {
            self.claim(cx, caller, lead.older(cx.now.since(heard)));
        }
        let as_of = if self.shares > 0 { Some(cx.now) } else { self.parted };
        let stalled = self.claims.values().any(|claim| claim.is_stalled(cx));
        let idle =
            self.shares > 0 && (stalled || !(self.idle.is_empty() && self.watchers.is_empty()));
        let mut order: Vec<_> = (0..self.desks.len()).collect();
        order.sort_by_key(|&at| self.desks[at].shunned_until.max(cx.now));
        for (rank, at) in order.into_iter().enumerate() {
            let desk = &mut self.desks[at];
            let body = match as_of.filter(|_| rank < SIGN_INS) {
                None if desk.signed.take().is_some() => ToDesk::SignOut,
                // A desk that thinks a busy station idle finds out from its first wake.
                Some(as_of) if desk.is_due(cx.now) || (idle && !desk.thinks_idle) => {
                    (desk.signed, desk.thinks_idle) = (Some(cx.now), idle);
                    desk.unanswered.get_or_insert(cx.now);
                    ToDesk::SignIn { idle, as_of }
                }
                _ => continue,
            };
            self.tell_desk(cx, self.desks[at].node, body);
        }
        as_of.is_some() || !self.claims.is_empty()
    }

    fn claim(&mut self, cx: &mut Context, caller: Caller, lead: Lead) {
        let inbox = cx.mint.inbox();
        self.claims.insert(inbox, Claim { caller, lead, made: cx.now - lead.age.min(DEADLINE) });
        self.send_claim(cx, inbox, lead);
    }

    fn send_claim(&self, cx: &mut Context, inbox: InboxId, Lead { connector, stamp, .. }: Lead) {
        let body = Matching::Claim { inbox, stamp };
        cx.send(connector, Message::Listener { id: self.listener.id, body });
    }

    fn note_lead(&mut self, cx: &mut Context, lead: Lead) {
        match self.leads.iter_mut().find(|(known, _)| known.connector == lead.connector) {
            Some(known) => *known = (lead, cx.now),
            None => self.leads.push_back((lead, cx.now)),
        }
        self.watchers.drain(..).for_each(|watcher| cx.stir(watcher));
    }

    fn tell_desk(&self, cx: &mut Context, desk: NodeId, body: ToDesk) {
        cx.send(desk, Message::Listener { id: self.listener.id, body: Matching::Desk(body) });
    }
}

impl Claim {
    /// Its connector has been silent for longer than a brief fault lasts. It gives way to any other.
    fn is_stalled(&self, cx: &Context) -> bool {
        cx.suspects(self.lead.connector) && cx.now.since(self.made) >= SUSPECT_UNPROVEN
    }
}

impl DeskView {
    fn is_due(&self, now: Time) -> bool {
        self.signed.is_none_or(|signed| now.since(signed) >= SIGN_IN_PERIOD)
    }
}
