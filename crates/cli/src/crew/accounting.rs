//! What the crew says of its members' usage, and of their evictions.

use driftline_stage::Exit;

use super::Crew;
use crate::commands::run::eviction_error;
use crate::output;
use crate::usage::{self, StageUsage};

impl Crew {
    /// For a member's first process. The report follows the last, and so comes before the line's status.
    pub(super) fn account_for(&mut self, index: usize, exit: Option<&Exit>) {
        let who = self.describe(index);
        let member = &mut self.members[index];
        if member.usage.is_some() {
            return;
        }
        member.usage = Some(StageUsage::new(&member.title, member.name.as_deref(), exit));
        if let Some(kills) = exit.and_then(usage::memory_kills) {
            output::warning(format_args!("{who}: {kills}"));
        }
        if self.members.iter().all(|it| it.usage.is_some())
            && let Some(report) = self.report.take()
        {
            report.write(&Vec::from_iter(self.members.iter().filter_map(|it| it.usage.clone())));
        }
    }

    pub(super) fn on_evicted(&mut self, index: usize, why: &str) {
        (self.has_evicted_member, self.has_lost_member) = (true, true);
        output::error(&eviction_error(&self.describe(index), why));
    }
}
