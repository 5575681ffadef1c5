//! Keeps every slot filled: launches instances and workers, and replaces those that expire or die.

use std::collections::BTreeSet;

use driftline_history::Nanos;
use driftline_node::control::Request;
use rustc_hash::FxHashMap;

use super::casting::Casting;
use super::control::Asked;
use super::rig::{Alarm, Rig};
use super::world::{InstanceId, Life, MemberId};
use crate::clock::{MILLISECOND, now};
use crate::process::{Blueprint, Mail, Surge};
use crate::random::Random;
use crate::workload::{GroupKind, Role, Slot, Workload, instance_name};

const REPAIR_DELAY: Nanos = 200 * MILLISECOND;

pub struct Population {
    casting: Casting,
    random: Random,
    /// Arrivals a second, by group and rank.
    rates: Vec<Vec<f64>>,
    /// Each member that has not yet run, with the node on which it is being made.
    launching: FxHashMap<MemberId, u32>,
    /// An expired worker goes on until its successor has joined, so that the listener never lapses.
    predecessors: FxHashMap<MemberId, MemberId>,
    /// Launches that failed, or had no node to run on.
    vacancies: BTreeSet<Vacancy>,
    /// When a member last ended during the drain.
    pub last_exit: Nanos,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Vacancy {
    Instance(Slot),
    Worker(MemberId),
}

impl Population {
    pub fn new(workload: &Workload, casting: Casting, random: Random) -> Self {
        Self {
            casting,
            random,
            rates: workload.groups.iter().map(|group| group.instance_rates()).collect(),
            launching: FxHashMap::default(),
            predecessors: FxHashMap::default(),
            vacancies: BTreeSet::new(),
            last_exit: 0,
        }
    }

    /// Launches every slot's first instance.
    pub fn open(&mut self, rig: &mut Rig) {
        for slot in rig.world.slots() {
            self.launch(rig, slot, now());
            // Nodes need not wait for their first launch until the last one is ready.
            rig.control.flush();
        }
    }

    pub fn is_complete(&self) -> bool {
        self.launching.is_empty() && self.vacancies.is_empty()
    }

    pub fn launching(&self) -> impl Iterator<Item = MemberId> {
        self.launching.keys().copied()
    }

    /// Starts every instance's load, and its life.
    pub fn begin(&mut self, rig: &mut Rig, start: Nanos) {
        for slot in rig.world.slots() {
            let Some(instance) = rig.world.current(slot) else { continue };
            if rig.group(slot).kind == GroupKind::Listener {
                for worker in rig.world[instance].members.clone() {
                    self.set_expiry(rig, slot, start, Alarm::ExpireWorker(worker));
                }
            } else {
                self.share_load(rig, instance, start);
                self.set_expiry(rig, slot, start, Alarm::ExpireInstance(instance));
            }
        }
    }

    /// The member runs: for the first time, or after it was taken for dead.
    pub fn appeared(&mut self, rig: &mut Rig, member: MemberId) {
        self.launching.remove(&member);
        if let Some(predecessor) = self.predecessors.remove(&member) {
            stop(rig, predecessor, now());
        }
        if !is_current(rig, member) {
            stop(rig, member, now());
        }
        if let (true, Some(timeline)) = (rig.draining, rig.timeline) {
            wind_down(rig, member, timeline.end);
        }
        rig.release_mail(member);
    }

    /// The member exited, or is taken for dead.
    pub fn gone(&mut self, rig: &mut Rig, member: MemberId) {
        let was_gone = rig.world[member].life == Life::Gone;
        rig.world.gone(member);
        rig.discard_mail(member);
        self.launching.remove(&member);
        if rig.draining && !was_gone {
            self.last_exit = now();
            let exits = rig.ledger.drain.late_exits.entry(rig.world.slot(member));
            exits.or_default().push(self.last_exit);
            rig.ledger.drain.last_exits.insert(rig.world[member].node, self.last_exit);
        }
        // Real sources stop by their own clocks, so their exits may be heard before the drain begins.
        let load_has_stopped = rig.timeline.is_some_and(|it| now() >= it.end);
        if was_gone || load_has_stopped || !is_current(rig, member) {
            return;
        }
        let (instance, role) = (rig.world[member].instance, rig.world[member].role);
        let alike = |&other: &MemberId| rig.world[other].role == role;
        let mut survivors = rig.world[instance].members.iter().copied().filter(alike);
        if rig.group(rig.world.slot(member)).kind == GroupKind::Listener {
            self.replace_worker(rig, member, now());
        } else if role != Role::Relay && survivors.all(|id| rig.world[id].life == Life::Gone) {
            self.replace(rig, instance, now());
        } else if role == Role::Source {
            self.share_load(rig, instance, now());
        }
    }

