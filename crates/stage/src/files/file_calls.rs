//! Which files a program is about to change, as the `filter` reports it.
//!
//! That works for any program, on any file system. The program could change a path once it has been read here,
//! so the results are good only for its own user.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io, mem};

use crate::Change;
use crate::supervisor::filter::{Call, Rule, When};
use crate::supervisor::user::User;
use crate::system_call::SystemCall;
use driftline_twin::trace::Thread;

pub(crate) const WRITING: u32 = (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) as u32;
/// Nothing takes the paths while the node is paused.
const PATH_BYTES_MAX: usize = 4 << 20;
/// The kernel follows no more.
const LINKS_MAX: usize = 40;

/// The indexes of the arguments that name a file: a directory's descriptor, if there is one, and a path.
type Place = (Option<usize>, usize);

#[derive(Clone, Copy)]
enum Effect {
    /// With the index of its flags.
    Open(Place, usize),
    /// The same, where that argument points at them.
    OpenIndirectly(Place, usize),
    /// As an `open` with these flags.
    Write(Place, i32),
    Link(Place),
    Unlink(Place),
    Rename(Place, Place),
    /// The program may go on to change files by calls that are not heard.
    Unheard,
    /// Its paths may no longer mean what they do to the warden.
    Remap,
}

const EFFECTS: &[(i64, Effect)] = &[
    (libc::SYS_openat, Effect::Open((Some(0), 1), 2)),
    (libc::SYS_openat2, Effect::OpenIndirectly((Some(0), 1), 2)),
    (libc::SYS_truncate, Effect::Write((None, 0), libc::O_WRONLY)),
    (libc::SYS_utimensat, Effect::Write((Some(0), 1), libc::O_WRONLY)),
    (libc::SYS_linkat, Effect::Link((Some(2), 3))),
    (libc::SYS_symlinkat, Effect::Link((Some(1), 2))),
    (libc::SYS_unlinkat, Effect::Unlink((Some(0), 1))),
    (libc::SYS_renameat, Effect::Rename((Some(0), 1), (Some(2), 3))),
    (libc::SYS_renameat2, Effect::Rename((Some(0), 1), (Some(2), 3))),
    (libc::SYS_io_uring_setup, Effect::Unheard),
    (libc::SYS_open_by_handle_at, Effect::Unheard),
    (libc::SYS_mount, Effect::Remap),
    (libc::SYS_move_mount, Effect::Remap),
    (libc::SYS_chroot, Effect::Remap),
    (libc::SYS_pivot_root, Effect::Remap),
    (libc::SYS_setns, Effect::Remap),
];
#[cfg(target_arch = "x86_64")]
const OLDER_EFFECTS: &[(i64, Effect)] = &[
    (libc::SYS_open, Effect::Open((None, 0), 1)),
    (libc::SYS_creat, Effect::Write((None, 0), libc::O_CREAT)),
    (libc::SYS_utime, Effect::Write((None, 0), libc::O_WRONLY)),
    (libc::SYS_utimes, Effect::Write((None, 0), libc::O_WRONLY)),
    (libc::SYS_futimesat, Effect::Write((Some(0), 1), libc::O_WRONLY)),
    (libc::SYS_link, Effect::Link((None, 1))),
    (libc::SYS_symlink, Effect::Link((None, 1))),
    (libc::SYS_unlink, Effect::Unlink((None, 0))),
    (libc::SYS_rename, Effect::Rename((None, 0), (None, 1))),
];
#[cfg(not(target_arch = "x86_64"))]
const OLDER_EFFECTS: &[(i64, Effect)] = &[];
/// The call by which every 32-bit program sets up its thread's storage. Its others have numbers of their own too.
const START_OF_32_BITS: i64 = if cfg!(target_arch = "aarch64") { 0xf_0005 } else { 243 };

#[derive(Default)]
pub(crate) struct FileCalls {
    /// The first change of each file, in order.
    changes: Vec<(PathBuf, Change)>,
    paths: HashSet<PathBuf>,
    path_bytes: usize,
    /// The program may have changed other files too.
    pub is_partial: bool,
    /// A lookup might wait for a file system that the program serves, while that waits for the warden.
    is_remapped: bool,
}

pub(crate) fn rules() -> impl Iterator<Item = Rule> {
    let rule = |&(number, effect): &(i64, Effect)| match effect {
        Effect::Open(_, flags) => (number, When::HasAnyOf(flags, WRITING)),
        // Without a path it is about a descriptor.
        Effect::Write((_, path), _) => (number, When::IsNotNull(path)),
        // Those change no path. The warden's own child joins a user namespace while the warden waits for it.
        _ if number == libc::SYS_setns => (
            number,
            When::IsNeither(1, [libc::CLONE_NEWUSER, libc::CLONE_NEWNET].map(|it| it as u32)),
        ),
        _ => (number, When::Always),
    };
    EFFECTS.iter().chain(OLDER_EFFECTS).map(rule).chain([(START_OF_32_BITS, When::Is32Bit)])
}

/// Whether the call was heard for one of those `rules`.
pub(crate) fn includes(call: &Call) -> bool {
    effect_of(call).is_some()
}

fn effect_of(call: &Call) -> Option<Effect> {
    let native = EFFECTS.iter().chain(OLDER_EFFECTS).find(|it| it.0 == call.number);
    if call.is_32_bit { Some(Effect::Unheard) } else { native.map(|it| it.1) }
}

