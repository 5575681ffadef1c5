//! Judging the names that stages use in temporary directories of their own.
//!
//! Under a shell those would have been in the caller's directory. So the command fails if that has such a
//! name at any time while it runs, or if another stage has made it meanwhile. What a stage leaves behind
//! is put there.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io::Write;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;
use std::{env, fs, io, thread};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytes::Bytes;
use driftline_stage::jobs::TmpdirSnapshot;
use driftline_stage::{NameUse, TemporaryNames};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::geteuid;

use super::name_register::{Record, Register, contested_among, hash, hash_of_path};

pub struct Names {
    callers: PathBuf,
    /// When that had last changed, before any stage began.
    modified: Option<SystemTime>,
    watch: io::Result<Arc<Watch>>,
    register: io::Result<Register>,
    /// What our stages have used, by its hash.
    used: HashMap<u64, OsString>,
    /// See `TemporaryNames::leftovers`.
    leftovers: Vec<Bytes>,
    /// The names in those. A process that a stage has left running may go on using its own.
    left: HashSet<OsString>,
    /// What stages that asked for their directories have looked for, and have not made.
    unanswered: HashSet<(u32, OsString)>,
    is_listed: bool,
}

struct Watch {
    events: OwnedFd,
    /// The hashes of the names that have come or gone in the caller's directory, unless some were lost.
    changed: Mutex<Option<HashSet<u64>>>,
}

impl Names {
    /// Must come before any stage starts.
    pub fn watch() -> Self {
        let callers = env::temp_dir();
        Self {
            modified: callers.metadata().and_then(|it| it.modified()).ok(),
            watch: Watch::start(),
            register: Register::open(),
            callers,
            used: HashMap::new(),
            leftovers: Vec::new(),
            left: HashSet::new(),
            unanswered: HashSet::new(),
            is_listed: false,
        }
    }

    /// Fails if it has mattered that these names are not in the caller's directory.
    pub fn check(&mut self, report: &TemporaryNames) -> Result<()> {
        let TemporaryNames { directory, is_asked_for, is_listed, is_partial, .. } = *report;
        let names =
            report.names.iter().filter(|it| !is_a_cache(&it.0) && !self.left.contains(&it.0));
        let names = Vec::from_iter(names);
        if is_asked_for {
            for (name, how) in names {
                match how {
                    NameUse::Sought => self.unanswered.insert((directory, name.clone())),
                    _ => self.unanswered.remove(&(directory, name.clone())),
                };
            }
            return Ok(());
        }
        let records =
            names.iter().map(|(name, how)| Record { name: hash(name), directory, how: *how });
        self.register()?.add(records).context("cannot record a stage's temporary names")?;
        self.is_listed |= is_listed;
        for (name, how) in names {
            if self.callers_has(name) {
                return Err(self.fault("has missed", name));
            } else if *how == NameUse::Left && report.leftovers.is_none() {
                return Err(self.fault("has lost what it meant to leave in", name));
            }
            self.left.extend((*how == NameUse::Left).then(|| name.clone()));
            self.used.insert(hash(name), name.clone());
        }
        if is_partial {
            return Err(self.fault("has used more names than could be compared with", "".as_ref()));
        }
        self.leftovers.extend(report.leftovers.clone());
        Ok(())
    }

    /// The stages have exited.
    pub fn finish(&mut self) -> Result<()> {
        self.check_others()?;
        let unpacked = self.leftovers.drain(..).try_for_each(|it| unpack(&it, &self.callers));
        unpacked.with_context(|| self.fault("has lost what it meant to leave in", "".as_ref()))
    }

    /// As `check`, for what others have done since the stages used their names.
    fn check_others(&mut self) -> Result<()> {
        if !self.used.is_empty() {
            let contested = self.register()?.contested()?;
            if let Some((_, name)) = self.used.iter().find(|it| contested.contains(it.0)) {
                return Err(self.fault("has missed another stage's", name));
            }
        }
        let changed = self.watch.as_ref().ok().map(|it| it.catch_up());
        let changed = changed.as_ref().and_then(|it| it.as_ref());
        let mut names = self.used.values().chain(self.unanswered.iter().map(|it| &it.1));
        let has_changed = |name: &OsStr| changed.is_some_and(|it| it.contains(&hash(name)));
        if let Some(name) = names.find(|it| has_changed(it) || self.callers_has(it)) {
            return Err(self.fault("has missed", name));
        }
        let entries = self.is_listed.then(|| fs::read_dir(&self.callers)).into_iter().flatten();
        if let Some(entry) = entries.flatten().flatten().find(is_ours) {
            return Err(self.fault("has listed its directory and missed", &entry.file_name()));
        }
        let is_in_doubt = self.is_listed || (changed.is_none() && !self.used.is_empty());
        if is_in_doubt && self.callers.metadata().and_then(|it| it.modified()).ok() != self.modified
        {
            let fault = self.fault("may have missed a file that was for a while in", "".as_ref());
            return Err(match &self.watch {
                Ok(_) => fault,
                Err(error) => fault.context(format!(
                    "cannot watch a directory ({error}), see fs.inotify.max_user_instances"
                )),
            });
        }
        Ok(())
    }

    fn register(&mut self) -> Result<&mut Register> {
        (self.register.as_mut())
            .map_err(|error| anyhow!("cannot compare temporary names with other stages': {error}"))
    }

    fn callers_has(&self, name: &OsStr) -> bool {
        self.callers.join(name).symlink_metadata().is_ok()
    }

    fn fault(&self, what: &str, name: &OsStr) -> Error {
        fault(what, &self.callers.join(name))
    }
}

