//! A move, on its source.

use std::time::Duration;

use bytes::Bytes;

use super::cargo::Cargo;
use super::{RESERVE_PATIENCE, SEAL_PATIENCE};
use crate::budget::Account;
use crate::call::{MoveOutcome, MoveRefusal};
use crate::context::Context;
use crate::driver::{Effect, MoveStep};
use crate::id::{MoveId, NodeId, ProcessId};
use crate::limits::{DEADLINE, STATE_BYTES_MAX, SUSPECT_UNPROVEN, ms};
use crate::marks::Mark;
use crate::process::Processes;
use crate::time::Time;
use crate::wire::*;

/// A frozen process hears of no loss. So while it has one waiting, its move may stall only this long.
const URGENT_PATIENCE: Duration = ms(200);
/// From here on, peers are told to count down from the seal.
const WARN_AFTER: Duration = ms(300);
const QUIETING_MAX: Duration = ms(200);
/// Outlasts the replacement of a dead standby.
const SEALING_MAX: Duration = ms(2_000);
/// Saving and restoring a real program can be slow, but a move must end.
const COPY_MAX: Duration = ms(300_000);

pub(super) struct Departure {
    id: MoveId,
    pub process: ProcessId,
    pub account: Account,
    pub target: NodeId,
    pub target_dead: bool,
    tag: u64,
    phase: Phase,
    begun: Time,
    /// When the phase began. From the seal on, the seal's time.
    since: Time,
    killed: bool,
    quieting: Quieting,
    /// The peers have been told to count down.
    warned: bool,
    /// How many losses the process knew of when it was frozen, and since when there is another.
    losses: u64,
    urgent: Option<Time>,
}

/// Whether new calls are being parked, so that those in progress can drain.
#[derive(Clone, Copy)]
enum Quieting {
    NotYet,
    Since(Time),
    /// One of them is stuck behind a fault. The move waits for it, but the process must not.
    GivenUp,
}

enum Phase {
    Reserving,
    /// Waits for calls that cannot be sealed halfway, and for an earlier move to settle.
    Quieting(Ticket),
    Freezing(Ticket),
    Copying(Ticket, Bytes),
    /// The target is ready; waits until every reader may leave.
    Sealing(Ticket),
    /// The process is the target's. The cargo stays as the second copy until the target reports.
    Committed(Box<Seal>),
    Over,
}

