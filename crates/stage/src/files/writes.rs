//! Which files a stage has changed or read outside the shared paths, as fanotify reports it.
//!
//! Only a watch on a whole file system hears of names being made and removed. It hears of every
//! process on the machine, but the kernel gives a pid of zero for those outside our pid namespace.
//! Reads are far more common, so they are watched on the mounts, which are the stage's own.
//! Writes through the node's and the machine's own mounts are left out. The rest can still come faster than
//! it is read, so the queue is read in small parts, and whoever needs its news puts a *fence* in it.
//! What is written through a mapping is not reported until that ends; `holdings` finds those.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, mkdirat, openat2, unlinkat};
use rustix::thread::CapabilitySet;

use super::fanotify::{
    Event, Handle, Mount, link_to, mark, mounts, open_group, open_handle, path_of, read_events,
};
use super::reads::Reads;
use super::sight::{Access, Sight};
use crate::Paths;
use crate::supervisor::Warden;
use crate::supervisor::plumbing::mount_detached;
use crate::supervisor::user::User;

const MADE: u64 = libc::FAN_CREATE;
const REMOVED: u64 = libc::FAN_DELETE | libc::FAN_MOVED_FROM;
/// `truncate` by path, and setting only the time of modification, are reported as `FAN_MODIFY` alone.
const CHANGED: u64 =
    libc::FAN_MODIFY | libc::FAN_CLOSE_WRITE | libc::FAN_ATTRIB | libc::FAN_MOVED_TO;
/// Only these come with the mount through which they were done.
const WRITTEN: u64 = libc::FAN_MODIFY | libc::FAN_CLOSE_WRITE;
/// A file that is still open is found by `holdings`.
const READ: u64 = libc::FAN_CLOSE_NOWRITE;
/// What a stage has read is read again on both nodes, while it is held.
const READ_FILES_MAX: usize = 4096;
const READ_BYTES_MAX: u64 = 256 << 20;
const RESOLVED_MAX: usize = 16_384;
/// A stage that has changed more than this is not expected to undo it all.
const CHANGES_MAX: usize = 4096;
/// How the names of the marks begin that enclose `Warden::among_strangers` in the queue.
const GOES_OUT: &str = "out";
const COMES_BACK: &str = "back";
/// Prints the first of its arguments that its user can get at, and then fails. A single file can be a mount too.
const FIRST_IN_REACH: &str = r#"for it; do if [ -r "$it" ] || [ -w "$it" ] || [ -x "$it" ]; then printf %s "$it"; exit 1; fi; done"#;
pub(crate) struct Writes {
    /// Whatever is written under these is on the target too.
    portable: Vec<PathBuf>,
    overlooked: BTreeSet<PathBuf>,
    group: io::Result<Group>,
    /// For each fence that has yet to be read, what `is_moving` is to be from there on.
    fences: VecDeque<bool>,
    /// The last reading may have left something in the queue.
    is_behind: bool,
    /// The device of each watched file system, by the id that events give it.
    watched: BTreeMap<u64, String>,
    mounts: Vec<Mount>,
    /// By path and by file, since one name may be given to several files in turn.
    changes: BTreeMap<(PathBuf, Option<Handle>), Change>,
    paths: Paths,
    sight: Option<Sight>,
    /// What it has read, here or on an earlier node, that is not declared to be on every node.
    pub read: BTreeSet<PathBuf>,
    /// The names that need not be looked up when they are read again.
    resolved: BTreeSet<(Handle, OsString)>,
    /// Whatever is read meanwhile is read by the tools of a move.
    is_moving: bool,
    /// Whatever the warden closes meanwhile is a stranger's.
    is_among_strangers: bool,
    /// For the mounts that `group` cannot watch, and through which nothing can be written unheard.
    reads: Option<Reads>,
}

