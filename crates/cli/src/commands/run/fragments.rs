//! What a recipe writes between an interrupt of make and the moment that the signal reaches it.
//!
//! Make deletes the targets of its running recipes at once, and only then waits for them. A recipe on
//! another node runs on for a moment, and may begin its target again. The next make would take that
//! fragment for up to date. Make does not tell its shell which file the target is, so every file that
//! the recipe has written in that moment is treated as one. Its stage reports them. None is deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{io, process};

use anyhow::{Error, Result};
use driftline_stage::{Activity, Change};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use walkdir::{DirEntry, WalkDir};

use super::foreground::Foreground;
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
    absent: BTreeSet<PathBuf>,
    /// The recipe may have written other files too.
    is_partial: bool,
}

struct Reported {
    first_change: Change,
    first_at: SystemTime,
    last_at: SystemTime,
}

/// A file that the recipe has changed since the interrupt.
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
    pub fn new(recipe: &OsStr, scripts: Vec<Vec<u8>>) -> Self {
        let mut absent = words::paths_in(recipe.as_bytes());
        absent.retain(|word| word.symlink_metadata().is_err());
        Self { recipe: recipe.into(), scripts, written: BTreeMap::new(), absent, is_partial: false }
    }

    pub fn note(&mut self, activity: &Activity) {
        let now = SystemTime::now();
        self.is_partial |= activity.is_partial;
        for &(ref path, first_change) in &activity.written {
            let first = Reported { first_change, first_at: now, last_at: now };
            self.written.entry(path.into()).or_insert(first).last_at = now;
        }
    }

    /// Does nothing unless there was an interrupt. The recipe must be stopped or dead.
    /// If it `is_lost`, its last writes were never reported.
    pub fn invalidate(mut self, foreground: &Foreground, is_lost: bool) {
        foreground.flush_signals();
        let Some(interrupt) = foreground.interrupted_at() else { return };
        let since = by_the_file_systems_clock(interrupt).unwrap_or(interrupt) - CLOCK_TICK;
        self.written.retain(|_, it| is_lost || it.last_at >= interrupt);
        if self.is_partial {
            self.add_unheard(since);
        }
        if self.is_partial || is_lost {
            output::warning(format_args!(
                "not all is known of what `{}` wrote after the interrupt; if its target is there, remove it",
                self.recipe.display()
            ));
            self.add_unreported(since);
        }
        let examine =
            |(path, reported): (&PathBuf, _)| Fragment::at(path, reported, interrupt, since);
        let fragments = Vec::from_iter(self.written.iter().filter_map(examine));
        // To take only the new files away would break what the old ones now refer to, as in a repository.
        let is_removed = |(path, it): (&PathBuf, &Reported)| {
            it.first_change == Change::Modified && path.symlink_metadata().is_err()
        };
        let are_all_new =
            fragments.iter().all(|it| it.is_new) && !self.written.iter().any(is_removed);
        let (named, mut done) = (self.named_files(), BTreeSet::new());
        for fragment in fragments.iter().filter(|it| done.insert(&it.path)) {
            let Fragment { path, is_new, is_made_again, is_link } = fragment;
            let goes =
                *is_link || *is_new && (are_all_new || *is_made_again || named.contains(path));
            match if goes { set_aside(path) } else { backdate(path) } {
                // Make may have deleted it just now.
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    output::error(
                        &Error::new(error).context(format!("{} may be half made", path.display())),
                    );
                }
                _ => {}
            }
        }
    }

    /// Where the stage may have missed writes, any file that has changed since the interrupt may be the target.
    /// That is sought below the working directory, and in the directories that the recipe names.
    fn add_unheard(&mut self, since: SystemTime) {
        let named = words::paths_in(self.recipe.as_bytes()).into_iter().map(|word| (word, 1));
        let roots = named.chain([(".".into(), usize::MAX)]);
        let walks = roots.filter_map(|(root, depth): (PathBuf, _)| {
            Some(WalkDir::new(root.canonicalize().ok()?).max_depth(depth))
        });
        let new = BTreeSet::from_iter(self.absent.iter().flat_map(fs::canonicalize));
        let now = SystemTime::now();
        let until = by_the_file_systems_clock(now).unwrap_or(now) + CLOCK_TICK;
        for path in walks.flatten().flatten().map(DirEntry::into_path) {
            // The recipe stands still, so what changes during the search is another's.
            let is_changed =
                |it: Metadata| it.is_file() && (since..=until).contains(&changed_at(&it));
            if fresh_metadata(&path).is_some_and(is_changed) {
                let first_change =
                    if new.contains(&path) { Change::Created } else { Change::Modified };
                self.written.entry(path).or_insert(Reported {
                    first_change,
                    first_at: now,
                    last_at: now,
                });
            }
        }
    }

    /// A file that did not exist when the recipe began is none of its sources. Any other is left alone.
    fn add_unreported(&mut self, since: SystemTime) {
        let now = SystemTime::now();
        for word in words::paths_in(self.recipe.as_bytes()) {
            let found = fresh_metadata(&word).filter(|it| it.is_file() && changed_at(it) >= since);
            let path = found.and_then(|_| word.canonicalize().ok());
            let Some(path) = path.filter(|it| !self.written.contains_key(it)) else { continue };
            if self.absent.contains(&word) {
                let reported =
                    Reported { first_change: Change::Created, first_at: now, last_at: now };
                self.written.insert(path, reported);
            } else {
                output::warning(format_args!(
                    "{} has changed since the interrupt, and nothing shows by whom; remove it if it is this recipe's target",
                    path.display()
                ));
            }
        }
    }

    fn named_files(&self) -> BTreeSet<PathBuf> {
        let scripts = self.scripts.iter().map(Vec::as_slice).filter(|text| !text.contains(&0));
        let texts = scripts.chain([self.recipe.as_bytes()]);
        texts.flat_map(words::paths_in).flat_map(fs::canonicalize).collect()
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
}

fn set_aside(path: &Path) -> io::Result<()> {
    let aside = path.with_added_extension(format!("interrupted-{}", process::id()));
    fs::rename(path, &aside)?;
    let (path, aside) = (path.display(), aside.display());
    output::note(format_args!(
        "driftline: {path} was begun after the interrupt, and is now {aside}"
    ));
    Ok(())
}

fn backdate(path: &Path) -> io::Result<()> {
    File::open(path)?.set_modified(SystemTime::UNIX_EPOCH + LONG_AGO)?;
    let path = path.display();
    output::note(format_args!(
        "driftline: the recipe wrote {path} after the interrupt, so that is now marked as out of date; \
         `touch` it if it is a source"
    ));
    Ok(())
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
    SystemTime::UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)
}

/// A file server has a clock of its own. The result errs on the early side.
fn by_the_file_systems_clock(time: SystemTime) -> Result<SystemTime> {
    let now = tempfile::tempfile_in(".")?.metadata()?.modified()?;
    Ok(now - time.elapsed().unwrap_or_default())
}