impl FileCalls {
    /// Returns what the call is about to change. It must not have been answered yet.
    pub fn note(&mut self, call: &Call, user: &User) -> Vec<(PathBuf, Change)> {
        let Some(effect) = effect_of(call) else { return Vec::new() };
        let (no_follow, create) = (libc::O_NOFOLLOW as u32, libc::O_CREAT as u32);
        let (old, new) = (libc::O_WRONLY as u32 | no_follow, create | no_follow);
        let uses = match effect {
            Effect::Open(place, flags) => vec![(place, call.arguments[flags] as u32)],
            Effect::OpenIndirectly(place, flags) => {
                let flags = call.thread.words(call.arguments[flags]);
                vec![(place, flags.map_or(WRITING, |[flags]| flags as u32))]
            }
            Effect::Write(place, flags) => vec![(place, flags as u32)],
            Effect::Link(place) => vec![(place, new)],
            Effect::Unlink(place) => vec![(place, old)],
            Effect::Rename(from, to) => vec![(from, old), (to, new)],
            Effect::Unheard | Effect::Remap => {
                self.is_partial = true;
                self.is_remapped |= matches!(effect, Effect::Remap);
                Vec::new()
            }
        };
        let mut changes = Vec::new();
        for (place, flags) in uses.into_iter().filter(|it| it.1 & WRITING != 0) {
            // The user must not learn what a set-user-ID program writes.
            let is_users = |_: &_| user.confined_ids().is_none_or(|ids| call.has_only(ids));
            match path_at(call, place).filter(is_users) {
                None => self.is_partial |= call.is_waiting(),
                Some(path) if self.is_remapped => changes.push((path, Change::Modified)),
                Some(path) => changes
                    .extend(user.with_file_rights(|| Self::resolve(path, flags, call.thread))),
            }
        }
        changes.iter().for_each(|(path, change)| self.add(path.clone(), *change));
        changes
    }

    /// What the program has set out to change since the last call.
    pub fn take(&mut self) -> Vec<(PathBuf, Change)> {
        (self.paths, self.path_bytes) = Default::default();
        mem::take(&mut self.changes)
    }

    /// This takes no `stat`, which for one of the stage's FUSE files would wait for the warden itself.
    fn resolve(mut path: PathBuf, flags: u32, thread: Thread) -> Option<(PathBuf, Change)> {
        let has = |flag: i32| flags & flag as u32 != 0;
        for _ in 0..LINKS_MAX {
            let own = as_seen_by(thread, path);
            let (parent, name) = own.parent().zip(own.file_name())?;
            let directory = parent.canonicalize().ok()?;
            path = directory.join(name);
            match fs::read_link(&path).map_err(|error| error.kind()) {
                Ok(target) if !has(libc::O_NOFOLLOW) => path = directory.join(target),
                Err(io::ErrorKind::NotFound) if !has(libc::O_CREAT) => return None,
                Err(io::ErrorKind::NotFound) => return Some((path, Change::Created)),
                _ => return Some((path, Change::Modified)),
            }
        }
        None
    }

    fn add(&mut self, path: PathBuf, change: Change) {
        if self.path_bytes > PATH_BYTES_MAX {
            self.is_partial = true;
        } else if self.paths.insert(path.clone()) {
            self.path_bytes += path.as_os_str().len();
            self.changes.push((path, change));
        }
    }
}

/// An absolute path. `None` if the thread may not be looked into, or has left the call.
pub(crate) fn path_at(call: &Call, (directory, path): Place) -> Option<PathBuf> {
    let (thread, path) = (call.thread.0, string_at(call.thread, call.arguments[path])?);
    let link = match directory.map(|index| call.arguments[index] as i32) {
        _ if path.is_absolute() => return call.is_waiting().then_some(path),
        None | Some(libc::AT_FDCWD) => format!("/proc/{thread}/cwd"),
        Some(number) => format!("/proc/{thread}/fd/{number}"),
    };
    Some(fs::read_link(link).ok()?.join(path)).filter(|_| call.is_waiting())
}

/// For a thread that sleeps in a call. `None` unless that opens a file.
pub(crate) fn opened_path(thread: Thread, call: &SystemCall) -> Option<PathBuf> {
    let (number, [one, two, three]) = (call.number, call.arguments);
    let arguments = [one, two, three, 0, 0, 0];
    let call =
        Call { id: 0, thread, is_32_bit: false, is_gos: false, number, arguments, listener: None };
    let (Effect::Open(place, _) | Effect::OpenIndirectly(place, _) | Effect::Write(place, _)) =
        effect_of(&call)?
    else {
        return None;
    };
    Some(as_seen_by(thread, path_at(&call, place)?))
}

/// As long as a path can be.
pub(crate) fn string_at(thread: Thread, address: u64) -> Option<PathBuf> {
    let mut bytes = [0; libc::PATH_MAX as usize];
    let memory = fs::File::open(format!("/proc/{}/mem", thread.0)).ok()?;
    let size = memory.read_at(&mut bytes, address).ok()?;
    Some(OsStr::from_bytes(bytes[..size].split(|&it| it == 0).next()?).into())
}

pub(crate) fn as_seen_by(thread: Thread, path: PathBuf) -> PathBuf {
    let own = [("/proc/self", ""), ("/proc/thread-self", ""), ("/dev/fd", "fd")];
    let translate = |(top, part)| {
        Some(Path::new(&format!("/proc/{}/{part}", thread.0)).join(path.strip_prefix(top).ok()?))
    };
    own.into_iter().find_map(translate).unwrap_or(path)
}
