//! The process that turns into a user's program.
//!
//! A fork of the node would do, but from the moment that it is the user's they can stop it, with a
//! copy of every socket of the node in its hands. An exec shim is a fresh process, and holds nothing.
//! Its orders come on its standard output, since it is root and must not have the user's environment.
//! It answers with the pid that the program will have, and then with why that cannot run, or nothing.

use std::ffi::OsStr;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process;
use std::time::Duration;

use driftline_api::local::Command;
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use crate::sys;
use crate::users::RunAs;

/// Run with this argument, the node's own binary must call [`exec_shim`].
pub const EXEC_SHIM_ARGUMENT: &str = "exec-shim";
const CONTINUE_EVERY: Duration = Duration::from_millis(250);

/// Blocks until the program runs, as a child that the caller must reap. If it cannot, says why.
pub(super) fn start(
    command: &Command,
    run_as: &RunAs,
    connection: &UnixStream,
    log: process::Stdio,
) -> io::Result<Pid> {
    let (ours, theirs) = UnixStream::pair()?;
    let mut child = (process::Command::new("/proc/self/exe").arg0("driftline"))
        .arg(EXEC_SHIM_ARGUMENT)
        .stdin(OwnedFd::from(connection.try_clone()?))
        .stdout(OwnedFd::from(theirs))
        .stderr(log)
        .spawn()?;
    let mut pid = [0; 4];
    let told = driftline_codec::encode(&(command, run_as))
        .is_ok_and(|it| (&ours).write_all(&it).is_ok())
        && ours.shutdown(Shutdown::Write).and_then(|()| (&ours).read_exact(&mut pid)).is_ok();
    // If it has died, waiting for it says so.
    let first = Pid::from_child(&child);
    let Some(exec_shim) = Pid::from_raw(i32::from_le_bytes(pid)).filter(|_| told) else {
        return Ok(first);
    };
    if exec_shim != first {
        child.wait().ok();
    }
    let mut failure = Vec::new();
    hear_out(exec_shim, &ours, &mut failure).ok();
    if failure.is_empty() {
        return Ok(exec_shim);
    }
    retry_on_intr(|| waitpid(Some(exec_shim), WaitOptions::empty()))?;
    Err(io::Error::other(String::from_utf8_lossy(&failure)))
}

/// Reads all that the exec shim has to say.
///
/// A `SIGSTOP` for the node's process group may catch the exec shim in the very call with which it leaves
/// that group, and the group's `SIGCONT` then misses it. The node is running if this thread is, so
/// an exec shim that keeps it waiting is continued.
fn hear_out(exec_shim: Pid, mut socket: &UnixStream, into: &mut Vec<u8>) -> io::Result<()> {
    socket.set_read_timeout(Some(CONTINUE_EVERY))?;
    loop {
        match socket.read_to_end(into) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                kill_process(exec_shim, Signal::CONT)?
            }
            read => return read.map(drop),
        }
    }
}

/// Returns only if the program cannot run, and the node has been told.
pub fn exec_shim() -> io::Result<()> {
    let mut node = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    let mut orders = Vec::new();
    node.read_to_end(&mut orders)?;
    let (command, run_as): (Command, RunAs) =
        driftline_codec::decode(&orders).map_err(io::Error::other)?;
    sys::close_inherited_on_exec();
    let joined = run_as.be_reborn_in_cgroup();
    node.write_all(&process::id().to_le_bytes())?;
    if run_as.owner.uid == rustix::process::geteuid().as_raw() {
        rustix::process::setpgid(None, None)?;
    } else {
        // In a session of its own, the program has no hold on the node's terminal. It leads a process group too.
        rustix::process::setsid()?;
    }
    if let Some(umask) = command.umask {
        rustix::process::umask(rustix::fs::Mode::from_raw_mode(u32::from(umask) & 0o777));
    }
    // The directory is entered last, so that it takes the user's rights to get there.
    let settled = joined.and_then(|()| run_as.assume());
    let error = settled.err().unwrap_or_else(|| prepare(&command).exec());
    node.write_all(describe_failure(&command, &error).as_bytes())
}

fn prepare(command: &Command) -> process::Command {
    let mut prepared = process::Command::new(&command.program);
    prepared.args(&command.arguments).current_dir(&command.directory).env_clear();
    for pair in command.environment.iter().map(|pair| pair.as_bytes()) {
        if let Some(at) = pair.iter().position(|&byte| byte == b'=') {
            prepared.env(OsStr::from_bytes(&pair[..at]), OsStr::from_bytes(&pair[at + 1..]));
        }
    }
    prepared.stdout(io::stderr());
    prepared
}

fn describe_failure(command: &Command, error: &io::Error) -> String {
    format!("cannot run {} in {}: {error}", command.program.display(), command.directory.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exec_shim_that_missed_its_groups_sigcont_goes_on() {
        let (ours, theirs) = UnixStream::pair().unwrap();
        // If nothing continues it, it is killed before it has said anything.
        let script =
            "(sleep 10; kill -KILL $$) >/dev/null 2>&1 & kill -STOP $$; kill $!; echo awake";
        let mut exec_shim = (process::Command::new("sh").args(["-c", script]))
            .stdout(OwnedFd::from(theirs))
            .spawn()
            .unwrap();
        let mut said = Vec::new();
        hear_out(Pid::from_child(&exec_shim), &ours, &mut said).unwrap();
        exec_shim.wait().unwrap();
        assert_eq!(said, b"awake\n");
    }
}
