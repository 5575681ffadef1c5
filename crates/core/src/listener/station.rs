//! A listener on a node that has sharers of it. It signs in once for them all, and parks a claim at
//! the home for each accept.

use std::time::Duration;

use super::{Listener, SIGN_IN_PERIOD};
use crate::context::{Caller, Context, Event, Parting};
use crate::id::{InboxId, NodeId, ProcessId};
use crate::limits::{DEADLINE, LINGER, RETRY, ms};
use crate::time::Time;
use crate::vec_map::VecMap;
use crate::wire::{Lead, Matching, Message, ToHome, ToStation};

/// A connection that still waits is heard of again well within this.
const PENDING_LIFE: Duration = ms(600);

pub(super) struct Station {
    listener: Listener,
    shares: u32,
    /// When a sharer last left for another node, which may not have signed in yet.
    parted: Option<Time>,
    /// Accepts for which no claim is open yet.
    idle: Vec<Caller>,
    claims: VecMap<InboxId, Claim>,
    /// When the home last said that a connection waits.
    pending: Option<Time>,
    /// Processes that wait for the listener to become readable.
    watchers: Vec<ProcessId>,
    home: NodeId,
    signed: Option<Time>,
}

struct Claim {
    caller: Caller,
    home: NodeId,
    stage: Stage,
    /// The start of its countdown.
    heard: Time,
}

#[derive(Clone, Copy)]
enum Stage {
    Parked,
    Unwanted,
    Recalled,
    Passed(Lead),
}

impl Station {
    pub fn new(cx: &Context, listener: Listener) -> Self {
        Self {
            home: listener.home(cx),
            listener,
            shares: 0,
            parted: None,
            idle: Vec::new(),
            claims: VecMap::default(),
            pending: None,
            watchers: Vec::new(),
            signed: None,
        }
    }

    pub fn choose_home(&mut self, cx: &Context) {
        let former = std::mem::replace(&mut self.home, self.listener.home(cx));
        if former != self.home {
            self.start_over();
        }
    }

    pub fn share(&mut self) {
        if self.shares == 0 {
            self.signed = None;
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

    /// Safe to repeat.
    pub fn accept(&mut self, caller: Caller) {
        if !self.idle.contains(&caller) && self.claims.values().all(|it| it.caller != caller) {
            self.idle.push(caller);
        }
    }

    /// Returns false if a claim is open for it, which must come back from the home first.
    pub fn withdraw(&mut self, caller: Caller) -> bool {
        self.idle.retain(|&idle| idle != caller);
        let claim = self.claims.values_mut().find(|claim| claim.caller == caller);
        claim.map(Claim::withdraw).is_none()
    }

    pub fn has_claim_for(&self, process: ProcessId) -> bool {
        self.claims.values().any(|claim| claim.caller.process == process)
    }

    /// Whether a connection seems to wait. If not, `process` is stirred when one does.
    pub fn poll(&mut self, process: ProcessId) -> bool {
        if self.pending.is_none() && !self.watchers.contains(&process) {
            self.watchers.push(process);
            self.signed = None;
        }
        self.pending.is_some()
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, body: ToStation) {
        match body {
            ToStation::SignedIn => {
                let parked = |it: &&mut Claim| it.home == from && matches!(it.stage, Stage::Parked);
                self.claims.values_mut().filter(parked).for_each(|claim| claim.heard = cx.now);
            }
            ToStation::Pending => {
                self.pending = Some(cx.now);
                self.watchers.drain(..).for_each(|watcher| cx.stir(watcher));
            }
            ToStation::Passed { claim, lead } => {
                if let Some(claim) = self.claims.get_mut(claim) {
                    (claim.stage, claim.heard) = (Stage::Passed(lead), cx.now);
                }
            }
            ToStation::Answer { claim: reads, granted } => {
                let Some(Claim { caller, .. }) = self.claims.remove(reads) else { return };
                let framing = self.listener.framing;
                cx.raise(match granted {
                    Some(writes) => Event::Connected { caller, framing, reads, writes },
                    None => Event::Unclaimed(caller),
                });
            }
        }
    }

    pub fn on_reset(&mut self, node: NodeId) {
        if node == self.home {
            self.start_over();
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.parted.take_if(|parted| cx.now.since(*parted) >= LINGER);
        self.pending.take_if(|heard| cx.now.since(*heard) >= PENDING_LIFE);
        for inbox in self.claims.keys() {
            let Some(claim) = self.claims.get_mut(inbox) else { continue };
            let mut other = claim.home;
            // The connector gives a repeat the same answer.
            if let Stage::Passed(Lead { connector, stamp }) = claim.stage {
                other = connector;
                cx.watch(connector, false);
                if cx.now.since(claim.heard) >= RETRY {
                    let body = Matching::Claim { station: cx.id, inbox, stamp };
                    cx.send(connector, Message::Listener { id: self.listener.id, body });
                }
            }
            claim.heard = cx.waiting_since(other, claim.heard);
            // If such a claim was granted, its connector is out of touch too, and reports the loss.
            if cx.now.since(claim.heard) >= DEADLINE {
                let (caller, home) = (claim.caller, claim.home);
                self.claims.remove(inbox);
                self.tell(cx, home, ToHome::Recall(inbox));
                cx.raise(Event::Unclaimed(caller));
            }
        }
    }

    /// Keeps the home informed. Returns false once the station is not needed.
    pub fn pump(&mut self, cx: &mut Context) -> bool {
        let as_of = if self.shares > 0 { Some(cx.now) } else { self.parted };
        match as_of {
            None if self.signed.take().is_some() => self.tell(cx, self.home, ToHome::SignOut),
            Some(as_of) if self.signed.is_none_or(|at| cx.now.since(at) >= SIGN_IN_PERIOD) => {
                self.signed = Some(cx.now);
                let watching = !self.watchers.is_empty();
                self.tell(cx, self.home, ToHome::SignIn { watching, as_of });
            }
            _ => {}
        }
        for caller in std::mem::take(&mut self.idle) {
            let (inbox, home) = (cx.mint.inbox(), self.home);
            self.claims.insert(inbox, Claim { caller, home, stage: Stage::Parked, heard: cx.now });
            self.pending = None;
            self.tell(cx, home, ToHome::Claim(inbox));
        }
        for inbox in self.claims.keys() {
            if let Some(claim) = self.claims.get_mut(inbox)
                && let Stage::Unwanted = claim.stage
            {
                claim.stage = Stage::Recalled;
                let home = claim.home;
                self.tell(cx, home, ToHome::Recall(inbox));
            }
        }
        as_of.is_some() || !self.claims.is_empty()
    }

    fn start_over(&mut self) {
        self.signed = None;
        self.claims.values_mut().for_each(Claim::withdraw);
    }

    fn tell(&self, cx: &mut Context, home: NodeId, body: ToHome) {
        cx.send(home, Message::Listener { id: self.listener.id, body: Matching::Home(body) });
    }
}

impl Claim {
    fn withdraw(&mut self) {
        if let Stage::Parked = self.stage {
            self.stage = Stage::Unwanted;
        }
    }
}
