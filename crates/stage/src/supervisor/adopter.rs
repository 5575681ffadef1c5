//! A small process in front of a line's shell, which adopts the line's orphans.
//!
//! A move carries one tree of processes, so orphans must stay in that. The shell cannot adopt them itself, since it
//! may turn into its last command, which would then wait for processes that are not its own.
//!
//! The adopter is the root of the tree. It holds no descriptor, heeds no signal, and ends as its one child does.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, getpid};

use super::cell;

/// The adopter's child, which is the program's first process.
pub(crate) fn program_of(adopter: Pid) -> Pid {
    Pid::from_raw(adopter.as_raw_pid() + 1).expect("it is positive")
}

/// The calling process, which must have one thread, turns into the adopter. This returns in its child.
pub(crate) fn fork_program(executable: &Path) -> io::Result<()> {
    // SAFETY: zeroes are a set of signals, and the process has one thread. The adopter has no more use for
    // its descriptors.
    unsafe {
        let (mut all, mut mask) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigfillset(&raw mut all);
        libc::sigprocmask(libc::SIG_SETMASK, &raw const all, &raw mut mask);
        // If the caller ignores this signal, the kernel would not say how the child has ended.
        let action = libc::signal(libc::SIGCHLD, libc::SIG_DFL);
        let child = match libc::fork() {
            -1 => return Err(io::Error::last_os_error()),
            0 => {
                libc::signal(libc::SIGCHLD, action);
                libc::sigprocmask(libc::SIG_SETMASK, &raw const mask, std::ptr::null_mut());
                return Ok(());
            }
            child => child,
        };
        let error = if child == program_of(getpid()).as_raw_pid() {
            libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
            Command::new(executable).arg0("driftline-adopter").env_clear().current_dir("/").exec()
        } else {
            io::Error::other("another process has taken its pid")
        };
        cell::send(child, libc::SIGKILL);
        Err(error)
    }
}
