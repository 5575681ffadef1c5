//! What a recipe writes between an interrupt of make and the moment that the signal reaches it.
//!
//! Make deletes the targets of its running recipes at once, and only then waits for them. A recipe on
//! another node runs on for a moment, and may begin its target again. The next make would take that
//! fragment for up to date. The stage reports the files that the recipe has written in that moment, and
//! `targets` says which of them is the target. None is deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use driftline_stage::{Activity, Change};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::aside::{report, set_aside};
use super::foreground::Foreground;
use super::lost_run::LostRun;
use super::targets::{Make, Targets, locate};
use super::words;
use crate::output;

/// The kernel stamps files by a clock that ticks at least this often.
const CLOCK_TICK: Duration = Duration::from_millis(10);
/// Older than any prerequisite. Make has meanings of its own for the very first seconds.
const LONG_AGO: Duration = Duration::from_secs(24 * 60 * 60);

/// What one recipe has written.
pub struct Fragments {
    recipe: OsString,
    /// As they were before the recipe could write anything into them.
    scripts: Vec<Vec<u8>>,
    written: BTreeMap<PathBuf, Reported>,
    /// The words of the recipe that named no file when it began.
    absent: Vec<PathBuf>,
    /// The recipe may have written other files too.
    is_partial: bool,
    /// As make has named it. Without that, a dry run of `make` is asked.
    target: Option<PathBuf>,
    was_target_absent: bool,
    make: Option<Make>,
}

/// The targets that must not pass for up to date, even if the recipe writes them once more.
#[derive(Default)]
pub struct Invalidated {
    /// Make has deleted these, and they have then been set aside.
    deleted: Vec<PathBuf>,
    backdated: Vec<PathBuf>,
}

struct Reported {
    first_change: Change,
    first_at: SystemTime,
    last_at: SystemTime,
}

/// A file that the recipe has changed since the interrupt.
#[derive(Default)]
struct Fragment {
    path: PathBuf,
    /// The recipe has made it since then, under a name that no file had before the recipe.
    is_new: bool,
    /// The recipe had made it once before, so make has deleted it.
    is_made_again: bool,
    /// Its times are those of another file too.
    is_link: bool,
}

impl Fragments {
    /// Must come before the recipe starts.
    pub fn new(recipe: &OsStr, scripts: Vec<Vec<u8>>, target: Option<PathBuf>) -> Self {
        let words = words::paths_in(recipe.as_bytes()).into_iter();
        let absent = words.filter(|word| word.symlink_metadata().is_err()).collect();
        Self {
            recipe: recipe.into(),
            scripts,
            written: BTreeMap::new(),
            absent,
            is_partial: false,
            was_target_absent: target.as_ref().is_some_and(|it| it.symlink_metadata().is_err()),
            target,
            make: Make::find(),
        }
    }

    pub fn note(&mut self, activity: &Activity) {
        self.is_partial |= activity.is_partial;
        for &(ref path, first_change) in &activity.written {
            let first = Reported::now(first_change);
            self.written.entry(path.into()).or_insert(first).last_at = SystemTime::now();
        }
    }

    /// Does nothing unless there was an interrupt. The recipe must be stopped or dead.
    /// If it `is_lost`, its last writes were never reported.
    pub fn invalidate(mut self, foreground: &Foreground, is_lost: bool) -> Invalidated {
        foreground.flush_signals();
        let Some(interrupt) = foreground.interrupted_at() else { return Invalidated::default() };
        let since = by_the_file_systems_clock(interrupt).unwrap_or(interrupt) - CLOCK_TICK;
        self.written.retain(|_, it| is_lost || it.last_at >= interrupt);
        let is_partial = self.is_partial || is_lost;
        if is_partial {
            output::warning(format_args!(
                "not all is known of what `{}` wrote after the interrupt; if its target is there, remove it",
                self.recipe.display()
            ));
            self.add_unreported();
        }
        let examine =
            |(path, reported): (&PathBuf, _)| Fragment::at(path, reported, interrupt, since);
        let by_path = |it: Fragment| (it.path.clone(), it);
        let mut fragments =
            BTreeMap::from_iter(self.written.iter().filter_map(examine).map(by_path));
        // To take only the new files away would break what the old ones now refer to, as in a repository.
        let is_removed = |(path, it): (&PathBuf, &Reported)| {
            it.first_change == Change::Modified && path.symlink_metadata().is_err()
        };
        let are_all_new =
            fragments.values().all(|it| it.is_new) && !self.written.iter().any(is_removed);
        let is_in_doubt = is_partial || !are_all_new && !fragments.is_empty();
        let make = self.make.as_ref().filter(|_| is_in_doubt);
        let deleted = fragments.values().filter(|it| it.is_made_again).map(|it| it.path.clone());
        let deleted = Vec::from_iter(deleted);
        let named = self.target.as_deref().map(Targets::named);
        let Some(Targets { paths: targets, are_sure }) =
            named.or_else(|| make?.targets_of(&self.recipe))
        else {
            self.set_new_ones_aside(fragments.values(), are_all_new);
            return Invalidated::new(deleted, Vec::new());
        };
        let unheard = Reported::now(Change::Modified);
        let unheard =
            targets.iter().filter(|_| is_partial).filter_map(|it| examine((it, &unheard)));
        for it in unheard {
            fragments.entry(it.path.clone()).or_insert(it);
        }
        // The recipe may have written through a link.
        let paths = targets.iter().cloned().chain(targets.iter().flat_map(fs::canonicalize));
        let found = Vec::from_iter(paths.filter_map(|path| fragments.remove(&path)));
        let mut backdated = Vec::new();
        for it in &found {
            if it.is_new || it.is_link || it.is_made_again {
                it.set_aside();
            } else {
                backdated.push(it.path.clone());
            }
        }
        if !are_sure && found.is_empty() {
            self.set_new_ones_aside(fragments.values(), are_all_new);
        }
        Invalidated::new(deleted, backdated)
    }

