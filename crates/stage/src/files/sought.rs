//! Which file a thread wants, when a mask has been asked for one name on the way to it.
//!
//! The answer is given only where it is certain. Otherwise that name stands for the file, and the line fails if the
//! caller has it.

use std::fs;
use std::path::{Component, Path, PathBuf};

use driftline_twin::trace::Thread;

use crate::files::file_calls::string_at;
use crate::system_call::SystemCall;

pub(super) struct Sought {
    path: PathBuf,
    /// The call would make a file there.
    is_made: bool,
    /// It may be the new name for a file. The kernel refuses that between two file systems, and asks neither.
    pub is_linked: bool,
}

#[derive(Clone, Copy)]
enum Use {
    Find,
    /// With the index of its flags.
    Open(usize),
    Make,
    Link,
}

/// Calls whose first two arguments are a descriptor and a path.
const CALLS_AT: &[(i64, Use)] = &[
    (libc::SYS_openat, Use::Open(2)),
    (libc::SYS_newfstatat, Use::Find),
    (libc::SYS_statx, Use::Find),
    (libc::SYS_faccessat, Use::Find),
    (libc::SYS_faccessat2, Use::Find),
    (libc::SYS_readlinkat, Use::Find),
    (libc::SYS_execveat, Use::Find),
    (libc::SYS_unlinkat, Use::Find),
    (libc::SYS_inotify_add_watch, Use::Find),
    // Its address is no path, so the name that it has reached stands for that.
    (libc::SYS_connect, Use::Find),
    (libc::SYS_mkdirat, Use::Make),
    (libc::SYS_linkat, Use::Link),
];
/// Those whose first is a path.
const CALLS: &[(i64, Use)] = &[
    (libc::SYS_execve, Use::Find),
    (libc::SYS_chdir, Use::Find),
    (libc::SYS_statfs, Use::Find),
    (libc::SYS_getxattr, Use::Find),
    (libc::SYS_lgetxattr, Use::Find),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, Use::Open(1)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_stat, Use::Find),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_lstat, Use::Find),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_access, Use::Find),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_readlink, Use::Find),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, Use::Find),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mkdir, Use::Make),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_link, Use::Link),
];

impl Sought {
    /// For a thread whose call is unknown. It may be about to make a file of that name.
    pub fn unknown(reached: &Path) -> Self {
        Self { path: reached.into(), is_made: true, is_linked: false }
    }

    /// The call's own path counts only if it goes straight through `reached`, which has no link on its way.
    pub fn by(thread: Thread, call: &SystemCall, reached: &Path) -> Self {
        let find =
            |calls: &[(i64, Use)]| calls.iter().find(|it| it.0 == call.number).map(|it| it.1);
        let [first, second, _] = call.arguments;
        let (usage, directory, address) = match (find(CALLS_AT), find(CALLS)) {
            (Some(usage), _) => (usage, first as i32, second),
            (_, Some(usage)) => (usage, libc::AT_FDCWD, first),
            _ => return Self::unknown(reached),
        };
        let is_made = match usage {
            Use::Find => false,
            Use::Open(flags) => call.arguments[flags] & libc::O_CREAT as u64 != 0,
            Use::Make => true,
            Use::Link => return Self { is_linked: true, ..Self::unknown(reached) },
        };
        let path = string_at(thread, address).and_then(|it| absolute(thread, directory, it));
        let path = path.filter(|it| it.starts_with(reached)).unwrap_or(reached.into());
        Self { path, is_made, is_linked: false }
    }

    /// What the caller must have for the call to succeed there. It is known to have `present`.
    pub fn needed(self, present: Option<&Path>) -> PathBuf {
        let is_new =
            self.is_made && self.path.file_name().is_some() && Some(&*self.path) != present;
        self.path.parent().filter(|_| is_new).unwrap_or(&self.path).into()
    }
}

/// The kernel shows a directory's path without links, so a `..` at the start means its parent.
fn absolute(thread: Thread, directory: i32, path: PathBuf) -> Option<PathBuf> {
    let mut start = match directory {
        _ if path.is_absolute() => return Some(path.components().collect()),
        libc::AT_FDCWD => fs::read_link(format!("/proc/{}/cwd", thread.0)).ok()?,
        number => fs::read_link(format!("/proc/{}/fd/{number}", thread.0)).ok()?,
    };
    let mut parts = path.components().skip_while(|it| *it == Component::CurDir).peekable();
    while parts.next_if_eq(&Component::ParentDir).is_some() {
        start.pop();
    }
    start.extend(parts);
    Some(start)
}
