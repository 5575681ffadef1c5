//! Locks that a process holds only by a mapping, which keeps a file open when no descriptor does.
//!
//! The kernel does not say which opening of a file a lock belongs to. So a lock on a mapped file is
//! taken for the program's, unless the process that took it still has a descriptor that shows it.
//!
//! A pid namespace's `/proc/locks` leaves out those whose takers have ended, so the machine's is read.
//! A node in a container has no such list, and tries to lock the file itself.

use std::cell::OnceCell;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use rustix::fs::{FlockOperation, Mode, OFlags, flock};
use rustix::io::Errno;
use rustix::process::geteuid;

use crate::long_lists::read_whole;
use crate::moving::mapping::Mapping;
use crate::supervisor::cell::Cell;

/// The kernel gives the machine's own pid namespace this number.
const FIRST_PID_NAMESPACE: &str = "pid:[4026531836]";
/// Between looks at a lock, in milliseconds. Another warden may be trying the same file, and may have lost
/// its core while it has the lock.
const PAUSES: [u64; 9] = [1, 2, 4, 8, 16, 32, 64, 128, 256];

const REREAD_AFTER: Duration = Duration::from_millis(2);

/// The node's `/proc`, which the stage's own covers.
pub(crate) struct NodesProc {
    directory: File,
    /// The name of the node's pid namespace.
    pub namespace: Option<PathBuf>,
    /// The mount namespace that has it.
    pub mounts: File,
    is_machines: bool,
    is_roots: bool,
}

/// The locks that belong to open files, as they were at one moment.
pub(crate) struct LockTable<'a> {
    proc: &'a NodesProc,
    /// The first reading in a while takes tens of milliseconds, and most programs need none.
    list: OnceCell<Option<String>>,
}

impl NodesProc {
    /// The caller must not have entered the stage's namespaces yet.
    pub fn open() -> io::Result<Self> {
        let (namespace, is_roots) = (fs::read_link("/proc/self/ns/pid").ok(), geteuid().is_root());
        let is_machines = namespace.as_ref().is_some_and(|it| it == FIRST_PID_NAMESPACE);
        let (directory, mounts) = (File::open("/proc")?, File::open("/proc/self/ns/mnt")?);
        Ok(Self { directory, namespace, mounts, is_machines, is_roots })
    }

    /// Whether it has every process of the machine, with their files.
    pub fn shows_all(&self) -> bool {
        self.is_machines && self.is_roots
    }

    pub fn locks(&self) -> LockTable<'_> {
        LockTable { proc: self, list: OnceCell::new() }
    }

    /// Has a child read the list again and again, until the result is dropped. A reading that comes soon after
    /// another need not wait for the kernel's grace period. The result is readable once that is so.
    pub fn keep_locks_at_hand(&self, cell: &mut Cell) -> io::Result<UnixStream> {
        let (ours, mut its) = UnixStream::pair()?;
        cell.fork_helper(vec![its.as_raw_fd(), self.directory.as_raw_fd()], || {
            let lines = self.locks().list().map_or(0, |it| it.lines().count());
            // Nobody can take a lock during a reading, so a long list is read more seldom.
            its.set_read_timeout(Some(REREAD_AFTER * (1 + lines as u32 / 100))).ok();
            its.write_all(&[0]).ok();
            while its.read(&mut [0]).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock) {
                self.locks().list();
            }
        })?;
        Ok(ours)
    }

    /// Those of the node and of the machine's first process, by paths that lead out of the stage's mounts.
    pub fn roots(&self) -> [String; 2] {
        ["..", "1/root"].map(|it| self.path(it))
    }

    pub fn path(&self, name: &str) -> String {
        format!("/proc/self/fd/{}/{name}", self.directory.as_raw_fd())
    }

    fn has_descriptor_with_lock(&self, pid: &str, file: &str) -> bool {
        let entries = fs::read_dir(self.path(&format!("{pid}/fdinfo"))).into_iter().flatten();
        let mut infos = entries.filter_map(|it| fs::read_to_string(it.ok()?.path()).ok());
        infos.any(|info| {
            let locks = info.lines().filter_map(|line| line.strip_prefix("lock:"));
            locks.filter_map(parse).any(|lock| lock == (pid, file))
        })
    }
}

