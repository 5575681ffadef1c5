//! The files of a stage's own file system that have lost their names, and that it still has open or mapped.
//!
//! The semaphores of Python's `multiprocessing` are such. In a move by a twin they cross with the rest of `TMPDIR`, and
//! keep their inode numbers. The target gives each a name in `Scratch::nameless` until the twin has opened it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use driftline_twin::{OwnFiles, procfs};
use rustix::fs::{FileType, Mode, OFlags, makedev};

use super::scratch::Scratch;
use crate::moving::holdings::statx_cached;
use crate::moving::mapping::Mapping;

pub(crate) fn own_files(scratch: &Scratch) -> io::Result<OwnFiles> {
    // The library is the last file that a node makes there for itself.
    let library = scratch.preload().metadata()?;
    Ok(OwnFiles {
        device: library.dev(),
        first_inode: library.ino() + 1,
        nameless: scratch.nameless(),
    })
}

/// A link in `/proc` to each, by its inode. A mapped one may have another name still.
pub(crate) fn find(own: &OwnFiles, processes: impl Iterator<Item = i32>) -> BTreeMap<u64, PathBuf> {
    let mut links = BTreeMap::new();
    for pid in processes {
        let maps = procfs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
        for it in Mapping::all_in(&maps)
            .filter(|it| it.is_deleted && own.have(it.device_number(), it.inode))
        {
            let link = format!("/proc/{pid}/map_files/{:x}-{:x}", it.range.start, it.range.end);
            links.entry(it.inode).or_insert(link.into());
        }
        let open = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        links.extend(open.map(|it| it.path()).filter_map(|link| {
            let file = statx_cached(&link).ok().filter(|it| it.stx_nlink == 0)?;
            FileType::from_raw_mode(file.stx_mode.into()).is_file().then_some(())?;
            let device = makedev(file.stx_dev_major, file.stx_dev_minor);
            own.stand_in(&fs::read_link(&link).ok()?, device, file.stx_ino)?;
            Some((file.stx_ino, link))
        }));
    }
    links
}

/// Each of them, open for reading. The processes must be held.
pub(crate) fn open(
    own: &OwnFiles,
    processes: impl Iterator<Item = i32>,
) -> io::Result<BTreeMap<u64, File>> {
    let open = |(inode, link): (u64, PathBuf)| {
        // To open anything else in earnest could have an effect.
        let found =
            File::from(rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
        let about = found.metadata()?;
        (about.is_file() && (about.dev(), about.ino()) == (own.device, inode))
            .then_some(())
            .ok_or(io::ErrorKind::NotFound)?;
        Ok((inode, File::open(format!("/proc/self/fd/{}", found.as_raw_fd()))?))
    };
    find(own, processes).into_iter().map(open).collect::<io::Result<_>>().map_err(|error| {
        io::Error::other(format!(
            "it has a removed file in its $TMPDIR that cannot be read ({error})"
        ))
    })
}
