//! A check on the operator's word that a file is the same on two nodes.
//!
//! CRIU compares only sizes, and a library often keeps its size through an update that has reached
//! only some machines. So each file that the program has open or mapped is read whole, on both nodes.
//! So is each undeclared file or directory that it has read and closed, since it may look again.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read};
use std::num::Wrapping;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::supervisor::user::User;

const CHUNK_BYTES: usize = 256 << 10;

/// A change this soon after the last may leave a file's times as they are.
const SETTLING_SECONDS: i64 = 2;

/// Those that have been worked out, so that a stopped program need not wait for them again.
#[derive(Default)]
pub(crate) struct Digests(HashMap<Edition, u64>);

/// A file's device, inode and size, and the time of its last change.
type Edition = ([u64; 3], [i64; 2]);

impl Digests {
    /// What cannot be read here is left out, and is judged by its size.
    pub fn of<'a>(
        &mut self,
        paths: impl Iterator<Item = &'a Path>,
        user: &User,
    ) -> BTreeMap<OsString, u64> {
        user.with_file_rights(|| {
            paths.filter_map(|it| Some((it.into(), self.get(it).ok()?))).collect()
        })
    }

    pub fn check(&mut self, theirs: &BTreeMap<OsString, u64>, user: &User) -> io::Result<()> {
        let ours = self.of(theirs.keys().map(Path::new), user);
        match ours.iter().find(|(path, ours)| theirs[*path] != **ours) {
            Some((path, _)) => Err(io::Error::other(format!(
                "it uses {}, which differs on the target although it is in --same-paths",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    pub fn check_read(&mut self, theirs: &BTreeMap<OsString, u64>, user: &User) -> io::Result<()> {
        let ours = self.of(theirs.keys().map(Path::new), user);
        match theirs.iter().find(|&(path, digest)| ours.get(path) != Some(digest)) {
            Some((path, _)) => Err(io::Error::other(format!(
                "it has read {}, which is missing or differs on the target; keep its inputs under the \
                 node's --shared-paths or --same-paths",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    fn get(&mut self, path: &Path) -> io::Result<u64> {
        // Opening a device or a FIFO in earnest could have effects.
        let found =
            File::from(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
        let (now, about) = (clock_gettime(ClockId::Realtime).tv_sec, found.metadata()?);
        let edition =
            ([about.dev(), about.ino(), about.len()], [about.ctime(), about.ctime_nsec()]);
        if let Some(&known) = self.0.get(&edition) {
            return Ok(known);
        }
        let digest = digest(&found, &about)?;
        // The kernel's own files have no blocks, and change without a trace in their times.
        if about.blocks() > 0 && about.ctime() < now - SETTLING_SECONDS {
            self.0.insert(edition, digest);
        }
        Ok(digest)
    }
}

/// That of a directory is of its names.
fn digest(found: &File, about: &fs::Metadata) -> io::Result<u64> {
    let link = format!("/proc/self/fd/{}", found.as_raw_fd());
    if about.is_dir() {
        let names =
            fs::read_dir(link)?.map(|entry| Ok(Wrapping(xxh3_64(entry?.file_name().as_bytes()))));
        return names.sum::<io::Result<Wrapping<u64>>>().map(|sum| sum.0);
    }
    about.is_file().then_some(()).ok_or(rustix::io::Errno::INVAL)?;
    let mut file = File::open(link)?;
    let (mut digest, mut chunk) = (Xxh3Default::new(), vec![0; CHUNK_BYTES]);
    loop {
        match file.read(&mut chunk)? {
            0 => return Ok(digest.digest()),
            count => digest.update(&chunk[..count]),
        }
    }
}
