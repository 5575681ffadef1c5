//! Child processes that cannot outlive us.
//!
//! Each child asks the kernel to kill it when the thread that started it ends, so nothing is left
//! behind even if we die by SIGKILL while the child is stopped. One thread starts them all, and
//! lives as long as the `Launcher`.
//!
//! The child asks for itself, because to ask for it we would have to fork, and a fork costs as much
//! as we are large: with thousands of nodes, or in the middle of a benchmark, that is too much.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use driftline_local::{SOCKET_VARIABLE, STARTED_VARIABLE};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, getpid, pidfd_open, pidfd_send_signal,
};

use crate::error::{ClusterError, Doing};

const LOG_LINES_SHOWN: usize = 12;
const DYING_MAX: Duration = Duration::from_secs(10);

type Order = (Command, mpsc::Sender<io::Result<process::Child>>);

/// For a process that was started with `--supervisor`.
pub fn die_with_supervisor(supervisor: u32) -> io::Result<()> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // It may have died before the line above.
    if std::os::unix::process::parent_id() == supervisor {
        Ok(())
    } else {
        Err(io::Error::other("the supervisor has ended"))
    }
}

pub(crate) struct Launcher {
    orders: mpsc::Sender<Order>,
    own_sessions: bool,
}

impl Launcher {
    pub fn new(same_addresses: bool, own_sessions: bool) -> Result<Self, ClusterError> {
        let (orders, received) = mpsc::channel::<Order>();
        let start_each = move || {
            if same_addresses {
                // SAFETY: it takes a number, and affects only what this thread goes on to execute.
                // Where a sandbox forbids it, the nodes are merely slower.
                unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) };
            }
            for (mut command, reply) in received {
                let _ = reply.send(command.spawn());
            }
        };
        thread::Builder::new().name("launcher".into()).spawn(start_each).doing("start a thread")?;
        Ok(Self { orders, own_sessions })
    }

    /// The child leads a process group of its own, and appends its output to `log`.
    pub fn launch(
        &self,
        log: PathBuf,
        name: String,
        mut command: Command,
    ) -> Result<Child, ClusterError> {
        let doing = format!("start {name} from {}", command.get_program().display());
        let output = File::options().create(true).append(true).open(&log).doing(&doing)?;
        command.stdin(Stdio::null()).stdout(output.try_clone().doing(&doing)?).stderr(output);
        if self.own_sessions {
            // SAFETY: the closure makes one system call and allocates nothing.
            unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        } else {
            command.process_group(0);
        }
        command.args(["--supervisor", &process::id().to_string()]);

        let (reply, replied) = mpsc::channel();
        self.orders.send((command, reply)).expect("the thread runs until `orders` is dropped");
        let process = replied.recv().expect("every order is answered").doing(doing)?;
        Ok(Child { name, log, process, reaped: false })
    }
}

/// A process and its descendants. Dropping it kills them, and waits for the first.
pub(crate) struct Child {
    name: String,
    log: PathBuf,
    process: process::Child,
    reaped: bool,
}

impl Child {
    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    pub fn signal(&self, signal: Signal) {
        // Until it is reaped, the number cannot belong to anyone else.
        if !self.reaped {
            let _ = rustix::process::kill_process_group(Pid::from_child(&self.process), signal);
        }
    }

    /// Also those that have left its process group. Returns a pidfd for each.
    pub fn stop_descendants(&self) -> Vec<OwnedFd> {
        if self.reaped {
            Vec::new()
        } else {
            stop_families(children_of(Pid::from_child(&self.process)))
        }
    }

    /// Sends SIGHUP to the process alone, since its descendants would die of it.
    pub fn hang_up(&self) {
        if !self.reaped {
            let _ = rustix::process::kill_process(Pid::from_child(&self.process), Signal::HUP);
        }
    }

    /// Waits until the process has stopped or ended.
    pub fn await_stop(&self) {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let pid = Pid::from_child(&self.process);
        if !self.reaped {
            let _ =
                rustix::io::retry_on_intr(|| rustix::process::waitid(WaitId::Pid(pid), options));
        }
    }

    /// As of the last `check`.
    pub fn is_running(&self) -> bool {
        !self.reaped
    }

