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
use crate::arbiter::Answer;
use crate::budget::{Account, Held};
use crate::call::{MoveOutcome, MoveRefusal};
use crate::context::Context;
use crate::driver::{Effect, Overlap};
use crate::id::{InboxId, ListenerId, MoveId, NodeId, ProcessId, ReferenceId};
use crate::marks::Mark;
use crate::process::Processes;
use crate::roster::Duty;
use crate::stream::{Address, Party};
use crate::time::Time;
use crate::timing::CACHE_LIFE;
use crate::wire::{Cargo, LastReceipt, Message, ToSource, ToTarget};

const MOVES_MAX: usize = 10_000;

#[derive(Default)]
pub(crate) struct Moves {
    departures: BTreeMap<MoveId, Departure>,
    arrivals: BTreeMap<MoveId, Arrival>,
    /// Moves whose phase ends by something other than a message of their own.
    waiting: BTreeSet<MoveId>,
    /// How moves ended that the other side may not know to have ended, and which node that is. Each
    /// stays until that node has confirmed it or is dead. A source notes only its commits: of a move
    /// that it does not know, it says that it was called off.
    remembered: BTreeMap<MoveId, (Winner, NodeId)>,
    /// When those that have left the roster were last reminded.
    reminded_absent: Option<Time>,
}

impl Moves {
    pub fn len(&self) -> usize {
        self.departures.len() + self.arrivals.len() + self.remembered.len()
    }

