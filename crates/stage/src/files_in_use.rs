//! Renewing what a machine knows of the shared files that its processes are using.
//!
//! `remote_caches` cannot have the kernel drop those, nor the directories above them. Among them is the
//! directory in which `make` or a user's shell works, whose listing would otherwise stay old for a minute.

use std::collections::BTreeSet;
use std::fs;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, StatxFlags, statx};

/// What the processes in this `/proc` work in, run or have open, and all above that. A directory comes before
/// what is in it. To list what they have only mapped would take many times as long.
pub(crate) fn list(proc: &Path) -> BTreeSet<PathBuf> {
    let entries = |path| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let links = entries(proc.into())
        .flat_map(|it| entries(it.join("fd")).chain([it.join("cwd"), it.join("exe")]));
    let used: BTreeSet<_> = links.flat_map(fs::read_link).filter(|it| it.is_absolute()).collect();
    used.iter().flat_map(|path| path.ancestors()).map(PathBuf::from).collect()
}

/// Asks the server about those of `in_use` that are in `mount`, which is mounted at `point`.
pub(crate) fn renew(mount: &OwnedFd, point: &Path, in_use: &BTreeSet<PathBuf>) {
    let flags = AtFlags::STATX_FORCE_SYNC
        | AtFlags::EMPTY_PATH
        | AtFlags::SYMLINK_NOFOLLOW
        | AtFlags::NO_AUTOMOUNT;
    let inside = in_use.iter().filter(|&it| it != point).flat_map(|it| it.strip_prefix(point));
    for path in [Path::new("")].into_iter().chain(inside) {
        // What has gone, or is out of the caller's reach, cannot mislead it.
        statx(mount, path, flags, StatxFlags::BASIC_STATS).ok();
    }
}
