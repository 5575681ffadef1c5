//! Moves of processes to and from this node: copy, seal, settled.
//!
//! The seal is itself the commit. No move is ever in doubt and none needs the arbiter, but around the
//! seal the crash of either node loses the process.

mod arrival;
mod cargo;
mod departure;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use self::arrival::Arrival;
pub(crate) use self::cargo::Cargo;
use self::departure::Departure;
use crate::budget::{Account, Held};
use crate::call::{MoveOutcome, MoveRefusal};
use crate::context::Context;
use crate::driver::Effect;
use crate::id::{MoveId, NodeId, ProcessId};
use crate::limits::ms;
use crate::marks::Mark;
use crate::process::Processes;
use crate::roster::Duty;
use crate::time::Time;
use crate::wire::{Message, ToSource, ToTarget};

/// Outlasts a short pause or cut.
const RESERVE_PATIENCE: Duration = ms(2_500);
/// How long each side waits for the other around the seal. The streams are lost long before.
const SEAL_PATIENCE: Duration = ms(30_000);
const MOVES_MAX: usize = 10_000;

#[derive(Default)]
pub(crate) struct Moves {
    departures: BTreeMap<MoveId, Departure>,
    arrivals: BTreeMap<MoveId, Arrival>,
    /// Moves whose phase ends by something other than a message of their own.
    waiting: BTreeSet<MoveId>,
    /// Moves that this node gave up as their target.
    given_up: BTreeMap<MoveId, Time>,
}

impl Moves {
    pub fn len(&self) -> usize {
        self.departures.len() + self.arrivals.len() + self.given_up.len()
    }

    /// Those for which another node may still need this one.
    pub fn unfinished(&self) -> usize {
        self.departures.len() + self.arrivals.len()
    }

    pub fn cargoes(&self) -> impl Iterator<Item = &Cargo> {
        self.departures.values().filter_map(Departure::cargo)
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
        if let ToSource::Ticket(_) | ToSource::Ready = body {
            cx.send(from, Message::ToTarget { id, body: ToTarget::Abort });
        }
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
        let body = match (self.given_up.get(&id), body) {
            (_, ToTarget::Reserve { .. }) if cx.duty != Duty::Open => {
                ToSource::Refuse(MoveRefusal::Cordoned)
            }
            (_, ToTarget::Reserve { bytes, .. }) if full || bytes > free => {
                ToSource::Refuse(MoveRefusal::TargetFull { free, held: bytes })
            }
            (_, ToTarget::Reserve { account, bytes, references, .. })
                if !cx.budget.has_bytes_for(account, bytes)
                    || !cx.budget.has_references_for(account, references) =>
            {
                ToSource::Refuse(MoveRefusal::OverQuota)
            }
            (_, ToTarget::Reserve { process, account, bytes, references, peers }) => {
                let held = Held { bytes, references };
                let arrival = Arrival::begin(cx, from, id, process, (account, held), peers);
                self.arrivals.insert(id, arrival);
                self.waiting.insert(id);
                return cx.budget.record(account, Held::NOTHING, held);
            }
            (_, ToTarget::State(_)) | (Some(_), ToTarget::Seal(_)) => {
                ToSource::Refuse(MoveRefusal::TargetSilent)
            }
            // Only a target that was ready gets a seal, so it has run the process.
            (None, ToTarget::Seal(_)) => ToSource::Settled { attached: false },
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

    pub fn on_restored(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        id: MoveId,
        result: Result<(), String>,
    ) {
        self.arrive(cx, id, |arrival, cx| arrival.on_restored(cx, processes, result));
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

    pub fn on_superseded(&mut self, node: NodeId) {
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

    pub fn census(&mut self, cx: &mut Context) {
        // A peer that is forgotten takes its clock's offset along, and a cargo's countdowns need that.
        let targets = self.departures.values().map(|departure| departure.target);
        targets
            .chain(self.arrivals.values().map(|arrival| arrival.source))
            .for_each(|node| cx.watch(node, false));
        self.given_up.retain(|_, ended| cx.now.since(*ended) < 4 * SEAL_PATIENCE);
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
        let waiting = departure.is_waiting_on_node();
        if departure.is_over() {
            self.departures.remove(&id);
        }
        self.note(id, waiting);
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
        let waiting = arrival.is_waiting_on_node();
        if arrival.gave_up {
            self.given_up.insert(id, cx.now);
        }
        if arrival.is_over() {
            self.arrivals.remove(&id);
        }
        self.note(id, waiting);
    }

    fn note(&mut self, id: MoveId, waiting: bool) {
        if waiting {
            self.waiting.insert(id);
        } else {
            self.waiting.remove(&id);
        }
    }
}
