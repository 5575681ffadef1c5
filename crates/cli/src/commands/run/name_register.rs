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
use rustix::io::Errno;
use rustix::process::{FlockType, Resource, fcntl_getlk, geteuid, getrlimit};
use serde::{Deserialize, Serialize};

pub const DIRECTORY: &str = "/dev/shm";
/// The rest is random, so that nobody can take another's name first.
const PREFIX: &str = "driftline-names.";
/// Ends the name of a log that only one command writes.
const LIMITED: &str = ".own";
/// The least that `ulimit -f` can allow, but for nothing. No record takes more than 16 bytes.
const WRITE_BYTES_MAX: u64 = 512;
const RECORDS_AT_ONCE: usize = WRITE_BYTES_MAX as usize / 16;
/// Millions of names. Another user's log may be of any size.
const FOREIGN_BYTES_MAX: u64 = 64 << 20;

pub struct Register {
    /// A lock on these shows that the command runs. It lasts until any of `logs` is closed. It writes the last.
    ours: Vec<File>,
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
        let (mut register, mut is_alone) = (Self { ours: Vec::new(), logs }, true);
        let ours = register.take_log()?;
        let past = register.ours[0].metadata()?.len();
        for log in register.logs.values_mut() {
            log.seek(SeekFrom::End(0))?;
            is_alone &= fcntl_getlk(log, &FlockType::WriteLock.into())?.is_none();
        }
        if is_alone && past > 0 {
            let free = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&register.ours[0], free, 0, past)?;
        }
        let spent = register.logs.iter().filter(|it| is_alone && *it.0 != ours && is_ours(it.1));
        spent.for_each(|(path, _)| _ = remove_unless_taken(path));
        Ok(register)
    }

    pub fn add(&mut self, records: impl Iterator<Item = Record>) -> io::Result<()> {
        for some in Vec::from_iter(records).chunks(RECORDS_AT_ONCE) {
            let bytes =
                some.iter().try_fold(Vec::new(), |bytes, it| postcard::to_extend(it, bytes));
            if !self.ours.last().is_some_and(has_room) {
                self.take_log()?;
            }
            let mut log = self.ours.last().filter(|it| has_room(it)).ok_or(Errno::FBIG)?;
            log.write_all(&bytes.map_err(io::Error::other)?)?;
        }
        Ok(())
    }

    /// Under `ulimit -f` a command has logs of its own, since another could take a common one past that limit.
    fn take_log(&mut self) -> io::Result<PathBuf> {
        let is_limited = getrlimit(Resource::Fsize).current.is_some();
        let is_common = |it: &(&PathBuf, &File)| {
            !is_limited
                && is_ours(it.1)
                && !it.0.as_os_str().as_encoded_bytes().ends_with(LIMITED.as_bytes())
        };
        let mut path = self.logs.iter().find(is_common).map(|it| it.0.clone());
        loop {
            let mut new = tempfile::Builder::new();
            new.prefix(PREFIX).suffix(if is_limited { LIMITED } else { "" });
            let path = match path.take() {
                Some(path) => path,
                None => new.tempfile_in(DIRECTORY)?.keep()?.1,
            };
            let log = match File::options().read(true).append(true).open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                opened => opened?,
            };
            log.set_permissions(Permissions::from_mode(0o644))?;
            fcntl_lock(&log, FlockOperation::LockShared)?;
            if log.metadata()?.nlink() > 0 {
                self.ours.push(log);
                return Ok(path);
            }
        }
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
            while let Ok((record, rest)) = postcard::take_from_bytes(unread) {
                records.push(record);
                unread = rest;
            }
        }
        Ok(contested_among(records))
    }
}

fn has_room(log: &File) -> bool {
    let fits = |max| log.metadata().is_ok_and(|it| it.len() + WRITE_BYTES_MAX <= max);
    getrlimit(Resource::Fsize).current.is_none_or(fits)
}

fn remove_unless_taken(path: &Path) -> io::Result<()> {
    let log = File::options().write(true).open(path)?;
    fcntl_lock(&log, FlockOperation::NonBlockingLockExclusive)?;
    fs::remove_file(path)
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
