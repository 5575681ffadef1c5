//! What a vigil adds to a run: someone waits for every loss, and much is done to delay the news.

use driftline_core::{CallError, Descriptor, Endpoint, Interest, ProcessId, Reply, Request};

use super::program::{Deed, Op};
use super::{Action, Run};
use crate::failure::Checked;
use crate::time::MS;

impl Run<'_> {
    /// Comes just before a fault.
    pub(super) fn keep_vigil(&mut self) -> Checked {
        let living = self.world.living();
        let held = living.flat_map(|(id, process)| process.usable().map(move |(on, _)| (id, on)));
        for (process, on) in held.collect::<Vec<_>>() {
            let transfer = if self.rng.bool() { Op::Read } else { Op::Write };
            for op in [Op::WatchForLoss, transfer] {
                self.program().perform(Deed { process, op, on: Some(on) })?;
            }
        }
        for _ in 0..self.rng.u8(1..=3) {
            let earliest = self.rng.u64(..2) * 3_000 * MS;
            let delay = self.rng.u64(earliest..4_500 * MS);
            self.plan(delay, Action::Ambush);
        }
        Ok(())
    }

    /// Comes just before a fault, under a longer `give-up`.
    pub(super) fn watch_every_stream(&mut self) -> Checked {
        let living = self.world.living();
        let held = living.flat_map(|(id, process)| process.usable().map(move |(on, _)| (id, on)));
        let held = Vec::from_iter(held);
        held.into_iter()
            .try_for_each(|(process, on)| self.watch(process, on, Interest::Unreachable))
    }

    /// A process that is told of an unreachable node waits for the end of that, and then for the next.
    pub(super) fn follow_report(&mut self, process: ProcessId, result: &Result<Reply, CallError>) {
        let next = match result {
            Ok(Reply::Ready(ready)) => match ready[..] {
                [(on, Interest::Unreachable)] => (on, Interest::Reachable),
                [(on, Interest::Reachable)] => (on, Interest::Unreachable),
                _ => return,
            },
            _ => return,
        };
        self.plan(0, Action::Watch(process, next.0, next.1));
    }

    pub(super) fn watch(&mut self, process: ProcessId, on: Descriptor, news: Interest) -> Checked {
        let is_stream = |(it, end)| it == on && matches!(end, Endpoint::Stream { .. });
        if self.world.can_act(process) && self.world.process(process).usable().any(is_stream) {
            self.world.call(
                process,
                Request::Wait(vec![(on, Interest::Loss), (on, news)]),
                None,
            )?;
        }
        Ok(())
    }

    /// Moves a process, and perhaps strikes the move's target or its source.
    pub(super) fn ambush(&mut self) -> Checked {
        let living: Vec<_> = self.world.living().map(|(id, _)| id).collect();
        let Some(process) = self.rng.choice(living).filter(|&id| self.world.can_act(id)) else {
            return Ok(());
        };
        let source = self.world.machine_of(process);
        let target = self.other_than(source);
        self.world.ask_move(process, target)?;
        let conditions = &self.profile.setup.conditions;
        let delay = self.rng.u64(..=8 * conditions.latency.end() + conditions.checkpoint.end());
        match self.rng.u8(..4) {
            0 | 1 => self.plan(delay, Action::Strike([target, source])),
            2 => self.plan(delay, Action::Strike([source, target])),
            _ => {}
        }
        Ok(())
    }
}
