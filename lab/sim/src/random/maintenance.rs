//! An operator who drains nodes in the middle of a run, and switches each off once it is drained.
//!
//! It has dice of its own, so a run in which it does nothing is the same as if it were not there.

use std::collections::BTreeMap;

use driftline_core::{Duty, Limits};
use fastrand::Rng;

use super::nemesis::Hazard;
use super::profile::{Profile, Weather};
use crate::failure::{Checked, ensure};
use crate::time::{MS, Micros, SECOND, spread};
use crate::world::{Fault, FaultId, Machine, World};

/// Long enough for a cycle of messages that carry each other to be collected.
const PATIENCE: Micros = 60 * SECOND;

pub(super) struct Operator {
    rng: Rng,
    drains_left: u32,
    /// So many nodes stay open. With fewer than two, nothing could be saved.
    open_min: usize,
    /// No fault and no limit could keep a drain from ending.
    unhindered: bool,
    /// When each drain is to be given up, and whether it must have ended by then.
    draining: BTreeMap<Machine, (Micros, bool)>,
}

pub(super) enum Next {
    Again(Micros),
    Restart(Micros, FaultId),
    Done,
}

impl Operator {
    pub fn new(seed: u64, profile: &Profile) -> Self {
        let mut rng = Rng::with_seed(!seed).fork();
        let drains_left = if rng.u8(..4) == 0 { rng.u32(1..=4) } else { 0 };
        // Such a run counts on a way round its cuts, so a third node must stay.
        let needs_relays =
            profile.weather == Weather::Slow && profile.hazards.contains(&Hazard::Detour);
        let open_min = if needs_relays { 3 } else { 2 };
        let (limits, ample) = (profile.setup.limits, Limits::default());
        let unhindered = matches!(profile.weather, Weather::Calm | Weather::Brief)
            && (limits.budget_bytes, limits.references_max)
                == (ample.budget_bytes, ample.references_max);
        Self { rng, drains_left, open_min, unhindered, draining: BTreeMap::new() }
    }

    /// Spreads the drains over the run.
    pub fn perhaps_drain(&mut self, world: &mut World, actions: u32) -> Checked<Option<Machine>> {
        if self.drains_left == 0 || self.rng.u32(..actions + 10) >= 2 * self.drains_left {
            return Ok(None);
        }
        let open: Vec<_> = (0..world.machines()).filter(|&it| world.is_open(it)).collect();
        let machine = self.rng.choice(&open).copied().filter(|it| {
            open.len() > self.open_min && world.is_up(*it) && !self.draining.contains_key(it)
        });
        let Some(machine) = machine else { return Ok(None) };
        self.drains_left -= 1;
        let patient = self.rng.u8(..6) > 0;
        let patience = if patient { PATIENCE } else { spread(&mut self.rng, MS..=8 * SECOND) };
        self.draining.insert(machine, (world.now() + patience, patient && self.unhindered));
        world.set_duty(machine, Duty::Draining)?;
        Ok(Some(machine))
    }

    pub fn tend(&mut self, world: &mut World, machine: Machine) -> Checked<Next> {
        let (limit, must_end) = self.draining[&machine];
        let duty = world.node(machine).duty();
        let next = if !world.is_alive(machine) || duty == Duty::Open {
            Next::Done
        } else if duty == Duty::Drained {
            let fault = if self.rng.bool() { Fault::Crash } else { Fault::PowerLoss };
            let off_for = spread(&mut self.rng, 10 * MS..=12 * SECOND);
            Next::Restart(off_for, world.strike(fault(machine))?)
        } else if world.now() < limit || !world.is_up(machine) {
            world.evacuate(machine)?;
            return Ok(Next::Again(spread(&mut self.rng, 20 * MS..=SECOND)));
        } else {
            let left = world.node(machine).holdings();
            // One that is exiting cannot move, and its last writes may rightly wait for ever.
            let blocked =
                world.living().any(|(id, it)| it.is_exiting() && world.machine_of(id) == machine);
            ensure!(
                blocked || !must_end,
                "progress",
                "the drain of machine {machine} waits for {left:?}"
            );
            world.set_duty(machine, Duty::Open)?;
            Next::Done
        };
        self.draining.remove(&machine);
        Ok(next)
    }
}
