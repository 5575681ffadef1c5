//! Telling whether a path has led the twin to the file that the original has.

use std::io;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, makedev, statx};
use serde::{Deserialize, Serialize};

use crate::Site;

#[derive(Serialize, Deserialize)]
pub(super) struct Looks {
    kind: u32,
    /// The device that it is, or else the one that it is on.
    device: u64,
    inode: u64,
    size: u64,
}

impl Looks {
    pub fn of(file: &Statx) -> Self {
        let kind = u32::from(file.stx_mode) & libc::S_IFMT;
        let device = match kind {
            libc::S_IFCHR => makedev(file.stx_rdev_major, file.stx_rdev_minor),
            _ => makedev(file.stx_dev_major, file.stx_dev_minor),
        };
        Self { kind, device, inode: file.stx_ino, size: file.stx_size }
    }

    /// For a file that the original has open.
    pub fn check(&self, path: &Path, found: &Statx, site: &dyn Site) -> io::Result<()> {
        let twins = Self::of(found);
        let is_alike = match self.kind {
            // Another process may append to it at any time, as to a shared log.
            libc::S_IFREG => self.size <= twins.size,
            // A walk compares each directory's numbers with those that it has seen before.
            libc::S_IFDIR => (self.device, self.inode) == (twins.device, twins.inode),
            _ => self.device == twins.device,
        };
        (is_alike && self.kind == twins.kind).then_some(()).ok_or_else(|| differs(path))?;
        check_inode(path, self.inode, found, site)
    }
}

/// A shared file's name may be another's by now. The warden compares copies by their digests.
pub(super) fn check_inode(
    path: &Path,
    inode: u64,
    found: &Statx,
    site: &dyn Site,
) -> io::Result<()> {
    (found.stx_ino == inode || !site.is_shared(path)).then_some(()).ok_or_else(|| differs(path))
}

/// From the cache, since asking a FUSE file would wait for its server.
pub(super) fn look_at(link: String) -> io::Result<Statx> {
    Ok(statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS)?)
}

fn differs(path: &Path) -> io::Error {
    io::Error::other(format!("{} is not the same on the target", path.display()))
}
