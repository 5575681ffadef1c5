//! What a keeper gives to a pair that did not take over from it, before it exits.
//!
//! If an operator declares a job's keepers dead though they live, one that they had replaced wins the next term
//! with what it had then. The streams have freed whatever the first pair has read since, so the winner gets that
//! from them, part by part. Their last words also say what commands have read, and whether one removed the job.

use super::{Keeper, OUTPUTS};
use crate::protocol::Lead;

impl Keeper {
    /// What it has beyond these offsets, if anything.
    pub(super) fn lead_over(&self, offsets: &[u64]) -> Option<Lead> {
        let own = self.sources.iter().map(|it| it.position.offset);
        let is_ahead = own.clone().zip(offsets).any(|(own, &theirs)| own > theirs);
        let outputs = offsets.first_chunk::<OUTPUTS>().filter(|_| is_ahead && !self.is_removed)?;
        let next_part = |index: usize| {
            let spool = &self.record.spools[index];
            let start = outputs[index].max(spool.read);
            (start, spool.first_from(start))
        };
        Some(Lead {
            loan: self.record.as_one_loan(),
            outputs: std::array::from_fn(next_part),
            stages: own.skip(OUTPUTS).zip(self.record.stages.clone()).collect(),
        })
    }

    pub(super) fn catch_up(&mut self, lead: Lead) {
        self.record.lend(&lead.loan);
        let (outputs, sockets) = self.sources.split_at_mut(OUTPUTS);
        let outputs = outputs.iter_mut().zip(&mut self.record.spools);
        for ((source, spool), (offset, bytes)) in outputs.zip(lead.outputs) {
            source.skip_to(spool.push_at(offset, bytes));
        }
        let stages = sockets.iter_mut().zip(&mut self.record.stages);
        for ((source, own), (offset, theirs)) in stages.zip(lead.stages) {
            if offset > source.position.offset {
                source.skip_to(offset);
                *own = theirs;
            }
        }
    }
}
