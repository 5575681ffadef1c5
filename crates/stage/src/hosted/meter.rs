//! Adding up what a program uses, through all its moves.

use std::time::{Duration, Instant};

use driftline_node::Charges;
use serde::{Deserialize, Serialize};

use crate::Usage;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Meter {
    usage: Usage,
    /// Those of the nodes that it has left, if any.
    earlier: Option<Charges>,
    #[serde(skip)]
    last: Option<(Instant, Waits)>,
}

#[derive(Clone, Copy)]
pub(super) struct Waits {
    pub for_input: bool,
    pub for_output: bool,
}

impl Meter {
    /// Says what holds from now until the next look. Without `waits` it is frozen, and its clocks stand still.
    pub fn look(&mut self, waits: Option<Waits>) {
        let now = Instant::now();
        let Some((then, was)) = std::mem::replace(&mut self.last, waits.map(|it| (now, it))) else {
            return;
        };
        let Usage { elapsed, input_wait, output_wait, .. } = &mut self.usage;
        for (sum, counts) in
            [(elapsed, true), (input_wait, was.for_input), (output_wait, was.for_output)]
        {
            *sum = sum.saturating_add(if counts { now - then } else { Duration::ZERO });
        }
    }

    /// All those of this node so far.
    pub fn on_charges(&mut self, here: Charges) {
        self.usage.charges = self.earlier.map_or(here, |it| it.followed_by(here));
    }

    pub fn has_memory_kills(&self) -> bool {
        self.usage.charges.memory_kills > 0
    }

    pub fn on_moved(&mut self) {
        self.earlier = Some(self.usage.charges);
        self.usage.moves = self.usage.moves.saturating_add(1);
    }

    pub fn on_frozen(&mut self, frozen: Duration) {
        let Usage { elapsed, frozen: in_all, .. } = &mut self.usage;
        (*elapsed, *in_all) = (elapsed.saturating_add(frozen), in_all.saturating_add(frozen));
    }

    pub fn usage(&self, read_bytes: u64, written_bytes: u64) -> Usage {
        // The node reads ahead, also for a program that has no use for its input.
        let input_wait = if read_bytes == 0 { Duration::ZERO } else { self.usage.input_wait };
        Usage { read_bytes, written_bytes, input_wait, ..self.usage }
    }
}
