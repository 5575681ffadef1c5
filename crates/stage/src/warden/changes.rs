//! Which of its caller's files a program changes, as fanotify reports it. Unlike the `file_log`, that
//! covers static programs too.

use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::statvfs;

use super::fanotify::{self, Event, mark, open_handle, path_of};
use super::user::User;
use crate::{Change, Paths};

/// Only a mark on a whole file system reports these, and it does so for every process of the machine.
const NAMED: u64 = libc::FAN_CREATE | libc::FAN_DELETE | libc::FAN_MOVE;
const WRITTEN: u64 = libc::FAN_MODIFY | libc::FAN_CLOSE_WRITE;
/// The kernel's default length of the queue. It must have one, since nothing reads it while the node is paused.
const QUEUED_MAX: usize = 16_384;

pub(super) struct Changes {
    group: OwnedFd,
    /// Each watched mount, after the id of its file system.
    mounts: Vec<(u64, PathBuf)>,
}

impl Changes {
    /// Watches the shared paths. Fails unless the program's `directory` can be watched.
    pub fn watch(directory: &Path, paths: &Paths, user: &User) -> io::Result<Self> {
        let all = fanotify::mounts()?;
        let home = all.iter().rfind(|it| directory.starts_with(&it.point));
        let home = &home.ok_or(io::ErrorKind::NotFound)?.point;
        let group = user.on_account(|| fanotify::open_group(0))?;
        let watch = |point: &PathBuf| {
            mark(&group, point, libc::FAN_MARK_FILESYSTEM, NAMED)?;
            mark(&group, point, libc::FAN_MARK_MOUNT, WRITTEN)?;
            io::Result::Ok((statvfs(point)?.f_fsid, point.clone()))
        };
        let mut mounts = vec![watch(home)?];
        let others = all.iter().filter(|it| it.is_writable).map(|it| &it.point);
        mounts.extend(others.filter(|&it| it != home && paths.overlaps_shared(it)).flat_map(watch));
        Ok(Self { group, mounts })
    }

    pub fn may_have_overflowed(&self) -> bool {
        !fanotify::count_events(&self.group).is_ok_and(|count| count < QUEUED_MAX)
    }

    /// What the program has changed since the last call, in order.
    pub fn take(&self) -> io::Result<Vec<(PathBuf, Change)>> {
        // Other processes may add events faster than they are read.
        let (mut left, mut changes) = (fanotify::count_events(&self.group)?, Vec::new());
        while left > 0 {
            let may_have_more = fanotify::read_events(&self.group, |event| {
                left = left.saturating_sub(1);
                changes.extend(event.and_then(|it| self.change_of(&it)));
            })?;
            left *= usize::from(may_have_more);
        }
        Ok(changes)
    }

    fn change_of(&self, event: &Event) -> Option<(PathBuf, Change)> {
        let (system, handle) = &event.directory;
        let mut points = self.mounts.iter().filter(|it| it.0 == *system);
        let directory = points.find_map(|(_, point)| path_of(&open_handle(point, handle)?))?;
        let is_new = event.mask & libc::FAN_CREATE != 0;
        Some((directory.join(&event.name), if is_new { Change::Created } else { Change::Modified }))
    }
}
