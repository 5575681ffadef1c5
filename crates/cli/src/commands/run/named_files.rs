//! The files that a line shows it will use, so that its stage starts, and stays, where it can have them.
//!
//! This only spares a line a failure. A node masks its own machine's files whatever the line says.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Error, anyhow};
use driftline_stage::{Activity, Denials, Plan};

use super::scripts;
use super::words::{self, has};

/// Says whether the stage makes a FIFO for others to open. One in a temporary directory is the stage's own affair.
pub fn arrange<'a>(
    plan: &mut Plan,
    line: &[u8],
    scripts: &[Vec<u8>],
    fifos: impl Iterator<Item = &'a String>,
) -> bool {
    let mut streams = Vec::from_iter(fifos.map(PathBuf::from));
    streams.extend(plan.stream_paths().map(PathBuf::from));
    let named = in_line(line, scripts, plan.directory.as_ref(), &streams);
    let is_fifo = |it: &&PathBuf| it.metadata().is_ok_and(|it| it.file_type().is_fifo());
    plan.named_fifos = named.iter().filter(is_fifo).map(Into::into).collect();
    plan.named_files = named.into_iter().map(Into::into).collect();
    let mut texts =
        scripts.iter().map(Vec::as_slice).filter(|it| scripts::is_short(it)).chain([line]);
    texts.any(|it| has(it, "mkfifo") && !has(it, "TMPDIR") && !has(it, "mktemp"))
}

/// For a stage whose line makes a FIFO, which may be in any directory that it works in or names.
pub fn expect_fifos(plan: &mut Plan) {
    let directories = plan.named_files.iter().filter(|it| Path::new(it).is_dir());
    plan.named_fifos.extend(directories.chain([&plan.directory]).cloned());
}

/// Without symbolic links. A path that does not exist stands for the nearest directory above it that does.
/// `streams` are paths that mean the same on any node.
fn in_line(
    line: &[u8],
    scripts: &[Vec<u8>],
    directory: &Path,
    streams: &[PathBuf],
) -> BTreeSet<PathBuf> {
    let home = env::var_os("HOME").map(PathBuf::from);
    let expand = |word: PathBuf| match (word.strip_prefix("~"), &home) {
        (Ok(rest), Some(home)) => home.join(rest),
        _ => word,
    };
    let words = Vec::from_iter(words::paths_in(line).into_iter().map(expand));
    let list = |name| Vec::from_iter(env::split_paths(&env::var_os(name).unwrap_or_default()));
    let search = list("PATH");
    let commands = words.iter().filter(|it| !it.as_os_str().as_bytes().contains(&b'/'));
    let commands =
        commands.filter_map(|it| search.iter().map(|top| top.join(it)).find(|it| it.is_file()));
    // A script names many places that it only tries, so those count only if they exist.
    let short = scripts.iter().filter(|it| scripts::is_short(it));
    let of_scripts = short.flat_map(|it| words::paths_in(it)).map(expand).filter(|it| it.exists());
    // Every program looks there.
    let libraries = list("LD_LIBRARY_PATH").into_iter().filter(|it| it.exists());
    let all = words
        .iter()
        .cloned()
        .chain(commands)
        .chain(of_scripts)
        .chain(libraries)
        .map(|it| directory.join(it));
    // Those lead to this command's own descriptors.
    let all = all.filter(|it| !it.starts_with("/dev") && !it.starts_with("/proc"));
    let all = all.filter(|it| !streams.contains(it));
    let found = all.filter_map(|path| path.ancestors().find(|it| it.exists())?.canonicalize().ok());
    found.filter(|it| it.parent().is_some()).collect()
}

/// Fails if the stage has been killed for a FIFO.
pub fn check_met(who: &str, activity: &Activity) -> Result<(), Error> {
    activity.unmet_fifo.as_ref().map_or(Ok(()), |path| {
        Err(anyhow!(
            "{who} was killed, since nobody on that machine opened the other end of the FIFO {}, and \
             nobody on another can; name that path or `mkfifo` in the line, which then stays on its \
             caller's machine, or use --read-fifo and --write-fifo",
            path.display()
        ))
    })
}

/// Fails if it has mattered that a stage could not see one of these paths. It has not if its caller, on whose
/// machine this must run, has no such file either.
pub fn check_unmissed(who: &str, denials: &Denials) -> Result<(), Error> {
    denials.paths().find(|it| fs::symlink_metadata(it).is_ok()).map_or(Ok(()), |path| {
        Err(anyhow!(
            "{who} could not use {}, which only its caller's machine has; name that path in the \
             line, which then stays on that machine, or have it added to the nodes' --shared-paths \
             or --same-paths",
            path.display()
        ))
    })
}
