//! Whose temporary files a stage has: its caller's, or its own.
//!
//! Where the caller's directory is shared, a stage has that, unless it counts on one of its own. Elsewhere its own
//! `TMPDIR` moves with it, but nobody else sees that. So a stage that may share a temporary file with its caller, or with another line, gets the
//! caller's directory, and runs on the caller's node unless that directory is shared.
//!
//! The text of the line and its scripts only hints at that. With the caller's directory a stage does what it
//! would under a shell, and with its own `temporary_names` fails the command wherever that has mattered.

use std::collections::BTreeSet;
use std::env;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use driftline_stage::{Plan, Tmpdir};

use super::scripts;
use super::words::{self, Variable};

/// Besides `TMPDIR`.
const PLACES: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];
/// How Python, Node.js, Ruby, Perl and PHP ask for the directory.
const FUNCTIONS: [&str; 5] =
    ["gettempdir", ".tmpdir()", "Dir.tmpdir", "Spec->tmpdir", "sys_get_temp_dir"];
/// How Python, Ruby, awk and a compiled program read the variable itself.
const READINGS: [&str; 3] = ["['TMPDIR']", "[\"TMPDIR\"]", "\0TMPDIR\0"];
const RANDOM_NAMES: [&str; 5] = ["mktemp", "mkstemp", "mkostemp", "mkdtemp", "XXXXXX"];

/// What a text shows of its use of the temporary directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Usage {
    /// It counts on a `TMPDIR`, as only a stage may, and so may empty that or overwrite what is in it.
    Own,
    /// It names the variable in some other way, and so might do the same.
    Unclear,
    /// It makes random names in the caller's directory, and would do as well in any other.
    RandomNames,
    FixedNames,
}

/// The lines of a makefile pass files to each other as a matter of course, so more is assumed of those.
pub fn arrange(plan: &mut Plan, line: &OsStr, scripts: &[Vec<u8>], is_recipe: bool) -> Result<()> {
    let (line, tmpdir) = (line.as_bytes(), env::temp_dir());
    let (is_set, mut files) = (env::var_os("TMPDIR").is_some(), named_files(line, &tmpdir));
    let uses = Vec::from_iter(words::variables_in(line).filter(|it| it.name == "TMPDIR"));
    let has_default =
        uses.iter().any(|it| it.default.is_some_and(|it| Path::new(it).is_absolute()));
    let has_mktemp = words::paths_in(line).iter().any(|word| word.ends_with("mktemp"));
    let texts = scripts.iter().map(Vec::as_slice).chain([line]);
    let usages = BTreeSet::from_iter(texts.filter_map(usage_in));
    let says_own = usages.contains(&Usage::Own) || uses.iter().any(|it| it.default.is_none());
    let wants_own = !has_default && (says_own || usages.contains(&Usage::Unclear));
    // Such a line means nothing to a shell, so it is not held to what it would do there.
    let asks_for_own = wants_own && says_own && !usages.contains(&Usage::FixedNames);
    let passes_names_on =
        usages.contains(&Usage::FixedNames) || (is_recipe && has_mktemp) || links_with_lto(line);
    files.iter().try_for_each(|it| check_reachable(it, wants_own))?;
    if (has_default || (!wants_own && passes_names_on)) && !Tmpdir::is_a_stages(&tmpdir) {
        files.push(tmpdir.clone());
    }
    // Every machine has such a directory, so a stage would start in another one without a word.
    files.extend(PLACES.iter().map(PathBuf::from).filter(|it| *it == plan.directory));
    plan.observe.temporary_names = true;
    plan.tmpdir = match tmpdir {
        _ if wants_own && is_set && !Tmpdir::is_a_stages(&tmpdir) => {
            Tmpdir::CallersIfShared(tmpdir.into())
        }
        _ if asks_for_own => Tmpdir::Own,
        _ if wants_own || Tmpdir::is_a_stages(&tmpdir) => Tmpdir::OwnIfWatched(tmpdir.into()),
        _ => Tmpdir::CallersIfHere(tmpdir.into()),
    };
    plan.callers_files.extend(files.into_iter().map(Into::into));
    Ok(())
}

