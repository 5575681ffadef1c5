//! The driver of one core: its clock and ticks, and the carrying out of its effects.

use std::ops::Range;

use driftline_core::{
    Config, Duty, Effect, Frame, Input, MoveId, MoveStep, Node, NodeId, ProcessId, Query, Time,
};
use driftline_history::MoveStep as Step;
use driftline_transcript as transcript;

use super::admitting::Requests;
use super::env::{Clock, Event, HostId, Life, Machine, Presence};
use super::processes::Stage;
use super::rules::{self, Cause};
use super::{Notice, World, meshing, recording};
use crate::failure::{Checked, ensure};
use crate::time::{MS, Micros, SECOND, spread};

/// No run needs this many inputs, unless nodes are talking in circles.
const STEPS_MAX: u64 = 1_000_000;

pub(super) struct Host {
    pub core: Node,
    /// What came for the node while it was paused.
    pub backlog: Vec<Event>,
    pub requests: Requests,
    pub counts: Counts,
    /// Its endpoints whose names are another's, and since when it could have known.
    pub usurped: Vec<(driftline_core::Id, Micros)>,
    clock: Clock,
    /// The deadline that the next tick is for, and when it comes.
    tick: Option<(Time, Micros)>,
}

/// What a core has received, and what it has asked of the arbiter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub frames: u64,
    pub queries: u64,
}

impl Counts {
    pub fn since(self, earlier: Self) -> Self {
        let Self { frames, queries } = earlier;
        Self { frames: self.frames - frames, queries: self.queries - queries }
    }
}

impl Host {
    pub fn time(&self, now: Micros) -> Time {
        Time(self.clock.read(now))
    }
}

impl World {
    /// Starts a node on each of the machines. They know of each other from the start.
    pub(super) fn boot(&mut self, machines: Range<Machine>) {
        let first = self.hosts.len();
        for machine in machines {
            let host = self.env.hosts.len();
            assert!(host < rules::HOSTS_MAX || self.is_crowd(), "this run starts too many nodes");
            let salt = if self.setup.random_ids { self.env.rng.u8(16..) } else { 0 };
            self.env.add_host(machine, salt);
            let id = self.env.hosts[host].id;
            self.arbiter.enrol(&self.env, host);
            self.tenants[machine] = host;
            self.note(format_args!("node {id} starts on machine {machine}"));
        }
        for host in first..self.env.hosts.len() {
            let clock = self.env.hosts[host].clock;
            let (era, roster) = self.arbiter.briefing(&self.env, host);
            self.network.boot(&mut self.env, meshing::members(&roster));
            let config =
                Config { id: self.env.hosts[host].id, limits: self.setup.limits, era, roster };
            let core = Node::new(Time(clock.read(self.env.now)), config);
            let (backlog, requests, counts, usurped) = Default::default();
            self.hosts.push(Host { core, backlog, requests, counts, usurped, clock, tick: None });
            self.plan_tick(host);
        }
        self.arbiter.tell_all(&mut self.env);
    }

    /// Lets a paused node go on. Its tick may come before or after what has queued up for it.
    pub(super) fn wake(&mut self, host: HostId) {
        self.env.hosts[host].life = Life::Up;
        let at = self.env.now + self.env.rng.u64(..2) * self.env.rng.u64(..MS);
        self.hosts[host].tick = Some((self.hosts[host].core.next_deadline(), at));
        self.env.agenda.plan(at, Event::Tick(host));
        std::mem::take(&mut self.hosts[host].backlog)
            .into_iter()
            .for_each(|event| self.env.after(0, event));
        self.network.wake(&mut self.env, host);
    }

