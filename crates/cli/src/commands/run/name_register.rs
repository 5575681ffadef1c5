//! Where the commands on one machine tell each other which temporary names their stages use.
//!
//! Each appends to its user's log, and at its end reads what was added to all logs while it ran. So of two
//! that overlap, the later one to end sees both. A command that finds no other running frees its log's past.
//! Another user can make a line fail by claiming its names, as by making those in `/tmp`.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use driftline_stage::NameUse;
use rustix::fs::{FallocateFlags, FlockOperation, Mode, OFlags, fallocate, fcntl_lock, open};
use rustix::process::{FlockType, fcntl_getlk, geteuid};
use serde::{Deserialize, Serialize};

const DIRECTORY: &str = "/dev/shm";
/// The rest is random, so that nobody can take another's name first.
const PREFIX: &str = "driftline-names.";
/// Millions of names. Another user's log may be of any size.
const FOREIGN_BYTES_MAX: u64 = 64 << 20;

pub struct Register {
    /// A lock on this shows that the command runs. It lasts until any of `logs` is closed.
    ours: File,
    /// Each is open at what was its end when the command began.
    logs: HashMap<PathBuf, File>,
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
        let mut logs = HashMap::new();
        open_new_logs(&mut logs)?;
        let path = match logs.iter().find(|it| is_ours(it.1)) {
            Some((path, _)) => path.clone(),
            None => tempfile::Builder::new().prefix(PREFIX).tempfile_in(DIRECTORY)?.keep()?.1,
        };
        let ours = File::options().read(true).append(true).open(path)?;
        ours.set_permissions(Permissions::from_mode(0o644))?;
        fcntl_lock(&ours, FlockOperation::LockShared)?;
        let (past, mut is_alone) = (ours.metadata()?.len(), true);
        for log in logs.values_mut() {
            log.seek(SeekFrom::End(0))?;
            is_alone &= fcntl_getlk(log, &FlockType::WriteLock.into())?.is_none();
        }
        if is_alone && past > 0 {
            fallocate(&ours, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, past)?;
        }
        Ok(Self { ours, logs })
    }

    pub fn add(&mut self, mut records: impl Iterator<Item = Record>) -> io::Result<()> {
        let mut bytes = Vec::new();
        records.try_for_each(|it| driftline_codec::append(&it, &mut bytes))?;
        self.ours.write_all(&bytes)
    }

    /// The names that one stage has made and another has used, since this was opened.
    pub fn contested(&mut self) -> io::Result<HashSet<u64>> {
        open_new_logs(&mut self.logs)?;
        let (mut records, mut allowance) = (Vec::new(), FOREIGN_BYTES_MAX);
        for mut log in self.logs.values() {
            let mut bytes = Vec::new();
            if is_ours(log) {
                log.read_to_end(&mut bytes)?;
            } else {
                allowance -= log.take(allowance).read_to_end(&mut bytes)? as u64;
            }
            let mut unread = &bytes[..];
            while let Ok((record, rest)) = driftline_codec::take(unread) {
                records.push(record);
                unread = rest;
            }
        }
        Ok(contested_among(records))
    }
}

fn open_new_logs(logs: &mut HashMap<PathBuf, File>) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    for entry in fs::read_dir(DIRECTORY)?.flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())
            && !logs.contains_key(&entry.path())
            && let Ok(log) = open(entry.path(), flags, Mode::empty()).map(File::from)
            && log.metadata().is_ok_and(|it| it.is_file() && it.nlink() == 1)
        {
            logs.insert(entry.path(), log);
        }
    }
    Ok(())
}

fn is_ours(log: &File) -> bool {
    log.metadata().is_ok_and(|it| it.uid() == geteuid().as_raw())
}

pub fn contested_among(records: impl IntoIterator<Item = Record>) -> HashSet<u64> {
    let (mut made, mut common, mut first_users) = (HashSet::new(), HashSet::new(), HashMap::new());
    for Record { name, directory, how } in records {
        made.extend((how != NameUse::Sought).then_some(name));
        common.extend((*first_users.entry(name).or_insert(directory) != directory).then_some(name));
    }
    &made & &common
}
