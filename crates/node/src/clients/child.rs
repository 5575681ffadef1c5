//! A program that the node starts for a user, with its connection as its standard input.
//!
//! A thread starts it and waits for it, since `exec` can stall on a slow disk and the node must not.

use std::ffi::OsStr;
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use driftline_local::{Command, SOCKET_VARIABLE, STARTED_VARIABLE};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, geteuid, kill_process_group, waitid};

use crate::program::Owner;
use crate::sys;

/// How long a program has to end by itself, once its node has hung up on it.
const GRACE: Duration = Duration::from_secs(2);
const STACK_BYTES: usize = 128 << 10;

/// Kills the program when dropped, unless it has been released.
pub(super) struct Child {
    fate: Arc<Mutex<Fate>>,
    released: bool,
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
        owner: &Owner,
        socket: &Path,
    ) -> io::Result<(Self, UnixStream)> {
        let (ours, theirs) = UnixStream::pair()?;
        let mut command = prepare(command, owner, socket)?;
        command.stdin(OwnedFd::from(theirs));
        let child = Self { fate: Arc::new(Mutex::new(Fate::Starting)), released: false };
        let fate = child.fate.clone();
        thread::Builder::new().stack_size(STACK_BYTES).spawn(move || attend(command, &fate))?;
        Ok((child, ours))
    }

    /// Why it has hung up, as far as is known.
    pub fn fate(&self) -> String {
        match &*lock(&self.fate) {
            Fate::Over(how) => how.clone(),
            _ => "it ended without a word; the node's log has its output".to_owned(),
        }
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
        let fate = self.fate.clone();
        let later = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
            thread::sleep(GRACE);
            kill(&fate);
        });
        if later.is_err() {
            kill(&self.fate);
        }
    }
}

fn prepare(command: &Command, owner: &Owner, socket: &Path) -> io::Result<process::Command> {
    let mut prepared = process::Command::new(&command.program);
    prepared.args(&command.arguments).current_dir(&command.directory).env_clear();
    for pair in command.environment.iter().map(|pair| pair.as_bytes()) {
        if let Some(at) = pair.iter().position(|&byte| byte == b'=') {
            prepared.env(OsStr::from_bytes(&pair[..at]), OsStr::from_bytes(&pair[at + 1..]));
        }
    }
    prepared.env(SOCKET_VARIABLE, socket).env(STARTED_VARIABLE, process::id().to_string());
    match geteuid().as_raw() {
        ours if ours == owner.uid => drop(prepared.stdout(io::stderr()).process_group(0)),
        0 => {
            // This drops the node's supplementary groups too.
            prepared.gid(owner.gid).uid(owner.uid);
            // The node's own output may be root's terminal, or a file that could be truncated.
            let (output, log) = io::pipe()?;
            prepared.stdout(log.try_clone()?).stderr(log);
            sys::start_in_new_session(&mut prepared);
            thread::Builder::new().stack_size(STACK_BYTES).spawn(move || relay(output))?;
        }
        ours => {
            let problem = format!("it is user {}'s, and this node runs as user {ours}", owner.uid);
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, problem));
        }
    }
    Ok(prepared)
}

/// Not `io::copy`, which would hold the lock on the node's log while it waits.
fn relay(mut output: io::PipeReader) {
    let mut buffer = [0; 4096];
    while let Ok(count @ 1..) = output.read(&mut buffer) {
        io::stderr().write_all(&buffer[..count]).ok();
    }
}

fn attend(mut command: process::Command, fate: &Mutex<Fate>) {
    let mut child = match command.spawn() {
        Ok(child) => child,
        Err(error) => {
            let (program, directory) = (command.get_program(), command.get_current_dir());
            let directory = directory.unwrap_or(Path::new("")).display();
            // Before `command` is dropped, for that closes the socket, and then the node asks why.
            let how = format!("cannot run {} in {directory}: {error}", program.display());
            return *lock(fate) = Fate::Over(how);
        }
    };
    drop(command);
    let pid = Pid::from_child(&child);
    if matches!(std::mem::replace(&mut *lock(fate), Fate::Running(pid)), Fate::Unwanted) {
        kill(fate);
    }
    // It stays a zombie until its fate is set, so that no signal can reach a stranger with its pid.
    retry_on_intr(|| waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)).ok();
    let mut fate = lock(fate);
    let status = child.wait().map_or_else(|error| error.to_string(), |status| status.to_string());
    *fate = Fate::Over(format!("it ended ({status}); the node's log has its output"));
}

fn kill(fate: &Mutex<Fate>) {
    let mut fate = lock(fate);
    match *fate {
        Fate::Starting => *fate = Fate::Unwanted,
        Fate::Running(pid) => drop(kill_process_group(pid, Signal::KILL)),
        Fate::Unwanted | Fate::Over(_) => {}
    }
}

fn lock(fate: &Mutex<Fate>) -> MutexGuard<'_, Fate> {
    fate.lock().unwrap_or_else(PoisonError::into_inner)
}
