//! A drain's deadline: when a process that cannot leave is warned, and when it is ended.
//!
//! Each step follows a move that has just been refused, so a process that can leave by then does.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use driftline_core::ProcessId;

use crate::program::Eviction;

pub(super) struct Deadline {
    warn_at: Instant,
    grace: Duration,
    /// When each is to end.
    warned: BTreeMap<ProcessId, Instant>,
}

impl Deadline {
    /// `None` if the clock cannot count that far.
    pub fn new(now: Instant, within: Duration, grace: Duration) -> Option<Self> {
        now.checked_add(within.checked_mul(2)?)?;
        let grace = grace.min(within);
        Some(Self { warn_at: now + (within - grace), grace, warned: BTreeMap::new() })
    }

    /// Those that have been warned are not warned again, and end no later than the new deadline.
    pub fn replacing(mut self, earlier: Option<Self>) -> Self {
        let warned = earlier.into_iter().flat_map(|it| it.warned.into_keys());
        self.warned = warned.map(|it| (it, self.warn_at + self.grace)).collect();
        self
    }

    /// When a refusal will next have a consequence.
    pub fn next_step_at(&self, process: ProcessId) -> Instant {
        self.warned.get(&process).copied().unwrap_or(self.warn_at)
    }

    pub fn step_due(&self, now: Instant, process: ProcessId) -> Option<Eviction> {
        let step = if self.warned.contains_key(&process) { Eviction::End } else { Eviction::Warn };
        (self.next_step_at(process) <= now).then_some(step)
    }

    /// One that is warned late still has all of its grace.
    pub fn on_told(&mut self, now: Instant, process: ProcessId) {
        self.warned.entry(process).or_insert(now + self.grace);
    }
}

#[cfg(test)]
mod tests {
    use driftline_core::{Id, NodeId};

    use super::*;

    #[test]
    fn the_warning_comes_first_and_is_followed_by_the_whole_grace() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let process = ProcessId(Id { birth: NodeId(1), serial: 1 });
        let mut deadline = Deadline::new(start, seconds(60), seconds(10)).unwrap();
        let due = |it: &Deadline, times: [u64; 2]| {
            times.map(|time| it.step_due(start + seconds(time), process))
        };
        assert_eq!(due(&deadline, [49, 90]), [None, Some(Eviction::Warn)]);
        deadline.on_told(start + seconds(90), process);
        assert_eq!(due(&deadline, [99, 100]), [None, Some(Eviction::End)]);
        assert!(Deadline::new(start, Duration::MAX, seconds(1)).is_none());
    }
}
