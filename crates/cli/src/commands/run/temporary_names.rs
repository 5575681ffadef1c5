//! Judging the names that stages use in temporary directories of their own.
//!
//! Under a shell those would have been in the caller's directory. So the command fails if that has such a
//! name at any time while it runs, or if another stage has made it meanwhile. What a stage leaves behind
//! is put there.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;
use std::{env, fs, io, thread};

use anyhow::{Context, Error, Result, anyhow, bail};
use driftline_jobs::TmpdirSnapshot;
use driftline_stage::{KEPT_PREFIX, Manifest, NameUse, Piece, TemporaryNames, Tmpdir, emptied};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::process::geteuid;

use super::leftovers::Leftovers;
use super::name_register::{Record, Register, contested_among, hash, hash_of_path};
use crate::output;

pub struct Names {
    callers: PathBuf,
    /// When that had last changed, before any stage began. The arrival of leftovers does not count.
    modified: Option<SystemTime>,
    watch: io::Result<Arc<Watch>>,
    register: io::Result<Register>,
    /// What our stages have used, by its hash.
    used: HashMap<u64, OsString>,
    /// By their `directory`, each with what has come of its round's manifest.
    leftovers: HashMap<u32, (Leftovers, Vec<u8>)>,
    /// The names in those, each with the stage that has left it first. A process that a stage has left running may go on using its own.
    left: HashMap<OsString, u32>,
    /// What stages that asked for their directories have looked for, and have not made.
    unanswered: HashSet<(u32, OsString)>,
    /// The stages that have used their directories.
    users: HashSet<u32>,
    /// The directories of other stages, by whose paths they have done so.
    others: HashSet<u32>,
    /// The stages that have listed their directories.
    listers: HashSet<u32>,
    /// Where files are kept that could not be put in place.
    told_of: HashSet<String>,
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
            modified: modified(&callers),
            watch: Watch::start(),
            register: Register::open(),
            callers,
            used: HashMap::new(),
            leftovers: HashMap::new(),
            left: HashMap::new(),
            unanswered: HashSet::new(),
            users: HashSet::new(),
            others: HashSet::new(),
            listers: HashSet::new(),
            told_of: HashSet::new(),
        }
    }

    /// Fails if it has mattered that these names are not in the caller's directory. What the stage has left
    /// is taken all the same, and `answer` is told at the end of each round whether that is on this machine.
    pub fn check(&mut self, report: &TemporaryNames, answer: impl Fn(bool)) -> Result<()> {
        self.users.insert(report.directory);
        let links = report.names.iter().map(|it| Path::new(&it.0)).filter(|it| it.is_absolute());
        for number in links.filter_map(|it| number_if_emptied(it, &self.callers)) {
            self.others.insert(number);
            // A stage that has the caller's directory hands nothing over, but may have made a file by that path.
            if report.is_asked_for {
                self.lead_to_callers(number);
            }
        }
        let mut outcome = self.judge(report);
        for piece in &report.leftovers {
            let was_unchanged = self.modified == modified(&self.callers);
            let new = || (Leftovers::new(self.callers.clone()), Vec::new());
            let (mut leftovers, mut manifest) =
                self.leftovers.remove(&report.directory).unwrap_or_else(new);
            match *piece {
                Piece::Manifest(ref bytes) => manifest.extend_from_slice(bytes),
                Piece::Archive(ref bytes) => leftovers.unpack(bytes),
                Piece::End { is_whole } => {
                    let manifest = postcard::from_bytes(&std::mem::take(&mut manifest));
                    let (is_whole, manifest) =
                        (is_whole && manifest.is_ok(), manifest.unwrap_or_default());
                    let ended =
                        self.end_round(report.directory, &mut leftovers, &manifest, is_whole);
                    answer(ended.is_ok());
                    outcome = ended.flatten().and(outcome);
                }
            }
            self.leftovers.insert(report.directory, (leftovers, manifest));
            if was_unchanged {
                self.modified = modified(&self.callers);
            }
        }
        outcome
    }

    /// From now on the path of this directory of a stage's does so on this machine.
    fn lead_to_callers(&self, directory: u32) {
        let link = Tmpdir::link_of(directory);
        std::path::absolute(&self.callers).and_then(|it| symlink(it, link)).ok();
    }

    /// The outer error is for files that have not reached this machine.
    fn end_round(
        &mut self,
        directory: u32,
        leftovers: &mut Leftovers,
        manifest: &Manifest,
        is_whole: bool,
    ) -> Result<Result<()>> {
        let paths = manifest.changed.iter().map(|it| &it.path);
        let new = paths.filter(|it| !it.as_bytes().contains(&b'/') && !self.left.contains_key(*it));
        let new = Vec::from_iter(new.cloned());
        let names = new.iter().map(|it| (it.clone(), NameUse::Left)).collect();
        let judged = self.judge(&TemporaryNames { directory, names, ..Default::default() });
        let judged = judged.and_then(|()| self.check_unmet(new.iter()));
        self.left.extend(new.into_iter().map(|it| (it, directory)));
        // For the paths that the stage has printed or stored. A later round finds the link made.
        self.others.iter().chain([&directory]).for_each(|&it| self.lead_to_callers(it));
        let placed = leftovers.end_archive(manifest).map(|()| leftovers.place(manifest));
        let placed =
            placed.and_then(|it| is_whole.then_some(it).context("its node cannot read it"));
        let kept = match &placed {
            Ok(Ok(())) => return Ok(judged),
            Ok(Err(_)) => leftovers.aside().display().to_string(),
            Err(_) => where_kept(directory),
        };
        if self.told_of.insert(kept.clone()) {
            output::warning(format_args!("what a stage has left is kept in {kept}"));
        }
        let failure = || self.fault("could not put all that it has left in", "".as_ref());
        placed.with_context(failure).map(|it| judged.and(it.with_context(failure)))
    }

    fn judge(&mut self, report: &TemporaryNames) -> Result<()> {
        check_no_others_directory(report, &self.callers)?;
        let TemporaryNames { directory, is_asked_for, is_listed, is_partial, .. } = *report;
        let names = report
            .names
            .iter()
            .filter(|it| !is_a_cache(&it.0) && self.left.get(&it.0) != Some(&directory));
        let names = Vec::from_iter(names.filter(|it| Path::new(&it.0).is_relative()));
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
        self.listers.extend(is_listed.then_some(directory));
        for (name, _) in names {
            if self.callers_has(name) {
                return Err(self.fault("has missed", name));
            }
            self.used.insert(hash(name), name.clone());
        }
        if is_partial {
            return Err(self.fault("has used more names than could be compared with", "".as_ref()));
        }
        Ok(())
    }

    /// As `check`, for what others have done since the stages used their names. Their first processes have exited.
    pub fn finish(&mut self) -> Result<()> {
        if !self.used.is_empty() {
            let contested = self.register()?.contested()?;
            if let Some((_, name)) = self.used.iter().find(|it| contested.contains(it.0)) {
                return Err(self.fault("has missed another stage's", name));
            }
        }
        let names = self.used.values().filter(|it| !self.left.contains_key(*it));
        self.check_unmet(names.chain(self.unanswered.iter().map(|it| &it.1)))?;
        let entries =
            (!self.listers.is_empty()).then(|| fs::read_dir(&self.callers)).into_iter().flatten();
        let mut names = entries.flatten().flatten().filter(is_ours).map(|it| it.file_name());
        let is_the_stages = |name: &OsString| {
            self.leftovers.values().any(|it| it.0.aside().file_name() == Some(name))
                || self.listers.iter().all(|it| {
                    self.leftovers.get(it).is_some_and(|it| it.0.has_placed(name.as_ref()))
                })
        };
        if let Some(name) = names.find(|it| !is_the_stages(it)) {
            return Err(self.fault("has listed its directory and missed", &name));
        }
        let is_watched = self.watch.as_ref().is_ok_and(|it| it.catch_up().is_some());
        let is_in_doubt = !self.listers.is_empty() || (!is_watched && !self.used.is_empty());
        if is_in_doubt && modified(&self.callers) != self.modified {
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

    /// No stage was lost, and all that they have left has come.
    pub fn on_all_ended(&self) {
        let empty = self.users.iter().filter(|it| !self.leftovers.contains_key(it));
        empty.for_each(|&it| _ = emptied::add(it, &self.callers));
    }

    /// Fails if the caller's directory has had one of these at any time.
    fn check_unmet<'a>(&self, mut names: impl Iterator<Item = &'a OsString>) -> Result<()> {
        let changed = self.watch.as_ref().ok().map(|it| it.catch_up());
        let changed = changed.as_ref().and_then(|it| it.as_ref());
        let has_changed = |name: &OsStr| changed.is_some_and(|it| it.contains(&hash(name)));
        let met = names.find(|it| has_changed(it) || self.callers_has(it));
        met.map_or(Ok(()), |name| Err(self.fault("has missed", name)))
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

/// That of another stage's directory, if it has stood for `callers` and has ended empty.
fn number_if_emptied(link: &Path, callers: &Path) -> Option<u32> {
    Tmpdir::number_of(link.file_name()?)
        .filter(|&it| emptied::includes(geteuid().as_raw(), it, callers))
}

fn check_no_others_directory(report: &TemporaryNames, callers: &Path) -> Result<()> {
    let was_emptied = |it: &Path| number_if_emptied(it, callers).is_some();
    let mut paths = report.names.iter().map(|it| (Path::new(&it.0), it.1));
    let path =
        paths.find(|&(it, how)| it.is_absolute() && !(how == NameUse::Sought && was_emptied(it)));
    path.map_or(Ok(()), |it| Err(fault("has missed", it.0)))
}

fn modified(directory: &Path) -> Option<SystemTime> {
    directory.metadata().and_then(|it| it.modified()).ok()
}

/// For the files of a stage that no caller has taken.
fn where_kept(directory: u32) -> String {
    format!("/var/tmp/{KEPT_PREFIX}{directory:08x}.* on the stage's last machine")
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
    for stage in stages {
        check_no_others_directory(stage, directory)?;
        if stage.is_asked_for {
            continue;
        } else if stage.is_partial || stage.is_listed {
            return Err(fault("may have missed a file in", directory));
        }
        let is_made =
            |name: &[u8]| stage.names.contains(&(OsStr::from_bytes(name).into(), NameUse::Made));
        // A program may look for companions of its own file, as SQLite does for its journal.
        let is_private = |name: &OsStr| {
            (1..=name.len())
                .map(|end| &name.as_bytes()[..end])
                .any(|it| is_made(it) && !is_a_lock(it))
        };
        for (name, how) in stage.names.iter().filter(|it| !is_a_cache(&it.0)) {
            let path = directory.join(name);
            let was = |how| stage.names.contains(&(name.clone(), how));
            if callers.names.contains(&hash_of_path(&path)) {
                return Err(fault("has missed", &path));
            } else if was(NameUse::Left) {
                let kept = format!("what it has left is kept in {}", where_kept(stage.directory));
                bail!("{}; {kept}", fault("could not hand over what it meant to leave in", &path));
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

/// It says so, and has no run of letters and digits that looks random, as `mkstemp` would put there.
fn is_a_lock(name: &[u8]) -> bool {
    const LOCKS: [&str; 7] = ["lock", "lockfile", "lockdir", "lck", "mutex", "pid", "pidfile"];
    let mut words = name.split(|it| !it.is_ascii_alphanumeric());
    let is_lock = words.any(|word| LOCKS.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes())));
    let is_word = |run: &[u8]| run[1..].iter().all(|&it| it.is_ascii_lowercase() || it == b'_');
    let mut runs = name.split(|&it| !it.is_ascii_alphanumeric() && it != b'_');
    is_lock && runs.all(|run| run.len() < 6 || is_word(run))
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
