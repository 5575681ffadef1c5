//! The paths that a shell's text may name. Only running it could tell for sure, so this finds too many.

use std::collections::BTreeSet;
use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;
use std::sync::LazyLock;

use regex::bytes::{Captures, Regex};

const QUOTES: &[u8] = b"'\"";
const SEPARATORS: &[u8] = b" \t\n;&|()<>`=,";

/// `$NAME`, `${NAME}`, or `${NAME:-DEFAULT}` and its like.
static VARIABLE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)\$(?:(\w+)|\{(\w+)(?::?[-=]([^}]*))?\})").expect("the pattern is sound")
});

/// One use of a variable.
pub struct Variable<'a> {
    pub name: &'a OsStr,
    pub default: Option<&'a OsStr>,
}

impl<'a> From<&Captures<'a>> for Variable<'a> {
    fn from(found: &Captures<'a>) -> Self {
        let group = |index| found.get(index).map(|it| OsStr::from_bytes(it.as_bytes()));
        Self { name: group(1).or(group(2)).unwrap_or_default(), default: group(3) }
    }
}

pub fn has(text: &[u8], word: &str) -> bool {
    memchr::memmem::find(text, word.as_bytes()).is_some()
}

/// Most lines have no variable, and need not wait for it to be compiled.
fn pattern_for(text: &[u8]) -> Option<&'static Regex> {
    text.contains(&b'$').then(|| &*VARIABLE)
}

pub fn variables_in(text: &[u8]) -> impl Iterator<Item = Variable<'_>> {
    let all = pattern_for(text).into_iter().flat_map(move |it| it.captures_iter(text));
    all.map(|found| Variable::from(&found))
}

/// With the variables of this process's environment expanded.
pub fn paths_in(text: &[u8]) -> BTreeSet<PathBuf> {
    paths_with(text, |variable| env::var_os(variable.name).or(variable.default.map(Into::into)))
}

/// A variable that has no `value` stays as it is written.
pub fn paths_with(text: &[u8], value: impl Fn(Variable) -> Option<OsString>) -> BTreeSet<PathBuf> {
    let expand = |found: &Captures| {
        value(found.into()).map_or_else(|| found[0].to_vec(), OsString::into_vec)
    };
    let text = pattern_for(text).map_or(text.into(), |it| it.replace_all(text, expand));
    let unquoted = Vec::from_iter(text.iter().copied().filter(|it| !QUOTES.contains(it)));
    let words = unquoted.split(|it| SEPARATORS.contains(it)).map(|word| match word {
        [b'-', _, attached @ ..] => attached,
        word => word,
    });
    let all = words.chain(text.split(|it| QUOTES.contains(it)).skip(1).step_by(2));
    all.filter(|word| !word.is_empty()).map(|word| OsStr::from_bytes(word).into()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_are_found_in_redirections_options_quotes_and_variables() {
        let line = br#"cc -oa x.c>b 2>"c d"; dd of=$D/e if="${D}"/f <${UNSET:-/tmp}/g"#;
        let value =
            |it: Variable| (it.name == "D").then(|| "dir".into()).or(it.default.map(Into::into));
        let found = paths_with(line, value);
        for path in ["a", "x.c", "b", "c d", "dir/e", "dir/f", "/tmp/g"] {
            assert!(found.contains(&PathBuf::from(path)), "no {path} in {found:?}");
        }
    }
}
