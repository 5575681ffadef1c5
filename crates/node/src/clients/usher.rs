//! The process that turns into a user's program.
//!
//! A fork of the node would do, but from the moment that it is the user's they can stop it, with a
//! copy of every socket of the node in its hands. An usher is a fresh process, and holds nothing.
//! Its orders come on its standard output, since it is root and must not have the user's environment.

use std::ffi::OsStr;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{self, Child};
use std::time::Duration;

use driftline_local::Command;
use rustix::process::{Pid, Signal, kill_process};

use crate::users::Warrant;
use crate::{memory, sys};

/// Run with this argument, the node's own binary must call [`usher`].
pub const USHER_ARGUMENT: &str = "usher";
const CONTINUE_EVERY: Duration = Duration::from_millis(500);

/// Blocks until the program runs. If it cannot, says why.
pub(super) fn start(
    command: &Command,
    warrant: &Warrant,
    connection: &UnixStream,
    log: process::Stdio,
) -> io::Result<Child> {
    let (ours, theirs) = UnixStream::pair()?;
    let mut child = (process::Command::new("/proc/self/exe").arg0("driftline"))
        .arg(USHER_ARGUMENT)
        .stdin(OwnedFd::from(connection.try_clone()?))
        .stdout(OwnedFd::from(theirs))
        .stderr(log)
        .spawn()?;
    // If it has died, waiting for it says so.
    let mut failure = Vec::new();
    if driftline_codec::encode(&(command, warrant)).is_ok_and(|it| (&ours).write_all(&it).is_ok()) {
        ours.shutdown(Shutdown::Write).and_then(|()| hear_out(&child, &ours, &mut failure)).ok();
    }
    let failure = String::from_utf8_lossy(&failure);
    if failure.is_empty() { Ok(child) } else { child.wait().and(Err(io::Error::other(failure))) }
}

/// Reads all that the usher has to say.
///
/// A `SIGSTOP` for the node's process group may catch the usher in the very call with which it leaves
/// that group, and the group's `SIGCONT` then misses it. The node is running if this thread is, so an
/// usher that keeps it waiting is continued.
fn hear_out(usher: &Child, mut socket: &UnixStream, into: &mut Vec<u8>) -> io::Result<()> {
    socket.set_read_timeout(Some(CONTINUE_EVERY))?;
    loop {
        match socket.read_to_end(into) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                kill_process(Pid::from_child(usher), Signal::CONT).ok();
            }
            read => return read.map(drop),
        }
    }
}

/// Returns only if the program cannot run, and the node has been told.
pub fn usher() -> io::Result<()> {
    let mut node = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    let mut orders = Vec::new();
    node.read_to_end(&mut orders)?;
    let (command, warrant): (Command, Warrant) =
        driftline_codec::decode(&orders).map_err(io::Error::other)?;
    sys::close_inherited_on_exec();
    memory::rank_as_helper();
    memory::rank_as_program();
    if warrant.owner.uid == rustix::process::geteuid().as_raw() {
        rustix::process::setpgid(None, None)?;
    } else {
        // So that it has no hold on the node's terminal. It leads a process group too.
        rustix::process::setsid()?;
    }
    if let Some(umask) = command.umask {
        rustix::process::umask(rustix::fs::Mode::from_raw_mode(u32::from(umask) & 0o777));
    }
    // The directory is entered last, so that it takes the user's rights to get there.
    let settled = warrant.join_cgroup().and_then(|()| warrant.assume());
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
    fn an_usher_that_missed_its_groups_sigcont_goes_on() {
        let (ours, theirs) = UnixStream::pair().unwrap();
        // If nothing continues it, it is killed before it has said anything.
        let script =
            "(sleep 30; kill -KILL $$) >/dev/null 2>&1 & kill -STOP $$; kill $!; echo awake";
        let mut usher = (process::Command::new("sh").args(["-c", script]))
            .stdout(OwnedFd::from(theirs))
            .spawn()
            .unwrap();
        let mut said = Vec::new();
        hear_out(&usher, &ours, &mut said).unwrap();
        usher.wait().unwrap();
        assert_eq!(said, b"awake\n");
    }
}
