//! The start time of each process, by which programs tell it from a later one with the same pid.
//!
//! Java signals a child only if that is still what it was, and lock files name it too. No call can set it, so the
//! target covers `/proc/PID/stat` of each process that arrives with a file of `stat_server`. The kernel takes that
//! mount off when the process has gone.
//!
//! A target that may not use FUSE takes only processes whose file nobody has looked up. The source's kernel tells
//! that: each stage has a `/proc` of its own, and a name is in the cache of that only after a lookup.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use driftline_twin::trace::Thread;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, StatxAttributes, openat2};
use rustix::mount::mount_remount;
use rustix::process::Pid;
use serde::{Deserialize, Serialize};

use super::holdings::statx_cached;
use super::stat_server::{self, start_time};
use crate::files::mounts;
use crate::files::scratch::Scratch;
use crate::protocol::leash::Leash;
use crate::supervisor::cell::{Cell, PROC_FLAGS};
use crate::supervisor::plumbing::{mount_fuse, open_fuse};
use crate::supervisor::user::User;

/// A kernel that is short of memory drops the names that were looked up longest ago.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A lookup in the cache also fails if any mount on the machine changes meanwhile, and does not say which it was.
const CACHED_TRIES: usize = 64;

/// What goes along in a move.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StartTimes {
    /// By pid, in ticks of the program's clock.
    shown: BTreeMap<i32, u64>,
    looked_up: BTreeSet<i32>,
}

/// What a warden knows of the start times on its node.
pub(crate) struct Births {
    /// For each process that has come in a move, what the warden reads, and what the program is shown.
    arrivals: BTreeMap<i32, [u64; 2]>,
    /// The server's directory and the way to tell it the times, or why there is none. It is `None` unless the stage
    /// has come in a move.
    served: Option<io::Result<(PathBuf, Leash)>>,
    covers_made: u64,
    server: Option<Pid>,
    looked_up: BTreeSet<i32>,
    /// `None` if this node has FUSE, as its targets then are likely to.
    looked_at: Option<Instant>,
}

/// A descriptor for such a file would show another start time after a move.
pub(crate) fn is_shown_by(path: &Path) -> bool {
    path.ends_with("stat") && path.parent().and_then(Path::parent) == Some(Path::new("/proc"))
}

impl Births {
    pub fn new(cell: &Cell) -> Self {
        let must_look = cell.has_namespaces() && open_fuse().is_err();
        Self {
            arrivals: BTreeMap::new(),
            served: None,
            covers_made: 0,
            server: None,
            looked_up: BTreeSet::new(),
            looked_at: must_look.then(Instant::now),
        }
    }

    /// As the program is shown them. It must be held.
    pub fn start_times(&mut self, cell: &mut Cell) -> io::Result<StartTimes> {
        self.look(cell)?;
        let (mut shown, mut born_here) = (read(cell.processes()?), Vec::new());
        for (&pid, time) in &mut shown {
            match self.arrivals.get(&pid) {
                Some(&[real, first]) if real == *time => *time = first,
                _ => born_here.push(pid),
            }
        }
        if !self.arrivals.is_empty() && !born_here.is_empty() {
            // The kernel adds the offset of the reader's clock before it rounds. Only the warden's children have the program's.
            let (ours, its) = Leash::pair()?;
            let read = || _ = its.send_now(&read(born_here.into_iter()), &[]);
            cell.fork_helper(vec![its.as_fd().as_raw_fd()], read)?;
            drop(its);
            shown.extend(ours.await_message::<BTreeMap<i32, u64>>()?.0);
        }
        Ok(StartTimes { shown, looked_up: self.looked_up.clone() })
    }

    pub fn look_if_due(&mut self, cell: &Cell) {
        if self.looked_at.is_some_and(|it| it.elapsed() >= LOOK_EVERY) {
            self.looked_at = Some(Instant::now());
            self.look(cell).ok();
        }
    }

