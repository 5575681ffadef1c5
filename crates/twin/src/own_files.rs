//! The files that the caller copies along with the program. The target has them only once that has stopped for good.

use std::path::{Path, PathBuf};

#[derive(Clone)]
pub struct OwnFiles {
    /// That of their file system, which nothing outside the program can reach.
    pub device: u64,
    /// The files with lower numbers are there from the start, on every node.
    pub first_inode: u64,
    /// While a twin is finished, each of them that has lost its name is in here, by its inode.
    pub nameless: PathBuf,
}

impl OwnFiles {
    pub fn have(&self, device: u64, inode: u64) -> bool {
        device == self.device && inode >= self.first_inode
    }

    /// Where a twin finds the file that `/proc` shows by this path, which ends in ` (deleted)`. One from `O_TMPFILE`
    /// may yet be given a name, and no file that has had one can stand in for it.
    pub fn stand_in(&self, shown: &Path, device: u64, inode: u64) -> Option<PathBuf> {
        (self.have(device, inode) && !shown.ends_with(format!("#{inode} (deleted)")))
            .then(|| self.nameless.join(inode.to_string()))
    }
}
