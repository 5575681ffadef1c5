//! Files that a program still has open or mapped, and whose last name has been removed.
//!
//! CRIU carries a copy of each. That would part the program from any other that had opened the file by its name,
//! and whose writes it reads, or which reads its own. So such a file moves only if that is known not to be so.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};

use crate::moving::holdings::{Holdings, duplicate};
use crate::moving::mapping::Mapping;
use crate::supervisor::{Warden, cell};

pub(crate) struct Removed {
    path: PathBuf,
    /// As `Mapping::identity` has it.
    identity: String,
    /// In `/proc`.
    link: PathBuf,
    /// The process and the descriptor, unless it is mapped.
    holder: Option<(i32, i32)>,
    /// A shared mapping counts, as it may be made writable.
    may_write: bool,
}

impl Removed {
    pub fn open(path: PathBuf, file: &Statx, holder: (i32, i32), may_write: bool) -> Self {
        let link = format!("/proc/{}/fd/{}", holder.0, holder.1).into();
        Self { path, identity: identity(file), link, holder: Some(holder), may_write }
    }

    pub fn mapped(mapping: &Mapping, link: PathBuf) -> Self {
        let (path, may_write) = (mapping.path.into(), mapping.is_shared());
        Self { path, identity: mapping.identity(), link, holder: None, may_write }
    }
}

impl Warden {
    /// The program must have been held since it was inspected.
    pub(crate) fn check_nothing_removed_is_shared(&self, holdings: &Holdings) -> io::Result<()> {
        let mut files = BTreeMap::<_, Vec<_>>::new();
        holdings.removed.iter().for_each(|it| files.entry(&*it.identity).or_default().push(it));
        files.retain(|_, uses| !has_no_partner(uses));
        let Some(any) = files.values().next() else { return Ok(()) };
        let (file, how) = match self.nodes_proc.shows_all() {
            false => (any[0], "may have"),
            true => {
                match self.among_strangers(|| self.find_outsider(|it| files.contains_key(it)))? {
                    Some(identity) => (files[&*identity][0], "has"),
                    None => return Ok(()),
                }
            }
        };
        Err(io::Error::other(format!(
            "it uses {}, which has been removed, and which a process outside its stage {how} open too; \
             it can move once it has closed that, or if the file is in a $TMPDIR of its own",
            file.path.to_string_lossy().trim_end_matches(" (deleted)")
        )))
    }

    /// The first removed file that is wanted, and that a process outside the stage has open or mapped.
    fn find_outsider(&self, is_wanted: impl Fn(&str) -> bool) -> io::Result<Option<String>> {
        let (all, ours) =
            (PathBuf::from(self.nodes_proc.path("")), fs::read_link("/proc/self/ns/pid")?);
        let processes = cell::numbers(fs::read_dir(&all)?).map(|pid| all.join(pid.to_string()));
        let outsiders =
            processes.filter(|it| fs::read_link(it.join("ns/pid")).is_ok_and(|it| it != ours));
        Ok(outsiders.flat_map(|it| removed_files(&it)).find(|it| is_wanted(it)))
    }
}

/// The kernel grants a lease for reading only while nobody can write the file, and one for writing only to its sole
/// opening. It grants none to a node that neither is root nor owns the file.
fn has_no_partner(uses: &[&Removed]) -> bool {
    if uses.iter().all(|it| !it.may_write) {
        return File::open(&uses[0].link).is_ok_and(|it| can_lease(it, libc::F_RDLCK));
    }
    let opening = uses.iter().find_map(|it| it.holder.map(|(pid, number)| duplicate(pid, number)));
    opening.is_some_and(|it| it.is_ok_and(|it: OwnedFd| can_lease(it, libc::F_WRLCK)))
}

fn can_lease(file: impl AsFd, kind: i32) -> bool {
    // SAFETY: the call takes three numbers.
    let set = |kind: i32| unsafe { libc::fcntl(file.as_fd().as_raw_fd(), libc::F_SETLEASE, kind) };
    set(kind) == 0 && set(libc::F_UNLCK) == 0
}

fn removed_files(process: &Path) -> Vec<String> {
    let links =
        fs::read_dir(process.join("fd")).into_iter().flatten().flatten().map(|it| it.path());
    let is_removed = |path: PathBuf| path.as_os_str().as_encoded_bytes().ends_with(b" (deleted)");
    let links = links.filter(|it| fs::read_link(it).is_ok_and(is_removed));
    // From the cache, since asking a FUSE file would wait for its server.
    let open = links.flat_map(|it| statx(CWD, it, AtFlags::STATX_DONT_SYNC, StatxFlags::INO));
    let maps = fs::read(process.join("maps")).unwrap_or_default();
    let mapped = Mapping::all_in(&maps).filter(|it| it.is_deleted).map(|it| it.identity());
    open.map(|it| identity(&it)).chain(mapped).collect()
}

fn identity(file: &Statx) -> String {
    format!("{:02x}:{:02x}:{}", file.stx_dev_major, file.stx_dev_minor, file.stx_ino)
}
