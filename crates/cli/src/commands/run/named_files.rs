//! The files that a line shows it will use, so that its stage starts, and stays, where it can have them.
//!
//! This only spares a line a failure. A node masks its own machine's files whatever the line says.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Error, anyhow};
use driftline_stage::Denials;

use super::{scripts, words};

/// Without symbolic links. A path that does not exist stands for the nearest directory above it that does.
pub fn in_line(line: &[u8], scripts: &[Vec<u8>], directory: &Path) -> BTreeSet<PathBuf> {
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
    let libraries =
        ["LD_LIBRARY_PATH", "LD_PRELOAD"].into_iter().flat_map(list).filter(|it| it.exists());
    let all = words
        .iter()
        .cloned()
        .chain(commands)
        .chain(of_scripts)
        .chain(libraries)
        .map(|it| directory.join(it));
    // Those lead to this command's own descriptors.
    let all = all.filter(|it| !it.starts_with("/dev") && !it.starts_with("/proc"));
    let found = all.filter_map(|path| path.ancestors().find(|it| it.exists())?.canonicalize().ok());
    found.filter(|it| it.parent().is_some()).collect()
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
