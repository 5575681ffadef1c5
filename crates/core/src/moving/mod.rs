//! Moves of processes to and from this node: copy, seal, prepared, commit, settled.
//!
//! `models/move.pml` checks the part from the seal on.

mod arrival;
mod cargo;
mod departure;
mod doubt;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use self::arrival::Arrival;
use self::departure::Departure;
use self::doubt::Winner;
use crate::arbiter::{Answer, Era};
use crate::budget::{Account, Held};
use crate::call::{MoveOutcome, MoveRefusal};
use crate::context::Context;
use crate::driver::Effect;
use crate::id::{InboxId, ListenerId, MoveId, NodeId, ProcessId, ReferenceId};
use crate::marks::Mark;
use crate::process::Processes;
use crate::roster::Duty;
use crate::time::Time;
use crate::timing::DOUBT_MAX;
use crate::wire::{Cargo, Message, ToSource, ToTarget};

const MOVES_MAX: usize = 10_000;

#[derive(Default)]
pub(crate) struct Moves {
    departures: BTreeMap<MoveId, Departure>,
    arrivals: BTreeMap<MoveId, Arrival>,
    /// Moves whose phase ends by something other than a message of their own.
    waiting: BTreeSet<MoveId>,
    /// How moves ended that the other side may not know to have ended.
    remembered: BTreeMap<MoveId, (Winner, Time)>,
    /// When the arbiter last dropped questions before their time, while a doubt can be that old.
    amnesia: Option<Time>,
    /// Nodes that are known to be dead, and since when, for as long.
    superseded: BTreeMap<NodeId, Time>,
    /// Those of them that left here, with their targets. One that gave way waits for our word alone.
    unconfirmed: BTreeMap<MoveId, NodeId>,
}

impl Moves {
    pub fn len(&self) -> usize {
        self.departures.len() + self.arrivals.len() + self.remembered.len()
    }

    /// Those for which another node may still need this one.
    pub fn unfinished(&self, cx: &Context) -> usize {
        let awaited = self.unconfirmed.values().filter(|&&target| self.may_need_us(cx, target));
        self.departures.len() + self.arrivals.len() + awaited.count() + self.yielded(cx).count()
    }

    pub fn cargoes(&self) -> impl Iterator<Item = &Cargo> {
        self.departures
            .values()
            .filter_map(Departure::cargo)
            .chain(self.arrivals.values().filter_map(Arrival::cargo))
    }

    /// Whether the reference is sealed or prepared here, in a move whose end is still awaited.
    pub fn may_bring(&self, reference: ReferenceId) -> bool {
        let sealed = self.departures.values().filter_map(Departure::awaited_cargo);
        let prepared = self.arrivals.values().filter_map(Arrival::awaited_cargo);
        sealed.chain(prepared).any(|cargo| cargo.has(reference))
    }

    pub fn may_bring_inbox(&self, inbox: InboxId) -> bool {
        self.prepared().any(|cargo| cargo.inboxes.iter().any(|it| it.id == inbox))
    }

    pub fn may_bring_listener(&self, id: ListenerId) -> bool {
        self.prepared().any(|cargo| cargo.has_listener(id))
    }

    fn prepared(&self) -> impl Iterator<Item = &Cargo> {
        self.arrivals.values().filter_map(Arrival::cargo)
    }

