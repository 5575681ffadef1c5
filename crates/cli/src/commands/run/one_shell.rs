//! The marks, such as `@`, that begin the lines of a recipe under `.ONESHELL`.
//!
//! Make takes them off, with any blanks and even in a here-document, but only for a shell whose name it knows.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::parent_id;
use std::path::PathBuf;
use std::{env, fs, process};

use regex::bytes::Regex;

use super::targets::is_make;

/// Has the pid of a process that was this command before.
const TURNED_VARIABLE: &str = "DRIFTLINE_SHELL_PID";

/// What make would have given to bash in place of this command. Only under `.ONESHELL` does it pass on several lines.
pub fn as_for_bash(command: &[u8]) -> Vec<u8> {
    if lines_in(command).count() > 1 && is_from_make() { unmarked(command) } else { command.into() }
}

pub fn unmarked(text: &[u8]) -> Vec<u8> {
    let lines = lines_in(text).map(|it| it.iter().skip_while(|it| b" \t@-+".contains(it)));
    lines.flatten().copied().collect()
}

/// Each with its end. A backslash continues a line.
fn lines_in(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut is_escaped = false;
    text.split_inclusive(move |&byte| {
        let is_end = byte == b'\n' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_end
    })
}

/// For a shell that this process is to turn into.
pub fn note_for_shell() -> (&'static str, String) {
    (TURNED_VARIABLE, process::id().to_string())
}

/// Make is also the parent if a recipe's shell has turned into this command, whose script must stay as it is.
fn is_from_make() -> bool {
    let parent = PathBuf::from(format!("/proc/{}", parent_id()));
    parent.join("exe").read_link().is_ok_and(|it| is_make(it.as_os_str().as_bytes()))
        && env::var(TURNED_VARIABLE) != Ok(note_for_shell().1)
        && is_its_shell(&fs::read(parent.join("cmdline")).unwrap_or_default())
}

/// By its arguments, those of the makes above it, or its makefile.
fn is_its_shell(arguments: &[u8]) -> bool {
    let pattern = |text| Regex::new(text).expect("the pattern is sound");
    let setting = pattern(r"(?m-u)^[^#\n]*\bSHELL[ \t]*[:?]*=[^\x00\n]*(?i:driftline)");
    let option = pattern(r"(?-u)\x00(?:-[a-zA-Z]*?f|--(?:make)?file=?)\x00?([^\x00]+)");
    let named = option.captures_iter(arguments).map(|it| PathBuf::from(OsStr::from_bytes(&it[1])));
    let mut files = Vec::from_iter(named);
    if files.is_empty() {
        files.extend(["GNUmakefile", "makefile", "Makefile"].map(PathBuf::from));
    }
    let flags = env::var_os("MAKEFLAGS").unwrap_or_default().into_encoded_bytes();
    let texts = files.iter().filter(|it| it.is_file()).flat_map(fs::read);
    [flags, arguments.into()].into_iter().chain(texts).any(|it| setting.is_match(&it))
}
