//! An input of the caller's that others may read too, so that bytes are taken from it only while a stage waits for them.

use std::io::{self, IsTerminal};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use driftline_stage::Want;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

use super::jobserver::Jobserver;
use crate::crew::stdio;

/// A stage that waits for a token looks this often for a spare one of another stage's.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

#[derive(Clone)]
pub enum Source {
    File(Arc<OwnedFd>),
    Tokens(Arc<Jobserver>),
}

/// Dropping it ends the input.
pub struct Demand(Arc<Shared>);

pub struct Supply {
    source: Source,
    /// Another reader may be quicker, and the stage must have its answer all the same.
    nonblocking: Option<OwnedFd>,
    shared: Arc<Shared>,
    answers: u64,
}

struct Shared {
    /// The latest, after the number of answers that the stage had got by then.
    want: Mutex<Option<(u64, Want)>>,
    /// Readable once that has changed.
    bell: OwnedFd,
    taken: Arc<AtomicU64>,
}

impl Source {
    pub fn open(self) -> io::Result<(Demand, Supply)> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC)?;
        let shared = Arc::new(Shared {
            want: Mutex::new(Some((0, Want::Nothing))),
            bell,
            taken: Arc::default(),
        });
        let nonblocking = match &self {
            Self::File(it) => {
                stdio::nonblocking_pipe(it).or_else(|| stdio::nonblocking_terminal(it))
            }
            Self::Tokens(_) => None,
        };
        Ok((Demand(shared.clone()), Supply { source: self, nonblocking, shared, answers: 0 }))
    }
}

impl Demand {
    /// How many bytes have been taken from a file. Tokens go back by themselves.
    pub fn taken(&self) -> Arc<AtomicU64> {
        self.0.taken.clone()
    }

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
    /// Waits for the next answer, and returns its size. There is none at the end of the input. `WouldBlock` is an answer too,
    /// and so is `UnexpectedEof`, for Ctrl-D.
    pub fn answer(&mut self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        loop {
            let Some((want, found)) = self.await_want()? else { return Ok(None) };
            let answer = match want {
                _ if found.is_empty() => Err(io::ErrorKind::WouldBlock.into()),
                Want::Bytes(max) | Want::AtOnce(max) if max > 0 => {
                    let max = buffer.len().min(max as usize);
                    self.take(&mut buffer[..max]).map(|count| (count > 0).then_some(count))
                }
                _ => Ok((found != PollFlags::HUP).then_some(0)),
            };
            let is_dry = answer.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
            if !is_dry || matches!(want, Want::AtOnce(_)) {
                self.answers += 1;
                return answer;
            }
        }
    }

    fn take(&self, mut buffer: &mut [u8]) -> io::Result<usize> {
        let file = match &self.source {
            Source::File(file) => self.nonblocking.as_ref().unwrap_or(file),
            Source::Tokens(it) => return io::Write::write(&mut buffer, it.take()?.as_slice()),
        };
        let count = rustix::io::retry_on_intr(|| rustix::io::read(file, &mut *buffer))?;
        if count == 0 && file.is_terminal() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.shared.taken.fetch_add(count as u64, Ordering::SeqCst);
        Ok(count)
    }

    /// One that can be answered now, and what `poll` says of the source.
    fn await_want(&self) -> io::Result<Option<(Want, PollFlags)>> {
        loop {
            let Some((answers, want)) = *self.shared.lock() else { return Ok(None) };
            let (file, timeout) = match &self.source {
                _ if answers < self.answers || want == Want::Nothing => (None, None),
                Source::File(file)
                    if matches!(want, Want::Bytes(_) | Want::AtOnce(1..))
                        && stdio::is_spent_pipe(file) =>
                {
                    return Ok(Some((want, PollFlags::HUP)));
                }
                Source::File(file) => (Some(file.as_fd()), None),
                Source::Tokens(it) if it.has_answer() => return Ok(Some((want, PollFlags::IN))),
                Source::Tokens(it) => (Some(it.reader.as_fd()), Some(LOOK_EVERY)),
            };
            let is_urgent = file.is_some() && matches!(want, Want::AtOnce(_));
            let timeout = is_urgent.then(Timespec::default).or(timeout);
            // The bell is looked at last, so it has rung for any change that came before the file's bytes.
            let files = file.into_iter().chain([self.shared.bell.as_fd()]);
            let mut all =
                Vec::from_iter(files.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)));
            rustix::io::retry_on_intr(|| poll(&mut all, timeout.as_ref()))?;
            if all.last().is_some_and(|bell| !bell.revents().is_empty()) {
                rustix::io::read(&self.shared.bell, &mut [0; 8])?;
            } else if is_urgent || !all[0].revents().is_empty() {
                return Ok(Some((want, all[0].revents())));
            }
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
