//! The kernel's reports of what is done to files, and the mounts through which those are found again.

use std::collections::BTreeMap;
use std::ffi::{CString, OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::Buf;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;

/// File systems of these types hold no files of a program's.
const KERNEL_FILE_SYSTEMS: &str = "autofs binfmt_misc bpf cgroup cgroup2 configfs debugfs devpts \
    devtmpfs efivarfs fusectl hugetlbfs mqueue nfsd nsfs proc pstore rpc_pipefs securityfs \
    selinuxfs sysfs tracefs";

/// The id of a file system, and a `file_handle` in it.
pub(crate) type Handle = (u64, Vec<u8>);

#[derive(Clone)]
pub(crate) struct Mount {
    pub id: u64,
    pub device: String,
    pub point: PathBuf,
    pub is_writable: bool,
}

pub(crate) struct Event {
    pub mask: u64,
    pub pid: i32,
    pub directory: Handle,
    pub name: OsString,
    pub file: Option<Handle>,
}

/// No more than this many wait in the group's queue.
pub(crate) fn count_events(group: &OwnedFd) -> io::Result<usize> {
    Ok(rustix::io::ioctl_fionread(group)? as usize / size_of::<libc::fanotify_event_metadata>())
}

/// Reads a part of the queue, and says whether more may be left. An event is `None` if it has no place, or
/// comes from outside our pid namespace.
pub(crate) fn read_events(
    group: &OwnedFd,
    mut on_event: impl FnMut(Option<Event>),
) -> io::Result<bool> {
    let mut buffer = vec![0; 64 << 10];
    let mut events = match rustix::io::read(group, &mut buffer) {
        Err(Errno::AGAIN) => &[],
        size => &buffer[..size?],
    };
    let may_have_more = events.len() > buffer.len() / 2;
    while !events.is_empty() {
        let (event, rest) = events.split_at((&events[..]).get_u32_ne() as usize);
        on_event(Event::parse(event));
        events = rest;
    }
    Ok(may_have_more)
}

impl Event {
    /// The layout is `fanotify_event_metadata`, and then records: a `fanotify_event_info_fid` and a
    /// handle, for the directory with a name after it, and for the file.
    fn parse(event: &[u8]) -> Option<Self> {
        let (mask, pid) = ((&event[8..]).get_u64_ne(), (&event[20..]).get_i32_ne());
        if pid == 0 {
            return None;
        }
        let (mut records, mut place, mut file) = (&event[24..], None, None);
        while !records.is_empty() {
            let (record, rest) = records.split_at((&records[2..]).get_u16_ne().into());
            let (handle, name) = record[12..].split_at(8 + (&record[12..]).get_u32_ne() as usize);
            let handle = ((&record[4..]).get_u64_ne(), handle.to_vec());
            match record[0] {
                libc::FAN_EVENT_INFO_TYPE_DFID_NAME => place = Some((handle, name)),
                _ => file = Some(handle),
            }
            records = rest;
        }
        // A change to a file's count of links comes without a place, beside an event that has one.
        let (directory, name) = place?;
        let name = OsStr::from_bytes(name.split(|&byte| byte == 0).next()?).into();
        Some(Self { mask, pid, directory, name, file })
    }
}

impl Mount {
    /// Whether its path leads to another, as after a later mount on a directory above it.
    pub fn is_hidden(&self) -> bool {
        let flags = AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
        statx(CWD, &self.point, flags, StatxFlags::MNT_ID).is_ok_and(|it| it.stx_mnt_id != self.id)
    }
}

pub(crate) fn mark(group: &OwnedFd, path: &Path, flags: u32, events: u64) -> io::Result<()> {
    let (group, flags) = (group.as_raw_fd(), libc::FAN_MARK_ADD | flags);
    let path = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: the path ends in a zero, and outlives the call.
    match unsafe { libc::fanotify_mark(group, flags, events, libc::AT_FDCWD, path.as_ptr()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Fails if a node could not watch which files its stages write.
pub fn check_write_watch() -> io::Result<()> {
    open_group(libc::FAN_UNLIMITED_QUEUE).map(drop)
}

pub(crate) fn open_group(flags: u32) -> io::Result<OwnedFd> {
    let flags = libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | flags;
    // SAFETY: the call takes two numbers, and returns a new descriptor.
    unsafe {
        match libc::fanotify_init(flags | libc::FAN_REPORT_DFID_NAME_TARGET, 0) {
            -1 => Err(io::Error::last_os_error()),
            group => Ok(OwnedFd::from_raw_fd(group)),
        }
    }
}

pub(crate) fn open_handle(point: &Path, handle: &[u8]) -> Option<File> {
    let mount = File::open(point).ok()?;
    let flags = libc::O_PATH | libc::O_CLOEXEC;
    // SAFETY: the handle is whole, as the kernel wrote it, and the call returns a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), handle.as_ptr(), flags)
        {
            -1 => None,
            file => Some(File::from_raw_fd(file as i32)),
        }
    }
}

/// `None` if the directory is not under the mount through which it was opened.
pub(crate) fn path_of(directory: &File) -> Option<PathBuf> {
    let path = fs::read_link(link_to(directory)).ok()?;
    let identity = |it: fs::Metadata| (it.dev(), it.ino());
    (identity(path.metadata().ok()?) == identity(directory.metadata().ok()?)).then_some(path)
}

pub(crate) fn link_to(file: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

pub(crate) fn mounts() -> io::Result<Vec<Mount>> {
    // A later mount hides an earlier one in the same place.
    let mut mounts = BTreeMap::new();
    for line in fs::read("/proc/self/mountinfo")?.split(|&byte| byte == b'\n') {
        let words: Vec<_> = line.split(|&byte| byte == b' ').collect();
        let Some(kind) = words.iter().skip_while(|&&word| word != b"-").nth(1) else { continue };
        let is_kernels = KERNEL_FILE_SYSTEMS.split_whitespace().any(|it| it.as_bytes() == *kind);
        let device = String::from_utf8_lossy(words[2]).into_owned();
        let (point, is_writable) = (unescape(words[4]), words[5].starts_with(b"rw"));
        let id = String::from_utf8_lossy(words[0]).parse().map_err(io::Error::other)?;
        let mount = Mount { id, device, point, is_writable };
        let is_kernels = is_kernels || mount.point.starts_with("/proc");
        mounts.insert(mount.point.clone(), (!is_kernels).then_some(mount));
    }
    Ok(mounts.into_values().flatten().collect())
}

/// The kernel writes a blank in a path as a backslash and three octal digits.
pub(crate) fn unescape(word: &[u8]) -> PathBuf {
    let mut parts = word.split(|&byte| byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsStr::from_bytes(&path).into()
}
