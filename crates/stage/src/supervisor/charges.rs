//! Telling the node what a metered program has used here, as it leaves or exits.

use std::io;

use super::Warden;
use crate::protocol::leash::FromWarden;

impl Warden {
    /// What it took to bring the program here is not the program's.
    pub(super) fn start_meter(&mut self, has_arrived: bool) {
        let brought = has_arrived.then(|| self.user.warrant.charges());
        self.charges_at_start = Some(brought.unwrap_or_default());
    }

    pub(crate) fn report_charges(&self) -> io::Result<()> {
        let Some(at_start) = self.charges_at_start else { return Ok(()) };
        self.tell(&FromWarden::Charged(self.user.warrant.charges().since(at_start)))
    }
}
