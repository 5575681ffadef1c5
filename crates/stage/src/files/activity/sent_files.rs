//! What the client has been sent of a stage's own `TMPDIR`, and what has changed there since.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{SeekFrom, seek};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::files::safekeeping::{is_readable, make_readable, walk};
use crate::{LeftFile, Manifest};

const READ_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct SentFiles(BTreeMap<PathBuf, Sent>);

struct Sent {
    /// None if it may not have been sent after all.
    state: Option<(LeftFile, u64)>,
    /// No time shows a write through a mapping, nor a second one within a tick of the clock.
    digest: Option<u64>,
}

impl SentFiles {
    /// What is due, which counts as sent from now on. If `is_last`, nothing may be using the directory.
    pub fn catch_up(&mut self, top: &Path, uid: u32, is_last: bool) -> Manifest {
        let (mut found, mut shut) = (BTreeMap::new(), BTreeSet::new());
        walk(top, uid, |path, it| {
            if is_last {
                // `tar` fails for whatever this misses.
                make_readable(&top.join(path), it);
            } else if uid != 0 && !is_readable(it) {
                shut.insert(path.to_owned());
                return false;
            }
            found.insert(path.to_owned(), (describe(path, it), it.len()));
            true
        });
        let is_gone = |path: &PathBuf, _: &mut _| {
            !found.contains_key(path) && !path.ancestors().any(|it| shut.contains(it))
        };
        let removed = self.0.extract_if(.., is_gone).map(|it| it.0.into()).collect();
        let mut due = BTreeSet::new();
        for (path, state) in &found {
            let digest = || digest(&top.join(path), state.0.mode).ok();
            let is_same =
                |it: &Sent| it.state.as_ref() == Some(state) && (!is_last || it.digest == digest());
            if !self.0.get(path).is_some_and(is_same) {
                let digest = if is_last { None } else { digest() };
                self.0.insert(path.clone(), Sent { state: Some(state.clone()), digest });
                due.extend(path.ancestors());
            }
        }
        let changed = due.into_iter().filter_map(|it| Some(found.get(it)?.0.clone())).collect();
        Manifest { changed, removed }
    }

    pub fn doubt(&mut self, manifest: &Manifest) {
        for file in &manifest.changed {
            self.0.entry(file.path.clone().into()).and_modify(|it| it.state = None);
        }
    }
}

fn describe(path: &Path, found: &Metadata) -> LeftFile {
    let changed_at = (found.ctime(), found.ctime_nsec());
    LeftFile { path: path.into(), inode: found.ino(), mode: found.mode(), changed_at }
}

fn digest(path: &Path, mode: u32) -> io::Result<u64> {
    if mode & libc::S_IFMT != libc::S_IFREG {
        return Ok(0);
    }
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = File::options().read(true).custom_flags(flags).open(path)?;
    let (mut digest, mut offset, end) = (0, 0, file.metadata()?.len());
    let mut bytes = vec![0; READ_BYTES.min(end as usize)];
    while offset < end
        && let Ok(start) = seek(&file, SeekFrom::Data(offset))
        && let size @ 1.. = file.read_at(&mut bytes, start)?
    {
        (digest, offset) = (xxh3_64_with_seed(&bytes[..size], digest ^ start), start + size as u64);
    }
    Ok(digest)
}