struct Group {
    events: OwnedFd,
    /// A watched file system that is mounted nowhere. Making a directory there is a fence.
    fences: OwnedFd,
    fences_id: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Change {
    /// It did not exist before, so removing it leaves no trace.
    Made,
    Changed,
    Removed,
}

impl Writes {
    /// `None` if every path is shared. `outside` has the roots of mount namespaces that are not the stage's.
    pub fn watch(
        paths: &Paths,
        sight: Option<Sight>,
        scratch: Option<&Path>,
        outside: &[String],
        user: &User,
    ) -> io::Result<Option<Self>> {
        if paths.is_shared(Path::new("/")) {
            return Ok(None);
        }
        let mut writes = Self::new(
            user.on_account(|| open_group(libc::FAN_UNLIMITED_QUEUE)).and_then(Group::new),
            paths,
            scratch,
        )?;
        writes.sight = sight;
        writes.mounts = writes.mounts_in_sight()?;
        if let Ok(group) = &writes.group {
            let local = writes.mounts.iter().filter(|it| !writes.is_portable(&it.point));
            let local = local.filter(|it| it.is_writable || !writes.paths.is_same(&it.point));
            let marked =
                local.filter_map(|it| Some((group.watch(&it.point, outside)?, it.device.clone())));
            writes.watched = marked.collect();
            let is_heard = |it: &Mount| writes.watched.values().any(|device| *device == it.device);
            let mut unmarked = writes.unmarked_mounts()?;
            unmarked.retain(|it| !it.is_writable || is_heard(it));
            let reads = (!unmarked.is_empty()).then(|| user.on_account(Reads::open).ok()).flatten();
            for (reads, mount) in reads.iter().cycle().zip(unmarked) {
                mark(&reads.events, &mount.point, libc::FAN_MARK_MOUNT, READ | libc::FAN_ONDIR)
                    .ok();
            }
            writes.reads = reads;
        }
        Ok(Some(writes))
    }

    fn new(group: io::Result<Group>, paths: &Paths, scratch: Option<&Path>) -> io::Result<Self> {
        let portable = paths.shared().iter().map(PathBuf::as_path).chain(scratch);
        Ok(Self {
            overlooked: BTreeSet::new(),
            portable: portable.map(PathBuf::from).collect(),
            group,
            fences: VecDeque::new(),
            is_behind: false,
            watched: BTreeMap::new(),
            mounts: Vec::new(),
            sight: None,
            changes: BTreeMap::new(),
            paths: paths.clone(),
            read: BTreeSet::new(),
            resolved: BTreeSet::new(),
            is_moving: false,
            is_among_strangers: false,
            reads: None,
        })
    }

    /// Takes in a part of what the kernel has queued, which must be done now and then to bound the queue.
    pub fn read_some(&mut self) -> io::Result<()> {
        self.take_reads()?;
        let (Ok(group), mut events) = (&self.group, Vec::new()) else { return Ok(()) };
        self.is_behind = read_events(&group.events, |event| events.extend(event))?;
        events.into_iter().for_each(|event| self.on_event(event));
        Ok(())
    }

    /// Whether `read_some` should be called again at once.
    pub fn is_behind(&self) -> bool {
        self.is_behind || self.awaits_fence()
    }

    /// Marks this moment in the queue. If `is_moving`, whatever is read until the next is read by the
    /// tools of a move.
    pub fn fence(&mut self, is_moving: bool) -> io::Result<()> {
        self.take_reads()?;
        let Ok(group) = &self.group else { return Ok(()) };
        group.mark_moment("").map(|()| self.fences.push_back(is_moving))
    }

    pub fn awaits_fence(&self) -> bool {
        !self.fences.is_empty()
    }

