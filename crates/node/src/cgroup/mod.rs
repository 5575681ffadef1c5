//! A cgroup for each program that the node starts, so that all its descendants can be killed, and
//! all their memory counted.
//!
//! The kernel can make any operation on a cgroup wait for tens of milliseconds, so the daemon's
//! thread only chooses names. The new process makes its cgroup and joins it, and a thread of its own
//! kills and removes cgroups. Each is made below the node's own, and so stays within its limits.

mod parents;
mod reaper;

use std::cell::{Cell, OnceCell};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Sender;

use driftline_core::NodeId;
use serde::{Deserialize, Serialize};

use self::parents::Parents;

/// Starts the name of every cgroup that a node makes.
const PREFIX: &str = "driftline-";
/// Any node of the machine may remove an empty cgroup, even between its making and its joining.
const JOIN_TRIES: usize = 5;

/// The node's supply of cgroups.
pub(crate) struct Cgroups {
    node: NodeId,
    parents: Parents,
    made: Cell<u64>,
    /// Its thread starts with the first program.
    reaper: OnceCell<Sender<Cgroup>>,
}

/// One program's cgroup, which need not exist yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cgroup {
    /// In the unified hierarchy, unless the node may not write there.
    unified: Option<PathBuf>,
    memory: Option<MemoryLimit>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct MemoryLimit {
    bytes: u64,
    /// On a machine whose memory controller is of version 1, a second cgroup carries the limit.
    legacy: Option<PathBuf>,
}

/// Kills all that is left in a cgroup, and removes it, when dropped.
pub(crate) struct Lease {
    pub cgroup: Cgroup,
    reaper: Sender<Cgroup>,
}

impl Cgroups {
    /// Call it before the node has any child.
    pub fn find(node: NodeId) -> Self {
        Self { node, parents: Parents::find(), made: Cell::new(0), reaper: OnceCell::new() }
    }

    pub fn can_limit_memory(&self) -> bool {
        self.parents.unified_has_memory || self.parents.legacy_memory.is_some()
    }

    pub fn lease(&self, memory_bytes: Option<u64>) -> Arc<Lease> {
        self.made.update(|count| count + 1);
        let name = format!("{PREFIX}{}-{}", self.node, self.made.get());
        let below = |parent: &Option<PathBuf>| parent.as_ref().map(|it| it.join(&name));
        let limit = |bytes| MemoryLimit { bytes, legacy: below(&self.parents.legacy_memory) };
        let cgroup = Cgroup {
            unified: below(&self.parents.unified),
            memory: memory_bytes.filter(|_| self.can_limit_memory()).map(limit),
        };
        let reaper = self.reaper.get_or_init(|| reaper::start(self.parents.all()));
        Arc::new(Lease { cgroup, reaper: reaper.clone() })
    }
}

impl Cgroup {
    /// Moves this process, which must have one thread, into it. Fails only if a limit on memory
    /// would otherwise go unenforced.
    pub fn join(&self) -> io::Result<()> {
        let in_unified = |settings: &[(&str, u64)]| {
            self.unified.iter().try_for_each(|path| join(path, settings, "cgroup.procs"))
        };
        let joined = match &self.memory {
            None => in_unified(&[]).or(Ok(())),
            Some(MemoryLimit { bytes, legacy: None }) => {
                in_unified(&[("memory.max", *bytes), ("memory.swap.max", 0)])
            }
            Some(MemoryLimit { bytes, legacy: Some(path) }) => {
                in_unified(&[]).ok();
                let files = ["memory.limit_in_bytes", "memory.memsw.limit_in_bytes"];
                join(path, &files.map(|file| (file, *bytes)), "tasks")
            }
        };
        joined.map_err(|error| io::Error::other(format!("cannot limit its memory: {error}")))
    }

    fn directories(&self) -> impl Iterator<Item = &Path> {
        let legacy = self.memory.as_ref().and_then(|limit| limit.legacy.as_deref());
        self.unified.as_deref().into_iter().chain(legacy)
    }
}

impl Lease {
    pub fn kill(&self) {
        self.reaper.send(self.cgroup.clone()).ok();
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Only the first of the settings must exist: the others are for swap, which a kernel may lack.
fn join(directory: &Path, settings: &[(&str, u64)], members: &str) -> io::Result<()> {
    let attempt = || {
        match fs::create_dir(directory) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        for (index, (file, value)) in settings.iter().enumerate() {
            if index == 0 || directory.join(file).exists() {
                fs::write(directory.join(file), value.to_string())?;
            }
        }
        fs::write(directory.join(members), "0")
    };
    (1..JOIN_TRIES).fold(attempt(), |joined, _| joined.or_else(|_| attempt()))
}
