//! Copying what is in a held program's kernel pipes.
//!
//! That takes each pipe's lock, with which a `splice` outside the stage can sleep for ever. No signal
//! ends a wait for that lock, so a child does the copying, and the warden can give up on it.

use std::io::{self, Read, Seek};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use super::Warden;
use crate::leash::{Piped, file_of};

/// The program stands still for this long before its move is refused.
const LOCK_PATIENCE: Duration = Duration::from_secs(15);

impl Warden {
    /// Fails while the child of an earlier move still waits.
    pub(super) fn check_pipes_unlocked(&self) -> io::Result<()> {
        let waits =
            self.pipe_copier.is_some_and(|it| self.tools.get(&it).is_some_and(Option::is_none));
        if waits { Err(locked()) } else { Ok(()) }
    }

    /// The node's own threads may be waiting for such a lock too.
    pub(super) fn await_still(&mut self, attempt: u64) -> io::Result<()> {
        let is_still = self.wait_until(LOCK_PATIENCE, |warden| Ok(warden.still_for >= attempt))?;
        is_still.then_some(()).ok_or_else(locked)
    }

    pub(super) fn copy_pipes(&mut self) -> io::Result<Vec<Piped>> {
        if !self.plumbing.has_pipes() {
            return Ok(Vec::new());
        }
        let mut copy = file_of(&[])?;
        // SAFETY: the warden has one thread.
        let copier = match unsafe { libc::fork() } {
            -1 => return Err(io::Error::last_os_error()),
            // SAFETY: the child never returns, so it has no more use for the leash, which must close
            // when the warden ends.
            0 => unsafe {
                libc::close(libc::STDIN_FILENO);
                libc::close(self.leash.as_fd().as_raw_fd());
                let contents = self.plumbing.contents().map_err(|error| error.to_string());
                postcard::to_io(&contents, &copy).ok();
                libc::_exit(0)
            },
            pid => Pid::from_raw(pid).expect("it is positive"),
        };
        self.tools.insert(copier, None);
        self.pipe_copier = Some(copier);
        if !self.wait_until(LOCK_PATIENCE, |warden| Ok(warden.has_succeeded(copier).is_some()))? {
            kill_process(copier, Signal::KILL)?;
            return Err(locked());
        }
        let mut encoded = Vec::new();
        copy.rewind().and_then(|()| copy.read_to_end(&mut encoded))?;
        let contents: Result<_, String> =
            postcard::from_bytes(&encoded).map_err(io::Error::other)?;
        contents.map_err(io::Error::other)
    }
}

fn locked() -> io::Error {
    io::Error::other(
        "one of its pipes stays locked, as by another program's `splice`; it can move once that has ended",
    )
}
