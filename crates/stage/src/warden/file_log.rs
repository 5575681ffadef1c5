//! The log in which the preloaded library lists the names that a program tries in its own `TMPDIR`, and its
//! openings of certain files.
//!
//! The program can write whatever it likes here, so the entries are good only for its own user.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::mount::{MountFlags, mount};

/// `preload_files.c` reads this, and those that begin like it.
pub(super) const VARIABLE: &str = "DRIFTLINE_FILE_LOG";
const ENTRIES_MAX: usize = 1 << 16;

pub(super) struct FileLog(PathBuf);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Entry {
    Modified,
    Created,
    /// With `O_EXCL`, or as a directory, and with a mode that lets only its owner in.
    CreatedPrivate,
    Missed,
    /// It has one of the names that were asked for.
    Opened,
}

impl FileLog {
    /// It is a file system of its own, so that it takes no inode number from `TMPDIR`.
    pub fn mount(directory: PathBuf) -> io::Result<Self> {
        let options = std::ffi::CString::new(format!("mode=733,nr_inodes={ENTRIES_MAX}"))?;
        let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
        mount("tmpfs", &directory, "tmpfs", flags, &*options)?;
        Ok(Self(directory))
    }

    /// What makes the library log what is tried in `tmpdir`, and the opening of files with these `names`.
    pub fn variables(&self, tmpdir: Option<&Path>, names: &[&OsStr]) -> Vec<(OsString, OsString)> {
        let names = names.join(OsStr::new("/"));
        let all = [
            ("", Some(self.0.as_os_str())),
            ("_NAMES", Some(&*names).filter(|it| !it.is_empty())),
            ("_TMPDIR", tmpdir.map(Path::as_os_str)),
        ];
        let variable = |(end, value): (_, Option<&OsStr>)| {
            Some((format!("{VARIABLE}{end}").into(), value?.into()))
        };
        all.into_iter().filter_map(variable).collect()
    }

    /// Empties the log.
    pub fn take(&self) -> impl Iterator<Item = (PathBuf, Entry)> + use<> {
        let links = fs::read_dir(&self.0).into_iter().flatten().flatten().take(ENTRIES_MAX);
        links.filter_map(|link| {
            let text = fs::read_link(link.path()).ok()?;
            fs::remove_file(link.path()).ok()?;
            let (kind, path) = text.as_os_str().as_bytes().split_first()?;
            let entry = match kind {
                b'm' => Entry::Modified,
                b'c' => Entry::Created,
                b'p' => Entry::CreatedPrivate,
                b'o' => Entry::Opened,
                _ => Entry::Missed,
            };
            Some((OsStr::from_bytes(path).into(), entry))
        })
    }
}
