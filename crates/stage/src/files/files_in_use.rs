//! Renewing what a machine knows of the shared files that its processes are using.
//!
//! `remote_caches` cannot have the kernel drop those, nor the directories above them. Among them is the
//! directory in which `make` or a user's shell works, whose listing would otherwise stay old for a minute.

use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, StatxFlags, statx};

use crate::moving::mapping::Mapping;

/// What the processes in this `/proc` work in, have open or have mapped, and all above that. A directory comes
/// before what is in it.
pub(crate) fn list(proc: &Path) -> BTreeSet<PathBuf> {
    let entries = |path| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let mut used = HashSet::new();
    for process in entries(proc.into()) {
        let links = entries(process.join("fd")).chain(["cwd", "root"].map(|it| process.join(it)));
        used.extend(links.flat_map(fs::read_link).filter(|it| it.is_absolute()));
        let maps = fs::read(process.join("maps")).unwrap_or_default();
        used.extend(Mapping::all_in(&maps).map(|it| it.path.to_owned()));
    }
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

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_file_that_is_only_mapped_is_in_use() {
        let (file, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let (anywhere, number) = (std::ptr::null_mut(), file.as_raw_fd());
        // SAFETY: the kernel chooses the place, and nothing touches it.
        let place =
            unsafe { libc::mmap(anywhere, 1, libc::PROT_READ, libc::MAP_SHARED, number, 0) };
        assert_ne!(place, libc::MAP_FAILED);
        drop(file);
        assert!(list("/proc".as_ref()).contains(&path.canonicalize().unwrap()));
    }
}
