//! A check on the operator's word that a file is the same on two nodes.
//!
//! CRIU compares only sizes, and a library often keeps its size through an update that has reached
//! only some machines. So each file that the program has open or mapped is read whole, on both nodes.
//! So is each undeclared file or directory that it has read and closed, since it may look again.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read};
use std::num::Wrapping;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::user::User;

const CHUNK_BYTES: usize = 256 << 10;

/// What cannot be read here is left out, and CRIU judges it by its size.
pub(super) fn digests<'a>(
    paths: impl Iterator<Item = &'a Path>,
    user: &User,
) -> BTreeMap<OsString, u64> {
    user.with_file_rights(|| paths.filter_map(|it| Some((it.into(), digest(it).ok()?))).collect())
}

pub(super) fn check(theirs: &BTreeMap<OsString, u64>, user: &User) -> io::Result<()> {
    match digests(theirs.keys().map(Path::new), user)
        .iter()
        .find(|(path, ours)| theirs[*path] != **ours)
    {
        Some((path, _)) => Err(io::Error::other(format!(
            "it uses {}, which differs on the target although it is in --same-paths",
            path.display()
        ))),
        None => Ok(()),
    }
}

pub(super) fn check_read(theirs: &BTreeMap<OsString, u64>, user: &User) -> io::Result<()> {
    let ours = digests(theirs.keys().map(Path::new), user);
    match theirs.iter().find(|&(path, digest)| ours.get(path) != Some(digest)) {
        Some((path, _)) => Err(io::Error::other(format!(
            "it has read {}, which is missing or differs on the target; keep its inputs under the \
             node's --shared-paths or --same-paths",
            path.display()
        ))),
        None => Ok(()),
    }
}

/// That of a directory is of its names.
fn digest(path: &Path) -> io::Result<u64> {
    // Opening a device or a FIFO in earnest could have effects.
    let found = File::from(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
    let (about, link) = (found.metadata()?, format!("/proc/self/fd/{}", found.as_raw_fd()));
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