    /// Those for which another node may still need this one.
    pub fn unfinished(&self, cx: &Context) -> usize {
        // One that has left the roster may be back after its verdict is forgotten. It can then keep
        // the process only on this node's word, unless the process has been run here.
        let needs_us = |&(id, &(winner, other)): &(&MoveId, &(Winner, NodeId))| {
            id.0.birth == cx.id || winner == Winner::Source || cx.roster.contains(other)
        };
        self.departures.len()
            + self.arrivals.len()
            + self.remembered.iter().filter(needs_us).count()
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

    /// The same, though its peers may have been told not to wait for it.
    pub fn has_in_doubt(&self, reference: ReferenceId) -> bool {
        let undecided = self.departures.values().filter(|departure| departure.has_process());
        let sealed = undecided.filter_map(Departure::cargo);
        sealed.chain(self.prepared()).any(|cargo| cargo.has(reference))
    }

    pub fn may_bring_inbox(&self, inbox: InboxId) -> bool {
        self.prepared().any(|cargo| cargo.inboxes.iter().any(|it| it.id == inbox))
    }

    /// The other node of a move that has the inbox sealed or prepared here, if that node is unreachable.
    pub fn unreachable_partner(&self, cx: &Context, inbox: InboxId) -> Option<NodeId> {
        let sealed = self.departures.values().map(|it| (it.target, it.awaited_cargo()));
        let prepared = self.arrivals.values().map(|it| (it.source, it.awaited_cargo()));
        let mut silent = sealed.chain(prepared).filter(|&(node, _)| cx.peers.is_unreachable(node));
        let has_inbox = |cargo: &Cargo| cargo.inboxes.iter().any(|it| it.id == inbox);
        silent.find(|(_, cargo)| cargo.is_some_and(has_inbox)).map(|(node, _)| node)
    }

    pub fn may_bring_listener(&self, id: ListenerId) -> bool {
        self.prepared().any(|cargo| cargo.has_listener(id))
    }

    /// Where the other ends of what has just arrived may have gone, from a source that cannot say.
    pub fn companions(&self, cx: &Context) -> BTreeSet<NodeId> {
        let orphans = self.arrivals.values().filter(|arrival| cx.misses(arrival.source));
        orphans.flat_map(|arrival| arrival.companions.iter().copied()).collect()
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

    /// The nodes that have yet to confirm how a move ended.
    pub fn unconfirmed(&self) -> impl Iterator<Item = NodeId> {
        self.remembered.values().map(|&(_, other)| other)
    }

    pub fn begin(
        &mut self,
        cx: &mut Context,
        processes: &mut Processes,
        process: ProcessId,
        target: NodeId,
        (tag, overlap, passes_cordon): (u64, Overlap, bool),
    ) {
        let refusal = if self.departure_of(process).is_some() {
            MoveRefusal::AlreadyMoving
        } else if processes.get(process).is_none_or(|process| process.is_exiting()) {
            MoveRefusal::NoSuchProcess
        } else if target == cx.id {
            MoveRefusal::AlreadyThere
        } else if !cx.roster.contains(target) {
            MoveRefusal::NoSuchNode(target)
        } else if processes.awaits_verdict(process) {
            MoveRefusal::NoVerdict
        } else {
            let (id, departure) = Departure::begin(
                cx,
                processes,
                process,
                target,
                (tag, overlap, passes_cordon),
                self.departures.values(),
            );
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
        let committed = self.remembered.get(&id) == Some(&(Winner::Target, from));
        let body = match body {
            _ if id.0.birth != cx.id => return,
            ToSource::Settled { .. } if committed => {
                self.remembered.remove(&id);
                return;
            }
            ToSource::Settled { .. } | ToSource::Refuse(_) => return,
            ToSource::Taken => ToTarget::Commit,
            _ if committed => ToTarget::Commit,
            _ => ToTarget::Abort,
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
        let free = cx.budget.free_bytes(Account::UNLIMITED);
        // One state may pass the budget, or a process that is larger could never move.
        if let ToTarget::State(state) = &body
            && state.len() as u64 > free
            && self.arrivals.get(&id).is_some_and(Arrival::awaits_state)
            && self.arrivals.values().any(Arrival::has_state)
        {
            let refusal = MoveRefusal::TargetFull { free, held: state.len() as u64 };
            return self.arrive(cx, id, |arrival, cx| arrival.refuse(cx, processes, refusal));
        }
        if self.arrivals.contains_key(&id) {
            return self.arrive(cx, id, |arrival, cx| arrival.on_message(cx, processes, body));
        }
        let full = free == 0 || self.arrivals.len() >= MOVES_MAX;
        let body = match (self.remembered.get(&id), body) {
            (_, ToTarget::Reserve { passes_cordon, .. })
                if cx.duty.is_leaving() || cx.duty == Duty::Cordoned && !passes_cordon =>
            {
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
            (
                _,
                ToTarget::Reserve {
                    process,
                    account,
                    bytes,
                    references,
                    peers,
                    companions,
                    seals_early,
                    ..
                },
            ) => {
                let held = Held { references, ..Held::bytes(bytes) };
                let mut arrival = Arrival::begin(cx, from, id, process, (account, held), peers);
                (arrival.companions, arrival.seals_early) = (companions, seals_early);
                self.arrivals.insert(id, arrival);
                self.waiting.insert(id);
                return cx.budget.record(account, Held::NOTHING, held);
            }
            (Some((Winner::Source, _)), ToTarget::Doubt) => {
                ToSource::Yield(MoveRefusal::TargetSilent)
            }
            (Some((Winner::Source, _)), ToTarget::Abort) => {
                self.remembered.remove(&id);
                return;
            }
            (
                Some((Winner::Target, _)),
                ToTarget::Doubt | ToTarget::State(_) | ToTarget::Seal(_),
            ) => ToSource::Settled { attached: false },
            (_, ToTarget::Forerunner(_) | ToTarget::State(_) | ToTarget::Seal(_)) => {
                ToSource::Refuse(MoveRefusal::TargetSilent)
            }
            // Only a target that was prepared is told to commit, so it has run the process.
            (_, ToTarget::Commit) => {
                self.remembered.remove(&id);
                ToSource::Settled { attached: false }
            }
            _ => return,
        };
        cx.send(from, Message::ToSource { id, body });
    }

    /// The inbox of a reference that is not on this node has moved. It may be sealed or prepared here.
    pub fn on_moved(&mut self, cx: &mut Context, inbox: InboxId, id: ReferenceId, to: Address) {
        self.departures.values_mut().for_each(|it| it.on_moved(cx, inbox, id, to));
        for cargo in self.arrivals.values_mut().filter_map(Arrival::cargo_mut) {
            cargo.readdress(cx, inbox, id, to).inspect(|it| it.announce_prepared(cx, to.node));
        }
    }

    /// The writer may be sealed here, or have just left. Its holder may be gone by the time that it asks again.
    pub fn on_stream_lost(&mut self, cx: &mut Context, writer: Party, receipt: LastReceipt) {
        self.departures.values_mut().for_each(|it| it.on_stream_lost(cx, writer, receipt));
    }

    pub fn on_forerunner(&mut self, cx: &mut Context, id: MoveId, state: Bytes) {
        self.depart(cx, id, |departure, cx| departure.on_forerunner(cx, state));
    }

    pub fn on_approached(&mut self, cx: &mut Context, id: MoveId) {
        self.depart(cx, id, |departure, cx| departure.on_approached(cx));
        self.arrive(cx, id, Arrival::on_approached);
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

    pub fn call_off(&mut self, cx: &mut Context, processes: &mut Processes, process: ProcessId) {
        if let Some(id) = self.departure_of(process) {
            self.depart(cx, id, |departure, cx| departure.on_unwanted(cx, processes));
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, processes: &Processes, node: NodeId) {
        for departure in self.departures.values().filter(|departure| departure.target == node) {
            cx.mark(Mark::MoveRepeated);
            departure.repeat(cx, processes);
        }
        self.arrivals.values().for_each(|arrival| arrival.on_reset(cx, node));
    }

    /// The moves that wait for `node` cease to. Its suspicion does that for those that are sealed.
    pub fn on_unreachable(&mut self, cx: &mut Context, processes: &mut Processes, node: NodeId) {
        for id in self.departures.keys().copied().collect::<Vec<_>>() {
            self.depart(cx, id, |departure, cx| {
                departure.tick(cx, processes);
                if departure.target == node {
                    departure.report_target(cx);
                }
            });
        }
        let orphans = self.arrivals.iter().filter(|(_, arrival)| arrival.source == node);
        for id in Vec::from_iter(orphans.map(|(&id, _)| id)) {
            self.arrive(cx, id, |arrival, cx| arrival.on_source_unreachable(cx, processes));
        }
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

    pub fn on_superseded(&mut self, node: NodeId) {
        self.remembered.retain(|_, &mut (_, other)| other != node);
        self.departures.values_mut().for_each(|it| it.target_dead |= it.target == node);
        self.arrivals.values_mut().for_each(|it| it.source_dead |= it.source == node);
    }

    /// Stops at the first move that leaves something to route, since a seal must find nothing in flight.
    pub fn advance(&mut self, cx: &mut Context, processes: &mut Processes) {
        if self.waiting.is_empty() {
            return;
        }
        let waiting = Vec::from_iter(self.waiting.iter().copied());
        let mut settling = BTreeSet::new();
        for &id in &waiting {
            self.arrive(cx, id, |arrival, cx| {
                arrival.advance(cx, processes);
                settling.extend(arrival.is_settling().then_some(arrival.process));
            });
        }
        for id in waiting {
            let Some(process) = self.departures.get(&id).map(|departure| departure.process) else {
                continue;
            };
            let settled = !settling.contains(&process);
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

    /// Repeats how each remembered move ended, which the other side's answer then confirms.
    pub fn sweep(&mut self, cx: &mut Context) {
        // The driver reports that a node has been superseded only while it is still sought.
        let all = self.reminded_absent.is_none_or(|at| cx.now.since(at) >= CACHE_LIFE);
        if all {
            self.reminded_absent = Some(cx.now);
        }
        for (&id, &(winner, other)) in &self.remembered {
            let to_source = |body| Message::ToSource { id, body };
            let message = match winner {
                _ if !all && !cx.roster.contains(other) => continue,
                _ if id.0.birth == cx.id => Message::ToTarget { id, body: ToTarget::Commit },
                Winner::Source => to_source(ToSource::Yield(MoveRefusal::TargetSilent)),
                Winner::Target => to_source(ToSource::Taken),
            };
            cx.remind(other, message);
        }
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
            let winner = departure.winner.filter(|_| !departure.target_dead);
            self.remembered.extend(winner.map(|winner| (id, (winner, departure.target))));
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
        if arrival.is_over() {
            let winner = arrival.winner.filter(|_| !arrival.source_dead);
            self.remembered.extend(winner.map(|winner| (id, (winner, arrival.source))));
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
