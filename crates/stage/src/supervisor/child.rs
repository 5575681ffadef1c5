//! Doing something in a child of the supervisor's, because it changes for good who or where a process is.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::io::retry_on_intr;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{Pid, WaitOptions, waitpid};

use crate::supervisor_socket::SupervisorSocket;

/// Waits for the child, and returns the files that `work` gave it.
pub(super) fn run(work: impl FnOnce() -> io::Result<Vec<OwnedFd>>) -> io::Result<Vec<OwnedFd>> {
    let (ours, theirs) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    // SAFETY: the supervisor has one thread.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => {
            let result = work();
            let files: Vec<_> = result.iter().flatten().map(AsFd::as_fd).collect();
            let failure = result.as_ref().err().map(|it| (it.raw_os_error(), it.to_string()));
            SupervisorSocket(theirs).send(&failure, &files).ok();
            // SAFETY: the call takes a number.
            unsafe { libc::_exit(0) }
        }
        child => {
            retry_on_intr(|| waitpid(Pid::from_raw(child), WaitOptions::empty()))?;
            match SupervisorSocket(ours).receive::<Option<(Option<i32>, String)>>()? {
                Some((None, files)) => Ok(files),
                Some((Some((Some(errno), _)), _)) => Err(io::Error::from_raw_os_error(errno)),
                Some((Some((None, why)), _)) => Err(io::Error::other(why)),
                None => Err(io::Error::other("the process that was to do it has died")),
            }
        }
    }
}
