//! What a recipe writes between an interrupt of make and the moment that the signal reaches it.
//!
//! Make deletes the targets of its running recipes at once, and only then waits for them. A recipe on
//! another node runs on for a moment, and may begin its target again. The next make would take that
//! fragment for up to date. Make does not tell its shell which file the target is, so every file that
//! the recipe names or has open, and that was written in that moment, is treated as one. None is deleted.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{io, process};

use anyhow::Result;
use driftline_stage::Activity;

use super::foreground::SignalTime;
use super::words;
use crate::output;

/// The kernel stamps files by a clock that ticks at least this often.
const CLOCK_TICK: Duration = Duration::from_millis(10);
const SCRIPT_BYTES_MAX: u64 = 64 << 10;
/// Older than any prerequisite. Make has meanings of its own for the very first seconds.
const LONG_AGO: Duration = Duration::from_secs(24 * 60 * 60);

/// The files among which a recipe's target may be.
struct Candidates {
    all: BTreeSet<PathBuf>,
    /// Those that it has open for writing, or names as outputs.
    outputs: BTreeSet<PathBuf>,
}

/// The recipe must be stopped or dead.
pub fn invalidate(recipe: &OsStr, activity: &Activity, interrupt: SignalTime) {
    let SignalTime { earliest, latest } = by_the_file_systems_clock(interrupt).unwrap_or(interrupt);
    let Candidates { all, outputs } = candidates(recipe, activity);
    for path in all {
        // Any other file may be a source, and its being saved may be the very reason for the interrupt.
        let since =
            if outputs.contains(&path) { earliest - CLOCK_TICK } else { latest + CLOCK_TICK };
        if let Err(error) = invalidate_if_written(&path, since) {
            output::error(&error.context(format!("{} may be half made", path.display())));
        }
    }
}

fn candidates(recipe: &OsStr, activity: &Activity) -> Candidates {
    let mut names = words::paths_in(recipe.as_bytes());
    let mut outputs = words::outputs_in(recipe.as_bytes());
    let mut directories = BTreeSet::from_iter(activity.directories.iter().map(PathBuf::from));
    directories.extend(names.iter().filter(|it| it.is_dir()).cloned().chain([".".into()]));
    let files = |names: &BTreeSet<PathBuf>| {
        let paths = directories.iter().flat_map(|it| names.iter().map(|name| it.join(name)));
        let paths = paths.chain(activity.written.iter().map(PathBuf::from));
        BTreeSet::from_iter(paths.flat_map(fs::canonicalize).filter(|it| is_plain_file(it)))
    };
    // A script that the recipe runs may be what names the target.
    let is_small = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() <= SCRIPT_BYTES_MAX);
    for script in files(&names).into_iter().filter(is_small).flat_map(fs::read) {
        names.extend(words::paths_in(&script));
        outputs.extend(words::outputs_in(&script));
    }
    Candidates { all: files(&names), outputs: files(&outputs) }
}

/// The kernel's own files look new at each glance, and the build's log is written by make itself.
fn is_plain_file(path: &Path) -> bool {
    let is_our_output = |file: &Metadata| {
        let ours = [io::stdout().as_fd(), io::stderr().as_fd()].map(rustix::fs::fstat);
        ours.iter().flatten().any(|it| (it.st_dev, it.st_ino) == (file.dev(), file.ino()))
    };
    !["/proc", "/sys"].iter().any(|top| path.starts_with(top))
        && path.metadata().is_ok_and(|file| file.is_file() && !is_our_output(&file))
}

fn invalidate_if_written(path: &Path, since: SystemTime) -> Result<()> {
    // Opening a file has NFS fetch its attributes anew. Make may have deleted it just now.
    let Ok(file) = File::open(path) else { return Ok(()) };
    let (found, shown) = (file.metadata()?, path.display());
    if found.modified()? < since || has_changed_before(&found, since) {
        return Ok(());
    }
    if found.created().is_ok_and(|born| born < since) {
        file.set_modified(SystemTime::UNIX_EPOCH + LONG_AGO)?;
        output::note(format_args!(
            "driftline: {shown} was written after the interrupt, and is now marked as out of date"
        ));
        return Ok(());
    }
    let aside = path.with_added_extension(format!("interrupted-{}", process::id()));
    match fs::rename(path, &aside) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        renamed => renamed?,
    }
    let aside = aside.display();
    output::note(format_args!(
        "driftline: {shown} was begun after the interrupt, and is now {aside}"
    ));
    Ok(())
}

/// A file that nobody has touched may still claim to have been written in the future.
fn has_changed_before(file: &Metadata, time: SystemTime) -> bool {
    SystemTime::UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)
        < time
}

/// A file server has a clock of its own.
fn by_the_file_systems_clock(time: SignalTime) -> Result<SignalTime> {
    let age_min = time.latest.elapsed().unwrap_or_default();
    let now = tempfile::tempfile_in(".")?.metadata()?.modified()?;
    let age_max = time.earliest.elapsed().unwrap_or_default();
    Ok(SignalTime { earliest: now - age_max, latest: now - age_min })
}
