//! A move, on its target.

use std::mem::replace;
use std::time::Duration;

use super::cargo::Unsettled;
use super::{RESERVE_PATIENCE, SEAL_PATIENCE};
use crate::budget::{Account, Held};
use crate::call::MoveRefusal;
use crate::context::Context;
use crate::driver::{Effect, MoveStep};
use crate::id::{InboxId, MoveId, NodeId, ProcessId};
use crate::limits::{DEADLINE, SIGN_PERIOD, ms};
use crate::process::Processes;
use crate::time::Time;
use crate::wire::*;

/// Outlasts the source's own limit on saving and copying.
const RESERVATION_MAX: Duration = ms(700_000);

pub(super) struct Arrival {
    id: MoveId,
    pub process: ProcessId,
    pub source: NodeId,
    pub source_dead: bool,
    ticket: Ticket,
    pub account: Account,
    reserved: Held,
    phase: Phase,
    since: Time,
    /// When it last asked whether the move is still on.
    reminded: Time,
    expected: Vec<InboxId>,
    /// It gave up by itself, so a seal that comes after all is to be refused.
    pub gave_up: bool,
}

enum Phase {
    /// Opens links to these peers, so that no handshake falls in the time that the process is stopped.
    Linking(Vec<NodeId>),
    Reserved,
    Restoring,
    Ready,
    Settling(Unsettled),
    Over,
}