    /// The nodes from which an answer or a loss is awaited.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let targets = self.departures.values().map(|departure| departure.target);
        let sources = self.arrivals.values().map(|arrival| arrival.source);
        targets.chain(sources).chain(self.cargoes().flat_map(Cargo::nodes))
    }

    pub fn begin(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        process: ProcessId,
        target: NodeId,
        tag: u64,
    ) {
        let refusal = if self.departure_of(process).is_some() {
            MoveRefusal::AlreadyMoving
        } else if processes.get(process).is_none_or(|process| process.is_exiting()) {
            MoveRefusal::NoSuchProcess
        } else if target == cx.id {
            MoveRefusal::AlreadyThere
        } else if !cx.roster.contains(target) {
            MoveRefusal::NoSuchNode(target)
        } else {
            let (id, departure) = Departure::begin(cx, processes, process, target, tag);
            return drop(self.departures.insert(id, departure));
        };
        cx.effects.push(Effect::MoveEnded { process, tag, outcome: MoveOutcome::Refused(refusal) });
    }

    pub fn on_to_source(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        from: NodeId,
        id: MoveId,
        body: ToSource,
    ) {
        if self.departures.get(&id).is_some_and(|departure| departure.target == from) {
            return self.depart(cx, id, |departure, cx| departure.on_message(cx, processes, body));
        }
        if let ToSource::Settled { .. } = body {
            self.unconfirmed.remove(&id);
        }
        let body = match (self.remembered.get(&id), body) {
            (Some((Winner::Target, _)), ToSource::Prepared | ToSource::Yield) => ToTarget::Commit,
            (Some((Winner::Source, _)), ToSource::Prepared | ToSource::Yield) => ToTarget::Abort,
            (None | Some((Winner::Source, _)), ToSource::Ticket(_) | ToSource::Ready { .. }) => {
                ToTarget::Abort
            }
            _ => return,
        };
        cx.send(from, Message::ToTarget { id, body });
    }

    pub fn on_to_target(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        from: NodeId,
        id: MoveId,
        body: ToTarget,
    ) {
        if id.0.birth != from {
            return;
        }
        if self.arrivals.contains_key(&id) {
            return self.arrive(cx, id, |arrival, cx| arrival.on_message(cx, processes, body));
        }
        let free = cx.budget.free_bytes(Account::UNLIMITED);
        let full = free == 0 || self.arrivals.len() >= MOVES_MAX;
        let body = match (self.remembered.get(&id), body) {
            (_, ToTarget::Reserve { .. }) if cx.duty != Duty::Open => {
                ToSource::Refuse(MoveRefusal::Cordoned)
            }
            (_, ToTarget::Reserve { bytes, .. }) if full || bytes > free => {
                ToSource::Refuse(MoveRefusal::TargetFull { free, held: bytes })
            }
            (_, ToTarget::Reserve { account, bytes, references, .. })
                if !cx.budget.has_bytes_for(account, bytes)
                    || !cx.budget.has_references_for(account, references)
                    || cx.budget.is_crowded_out(account, references) =>
            {
                ToSource::Refuse(MoveRefusal::OverQuota)
            }
            (_, ToTarget::Reserve { process, account, bytes, references, peers }) => {
                let held = Held { references, ..Held::bytes(bytes) };
                let arrival = Arrival::begin(cx, from, id, process, (account, held), peers);
                self.arrivals.insert(id, arrival);
                self.waiting.insert(id);
                return cx.budget.record(account, Held::NOTHING, held);
            }
            (Some((Winner::Source, _)), ToTarget::Doubt) => ToSource::Yield,
            (Some((Winner::Source, _)), ToTarget::Abort) => {
                self.remembered.remove(&id);
                return;
            }
            (Some((Winner::Target, _)), ToTarget::Doubt | ToTarget::Seal(_)) => {
                ToSource::Settled { attached: false }
            }
            (_, ToTarget::State(_) | ToTarget::Seal(_)) => {
                ToSource::Refuse(MoveRefusal::TargetSilent)
            }
            // Only a target that was prepared is told to commit, so it has run the process.
            (_, ToTarget::Commit) => ToSource::Settled { attached: false },
            _ => return,
        };
        cx.send(from, Message::ToSource { id, body });
    }

    pub fn on_frozen(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        id: MoveId,
        state: Result<Bytes, String>,
    ) {
        self.depart(cx, id, |departure, cx| departure.on_frozen(cx, processes, state));
    }

    pub fn on_charge(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        id: MoveId,
        account: Account,
    ) {
        self.arrive(cx, id, |arrival, cx| arrival.on_charge(cx, processes, account));
    }

    pub fn on_restored(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        id: MoveId,
        result: Result<(), String>,
    ) {
        self.arrive(cx, id, |arrival, cx| arrival.on_restored(cx, processes, result));
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        id: MoveId,
        answer: &Answer,
    ) {
        self.depart(cx, id, |departure, cx| departure.on_answer(cx, processes, answer));
        self.arrive(cx, id, |arrival, cx| arrival.on_answer(cx, processes, answer));
    }

    pub fn on_killed(&mut self, cx: &mut Context, processes: &mut Processes, process: ProcessId) {
        if let Some(id) = self.departure_of(process) {
            self.depart(cx, id, |departure, cx| departure.on_killed(cx, processes));
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, processes: &Processes, node: NodeId) {
        for departure in self.departures.values().filter(|departure| departure.target == node) {
            cx.mark(Mark::MoveRepeated);
            departure.repeat(cx, processes);
        }
        self.arrivals.values().for_each(|arrival| arrival.on_reset(cx, node));
    }

    pub fn on_lost(&mut self, cx: &mut Context, processes: &mut Processes, node: NodeId) {
        for id in self.departures.keys().copied().collect::<Vec<_>>() {
            self.depart(cx, id, |departure, cx| match departure.target == node {
                true => departure.on_target_lost(cx, processes),
                false => departure.on_peer_lost(cx, node),
            });
        }
        for id in self.arrivals.keys().copied().collect::<Vec<_>>() {
            self.arrive(cx, id, |arrival, cx| arrival.on_lost(cx, processes, node));
        }
    }

    pub fn on_era(&mut self, cx: &mut Context, era: Era) {
        if era.generation != cx.era.generation || era.number.saturating_sub(cx.era.number) > 1 {
            self.amnesia = Some(cx.now);
        }
        cx.era = era;
    }

    pub fn on_superseded(&mut self, now: Time, node: NodeId) {
        self.superseded.insert(node, now);
        self.departures.values_mut().for_each(|it| it.target_dead |= it.target == node);
        self.arrivals.values_mut().for_each(|it| it.source_dead |= it.source == node);
    }

    /// Stops at the first move that leaves something to route, since a seal must find nothing in flight.
    pub fn advance(&mut self, cx: &mut Context, processes: &mut Processes) {
        for id in self.waiting.iter().copied().collect::<Vec<_>>() {
            self.arrive(cx, id, |arrival, cx| arrival.advance(cx, processes));
        }
        for id in self.waiting.iter().copied().collect::<Vec<_>>() {
            let Some(process) = self.departures.get(&id).map(|departure| departure.process) else {
                continue;
            };
            let mut earlier = self.waiting.iter().filter_map(|id| self.arrivals.get(id));
            let settled =
                !earlier.any(|arrival| arrival.process == process && arrival.is_settling());
            self.depart(cx, id, |departure, cx| departure.advance(cx, processes, settled));
            if !cx.events.is_empty() {
                return;
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, processes: &mut Processes) {
        for id in self.departures.keys().copied().collect::<Vec<_>>() {
            self.depart(cx, id, |departure, cx| departure.tick(cx, processes));
        }
        for id in self.arrivals.keys().copied().collect::<Vec<_>>() {
            self.arrive(cx, id, |arrival, cx| arrival.tick(cx, processes));
        }
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        if cx.duty == Duty::Draining {
            // A source that is done with the move answers this with an abort.
            for id in self.yielded(cx).collect::<Vec<_>>() {
                cx.send(id.0.birth, Message::ToSource { id, body: ToSource::Ready { room: 0 } });
            }
        }
        self.amnesia.take_if(|since| cx.now.since(*since) >= DOUBT_MAX);
        self.superseded.retain(|_, since| cx.now.since(*since) < DOUBT_MAX);
        self.remembered.retain(|_, (_, ended)| cx.now.since(*ended) < DOUBT_MAX);
        self.unconfirmed.retain(|id, _| self.remembered.contains_key(id));
        for (&id, &target) in &self.unconfirmed {
            if cx.duty == Duty::Draining && cx.roster.contains(target) {
                cx.send(target, Message::ToTarget { id, body: ToTarget::Commit });
            }
        }
    }

    /// Moves that this node has yielded to a source that has not said that it knows. That one may be
    /// in doubt, with an arbiter that has forgotten, and then only this node can give it its process back.
    fn yielded(&self, cx: &Context) -> impl Iterator<Item = MoveId> {
        let lost = self.remembered.iter().filter(|(_, (winner, _))| *winner == Winner::Source);
        lost.map(|(&id, _)| id).filter(|id| id.0.birth != cx.id && self.may_need_us(cx, id.0.birth))
    }

    /// A node that has left the roster is dead, or gets its verdict when it is back. But an arbiter
    /// that has forgotten has none to give.
    fn may_need_us(&self, cx: &Context, node: NodeId) -> bool {
        cx.roster.contains(node) || self.amnesia.is_some() && !self.superseded.contains_key(&node)
    }

    fn departure_of(&self, process: ProcessId) -> Option<MoveId> {
        let mut departures = self.departures.iter();
        departures
            .find(|(_, departure)| departure.process == process && departure.has_process())
            .map(|(&id, _)| id)
    }

    fn depart(
        &mut self,
        cx: &mut Context,
        id: MoveId,
        change: impl FnOnce(&mut Departure, &mut Context),
    ) {
        let Some(departure) = self.departures.get_mut(&id) else { return };
        let before = departure.bytes();
        change(departure, cx);
        cx.budget.record(departure.account, Held::bytes(before), Held::bytes(departure.bytes()));
        let (waiting, winner) = (departure.is_waiting_on_node(), departure.winner);
        if departure.is_over() {
            if winner == Some(Winner::Target) {
                self.unconfirmed.insert(id, departure.target);
            }
            self.departures.remove(&id);
        }
        self.note(cx.now, id, waiting, winner);
    }

    fn arrive(
        &mut self,
        cx: &mut Context,
        id: MoveId,
        change: impl FnOnce(&mut Arrival, &mut Context),
    ) {
        let Some(arrival) = self.arrivals.get_mut(&id) else { return };
        let before = arrival.held();
        change(arrival, cx);
        cx.budget.record(arrival.account, before, arrival.held());
        let (waiting, winner) = (arrival.is_waiting_on_node(), arrival.winner);
        if arrival.is_over() {
            self.arrivals.remove(&id);
        }
        self.note(cx.now, id, waiting, winner);
    }

    fn note(&mut self, now: Time, id: MoveId, waiting: bool, winner: Option<Winner>) {
        if waiting {
            self.waiting.insert(id);
        } else {
            self.waiting.remove(&id);
        }
        self.remembered.extend(winner.map(|winner| (id, (winner, now))));
    }
}
