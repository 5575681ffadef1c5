//! Keeps the nodes from starving the harness.
//!
//! On a full machine a thread among 2,000 busy nodes gets a fiftieth of a core. The load would then
//! ease off just when it matters, and the run would never be wound up.

use rustix::process::{getpriority_process, setpriority_process};

const NICENESS: i32 = -15;

/// While it lives, this thread and those that it starts come first, if the system allows that.
/// Nodes are started by a thread of the cluster's, which is older, so they do not inherit it.
pub struct Raised {
    before: Option<i32>,
}

impl Raised {
    pub fn new() -> Self {
        let before = getpriority_process(None).ok();
        Self { before: before.filter(|_| setpriority_process(None, NICENESS).is_ok()) }
    }
}

impl Drop for Raised {
    fn drop(&mut self) {
        let _ = self.before.map(|before| setpriority_process(None, before));
    }
}
