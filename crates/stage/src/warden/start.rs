//! Starting a program as its owner, with nothing of the node's.

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::Pid;
use rustix::thread::CapabilitySet;

use super::user::User;
use crate::Plan;

pub(super) fn start(
    plan: &Plan,
    user: &User,
    group: Pid,
    environment: Vec<(OsString, OsString)>,
    mut streams: Vec<OwnedFd>,
) -> io::Result<Pid> {
    let numbers = plan.inherited.iter().map(|it| it.number);
    let inherited: Vec<_> = numbers.zip(streams.split_off(3)).collect();
    let [input, output, errors] = streams.try_into().expect("three are left");
    // Each of those numbers is kept in use, or `spawn` might take it for a pipe of its own.
    let reserve = |(number, stream): &(i32, OwnedFd)| fcntl_dupfd_cloexec(stream, *number);
    let _reserved = inherited.iter().map(reserve).collect::<Result<Vec<_>, _>>()?;
    let mut command = Command::new(&plan.program);
    command.args(&plan.arguments).env_clear().envs(environment);
    command.process_group(group.as_raw_pid());
    command.stdin(input).stdout(output).stderr(errors);
    let (user, directory) = (user.clone(), plan.directory.clone());
    let attributes = plan.attributes.clone();
    let settle = move || {
        user.warrant.join_cgroup()?;
        // CRIU moves one tree, so orphans must stay in it, as they do under a container's first process.
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        user.assume(CapabilitySet::empty())?;
        // After that, so that it takes the owner's rights to get there.
        std::env::set_current_dir(&directory)?;
        renumber(&inherited)?;
        attributes.apply()
    };
    // SAFETY: the warden has one thread, so its child may do anything.
    unsafe { command.pre_exec(settle) };
    command.spawn().map(|child| Pid::from_child(&child)).map_err(|error| {
        io::Error::other(format!("cannot start in {}: {error}", plan.directory.display()))
    })
}

/// Gives each stream its number. They are copied first, as one may have the number of another.
fn renumber(streams: &[(i32, OwnedFd)]) -> io::Result<()> {
    let copies = streams.iter().map(|(_, stream)| stream.try_clone());
    for ((number, _), copy) in streams.iter().zip(copies.collect::<io::Result<Vec<_>>>()?) {
        // SAFETY: the process is about to exec, and has no more use for what had this number.
        if unsafe { libc::dup2(copy.as_raw_fd(), *number) } == -1 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
