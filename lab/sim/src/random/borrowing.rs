//! What a library does with bytes that it has borrowed: it uses them, or gives the rest back when they
//! are recalled, and now and then is late with either.

use driftline_core::{Call, CallError, Descriptor, Interest, ProcessId, Reply, Request};

use super::{Action, Run};
use crate::failure::Checked;
use crate::time::{MS, Micros, SECOND, spread};

/// By then the holder has stopped waiting for a loan that it has recalled.
const LATE: Micros = 2 * SECOND + 500 * MS;

impl Run<'_> {
    pub(super) fn tend_loan(
        &mut self,
        process: ProcessId,
        call: &Call,
        result: &Result<Reply, CallError>,
    ) {
        let (descriptor, delay) = match (&call.request, result) {
            (&Request::Borrow { from, .. }, Ok(Reply::Data { .. })) => {
                // Each late borrower holds the others up anew, so many would pass for a hang.
                let is_late = self.left.late_loans > 0 && self.rng.u8(..8) == 0;
                self.left.late_loans -= u32::from(is_late);
                if is_late {
                    (from, LATE)
                } else {
                    self.plan(0, Action::AwaitRecall(process, from));
                    (from, spread(&mut self.rng, MS..=300 * MS))
                }
            }
            (&Request::GiveBack { to, .. }, Err(_)) => (to, self.soon()),
            (Request::Wait(_), Ok(Reply::Ready(ready))) => match ready[..] {
                [(on, Interest::Recalled)] => (on, self.soon()),
                _ => return,
            },
            _ => return,
        };
        self.plan(delay, Action::EndLoan(process, descriptor));
    }

    pub(super) fn await_recall(&mut self, process: ProcessId, on: Descriptor) -> Checked {
        if self.world.can_act(process) && self.world.process(process).loans.contains_key(&on) {
            let wait = Request::Wait(vec![(on, Interest::Recalled)]);
            self.world.call(process, wait, Some(3 * SECOND))?;
        }
        Ok(())
    }

    pub(super) fn end_loan(&mut self, id: ProcessId, from: Descriptor) -> Checked {
        let process = self.world.process(id);
        let Some(&bytes) = process.loans.get(&from) else { return Ok(()) };
        if process.takers(from) > 0
            || process.is_exiting()
            || self.world.living().all(|(it, _)| it != id)
        {
            return Ok(());
        }
        if !self.world.can_act(id) {
            self.plan(20 * MS, Action::EndLoan(id, from));
            return Ok(());
        }
        let request = match self.rng.u8(..8) {
            _ if bytes == 0 => Request::Read { from, max: 64 },
            0 => Request::Read { from, max: 64 },
            1..4 => Request::GiveBack { to: from, bytes },
            _ => Request::GiveBack { to: from, bytes: self.rng.u32(0..=bytes / 8) * 8 },
        };
        self.world.call(id, request, None).map(drop)
    }
}
