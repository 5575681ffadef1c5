//! The files that a line shows it will use, so that its stage starts, and stays, where it can have them.
//!
//! This only spares a line a failure. A node masks its own machine's files whatever the line says.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Error, anyhow};
use driftline_stage::{
    Activity, Denials, Describer, Directory, DiskDescription, Exit, PRELOAD_NAME, Plan, View, Way,
};

use super::scripts;
use super::words::{self, has};

/// Below a home, the directories in which a program has an entry of its own name.
const SETTINGS_PLACES: [&str; 3] = [".config", ".cache", ".local/lib"];

/// The statuses by which a shell reports a signal.
const SIGNALLED: RangeInclusive<u8> = 129..=192;
/// A plan has no more of the paths below one mount or declared path. Those fare alike, but for a mount of a node's own.
const ALIKE_MAX: usize = 64;

/// What every stage of a line is told of its caller's files.
pub struct CallersFiles {
    view: View,
    declared: Vec<PathBuf>,
    directories: Vec<(OsString, Directory)>,
    description: DiskDescription,
    /// The links on the ways to `$PWD` and `$OLDPWD` that the description lacks.
    shells_links: Vec<OsString>,
}

impl CallersFiles {
    pub fn describe(declared: Vec<OsString>) -> Result<Self, Error> {
        let view = View::of_this_process().context("cannot read this command's mounts")?;
        let declared = Vec::from_iter(declared.into_iter().map(PathBuf::from));
        let absolute = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
        let shells = Vec::from_iter(["PWD", "OLDPWD"].into_iter().filter_map(absolute));
        let mut describer = Describer::new(&declared, &view);
        shells.iter().for_each(|it| describer.add_shells(it));
        // Programs try many names there, and tell one that is absent from one that is denied.
        let settings =
            absolute("HOME").into_iter().flat_map(|it| SETTINGS_PLACES.map(|place| it.join(place)));
        let others = env::vars_os().flat_map(|it| Vec::from_iter(env::split_paths(&it.1)));
        let searched = settings.chain(list("PATH")).filter(|it| it.is_absolute());
        searched.for_each(|it| describer.add(&it));
        others.filter(|it| it.is_absolute()).for_each(|it| describer.add_undeclared(&it));
        describer.add_tops();
        let (directories, description) = describer.finish();
        let description = description.as_spoken();
        let ways = Vec::from_iter(shells.iter().map(|it| Way::to(it)));
        let shells_links =
            ways.iter().flat_map(|it| it.undescribed(&description)).map(Into::into).collect();
        Ok(Self { view, declared, directories, description, shells_links })
    }

    /// Says whether the stage makes a FIFO for others to open. One in a temporary directory is the stage's own affair.
    pub fn arrange<'a>(
        &self,
        plan: &mut Plan,
        line: &[u8],
        scripts: &[Vec<u8>],
        fifos: impl Iterator<Item = &'a String>,
    ) -> bool {
        plan.callers_view = Some(self.view.clone());
        plan.callers_directories.clone_from(&self.directories);
        plan.callers_description.clone_from(&self.description);
        plan.callers_files.extend(self.shells_links.iter().cloned());
        let mut streams = Vec::from_iter(fifos.map(PathBuf::from));
        streams.extend(plan.stream_paths().map(PathBuf::from));
        let mut named = BTreeSet::new();
        for way in in_line(line, scripts, plan.directory.as_ref(), &streams) {
            named.extend(way.undescribed(&self.description).map(PathBuf::from));
            named.extend(Some(way.end).filter(|it| it.parent().is_some()));
        }
        let is_fifo =
            |it: &&PathBuf| it.symlink_metadata().is_ok_and(|it| it.file_type().is_fifo());
        plan.named_fifos = self.sample(named.iter().filter(is_fifo));
        plan.named_files = self.sample(named.iter());
        let mut texts =
            scripts.iter().map(Vec::as_slice).filter(|it| scripts::is_short(it)).chain([line]);
        texts.any(|it| has(it, "mkfifo") && !has(it, "TMPDIR") && !has(it, "mktemp"))
    }

    /// See [`ALIKE_MAX`].
    fn sample<'a>(&self, paths: impl Iterator<Item = &'a PathBuf>) -> Vec<OsString> {
        let is_top =
            |it: &&Path| self.view.has_mount_at(it) || self.declared.iter().any(|top| top == it);
        let mut counts = BTreeMap::<_, usize>::new();
        let has_room = |path: &&'a PathBuf| {
            let count = counts.entry(path.ancestors().find(is_top)).or_default();
            *count += 1;
            *count <= ALIKE_MAX
        };
        paths.filter(has_room).map(Into::into).collect()
    }
}

fn list(variable: &str) -> Vec<PathBuf> {
    env::split_paths(&env::var_os(variable).unwrap_or_default()).collect()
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
    way_to(path).map(|it| it.end)
}

fn way_to(path: &Path) -> Option<Way> {
    // Those lead to this command's own descriptors.
    (!path.starts_with("/dev") && !path.starts_with("/proc")).then(|| Way::to(path))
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

/// `streams` are paths that mean the same on any node.
fn in_line(line: &[u8], scripts: &[Vec<u8>], directory: &Path, streams: &[PathBuf]) -> Vec<Way> {
    // Inside a stage the home may be masked, and to list it would fail that stage.
    let is_in_stage = env::var("LD_PRELOAD").is_ok_and(|it| it.contains(PRELOAD_NAME));
    let home = env::var_os("HOME").map(PathBuf::from).filter(|_| !is_in_stage);
    let words = Vec::from_iter(words::paths_in(line).into_iter().map(expand_tilde));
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
    all.filter(|it| !streams.contains(it)).filter_map(|it| way_to(&it)).collect()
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

/// The same for a stage that has exited, since a file may have appeared meanwhile. It also fails if the stage has, after
/// it was denied a path that is only absent. Programs pass over the one error and die of the other.
pub fn check_exit(who: &str, denials: &Denials, exit: Option<&Exit>) -> Result<(), Error> {
    check_unmissed(who, denials)?;
    let has_failed = exit.is_some_and(|it| it.status != 0 && !SIGNALLED.contains(&it.status));
    let is_absent = |it: &&Path| {
        fs::symlink_metadata(it).is_err_and(|it| it.kind() != ErrorKind::PermissionDenied)
    };
    denials.refused().filter(|_| has_failed).find(is_absent).map_or(Ok(()), |path| {
        Err(anyhow!(
            "{who} has failed, perhaps since it was denied {}, where its caller would have found no \
             file; name that path in the line, which then stays on its caller's machine",
            path.display()
        ))
    })
}