    pub(super) fn tick(&mut self, host: HostId) -> Checked {
        let now = self.env.now;
        let driver = &mut self.hosts[host];
        if self.env.hosts[host].life != Life::Up
            || driver.tick.take_if(|tick| tick.1 == now).is_none()
        {
            return Ok(());
        }
        if driver.time(now) < driver.core.next_deadline() {
            self.plan_tick(host);
            return Ok(());
        }
        if driver.core.duty() == Duty::Draining {
            let relaying = self.network.relaying(&self.env, host);
            self.feed_core(host, Input::Relaying(relaying))?;
        }
        self.feed_core(host, Input::Tick)?;
        let driver = &self.hosts[host];
        ensure!(
            driver.core.next_deadline() > driver.time(now),
            "bounded",
            "a tick is due again at once"
        );
        self.deliver(host)
    }

    /// Gives a core one input, carries out its effects, and checks the rules.
    pub(super) fn feed_core(&mut self, host: HostId, input: Input) -> Checked {
        let Presence { id, machine, .. } = self.env.hosts[host];
        self.steps += 1;
        ensure!(self.steps < STEPS_MAX || self.is_crowd(), "bounded", "the run goes on and on");
        self.trace.input(self.env.now, id, &input);
        if let Input::Frame { from, frame } = &input {
            let from = self.env.hosts[self.host_of(*from)?].machine;
            self.notices.push_back(Notice::Delivered { kind: frame.kind(), from, to: machine });
            if let Some(tape) = &mut self.tape {
                tape.push((from, machine, frame.clone()));
            }
        }
        if let Input::Peer { event: driftline_core::PeerEvent::Lost, .. } = input {
            self.arbiter.note_loss_by(id);
        }
        let cause = Cause::of(&input);
        let mut effects = Vec::new();
        let driver = &mut self.hosts[host];
        driver.counts.frames += u64::from(matches!(input, Input::Frame { .. }));
        driver.core.handle(driver.time(self.env.now), input, &mut effects);
        for effect in &effects {
            self.trace.effect(self.env.now, id, effect);
        }
        let cause = self.rules.judge_effects(cause, &effects)?;
        effects.into_iter().try_for_each(|effect| self.carry_out(host, effect))?;
        if !self.is_crowd() {
            self.rules.judge_state(&self.env, host, &self.hosts[host], cause)?;
            self.check_one_owner_of_each_name(host)?;
        }
        self.plan_tick(host);
        self.check_drained(host)
    }

    /// Saves a process that was told to freeze, and returns the answer for its core.
    pub(super) fn save(&mut self, host: HostId, id: MoveId) -> Checked<Input> {
        let (attempt, process) = self.processes.of_move(id)?;
        let state = process
            .state(spread(&mut self.env.rng, 0..=self.env.conditions.state_bytes as u64) as usize);
        if self.env.rng.f32() < self.env.conditions.checkpoint_failures {
            return Ok(Input::Frozen { id, state: Err("no room".to_owned()) });
        }
        // If the move was called off meanwhile, the answer comes all the same.
        if process.stage == Stage::Saving(id) {
            (process.stage, attempt.state) = (Stage::Saved(id), Some(state.clone()));
            let step = Step::Frozen { state: process.digest };
            self.recording.move_step(&self.env, host, attempt.process, id, step);
        }
        Ok(Input::Frozen { id, state: Ok(state) })
    }

    /// Gives up on the processes that no living host has any more. Returns one of them.
    pub(super) fn mourn(&mut self) -> Option<ProcessId> {
        let survives = |process| self.processes.survives(process, |host| self.env.is_alive(host));
        let lost: Vec<_> =
            self.living().filter(|(_, process)| !survives(process)).map(|(id, _)| id).collect();
        for id in &lost {
            self.note(format_args!("{id} is lost"));
            if let Stage::Saved(attempt) = self.process(*id).stage {
                self.processes.moves.entry(attempt).and_modify(|it| it.is_mourned = !it.departed);
            }
            self.processes.all.entry(*id).and_modify(|process| process.stage = Stage::Lost);
        }
        lost.first().copied()
    }