    /// Gives up on the members that were being made on the node, or placed there.
    pub fn node_died(&mut self, rig: &mut Rig, node: u32) {
        let touched = |(&id, &maker): (&MemberId, &u32)| {
            (maker == node || rig.world[id].node == node).then_some(id)
        };
        let mut members: Vec<_> = self.launching.iter().filter_map(touched).collect();
        members.sort();
        for member in members {
            self.gone(rig, member);
        }
    }

    /// The member's launch was refused, and that of any others in its launcher's care.
    pub fn launch_failed(&mut self, rig: &mut Rig, member: MemberId) {
        let (instance, slot) = (rig.world[member].instance, rig.world.slot(member));
        let (members, vacancy) = match rig.group(slot).kind {
            GroupKind::Listener => (vec![member], Vacancy::Worker(member)),
            _ => (rig.world[instance].members.clone(), Vacancy::Instance(slot)),
        };
        if is_current(rig, member) {
            self.leave_vacant(rig, vacancy);
        }
        for member in members {
            if self.launching.remove(&member).is_some() {
                rig.world.gone(member);
                rig.discard_mail(member);
            }
        }
    }

    pub fn repair(&mut self, rig: &mut Rig) {
        for vacancy in std::mem::take(&mut self.vacancies) {
            match vacancy {
                Vacancy::Worker(worker) => self.replace_worker(rig, worker, now()),
                Vacancy::Instance(slot) => {
                    if let Some(instance) = rig.world.current(slot) {
                        self.replace(rig, instance, now());
                    }
                }
            }
        }
    }

    /// Arrivals up to `at` are the old instance's, and later ones wait for the new one.
    pub fn replace(&mut self, rig: &mut Rig, instance: InstanceId, at: Nanos) {
        let slot = rig.world[instance].slot;
        if rig.draining || rig.world.current(slot) != Some(instance) {
            return;
        }
        for source in rig.sources(instance) {
            stop(rig, source, at);
        }
        self.launch(rig, slot, at);
    }

    pub fn replace_worker(&mut self, rig: &mut Rig, worker: MemberId, at: Nanos) {
        if rig.draining || !is_current(rig, worker) {
            return;
        }
        let (instance, position) = (rig.world[worker].instance, rig.world[worker].position);
        let Some(successor) = self.launch_worker(rig, instance, position, at) else {
            return self.leave_vacant(rig, Vacancy::Worker(worker));
        };
        let serving = self.predecessors.remove(&worker).unwrap_or(worker);
        self.predecessors.insert(successor, serving);
    }

    fn launch(&mut self, rig: &mut Rig, slot: Slot, at: Nanos) {
        let group = rig.group(slot);
        let positions = 0..group.shape().processes();
        let first = self.casting.deal(&rig.world, slot.group);
        let Some(first) = first else { return self.leave_vacant(rig, Vacancy::Instance(slot)) };
        self.vacancies.remove(&Vacancy::Instance(slot));
        let instance = rig.world.add_instance(slot);
        let mut children = Vec::new();
        for position in positions {
            let apart = position > 0 && !group.together;
            let dealt = if apart { self.casting.deal(&rig.world, slot.group) } else { None };
            let node = dealt.unwrap_or(first);
            let member = rig.world.add_member(instance, position, node);
            if group.kind == GroupKind::Listener {
                self.start_worker(rig, member);
            } else if let Some(id) = rig.world.node_id(node) {
                self.launching.insert(member, first);
                children.push((self.casting.brief(&rig.world, member), id));
            }
        }
        if group.kind == GroupKind::Listener {
            return;
        }
        let blueprint = Blueprint { name: instance_name(rig.world.workload, slot), children };
        rig.control.ask(first, Asked::Launcher(instance), Request::Launch(blueprint.launch()));
        if rig.timeline.is_some() {
            self.share_load(rig, instance, at);
            self.set_expiry(rig, slot, at, Alarm::ExpireInstance(instance));
        }
    }