    /// Fails, with the path, if the stage has left a trace on this node that it would miss elsewhere.
    /// That is sure only as far as the last fence that has been read.
    pub fn check(&self, user: &User) -> io::Result<()> {
        let is_full = self.changes.len() >= CHANGES_MAX;
        // A file may have been changed through a second name, which is gone again.
        let is_linked = |handle: &Handle| {
            self.open(handle).any(|it| it.metadata().is_ok_and(|it| it.nlink() > 0))
        };
        let lasts = |&((path, file), change): &(&(PathBuf, Option<Handle>), &Change)| {
            is_full
                || *change == Change::Removed
                || path.symlink_metadata().is_ok()
                || file.as_ref().is_some_and(is_linked)
        };
        let mut changes = self.changes.iter();
        if let Some(((path, _), change)) = changes.find(lasts) {
            let verb = if *change == Change::Removed { "removed" } else { "written" };
            return Err(io::Error::other(format!(
                "it has {verb} {}, which only this node has; work in $TMPDIR, or under one of the \
                 node's --shared-paths",
                path.display()
            )));
        }
        self.check_comparable()?;
        self.reads.iter().try_for_each(Reads::check)?;
        self.check_watched(user)
    }

    /// Names what the program has written in a scratch directory that is not its caller's, if that is still there.
    pub fn left_in_scratch(&mut self) -> io::Result<Option<String>> {
        let Some(sight) = self.sight.clone().filter(Sight::has_foreign_scratch) else {
            return Ok(None);
        };
        self.fence(false)?;
        while self.awaits_fence() {
            self.read_some()?;
        }
        let paths = self.changes.keys().map(|it| &it.0);
        let mut left =
            paths.filter(|it| sight.is_foreign_scratch(it) && it.symlink_metadata().is_ok());
        Ok(left.next().map(|first| {
            let more = if left.any(|it| !it.starts_with(first)) { " and more" } else { "" };
            format!("it has left {}{more} on that node's machine", first.display())
        }))
    }

    fn mounts_in_sight(&self) -> io::Result<Vec<Mount>> {
        let is_masked =
            |it: &Mount| self.sight.iter().any(|sight| sight.access(&it.point) == Access::Masked);
        Ok(mounts()?.into_iter().filter(|it| !is_masked(it)).collect())
    }

    fn take_reads(&mut self) -> io::Result<()> {
        let Some(reads) = &mut self.reads else { return Ok(()) };
        let is_moving = self.fences.back().copied().unwrap_or(self.is_moving);
        reads.take(|path| {
            if !is_moving && !self.paths.is_everywhere(&path) && self.read.len() < READ_FILES_MAX {
                self.read.insert(path);
            }
        })
    }

    fn check_comparable(&self) -> io::Result<()> {
        let sizes = self.read.iter().filter_map(|it| Some((it.symlink_metadata().ok()?.len(), it)));
        let (bytes, largest) = sizes.fold((0_u64, None), |(sum, largest), it| {
            (sum.saturating_add(it.0), largest.max(Some(it)))
        });
        if bytes <= READ_BYTES_MAX && self.read.len() < READ_FILES_MAX {
            return Ok(());
        }
        let example = largest.map(|(_, path)| path).or(self.read.first());
        Err(io::Error::other(format!(
            "it has read more of this node's own files than can be compared with the target's, such \
             as {}; keep its inputs under the node's --shared-paths or --same-paths",
            example.map_or(Path::new(""), |it| it).display()
        )))
    }