    /// Sets aside what a lost run has begun, which the next might take for finished: its target, and the new entries that
    /// it names. Fails with the reason if one of those is left.
    pub fn clear_for_rerun(&self) -> Result<(), String> {
        let run = LostRun {
            absent: BTreeSet::from_iter(self.absent.iter().flat_map(|it| locate(it))),
            target: self.target.as_deref().and_then(locate),
            was_target_absent: self.was_target_absent,
            written: BTreeSet::from_iter(self.written.keys().map(PathBuf::as_path)),
            is_partial: self.is_partial,
        };
        run.clear(fresh_metadata)
    }

    /// For when the target is unknown. An old file may be a source, so it is only named.
    fn set_new_ones_aside<'a>(
        &self,
        fragments: impl Iterator<Item = &'a Fragment>,
        are_all_new: bool,
    ) {
        let named = self.named_files();
        for it in fragments {
            if it.is_new
                && (are_all_new || it.is_link || it.is_made_again || named.contains(&it.path))
            {
                it.set_aside();
            } else {
                output::warning(format_args!(
                    "the recipe wrote {} after the interrupt; remove it if it is the target, \
                     or have make say which is: make DRIFTLINE_TARGET='$@'",
                    it.path.display()
                ));
            }
        }
    }

    /// A file that did not exist when the recipe began is none of its sources.
    fn add_unreported(&mut self) {
        let made = self.absent.iter().filter(|it| !it.is_symlink() && fresh_metadata(it).is_some());
        for path in made.flat_map(|it| it.canonicalize()) {
            self.written.entry(path).or_insert(Reported::now(Change::Created));
        }
    }

    fn named_files(&self) -> BTreeSet<PathBuf> {
        let scripts = self.scripts.iter().map(Vec::as_slice).filter(|text| !text.contains(&0));
        let texts = scripts.chain([self.recipe.as_bytes()]);
        texts.flat_map(words::paths_in).flat_map(fs::canonicalize).collect()
    }
}

impl Invalidated {
    fn new(mut deleted: Vec<PathBuf>, backdated: Vec<PathBuf>) -> Self {
        deleted.retain(|it| it.symlink_metadata().is_err());
        backdated.iter().for_each(|it| backdate(it));
        Self { deleted, backdated }
    }

    /// For when the recipe has exited. A shell with a trap first finishes the command in which it was stopped.
    pub fn repeat(self) {
        for path in self.deleted.into_iter().filter(|it| fresh_metadata(it).is_some()) {
            Fragment { path, ..Fragment::default() }.set_aside();
        }
        let modified = |it: &Path| fresh_metadata(it)?.modified().ok();
        let rewritten =
            self.backdated.iter().filter(|it| modified(it) > Some(UNIX_EPOCH + LONG_AGO));
        rewritten.for_each(|it| backdate(it));
    }
}

fn backdate(path: &Path) {
    let note = format!(
        "the recipe wrote {} after the interrupt, so that is now marked as out of date",
        path.display()
    );
    report(path, File::open(path).and_then(|it| it.set_modified(UNIX_EPOCH + LONG_AGO)), &note);
}

impl Reported {
    fn now(first_change: Change) -> Self {
        let now = SystemTime::now();
        Self { first_change, first_at: now, last_at: now }
    }
}

impl Fragment {
    fn at(
        path: &Path,
        reported: &Reported,
        interrupt: SystemTime,
        since: SystemTime,
    ) -> Option<Self> {
        let mut path = path.to_owned();
        if fresh_metadata(&path).is_some_and(|it| it.is_symlink() && changed_at(&it) < since) {
            // The recipe has written through the link.
            path = path.canonicalize().ok()?;
        }
        let found = fresh_metadata(&path).filter(|it| it.is_file() || it.is_symlink())?;
        // The kernel's own files look new at each glance.
        if changed_at(&found) < since || ["/proc", "/sys"].iter().any(|top| path.starts_with(top)) {
            return None;
        }
        let is_link = found.is_symlink() || found.nlink() > 1 && found.modified().ok()? < since;
        let is_born_since = found.created().ok().map(|born| born >= since);
        let is_new =
            reported.first_change == Change::Created && (is_link || is_born_since != Some(false));
        let is_made_again = is_born_since == Some(true) && reported.first_at < interrupt;
        Some(Self { path, is_new, is_made_again, is_link })
    }

    fn set_aside(&self) {
        set_aside(&self.path, "after the interrupt");
    }
}

/// NFS would answer from its cache.
fn fresh_metadata(path: &Path) -> Option<Metadata> {
    let flags = AtFlags::STATX_FORCE_SYNC | AtFlags::SYMLINK_NOFOLLOW;
    for path in path.parent().into_iter().chain([path]) {
        statx(CWD, path, flags | AtFlags::EMPTY_PATH, StatxFlags::BASIC_STATS).ok()?;
    }
    path.symlink_metadata().ok()
}

/// Unlike the time of modification, this one also shows a rename, and no program can set it.
fn changed_at(file: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)
}

/// A file server has a clock of its own. The result errs on the early side.
fn by_the_file_systems_clock(time: SystemTime) -> Result<SystemTime> {
    let now = tempfile::tempfile_in(".")?.metadata()?.modified()?;
    Ok(now - time.elapsed().unwrap_or_default())
}
