//! Copying what is in a held program's kernel pipes.
//!
//! That takes each pipe's lock, with which a `splice` outside the stage can sleep for ever. No signal
//! ends a wait for that lock, so a child does the copying, and the warden can give up on it.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

use rustix::event::PollFlags;

use crate::protocol::leash::{Leash, Piped};
use crate::supervisor::Warden;

/// The program stands still for this long before its move is refused.
const LOCK_PATIENCE: Duration = Duration::from_secs(15);

/// The child, which ends when this is dropped.
pub(crate) struct PipeCopier {
    leash: Leash,
    /// When the answer that it owes is given up.
    due: Option<Instant>,
}

type Answer = Result<Vec<Piped>, String>;

impl Warden {
    /// Fails while the child of an earlier move still waits.
    pub(crate) fn start_pipe_copier(&mut self) -> io::Result<()> {
        self.pipe_copier.take_if(|it| it.take_answer().is_err());
        if self.pipe_copier.as_ref().is_some_and(|it| it.due.is_some()) {
            return self.await_piped().map(drop);
        } else if self.pipe_copier.is_some() || self.plumbing.pipes().next().is_none() {
            return Ok(());
        }
        let (leash, its) = Leash::pair()?;
        let kept =
            Vec::from_iter(self.plumbing.pipes().chain([its.as_fd()]).map(|it| it.as_raw_fd()));
        self.cell.fork_helper(kept, || {
            while its.await_message::<u8>().is_ok() {
                let contents: Answer = self.plumbing.contents().map_err(|error| error.to_string());
                its.send_now(&contents, &[]).ok();
            }
        })?;
        self.pipe_copier = Some(PipeCopier { leash, due: None });
        Ok(())
    }

    pub(crate) fn dismiss_pipe_copier(&mut self) {
        self.pipe_copier.take_if(|it| it.take_answer().is_err() || it.due.is_none());
    }

    /// Sets about the copying, once the node's own threads have left the pipes. They may be waiting for
    /// such a lock too.
    pub(crate) fn copy_pipes(&mut self, attempt: u64) -> io::Result<()> {
        if !self.wait_until(LOCK_PATIENCE, |warden| Ok(warden.still_for >= attempt))? {
            return Err(locked());
        }
        self.start_pipe_copier()?;
        let Some(copier) = &mut self.pipe_copier else { return Ok(()) };
        copier.due = Some(Instant::now() + LOCK_PATIENCE);
        copier.leash.send_now(&0_u8, &[])
    }

    pub(crate) fn await_piped(&mut self) -> io::Result<Vec<Piped>> {
        while let Some(copier) = &mut self.pipe_copier {
            if let Some(answer) = copier.take_answer()? {
                return answer.map_err(io::Error::other);
            }
            let left = copier
                .due
                .and_then(|it| it.checked_duration_since(Instant::now()))
                .ok_or_else(locked)?;
            let leash = copier.leash.as_fd().try_clone_to_owned()?;
            self.watch(&[(leash.as_fd(), PollFlags::IN)], Some(left))?;
        }
        Ok(Vec::new())
    }
}

impl PipeCopier {
    fn take_answer(&mut self) -> io::Result<Option<Answer>> {
        let answer = self.leash.receive()?.map(|it| it.0);
        self.due.take_if(|_| answer.is_some());
        Ok(answer)
    }
}

fn locked() -> io::Error {
    io::Error::other(
        "one of its pipes stays locked, as by another program's `splice`; it can move once that has ended",
    )
}