    fn launch_worker(
        &mut self,
        rig: &mut Rig,
        instance: InstanceId,
        position: u32,
        at: Nanos,
    ) -> Option<MemberId> {
        let slot = rig.world[instance].slot;
        let node = self.casting.deal(&rig.world, slot.group)?;
        let worker = rig.world.add_member(instance, position, node);
        self.start_worker(rig, worker);
        self.set_expiry(rig, slot, at, Alarm::ExpireWorker(worker));
        Some(worker)
    }

    /// A worker needs no launcher, since it finds its listener by name.
    fn start_worker(&mut self, rig: &mut Rig, worker: MemberId) {
        let (node, position) = (rig.world[worker].node, rig.world[worker].position);
        let command =
            format!("{} {position}", instance_name(rig.world.workload, rig.world.slot(worker)));
        let launch = self.casting.brief(&rig.world, worker).launch(command);
        self.launching.insert(worker, node);
        rig.control.ask(node, Asked::Worker(worker), Request::Launch(launch));
    }

    /// Poisson arrivals that each go to a random source are Poisson at each source.
    fn share_load(&self, rig: &mut Rig, instance: InstanceId, from: Nanos) {
        let (Slot { group, rank }, sources) = (rig.world[instance].slot, rig.sources(instance));
        let rate = self.rates[group][rank] / sources.len() as f64;
        if rate > 0.0 || rig.world.workload.groups[group].bulk {
            let surge = rig.timeline.and_then(|it| Surge::of(rig.world.workload, it));
            sources
                .into_iter()
                .for_each(|source| rig.mail(source, Mail::Load { from, rate, surge }));
        }
    }

    fn set_expiry(&mut self, rig: &mut Rig, slot: Slot, born: Nanos, alarm: Alarm) {
        let life = rig.group(slot).life_s.and_then(|mean| self.random.gap(1.0 / mean));
        let expiry = life.map(|life| born + life);
        if let Some(at) = expiry.filter(|&at| rig.timeline.is_some_and(|it| at < it.end)) {
            rig.agenda.add(at, alarm);
        }
    }

    fn leave_vacant(&mut self, rig: &mut Rig, vacancy: Vacancy) {
        if self.vacancies.is_empty() {
            rig.agenda.add(now() + REPAIR_DELAY, Alarm::Repair);
        }
        self.vacancies.insert(vacancy);
    }
}

/// Tells a member what it must know now that the load has stopped. Workers stop later, once the
/// last client is served.
pub fn wind_down(rig: &mut Rig, member: MemberId, end: Nanos) {
    let group = rig.group(rig.world.slot(member));
    match rig.world[member].role {
        Role::Source if is_current(rig, member) => rig.mail(member, Mail::Stop(end)),
        Role::Sink if group.is_back_pressured() => rig.mail(member, Mail::LiftLimits),
        Role::Source | Role::Relay | Role::Sink => {}
    }
    if rig.clients.are_finished() && group.kind == GroupKind::Listener {
        stop(rig, member, end);
    }
}

/// Only sources and workers are stopped. The others end with their streams.
pub fn stop(rig: &mut Rig, member: MemberId, at: Nanos) {
    let is_worker = rig.group(rig.world.slot(member)).kind == GroupKind::Listener;
    if rig.world[member].life != Life::Gone && (is_worker || rig.world[member].role == Role::Source)
    {
        rig.mail(member, Mail::Stop(at));
    }
}

/// Neither the member nor its instance has been replaced.
fn is_current(rig: &Rig, member: MemberId) -> bool {
    let (instance, position) = (rig.world[member].instance, rig.world[member].position);
    rig.world.current(rig.world[instance].slot) == Some(instance)
        && rig.world[instance].members[position as usize] == member
}
