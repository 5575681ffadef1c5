//! Starting a program as its owner, in a session of its own, with nothing of the node's.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use driftline_node::users::Warrant;
use rustix::fs::Mode;
use rustix::process::Pid;

use crate::Plan;

pub(super) fn start(plan: &Plan, warrant: &Warrant, streams: [OwnedFd; 3]) -> io::Result<Pid> {
    // An error from between the fork and the exec would lose its words.
    warrant.check()?;
    let [input, output, errors] = streams;
    let mut command = Command::new(&plan.program);
    command.args(&plan.arguments).env_clear().envs(plan.environment.iter().cloned());
    command.stdin(input).stdout(output).stderr(errors);
    let (warrant, directory, umask) = (warrant.clone(), plan.directory.clone(), plan.umask);
    let settle = move || {
        rustix::process::setsid()?;
        rustix::process::umask(Mode::from_bits_truncate(umask));
        // A node that a script put in the background ignores SIGINT, and its children would too.
        for signal in 1..libc::SIGRTMIN() {
            // SAFETY: the default action is no code of ours.
            unsafe { libc::signal(signal, libc::SIG_DFL) };
        }
        warrant.assume()?;
        // Last, so that it takes the owner's rights to get there.
        std::env::set_current_dir(&directory)
    };
    // SAFETY: the warden has one thread, so its child may do anything.
    unsafe { command.pre_exec(settle) };
    command.spawn().map(|child| Pid::from_child(&child)).map_err(|error| {
        io::Error::other(format!("cannot start in {}: {error}", plan.directory.display()))
    })
}
