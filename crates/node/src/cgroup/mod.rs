//! A cgroup for each program that the node starts, so that all its descendants can be killed, and
//! all their memory counted. One user's are inside another, which counts their tasks.
//!
//! The kernel can make any operation on a cgroup wait for tens of milliseconds, so the daemon's
//! thread only chooses names. The new process makes its cgroup and joins it, and a thread of its own
//! kills and removes cgroups. Each is made below the node's own, and so stays within its limits.

mod accounts;
mod claims;
mod layout;
mod parents;
mod reaper;

use std::cell::{Cell, OnceCell};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use driftline_core::NodeId;
use rustix::process::Pid;
use serde::{Deserialize, Serialize};

pub use self::accounts::Charges;
pub use self::claims::Claim;
pub(crate) use self::layout::Terms;
use self::parents::Parents;
pub(crate) use self::parents::own_directories;
use crate::sys;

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

/// One program's cgroup, which need not exist yet. Where a controller is of version 1, it is one in
/// each of several hierarchies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cgroup(Vec<Branch>);

/// The directories to make in one hierarchy. The program joins the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Branch {
    directories: Vec<Directory>,
    is_unified: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Directory {
    path: PathBuf,
    /// Files and their contents. Those that the kernel lacks, as for swap, are passed over.
    settings: Vec<(String, String)>,
    /// It holds all of one user's programs, or of one pool's, and so is never killed.
    is_shared: bool,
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
        self.parents.has_unified("memory") || self.parents.legacy_memory.is_some()
    }

    pub fn lease(&self, terms: &Terms) -> Arc<Lease> {
        self.made.update(|count| count + 1);
        let cgroup = self.lay_out(self.made.get(), terms);
        let reaper = self.reaper.get_or_init(|| reaper::start(self.parents.all()));
        Arc::new(Lease { cgroup, reaper: reaper.clone() })
    }
}

impl Cgroup {
    /// Moves this process, which must have one thread, into it. Fails only if a limit would otherwise
    /// go unenforced.
    pub fn join(&self) -> io::Result<()> {
        self.settle(false)
    }

    /// Runs `command` in it, as a child of this process, which must have one thread. Moving into a
    /// cgroup waits for every processor, for tens of milliseconds, and being born in one does not.
    /// A child that cannot run its program says why on its stderr, and exits with 127.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Pid> {
        let program = command.get_program().to_owned();
        self.spawn_or(
            command,
            || (),
            |error| eprintln!("cannot run {}: {error}", program.display()),
        )
    }

    /// The same, but such a child tells `complain`. `choose_pid` comes before each try, since a birth in a cgroup that
    /// has just been removed fails only after it has taken a pid.
    pub fn spawn_or(
        &self,
        command: &mut Command,
        choose_pid: impl Fn(),
        complain: impl FnOnce(io::Error),
    ) -> io::Result<Pid> {
        let unified = self.0.iter().find(|branch| branch.is_unified);
        let directory = unified.and_then(|branch| {
            branch.make().ok()?;
            fs::File::open(&branch.directories.last()?.path).ok()
        });
        let born = directory.and_then(|it| {
            choose_pid();
            sys::fork_into_cgroup(&it).ok()
        });
        let fork = || {
            choose_pid();
            sys::fork()
        };
        let is_born_in_it = born.is_some();
        Ok(born.map_or_else(fork, Ok)?.unwrap_or_else(|| {
            complain(self.settle(is_born_in_it).map_or_else(|error| error, |()| command.exec()));
            std::process::exit(127)
        }))
    }

    fn settle(&self, is_born_in_it: bool) -> io::Result<()> {
        for branch in self.0.iter().filter(|branch| !(branch.is_unified && is_born_in_it)) {
            let joined =
                (1..JOIN_TRIES).fold(branch.join(), |joined, _| joined.or_else(|_| branch.join()));
            if branch.directories.iter().any(|it| !it.settings.is_empty()) {
                joined.map_err(|error| {
                    io::Error::other(format!("cannot hold it to its quota or its limits: {error}"))
                })?;
            }
        }
        Ok(())
    }

    /// The innermost first.
    fn directories(&self) -> impl Iterator<Item = &Directory> {
        self.0.iter().flat_map(|branch| branch.directories.iter().rev())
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

impl Branch {
    fn make(&self) -> io::Result<()> {
        for Directory { path, settings, .. } in &self.directories {
            match fs::create_dir(path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
            for (file, value) in settings.iter().filter(|(file, _)| path.join(file).exists()) {
                fs::write(path.join(file), value)?;
            }
        }
        Ok(())
    }

    fn join(&self) -> io::Result<()> {
        self.make()?;
        // Moving one thread does not wait for every processor, as moving a process does.
        let members = if self.is_unified { "cgroup.procs" } else { "tasks" };
        self.directories.last().map_or(Ok(()), |it| fs::write(it.path.join(members), "0"))
    }
}
