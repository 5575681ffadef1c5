//! Where a user's commands on one machine tell each other which temporary names their stages use.
//!
//! Each appends to one log, and at its end reads what was added while it ran. So of two that overlap, the
//! later one to end sees both. A command that finds no other running empties the log.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use driftline_stage::NameUse;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

pub struct Register {
    /// Beside the log, it has an empty file for each name that a stage has left behind.
    directory: PathBuf,
    log: File,
    start: u64,
    left_by_us: HashSet<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    /// Its `hash`.
    pub name: u64,
    /// As in `TemporaryNames`.
    pub directory: u32,
    pub how: NameUse,
}

/// Of the path that this name would have under a shell.
pub fn hash(name: &OsStr) -> u64 {
    hash_of_path(&std::env::temp_dir().join(name))
}

pub fn hash_of_path(path: &Path) -> u64 {
    xxhash_rust::xxh3::xxh3_64(path.as_os_str().as_encoded_bytes())
}

impl Register {
    pub fn open() -> io::Result<Self> {
        let uid = geteuid().as_raw();
        let directory = PathBuf::from(format!("/dev/shm/driftline-names-{uid}"));
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        if !directory.symlink_metadata().is_ok_and(|it| it.is_dir() && it.uid() == uid) {
            return Err(io::Error::other(format!("{} is another user's", directory.display())));
        }
        let log =
            File::options().read(true).append(true).create(true).open(directory.join("log"))?;
        if log.try_lock().is_ok() {
            log.set_len(0)?;
        }
        log.lock_shared()?;
        Ok(Self { directory, start: log.metadata()?.len(), log, left_by_us: HashSet::new() })
    }

    pub fn add(&mut self, records: impl Iterator<Item = Record>) -> io::Result<()> {
        let mut bytes = Vec::new();
        for record in records {
            if record.how == NameUse::LeftPrivate && !self.was_left(record.name) {
                File::create(self.mark(record.name))?;
                self.left_by_us.insert(record.name);
            }
            bytes = postcard::to_extend(&record, bytes).map_err(io::Error::other)?;
        }
        self.log.write_all(&bytes)
    }

    /// Whether a stage of another command has left this name behind, at any time.
    pub fn was_left(&self, name: u64) -> bool {
        !self.left_by_us.contains(&name) && self.mark(name).exists()
    }

    /// The names that one stage has made and another has used, since this was opened.
    pub fn contested(&self) -> io::Result<HashSet<u64>> {
        let mut bytes = vec![0; self.log.metadata()?.len().saturating_sub(self.start) as usize];
        self.log.read_exact_at(&mut bytes, self.start)?;
        let mut unread = &bytes[..];
        Ok(contested_among(std::iter::from_fn(|| {
            let (record, rest) = postcard::take_from_bytes(unread).ok()?;
            unread = rest;
            Some(record)
        })))
    }

    fn mark(&self, name: u64) -> PathBuf {
        self.directory.join(format!("{name:016x}"))
    }
}

pub fn contested_among(records: impl IntoIterator<Item = Record>) -> HashSet<u64> {
    let (mut made, mut common, mut first_users) = (HashSet::new(), HashSet::new(), HashMap::new());
    for Record { name, directory, how } in records {
        made.extend((how != NameUse::Sought).then_some(name));
        common.extend((*first_users.entry(name).or_insert(directory) != directory).then_some(name));
    }
    &made & &common
}
