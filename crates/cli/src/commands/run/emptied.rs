//! Which stages' own temporary directories have ended with nothing in them, so that a stored path into one misses no file.
//!
//! Each user has a table of their numbers on this machine. A later number may take an earlier one's place.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::process::{Resource, geteuid, getrlimit};

use super::name_register::DIRECTORY;

/// The rest is random, so that nobody can take another's name first.
const PREFIX: &str = "driftline-emptied.";
const PLACES: u32 = 1 << 18;

pub fn add(directory: u32) -> io::Result<()> {
    if getrlimit(Resource::Fsize).current.is_some_and(|it| it < place_of(directory) + 4) {
        return Ok(());
    }
    let table = match tables().next() {
        Some(table) => table,
        None => tempfile::Builder::new().prefix(PREFIX).tempfile_in(DIRECTORY)?.keep()?.0,
    };
    table.write_all_at(&directory.to_ne_bytes(), place_of(directory))
}

pub fn includes(directory: u32) -> bool {
    let mut found = [0; 4];
    tables().any(|it| {
        it.read_exact_at(&mut found, place_of(directory)).is_ok()
            && found == directory.to_ne_bytes()
    })
}

fn place_of(directory: u32) -> u64 {
    u64::from(directory % PLACES) * 4
}

fn tables() -> impl Iterator<Item = File> {
    let ours = fs::read_dir(DIRECTORY).into_iter().flatten().flatten().filter(|entry| {
        entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())
            && entry
                .metadata()
                .is_ok_and(|it| it.is_file() && it.nlink() == 1 && it.uid() == geteuid().as_raw())
    });
    ours.flat_map(|it| File::options().read(true).write(true).open(it.path()))
}
