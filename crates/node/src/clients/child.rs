//! A program that the node starts for a user, with its connection as its standard input.
//!
//! A thread starts it and waits for it, since `exec` can stall on a slow disk and the node must not.

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{self, ExitStatus};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use driftline_arbiter::Ration;
use driftline_local::{Command, SOCKET_VARIABLE, STARTED_VARIABLE};
use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, geteuid, kill_process, kill_process_group, waitid,
};
use tracing::info;

use super::usher;
use crate::cgroup::Lease;
use crate::sys;
use crate::users::Warrant;

/// How long a program has to end by itself, once its node has hung up on it.
const GRACE: Duration = Duration::from_secs(2);
const STACK_BYTES: usize = 128 << 10;
/// For the output of all other users' programs.
static LOGGED_LINES: Ration = Ration::new(1000, Duration::from_millis(50));
const LINE_BYTES_MAX: u64 = 1 << 10;

/// Each thread that a child costs the node holds a copy, so that they can be counted.
pub(super) type Permit = Arc<()>;

/// Kills the program and its descendants when dropped. Those of a program that has been released are
/// killed only when it ends.
pub(super) struct Child {
    fate: Arc<Mutex<Fate>>,
    released: bool,
    permit: Permit,
    cgroup: Arc<Lease>,
}

enum Fate {
    Starting,
    Running(Pid),
    Unwanted,
    Over(String),
}

impl Child {
    /// Returns the node's end of the connection as well.
    pub fn start(
        command: &Command,
        (warrant, cgroup): (Warrant, Arc<Lease>),
        socket: &Path,
        permit: Permit,
    ) -> io::Result<(Self, UnixStream)> {
        let (ours, theirs) = UnixStream::pair()?;
        sys::refuse_passed_descriptors(&ours).ok();
        let mut command = command.clone();
        command.environment.extend([
            OsString::from_iter([SOCKET_VARIABLE.as_ref(), "=".as_ref(), socket.as_os_str()]),
            format!("{STARTED_VARIABLE}={}", process::id()).into(),
        ]);
        let fate = Arc::new(Mutex::new(Fate::Starting));
        let child = Self { fate, released: false, permit, cgroup };
        let (fate, permit, cgroup) =
            (child.fate.clone(), child.permit.clone(), child.cgroup.clone());
        in_background(&child.permit, move || match spawn(&command, &warrant, &theirs, permit) {
            Ok(started) => {
                drop((command, theirs));
                attend(started, &fate);
                drop(cgroup);
            }
            // Before `theirs` is dropped, for then the node asks why.
            Err(error) => *lock(&fate) = Fate::Over(error.to_string()),
        })?;
        Ok((child, ours))
    }

    pub fn pid(&self) -> Option<u32> {
        match *lock(&self.fate) {
            Fate::Running(pid) => pid.as_raw_pid().try_into().ok(),
            _ => None,
        }
    }

    /// Why it has hung up, as far as is known.
    pub fn fate(&self) -> String {
        match &*lock(&self.fate) {
            Fate::Over(how) => how.clone(),
            _ => "it ended without a word; the node's log has its output".to_owned(),
        }
    }

    pub fn kill(&self) {
        kill(&self.fate);
    }

    /// It has left Driftline in good order, and what it does now is its own business.
    pub fn release(&mut self) {
        self.released = true;
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        if self.released || matches!(*lock(&self.fate), Fate::Over(_)) {
            return;
        }
        // Once the first process has died, the last copy of the cgroup's lease kills the rest.
        let fate = self.fate.clone();
        let later = in_background(&self.permit, move || {
            thread::sleep(GRACE);
            kill(&fate);
        });
        if later.is_err() {
            kill(&self.fate);
        }
    }
}

fn spawn(
    command: &Command,
    warrant: &Warrant,
    connection: &UnixStream,
    permit: Permit,
) -> io::Result<process::Child> {
    let uid = warrant.owner.uid;
    if uid == geteuid().as_raw() {
        return usher::start(command, warrant, connection, io::stderr().into());
    }
    warrant.check()?;
    // The node's own output may be root's terminal, or a file that could be truncated.
    let (output, log) = io::pipe()?;
    in_background(&permit, move || relay(uid, output))?;
    usher::start(command, warrant, connection, log.into())
}

fn in_background(permit: &Permit, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let permit = Arc::clone(permit);
    let thread = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
        work();
        drop(permit);
    });
    thread.map(drop)
}

/// Another user's program can neither forge the node's own lines nor fill its log.
fn relay(uid: u32, output: io::PipeReader) {
    let (mut output, mut line) = (BufReader::new(output), Vec::new());
    while let Ok(1..) = (&mut output).take(LINE_BYTES_MAX).read_until(b'\n', &mut line) {
        if LOGGED_LINES.allows_one() {
            info!(user = uid, "{:?}", String::from_utf8_lossy(line.trim_ascii_end()));
        }
        line.clear();
    }
}

fn attend(mut child: process::Child, fate: &Mutex<Fate>) {
    let pid = Pid::from_child(&child);
    if matches!(std::mem::replace(&mut *lock(fate), Fate::Running(pid)), Fate::Unwanted) {
        kill(fate);
    }
    // It stays a zombie until its fate is set, so that no signal can reach a stranger with its pid.
    let status = await_end(pid).map_or_else(|error| error.to_string(), |status| status.to_string());
    *lock(fate) = Fate::Over(format!("it ended ({status}); the node's log has its output"));
    // The loop takes that lock, so nothing may wait with it held.
    child.wait().ok();
}

/// Leaves the child a zombie.
fn await_end(pid: Pid) -> io::Result<ExitStatus> {
    let wait = |options| retry_on_intr(|| waitid(WaitId::Pid(pid), options));
    loop {
        let Some(news) = wait(WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)? else { continue };
        if let Some(raw) = news.exit_status().map(|code| code << 8).or(news.terminating_signal()) {
            return Ok(ExitStatus::from_raw(raw));
        }
        // A child that has asked its parent to trace it reports every stop, wanted or not. This takes
        // the report away, and fails if the child has died since.
        wait(WaitIdOptions::STOPPED | WaitIdOptions::NOHANG).ok();
    }
}

fn kill(fate: &Mutex<Fate>) {
    let mut fate = lock(fate);
    match *fate {
        Fate::Starting => *fate = Fate::Unwanted,
        // It may have left the group that it began with.
        Fate::Running(pid) => {
            kill_process_group(pid, Signal::KILL).ok();
            kill_process(pid, Signal::KILL).ok();
        }
        Fate::Unwanted | Fate::Over(_) => {}
    }
}

fn lock(fate: &Mutex<Fate>) -> MutexGuard<'_, Fate> {
    fate.lock().unwrap_or_else(PoisonError::into_inner)
}
