//! One seed's run under faults that last, with every ration shrunk at random.
//!
//! The other random runs heal every fault, so a wait for a dead bystander ends by itself, and a small budget
//! excuses every wait. Here a minority of the machines stays dead, cut off, slow or behind a wrong MTU, and other
//! users take all that they can. Each call of a modest user on the healthy machines must still succeed in time.

mod client;
mod plan;
mod users;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use driftline_core::{CallError, CallId, MoveOutcome, Reply};
use driftline_history::RecordId;
use fastrand::Rng;

use self::client::{Client, Stop};
pub use self::plan::FIRST_LASTING;
use self::plan::{Change, Plan};
use crate::failure::{Checked, ensure};
use crate::finale;
use crate::random::{Outcome, Weather};
use crate::time::{MS, Micros, SECOND};
use crate::world::{Fault, FaultId, Impairment, Machine, Notice, Trace, World};

/// Errors come, service is back and copies are made again within this of a fault.
const PROMISED: Micros = 5 * SECOND;
/// Deadlines and copies are looked at this often.
const INSPECTION: Micros = 100 * MS;

type Task<'a> = Pin<Box<dyn Future<Output = Result<(), Stop>> + 'a>>;

/// What the users' programs share with the run.
struct State<'a> {
    world: &'a mut World,
    rng: Rng,
    results: BTreeMap<CallId, Result<Reply, CallError>>,
    outcomes: BTreeMap<u64, MoveOutcome>,
    /// When the faults last changed.
    struck: Micros,
    /// Since when each of these has had only one copy.
    lone: BTreeMap<RecordId, Micros>,
    /// The machines that are to carry no copy that counts.
    gone: Vec<Machine>,
    /// Those that only delay the streams with a copy there.
    slow: Vec<Machine>,
    queues: Vec<FaultId>,
    transient: Vec<FaultId>,
}

/// Everything that happens follows from the seed.
pub(crate) fn run_seed(seed: u64, trace: Trace) -> Outcome {
    let mut rng = Rng::with_seed(seed).fork();
    let plan = Plan::draw(seed, &mut rng);
    let mut world = World::new(plan.setup.clone(), trace);
    world.note(format_args!("{plan:?}"));
    Outcome::of(Weather::Harsh, &mut world, |world| {
        // The history's checker knows of no shares, so the waits are judged here alone.
        world.declare_overload();
        (0..world.machines()).for_each(|machine| world.set_quota(machine, plan.quota));
        endure(&plan, world, rng)?;
        world.delay_arbiter(0);
        finale::settle(world)?;
        finale::wind_down(world)
    })
}

fn endure(plan: &Plan, world: &mut World, rng: Rng) -> Checked {
    let (results, outcomes, gone, slow, queues, transient) = Default::default();
    let state = RefCell::new(State {
        world,
        rng,
        results,
        outcomes,
        struck: 0,
        lone: BTreeMap::new(),
        gone,
        slow,
        queues,
        transient,
    });
    let mut tasks: Vec<Task> = users::start(plan, &|user| Client::new(&state, plan, user));
    let (mut changes, mut inspection) = (plan.changes.iter().peekable(), 0);
    while inspection < plan.end {
        let mut running = Vec::new();
        for mut task in tasks {
            match task.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Pending => running.push(task),
                Poll::Ready(Err(Stop::Failed(failure))) => return Err(failure),
                Poll::Ready(Ok(()) | Err(Stop::Excused)) => {}
            }
        }
        tasks = running;
        let mut state = state.borrow_mut();
        if !state.run_until_news(inspection)? {
            while let Some((_, change)) = changes.next_if(|it| it.0 <= inspection) {
                state.apply(plan, change)?;
            }
            state.check_copies(plan)?;
            inspection += INSPECTION;
        }
    }
    Ok(())
}

impl State<'_> {
    /// Returns whether a call or a move has ended before `limit`.
    fn run_until_news(&mut self, limit: Micros) -> Checked<bool> {
        loop {
            let mut has_news = false;
            while let Some(notice) = self.world.next_notice() {
                match notice {
                    Notice::Completed { call, result, .. } => {
                        _ = self.results.insert(call.id, result)
                    }
                    Notice::MoveEnded { tag, outcome, .. } => {
                        _ = self.outcomes.insert(tag, outcome)
                    }
                    Notice::Running(_) => {}
                    _ => continue,
                }
                has_news = true;
            }
            if has_news || !self.world.step(limit)? {
                return Ok(has_news);
            }
        }
    }

    fn apply(&mut self, plan: &Plan, change: &Change) -> Checked {
        self.struck = self.world.now();
        match *change {
            Change::Lasting(hazard, victim) => {
                for fault in plan.faults(&mut self.rng, self.world, hazard, victim) {
                    let is_slow = matches!(fault, Fault::Slow(..) | Fault::Starve(..));
                    if is_slow { &mut self.slow } else { &mut self.gone }.push(victim);
                    self.world.strike(fault)?;
                }
            }
            Change::Strike(hazard, victim) => {
                for fault in plan.faults(&mut self.rng, self.world, hazard, victim) {
                    if self.world.can_strike(&fault) {
                        self.transient.push(self.world.strike(fault)?);
                    }
                }
            }
            Change::Heal => self.transient.drain(..).for_each(|fault| self.world.heal(fault)),
            Change::Queue(delay) => {
                self.queues.drain(..).for_each(|fault| self.world.heal(fault));
                for machine in 0..self.world.machines() {
                    let queue = Impairment { delay, ..Impairment::default() };
                    self.queues.push(self.world.strike(Fault::Slow(machine, queue))?);
                }
                self.world.delay_arbiter(delay);
            }
        }
        Ok(())
    }

    /// A copy on a node that is cut off stands until that is given up, and only then do the 5 s begin.
    fn check_copies(&mut self, plan: &Plan) -> Checked {
        let (now, before) = (self.world.now(), std::mem::take(&mut self.lone));
        for (record, has_no_other) in self.world.lone_writes(&self.gone) {
            let since = before.get(&record).copied().unwrap_or(now);
            self.lone.insert(record, since);
            let patience = plan.allowance() + PROMISED * if has_no_other { 1 } else { 2 };
            // One of two that fail together may be the node that was to take the copy.
            let is_late = now > since.max(self.struck) + patience;
            ensure!(
                !is_late,
                "copied again",
                "{record:?} has had one copy from {since} to {now} us"
            );
        }
        Ok(())
    }
}
