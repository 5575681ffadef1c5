//! A check on the operator's word that a file is the same on two nodes.
//!
//! CRIU compares only sizes, and a library often keeps its size through an update that has reached
//! only some machines. The ends of a file are cheap to read, and hold a library's build id.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use xxhash_rust::xxh3::xxh3_64;

use super::user::User;

const END_BYTES: u64 = 32 << 10;

/// What cannot be read here is left out, and CRIU judges it by its size.
pub(super) fn digests<'a>(
    paths: impl Iterator<Item = &'a PathBuf>,
    user: &User,
) -> BTreeMap<PathBuf, u64> {
    user.with_file_rights(|| paths.filter_map(|it| Some((it.clone(), digest(it).ok()?))).collect())
}

pub(super) fn check(theirs: &BTreeMap<PathBuf, u64>, user: &User) -> io::Result<()> {
    match digests(theirs.keys(), user).iter().find(|(path, ours)| theirs[*path] != **ours) {
        Some((path, _)) => Err(io::Error::other(format!(
            "it uses {}, which differs on the target although it is in --same-paths",
            path.display()
        ))),
        None => Ok(()),
    }
}

/// A walk through a tree remembers these numbers, to find hard links and loops and to stay on one file
/// system.
pub(super) fn check_directories(
    theirs: &BTreeMap<PathBuf, (u64, u64)>,
    user: &User,
) -> io::Result<()> {
    let differs = |(path, numbers): &(&PathBuf, &(u64, u64))| {
        !path.metadata().is_ok_and(|it| (it.dev(), it.ino()) == **numbers)
    };
    match user.with_file_rights(|| theirs.iter().find(differs)) {
        Some((path, _)) => Err(io::Error::other(format!(
            "it is walking {}, whose files have other device or inode numbers on the target; it can \
             move once it has closed that directory",
            path.display()
        ))),
        None => Ok(()),
    }
}

fn digest(path: &Path) -> io::Result<u64> {
    // Opening a device or a FIFO in earnest could have effects.
    let found = File::from(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
    let size =
        Some(found.metadata()?).filter(|it| it.is_file()).ok_or(rustix::io::Errno::INVAL)?.len();
    let file = File::open(format!("/proc/self/fd/{}", found.as_raw_fd()))?;
    let count = size.min(END_BYTES);
    let mut ends = vec![0; 2 * count as usize];
    let (head, tail) = ends.split_at_mut(count as usize);
    file.read_exact_at(head, 0)?;
    file.read_exact_at(tail, size - count)?;
    Ok(xxh3_64(&ends) ^ size)
}