    /// For a mount that is declared the same everywhere, the operator's word must do.
    fn check_watched(&self, user: &User) -> io::Result<()> {
        self.group.as_ref().map_err(|error| {
            io::Error::other(format!(
                "this node cannot tell which files it has written ({error}); that takes root and \
                 one of fs.fanotify.max_user_groups for each stage of a user's, or --shared-paths /"
            ))
        })?;
        let unmarked = self.unmarked_mounts()?;
        if unmarked.is_empty() {
            return Ok(());
        }
        let mut shell = user.tool("sh", CapabilitySet::empty());
        shell.args(["-c", FIRST_IN_REACH, "sh"]).args(unmarked.iter().map(|it| &it.point));
        let found = shell.stdout(Stdio::piped()).output()?;
        if found.status.success() {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "this node cannot tell what it has written under {}, or read there, as that was mounted \
             since it came or does not support fanotify; if all nodes have that, add it to \
             --shared-paths or --same-paths",
            String::from_utf8_lossy(&found.stdout)
        )))
    }

    /// Those that are not declared, and that no later mount hides. The kernel is asked, since it gives the
    /// numbers of a mount that has gone, and of its device, to the next.
    fn unmarked_mounts(&self) -> io::Result<Vec<Mount>> {
        let (mut marks, reads) = (String::new(), self.reads.iter().map(|it| &it.events));
        for group in self.group.iter().map(|it| &it.events).chain(reads) {
            marks += &fs::read_to_string(format!("/proc/self/fdinfo/{}", group.as_raw_fd()))?;
        }
        let ids = marks.split_whitespace().filter_map(|it| it.strip_prefix("mnt_id:"));
        let marked: BTreeSet<_> = ids.flat_map(|it| u64::from_str_radix(it, 16)).collect();
        let is_declared = |point| self.is_portable(point) || self.paths.is_everywhere(point);
        let mounts = self.mounts_in_sight()?;
        let unmarked =
            mounts.iter().filter(|it| !marked.contains(&it.id) && !is_declared(&it.point));
        Ok(unmarked.filter(|it| !it.is_hidden()).cloned().collect())
    }

    fn on_event(&mut self, Event { mask, pid, directory, name, file }: Event) {
        let is_wardens = pid.cast_unsigned() == std::process::id();
        if self.group.as_ref().is_ok_and(|it| it.fences_id == directory.0) {
            match name.to_string_lossy().split('-').next() {
                Some(GOES_OUT) => self.is_among_strangers = true,
                Some(COMES_BACK) => self.is_among_strangers = false,
                _ => self.is_moving = self.fences.pop_front().unwrap_or(self.is_moving),
            }
            return;
        } else if self.changes.len() >= CHANGES_MAX || is_wardens && self.is_among_strangers {
            return;
        }
        let is_change = mask & (MADE | REMOVED | CHANGED) != 0;
        let is_read = mask & READ != 0
            && !self.is_moving
            && !is_wardens
            && self.read.len() < READ_FILES_MAX
            && self.is_unresolved(&directory, &name);
        if !is_change && !is_read {
            return;
        }
        // A file system may be mounted in several places. If the directory is in none, it has been
        // removed since, which is an event of its own.
        let paths: Vec<PathBuf> = (self.open(&directory).filter_map(|it| path_of(&it)))
            .map(|directory| directory.join(&name).components().collect())
            .collect();
        if let Some(path) = paths.first()
            && !paths.iter().any(|path| self.is_portable(path))
        {
            // Bytes that go through a device, such as `/dev/null`, change nothing in its file system.
            let is_device =
                || path.symlink_metadata().is_ok_and(|it| it.file_type().is_char_device());
            if mask & !(WRITTEN | READ) == 0 && is_device() {
                return;
            }
            if is_read && !paths.iter().any(|path| self.paths.is_same(path)) {
                self.read.insert(path.clone());
            }
            if !is_change {
                return;
            }
            let first = if mask & MADE != 0 { Change::Made } else { Change::Changed };
            let change = self.changes.entry((path.clone(), file)).or_insert(first);
            if *change == Change::Changed && mask & REMOVED != 0 {
                *change = Change::Removed;
            }
        }
    }

    fn is_unresolved(&mut self, directory: &Handle, name: &OsStr) -> bool {
        if self.resolved.len() >= RESOLVED_MAX {
            self.resolved.clear();
        }
        self.resolved.insert((directory.clone(), name.into()))
    }

    /// Opens the file through each mount of its file system.
    fn open(&self, (system, handle): &Handle) -> impl Iterator<Item = File> {
        let mounts = self.mounts.iter().filter(|it| self.watched.get(system) == Some(&it.device));
        mounts.filter_map(|it| open_handle(&it.point, handle))
    }

    /// For the file of a socket or a FIFO that a move makes again on its target.
    pub fn overlook(&mut self, path: &Path) {
        self.changes.retain(|(changed, _), _| changed != path);
        self.overlooked.insert(path.into());
    }

    fn is_portable(&self, path: &Path) -> bool {
        self.portable.iter().any(|top| path.starts_with(top)) || self.overlooked.contains(path)
    }
}