impl LockTable<'_> {
    /// A held program's lock cannot go, so one look that finds none settles it. `as_user` is to call its
    /// argument with only the user's rights.
    pub fn has_one_on(
        &self,
        mapping: &Mapping,
        as_user: impl Fn(&dyn Fn() -> bool) -> bool,
    ) -> bool {
        let finds_one = |table: &LockTable| {
            table.lists_one_on(mapping)
                || !mapping.is_deleted && as_user(&|| table.hides_one_on(mapping))
        };
        finds_one(self)
            && PAUSES.into_iter().all(|pause| {
                thread::sleep(Duration::from_millis(pause));
                finds_one(&self.proc.locks())
            })
    }

    /// `None` if it cannot be read whole.
    fn list(&self) -> Option<&str> {
        self.list.get_or_init(|| read_whole(|| File::open(self.proc.path("locks")))).as_deref()
    }

    /// Whether the list may have a lock on the file that no other program is seen to hold.
    fn lists_one_on(&self, mapping: &Mapping) -> bool {
        let (Some(list), file) = (self.list(), mapping.identity()) else { return true };
        let mut on_it =
            lines_about(list, &file).filter_map(parse).filter(|(_, locked)| *locked == file);
        on_it.any(|(taker, _)| !self.proc.has_descriptor_with_lock(taker, &file))
    }

    /// Whether the file has a lock that the list may have left out. The caller must have only the
    /// user's rights.
    fn hides_one_on(&self, mapping: &Mapping) -> bool {
        let (path, file) = (mapping.path, mapping.identity());
        // No other lock can be beside an exclusive one.
        let mut exclusive = lines_about(self.list().unwrap_or_default(), &file)
            .filter(|it| it.contains("FLOCK") && it.contains("WRITE"));
        if self.proc.is_machines || exclusive.any(|line| parse(line).is_some_and(|it| it.1 == file))
        {
            return false;
        }
        let is_locked = || {
            let found =
                rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
            let found = File::from(found);
            // Opening a device or a FIFO in earnest could have effects.
            found.metadata().ok()?.is_file().then_some(())?;
            let file = File::open(format!("/proc/self/fd/{}", found.as_raw_fd())).ok()?;
            Some(flock(file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK))
        };
        is_locked() == Some(true)
    }
}

/// A busy machine has thousands of others, and the program may be waiting for its warden.
fn lines_about<'a>(list: &'a str, file: &str) -> impl Iterator<Item = &'a str> {
    list.lines().filter(move |line| line.contains(file))
}

/// The taker and the file of a lock that belongs to an open file.
fn parse(line: &str) -> Option<(&str, &str)> {
    match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, "FLOCK" | "OFDLCK" | "LEASE", _, _, taker, file, ..] => Some((taker, file)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_in_a_container_finds_a_lock_that_its_list_leaves_out() {
        let proc = NodesProc { is_machines: false, ..NodesProc::open().unwrap() };
        let table = LockTable { proc: &proc, list: Some(String::new()).into() };
        let file = tempfile::NamedTempFile::new().unwrap();
        let line = format!("0-1000 r--s 0 00:01 1 {}", file.path().display());
        let mapping = Mapping::all_in(line.as_bytes()).next().unwrap();
        assert!(!table.hides_one_on(&mapping));
        flock(&file, FlockOperation::LockShared).unwrap();
        assert!(table.has_one_on(&mapping, |look| look()));
        // Another warden's try has ended by the second look.
        assert!(!table.has_one_on(&mapping, |look| {
            let is_locked = look();
            flock(&file, FlockOperation::Unlock).unwrap();
            is_locked
        }));
    }
}