impl Departure {
    pub fn begin(
        cx: &mut Context,
        processes: &mut Processes,
        process: ProcessId,
        target: NodeId,
        tag: u64,
    ) -> (MoveId, Self) {
        let id = cx.mint.id();
        let (phase, since) = (Phase::Reserving, cx.now);
        let departure = Self {
            id,
            process,
            account: processes.get(process).map_or(Account::UNLIMITED, |it| it.account),
            target,
            target_dead: false,
            tag,
            phase,
            begun: since,
            since,
            killed: false,
            quieting: Quieting::NotYet,
            warned: false,
            losses: 0,
            urgent: None,
        };
        departure.step(cx, MoveStep::Begun { target });
        departure.repeat(cx, processes);
        cx.watch(target, false);
        (id, departure)
    }

    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Over)
    }

    /// The process is here or may yet be, so no other move of it can begin.
    pub fn has_process(&self) -> bool {
        !matches!(self.phase, Phase::Committed(..) | Phase::Over)
    }

    pub fn is_waiting_on_node(&self) -> bool {
        matches!(self.phase, Phase::Quieting(_) | Phase::Sealing(_))
    }

    pub fn cargo(&self) -> Option<&Cargo> {
        match &self.phase {
            Phase::Committed(seal) => Some(&seal.cargo),
            _ => None,
        }
    }

    pub fn bytes(&self) -> u64 {
        if let Phase::Copying(_, state) = &self.phase {
            state.len() as u64
        } else {
            self.cargo().map_or(0, Cargo::bytes)
        }
    }

    /// Sends the phase's message. The target answers a repeat as it did the first, so this is also
    /// the cure for a broken link.
    pub fn repeat(&self, cx: &mut Context, processes: &Processes) {
        let body = match &self.phase {
            Phase::Reserving => {
                let (bytes, peers) = Cargo::survey(cx, &processes.endpoints, self.process);
                let Self { process, account, .. } = *self;
                let references = processes.endpoints.references.count_owned_by(process) as u64
                    + processes.get(process).map_or(0, |it| it.held().references);
                ToTarget::Reserve { process, account, bytes, references, peers }
            }
            Phase::Copying(_, state) => {
                let inboxes = Cargo::travelling(&processes.endpoints, self.process);
                self.send(cx, ToTarget::Expect(inboxes));
                ToTarget::State(state.clone())
            }
            Phase::Committed(seal) => ToTarget::Seal(seal.clone()),
            Phase::Quieting(_) | Phase::Freezing(_) | Phase::Sealing(_) | Phase::Over => return,
        };
        self.send(cx, body);
    }

    pub fn on_message(&mut self, cx: &mut Context, processes: &mut Processes, body: ToSource) {
        match (&self.phase, body) {
            (Phase::Reserving, ToSource::Ticket(ticket)) => {
                self.enter(cx, Phase::Quieting(ticket));
            }
            (&Phase::Copying(ticket, _), ToSource::Ready) => self.enter(cx, Phase::Sealing(ticket)),
            (Phase::Committed(..), ToSource::Settled { attached }) => {
                self.settle(cx, Some(attached))
            }
            (Phase::Committed(..), ToSource::Refuse(_)) => self.settle(cx, None),
            (Phase::Committed(..) | Phase::Over, _) => {}
            (_, ToSource::Refuse(refusal)) => self.call_off(cx, processes, refusal),
            _ => {} // The answer to a repeat.
        }
    }

    pub fn on_frozen(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        state: Result<Bytes, String>,
    ) {
        let Phase::Freezing(ticket) = self.phase else { return };
        let too_large = || format!("its state is over the limit of {STATE_BYTES_MAX} bytes");
        match state.and_then(|state| {
            if state.len() > STATE_BYTES_MAX { Err(too_large()) } else { Ok(state) }
        }) {
            Ok(state) => {
                self.enter(cx, Phase::Copying(ticket, state));
                self.repeat(cx, processes);
            }
            Err(reason) => self.call_off(cx, processes, MoveRefusal::SaveFailed(reason)),
        }
    }

    /// The process has died.
    pub fn on_killed(&mut self, cx: &mut Context, processes: &mut Processes) {
        self.killed = true;
        if self.cargo().is_none() {
            self.call_off(cx, processes, MoveRefusal::NoSuchProcess);
        }
    }

    /// Goes on from a phase that waits for this node itself. Nothing may be left to route.
    pub fn advance(&mut self, cx: &mut Context, processes: &mut Processes, settled: bool) {
        if processes.get(self.process).is_none_or(|process| process.is_exiting()) {
            return self.call_off(cx, processes, MoveRefusal::NoSuchProcess);
        }
        match self.phase {
            Phase::Quieting(ticket) if settled => {
                let quiet = processes.is_quiet(self.process)
                    && Cargo::may_seal(&processes.endpoints, self.process);
                if !quiet {
                    if let Quieting::NotYet = self.quieting {
                        self.quieting = Quieting::Since(cx.now);
                        processes.quiet(cx, self.process);
                    }
                    return;
                }
                processes.quiet(cx, self.process);
                processes.freeze(cx, self.process);
                self.losses = processes.losses(self.process);
                cx.effects.push(Effect::Freeze { id: self.id, process: self.process });
                self.enter(cx, Phase::Freezing(ticket));
            }
            Phase::Sealing(ticket) if self.may_seal(cx, processes) => {
                let Some(cargo) = Cargo::seal(cx, processes, self.process) else { return };
                self.step(cx, MoveStep::Sealed { buffered: cargo.bytes() });
                self.commit(cx, processes, Seal { ticket, cargo });
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, cx: &mut Context, processes: &mut Processes) {
        cx.watch(self.target, false);
        let waited = cx.now.since(self.since);
        let suspected = cx.suspects(self.target);
        if waited >= WARN_AFTER {
            self.warn(cx);
        }
        if let Some(refusal) = self.holds_up_news(cx, processes) {
            return self.call_off(cx, processes, refusal);
        }
        match &mut self.phase {
            // A target that is only paused or cut off may yet get the seal, and nobody else has it.
            Phase::Committed(_) if waited >= DEADLINE + DEADLINE / 4 => {
                if self.target_dead || waited >= SEAL_PATIENCE {
                    self.settle(cx, None)
                } else if !suspected && waited.subsec_millis() < 250 {
                    self.repeat(cx, processes)
                }
            }
            Phase::Committed(..) | Phase::Over => {}
            Phase::Quieting(_) if waited >= DEADLINE + DEADLINE / 2 => {
                self.call_off(cx, processes, MoveRefusal::NotQuiet)
            }
            Phase::Sealing(_) if waited >= SEALING_MAX => {
                self.call_off(cx, processes, MoveRefusal::NotQuiet)
            }
            Phase::Quieting(_) if matches!(self.quieting, Quieting::Since(since) if cx.now.since(since) >= QUIETING_MAX) =>
            {
                self.quieting = Quieting::GivenUp;
                processes.thaw(cx, self.process);
            }
            Phase::Reserving if waited >= RESERVE_PATIENCE + ms(1_000) => {
                self.call_off(cx, processes, MoveRefusal::TargetSilent)
            }
            _ if waited >= COPY_MAX
                || (suspected
                    && cx.now.since(cx.in_touch(self.target).max(self.since))
                        >= RESERVE_PATIENCE) =>
            {
                self.call_off(cx, processes, MoveRefusal::TargetSilent);
            }
            _ => {}
        }
    }

    /// After a pause, the word that the target is ready may be from one that has long been dead.
    fn may_seal(&self, cx: &Context, processes: &Processes) -> bool {
        cx.has_caught_up()
            && cx.now.since(cx.in_touch(self.target).max(self.begun)) < SUSPECT_UNPROVEN
            && Cargo::may_seal(&processes.endpoints, self.process)
    }

    /// Says why the move has stalled, if it keeps a frozen process from news of a loss. A move that
    /// is only slow goes on, or a large process whose peers come and go could never move.
    fn holds_up_news(&mut self, cx: &mut Context, processes: &Processes) -> Option<MoveRefusal> {
        if !self.is_frozen() {
            return None;
        }
        if cx.peers.has_hung_up(self.target) {
            return Some(MoveRefusal::TargetSilent);
        }
        cx.hurry();
        if processes.losses(self.process) <= self.losses || !cx.may_suspect() {
            return None;
        }
        cx.probe(self.target);
        let urgent = *self.urgent.get_or_insert(cx.now);
        let stalled = |since: Time| cx.now.since(since.max(urgent)) >= URGENT_PATIENCE;
        if stalled(cx.in_touch(self.target)) {
            return Some(MoveRefusal::TargetSilent);
        }
        let waits_for_standby = matches!(self.phase, Phase::Sealing(_)) && stalled(self.since);
        waits_for_standby.then_some(MoveRefusal::NotQuiet)
    }

    /// Frozen, and not yet sealed.
    fn is_frozen(&self) -> bool {
        matches!(self.phase, Phase::Freezing(_) | Phase::Copying(..) | Phase::Sealing(_))
    }

    /// This node's signs of life would go on vouching for what it has sealed.
    fn warn(&mut self, cx: &mut Context) {
        let Some(cargo) = self.cargo().filter(|_| !self.warned) else { return };
        cargo.detach(cx, self.since, false);
        self.warned = true;
    }

    fn call_off(&mut self, cx: &mut Context, processes: &mut Processes, refusal: MoveRefusal) {
        let frozen = self.is_frozen();
        let held = frozen || matches!(self.phase, Phase::Quieting(_));
        self.send(cx, ToTarget::Abort);
        if frozen && !self.killed {
            cx.effects.push(Effect::Thaw { id: self.id, process: self.process });
        }
        if held && !self.killed {
            processes.thaw(cx, self.process);
        }
        self.end(cx, MoveOutcome::Refused(refusal));
    }

    fn commit(&mut self, cx: &mut Context, processes: &mut Processes, seal: Seal) {
        self.step(cx, MoveStep::Committed);
        self.enter(cx, Phase::Committed(Box::new(seal)));
        self.repeat(cx, processes);
        for inbox in self.cargo().iter().flat_map(|cargo| &cargo.inboxes) {
            let address = inbox.push(cx, self.target, cx.now);
            processes.endpoints.inboxes.stop_expecting(cx, inbox.id, Some(address));
        }
        cx.effects.push(Effect::Departed { id: self.id, process: self.process });
    }

    /// `attached` is what the target reported, if it did.
    fn settle(&mut self, cx: &mut Context, attached: Option<bool>) {
        if attached != Some(true) {
            self.warn(cx);
        }
        self.cargo()
            .iter()
            .flat_map(|cargo| &cargo.inboxes)
            .for_each(|inbox| inbox.dismiss_mirrors(cx));
        if attached.is_some() {
            self.step(cx, MoveStep::Settled);
            self.end(cx, MoveOutcome::Completed);
        } else {
            self.end(cx, MoveOutcome::Unconfirmed);
        }
    }

    fn end(&mut self, cx: &mut Context, outcome: MoveOutcome) {
        match outcome {
            MoveOutcome::Completed => cx.mark(Mark::MoveCompleted),
            MoveOutcome::Refused(_) => cx.mark(Mark::MoveRefused),
            MoveOutcome::Unconfirmed => {}
        }
        self.phase = Phase::Over;
        cx.effects.push(Effect::MoveEnded { process: self.process, tag: self.tag, outcome });
    }

    fn enter(&mut self, cx: &Context, phase: Phase) {
        (self.phase, self.since) = (phase, cx.now);
    }

    fn send(&self, cx: &mut Context, body: ToTarget) {
        cx.send(self.target, Message::ToTarget { id: self.id, body });
    }

    fn step(&self, cx: &mut Context, step: MoveStep) {
        cx.effects.push(Effect::MoveStep { id: self.id, process: self.process, step });
    }
}
