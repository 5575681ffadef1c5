//! Whose temporary directory a stage has: its caller's real one, or a private one.
//!
//! `--tmp` says which. Without it, a stage has the caller's if its line or its scripts ask for that, or if the
//! caller has set `TMPDIR` to a shared path. `docs/files.md` has the table.

use std::collections::BTreeSet;
use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use driftline_stage::{Plan, TEMPORARY_PLACES, Tmpdir};

use super::words::{self, Variable, has};
use super::{named_files, scripts};

/// How Python, Node.js, Ruby, Perl and PHP ask for the directory.
const FUNCTIONS: [&str; 5] =
    ["gettempdir", ".tmpdir()", "Dir.tmpdir", "Spec->tmpdir", "sys_get_temp_dir"];
const RANDOM_NAMES: [&str; 5] = ["mktemp", "mkstemp", "mkostemp", "mkdtemp", "XXXXXX"];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Choice {
    /// The caller's $TMPDIR or /tmp, as under a shell. Unless that is shared, nothing leaves this machine
    Caller,
    /// An empty $TMPDIR, /tmp, /var/tmp and /dev/shm for each program, which move with it
    Own,
}

/// What a text shows of its use of the temporary directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Usage {
    /// It counts on a `TMPDIR`, and so may empty that or overwrite what is in it.
    Own,
    /// It makes random names in the caller's directory, and would do as well in any other.
    RandomNames,
    FixedNames,
}

/// The lines of a makefile pass files to each other as a matter of course, so more is assumed of those.
pub fn arrange(
    plan: &mut Plan,
    choice: Option<Choice>,
    line: &OsStr,
    scripts: &[Vec<u8>],
    is_recipe: bool,
) -> Result<()> {
    let (line, tmpdir) = (line.as_bytes(), callers_directory());
    let is_private = Tmpdir::is_a_stages(&tmpdir);
    let (mut files, by_variable) = temporary_files(line, &tmpdir, plan.directory.as_ref());
    let names_callers_file = !by_variable.is_empty();
    files.extend(by_variable);
    if let Some(path) = files.iter().find(|it| Tmpdir::is_a_stages(it)) {
        bail!(unreachable(path));
    }
    let uses = Vec::from_iter(words::variables_in(line).filter(|it| it.name == "TMPDIR"));
    let has_default =
        uses.iter().any(|it| it.default.is_some_and(|it| Path::new(it).is_absolute()));
    let has_mktemp = words::paths_in(line).iter().any(|word| word.ends_with("mktemp"));
    let texts = scripts.iter().map(Vec::as_slice).chain([line]);
    let usages = BTreeSet::from_iter(texts.filter_map(usage_in));
    let wants_own = usages.contains(&Usage::Own) || uses.iter().any(|it| it.default.is_none());
    let passes_names_on = usages.contains(&Usage::FixedNames) || (is_recipe && has_mktemp);
    let is_set = env::var_os("TMPDIR").is_some_and(|it| !it.is_empty());
    let sets_it = ["TMPDIR=", "TMPDIR:="].iter().any(|it| has(line, it));
    ensure!(
        choice.is_some() || is_set || sets_it || !(has_default && wants_own),
        "the line asks for its caller's temporary directory, and also counts on a $TMPDIR, which \
         the caller has not set; set that, or choose with --tmp"
    );
    // Every machine has such a directory, so a stage would start in another one without a word.
    files.extend(TEMPORARY_PLACES.iter().map(PathBuf::from).filter(|it| *it == plan.directory));
    let callers = OsString::from(&tmpdir);
    plan.tmpdir = match choice {
        Some(Choice::Own) => {
            files.retain(|file| !TEMPORARY_PLACES.iter().any(|it| file.starts_with(it)));
            Tmpdir::AllOwn
        }
        Some(Choice::Caller) if is_private => bail!(unreachable(&tmpdir)),
        Some(Choice::Caller) => Tmpdir::Callers(callers),
        None if is_private => Tmpdir::Own,
        None if has_default || (passes_names_on && !wants_own) => Tmpdir::Callers(callers),
        None if wants_own && names_callers_file => Tmpdir::CallersOrNone(callers),
        None if wants_own && is_set => Tmpdir::CallersIfShared(callers),
        None if wants_own => Tmpdir::Own,
        None if is_set => Tmpdir::CallersIfHere(callers),
        None => Tmpdir::NewIfHere(callers),
    };
    plan.callers_files.extend(files.into_iter().map(Into::into));
    Ok(())
}

