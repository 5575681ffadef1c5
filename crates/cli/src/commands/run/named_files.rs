//! The files that a line shows it will use, so that its stage starts, and stays, where it can have them.
//!
//! This only spares a line a failure. A node masks its own machine's files whatever the line says.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Error, anyhow};
use driftline_stage::{Activity, Denials, Directory, PRELOAD_NAME, Plan};

use super::scripts;
use super::words::{self, has};

/// Below a home, the directories in which a program has an entry of its own name.
const SETTINGS_PLACES: [&str; 3] = [".config", ".cache", ".local/lib"];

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

/// See [`Plan::callers_directories`].
pub fn describe_directories(declared: &[OsString]) -> Vec<(OsString, Directory)> {
    let shells = Vec::from_iter(["PWD", "OLDPWD"].into_iter().filter_map(env::var_os));
    let ways = declared.iter().flat_map(|it| Path::new(it).ancestors().skip(1));
    let all =
        BTreeSet::from_iter(shells.iter().flat_map(|it| Path::new(it).ancestors()).chain(ways));
    all.into_iter().filter_map(|it| Some((it.into(), Directory::at(it)?))).collect()
}

/// For a stage whose line makes a FIFO, which may be in any directory that it works in or names.
pub fn expect_fifos(plan: &mut Plan) {
    let directories = plan.named_files.iter().filter(|it| Path::new(it).is_dir());
    plan.named_fifos.extend(directories.chain([&plan.directory]).cloned());
}

pub fn expand_tilde(word: PathBuf) -> PathBuf {
    match (word.strip_prefix("~"), env::var_os("HOME")) {
        (Ok(rest), Some(home)) => Path::new(&home).join(rest),
        _ => word,
    }
}

/// Without symbolic links. A path that does not exist stands for the nearest directory above it that does.
pub fn resolve(path: &Path) -> Option<PathBuf> {
    // Those lead to this command's own descriptors.
    let path = Some(path).filter(|it| !it.starts_with("/dev") && !it.starts_with("/proc"))?;
    path.ancestors().find(|it| it.exists())?.canonicalize().ok()
}

/// What programs keep in this home, each with the name of the program that its own name suggests, as `git` for
/// `.gitconfig`. Bash reads its file only for a person.
fn settings_in(home: &Path) -> impl Iterator<Item = (String, PathBuf)> {
    let list = |place: PathBuf, prefix: &'static str| {
        fs::read_dir(place).into_iter().flatten().flatten().filter_map(move |entry| {
            let name = entry.file_name();
            let name = name.to_str()?.strip_prefix(prefix)?.split(['.', '-']).next()?;
            let program = name.strip_suffix("rc").or(name.strip_suffix("config")).unwrap_or(name);
            (program != "bash").then(|| (program.into(), entry.path()))
        })
    };
    let below = SETTINGS_PLACES.iter().flat_map(move |it| list(home.join(it), ""));
    list(home.into(), ".").chain(below)
}

/// Each is resolved. `streams` are paths that mean the same on any node.
fn in_line(
    line: &[u8],
    scripts: &[Vec<u8>],
    directory: &Path,
    streams: &[PathBuf],
) -> BTreeSet<PathBuf> {
    // Inside a stage the home may be masked, and to list it would fail that stage.
    let is_in_stage = env::var("LD_PRELOAD").is_ok_and(|it| it.contains(PRELOAD_NAME));
    let home = env::var_os("HOME").map(PathBuf::from).filter(|_| !is_in_stage);
    let words = Vec::from_iter(words::paths_in(line).into_iter().map(expand_tilde));
    let list = |name| Vec::from_iter(env::split_paths(&env::var_os(name).unwrap_or_default()));
    let search = list("PATH");
    let commands = words.iter().filter(|it| !it.as_os_str().as_bytes().contains(&b'/'));
    let find = |name: &Path| search.iter().map(|top| top.join(name)).find(|it| it.is_file());
    let commands = commands.filter_map(|it| find(it));
    // A script names many places that it only tries, so those count only if they exist.
    let short = scripts.iter().filter(|it| scripts::is_short(it));
    let of_scripts = Vec::from_iter(short.flat_map(|it| words::paths_in(it)).map(expand_tilde));
    let names = BTreeSet::from_iter(words.iter().chain(&of_scripts).flat_map(|it| it.file_name()));
    let is_run = |name: &Path| names.contains(name.as_os_str()) && find(name).is_some();
    let settings = home.iter().flat_map(|it| settings_in(it)).filter(|it| is_run(it.0.as_ref()));
    let of_scripts = of_scripts.iter().filter(|it| it.exists()).cloned();
    // Every program looks there.
    let libraries = list("LD_LIBRARY_PATH").into_iter().filter(|it| it.exists());
    let all = words
        .iter()
        .cloned()
        .chain(commands)
        .chain(of_scripts)
        .chain(settings.map(|it| it.1))
        .chain(libraries)
        .map(|it| directory.join(it));
    let found = all.filter(|it| !streams.contains(it)).filter_map(|it| resolve(&it));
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
