//! What the kernel has charged to a program's cgroup. A reading can wait, so the daemon's thread takes none.

use std::fs::{self, File};
use std::time::Duration;

use rustix::fs::AtFlags;
use serde::{Deserialize, Serialize};

use super::{Branch, Cgroup, Directory, JOIN_TRIES};

/// A figure is missing if the node has no cgroup that counts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charges {
    pub cpu: Option<Duration>,
    /// For how long some thread was ready to run, and had no core.
    pub cpu_wait: Option<Duration>,
    /// It includes the pages of files that the program was the first to use.
    pub peak_memory_bytes: Option<u64>,
    /// The processes that the kernel has killed for want of memory.
    pub memory_kills: u64,
}

impl Charges {
    /// Those of two stays, one after the other.
    pub fn followed_by(self, later: Self) -> Self {
        let sum = |one: Option<Duration>, other| Some(one?.saturating_add(other?));
        Self {
            cpu: sum(self.cpu, later.cpu),
            cpu_wait: sum(self.cpu_wait, later.cpu_wait),
            peak_memory_bytes: self.peak_memory_bytes.max(later.peak_memory_bytes),
            memory_kills: self.memory_kills.saturating_add(later.memory_kills),
        }
    }

    /// Without the times of an earlier reading.
    pub fn since(self, earlier: Self) -> Self {
        let less = |now: Option<Duration>, then: Option<_>| {
            now.map(|it| it.saturating_sub(then.unwrap_or_default()))
        };
        let cpu_wait = less(self.cpu_wait, earlier.cpu_wait);
        Self { cpu: less(self.cpu, earlier.cpu), cpu_wait, ..self }
    }
}

impl Cgroup {
    /// Makes it, and keeps other nodes from removing it while these files are open. A program's cgroup is empty
    /// by the time that its last charges are read, and any node that starts sweeps empty ones away.
    pub fn keep(&self) -> Vec<File> {
        let keep = |branch: &Branch| {
            let own = branch.directories.last().filter(|it| !it.is_shared)?;
            branch.make().ok()?;
            let file = File::open(&own.path).ok()?;
            file.lock_shared().ok()?;
            rustix::fs::statat(&file, "cgroup.procs", AtFlags::empty()).is_ok().then_some(file)
        };
        self.0.iter().filter_map(|it| (0..JOIN_TRIES).find_map(|_| keep(it))).collect()
    }

    pub fn charges(&self) -> Charges {
        // The first number after `label`, in that file of whichever hierarchy has it.
        let figure = |file: &str, label: &str| {
            self.directories().filter(|it| !it.is_shared).find_map(|directory| {
                let text = fs::read_to_string(directory.path.join(file)).ok()?;
                text.split_once(label)?.1.split_whitespace().next()?.parse().ok()
            })
        };
        let kills = ["memory.events", "memory.oom_control"].map(|it| figure(it, "\noom_kill "));
        Charges {
            cpu: figure("cpu.stat", "usage_usec ").map(Duration::from_micros),
            cpu_wait: figure("cpu.pressure", "total=").map(Duration::from_micros),
            peak_memory_bytes: figure("memory.peak", "")
                .or_else(|| figure("memory.max_usage_in_bytes", "")),
            memory_kills: kills.into_iter().flatten().sum(),
        }
    }

    pub fn is_pooled(&self) -> bool {
        self.memory_pools().next().is_some()
    }

    /// Those whose limit on memory it shares with others.
    pub(super) fn memory_pools(&self) -> impl Iterator<Item = &Directory> {
        let limits_memory = |(file, _): &(String, _)| file.starts_with("memory.");
        self.directories().filter(move |it| it.is_shared && it.settings.iter().any(limits_memory))
    }
}