impl Arrival {
    pub fn begin(
        cx: &mut Context,
        source: NodeId,
        id: MoveId,
        process: ProcessId,
        (account, reserved): (Account, Held),
        mut peers: Vec<NodeId>,
    ) -> Self {
        peers.retain(|&peer| peer != cx.id && !cx.peers.is_linked(peer, cx.now - SIGN_PERIOD));
        peers.iter().for_each(|&peer| cx.probe(peer));
        cx.watch(source, false);
        let (ticket, phase) = (Ticket(cx.mint.serial()), Phase::Linking(peers));
        Self {
            id,
            process,
            source,
            source_dead: false,
            ticket,
            account,
            reserved,
            phase,
            since: cx.now,
            reminded: cx.now,
            expected: Vec::new(),
            gave_up: false,
        }
    }

    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Over)
    }

    pub fn is_settling(&self) -> bool {
        matches!(self.phase, Phase::Settling(_))
    }

    pub fn is_waiting_on_node(&self) -> bool {
        matches!(self.phase, Phase::Linking(_) | Phase::Settling(_))
    }

    pub fn held(&self) -> Held {
        match &self.phase {
            Phase::Settling(_) | Phase::Over => Held::NOTHING,
            _ => self.reserved,
        }
    }

    pub fn on_message(&mut self, cx: &mut Context, processes: &mut Processes, body: ToTarget) {
        match (&mut self.phase, body) {
            (Phase::Reserved, ToTarget::Reserve { .. }) => {
                self.send(cx, ToSource::Ticket(self.ticket))
            }
            (Phase::Reserved, ToTarget::State(state))
                if !cx.budget.has_bytes_for(self.account, state.len() as u64) =>
            {
                self.refuse(cx, processes, MoveRefusal::OverQuota)
            }
            (Phase::Reserved, ToTarget::State(state)) => {
                self.reserved.bytes = self.reserved.bytes.saturating_add(state.len() as u64);
                self.phase = Phase::Restoring;
                cx.effects.push(Effect::Restore { id: self.id, process: self.process, state });
            }
            (Phase::Ready, ToTarget::State(_)) => self.send(cx, ToSource::Ready),
            (Phase::Ready, ToTarget::Seal(seal))
                if seal.ticket == self.ticket && seal.cargo.is_sound() =>
            {
                // The only signs so far may have sat out a pause, and would put off every countdown.
                if let Some(sealed) = seal.cargo.sealed_at() {
                    cx.peers.note_stamp(cx.now, self.source, sealed);
                }
                self.step(cx, MoveStep::Prepared);
                self.run(cx, processes, *seal);
            }
            (Phase::Reserved, ToTarget::Expect(inboxes)) if self.expected.is_empty() => {
                inboxes.iter().for_each(|&inbox| processes.endpoints.inboxes.expect(inbox));
                self.expected = inboxes;
            }
            (Phase::Settling(_) | Phase::Over, _) => {}
            (_, ToTarget::Abort) => self.discard(cx, processes),
            _ => {} // A repeat, whose answer is still to come.
        }
    }

    pub fn on_restored(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        result: Result<(), String>,
    ) {
        match (&self.phase, result) {
            (Phase::Restoring, Ok(())) => {
                self.phase = Phase::Ready;
                self.send(cx, ToSource::Ready);
            }
            (Phase::Restoring, Err(reason)) => {
                self.refuse(cx, processes, MoveRefusal::RestoreFailed(reason))
            }
            _ => {}
        }
    }

    pub fn on_reset(&self, cx: &mut Context, node: NodeId) {
        match &self.phase {
            Phase::Linking(peers) if peers.contains(&node) => cx.probe(node),
            // The source may have called the move off, and keeps no record from which to say so again.
            Phase::Reserved if node == self.source => self.send(cx, ToSource::Ticket(self.ticket)),
            Phase::Ready if node == self.source => self.send(cx, ToSource::Ready),
            _ => {}
        }
    }

    /// Goes on from a phase that waits for this node itself.
    pub fn advance(&mut self, cx: &mut Context, processes: &Processes) {
        match &mut self.phase {
            Phase::Linking(peers) => {
                peers.retain(|&peer| !cx.peers.is_linked(peer, self.since));
                if peers.is_empty() {
                    self.phase = Phase::Reserved;
                    self.send(cx, ToSource::Ticket(self.ticket));
                }
            }
            Phase::Settling(unsettled) => {
                let settled = unsettled.check(cx, &processes.endpoints);
                if settled {
                    let attached = unsettled.all_attached;
                    self.phase = Phase::Over;
                    self.send(cx, ToSource::Settled { attached });
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, cx: &mut Context, processes: &mut Processes) {
        cx.watch(self.source, false);
        let waited = cx.now.since(self.since);
        match &mut self.phase {
            Phase::Linking(peers) => {
                if let Some(&peer) = peers.first().filter(|_| waited >= RESERVE_PATIENCE) {
                    self.refuse(cx, processes, MoveRefusal::PeerUnreachable(peer));
                }
            }
            Phase::Reserved | Phase::Restoring | Phase::Ready => {
                // Once it has said that it is ready, the source may have given the process up.
                let sealable = matches!(self.phase, Phase::Ready) && !self.source_dead;
                let patience = if sealable { SEAL_PATIENCE } else { DEADLINE };
                if cx.now.since(cx.in_touch(self.source).max(self.since)) >= patience
                    || waited >= RESERVATION_MAX
                {
                    self.gave_up = true;
                    self.refuse(cx, processes, MoveRefusal::TargetSilent);
                } else if cx.now.since(self.reminded) >= DEADLINE {
                    // A link that broke unnoticed would otherwise keep a whole state here for minutes.
                    self.reminded = cx.now;
                    self.send(cx, ToSource::Ticket(self.ticket));
                }
            }
            // The source has stopped waiting by now.
            Phase::Settling(_) if waited >= DEADLINE + DEADLINE / 3 => self.phase = Phase::Over,
            Phase::Settling(unsettled) => unsettled.sift(&processes.endpoints),
            Phase::Over => {}
        }
    }

    fn run(&mut self, cx: &mut Context, processes: &mut Processes, seal: Seal) {
        let unsettled = seal.cargo.install(cx, processes, self.source, self.process, false);
        cx.effects.push(Effect::Run { id: self.id, process: self.process });
        processes.thaw(cx, self.process);
        self.stop_expecting(cx, processes);
        (self.phase, self.since) = (Phase::Settling(unsettled), cx.now);
    }

    fn stop_expecting(&mut self, cx: &mut Context, processes: &mut Processes) {
        for inbox in self.expected.drain(..) {
            processes.endpoints.inboxes.stop_expecting(cx, inbox, None);
        }
    }

    fn refuse(&mut self, cx: &mut Context, processes: &mut Processes, refusal: MoveRefusal) {
        self.send(cx, ToSource::Refuse(refusal));
        self.discard(cx, processes);
    }

    fn discard(&mut self, cx: &mut Context, processes: &mut Processes) {
        let phase = replace(&mut self.phase, Phase::Over);
        self.stop_expecting(cx, processes);
        if let Phase::Restoring | Phase::Ready = phase {
            cx.effects.push(Effect::Discard { id: self.id, process: self.process });
        }
    }

    fn send(&self, cx: &mut Context, body: ToSource) {
        cx.send(self.source, Message::ToSource { id: self.id, body });
    }

    fn step(&self, cx: &mut Context, step: MoveStep) {
        cx.effects.push(Effect::MoveStep { id: self.id, process: self.process, step });
    }
}
