//! The marks, such as `@`, that begin the lines of a recipe under `.ONESHELL`.
//!
//! Make takes them off, with any blanks and even in a here-document, but only for a shell whose name it knows.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::{env, fs, process};

use anyhow::{Context, Result};
use memchr::memmem;

use super::first_program;
use super::targets::is_make;

/// Has the pid of a process that was this command before.
const TURNED_VARIABLE: &str = "DRIFTLINE_SHELL_PID";

/// What make would have given to bash in place of this command. Only under `.ONESHELL` does it pass on several lines.
pub fn as_for_bash(command: &[u8]) -> Result<Vec<u8>> {
    let bare = unmarked(command);
    let is_marked = lines_in(command).count() > 1 && bare != command && is_from_make(command)?;
    Ok(if is_marked { bare } else { command.into() })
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
fn is_from_make(command: &[u8]) -> Result<bool> {
    let parent = PathBuf::from(format!("/proc/{}", parent_id()));
    let is_makes_child =
        parent.join("exe").read_link().is_ok_and(|it| is_make(it.as_os_str().as_bytes()));
    if !is_makes_child || env::var(TURNED_VARIABLE) == Ok(note_for_shell().1) {
        return Ok(false);
    }
    if is_shell_by_argument() || !has_traces_of_a_shell(&parent, command) {
        return Ok(true);
    }
    first_program::is_this_one().context(
        "without /proc/self/io it is unknown whether these lines are a recipe under .ONESHELL, whose \
         leading @, - and + must go; name the shell on make's command line: make SHELL=driftline",
    )
}

fn is_shell_by_argument() -> bool {
    let flags = env::var("MAKEFLAGS").unwrap_or_default();
    flags.split(' ').any(|it| it.starts_with("SHELL=") && it.contains("driftline"))
}

/// These tell a recipe's shell from a wrapper that make has run as its `SHELL`.
///
/// Bash changes `_`. And a shell gets lines that make has not seen only from a variable or from a child.
fn has_traces_of_a_shell(make: &Path, command: &[u8]) -> bool {
    let variables = fs::read(make.join("environ")).unwrap_or_default();
    let makes = variables.split(|&it| it == 0).find_map(|it| it.strip_prefix(b"_="));
    let is_in_it =
        |value: &[u8]| lines_in(value).count() > 1 && memmem::find(command, value).is_some();
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let childrens_faults = stat.rsplit(')').next().and_then(|it| it.split_whitespace().nth(8));
    makes != env::var_os("_").as_deref().map(OsStr::as_bytes)
        || env::vars_os().any(|it| is_in_it(it.1.as_bytes()))
        || childrens_faults != Some("0")
}