    fn plan_tick(&mut self, host: HostId) {
        let driver = &mut self.hosts[host];
        let deadline = driver.core.next_deadline();
        if driver.tick.is_some_and(|(planned, _)| planned <= deadline) {
            return;
        }
        let wait = deadline.since(driver.time(self.env.now)).as_micros() as Micros;
        // A little extra, for a clock that runs slow.
        let wait =
            wait + wait * 101 / SECOND + 2 + self.env.rng.u64(..=self.env.conditions.tick_lag);
        let at = driver.tick.map_or(Micros::MAX, |(_, at)| at).min(self.env.now + wait);
        driver.tick = Some((deadline, at));
        self.env.agenda.plan(at, Event::Tick(host));
    }

    fn carry_out(&mut self, host: HostId, effect: Effect) -> Checked {
        match effect {
            Effect::Send { to, frame } => self.send(host, to, frame)?,
            Effect::Probe(peer) => {
                let peer = self.host_of(peer)?;
                self.network.probe(&mut self.env, host, peer);
            }
            Effect::Watch(peer) => {
                let peer = self.host_of(peer)?;
                self.network.watch(&mut self.env, host, peer);
            }
            Effect::Release(peer) => {
                let peer = self.host_of(peer)?;
                self.network.release(&mut self.env, host, peer);
            }
            Effect::Query { id, query } => {
                self.hosts[host].counts.queries += 1;
                if let Query::Propose(_) | Query::Bid { .. } = query {
                    self.notices.push_back(Notice::Proposed(self.env.hosts[host].machine));
                }
                self.arbiter.ask(&mut self.env, host, id, query);
            }
            Effect::Announce(duty) => self.announce(host, duty)?,
            Effect::Roster(roster) => {
                self.network.set_roster(&mut self.env, host, meshing::members(&roster))
            }
            Effect::Complete { process, call, result } => {
                let call = self.processes.complete(host, process, call, &result)?;
                let read = self.recording.complete(&self.env, host, process, &call, &result);
                self.rules.completed(&call.request, &result, &read);
                self.notices.push_back(Notice::Completed { process, call, result });
            }
            Effect::Approach { id, .. } => {
                let forerunner = Input::Forerunner { id, state: "forerunner".into() };
                self.env.after(0, Event::Input(host, Box::new(forerunner)));
            }
            Effect::Expect { id, .. } => {
                let answer = match self.env.rng.f32() < self.env.conditions.checkpoint_failures {
                    true => Input::Restored { id, result: Err("no such program".to_owned()) },
                    false => Input::Approached(id),
                };
                let delay = spread(&mut self.env.rng, self.env.conditions.checkpoint.clone());
                self.env.after(delay, Event::Input(host, Box::new(answer)));
            }
            Effect::Freeze { id, .. } => {
                self.processes.freeze(host, id)?;
                let delay = spread(&mut self.env.rng, self.env.conditions.checkpoint.clone());
                self.env.after(delay, Event::Saved(host, id));
            }
            Effect::Restore { id, state, .. } => {
                self.processes.restore(host, id, &state)?;
                let fails = self.env.rng.f32() < self.env.conditions.checkpoint_failures;
                let result = if fails { Err("no such program".to_owned()) } else { Ok(()) };
                let delay = spread(&mut self.env.rng, self.env.conditions.checkpoint.clone());
                self.env.after(delay, Event::Input(host, Box::new(Input::Restored { id, result })));
            }
            Effect::Thaw { id, process } => {
                self.processes.thaw(host, id)?;
                self.recording.move_step(&self.env, host, process, id, Step::Thawed);
                self.notices.push_back(Notice::Running(process));
            }
            Effect::Run { id, process } => {
                self.processes.run(host, id)?;
                let step = Step::Running { state: self.process(process).digest };
                self.recording.move_step(&self.env, host, process, id, step);
                self.notices.push_back(Notice::Running(process));
            }
            Effect::Departed { id, .. } => self.destroy(host, id, Step::Departed)?,
            Effect::Discard { id, .. } => self.destroy(host, id, Step::Discarded)?,
            Effect::MoveEnded { process, tag, outcome } => {
                self.processes.end_request(host, tag, &outcome)?;
                self.recording.move_ended(&self.env, host, process, tag, &outcome);
                self.notices.push_back(Notice::MoveEnded { process, tag, outcome });
            }
            Effect::MoveStep { id, process, step } => self.move_step(host, id, process, step)?,
            Effect::Stalled { .. } => {}
            Effect::Placement(placement) => {
                let here = self.env.hosts[host].machine;
                self.notices.push_back(Notice::Placed(here, placement.clone()));
                let machine = |node| self.host_of(node).map(|host| self.env.hosts[host].machine);
                let number =
                    |node| machine(node).map_or(driftline_history::Node::OUTSIDE, recording::node);
                let placement = transcript::placement(placement, number);
                self.recording.placement(&self.env, host, placement);
            }
        }
        Ok(())
    }