/// For all the stages of one line, once each is arranged.
pub fn watch_neighbours<'a>(plans: impl Iterator<Item = &'a mut Plan>) {
    let plans = Vec::from_iter(plans);
    let has_own = plans.iter().any(|it| it.tmpdir == Tmpdir::Own);
    plans.into_iter().for_each(|it| it.observe.others_directories = has_own);
}

/// A worker has no caller's node to stay on, so it has the caller's directory only where that is shared.
pub fn arrange_for_worker(plan: &mut Plan, command: &OsStr) {
    let mut as_a_stage = Plan::default();
    arrange(&mut as_a_stage, command, &scripts::named_in(command.as_bytes()), false).ok();
    plan.tmpdir = match as_a_stage.tmpdir {
        Tmpdir::CallersIfHere(callers) => Tmpdir::CallersIfShared(callers),
        Tmpdir::OwnIfWatched(_) => Tmpdir::OwnAndKept,
        _ => return,
    };
}

/// GCC then runs make on a file in the directory, and that lists it.
fn links_with_lto(line: &[u8]) -> bool {
    let words = || line.split(u8::is_ascii_whitespace);
    words().any(|it| it.starts_with(b"-flto=")) && !words().any(|it| it == b"-c")
}

/// The caller's temporary files that the line names outright.
fn named_files(line: &[u8], tmpdir: &Path) -> Vec<PathBuf> {
    let is_temporary = |path: &PathBuf| {
        let mut places = PLACES.iter().map(Path::new).chain([tmpdir]);
        Tmpdir::is_a_stages(path) || places.any(|place| path.starts_with(place))
    };
    let but_tmpdir = |it: Variable| env::var_os(it.name).filter(|_| it.name != "TMPDIR");
    let existing = words::paths_in(line)
        .into_iter()
        .filter(|it| is_temporary(it) && it != tmpdir && it.exists());
    Vec::from_iter(
        words::paths_with(line, but_tmpdir).into_iter().filter(is_temporary).chain(existing),
    )
}

/// A stage has a path into another's own directory only as its caller has it, once that has been handed over.
fn check_reachable(path: &Path, has_own: bool) -> Result<()> {
    let is_handed_over = || {
        let mut stages =
            path.ancestors().take_while(|it| it.parent().is_some_and(Tmpdir::is_a_stages));
        stages.any(|it| it.canonicalize().is_ok_and(|it| !Tmpdir::is_a_stages(&it)))
    };
    if Tmpdir::is_a_stages(path) && (has_own || !is_handed_over()) {
        bail!(
            "{} is in the $TMPDIR of another stage, which only that stage can see; set TMPDIR to a \
             directory under the nodes' --shared-paths",
            path.display()
        );
    }
    Ok(())
}

fn usage_in(text: &[u8]) -> Option<Usage> {
    let has = |text: &[u8], word: &str| memchr::memmem::find(text, word.as_bytes()).is_some();
    let has_any = |text: &[u8], words: &[&str]| words.iter().any(|word| has(text, word));
    let asks = |text: &&[u8]| has(text, "TMPDIR") || has_any(text, &FUNCTIONS);
    Some(text).filter(asks)?;
    // A binary has no lines, so its strings count as one.
    let is_binary = text.contains(&0);
    let lines = Vec::from_iter(text.split(|&byte| byte == b'\n' && !is_binary).filter(asks));
    if !lines.iter().any(|line| has(line, "/tmp") || has_any(line, &FUNCTIONS)) {
        let reads_it = |line: &&[u8]| {
            let mut variables = words::variables_in(line);
            !line.trim_ascii_start().starts_with(b"#")
                && (has_any(line, &READINGS)
                    || variables.any(|it| it.name == "TMPDIR" && it.default.is_none()))
        };
        let usage = if lines.iter().any(reads_it) { Usage::Own } else { Usage::Unclear };
        return (!has(text, "/tmp")).then_some(usage);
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
