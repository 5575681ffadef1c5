//! An input of the caller's that others may read too, so that bytes are taken from it only while a stage waits for them.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use driftline_stage::Want;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

use super::jobserver::Jobserver;
use crate::crew::stdio;

#[derive(Clone)]
pub enum Source {
    File(Arc<OwnedFd>),
    /// A token that the stage does not use goes back to make, so one may be taken for a `poll`.
    Tokens(Arc<Jobserver>),
}

/// Dropping it ends the input.
pub struct Demand(Arc<Shared>);

pub struct Supply {
    source: Source,
    shared: Arc<Shared>,
    answers: u64,
}

struct Shared {
    /// The latest, after the number of answers that the stage had got by then.
    want: Mutex<Option<(u64, Want)>>,
    /// Readable once that has changed.
    bell: OwnedFd,
}

impl Source {
    pub fn open(self) -> io::Result<(Demand, Supply)> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC)?;
        let shared = Arc::new(Shared { want: Mutex::new(Some((0, Want::Nothing))), bell });
        Ok((Demand(shared.clone()), Supply { source: self, shared, answers: 0 }))
    }
}

impl Demand {
    /// See [`driftline_stage::Report::Wants`].
    pub fn set(&self, answers: u64, want: Want) {
        self.0.set(Some((answers, want)));
    }
}

impl Drop for Demand {
    fn drop(&mut self) {
        self.0.set(None);
    }
}

impl Supply {
    /// Waits for the next answer, and returns its size. There is none at the end of the input.
    pub fn answer(&mut self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        let Some(want) = self.await_want()? else { return Ok(None) };
        self.answers += 1;
        let count = match (&self.source, want) {
            (Source::File(file), Want::Bytes(max)) => {
                let max = buffer.len().min(max as usize);
                stdio::read(file, &mut buffer[..max])?
            }
            (Source::File(_), _) => return Ok(Some(0)),
            (Source::Tokens(it), _) => io::Write::write(&mut &mut *buffer, it.take()?.as_slice())?,
        };
        Ok((count > 0).then_some(count))
    }

    /// One that can be met now.
    fn await_want(&self) -> io::Result<Option<Want>> {
        loop {
            let Some((answers, want)) = *self.shared.lock() else { return Ok(None) };
            let file = match &self.source {
                _ if answers < self.answers || want == Want::Nothing => None,
                Source::File(file) => Some(file.as_fd()),
                Source::Tokens(_) => return Ok(Some(want)),
            };
            // The bell is looked at last, so it has rung for any change that came before the file's bytes.
            let files = file.into_iter().chain([self.shared.bell.as_fd()]);
            let mut all =
                Vec::from_iter(files.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)));
            rustix::io::retry_on_intr(|| poll(&mut all, None))?;
            if all.last().is_some_and(|bell| bell.revents().is_empty()) {
                return Ok(Some(want));
            }
            rustix::io::read(&self.shared.bell, &mut [0; 8])?;
        }
    }
}

impl Shared {
    fn set(&self, want: Option<(u64, Want)>) {
        *self.lock() = want;
        rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).ok();
    }

    fn lock(&self) -> MutexGuard<'_, Option<(u64, Want)>> {
        self.want.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
