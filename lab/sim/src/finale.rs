//! How every run ends: all is healed, every stream is read to its end, and nothing may be left.

use std::collections::BTreeSet;

use driftline_core::{
    Call, CallError, CallId, Descriptor, Direction, Duty, Endpoint, InboxId, ProcessId, Reply,
    Request,
};

use crate::failure::{Checked, ensure};
use crate::time::{MS, Micros, SECOND};
use crate::world::{Notice, Process, World, without_payloads};

/// Errors come, and service is back, within 5 s of a fault or of its healing.
const PROMISED: Micros = 5 * SECOND + 200 * MS;
/// One side may give up just at the healing, and the other a deadline later.
const SETTLING_MAX: Micros = 2 * PROMISED;
/// The longest that a node keeps anything for the sake of latecomers, with a minute to spare.
const LINGERING_MAX: Micros = 12 * 60 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// Everyone reads and accepts, so every write and connect must end.
    Draining,
    /// Every writer shuts down, so every read of a stream without a name must end.
    Ending,
    Exiting,
}

#[derive(Default)]
struct Finale {
    /// Descriptors that will give nothing more.
    spent: BTreeSet<(ProcessId, Descriptor)>,
    /// Those whose stream is lost, and that may have bytes to recover.
    lost: BTreeSet<(ProcessId, Descriptor)>,
    named: BTreeSet<InboxId>,
    cancelled: BTreeSet<CallId>,
}

/// Heals everything, and waits until moves have ended, references are attached and copies rebuilt.
pub(crate) fn settle(world: &mut World) -> Checked {
    world.note(format_args!("healing everything"));
    world.heal_all();
    while !(0..world.machines()).all(|machine| world.is_up(machine)) {
        idle(world, 100 * MS)?;
    }
    (0..world.machines()).try_for_each(|machine| world.set_duty(machine, Duty::Open))?;
    // With its other side dead and its verdict forgotten, a move stays in doubt for minutes.
    let limit = world.now() + if world.has_amnesia() { LINGERING_MAX } else { SETTLING_MAX };
    if world.has_had_faults() {
        idle(world, PROMISED)?;
    }
    wait_for(world, limit, World::check_settled)
}

/// Requires progress of a settled world, holds its history against the promises, and empties it.
pub(crate) fn wind_down(world: &mut World) -> Checked {
    wait_for(world, world.now() + SETTLING_MAX, World::check_settled)?;
    let mut finale = Finale::default();
    for (inbox, name) in world.named_inboxes() {
        // Writes to a FIFO wait for its first reader.
        let janitor = world.start_process(0);
        world.call(janitor, Request::OpenFifo { name, end: Direction::Read }, None)?;
        finale.named.insert(inbox);
    }
    for phase in [Phase::Draining, Phase::Ending, Phase::Exiting] {
        world.note(format_args!("{phase:?}"));
        finale.run(world, phase)?;
    }
    world.check_history()?;
    let limit = world.now() + LINGERING_MAX;
    if world.may_need_an_operator() {
        // By then the last of the dead has left the roster.
        idle(world, 2 * SETTLING_MAX)?;
        world.declare_the_dead()?;
    }
    wait_for(world, limit, World::check_freed)
}

fn idle(world: &mut World, span: Micros) -> Checked {
    let until = world.now() + span;
    while world.step(until)? {
        while world.next_notice().is_some() {}
    }
    Ok(())
}

fn wait_for(world: &mut World, limit: Micros, check: fn(&World) -> Checked) -> Checked {
    let mut pause = 10 * MS;
    while check(world).is_err() && world.now() < limit {
        idle(world, pause.min(limit - world.now()))?;
        pause = (2 * pause).min(2 * SECOND);
    }
    check(world)
}

/// A write to a stream that no process reads, and that may rightly wait for ever, as it would in
/// POSIX: it may be carrying the last reader itself, or the janitor could not open its FIFO.
fn deadlocked(world: &World, named: &BTreeSet<InboxId>) -> Option<(ProcessId, CallId)> {
    let is_read = |inbox: InboxId| {
        let mut endpoints = world
            .living()
            .filter(|(_, process)| !process.is_exiting())
            .flat_map(|(_, process)| process.descriptors.values());
        endpoints.any(|end| matches!(*end, Endpoint::Stream { reads, .. } if reads == Some(inbox)))
    };
    world.living().find_map(|(id, process)| {
        let passes = |call| matches!(&process.calls[call].request, Request::Write { pass, .. } if !pass.is_empty());
        let mut writes = process.writing.iter();
        writes.find(|&(call, &inbox)| !is_read(inbox) && (passes(call) || named.contains(&inbox))).map(|(&call, _)| (id, call))
    })
}

