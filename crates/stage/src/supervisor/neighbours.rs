//! Telling a program that a pid which its own stage lacks is that of a living process in another on this machine.
//!
//! A lock that names only a pid counts as stale if `kill` finds no such process. The preloaded library asks first.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::io::Errno;

use super::filter::{Call, Rule, When};
use super::preload::layout::PID_DESCRIPTOR;
use super::{Warden, cell};

pub(crate) const RULE: Rule = (libc::SYS_close, When::Is(0, PID_DESCRIPTOR));

pub(crate) fn includes(call: &Call) -> bool {
    !call.is_32_bit && call.number == libc::SYS_close && call.arguments[0] as u32 == PID_DESCRIPTOR
}

impl Warden {
    /// What `kill` with no signal would say, if the stages had one namespace.
    pub(crate) fn answer_for_neighbours(&self, call: &Call) -> io::Result<()> {
        let pid = call.arguments[1] as i32;
        let first = self.root.ok_or(Errno::SRCH)?.pid.as_raw_pid();
        // Its own process has ended, whoever else has that number.
        if pid < cell::LOWEST_PID || was_given(pid, first, self.cell.last_pid()?) {
            return Err(Errno::SRCH.into());
        }
        let theirs = numbers(&self.status_of_neighbour(pid as u32).ok_or(Errno::SRCH)?, "Uid:");
        match (&numbers(&call.thread.text("status"), "Uid:")[..], &theirs[..]) {
            ([_, 0, ..], _) => Ok(()),
            ([ours @ .., _, _], [real, _, saved, _])
                if ours.contains(real) || ours.contains(saved) =>
            {
                Ok(())
            }
            _ => Err(Errno::PERM.into()),
        }
    }

    /// Stages have their machine's network, and a pid namespace just below its own. No other process is read, as
    /// that would borrow its memory.
    fn status_of_neighbour(&self, pid: u32) -> Option<String> {
        let all = PathBuf::from(self.nodes_proc.path(""));
        let namespace = |process: &Path, kind| process.join(kind).read_link().ok();
        let [network, ours] = ["ns/net", "ns/pid"].map(|it| namespace(&all.join("self"), it));
        let skipped = [ours, self.nodes_proc.namespace.clone(), None];
        let others = cell::numbers(fs::read_dir(&all).ok()?).map(|it| all.join(it.to_string()));
        let neighbours = others.filter(|it| {
            !skipped.contains(&namespace(it, "ns/pid")) && namespace(it, "ns/net") == network
        });
        let statuses = neighbours.flat_map(|it| fs::read(it.join("status")));
        let mut statuses = statuses.map(|it| String::from_utf8_lossy(&it).into_owned());
        statuses.find(|it| numbers(it, "NSpid:").get(1) == Some(&pid))
    }
}

/// The numbers begin again from below once they have run out.
fn was_given(pid: i32, first: i32, last: i32) -> bool {
    if first <= last { (first..=last).contains(&pid) } else { pid >= first || pid <= last }
}

fn numbers(status: &str, name: &str) -> Vec<u32> {
    let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default();
    line.split_whitespace().flat_map(str::parse).collect()
}