    /// Fails, once, when the process has ended, unless it was asked to and did so in good order.
    pub fn check(&mut self) -> Result<(), ClusterError> {
        if self.reaped {
            return Ok(());
        }
        let Ok(Some(status)) = self.process.try_wait() else { return Ok(()) };
        self.reaped = true;
        if status.success() {
            return Ok(());
        }
        Err(ClusterError::Crashed { name: self.name.clone(), status, log: log_tail(&self.log) })
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.process.wait();
    }
}

/// A process that sleeps in the kernel may not die for a long time, and is not waited for that long.
pub(crate) fn kill_and_await(pidfds: &[OwnedFd]) {
    pidfds.iter().for_each(|process| _ = pidfd_send_signal(process, Signal::KILL));
    let deadline = Instant::now() + DYING_MAX;
    for process in pidfds {
        let left = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
        let _ = rustix::io::retry_on_intr(|| {
            poll(&mut [PollFd::new(process, PollFlags::IN)], left.as_ref())
        });
    }
}

/// Stops these processes and their descendants, and returns a pidfd for each.
fn stop_families(mut unvisited: Vec<Pid>) -> Vec<OwnedFd> {
    let mut found = BTreeMap::new();
    while let Some(pid) = unvisited.pop() {
        if let Entry::Vacant(entry) = found.entry(pid.as_raw_pid())
            && let Ok(process) = pidfd_open(pid, PidfdFlags::empty())
        {
            let _ = pidfd_send_signal(entry.insert(process), Signal::STOP);
            unvisited.extend(children_of(pid).into_iter().filter(|&child| child != getpid()));
        }
    }
    found.into_values().collect()
}

/// Stops each program that a node in this directory has started, with its descendants, and returns a
/// pidfd for each. One whose node has crashed is nobody's descendant any more, and is known only by
/// the environment that the node gave it.
pub(crate) fn stop_started_in(dir: &Path) -> Vec<OwnedFd> {
    let is_ours = |pid: Pid| {
        let environment = fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
        let value = |name: &str| {
            let mut entries = environment.rsplit(|&byte| byte == 0);
            entries.find_map(|it| it.strip_prefix(name.as_bytes())?.strip_prefix(b"="))
        };
        let is_inside =
            |socket| Path::new(OsStr::from_bytes(socket)).ancestors().nth(2) == Some(dir);
        value(STARTED_VARIABLE).is_some() && value(SOCKET_VARIABLE).is_some_and(is_inside)
    };
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
    // Each is stopped as soon as it is found, before its number can pass to a stranger.
    pids.filter(|&pid| pid != getpid() && is_ours(pid))
        .flat_map(|pid| stop_families(vec![pid]))
        .collect()
}

fn children_of(process: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let lists: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    lists.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

/// A child and its descendants. This reads all of `/proc`.
pub(crate) fn family(child: u32) -> Vec<u32> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok());
    // SAFETY: the call takes a number and returns one. `rustix` has no form for a kernel thread's 0.
    pids.filter(|&pid| unsafe { libc::getpgid(pid.cast_signed()) } == child.cast_signed()).collect()
}

/// Zero for a process that is gone.
pub fn pss_bytes(pid: u32) -> u64 {
    bytes_in(&rollup(pid), "Pss:")
}

/// Leaves out mapped files. A process's share of its own program grows whenever another copy of that ends.
pub fn data_bytes(pid: u32) -> u64 {
    let rollup = rollup(pid);
    bytes_in(&rollup, "Pss:").saturating_sub(bytes_in(&rollup, "Pss_File:"))
}

fn rollup(pid: u32) -> String {
    fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).unwrap_or_default()
}

fn bytes_in(rollup: &str, field: &str) -> u64 {
    let kib = rollup.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    kib.and_then(|kib| kib.parse::<u64>().ok()).unwrap_or(0) << 10
}

/// Zero for a process that is gone.
pub fn cpu_time(pid: u32) -> Duration {
    let mut clock = 0;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: each call writes only through the pointer that it is given.
    unsafe {
        if libc::clock_getcpuclockid(pid.cast_signed(), &raw mut clock) == 0 {
            libc::clock_gettime(clock, &raw mut time);
        }
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub(crate) fn log_tail(log: &Path) -> String {
    let text = fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&text);
    let lines: Vec<_> = text.lines().map(|line| format!("  | {line}")).collect();
    lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
}