impl Finale {
    fn run(&mut self, world: &mut World, phase: Phase) -> Checked {
        let mut progress = world.now();
        let mut stirred: Vec<_> = world.living().map(|(id, _)| id).collect();
        loop {
            while let Some(notice) = world.next_notice() {
                if let Notice::Completed { process, call, result } = notice {
                    progress = world.now();
                    stirred.push(process);
                    stirred.extend(self.learn(process, &call.request, &result));
                }
            }
            if let Some(process) = stirred.pop() {
                if let Some(request) = self.next_request(world, phase, process) {
                    world.call(process, request, None)?;
                    stirred.push(process);
                }
                continue;
            }
            // A grant on its way may hold the FIFO's own reader, which would keep that alive if it came back.
            let is_granting = || phase == Phase::Ending && world.has_grant_of(&self.named);
            if progress == world.now() && self.stuck(world, phase).is_none() && !is_granting() {
                return Ok(());
            }
            if !world.step(progress + SETTLING_MAX)? {
                self.named.extend(world.named_inboxes().into_iter().map(|(inbox, _)| inbox));
                if let Some((process, call)) =
                    deadlocked(world, &self.named).filter(|&(_, call)| self.cancelled.insert(call))
                {
                    world.cancel(process, call)?;
                    progress = world.now();
                    continue;
                }
                let stuck = self.stuck(world, phase);
                ensure!(
                    stuck.is_none(),
                    "progress",
                    "{phase:?}, but this hangs: {}",
                    stuck.unwrap_or_default()
                );
                return Ok(());
            }
        }
    }

    /// Returns the child, if the call made one.
    fn learn(
        &mut self,
        process: ProcessId,
        request: &Request,
        result: &Result<Reply, CallError>,
    ) -> Option<ProcessId> {
        match (request, result) {
            (
                Request::Read { from, .. } | Request::Borrow { from, .. },
                Err(CallError::Lost | CallError::CutOff),
            ) => {
                self.lost.insert((process, *from));
            }
            (Request::Recover(from), Err(_)) if self.lost.contains(&(process, *from)) => {
                self.spent.insert((process, *from));
            }
            (
                Request::Read { from, .. } | Request::Accept(from),
                Ok(Reply::End) | Err(CallError::Lost | CallError::Overloaded),
            ) => {
                self.spent.insert((process, *from));
            }
            // The history's checker will object. To try again would only hide that.
            (Request::Read { from, .. }, Err(CallError::BadDescriptor(_))) => {
                _ = self.spent.insert((process, *from))
            }
            (_, Ok(Reply::Spawned(child))) => return Some(*child),
            _ => {}
        }
        None
    }

    fn next_request(&self, world: &World, phase: Phase, id: ProcessId) -> Option<Request> {
        if !world.can_act(id) {
            return None;
        }
        if phase == Phase::Exiting {
            return Some(Request::Exit);
        }
        let process = world.process(id);
        process.usable().find_map(|(descriptor, endpoint)| {
            let spent = self.spent.contains(&(id, descriptor));
            let taking = spent || process.takers(descriptor) > 0;
            match endpoint {
                // Its node may have no room for more descriptors, and then nobody must wait for it.
                Endpoint::Stream { reads: Some(_), .. } if spent => {
                    Some(Request::Shutdown(descriptor, Direction::Read))
                }
                Endpoint::Listener(_) if spent => Some(Request::Close(descriptor)),
                Endpoint::Listener(_) if !taking => Some(Request::Accept(descriptor)),
                Endpoint::Stream { reads: Some(_), .. }
                    if self.lost.contains(&(id, descriptor)) =>
                {
                    let is_recovery = |call: &Call| call.request == Request::Recover(descriptor);
                    let is_busy = process.calls.values().any(is_recovery);
                    (!is_busy).then_some(Request::Recover(descriptor))
                }
                Endpoint::Stream { reads: Some(_), .. } if !taking => {
                    Some(Request::Read { from: descriptor, max: 1 << 20 })
                }
                Endpoint::Stream { writes: Some(_), .. } if phase == Phase::Ending => {
                    Some(Request::Shutdown(descriptor, Direction::Write))
                }
                _ => None,
            }
        })
    }

    /// A call that must end in this phase, and has not.
    fn stuck(&self, world: &World, phase: Phase) -> Option<String> {
        world.living().find_map(|(id, process)| {
            let call =
                process.calls.values().find(|call| !self.may_wait(world, phase, process, call))?;
            Some(without_payloads(&format!("{:?} by {id} #{}", call.request, call.id.0)))
        })
    }

    fn may_wait(&self, world: &World, phase: Phase, process: &Process, call: &Call) -> bool {
        let named = |descriptor| match process.descriptors.get(descriptor) {
            Some(Endpoint::Stream { reads: Some(inbox), .. }) => {
                self.named.contains(inbox) && !world.has_queued(*inbox)
            }
            _ => false,
        };
        let patient = match &call.request {
            Request::Read { from, .. } | Request::Borrow { from, .. } => {
                phase == Phase::Draining || named(from)
            }
            Request::Accept(_) | Request::Wait(_) => true,
            _ => false,
        };
        patient && phase != Phase::Exiting
    }
}
