//! Which stages' own temporary directories have ended with nothing in them, so that a stored path into one misses no file.
//!
//! Each user has a table of them on this machine. A later one may take an earlier one's place. Each has stood for
//! one directory of its caller's, `callers`, and its path must lead to no other.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::process::{Resource, geteuid, getrlimit};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::protocol::tmpdir::LINKS;

/// The rest is random, so that nobody can take another's name first.
const PREFIX: &str = "driftline-emptied.";
const PLACES: u32 = 1 << 18;

pub fn add(directory: u32, callers: &Path) -> io::Result<()> {
    if getrlimit(Resource::Fsize).current.is_some_and(|it| it < place_of(directory) + 4) {
        return Ok(());
    }
    let table = match tables(geteuid().as_raw(), true).next() {
        Some(table) => table,
        None => tempfile::Builder::new().prefix(PREFIX).tempfile_in(LINKS)?.keep()?.0,
    };
    table.write_all_at(&entry(directory, callers), place_of(directory))
}

pub fn includes(uid: u32, directory: u32, callers: &Path) -> bool {
    let mut found = [0; 4];
    tables(uid, false).any(|it| {
        it.read_exact_at(&mut found, place_of(directory)).is_ok()
            && found == entry(directory, callers)
    })
}

fn entry(directory: u32, callers: &Path) -> [u8; 4] {
    let callers = std::path::absolute(callers).unwrap_or_else(|_| callers.into());
    let callers = PathBuf::from_iter(callers.components()).into_os_string();
    (xxh3_64_with_seed(callers.as_encoded_bytes(), directory.into()) as u32).to_ne_bytes()
}

fn place_of(directory: u32) -> u64 {
    u64::from(directory % PLACES) * 4
}

/// A warden reads them as root, and their user may put anything in the place of one meanwhile.
fn tables(uid: u32, writes: bool) -> impl Iterator<Item = File> {
    let is_theirs = move |it: fs::Metadata| it.is_file() && it.nlink() == 1 && it.uid() == uid;
    let theirs = fs::read_dir(LINKS).into_iter().flatten().flatten().filter(move |entry| {
        entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())
            && entry.metadata().is_ok_and(is_theirs)
    });
    let mut options = File::options();
    options.read(true).write(writes).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
    let files = theirs.flat_map(move |it| options.open(it.path()));
    files.filter(move |it| it.metadata().is_ok_and(is_theirs))
}
