//! The marks, such as `@`, that begin the lines of a recipe under `.ONESHELL`.
//!
//! Make takes them off, with any blanks and even in a here-document, but only for a shell whose name it knows.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::parent_id;
use std::{env, fs};

use super::targets::is_make;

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

/// Make is also the parent if a recipe's bash has turned into this command, but then `_` names that.
fn is_from_make() -> bool {
    let parent = fs::read_link(format!("/proc/{}/exe", parent_id()));
    let named = env::var_os("_").and_then(|it| fs::canonicalize(it).ok());
    parent.is_ok_and(|it| is_make(it.as_os_str().as_bytes())) && named != env::current_exe().ok()
}