    fn send(&mut self, host: HostId, to: NodeId, mut frame: Frame) -> Checked {
        let to = self.host_of(to)?;
        ensure!(to != host, "driver contract", "a node sent itself {frame:?}");
        if self.env.conditions.encode {
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            ensure!(let Ok(decoded) = Frame::decode(&bytes), "encoding", "{frame:?} does not decode");
            let is_urgent = Frame::begins_urgent(&bytes[..bytes.len().min(Frame::HEAD_BYTES)]);
            ensure!(is_urgent == frame.is_urgent(), "encoding", "the head of {frame:?} misleads");
            frame = decoded;
        }
        self.network.send(&mut self.env, host, to, frame);
        Ok(())
    }

    fn move_step(
        &mut self,
        host: HostId,
        id: MoveId,
        process: ProcessId,
        step: MoveStep,
    ) -> Checked {
        if let MoveStep::Begun { target } = step {
            self.processes.begin(id, process, host, self.host_of(target)?);
        }
        let (attempt, _) = self.processes.of_move(id)?;
        attempt.prepared |= step == MoveStep::Prepared;
        let [source, target] =
            [attempt.source, attempt.target].map(|host| self.env.hosts[host].machine);
        let named = transcript::move_step(step, |_| recording::node(target));
        self.recording.move_step(&self.env, host, process, id, named);
        self.notices.push_back(Notice::MoveStep { process, step, source, target });
        Ok(())
    }

    /// One side of a move destroys its copy of the process. If that was the last, the other side
    /// must have crashed while the process was rightly its own.
    fn destroy(&mut self, host: HostId, id: MoveId, step: Step) -> Checked {
        let (attempt, _) = self.processes.of_move(id)?;
        let on_source = step == Step::Departed;
        *if on_source { &mut attempt.departed } else { &mut attempt.image } = on_source;
        let (process, prepared) = (attempt.process, attempt.prepared);
        let other = if on_source { attempt.target } else { attempt.source };
        self.recording.move_step(&self.env, host, process, id, step);
        // A crowd has too many processes to look at them all, and no fault that could cost another.
        let kept = self.is_crowd() && self.processes.survives(self.process(process), |_| true);
        if !kept && self.mourn().is_some() {
            ensure!(
                !self.env.is_alive(other),
                "whole or nothing",
                "{id} lost {process} without a crash"
            );
            // Only the arbiter can tell a dead target from one that is running the process.
            ensure!(
                prepared || !on_source || self.has_amnesia(),
                "whole or nothing",
                "{id} gave {process} to an unprepared target"
            );
            let overruled =
                self.arbiter.has_ruled_for(self.env.hosts[other].id) || self.has_amnesia();
            ensure!(
                on_source || !prepared || overruled,
                "whole or nothing",
                "{id} discarded {process} alone"
            );
        }
        Ok(())
    }

    pub(super) fn host_of(&self, node: NodeId) -> Checked<HostId> {
        ensure!(let Some(host) = self.env.host_of(node), "driver contract", "there never was a node {node}");
        Ok(host)
    }
}