fn fault(what: &str, path: &Path) -> Error {
    anyhow!(
        "a stage {what} {}, since it had a $TMPDIR of its own; set TMPDIR to a directory under \
             the nodes' --shared-paths, or put `TMPDIR=${{TMPDIR:-/tmp}}` before its command",
        path.display()
    )
}

/// What the caller's directory holds at the start of a job.
pub fn snapshot() -> TmpdirSnapshot {
    let path = env::temp_dir();
    let entries = fs::read_dir(&path).into_iter().flatten().flatten();
    let names = entries.map(|it| hash_of_path(&it.path())).collect();
    TmpdirSnapshot { path: path.into(), names }
}

/// As [`Names::check`], given all that each stage of a job has used. Nobody watches the caller's directory
/// meanwhile, so that counts as having every name that anybody could know.
pub fn check_job<'a>(
    callers: &TmpdirSnapshot,
    stages: impl Iterator<Item = &'a TemporaryNames>,
) -> Result<()> {
    let (directory, mut records, mut paths) =
        (Path::new(&callers.path), Vec::new(), HashMap::new());
    for stage in stages.filter(|it| !it.is_asked_for) {
        if stage.is_partial || stage.is_listed {
            return Err(fault("may have missed a file in", directory));
        }
        let is_made =
            |name: &[u8]| stage.names.contains(&(OsStr::from_bytes(name).into(), NameUse::Made));
        // A program may look for companions of its own file, as SQLite does for its journal.
        let is_private = |name: &OsStr| {
            (1..=name.len())
                .map(|end| &name.as_bytes()[..end])
                .any(|it| is_made(it) && may_be_random(it))
        };
        for (name, how) in stage.names.iter().filter(|it| !is_a_cache(&it.0)) {
            let path = directory.join(name);
            let was = |how| stage.names.contains(&(name.clone(), how));
            if callers.names.contains(&hash_of_path(&path)) {
                return Err(fault("has missed", &path));
            } else if was(NameUse::Left) {
                return Err(fault("has lost what it meant to leave in", &path));
            } else if !is_private(name) {
                bail!(
                    "a stage may have missed {}, since it had a $TMPDIR of its own, and nobody \
                     watches the caller's for a job; set TMPDIR to a directory under the nodes' \
                     --shared-paths, or, if the stage's files are private, unset it and put \
                     `TMPDIR=$TMPDIR` before its command",
                    path.display()
                );
            }
            records.push(Record {
                name: hash_of_path(&path),
                directory: stage.directory,
                how: *how,
            });
            paths.insert(hash_of_path(&path), path);
        }
    }
    let contested = contested_among(records).into_iter().min();
    contested.map_or(Ok(()), |it| Err(fault("has missed another stage's", &paths[&it])))
}

/// `mkstemp` and its like put at least six random characters in a row. If the name says that it is a
/// lock, those must not look like a word.
fn may_be_random(name: &[u8]) -> bool {
    const LOCKS: [&str; 7] = ["lock", "lockfile", "lockdir", "lck", "mutex", "pid", "pidfile"];
    let mut words = name.split(|it| !it.is_ascii_alphanumeric());
    let is_lock = words.any(|word| LOCKS.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes())));
    let is_word = |run: &[u8]| run[1..].iter().all(|&it| it.is_ascii_lowercase() || it == b'_');
    let mut runs = name.split(|&it| !it.is_ascii_alphanumeric() && it != b'_');
    runs.any(|run| run.len() >= 6 && !(is_lock && is_word(run)))
}

/// It replaces no file, and enters no directory that somebody else has made meanwhile.
fn unpack(archive: &[u8], directory: &Path) -> Result<()> {
    let aside = tempfile::tempdir_in(directory)?;
    let mut tar = Command::new("tar");
    tar.args(["--extract", "--file=-", "--same-permissions", "--xattrs", "--warning=none"]);
    let mut tar =
        tar.current_dir(&aside).stdin(Stdio::piped()).spawn().context("cannot run tar")?;
    tar.stdin.take().expect("it is piped").write_all(archive)?;
    ensure!(tar.wait()?.success(), "tar has failed");
    for entry in fs::read_dir(&aside)? {
        let name = entry?.file_name();
        renameat_with(
            CWD,
            aside.path().join(&name),
            CWD,
            directory.join(&name),
            RenameFlags::NOREPLACE,
        )?;
    }
    Ok(())
}

fn is_ours(entry: &fs::DirEntry) -> bool {
    entry.metadata().is_ok_and(|it| it.uid() == geteuid().as_raw())
}

impl Watch {
    fn start() -> io::Result<Arc<Self>> {
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let wanted = WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE;
        inotify::add_watch(&events, env::temp_dir(), wanted)?;
        let watch = Arc::new(Self { events, changed: Mutex::new(Some(HashSet::new())) });
        let its = watch.clone();
        thread::Builder::new().spawn(move || {
            loop {
                poll(&mut [PollFd::new(&its.events, PollFlags::IN)], None).ok();
                drop(its.catch_up());
            }
        })?;
        Ok(watch)
    }

    fn catch_up(&self) -> MutexGuard<'_, Option<HashSet<u64>>> {
        let mut changed = self.changed.lock().expect("no holder panics");
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = events.next() {
            match changed.as_mut().zip(event.file_name()) {
                Some((all, name)) => _ = all.insert(hash(OsStr::from_bytes(name.to_bytes()))),
                // The queue has overflowed, or the directory has gone.
                None => *changed = None,
            }
        }
        changed
    }
}

fn is_a_cache(name: &OsStr) -> bool {
    TemporaryNames::is_a_cache(name, geteuid().as_raw())
}
