//! Making the members' calls on one of this command's own outputs. See [`OutputCall`].

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use driftline_stage::copying::{Operation, OutputCall};
use rustix::fs::{FlockOperation, Mode, OFlags, flock, fsync, open};
use rustix::io::{Errno, Result};

/// A wait in the kernel could not be ended for the program's signal.
const TRIES: usize = 20;
const TRY_EVERY: Duration = Duration::from_millis(2);

pub struct Openings {
    /// The opening that this command has inherited.
    file: OwnedFd,
    /// By member and its name for each.
    others: Mutex<BTreeMap<(usize, u64), OwnedFd>>,
}

impl Openings {
    pub fn new(file: OwnedFd) -> Self {
        Self { file, others: Mutex::default() }
    }

    pub fn call(&self, member: usize, wanted: OutputCall) -> Result<()> {
        for _ in 0..if wanted.waits { TRIES } else { 0 } {
            match self.try_call(member, wanted) {
                Err(Errno::AGAIN) => thread::sleep(TRY_EVERY),
                done => return done,
            }
        }
        self.try_call(member, wanted)
    }

    /// What has gone into a pipe is saved.
    pub fn sync(&self) -> Result<()> {
        fsync(&self.file).or_else(|it| (it == Errno::INVAL).then_some(()).ok_or(it))
    }

    pub fn on_ended(&self, member: usize) {
        self.others().retain(|it, _| it.0 != member);
    }

    fn try_call(
        &self,
        member: usize,
        OutputCall { opening, operation, .. }: OutputCall,
    ) -> Result<()> {
        let lock = match operation {
            Operation::Sync => return self.sync(),
            Operation::Unlock => FlockOperation::Unlock,
            Operation::LockShared => FlockOperation::NonBlockingLockShared,
            Operation::LockExclusive => FlockOperation::NonBlockingLockExclusive,
        };
        let Some(opening) = opening else { return flock(&self.file, lock) };
        let mut others = self.others();
        if operation == Operation::Unlock {
            others.remove(&(member, opening));
            return Ok(());
        }
        let file = match others.entry((member, opening)) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(it) => it.insert(self.open_again()?),
        };
        flock(file, lock)
    }

    fn open_again(&self) -> Result<OwnedFd> {
        let how = OFlags::WRONLY | OFlags::APPEND | OFlags::NONBLOCK | OFlags::NOCTTY;
        let link = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        open(link, how | OFlags::CLOEXEC, Mode::empty()).map_err(|_| Errno::NOLCK)
    }

    fn others(&self) -> MutexGuard<'_, BTreeMap<(usize, u64), OwnedFd>> {
        self.others.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
