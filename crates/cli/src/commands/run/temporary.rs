//! Whose temporary files a stage has: its caller's, or its own.
//!
//! A stage's own `TMPDIR` moves with it, where the caller's is seldom on other machines. But nobody else
//! sees it. So a stage that may share a temporary file with its caller, or with another line, gets the
//! caller's directory, and runs on the caller's node unless that directory is shared.
//!
//! The choice goes by the text of the line and its scripts, and so can be wrong. A stage that has its own
//! directory without having asked for it therefore reports the names that it uses there, and the command
//! fails if one of them would have met a file of the caller's, or have been left for the caller.

use std::collections::BTreeSet;
use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Result, bail};
use driftline_stage::{NameUse, OWN_TMPDIR_PREFIX, Plan};
use regex::bytes::Regex;

use super::scripts;
use super::words::{self, Variable};

/// Besides `TMPDIR`.
const PLACES: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];
/// How Python, Node.js, Ruby, Perl and PHP ask for the directory.
const FUNCTIONS: [&str; 5] =
    ["gettempdir", ".tmpdir()", "Dir.tmpdir", "Spec->tmpdir", "sys_get_temp_dir"];
const RANDOM_NAMES: [&str; 5] = ["mktemp", "mkstemp", "mkostemp", "mkdtemp", "XXXXXX"];
/// How the names begin under which common tools keep only caches and scratch files. Nobody misses those.
const DISPOSABLE: [&str; 4] = ["pytest-of-", "jest_", "node-compile-cache", "v8-compile-cache-"];

/// A removal of all that is in the directory, as by `rm -r $TMPDIR/*`, or after `cd` or `find` there.
static SWEEP: LazyLock<Regex> = LazyLock::new(|| {
    let whole = r#"[ \t]"?\$\{?TMPDIR(:?\?)?\}?"?(/"?\*[^\s;&|)]*|/"?)?([\s;&|)]|$)"#;
    let pattern =
        format!(r"(?s-u)\brm\b[^\n;&|]*{whole}|\b(cd|find){whole}.*(\brm\b[^\n;&|]*[*{{]|-delete)");
    Regex::new(&pattern).expect("the pattern is sound")
});

/// What a text shows of its use of the temporary directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Usage {
    /// It counts on a `TMPDIR` though the caller has none, and so can only mean the stage's own.
    Own,
    /// It makes random names in the caller's directory, and would do as well in any other.
    RandomNames,
    FixedNames,
}

/// The names that stages have created in their own directories as if others could find them.
#[derive(Default)]
pub struct Names(BTreeSet<OsString>);

/// The lines of a makefile pass files to each other as a matter of course, so more is assumed of those.
pub fn arrange(plan: &mut Plan, line: &OsStr, scripts: &[Vec<u8>], is_recipe: bool) -> Result<()> {
    let (line, tmpdir) = (line.as_bytes(), env::temp_dir());
    let (is_set, mut files) = (env::var_os("TMPDIR").is_some(), named_files(line, &tmpdir)?);
    let uses = Vec::from_iter(words::variables_in(line).filter(|it| it.name == "TMPDIR"));
    let line_wants_own = !is_set && uses.iter().any(|it| it.default.is_none());
    let has_default =
        uses.iter().any(|it| it.default.is_some_and(|it| Path::new(it).is_absolute()));
    let has_mktemp = words::paths_in(line).iter().any(|word| word.ends_with("mktemp"));
    let mut texts = scripts.iter().map(Vec::as_slice).chain([line]);
    let usages = BTreeSet::from_iter(texts.clone().filter_map(|text| usage_in(text, is_set)));
    // Such a line counts on the stage's own directory wherever the caller's is not shared.
    let sweeps = is_set && !usages.is_empty() && texts.any(|text| SWEEP.is_match(text));

    // Without a directory of its own, a script's `rm -r $TMPDIR/*` would remove what is not its to remove.
    let wants_own = line_wants_own || (!is_recipe && usages.contains(&Usage::Own));
    let has_fixed_names = usages.contains(&Usage::FixedNames);
    let passes_names_on = is_recipe && (has_mktemp || !uses.is_empty());
    if has_default || (!wants_own && !sweeps && (has_fixed_names || passes_names_on)) {
        files.push(tmpdir.clone());
    }
    let prefers_callers =
        is_set || is_recipe || has_mktemp || !usages.is_empty() || !files.is_empty();
    plan.observe.temporary_names = !wants_own || has_fixed_names;
    plan.callers_tmpdir =
        (prefers_callers && !wants_own && !is_a_stages(&tmpdir)).then(|| tmpdir.into());
    plan.callers_files.extend(files.into_iter().filter(|it| !is_a_stages(it)).map(Into::into));
    Ok(())
}

