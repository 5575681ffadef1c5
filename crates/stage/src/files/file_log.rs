//! The log in which the preloaded library lists a program's openings of certain files.
//!
//! The program can write whatever it likes here, so the entries are good only for its own user.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::{fs, io};

use rustix::mount::{MountFlags, mount};

/// `preload/src/file_log.rs` reads this, and those that begin like it.
pub(crate) const VARIABLE: &str = "DRIFTLINE_FILE_LOG";
const ENTRIES_MAX: usize = 1 << 16;

pub(crate) struct FileLog(PathBuf);

impl FileLog {
    /// It is a file system of its own, so that it takes no inode number from `TMPDIR`.
    pub fn mount(directory: PathBuf) -> io::Result<Self> {
        let options = std::ffi::CString::new(format!("mode=733,nr_inodes={ENTRIES_MAX}"))?;
        let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
        mount("tmpfs", &directory, "tmpfs", flags, &*options)?;
        Ok(Self(directory))
    }

    /// What makes the library log the opening of files with these `names`.
    pub fn variables(&self, names: &[&OsStr]) -> [(OsString, OsString); 2] {
        let names = names.join(OsStr::new("/"));
        [(VARIABLE.into(), self.0.clone().into()), (format!("{VARIABLE}_NAMES").into(), names)]
    }

    /// Empties the log.
    pub fn take(&self) -> impl Iterator<Item = PathBuf> + use<> {
        let links = fs::read_dir(&self.0).into_iter().flatten().flatten().take(ENTRIES_MAX);
        links.filter_map(|link| {
            let path = fs::read_link(link.path()).ok()?;
            fs::remove_file(link.path()).ok().map(|()| path)
        })
    }
}
