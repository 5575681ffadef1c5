//! Whether the caller goes on only once standard output has ended, as a shell does after `run | b` and `$(run)`.
//!
//! Such a caller takes status 0 to vouch for all of that output, even for what a background process writes. It
//! cannot tell how soon this command has exited, so the status can wait for the end. Any other might wait for ever.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

/// A shell that reads is awake whenever bytes have come.
const LOOKS: usize = 20;
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// `command` is the process that the caller has started. `pipe` is as `/proc` names it.
pub fn awaits_end_of(pipe: &Path, command: u32) -> bool {
    let status = text(&command.to_string(), "status");
    let caller = status.lines().find_map(|it| it.strip_prefix("PPid:")).unwrap_or_default().trim();
    let is_nameless = pipe.as_os_str().as_encoded_bytes().starts_with(b"pipe:");
    if !is_nameless || !is_a_shell(caller) || has_end(caller, pipe, libc::S_IWUSR) {
        return false;
    }
    if has_end(caller, pipe, libc::S_IRUSR) {
        return (0..LOOKS).any(|_| {
            thread::sleep(LOOK_EVERY);
            text(caller, "wchan").contains("pipe_read")
        });
    }
    // A reader that was started first, as for `> >(b)`, is not waited for.
    let children = text(caller, &format!("task/{caller}/children"));
    let mut later = children.split_whitespace().skip_while(|it| it.parse() != Ok(command));
    later.any(|it| has_end(it, pipe, libc::S_IRUSR))
}

fn is_a_shell(pid: &str) -> bool {
    let shells = fs::read_to_string("/etc/shells").unwrap_or_default();
    let mut shells = shells.lines().chain(["/bin/sh"]).flat_map(fs::canonicalize);
    fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|program| shells.any(|it| it == program))
}

fn has_end(pid: &str, pipe: &Path, mode: u32) -> bool {
    let mut links = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    links.any(|link| {
        fs::read_link(link.path()).is_ok_and(|it| it == pipe)
            && link.metadata().is_ok_and(|it| it.mode() & mode != 0)
    })
}

fn text(pid: &str, name: &str) -> String {
    fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default()
}
