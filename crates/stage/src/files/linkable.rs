//! Carrying the files that a program has made with `O_TMPFILE`.
//!
//! It may yet give such a file a name, which it could not do with CRIU's copy. So the target's warden
//! makes each one in the same way and in the same directory, and CRIU is handed that.

use std::ffi::OsString;
use std::fs::{File, FileTimes, Permissions};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use crate::moving::images::Images;
use crate::supervisor::user::User;

/// Holes cross as zeroes, so a file with more of them than this stays.
const HOLE_BYTES_MAX: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Linkable {
    directory: OsString,
    mode: u32,
    modified: SystemTime,
}

impl Linkable {
    /// Whether a file without links that has this path was made so. The kernel names it by its inode.
    pub(crate) fn is_one(path: &Path, inode: u64) -> bool {
        path.file_name().is_some_and(|name| *name == *format!("#{inode} (deleted)"))
    }

    /// The same for the path of a `Mapping`.
    pub(crate) fn is_named_so(path: &Path, inode: u64) -> bool {
        path.ends_with(format!("#{inode}"))
    }

    /// Also returns the file, open for reading.
    pub(crate) fn of(path: &Path, held: &OwnedFd, user: &User) -> io::Result<(Self, OwnedFd)> {
        let directory = path.parent().unwrap_or(path);
        let look = || {
            let file = File::open(format!("/proc/self/fd/{}", held.as_raw_fd()))?;
            let about = file.metadata()?;
            if about.len() > about.blocks() * 512 + HOLE_BYTES_MAX {
                return Err(io::Error::other("it is mostly holes"));
            }
            let (mode, modified) = (about.mode() & 0o777, about.modified()?);
            Ok((Self { directory: directory.into(), mode, modified }, file.into()))
        };
        user.with_file_rights(look).map_err(|error| refusal(directory, &error))
    }

    /// What its contents are called among the images, if it is the `index`th of its stage.
    pub(crate) fn image_name(index: usize) -> String {
        format!("linkable-{index}")
    }

    pub(crate) fn make(&self, index: usize, images: &Images, user: &User) -> io::Result<OwnedFd> {
        let mut contents = File::from(images.open(&Self::image_name(index), OFlags::RDWR)?);
        let make = || {
            let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
            let mut file = File::from(rustix::fs::open(&self.directory, flags, Mode::empty())?);
            io::copy(&mut contents, &mut file)?;
            file.set_permissions(Permissions::from_mode(self.mode & 0o777))?;
            file.set_times(FileTimes::new().set_modified(self.modified))?;
            contents.set_len(0).map(|()| file.into())
        };
        user.with_file_rights(make).map_err(|error| refusal(self.directory.as_ref(), &error))
    }
}

fn refusal(directory: &Path, error: &io::Error) -> io::Error {
    io::Error::other(format!(
        "it has a file open that it made with O_TMPFILE in {}, which cannot be copied ({error}); it \
         can move once it has closed that",
        directory.display()
    ))
}
