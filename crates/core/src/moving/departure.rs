//! A move, on its source.

use std::mem::replace;
use std::time::Duration;

use bytes::Bytes;

use super::cargo::Cargo;
use super::{ASK_SUSPECTED, Doubt, RESERVE_PATIENCE, Winner, is_hopeless};
use crate::arbiter::{Answer, Question};
use crate::budget::Account;
use crate::call::{MoveOutcome, MoveRefusal};
use crate::context::Context;
use crate::driver::{Effect, MoveStep};
use crate::id::{MoveId, NodeId, ProcessId};
use crate::limits::{DEADLINE, RETRY, STATE_BYTES_MAX, SUSPECT_UNPROVEN, ms};
use crate::marks::Mark;
use crate::process::Processes;
use crate::time::Time;
use crate::wire::*;

/// Sooner than the target asks, so that a cut between the two leaves the process where it was.
/// Any sooner, and a target that is only short of CPU loses moves; an election at the arbiter is over by then.
const ASK_AFTER: Duration = ms(1_000);
/// A frozen process hears of no loss. So while it has one waiting, its move may stall only this long.
const URGENT_PATIENCE: Duration = ms(200);
/// From here on, peers are told to count down from the seal.
const WARN_AFTER: Duration = ms(300);
const QUIETING_MAX: Duration = ms(200);
/// Outlasts the replacement of a dead standby.
const SEALING_MAX: Duration = ms(2_000);
/// What a link sends without waiting for its receiver.
const CONGESTED_SEAL_BYTES_MAX: u64 = 128 << 10;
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
    /// What is to be remembered, for a target that may still be in doubt.
    pub winner: Option<Winner>,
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
    /// From here on the source may not resume alone.
    Sealed(Box<Seal>, Option<Doubt>),
    /// The cargo stays as the second copy until the target reports.
    Committed(Cargo, Time),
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
            winner: None,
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
            Phase::Sealed(seal, _) => Some(&seal.cargo),
            Phase::Committed(cargo, _) => Some(cargo),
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
            Phase::Copying(_, state) => ToTarget::State(state.clone()),
            Phase::Sealed(seal, None) => ToTarget::Seal(seal.clone()),
            Phase::Sealed(_, Some(_)) => ToTarget::Doubt,
            Phase::Committed(..) => ToTarget::Commit,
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
            (Phase::Sealed(_, None), ToSource::Prepared) | (Phase::Sealed(..), ToSource::Taken) => {
                self.commit(cx, processes)
            }
            // It has run the process and moved on, and the word that it had won was lost.
            (Phase::Sealed(..), ToSource::Settled { attached }) => {
                self.commit(cx, processes);
                self.settle(cx, Some(attached));
            }
            (Phase::Sealed(_, Some(_)), ToSource::Yield) => self.resume(cx, processes),
            // Not even a target that disowns the move lets the source resume: it may have run the
            // process and forgotten. And a source that has proposed itself may have won.
            (Phase::Sealed(..), _) => {}
            (Phase::Committed(..), ToSource::Settled { attached }) => {
                self.settle(cx, Some(attached))
            }
            (Phase::Committed(..), ToSource::Prepared | ToSource::Yield) => {
                self.repeat(cx, processes)
            }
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

    pub fn on_answer(&mut self, cx: &mut Context, processes: &mut Processes, answer: &Answer) {
        let Phase::Sealed(_, Some(doubt)) = &mut self.phase else { return };
        match doubt.on_answer(cx, answer) {
            Some(winner) if winner == cx.id => {
                cx.mark(Mark::SourceWon);
                self.resume(cx, processes);
            }
            Some(_) => self.commit(cx, processes),
            None => {}
        }
    }

    /// The process has died. If it is sealed, that counts only should the source resume.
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
            // A move that had to wait freezes nothing for a target that may have died meanwhile.
            Phase::Quieting(_) if settled && self.is_stale(cx) => cx.chase(self.target),
            Phase::Quieting(ticket) if settled && !self.would_crawl(cx, processes) => {
                let quiet = processes.is_quiet(self.process)
                    && Cargo::may_seal(cx, &processes.endpoints, self.process);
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
                let urgent = processes.has_news(self.process, self.losses);
                let Some(cargo) = Cargo::seal(cx, processes, self.process) else { return };
                self.step(cx, MoveStep::Sealed { buffered: cargo.bytes() });
                let question = Question { era: cx.era, subject: self.id.0 };
                self.enter(
                    cx,
                    Phase::Sealed(Box::new(Seal { ticket, question, cargo, urgent }), None),
                );
                self.repeat(cx, processes);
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
            Phase::Sealed(seal, doubt) => {
                cx.hurry();
                // Two nodes that are only slow will settle it, and the streams are to wait for that.
                if !suspected && cx.peers.is_congested(cx.now, self.target) {
                    seal.cargo.watch_peers(cx);
                    seal.cargo.vouch(cx, cx.in_touch(self.target));
                }
                // Writers wait on for a node that is slow, and cannot know that its target is gone.
                if cx.now.since(cx.in_touch(self.target).max(self.since)) >= DEADLINE {
                    seal.cargo.answer_parked(cx, processes, &ToReference::Evicted);
                }
                let overdue = || {
                    waited >= if suspected { ASK_SUSPECTED } else { ASK_AFTER }
                        || waited >= URGENT_PATIENCE
                            && (seal.urgent || seal.cargo.has_loss_due(cx, cx.id))
                };
                // A strained node is for ever just out of a pause, and its streams cannot wait.
                let awake = cx.may_suspect() || cx.peers.is_strained(cx.now);
                if doubt.is_none() && overdue() && awake {
                    cx.mark(Mark::SourceAsked);
                    cx.effects.push(Effect::MoveStep {
                        id: self.id,
                        process: self.process,
                        step: MoveStep::Asked,
                    });
                    *doubt = Some(Doubt::new(cx.now));
                }
                if is_hopeless(doubt.as_ref(), waited, self.target_dead) {
                    self.give_up(cx, processes);
                } else if doubt
                    .as_mut()
                    .is_some_and(|doubt| doubt.pursue(cx, self.id, seal.question, RETRY))
                {
                    self.repeat(cx, processes);
                }
            }
            &mut Phase::Committed(_, at) if cx.now.since(at) >= DEADLINE + DEADLINE / 4 => {
                self.settle(cx, None)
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
            && Cargo::may_seal(cx, &processes.endpoints, self.process)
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
        // After a pause, the seal waits for a proof of the target.
        if cx.now.since(cx.in_touch(self.target).max(self.begun)) >= SUSPECT_UNPROVEN {
            cx.chase(self.target);
        }
        if !processes.has_news(self.process, self.losses) {
            return None;
        }
        cx.probe(self.target);
        let urgent = *self.urgent.get_or_insert(cx.now);
        // After a pause, the probe's time and the time to catch up run side by side.
        let stalled =
            |since: Time| cx.may_suspect() && cx.now.since(since.max(urgent)) >= URGENT_PATIENCE;
        if stalled(cx.in_touch(self.target)) {
            return Some(MoveRefusal::TargetSilent);
        }
        let waits_for_standby = matches!(self.phase, Phase::Sealing(_)) && stalled(self.since);
        waits_for_standby.then_some(MoveRefusal::NotQuiet)
    }

    fn is_stale(&self, cx: &Context) -> bool {
        let unproven = cx.now.since(cx.in_touch(self.target).max(self.since));
        unproven >= WARN_AFTER && !cx.peers.is_congested(cx.now, self.target)
    }

    /// Frozen, and not yet sealed.
    fn is_frozen(&self) -> bool {
        matches!(self.phase, Phase::Freezing(_) | Phase::Copying(..) | Phase::Sealing(_))
    }

    /// The streams count down while a seal travels, so a large one waits until both nodes keep up.
    fn would_crawl(&self, cx: &Context, processes: &Processes) -> bool {
        cx.peers.is_congested(cx.now, self.target)
            && Cargo::survey(cx, &processes.endpoints, self.process).0 > CONGESTED_SEAL_BYTES_MAX
    }

    /// This node's signs of life would go on vouching for what it has sealed.
    fn warn(&mut self, cx: &mut Context) {
        let Some(cargo) = self.cargo().filter(|_| !self.warned) else { return };
        cargo.detach(cx, self.since, false);
        if let Phase::Sealed(..) = self.phase {
            cargo.inboxes.iter().for_each(|inbox| {
                inbox.tell_seats(cx, self.since, |since| ToReference::Unsettled { since })
            });
        }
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

    fn resume(&mut self, cx: &mut Context, processes: &mut Processes) {
        let Phase::Sealed(seal, _) = replace(&mut self.phase, Phase::Over) else { return };
        self.send(cx, ToTarget::Abort);
        self.winner = Some(Winner::Source);
        let inboxes = seal.cargo.inbox_ids();
        seal.cargo.inboxes.iter().for_each(|inbox| inbox.dismiss_mirrors(cx));
        seal.cargo.install(cx, processes, cx.id, self.process, true);
        inboxes
            .into_iter()
            .for_each(|inbox| processes.endpoints.inboxes.stop_expecting(cx, inbox, None));
        if self.killed {
            processes.kill(cx, self.process);
        } else {
            cx.effects.push(Effect::Thaw { id: self.id, process: self.process });
            processes.thaw(cx, self.process);
        }
        self.end(cx, MoveOutcome::Refused(MoveRefusal::TargetSilent));
    }

    fn commit(&mut self, cx: &mut Context, processes: &mut Processes) {
        let Phase::Sealed(seal, _) = replace(&mut self.phase, Phase::Over) else { return };
        self.step(cx, MoveStep::Committed);
        self.send(cx, ToTarget::Commit);
        for inbox in &seal.cargo.inboxes {
            let address = inbox.push(cx, self.target, self.since);
            processes.endpoints.inboxes.stop_expecting(cx, inbox.id, Some((address, self.since)));
        }
        cx.effects.push(Effect::Departed { id: self.id, process: self.process });
        self.phase = Phase::Committed(seal.cargo, cx.now);
    }

    /// Nobody can say who has the process. To drop it is safe whoever does.
    fn give_up(&mut self, cx: &mut Context, processes: &mut Processes) {
        if let Some(cargo) = self.cargo() {
            let since = cx.in_touch(self.target).max(self.since);
            cargo.answer_parked(cx, processes, &ToReference::Unsettled { since });
        }
        self.commit(cx, processes);
        self.settle(cx, None);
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
            self.winner = Some(Winner::Target);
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
