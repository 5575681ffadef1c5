//! The real processes that a node has started. A machine takes them along when it stops or dies, so a
//! fault of their node must too.

use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};

const POLL: Duration = Duration::from_micros(200);

/// They go on when this is dropped, unless they have been killed.
pub(super) struct Stopped(Vec<Pid>);

impl Stopped {
    /// The daemon must be paused. Then it starts no more, and reaps none, so no pid changes hands.
    pub fn children_of(daemon: u32) -> Self {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
        let is_child = |&pid: &Pid| state_and_parent(pid).is_some_and(|(_, it)| it == daemon);
        let stopped = Self(pids.filter(is_child).collect());
        stopped.signal(Signal::STOP);
        let runs = |&pid: &Pid| state_and_parent(pid).is_some_and(|(it, _)| !"TZ".contains(it));
        while stopped.0.iter().any(runs) {
            thread::sleep(POLL);
        }
        stopped
    }

    pub fn kill(mut self) {
        self.signal(Signal::KILL);
        self.0.clear();
    }

    fn signal(&self, signal: Signal) {
        self.0.iter().for_each(|&pid| _ = kill_process(pid, signal));
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        self.signal(Signal::CONT);
    }
}

fn state_and_parent(pid: Pid) -> Option<(char, u32)> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_pid())).ok()?;
    let mut fields = stat.rsplit(") ").next()?.split(' ');
    Some((fields.next()?.chars().next()?, fields.next()?.parse().ok()?))
}
