//! The losses that a reference knows of. A move must not hold news of them up.

use super::hold::{Reference, Side};
use super::intake::Intake;
use crate::call::Status;
use crate::stream::Ending;

impl Reference {
    /// How many losses it knows of. A broken pipe is none, since it needs no fault.
    pub fn losses(&self) -> u64 {
        let mut status = Status::default();
        self.add_status(&mut status);
        u64::from(status.writers_lost) + u64::from(self.tether.ending() == Some(Ending::Lost))
    }

    /// A loss has ended its stream.
    pub fn has_failed(&self) -> bool {
        let cut_short = |intake: &Intake| intake.is_at_end() && intake.losses().writers > 0;
        self.tether.ending() == Some(Ending::Lost)
            || matches!(&self.side, Side::Reader(intake) if cut_short(intake))
    }
}
