//! Whose temporary files a stage has: its caller's, or its own.
//!
//! A stage's own `TMPDIR` moves with it, where the caller's is seldom on other machines. But nobody else
//! sees it. So a stage that may share a temporary file with its caller, or with another line, gets the
//! caller's directory, and runs on the caller's node unless that directory is shared.

use std::env;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use driftline_stage::{OWN_TMPDIR_PREFIX, Plan};

use super::words::{self, Variable};

/// Besides `TMPDIR`.
const PLACES: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];

/// The lines of a makefile pass files to each other as a matter of course, so more is assumed of those.
pub fn arrange(plan: &mut Plan, line: &OsStr, is_recipe: bool) -> Result<()> {
    let (line, tmpdir) = (line.as_bytes(), env::temp_dir());
    let (is_set, paths) = (env::var_os("TMPDIR").is_some(), words::paths_in(line));
    let is_temporary = |path: &PathBuf| {
        let mut places = PLACES.iter().map(Path::new).chain([&*tmpdir]);
        is_a_stages(path) || places.any(|place| path.starts_with(place) && path != place)
    };
    // What a line calls `$TMPDIR/x` is its own to make, unless the caller has made it.
    let but_tmpdir = |it: Variable| env::var_os(it.name).filter(|_| it.name != "TMPDIR");
    let mut files =
        Vec::from_iter(words::paths_with(line, but_tmpdir).into_iter().filter(is_temporary));
    files.extend(
        paths.iter().filter(|it| is_temporary(it) && **it != tmpdir && it.exists()).cloned(),
    );
    if let Some(path) = files.iter().find(|path| is_a_stages(path)) {
        bail!(
            "{} is in the $TMPDIR of another stage, which only that stage can see; set TMPDIR to a \
             directory under the nodes' --shared-paths",
            path.display()
        );
    }

    let uses = Vec::from_iter(words::variables_in(line).filter(|it| it.name == "TMPDIR"));
    // To the caller's shell that would be the empty string, so it can only mean the stage's own.
    let wants_own = !is_set && uses.iter().any(|it| it.default.is_none());
    let has_default =
        uses.iter().any(|it| it.default.is_some_and(|it| Path::new(it).is_absolute()));
    let has_mktemp = paths.iter().any(|word| word.ends_with("mktemp"));
    if has_default || (is_recipe && !wants_own && (has_mktemp || !uses.is_empty())) {
        files.push(tmpdir.clone());
    }
    let prefers_callers = is_set || is_recipe || has_mktemp || !files.is_empty();
    plan.callers_tmpdir =
        (prefers_callers && !wants_own && !is_a_stages(&tmpdir)).then(|| tmpdir.into());
    plan.callers_files.extend(files.into_iter().filter(|it| !is_a_stages(it)).map(Into::into));
    Ok(())
}

fn is_a_stages(path: &Path) -> bool {
    path.is_absolute()
        && path.iter().any(|it| it.as_bytes().starts_with(OWN_TMPDIR_PREFIX.as_bytes()))
}