/// A worker has no caller's node to stay on, so it has the caller's directory only where that is shared.
pub fn arrange_for_worker(plan: &mut Plan, choice: Option<Choice>, command: &OsStr) -> Result<()> {
    arrange(plan, choice, command, &scripts::named_in(command.as_bytes()), false)?;
    plan.callers_files.clear();
    if let (Tmpdir::Callers(callers) | Tmpdir::CallersOrNone(callers), None) =
        (&plan.tmpdir, choice)
    {
        plan.tmpdir = Tmpdir::CallersIfShared(callers.clone());
    }
    Ok(())
}

/// Nodes compare it with their own paths, which have no symbolic links.
fn callers_directory() -> PathBuf {
    let named = Some(env::temp_dir()).filter(|it| *it != Path::new("")).unwrap_or("/tmp".into());
    named.canonicalize().unwrap_or(named)
}

fn unreachable(path: &Path) -> String {
    format!(
        "{} is in the $TMPDIR of another stage, which only that stage can see; run that one with \
         --tmp=caller, or set TMPDIR to a directory under the nodes' --shared-paths",
        path.display()
    )
}

/// The caller's temporary files that the line names: first those that it names outright or by a link, and then those
/// that exist and that it names by `$TMPDIR`.
fn temporary_files(line: &[u8], tmpdir: &Path, directory: &Path) -> (Vec<PathBuf>, Vec<PathBuf>) {
    let named = env::temp_dir();
    let is_temporary = |path: &PathBuf| {
        let mut places = TEMPORARY_PLACES.iter().map(Path::new).chain([tmpdir, &named]);
        Tmpdir::is_a_stages(path) || places.any(|it| it.is_absolute() && path.starts_with(it))
    };
    let but_tmpdir = |it: Variable| env::var_os(it.name).filter(|_| it.name != "TMPDIR");
    let words = words::paths_with(line, but_tmpdir);
    let by_variable = words::paths_in(line)
        .into_iter()
        .filter(|it| !words.contains(it) && is_temporary(it) && *it != named && it.exists());
    let by_variable = by_variable.collect();
    // Any word leads to the working directory, which has a rule of its own.
    let is_here = |it: &PathBuf| it.starts_with(directory) && is_temporary(&directory.into());
    let linked = words.iter().cloned().map(named_files::expand_tilde);
    let linked = linked.filter_map(|it| named_files::resolve(&directory.join(it)));
    let linked = linked.filter(|it| !is_here(it));
    (words.iter().cloned().chain(linked).filter(is_temporary).collect(), by_variable)
}

fn usage_in(text: &[u8]) -> Option<Usage> {
    let has_any = |text: &[u8], words: &[&str]| words.iter().any(|word| has(text, word));
    let asks = |text: &&[u8]| has(text, "TMPDIR") || has_any(text, &FUNCTIONS);
    Some(text).filter(asks)?;
    // A binary has no lines, so its strings count as one.
    let is_binary = text.contains(&0);
    let lines = Vec::from_iter(text.split(|&byte| byte == b'\n' && !is_binary).filter(asks));
    if !lines.iter().any(|line| has(line, "/tmp") || has_any(line, &FUNCTIONS)) {
        return (!has(text, "/tmp")).then_some(Usage::Own);
    }
    // A long script, such as `libtool`, builds its random names over several lines.
    let parts = if text.len() > scripts::SHORT_BYTES_MAX { vec![text] } else { lines };
    let is_random = parts.iter().all(|part| has_any(part, &RANDOM_NAMES));
    Some(if is_random { Usage::RandomNames } else { Usage::FixedNames })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_random_name_does_not_hide_a_fixed_one() {
        let random = "file=$(mktemp ${TMPDIR:-/tmp}/a.XXXXXX)\n";
        assert!(usage_in(random.as_bytes()) == Some(Usage::RandomNames));
        let both = format!("{random}mkdir ${{TMPDIR:-/tmp}}/lock");
        assert!(usage_in(both.as_bytes()) == Some(Usage::FixedNames));
    }
}
