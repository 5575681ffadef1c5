//! The process of a tied service's caller, by which a node finds that again after a restart.
//!
//! A caller ties itself anew when its connection ends, but one that is stopped, as by Ctrl-Z, cannot.

use std::fs;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::param::clock_ticks_per_second;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Among `load::stat_fields`.
const START_TICKS: usize = 19;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Caller {
    boot_id: String,
    pid: u32,
    /// Since the boot. A process that started later only has the same number.
    seen_at: Duration,
}

/// The caller of an earlier run of this node.
pub(super) struct FoundCaller(OwnedFd);

impl Caller {
    pub fn seen_now(pid: u32) -> Option<Self> {
        let seen_at = clock_gettime(ClockId::Boottime).try_into().ok()?;
        Some(Self { boot_id: boot_id()?, pid, seen_at })
    }

    /// The process can make this wait, so it is not for the daemon's loop.
    pub fn find(&self) -> Option<FoundCaller> {
        let pid = Pid::from_raw(self.pid.try_into().ok()?)?;
        let found = FoundCaller(pidfd_open(pid, PidfdFlags::empty()).ok()?);
        let ticks = *driftline_node::load::stat_fields(self.pid)?.get(START_TICKS)?;
        let started_at = Duration::from_millis(ticks * 1000 / clock_ticks_per_second());
        let is_same = boot_id()? == self.boot_id && started_at <= self.seen_at;
        (is_same && !found.has_ended()).then_some(found)
    }
}

impl FoundCaller {
    pub fn has_ended(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
    }
}

fn boot_id() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_process_with_its_number_is_not_the_caller() {
        let caller = Caller::seen_now(std::process::id()).unwrap();
        assert!(caller.find().is_some());
        assert!(Caller { seen_at: Duration::ZERO, ..caller.clone() }.find().is_none());
        assert!(Caller { boot_id: String::new(), ..caller }.find().is_none());
    }
}
