//! Finding where a stopped program may have been writing.

use std::ffi::OsString;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;
use std::{fs, io};

use super::Warden;
use crate::Activity;
use crate::leash::FromWarden;

/// A process that waits for a disk stops only afterwards.
const STOP_PATIENCE: Duration = Duration::from_millis(200);
/// The node holds the report outside any quota.
const PATHS_MAX: usize = 64;

impl Warden {
    pub(super) fn report_activity(&mut self) -> io::Result<()> {
        let mut activity = Activity::default();
        if self.cell.has_namespaces() {
            self.wait_until(STOP_PATIENCE, |it| {
                let threads = it.cell.living_threads()?;
                Ok(threads.iter().all(|thread| matches!(thread.state(), Some('T' | 't'))))
            })?;
            for pid in self.cell.processes()? {
                // The kernel then hides what a set-user-ID program has open.
                self.user.with_file_rights(|| note(pid, &mut activity));
            }
        }
        self.tell(&FromWarden::Activity(activity))
    }
}

fn note(pid: i32, Activity { written, directories }: &mut Activity) {
    let target = |link| fs::read_link(link).ok().filter(|it| it.is_absolute()).map(OsString::from);
    let entries = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    // The mode of such a link is that in which the file was opened.
    let is_written = |it: &fs::DirEntry| {
        it.metadata().is_ok_and(|link| link.permissions().mode() & libc::S_IWUSR != 0)
    };
    let files = entries.filter(is_written).filter_map(|entry| target(entry.path()));
    written.extend(files.take(PATHS_MAX - written.len()));
    let directory = target(format!("/proc/{pid}/cwd").into());
    directories.extend(directory.filter(|_| directories.len() < PATHS_MAX));
}
