//! Everything that can go wrong with a world, and its healing.

use driftline_core::{Duty, Input, ProcessId};

use super::World;
use super::env::{Env, Event, HostId, Impairment, Life, Machine, Presence, Traffic};
use super::processes::Stage;
use crate::failure::Checked;
use crate::time::{MS, Micros, SECOND, spread};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// kill -9: the machine's kernel closes the node's links. Healing starts a new node there.
    Crash(Machine),
    /// The machine falls silent. Healing starts a new node there.
    PowerLoss(Machine),
    Pause(Machine),
    /// What `from` sends to `to` is lost, and unless `one_way` so is what comes back.
    Cut {
        from: Vec<Machine>,
        to: Vec<Machine>,
        one_way: bool,
        traffic: Traffic,
    },
    /// These machines reach each other, and neither the rest nor the arbiter.
    Partition(Vec<Machine>),
    /// The link between the two breaks, once.
    BreakLink(Machine, Machine),
    /// A slow or lossy connection. Like starvation it is no fault, and excuses no loss.
    Slow(Machine, Impairment),
    /// The main loop runs only in short bursts, up to this far apart. Heartbeats go on.
    Starve(Machine, Micros),
    /// The process dies, once.
    Kill(ProcessId),
    /// This machine does not reach the arbiter.
    ArbiterCut(Machine),
    /// An outage, or if it is short an election.
    ArbiterDown,
    /// The arbiter carries out queries, but its answers are lost.
    ArbiterMute,
    /// The arbiter starts a new generation, once.
    ArbiterForgets,
    /// So many eras pass at once, as they would for a node that stood still for minutes.
    ErasPass(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FaultId(pub(crate) usize);

impl Fault {
    /// Cuts everything between two machines, both ways.
    pub fn cut(a: Machine, b: Machine) -> Self {
        Self::Cut { from: vec![a], to: vec![b], one_way: false, traffic: Traffic::All }
    }

    pub fn cut_one_way(from: Machine, to: Machine) -> Self {
        Self::Cut { from: vec![from], to: vec![to], one_way: true, traffic: Traffic::All }
    }

    /// It is over as soon as it has struck.
    fn is_instant(&self) -> bool {
        matches!(
            self,
            Self::BreakLink(..) | Self::Kill(_) | Self::ArbiterForgets | Self::ErasPass(_)
        )
    }
}

impl World {
    /// Whether the fault can strike now: only the living die, and only the waking are paused.
    pub fn can_strike(&self, fault: &Fault) -> bool {
        match *fault {
            Fault::Crash(machine) | Fault::PowerLoss(machine) => self.is_alive(machine),
            Fault::Pause(machine) | Fault::Starve(machine, _) => self.is_up(machine),
            Fault::Kill(process) => self.can_act(process),
            _ => true,
        }
    }

    pub fn strike(&mut self, fault: Fault) -> Checked<FaultId> {
        assert!(self.can_strike(&fault), "{fault:?} cannot strike now");
        self.note(format_args!("strikes: {fault:?}"));
        let id = FaultId(self.faults.len());
        self.faults.push((fault.clone(), true));
        self.recording.struck(self.env.now, &fault);
        let is_drained = |machine| self.node(machine).duty() == Duty::Drained;
        if !matches!(fault, Fault::Crash(it) | Fault::PowerLoss(it) if is_drained(it)) {
            self.rules.struck(&fault);
        }
        match fault {
            Fault::Crash(machine) => self.bury(machine, Life::Killed),
            Fault::PowerLoss(machine) => self.bury(machine, Life::Dark),
            Fault::Pause(machine) => self.env.hosts[self.tenants[machine]].life = Life::Paused,
            Fault::BreakLink(a, b) => {
                self.network.sever(&mut self.env, self.tenants[a], self.tenants[b])
            }
            Fault::Kill(process) => {
                let victim = self.processes.get(process)?;
                victim.stage = Stage::Lost;
                let host = victim.host;
                self.recording.killed(&self.env, host, process);
                self.feed(host, Input::Kill(process))?;
            }
            Fault::ArbiterForgets => self.arbiter.forget(&mut self.env),
            Fault::ErasPass(eras) => self.arbiter.advance(self.env.now, eras),
            _ => self.obstruct(&fault, 1),
        }
        if fault.is_instant() {
            self.heal(id);
        }
        Ok(id)
    }

    /// Does nothing if the fault is over.
    pub fn heal(&mut self, id: FaultId) {
        let (fault, in_force) = &mut self.faults[id.0];
        if !std::mem::take(in_force) {
            return;
        }
        let fault = fault.clone();
        self.last_healing = self.env.now;
        self.note(format_args!("heals: {fault:?}"));
        match fault {
            Fault::Crash(machine) | Fault::PowerLoss(machine) => return self.restart(machine),
            Fault::Pause(machine) => self.wake(self.tenants[machine]),
            _ => self.obstruct(&fault, -1),
        }
        self.recording.healed(self.env.now, id);
    }

    /// Ends every treatment of frames, and resets the links that have lost any.
    pub(crate) fn end_tampering(&mut self) {
        self.unfilter(|_| true);
        self.network.reset_tampered(&mut self.env);
    }

    pub(crate) fn notice_broken_link(&mut self, a: Machine, b: Machine) {
        self.network.reset_link(&mut self.env, self.tenants[a], self.tenants[b]);
    }

    /// Ends every fault, and every treatment of frames.
    pub fn heal_all(&mut self) {
        self.end_tampering();
        (0..self.faults.len()).for_each(|id| self.heal(FaultId(id)));
    }

    /// Whether the arbiter has ever dropped verdicts early.
    pub(crate) fn has_amnesia(&self) -> bool {
        self.faults
            .iter()
            .any(|(fault, _)| matches!(fault, Fault::ArbiterForgets | Fault::ErasPass(_)))
    }

    /// A node cannot start until it reaches the arbiter, and keeps trying.
    pub(super) fn restart(&mut self, machine: Machine) {
        self.env.hosts[self.tenants[machine]].life = Life::Killed;
        if !self.arbiter.serves(machine) {
            let delay = self.env.rng.u64(100 * MS..SECOND);
            return self.env.after(delay, Event::Boot(machine));
        }
        self.boot(machine..machine + 1);
        let death = [Fault::Crash(machine), Fault::PowerLoss(machine)];
        let id = self.faults.iter().rposition(|(fault, _)| death.contains(fault));
        self.recording.healed(self.env.now, FaultId(id.expect("only the dead restart")));
    }

    pub(super) fn schedule(&mut self, host: HostId) {
        if self.env.schedule(host) {
            self.wake(host);
        }
    }

    fn bury(&mut self, machine: Machine, life: Life) {
        let pause = self.faults.iter().position(|fault| *fault == (Fault::Pause(machine), true));
        if let Some(pause) = pause {
            self.faults[pause].1 = false;
            self.recording.healed(self.env.now, FaultId(pause));
        }
        let host = self.tenants[machine];
        self.env.hosts[host].life = life;
        self.network.bury(&mut self.env, host);
        self.network.stir(&mut self.env);
        self.mourn();
    }

    /// Puts an obstacle in the way of packets, or with a `change` of -1 takes it away.
    fn obstruct(&mut self, fault: &Fault, change: i32) {
        self.env.obstruct(fault, change);
        match fault {
            Fault::Partition(side) => side.iter().for_each(|&it| self.arbiter.cuts[it] += change),
            Fault::Starve(machine, _) => self.schedule(self.tenants[*machine]),
            Fault::ArbiterCut(machine) => self.arbiter.cuts[*machine] += change,
            Fault::ArbiterDown => self.arbiter.outages += change,
            Fault::ArbiterMute => self.arbiter.muted += change,
            _ => {}
        }
    }
}

impl Env {
    /// The part of `World::obstruct` that concerns the network and the CPUs.
    pub fn obstruct(&mut self, fault: &Fault, change: i32) {
        fn toggle<T: PartialEq>(all: &mut Vec<T>, this: T, change: i32) {
            match all.iter().position(|other| *other == this).filter(|_| change < 0) {
                Some(place) => _ = all.remove(place),
                None => all.push(this),
            }
        }
        match *fault {
            Fault::Cut { ref from, ref to, one_way, traffic } => {
                for (&a, &b) in from.iter().flat_map(|a| to.iter().map(move |b| (a, b))) {
                    self.cut(a, b, traffic, change);
                    self.cut(b, a, traffic, if one_way { 0 } else { change });
                }
            }
            Fault::Partition(ref side) => {
                let to = (0..self.machines).filter(|machine| !side.contains(machine)).collect();
                let (from, traffic) = (side.clone(), Traffic::All);
                self.obstruct(&Fault::Cut { from, to, one_way: false, traffic }, change);
            }
            Fault::Slow(machine, how) => toggle(&mut self.impairments, (machine, how), change),
            Fault::Starve(machine, gap) => toggle(&mut self.starved, (machine, gap), change),
            _ => {}
        }
    }

    /// Stops a main loop that is being starved, or ends its wait. Returns whether to wake it.
    pub fn schedule(&mut self, host: HostId) -> bool {
        let Presence { machine, life, .. } = self.hosts[host];
        let longest = self.starved.iter().find(|it| it.0 == machine).map(|it| it.1);
        let delay = match (life, longest) {
            (Life::Up, Some(longest)) => {
                self.hosts[host].life = Life::Busy { since: self.now };
                spread(&mut self.rng, longest / 8..=longest)
            }
            (Life::Busy { .. }, _) => spread(&mut self.rng, 2 * MS..=50 * MS),
            (Life::Paused, Some(longest)) => longest,
            _ => return false,
        };
        self.after(delay, Event::Schedule(host));
        matches!(life, Life::Busy { .. })
    }
}
