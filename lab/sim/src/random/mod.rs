//! One seed's run: random processes under random faults, then more of them in a healed world.

mod borrowing;
mod maintenance;
pub(crate) mod nemesis;
mod profile;
mod program;
mod vigil;

use std::panic::{AssertUnwindSafe, catch_unwind};

use driftline_core::{Descriptor, Interest, Marks, ProcessId};
use fastrand::Rng;

use self::maintenance::{Next, Operator};
use self::nemesis::Hazard;
use self::profile::Profile;
pub use self::profile::{
    FIRST_BACKLOG, FIRST_LENDING, FIRST_LONG, FIRST_ON_CHANNELS, FIRST_ON_TCP, FIRST_PATIENT,
    FIRST_RESERVING, FIRST_SIEGE, FIRST_STRAINED, FIRST_VIGIL, Weather,
};
use self::program::{Deed, Op, Program};
use crate::failure::{Checked, Failure};
use crate::time::{Agenda, MS, Micros, SECOND, spread};
use crate::world::{Fault, FaultId, Machine, Notice, Tally, Trace, World};
use crate::{finale, lasting};

/// How many actions show that a healed world serves again.
const AFTERMATH: u32 = 25;
/// Two brief faults that are closer than this might count as one long one.
const RESPITE: Micros = 3 * SECOND;
const LONG_FAULT: std::ops::Range<Micros> = 610 * SECOND..780 * SECOND;

pub struct Outcome {
    pub weather: Weather,
    pub steps: u64,
    pub marks: Marks,
    pub tally: Tally,
    pub failure: Option<Failure>,
}

/// Everything that happens follows from the seed.
pub fn run_seed(seed: u64, trace: Trace) -> Outcome {
    if seed >= lasting::FIRST_LASTING {
        return lasting::run_seed(seed, trace);
    }
    let mut rng = Rng::with_seed(seed % FIRST_ON_CHANNELS).fork();
    let profile = Profile::draw(seed, &mut rng);
    let mut world = World::new(profile.setup.clone(), trace);
    world.note(format_args!("{profile:?}"));
    Outcome::of(profile.weather, &mut world, |world| {
        let operator = Operator::new(seed % FIRST_ON_CHANNELS, &profile);
        let (agenda, left) = (Agenda::new(), Left::default());
        Run { rng, profile: &profile, world, agenda, left, operator }.run()
    })
}

impl Outcome {
    pub(crate) fn of(
        weather: Weather,
        world: &mut World,
        run: impl FnOnce(&mut World) -> Checked,
    ) -> Self {
        let result = catch_unwind(AssertUnwindSafe(|| run(world))).unwrap_or_else(|panic| {
            let text = panic
                .downcast_ref::<String>()
                .map(String::as_str)
                .or(panic.downcast_ref::<&str>().copied());
            Err(Failure { rule: "panic", evidence: text.unwrap_or_default().to_owned() })
        });
        if result.is_err() {
            world.note_state();
        }
        Self {
            weather,
            steps: world.steps(),
            marks: world.marks(),
            tally: world.tally().clone(),
            failure: result.err(),
        }
    }
}

struct Run<'a> {
    rng: Rng,
    profile: &'a Profile,
    world: &'a mut World,
    agenda: Agenda<Action>,
    left: Left,
    operator: Operator,
}

/// What the present stretch of the run may still spend.
#[derive(Default)]
struct Left {
    actions: u32,
    sequels: u32,
    faults: u32,
    /// No fault strikes before this.
    respite: Micros,
    had_long_fault: bool,
    late_loans: u32,
}

enum Action {
    Improvise,
    Perform(Deed),
    /// At the first of these machines, in its dealings with the second.
    Strike([Machine; 2]),
    Heal(FaultId),
    /// A fault that is over at once.
    Befall(Fault),
    /// The operator looks after the drain of this machine.
    Tend(Machine),
    Ambush,
    AwaitRecall(ProcessId, Descriptor),
    EndLoan(ProcessId, Descriptor),
    /// Waits for a loss, or for this.
    Watch(ProcessId, Descriptor, Interest),
}