impl Warden {
    /// For a `look` at the descriptors of processes outside the stage. The kernel lends each file to the one who looks,
    /// and reports its close in that one's name if the owner lets go of it just then.
    pub(crate) fn among_strangers<T>(&self, look: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let Some(Writes { group: Ok(group), .. }) = &self.writes else { return look() };
        group.mark_moment(GOES_OUT)?;
        let seen = look();
        group.mark_moment(COMES_BACK).and(seen)
    }
}

impl Group {
    fn new(events: OwnedFd) -> io::Result<Self> {
        let fences = mount_detached("tmpfs", &[("mode", "700")])?;
        let place = link_to(&fences);
        let group = Self { events, fences, fences_id: rustix::fs::statvfs(&place)?.f_fsid };
        group.mark(&place, libc::FAN_MARK_FILESYSTEM, MADE | libc::FAN_ONDIR).map(|()| group)
    }

    /// Returns the id of the file system, if it can be watched.
    fn watch(&self, point: &Path, outside: &[String]) -> Option<u64> {
        let changes = MADE | REMOVED | CHANGED | libc::FAN_ONDIR;
        self.mark(point, libc::FAN_MARK_FILESYSTEM, changes).ok()?;
        self.mark(point, libc::FAN_MARK_MOUNT, READ | libc::FAN_ONDIR).ok()?;
        let ignore =
            libc::FAN_MARK_MOUNT | libc::FAN_MARK_IGNORED_MASK | libc::FAN_MARK_IGNORED_SURV_MODIFY;
        for root in outside {
            // A symbolic link there could lead back to a mount of the stage's.
            let root = File::open(root).ok();
            let (flags, way) =
                (OFlags::PATH | OFlags::CLOEXEC, ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS);
            if let Some(mount) =
                root.and_then(|it| openat2(it, point, flags, Mode::empty(), way).ok())
            {
                self.mark(&link_to(&mount), ignore, WRITTEN).ok();
            }
        }
        Some(rustix::fs::statvfs(point).ok()?.f_fsid)
    }

    /// Puts an event in the queue whose name begins with `kind`.
    fn mark_moment(&self, kind: &str) -> io::Result<()> {
        // The kernel would merge two of one name.
        let name = format!("{kind}-{}", fastrand::u128(..));
        mkdirat(&self.fences, &name, Mode::empty())?;
        unlinkat(&self.fences, &name, AtFlags::REMOVEDIR).ok();
        Ok(())
    }

    fn mark(&self, path: &Path, flags: u32, events: u64) -> io::Result<()> {
        mark(&self.events, path, flags, events)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If it read until the queue was empty, others could keep a warden from its signals and its moves.
    #[test]
    fn a_long_queue_is_read_in_parts_and_only_as_far_as_the_fence_is_waited_for() {
        let group = open_group(libc::FAN_UNLIMITED_QUEUE)
            .and_then(Group::new)
            .expect("this test needs root");
        let busy = mount_detached("tmpfs", &[]).unwrap();
        group.mark(&link_to(&busy), libc::FAN_MARK_FILESYSTEM, MADE | libc::FAN_ONDIR).unwrap();
        let flood = |names: std::ops::Range<u32>| {
            names.for_each(|name| mkdirat(&busy, name.to_string(), Mode::empty()).unwrap());
        };
        let mut writes = Writes::new(Ok(group), &Paths::default(), None).unwrap();
        flood(0..5_000);
        writes.fence(true).unwrap();
        flood(5_000..10_000);
        writes.read_some().unwrap();
        assert!(writes.awaits_fence() && !writes.is_moving);
        while writes.awaits_fence() {
            writes.read_some().unwrap();
        }
        assert!(writes.is_moving && writes.is_behind());
    }
}
