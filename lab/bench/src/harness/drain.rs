//! The end of a run: the load stops, the streams close, and what does not finish has hung.

use std::collections::BTreeMap;

use super::world::MemberId;
use super::{Harness, population};
use crate::BenchError;
use crate::clients::Order;
use crate::clock::{Nanos, SECOND, Timeline, now, seconds};
use crate::meter;
use crate::workload::{GroupKind, Slot};

/// Whatever is unfinished this long after the load stopped has hung. After an overload, only what
/// has made no progress for this long.
pub const HUNG_AFTER: Nanos = 15 * SECOND;
/// Even a backlog that is shrinking is given up after this many times the length of the load.
const BACKLOG_TIMES_MAX: Nanos = 10;

/// What came of the drain.
#[derive(Debug, Default)]
pub struct Drained {
    pub took: Nanos,
    /// It was given up while the backlog was still shrinking, so what is left need not have hung.
    pub cut_short: bool,
    /// For instances that were still at work `HUNG_AFTER` the load stopped: when each process ended.
    pub late_exits: BTreeMap<Slot, Vec<Nanos>>,
    /// By node.
    pub last_exits: BTreeMap<u32, Nanos>,
}

struct Limits {
    /// Without an overload.
    usual: Nanos,
    latest: Nanos,
    load_began: Nanos,
}

impl Harness<'_> {
    /// `patience` overrides how long a backlog may take to clear.
    pub(super) fn drain(
        &mut self,
        Timeline { start, end, .. }: Timeline,
        patience: Option<Nanos>,
    ) -> Result<(), BenchError> {
        self.rig.draining = true;
        self.rig.faults.end();
        self.rig.clients.order(Order::End);
        for member in self.rig.world.running().collect::<Vec<_>>() {
            population::wind_down(&mut self.rig, member, end);
        }
        let usual = end + HUNG_AFTER;
        let latest = usual.max(end + patience.unwrap_or(BACKLOG_TIMES_MAX * (end - start)));
        let limits = Limits { usual, latest, load_began: start };
        self.drain_until(&limits, |it| it.rig.clients.are_finished())?;
        for member in self.rig.world.running().collect::<Vec<_>>() {
            if self.rig.group(self.rig.world.slot(member)).kind == GroupKind::Listener {
                population::stop(&mut self.rig, member, end);
            }
        }
        let finished = |it: &mut Self| it.unfinished().next().is_none() && it.mover.is_idle();
        self.drain_until(&limits, |it| finished(it) && it.marks.are_read())?;
        self.judge_unfinished(end, &limits);
        // A node reports an exit before the real process has heard the answer and recorded it.
        if let Some(cluster) =
            self.site.cluster().filter(|_| self.rig.world.workload.has_real_processes())
        {
            self.drain_until(&limits, |_| meter::programs(cluster).1.is_empty())?;
        }
        if !self.drain_until(&limits, |it| !it.rig.faults.any_in_force())? {
            self.rig.ledger.violate(20, "a node had not rejoined 15 s after its restart".into());
        }
        let ledger = &mut self.rig.ledger;
        ledger.drain.late_exits.retain(|_, exits| exits.last().is_some_and(|&at| at > usual));
        ledger.drain.took = now() - end;
        Ok(())
    }

    /// Returns whether `done` held before the limit, which progress moves.
    fn drain_until(
        &mut self,
        limits: &Limits,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Result<bool, BenchError> {
        loop {
            if self.turn_until(self.stall_limit(limits).min(limits.latest), &mut done)? {
                return Ok(true);
            }
            if now() >= self.stall_limit(limits).min(limits.latest) {
                return Ok(false);
            }
        }
    }

    /// When all that is unfinished will have hung, unless something makes progress first. A run that was
    /// ended in the middle of its work would show the bytes on their way as lost.
    fn stall_limit(&self, limits: &Limits) -> Nanos {
        let progressed =
            self.vitals.progressed.max(self.mover.progressed).max(self.population.last_exit);
        limits.usual.max(progressed + HUNG_AFTER)
    }

    fn judge_unfinished(&mut self, end: Nanos, limits: &Limits) {
        let (left, waited_s) = (self.unfinished().collect::<Vec<_>>(), seconds(now() - end));
        let when = format!("{waited_s:.0} s after the load stopped");
        let overloaded = self
            .rig
            .ledger
            .overloads
            .iter()
            .any(|it| it.to > limits.load_began && it.from < limits.usual);
        let exits = self.rig.ledger.drain.late_exits.values().flatten();
        let late = Vec::from_iter(exits.copied().filter(|&at| !overloaded && at > limits.usual));
        for at in late {
            let evidence = format!(
                "a process finished only {:.0} s after the load stopped",
                seconds(at - end)
            );
            self.rig.ledger.violate(14, evidence);
        }
        if !overloaded && left.is_empty() && now() > limits.usual {
            self.rig.ledger.violate(14, format!("the run ended only {when}"));
        }
        if overloaded && !left.is_empty() && self.stall_limit(limits) > now() {
            self.rig.ledger.drain.cut_short = true;
            let evidence = format!("{} processes still had a backlog {when}", left.len());
            return self.rig.ledger.violate(20, evidence);
        }
        for member in left {
            let evidence = format!("{} had not finished {when}", self.describe(member));
            self.rig.ledger.violate(14, evidence);
        }
    }

    fn unfinished(&self) -> impl Iterator<Item = MemberId> {
        self.rig.world.running().chain(self.population.launching())
    }
}
