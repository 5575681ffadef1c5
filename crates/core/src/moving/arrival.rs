//! A move, on its target.

use std::mem::replace;
use std::time::Duration;

use super::cargo::{Cargo, Unsettled};
use super::{ASK_SUSPECTED, Doubt, RESERVE_PATIENCE, Winner, is_hopeless};
use crate::arbiter::Answer;
use crate::budget::{Account, Held};
use crate::call::MoveRefusal;
use crate::context::Context;
use crate::driver::{Effect, MoveStep};
use crate::id::{MoveId, NodeId, ProcessId};
use crate::limits::{DEADLINE, RETRY, SIGN_PERIOD, ms};
use crate::marks::Mark;
use crate::process::Processes;
use crate::time::Time;
use crate::wire::*;

/// Later than the source asks; see there.
const ASK_AFTER: Duration = ms(1_250);
/// With a loss due, likewise.
const ASK_URGENTLY: Duration = ms(300);
/// A target whose question has gone unanswered this long gives way to a source that it can hear.
const YIELD_AFTER: Duration = ms(300);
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
    /// What is to be remembered, for a source that may still be in doubt.
    pub winner: Option<Winner>,
}

enum Phase {
    /// Opens links to these peers, so that no handshake falls in the time that the process is stopped.
    Linking(Vec<NodeId>),
    Reserved,
    Restoring,
    Ready,
    /// From here on the target may not discard the process alone.
    Prepared {
        seal: Box<Seal>,
        doubt: Option<Doubt>,
        yielded: bool,
    },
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
            winner: None,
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

    pub fn cargo(&self) -> Option<&Cargo> {
        if let Phase::Prepared { seal, .. } = &self.phase { Some(&seal.cargo) } else { None }
    }

    pub fn held(&self) -> Held {
        match &self.phase {
            Phase::Prepared { seal, .. } => Held { bytes: seal.cargo.bytes(), ..self.reserved },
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
                seal.cargo
                    .inboxes
                    .iter()
                    .for_each(|inbox| processes.endpoints.inboxes.expect(inbox.id));
                (self.phase, self.since) =
                    (Phase::Prepared { seal, doubt: None, yielded: false }, cx.now);
                self.step(cx, MoveStep::Prepared);
                self.send(cx, ToSource::Prepared);
            }
            (Phase::Prepared { .. }, ToTarget::Seal(_)) => self.send(cx, ToSource::Prepared),
            (Phase::Prepared { .. }, ToTarget::Commit) => self.run(cx, processes, false),
            (Phase::Settling(_), ToTarget::Doubt) => self.send(cx, ToSource::Taken),
            (Phase::Settling(_) | Phase::Over, _) => {}
            // It may have won, and the source may have heard so. It gives way, but holds on until
            // the source says which it is.
            (Phase::Prepared { doubt: Some(doubt), yielded, .. }, ToTarget::Doubt) => {
                *yielded |= cx.now.since(doubt.since) >= YIELD_AFTER;
                if *yielded {
                    cx.mark(Mark::TargetYielded);
                    self.send(cx, ToSource::Yield);
                }
            }
            // It has not asked and now never will, so the source cannot lose.
            (_, ToTarget::Doubt) => {
                cx.mark(Mark::TargetYielded);
                self.winner = Some(Winner::Source);
                self.send(cx, ToSource::Yield);
                self.discard(cx, processes);
            }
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

    pub fn on_answer(&mut self, cx: &mut Context, processes: &mut Processes, answer: &Answer) {
        let Phase::Prepared { doubt: Some(doubt), yielded, .. } = &mut self.phase else { return };
        match doubt.on_answer(cx, answer) {
            Some(winner) if winner != cx.id => self.discard(cx, processes),
            Some(_) if !*yielded => {
                cx.mark(Mark::TargetWon);
                self.winner = Some(Winner::Target);
                self.send(cx, ToSource::Taken);
                self.run(cx, processes, true);
            }
            // It has won, but the source may have taken it at its word.
            Some(_) => doubt.futile = true,
            None => {}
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
                if cx.now.since(cx.in_touch(self.source).max(self.since)) >= DEADLINE
                    || waited >= RESERVATION_MAX
                {
                    self.winner = Some(Winner::Source);
                    self.refuse(cx, processes, MoveRefusal::TargetSilent);
                } else if cx.now.since(self.reminded) >= DEADLINE {
                    // A link that broke unnoticed would otherwise keep a whole state here for minutes.
                    self.reminded = cx.now;
                    self.send(cx, ToSource::Ticket(self.ticket));
                }
            }
            Phase::Prepared { doubt, .. }
                if is_hopeless(doubt.as_ref(), waited, self.source_dead) =>
            {
                self.discard(cx, processes)
            }
            Phase::Prepared { seal, doubt, yielded } => {
                cx.hurry();
                let overdue = || {
                    waited >= if cx.suspects(self.source) { ASK_SUSPECTED } else { ASK_AFTER }
                        || waited >= ASK_URGENTLY
                            && (seal.urgent || seal.cargo.has_loss_due(cx, self.source))
                };
                if doubt.is_none() && overdue() && cx.may_suspect() {
                    cx.mark(Mark::TargetAsked);
                    cx.effects.push(Effect::MoveStep {
                        id: self.id,
                        process: self.process,
                        step: MoveStep::Asked,
                    });
                    *doubt = Some(Doubt::new(cx.now));
                }
                if doubt
                    .as_mut()
                    .is_some_and(|doubt| doubt.pursue(cx, self.id, seal.question, RETRY))
                {
                    let body = if *yielded { ToSource::Yield } else { ToSource::Prepared };
                    self.send(cx, body);
                }
            }
            // The source has stopped waiting by now.
            Phase::Settling(_) if waited >= DEADLINE + DEADLINE / 3 => self.phase = Phase::Over,
            Phase::Settling(unsettled) => unsettled.sift(&processes.endpoints),
            Phase::Over => {}
        }
    }

    fn run(&mut self, cx: &mut Context, processes: &mut Processes, announce: bool) {
        let Phase::Prepared { seal, .. } = replace(&mut self.phase, Phase::Over) else { return };
        let inboxes = seal.cargo.inbox_ids();
        let unsettled = seal.cargo.install(cx, processes, self.source, self.process, announce);
        cx.effects.push(Effect::Run { id: self.id, process: self.process });
        processes.thaw(cx, self.process);
        inboxes.into_iter().for_each(|inbox| processes.endpoints.inboxes.stop_expecting(cx, inbox));
        (self.phase, self.since) = (Phase::Settling(unsettled), cx.now);
    }

    fn refuse(&mut self, cx: &mut Context, processes: &mut Processes, refusal: MoveRefusal) {
        self.send(cx, ToSource::Refuse(refusal));
        self.discard(cx, processes);
    }

    fn discard(&mut self, cx: &mut Context, processes: &mut Processes) {
        let phase = replace(&mut self.phase, Phase::Over);
        if let Phase::Prepared { seal, .. } = &phase {
            seal.cargo
                .inboxes
                .iter()
                .for_each(|inbox| processes.endpoints.inboxes.stop_expecting(cx, inbox.id));
        }
        if let Phase::Restoring | Phase::Ready | Phase::Prepared { .. } = phase {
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
