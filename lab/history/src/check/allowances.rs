//! What the reads that brought their processes nothing may have taken with them.

use super::delivery::Fate;
use crate::id::Nanos;
use crate::model::{Kind, Write};
use crate::span::{NEVER, Span, span};

pub struct Allowances {
    /// In the order in which the reads began.
    pub reads: Vec<Allowance>,
    pub kind: Kind,
}

pub struct Allowance {
    /// When the read could be granted.
    pub open: Span,
    /// How many bytes it asked for, less those that have been charged to it.
    pub left: u64,
    /// It has no byte of a write that was saved before this.
    pub read_past: Nanos,
}

impl Allowances {
    /// Whether they can account for what is missing of the write, which is then charged to them.
    pub fn takes(&mut self, write: &Write, fate: &Fate) -> bool {
        let missing = u64::from(write.record.len).saturating_sub(fate.bytes);
        self.spend(write, NEVER, missing)
    }

    /// Charges missing bytes to reads that could be granted while those may have been queued. A read
    /// of messages takes one, whatever it asked for.
    pub fn spend(&mut self, write: &Write, queued_until: Nanos, mut bytes: u64) -> bool {
        let queued = span(write.during.from, queued_until);
        let saved = if write.is_saved() { write.during.to } else { NEVER };
        let may_have_it = |it: &&mut Allowance| it.open.meets(queued) && it.read_past <= saved;
        for Allowance { left, .. } in self.reads.iter_mut().filter(may_have_it) {
            let spent = bytes.min(*left);
            (*left, bytes) = match self.kind {
                _ if bytes == 0 => break,
                Kind::Bytes => (*left - spent, bytes - spent),
                Kind::Unsure => (*left - spent, 0),
                _ => (0, 0),
            };
        }
        self.reads.retain(|it| it.left > 0);
        bytes == 0
    }
}
