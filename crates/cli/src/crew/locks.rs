//! Taking the members' locks on one of this command's own outputs. See [`Flock`].

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use driftline_stage::copying::{Flock, Hold};
use rustix::fs::{FlockOperation, Mode, OFlags, flock, open};
use rustix::io::{Errno, Result};

/// A wait in the kernel could not be ended for the program's signal.
const TRIES: usize = 20;
const TRY_EVERY: Duration = Duration::from_millis(2);

pub struct Locks {
    /// The opening that this command has inherited.
    file: OwnedFd,
    /// By member and its name for each.
    others: Mutex<BTreeMap<(usize, u64), OwnedFd>>,
}

impl Locks {
    pub fn new(file: OwnedFd) -> Self {
        Self { file, others: Mutex::default() }
    }

    pub fn change(&self, member: usize, wanted: Flock) -> Result<()> {
        for _ in 0..if wanted.waits { TRIES } else { 0 } {
            match self.try_to_change(member, wanted) {
                Err(Errno::AGAIN) => thread::sleep(TRY_EVERY),
                done => return done,
            }
        }
        self.try_to_change(member, wanted)
    }

    pub fn on_ended(&self, member: usize) {
        self.others().retain(|it, _| it.0 != member);
    }

    fn try_to_change(&self, member: usize, Flock { opening, hold, .. }: Flock) -> Result<()> {
        let operation = match hold {
            Hold::Nothing => FlockOperation::Unlock,
            Hold::Shared => FlockOperation::NonBlockingLockShared,
            Hold::Exclusive => FlockOperation::NonBlockingLockExclusive,
        };
        let Some(opening) = opening else { return flock(&self.file, operation) };
        let mut others = self.others();
        if hold == Hold::Nothing {
            others.remove(&(member, opening));
            return Ok(());
        }
        let file = match others.entry((member, opening)) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(it) => it.insert(self.open_again()?),
        };
        flock(file, operation)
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
