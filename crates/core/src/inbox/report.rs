//! The silent nodes of which a holder has told its references. `reporting` keeps this up to date.

use crate::call::Direction;
use crate::id::NodeId;
use crate::ledger::Seat;

/// What the two kinds of end have last been told.
#[derive(Clone, Copy, Default)]
pub(super) struct Report {
    pub readers: Option<NodeId>,
    pub writers: Option<NodeId>,
    /// It stands until the standbys have this command, since the news of a loss waits for them.
    pub until: u64,
}

impl Report {
    pub fn to(self, seat: &Seat) -> Option<NodeId> {
        match seat.direction() {
            Direction::Read => self.readers,
            Direction::Write => self.writers,
        }
    }
}