impl Run<'_> {
    fn run(&mut self) -> Checked {
        self.stretch(self.profile.actions, self.profile.faults)?;
        finale::settle(self.world)?;
        if self.world.has_had_faults() {
            self.stretch(AFTERMATH, 0)?;
        }
        finale::wind_down(self.world)
    }

    /// Goes on until the actions are spent and every fault has run its course.
    fn stretch(&mut self, actions: u32, faults: u32) -> Checked {
        self.left = Left { actions, sequels: actions, faults, late_loans: 1, ..Left::default() };
        self.plan(0, Action::Improvise);
        while let Some(next) = self.agenda.next_at() {
            if !self.world.step(next)?
                && let Some((_, action)) = self.agenda.pop_until(next)
            {
                self.act(action)?;
            }
            while let Some(notice) = self.world.next_notice() {
                self.react(notice);
            }
        }
        Ok(())
    }

    fn act(&mut self, action: Action) -> Checked {
        match action {
            Action::Improvise if self.left.actions == 0 => {}
            Action::Improvise => {
                self.left.actions -= 1;
                self.program().improvise()?;
                let lull = spread(&mut self.rng, 10..=self.profile.lull);
                self.plan(lull, Action::Improvise);
                let victim = self.rng.usize(..self.world.machines());
                let other = self.other_than(victim);
                self.tempt(0.4, [victim, other]);
                if let Some(machine) = self.operator.perhaps_drain(self.world, self.left.actions)? {
                    self.plan(0, Action::Tend(machine));
                }
            }
            Action::Perform(deed) => _ = self.program().perform(deed)?,
            Action::Strike(machines) => self.strike(machines)?,
            Action::Heal(fault) => self.world.heal(fault),
            Action::Befall(fault) => _ = self.world.strike(fault)?,
            Action::Tend(machine) => match self.operator.tend(self.world, machine)? {
                Next::Again(delay) => self.plan(delay, Action::Tend(machine)),
                Next::Restart(delay, crash) => self.plan(delay, Action::Heal(crash)),
                Next::Done => {}
            },
            Action::Watch(process, on, interest) => self.watch(process, on, interest)?,
            Action::Ambush => self.ambush()?,
            Action::AwaitRecall(process, on) => self.await_recall(process, on)?,
            Action::EndLoan(process, on) => self.end_loan(process, on)?,
        }
        Ok(())
    }

    fn react(&mut self, notice: Notice) {
        match notice {
            Notice::Completed { process, call, result } => {
                self.tend_loan(process, &call, &result);
                self.follow_report(process, &result);
                if let Some(deed) = self.program().sequel(process, &call, &result) {
                    self.follow(deed);
                }
            }
            Notice::Running(process) if self.rng.u8(..3) == 0 => {
                let op = [Op::Move, Op::Write, Op::Read][self.rng.usize(..3)];
                self.follow(Deed { process, op, on: None });
            }
            Notice::MoveStep { source, target, .. } => {
                self.tempt(0.6, [source, target]);
                // Calls that meet a move are the ones that matter.
                let living: Vec<_> = self.world.living().map(|(id, _)| id).collect();
                if let Some(process) = self.rng.choice(living).filter(|_| self.rng.u8(..3) == 0) {
                    let op = self.profile.ops[self.rng.usize(..self.profile.ops.len())];
                    self.follow(Deed { process, op, on: None });
                }
            }
            Notice::Delivered { kind, from, to } => self.tempt(nemesis::lure(kind), [from, to]),
            Notice::Proposed(machine) => {
                let other = self.other_than(machine);
                self.tempt(15.0, [machine, other]);
            }
            Notice::Running(_) | Notice::MoveEnded { .. } | Notice::Placed(..) => {}
        }
    }

    fn follow(&mut self, deed: Deed) {
        if let Some(left) = self.left.sequels.checked_sub(1) {
            self.left.sequels = left;
            let delay = self.soon();
            self.plan(delay, Action::Perform(deed));
        }
    }

    /// Perhaps plans a fault between the two, so that the run's faults last about as long as its actions.
    fn tempt(&mut self, weight: f32, mut machines: [Machine; 2]) {
        let chance = weight * self.left.faults as f32 / (self.left.actions + 10) as f32;
        if self.world.now() >= self.left.respite && self.rng.f32() < chance {
            self.rng.shuffle(&mut machines);
            let delay = self.soon();
            self.plan(delay, Action::Strike(machines));
        }
    }

    fn strike(&mut self, mut machines: [Machine; 2]) -> Checked {
        if self.left.faults == 0 || self.world.now() < self.left.respite {
            return Ok(());
        }
        if self.profile.siege {
            let Some(victim) = nemesis::node_with_a_copy(&mut self.rng, self.world) else {
                return Ok(());
            };
            machines = [victim, self.other_than(victim)];
        }
        self.left.faults -= 1;
        let Profile { hazards, weather, setup, .. } = self.profile;
        let hazard = hazards[self.rng.usize(..hazards.len())];
        let mut length = hazard.length(&mut self.rng, *weather);
        // As long as by default, as near to the later deadline, or anything between.
        if self.profile.grace() > 0 && *weather != Weather::Slow {
            let grace = self.profile.grace();
            length += [0, grace, self.rng.u64(..grace)][self.rng.usize(..3)];
        }
        if self.profile.long && !self.left.had_long_fault && self.rng.bool() {
            self.left.had_long_fault = true;
            length = self.rng.u64(LONG_FAULT);
            // By then the verdicts from its beginning are dropped, which the history is to show.
            if !matches!(hazard, Hazard::ArbiterDown | Hazard::ArbiterRestarts) {
                self.plan(100 * SECOND, Action::Befall(Fault::ErasPass(1)));
            }
        }
        if hazard == Hazard::ArbiterRestarts {
            self.plan(length, Action::Befall(Fault::ArbiterForgets));
        }
        if self.profile.vigil {
            self.keep_vigil()?;
        } else if self.profile.grace() > 0 {
            self.watch_every_stream()?;
        }
        for fault in hazard.faults(&mut self.rng, self.world, &setup.zones, machines) {
            if self.world.can_strike(&fault) {
                let id = self.world.strike(fault)?;
                self.plan(length, Action::Heal(id));
            }
        }
        // The arbiter's members fail with the nodes, and need an election afterwards.
        if *weather == Weather::Harsh && self.rng.u8(..8) == 0 {
            let outage = self.world.strike(Fault::ArbiterDown)?;
            let election = self.rng.u64(..2 * SECOND);
            self.plan(length + election, Action::Heal(outage));
        }
        if matches!(weather, Weather::Brief | Weather::Slow) {
            self.left.respite = self.world.now() + length + RESPITE;
        }
        // However brisk the run, things must also happen late in the fault and around its healing.
        for at in [
            self.rng.u64(..=length),
            length.saturating_sub(5 * MS),
            length + self.rng.u64(..SECOND),
        ] {
            let living: Vec<_> = self.world.living().map(|(id, _)| id).collect();
            for process in living {
                let op = self.profile.ops[self.rng.usize(..self.profile.ops.len())];
                let delay = at + spread(&mut self.rng, 0..=50 * MS);
                self.plan(delay, Action::Perform(Deed { process, op, on: None }));
            }
        }
        Ok(())
    }

    /// At once, or within a few messages' time.
    fn soon(&mut self) -> Micros {
        self.rng.u64(..2) * self.rng.u64(..=3 * self.profile.setup.conditions.latency.end())
    }

    fn other_than(&mut self, machine: Machine) -> Machine {
        (machine + self.rng.usize(1..self.world.machines())) % self.world.machines()
    }

    fn plan(&mut self, delay: Micros, action: Action) {
        self.agenda.plan(self.world.now() + delay, action);
    }

    fn program(&mut self) -> Program<'_> {
        Program { rng: &mut self.rng, profile: self.profile, world: self.world }
    }
}
