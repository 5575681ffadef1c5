//! A move, on its target.

use std::mem::{replace, take};
use std::time::Duration;

use super::cargo::Unsettled;
use super::doubt::{Doubt, Other, Winner, is_hopeless, is_silent, seems_dead, stop_expecting};
use crate::arbiter::{Answer, Name};
use crate::budget::{Account, Held};
use crate::call::MoveRefusal;
use crate::context::{Context, Event, Parting};
use crate::driver::{Effect, MoveStep};
use crate::id::{InboxId, MoveId, NodeId, ProcessId};
use crate::marks::Mark;
use crate::process::Processes;
use crate::time::Time;
use crate::timing::{BUSY_MAX, FAST_TICK, PROOF_PATIENCE, TARGET_HANDICAP};
use crate::wire::*;

pub(super) struct Arrival {
    id: MoveId,
    pub process: ProcessId,
    pub source: NodeId,
    pub source_dead: bool,
    pub companions: Vec<NodeId>,
    pub seals_early: bool,
    forerunner: Forerunner,
    ticket: Ticket,
    pub account: Account,
    reserved: Held,
    phase: Phase,
    /// A seal that came early, until the process is restored. Or one that names a doubtful peer, until that
    /// has answered or has failed to.
    waiting_seal: Option<Box<Seal>>,
    /// When the seal began to wait for a peer's answer, and a serial number from then.
    sealed: Option<(Time, u64)>,
    /// The nodes of its peers that have been lost while the process was prepared, or once while linking.
    lost_peers: Vec<NodeId>,
    /// Those that the source has lost since the seal. The fault may be the source's alone, so each is
    /// given up only once this node misses it too.
    lost_to_source: Vec<NodeId>,
    /// What is to be remembered, for a source that may still be in doubt.
    pub winner: Option<Winner>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Forerunner {
    None,
    Starting,
    Ready,
}

enum Phase {
    /// Opens links to these peers, so that no handshake falls in the time that the process is stopped.
    Linking(Vec<NodeId>),
    Reserved,
    /// Since then.
    Restoring(Time),
    Ready,
    /// From here on the target may not discard the process alone.
    Prepared {
        since: Time,
        seal: Box<Seal>,
        doubt: Option<Doubt>,
        /// It has told a source in doubt that it may commit.
        holding: bool,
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
        peers.retain(|&peer| peer != cx.id && !cx.peers.is_linked(cx.now, peer));
        let ticket = Ticket(cx.mint.serial());
        peers.iter().for_each(|&peer| cx.ping(peer));
        let phase = Phase::Linking(peers);
        Self {
            id,
            process,
            source,
            source_dead: false,
            companions: Vec::new(),
            seals_early: false,
            forerunner: Forerunner::None,
            ticket,
            account,
            reserved,
            phase,
            waiting_seal: None,
            sealed: None,
            lost_peers: Vec::new(),
            lost_to_source: Vec::new(),
            winner: None,
        }
    }

    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Over)
    }

    pub fn is_settling(&self) -> bool {
        matches!(self.phase, Phase::Settling(_))
    }

    pub fn awaits_state(&self) -> bool {
        matches!(self.phase, Phase::Reserved)
    }

    /// It has the process's saved state, and has yet to run it.
    pub fn has_state(&self) -> bool {
        matches!(self.phase, Phase::Restoring(_) | Phase::Ready)
    }

    pub fn is_waiting_on_node(&self) -> bool {
        matches!(self.phase, Phase::Linking(_) | Phase::Settling(_))
    }

    pub fn cargo(&self) -> Option<&Cargo> {
        if let Phase::Prepared { seal, .. } = &self.phase { Some(&seal.cargo) } else { None }
    }

    pub fn cargo_mut(&mut self) -> Option<&mut Cargo> {
        if let Phase::Prepared { seal, .. } = &mut self.phase {
            Some(&mut seal.cargo)
        } else {
            None
        }
    }

    /// The cargo, unless its peers have been told not to wait for it.
    pub fn awaited_cargo(&self) -> Option<&Cargo> {
        let forsaken = matches!(
            self.phase,
            Phase::Prepared { doubt: Some(Doubt { other: Other::Forsaken, .. }), .. }
        );
        self.cargo().filter(|_| !forsaken)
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
            (Phase::Reserved, ToTarget::Forerunner(_)) if self.forerunner == Forerunner::Ready => {
                self.send(cx, ToSource::Approached)
            }
            (_, ToTarget::Forerunner(_)) if self.forerunner == Forerunner::Starting => {}
            (Phase::Reserved, ToTarget::State(state) | ToTarget::Forerunner(state))
                if !cx.budget.has_bytes_for(self.account, state.len() as u64) =>
            {
                self.refuse(cx, processes, MoveRefusal::OverQuota)
            }
            (Phase::Reserved, ToTarget::Forerunner(state)) => {
                self.reserved.bytes = self.reserved.bytes.saturating_add(state.len() as u64);
                self.forerunner = Forerunner::Starting;
                cx.effects.push(Effect::Expect { id: self.id, process: self.process, state });
            }
            (Phase::Reserved, ToTarget::State(state)) => {
                self.reserved.bytes = self.reserved.bytes.saturating_add(state.len() as u64);
                self.phase = Phase::Restoring(cx.now);
                cx.effects.push(Effect::Restore { id: self.id, process: self.process, state });
            }
            (Phase::Restoring(_), ToTarget::Seal(seal)) if self.seals_early => {
                self.waiting_seal = Some(seal)
            }
            (Phase::Ready, ToTarget::State(_)) => self.send_ready(cx),
            (Phase::Ready, ToTarget::Seal(seal)) if seal.ticket == self.ticket => {
                // Other arrivals may have been told of the same free bytes, and have taken them.
                let (free, held) = (self.room(cx), seal.cargo.bytes());
                if held > free {
                    return self.give_way(cx, processes, MoveRefusal::TargetFull { free, held });
                }
                // The process may have new peers since the reservation, and the proof may be old.
                if let Some(&peer) = seal.peers.iter().find(|&&peer| cx.suspects(peer)) {
                    if is_silent(cx, peer, Duration::ZERO, seal.urgent) {
                        return self.give_way(cx, processes, MoveRefusal::PeerUnreachable(peer));
                    }
                    self.waiting_seal = Some(seal);
                    return;
                }
                if !seal.urgent && self.awaits_proof(cx, &seal.peers) {
                    self.waiting_seal = Some(seal);
                    return;
                }
                // So that the loss of one is known here no later than elsewhere.
                seal.cargo.nodes().for_each(|node| cx.watch(node));
                seal.cargo
                    .inboxes
                    .iter()
                    .for_each(|inbox| processes.endpoints.inboxes.expect(inbox.id));
                // The source may commit and lose this node, which has the process all the same.
                cx.events.extend(seal.cargo.names().map(Event::KeepName));
                self.step(cx, MoveStep::Prepared);
                self.send(cx, ToSource::Prepared);
                seal.cargo.announce_prepared(cx, self.source, &seal.peers);
                self.phase = Phase::Prepared { seal, since: cx.now, doubt: None, holding: false };
            }
            (Phase::Prepared { .. }, ToTarget::Seal(_)) => self.send(cx, ToSource::Prepared),
            (Phase::Prepared { .. }, ToTarget::Commit) => self.run(cx, processes, false),
            (Phase::Settling(_), ToTarget::Commit) => self.winner = None,
            (Phase::Settling(_), ToTarget::Doubt) => self.send(cx, ToSource::Taken),
            (Phase::Settling(_), ToTarget::PeerLost(node)) if node != cx.id => {
                self.lost_to_source
                    .extend(Some(node).filter(|it| !self.lost_to_source.contains(it)));
                self.tick(cx, processes)
            }
            (Phase::Settling(_), ToTarget::StreamLost(receipt)) => {
                receipt.deliver(cx, &mut processes.endpoints)
            }
            (Phase::Settling(_) | Phase::Over, _) => {}
            // Were it to give way, the source's crash before it had heard so would cost the process.
            (Phase::Prepared { holding, .. }, ToTarget::Doubt) => {
                *holding = true;
                self.send(cx, ToSource::Holding);
            }
            // It never got the seal, and now never will.
            (_, ToTarget::Doubt) => self.give_way(cx, processes, MoveRefusal::TargetSilent),
            (_, ToTarget::Abort) => self.discard(cx, processes),
            _ => {} // A repeat, whose answer is still to come.
        }
    }

    pub fn on_charge(&mut self, cx: &mut Context, processes: &mut Processes, account: Account) {
        if !matches!(self.phase, Phase::Reserved | Phase::Restoring(_)) || account == self.account {
            return;
        }
        let held @ Held { bytes, references, .. } = self.held();
        if !cx.budget.has_bytes_for(account, bytes)
            || !cx.budget.has_references_for(account, references)
            || cx.budget.is_crowded_out(account, references)
        {
            return self.refuse(cx, processes, MoveRefusal::OverQuota);
        }
        cx.budget.record(replace(&mut self.account, account), held, Held::NOTHING);
        cx.budget.record(account, Held::NOTHING, held);
    }

    pub fn on_approached(&mut self, cx: &mut Context) {
        if self.awaits_state() && self.forerunner == Forerunner::Starting {
            self.forerunner = Forerunner::Ready;
            self.send(cx, ToSource::Approached);
        }
    }

    pub fn on_restored(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        result: Result<(), String>,
    ) {
        match (&self.phase, result) {
            (Phase::Restoring(_), Ok(())) => {
                self.phase = Phase::Ready;
                match self.waiting_seal.take() {
                    Some(seal) => self.on_message(cx, processes, ToTarget::Seal(seal)),
                    None => self.send_ready(cx),
                }
            }
            (Phase::Reserved | Phase::Restoring(_), Err(reason)) => {
                self.refuse(cx, processes, MoveRefusal::RestoreFailed(reason))
            }
            _ => {}
        }
    }

    pub fn on_answer(&mut self, cx: &mut Context, processes: &mut Processes, answer: &Answer) {
        let Phase::Prepared { doubt: Some(doubt), holding, .. } = &mut self.phase else { return };
        match doubt.on_answer(cx, answer) {
            // The source may have committed before it heard that it had won.
            Some(winner) if winner != cx.id && *holding => doubt.futile = true,
            Some(winner) if winner != cx.id => {
                self.winner = Some(Winner::Source);
                self.discard(cx, processes)
            }
            Some(_) => {
                cx.mark(Mark::TargetWon);
                self.winner = Some(Winner::Target);
                self.send(cx, ToSource::Taken);
                self.run(cx, processes, true);
            }
            None => {}
        }
    }

    pub fn on_reset(&self, cx: &mut Context, node: NodeId) {
        match &self.phase {
            // The source may have called the move off, and keeps no record from which to say so again.
            Phase::Reserved if node == self.source => self.send(cx, ToSource::Ticket(self.ticket)),
            Phase::Ready if node == self.source => self.send_ready(cx),
            Phase::Prepared { doubt: None, .. } if node == self.source => {
                self.send(cx, ToSource::Prepared)
            }
            _ => {}
        }
    }

    /// Frees what is reserved for a move that has yet to be prepared.
    pub fn on_source_unreachable(&mut self, cx: &mut Context, processes: &mut Processes) {
        if let Phase::Linking(_) | Phase::Reserved | Phase::Restoring(_) | Phase::Ready = self.phase
            && cx.is_past_waiting_for(self.source)
        {
            self.refuse(cx, processes, MoveRefusal::TargetSilent);
        }
    }

    pub fn on_lost(&mut self, cx: &mut Context, processes: &mut Processes, node: NodeId) {
        match &mut self.phase {
            // That is only the end of the session from before this node's pause.
            Phase::Linking(peers)
                if peers.contains(&node)
                    && cx.peers.has_just_woken(cx.now)
                    && !self.lost_peers.contains(&node) =>
            {
                self.lost_peers.push(node)
            }
            Phase::Linking(peers) if peers.contains(&node) => {
                self.refuse(cx, processes, MoveRefusal::PeerUnreachable(node))
            }
            Phase::Restoring(_) | Phase::Ready
                if self.waiting_seal.iter().any(|it| it.peers.contains(&node))
                    && node != self.source =>
            {
                self.give_way(cx, processes, MoveRefusal::PeerUnreachable(node))
            }
            Phase::Prepared { seal, .. } if node != self.source => {
                if seal.cargo.nodes().any(|peer| peer == node) && !self.lost_peers.contains(&node) {
                    self.lost_peers.push(node);
                    seal.urgent = true;
                }
            }
            _ if node != self.source => {}
            Phase::Linking(_) | Phase::Reserved | Phase::Restoring(_) | Phase::Ready => {
                self.winner = self.may_be_sealed().then_some(Winner::Source);
                self.discard(cx, processes);
            }
            Phase::Prepared { doubt, .. } => {
                doubt
                    .get_or_insert_with(|| Doubt::new(cx, self.id, self.process))
                    .on_other_lost(cx.now);
                self.tick(cx, processes);
            }
            Phase::Settling(_) | Phase::Over => self.phase = Phase::Over,
        }
    }

    /// Goes on from a phase that waits for this node itself.
    pub fn advance(&mut self, cx: &mut Context, processes: &mut Processes) {
        match &mut self.phase {
            Phase::Linking(peers) => {
                // This follows every input, so it looks at the rest only when the last has no ping on its way.
                while peers.pop_if(|peer| cx.peers.has_echoed(*peer, self.ticket.0)).is_some() {}
                if peers.last().is_some_and(|&last| !cx.peers.is_pinged(last)) {
                    peers.retain(|&peer| !cx.peers.has_echoed(peer, self.ticket.0));
                    peers.iter().for_each(|&peer| cx.ping(peer));
                }
                if peers.is_empty() && cx.peers.is_in_step(self.source) {
                    self.lost_peers.clear();
                    self.phase = Phase::Reserved;
                    self.send(cx, ToSource::Ticket(self.ticket));
                }
            }
            Phase::Settling(unsettled) => {
                let settled = unsettled.check(cx, &processes.endpoints);
                if settled {
                    let (attached, ranks) = (unsettled.all_attached, take(&mut unsettled.ranks));
                    // The source would ask this on its next sweep, in two packets of their own.
                    if !ranks.is_empty() {
                        processes.endpoints.inboxes.on_ask_floors(cx, self.source, ranks);
                    }
                    self.phase = Phase::Over;
                    self.send(cx, ToSource::Settled { attached });
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, cx: &mut Context, processes: &mut Processes) {
        // One that was only late when it was reported may have fallen silent since.
        if cx.peers.long_round_trip(self.source).is_some() {
            self.on_source_unreachable(cx, processes);
        }
        match &mut self.phase {
            Phase::Linking(peers) => {
                peers.retain(|&peer| !cx.peers.has_echoed(peer, self.ticket.0));
                peers.iter().for_each(|&peer| cx.ping(peer));
                if let Some(&peer) = peers.iter().find(|&&peer| seems_dead(cx, peer)) {
                    self.refuse(cx, processes, MoveRefusal::PeerUnreachable(peer));
                }
            }
            Phase::Prepared { doubt, .. } if is_hopeless(doubt.as_ref(), self.source_dead) => {
                self.discard(cx, processes)
            }
            Phase::Prepared { seal, doubt, .. } => {
                if doubt.as_mut().is_some_and(|doubt| doubt.forsakes(cx.now)) {
                    stop_expecting(cx, processes, seal.cargo.inbox_ids());
                }
                // Later than the source, so that a cut between the two leaves the process where it was.
                if is_silent(cx, self.source, TARGET_HANDICAP, seal.urgent) && doubt.is_none() {
                    *doubt = Some(Doubt::new(cx, self.id, self.process));
                }
                if doubt.as_mut().is_some_and(|doubt| doubt.pursue(cx, self.id, seal.question))
                    && !cx.peers.is_unreachable(self.source)
                {
                    self.send(cx, ToSource::Prepared);
                }
            }
            Phase::Ready if let Some(seal) = self.waiting_seal.take() => {
                self.on_message(cx, processes, ToTarget::Seal(seal))
            }
            Phase::Restoring(since)
                if self.waiting_seal.is_some()
                    && cx.now.since(*since) >= BUSY_MAX
                    && !cx.peers.has_just_woken(cx.now) =>
            {
                let reason = format!("it took more than {} s", BUSY_MAX.as_secs());
                self.give_way(cx, processes, MoveRefusal::RestoreFailed(reason))
            }
            Phase::Reserved | Phase::Restoring(_) | Phase::Ready => {}
            Phase::Settling(unsettled) => {
                for &node in &self.lost_to_source {
                    if cx.misses(node) || !cx.peers.is_answering(node) {
                        unsettled.give_up(cx, &mut processes.endpoints, node);
                    } else {
                        cx.challenge(node, FAST_TICK);
                        cx.tick_soon();
                    }
                }
            }
            Phase::Over => {}
        }
    }

    /// Whether a peer has yet to answer that this node may be about to lose. The mesh counts a pause of
    /// this node against it too, and says nothing at first of one that it has only begun to watch.
    fn awaits_proof(&mut self, cx: &mut Context, peers: &[NodeId]) -> bool {
        let mut unproven = peers.to_vec();
        unproven.retain(|&peer| peer != cx.id && !cx.peers.is_linked(cx.now, peer));
        if unproven.is_empty() {
            return false;
        }
        let (since, serial) = *self.sealed.get_or_insert_with(|| {
            cx.effects.extend(unproven.iter().copied().map(Effect::Probe));
            (cx.now, cx.mint.serial())
        });
        unproven.retain(|&peer| !cx.peers.has_echoed(peer, serial));
        unproven.iter().for_each(|&peer| cx.ping(peer));
        cx.tick_next();
        !unproven.is_empty() && cx.now.since(since) < PROOF_PATIENCE
    }

    fn run(&mut self, cx: &mut Context, processes: &mut Processes, announce: bool) {
        let expected = self.expected();
        let Phase::Prepared { mut seal, since, .. } = replace(&mut self.phase, Phase::Over) else {
            return;
        };
        seal.cargo.charge_to(self.account);
        let names = seal.cargo.names().collect();
        seal.cargo.process.age_openings(since, cx.now);
        let unsettled = seal.cargo.install(cx, processes, self.source, self.process, announce);
        release(cx, names);
        cx.effects.push(Effect::Run { id: self.id, process: self.process });
        processes.thaw(cx, self.process);
        stop_expecting(cx, processes, expected);
        for &node in &self.lost_peers {
            if !cx.peers.is_answering(node) {
                unsettled.give_up(cx, &mut processes.endpoints, node);
            }
        }
        self.phase = Phase::Settling(unsettled);
    }

    /// The inboxes whose frames are parked for this move.
    fn expected(&self) -> Vec<InboxId> {
        self.awaited_cargo().map(Cargo::inbox_ids).unwrap_or_default()
    }

    pub fn refuse(&mut self, cx: &mut Context, processes: &mut Processes, refusal: MoveRefusal) {
        if self.may_be_sealed() {
            return self.give_way(cx, processes, refusal);
        }
        self.send(cx, ToSource::Refuse(refusal));
        self.discard(cx, processes);
    }

    /// Whether the source may have sealed, though this node is not prepared.
    fn may_be_sealed(&self) -> bool {
        match self.phase {
            Phase::Reserved | Phase::Restoring(_) => self.seals_early,
            Phase::Ready => true,
            _ => false,
        }
    }

    /// Lets a source that has sealed resume. Only for a target that is not prepared.
    fn give_way(&mut self, cx: &mut Context, processes: &mut Processes, refusal: MoveRefusal) {
        cx.mark(Mark::TargetYielded);
        self.winner = Some(Winner::Source);
        self.send(cx, ToSource::Yield(refusal));
        self.discard(cx, processes);
    }

    fn discard(&mut self, cx: &mut Context, processes: &mut Processes) {
        stop_expecting(cx, processes, self.expected());
        release(cx, self.cargo().into_iter().flat_map(Cargo::names).collect());
        let phase = replace(&mut self.phase, Phase::Over);
        if matches!(phase, Phase::Restoring(_) | Phase::Ready | Phase::Prepared { .. })
            || self.forerunner != Forerunner::None
        {
            cx.effects.push(Effect::Discard { id: self.id, process: self.process });
        }
    }

    fn send_ready(&self, cx: &mut Context) {
        self.send(cx, ToSource::Ready { room: self.room(cx) });
    }

    fn room(&self, cx: &Context) -> u64 {
        self.reserved.bytes.saturating_add(cx.budget.free_bytes(Account::UNLIMITED))
    }

    fn send(&self, cx: &mut Context, body: ToSource) {
        cx.send(self.source, Message::ToSource { id: self.id, body });
    }

    fn step(&self, cx: &mut Context, step: MoveStep) {
        cx.effects.push(Effect::MoveStep { id: self.id, process: self.process, step });
    }
}

/// Lets go of the names that were kept while the process was prepared.
fn release(cx: &mut Context, names: Vec<Name>) {
    cx.events.extend(names.into_iter().map(|name| Event::ReleaseName(name, Parting::ForGood)));
}