    fn look(&mut self, cell: &Cell) -> io::Result<()> {
        let find = |path: &str, how| openat2(CWD, path, OFlags::PATH, Mode::empty(), how).is_ok();
        let own = format!("/proc/{}/stat", std::process::id());
        let is_cached = |path: &str| (0..CACHED_TRIES).any(|_| find(path, ResolveFlags::CACHED));
        let can_tell = find(&own, ResolveFlags::empty()) && is_cached(&own);
        let is_looked_up = |pid: &i32| {
            !can_tell || self.looked_up.contains(pid) || is_cached(&format!("/proc/{pid}/stat"))
        };
        self.looked_up = cell.processes()?.filter(is_looked_up).collect();
        Ok(())
    }

    /// For the lookups of CRIU, which come while the program is held. A remount empties the cache.
    pub fn forget_later_lookups(&self) {
        mount_remount("/proc", PROC_FLAGS, "").ok();
    }

    /// On a target, before the program's group is founded.
    pub fn start_server(&mut self, cell: &mut Cell, scratch: Option<&Scratch>, user: &User) {
        let mut start = || {
            let (device, root) = mount_fuse(libc::S_IFDIR)?;
            let [served, bare] = scratch.ok_or(io::ErrorKind::Unsupported)?.stat_servers_places();
            // A sandbox may mount a `/proc` of its own only while there is one in which nothing is covered.
            mounts::attach(&mounts::clone_tree(&mounts::find("/proc".as_ref())?)?, &bare)?;
            let (ours, its) = Leash::pair()?;
            let kept = [device.as_fd(), its.as_fd()].into_iter().chain(user.namespace());
            let serve = || _ = stat_server::serve(&device, &its, &bare, user);
            cell.fork_first_helper(kept.map(|it| it.as_raw_fd()).collect(), serve)?;
            drop(device);
            mounts::attach(&root, &served)?;
            self.server = cell.helpers.last().copied();
            Ok((served, ours))
        };
        self.served = Some(start());
    }

    /// Without its server a covered file cannot be read, and `ps` or a JVM would take that process for dead.
    pub fn check_is_not_server(&self, ended: Pid) -> io::Result<()> {
        if self.server == Some(ended) {
            return Err(io::Error::other("the process that serves its /proc/PID/stat has died"));
        }
        Ok(())
    }

    /// Covers the file of each of these processes, unless that has been done. They must not run until `resume`.
    pub fn cover(&mut self, processes: impl Iterator<Item = i32>) -> io::Result<()> {
        let Some(Ok((served, _))) = &self.served else { return Ok(()) };
        for pid in processes {
            let path = PathBuf::from(format!("/proc/{pid}/stat"));
            if !statx_cached(&path)?.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) {
                self.covers_made += 1;
                let file = mounts::find(&served.join(stat_server::name(pid, self.covers_made)))?;
                mounts::attach(&mounts::clone_tree(&file)?, &path)?;
            }
        }
        Ok(())
    }

    /// The processes have been restored, and are held.
    pub fn resume(&mut self, times: &StartTimes) -> io::Result<()> {
        let real = read(times.shown.keys().copied()).into_iter();
        self.arrivals = real.map(|(pid, real)| (pid, [real, times.shown[&pid]])).collect();
        match self.served.as_ref().expect("a target starts the server first") {
            Ok((_, server)) => {
                server.send_now(&times.shown, &[])?;
                self.cover(Vec::from_iter(self.arrivals.keys().copied()).into_iter())
            }
            Err(error) if let Some(pid) = times.looked_up.first() => {
                Err(io::Error::other(format!(
                    "it may have read /proc/{pid}/stat, and would find another start time there; the \
                 target keeps that only if it may use /dev/fuse ({error})"
                )))
            }
            Err(_) => {
                // Nobody knows the earlier times, so the kernel's are the right ones from now on.
                self.arrivals.values_mut().for_each(|it| *it = [u64::MAX; 2]);
                self.forget_later_lookups();
                Ok(())
            }
        }
    }
}

/// A process's first thread has its start time, in a file that is never covered.
fn read(processes: impl Iterator<Item = i32>) -> BTreeMap<i32, u64> {
    let read = |pid| {
        let stat = Thread(pid).text("stat");
        stat[start_time(stat.as_bytes())?].parse().ok()
    };
    processes.filter_map(|pid| Some((pid, read(pid)?))).collect()
}