impl Names {
    /// Fails if it would have mattered that these names are not in the caller's directory.
    pub fn check(&mut self, used: &[(OsString, NameUse)]) -> Result<()> {
        let is_disposable = |name: &OsString| {
            DISPOSABLE.iter().any(|it| name.as_bytes().starts_with(it.as_bytes()))
        };
        for (name, how) in used.iter().filter(|it| !is_disposable(&it.0)) {
            let callers = env::temp_dir().join(name);
            let fault = match how {
                _ if callers.symlink_metadata().is_ok() => "has missed",
                NameUse::Left => "has lost what it meant to leave in",
                NameUse::LeftPrivate if self.0.contains(name) => {
                    "has lost what it meant to leave in"
                }
                NameUse::Created => {
                    self.0.insert(name.clone());
                    continue;
                }
                NameUse::Probed | NameUse::LeftPrivate => continue,
            };
            bail!(
                "a stage {fault} {}, since it had a $TMPDIR of its own; set TMPDIR to a directory \
                 under the nodes' --shared-paths, or put `TMPDIR=${{TMPDIR:-/tmp}}` before its command",
                callers.display()
            );
        }
        Ok(())
    }
}

/// The caller's temporary files that the line names outright.
fn named_files(line: &[u8], tmpdir: &Path) -> Result<Vec<PathBuf>> {
    let is_temporary = |path: &PathBuf| {
        let mut places = PLACES.iter().map(Path::new).chain([tmpdir]);
        is_a_stages(path) || places.any(|place| path.starts_with(place) && path != place)
    };
    let but_tmpdir = |it: Variable| env::var_os(it.name).filter(|_| it.name != "TMPDIR");
    let existing = words::paths_in(line)
        .into_iter()
        .filter(|it| is_temporary(it) && it != tmpdir && it.exists());
    let files = Vec::from_iter(
        words::paths_with(line, but_tmpdir).into_iter().filter(is_temporary).chain(existing),
    );
    if let Some(path) = files.iter().find(|path| is_a_stages(path)) {
        bail!(
            "{} is in the $TMPDIR of another stage, which only that stage can see; set TMPDIR to a \
             directory under the nodes' --shared-paths",
            path.display()
        );
    }
    Ok(files)
}

/// `is_set` says whether the caller has a `TMPDIR`.
fn usage_in(text: &[u8], is_set: bool) -> Option<Usage> {
    let has = |text: &[u8], word: &str| memchr::memmem::find(text, word.as_bytes()).is_some();
    let has_any = |text: &[u8], words: &[&str]| words.iter().any(|word| has(text, word));
    let asks = |text: &&[u8]| has(text, "TMPDIR") || has_any(text, &FUNCTIONS);
    Some(text).filter(asks)?;
    // A binary has no lines, so its strings count as one.
    let is_binary = text.contains(&0);
    let lines = Vec::from_iter(text.split(|&byte| byte == b'\n' && !is_binary).filter(asks));
    if !is_set && !lines.iter().any(|line| has(line, "/tmp") || has_any(line, &FUNCTIONS)) {
        return (!has(text, "/tmp")).then_some(Usage::Own);
    }
    // A long script, such as `libtool`, builds its random names over several lines.
    let parts = if text.len() > scripts::SHORT_BYTES_MAX { vec![text] } else { lines };
    let is_random = parts.iter().all(|part| has_any(part, &RANDOM_NAMES));
    Some(if is_random { Usage::RandomNames } else { Usage::FixedNames })
}

fn is_a_stages(path: &Path) -> bool {
    path.is_absolute()
        && path.iter().any(|it| it.as_bytes().starts_with(OWN_TMPDIR_PREFIX.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_is_told_from_the_removal_of_one_name() {
        let sweeps = [
            "rm -r $TMPDIR/*",
            r#"rm -f "${TMPDIR:?}"/*.o; a"#,
            "cd $TMPDIR\nrm -r *",
            "find $TMPDIR -delete",
        ];
        assert!(sweeps.iter().all(|it| SWEEP.is_match(it.as_bytes())));
        let others =
            ["rm $TMPDIR/a", "rm -r $TMPDIR/a/*", "rm a; ls $TMPDIR/*", "cd $TMPDIR; rm a"];
        assert!(!others.iter().any(|it| SWEEP.is_match(it.as_bytes())));
    }

    #[test]
    fn one_random_name_does_not_hide_a_fixed_one() {
        let random = "file=$(mktemp ${TMPDIR:-/tmp}/a.XXXXXX)\n";
        assert!(usage_in(random.as_bytes(), false) == Some(Usage::RandomNames));
        let both = format!("{random}mkdir ${{TMPDIR:-/tmp}}/lock");
        assert!(usage_in(both.as_bytes(), false) == Some(Usage::FixedNames));
    }
}
