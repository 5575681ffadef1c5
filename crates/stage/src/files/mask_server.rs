//! The process that answers for a stage's masked directories. It denies every name that leads to nothing in sight.
//!
//! A program may take that error for a file's absence, which is right only if the caller lacks the file too. So
//! each path is logged for the client. The kernel asks for one name at a time, and the rest of the path is
//! in the system call in which the thread waits.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use bytes::Buf;
use driftline_twin::trace::Thread;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use crate::files::file_calls::string_at;
use crate::fuse_wire::{self, *};
use crate::moving::parking::has_only;
use crate::supervisor::cell::WARDEN;
use crate::supervisor::inquiry::await_call;
use crate::system_call::SystemCall;
use crate::{Denials, Directory, FileAttributes};

pub(super) enum Entry {
    Directory(Directory),
    Link(PathBuf, FileAttributes),
    /// Of this one the mask knows only the kind, which lets something be mounted on it.
    Hidden(u32),
}

/// All that one file system has, in order. So its root comes first, and has the number 1.
pub(super) struct Outline(Vec<(PathBuf, Entry)>);

/// `ids` are those of the stage's user, unless that is root.
pub(super) fn serve(
    outlines: &[(OwnedFd, Outline)],
    mut log: &File,
    ids: Option<[u32; 2]>,
) -> io::Result<()> {
    let mut logged = Denials::default();
    let mut deny = |thread: i32, path: PathBuf| {
        if thread != WARDEN {
            // The user must not learn what a set-user-ID program looks for.
            let is_users = |it: &Thread| ids.is_none_or(|ids| has_only(*it, ids));
            let call = Some(Thread(thread)).filter(is_users).and_then(await_call);
            let whole = call.as_ref().and_then(|it| complete(&path, Thread(thread), it));
            if let Some(new) = logged.add(whole.unwrap_or(path).into()) {
                log.write_all(&driftline_codec::encode(&new).expect("a path can be encoded")).ok();
            }
        }
    };
    let mut served = Vec::from_iter(outlines);
    while !served.is_empty() {
        let mut watched = Vec::from_iter(served.iter().map(|it| PollFd::new(&it.0, PollFlags::IN)));
        rustix::io::retry_on_intr(|| poll(&mut watched, None))?;
        let mut is_ready =
            Vec::from_iter(watched.iter().map(|it| !it.revents().is_empty())).into_iter();
        served.retain(|(device, outline)| {
            is_ready.next() == Some(false)
                || fuse_wire::serve_one(device, |it| outline.answer(it, &mut deny)).is_ok()
        });
    }
    Ok(())
}

impl Outline {
    pub fn new(entries: impl Iterator<Item = (PathBuf, Entry)>) -> Self {
        Self(Vec::from_iter(BTreeMap::from_iter(entries)))
    }

    fn answer(
        &self,
        Request { opcode, node, thread, body }: Request,
        deny: &mut impl FnMut(i32, PathBuf),
    ) -> Result<Vec<u8>, Errno> {
        if opcode == INIT {
            return Ok(structure(64, &[(0, 7), (4, 31)]));
        }
        let (path, entry) = self.0.get((node as usize).wrapping_sub(1)).ok_or(Errno::NOSYS)?;
        let denied = match (opcode, entry) {
            (LOOKUP, _) => {
                let path = path.join(OsStr::from_bytes(body.strip_suffix(&[0]).unwrap_or(body)));
                if let Ok(index) = self.0.binary_search_by(|it| it.0.cmp(&path)) {
                    let found = index as u32 + 1;
                    let lasting = [(0, found), (16, FOREVER_SECONDS), (24, FOREVER_SECONDS)];
                    let attributes = self.0[index].1.attributes(40, found);
                    return Ok(structure(128, &[&lasting[..], &attributes].concat()));
                }
                path
            }
            (GETATTR, Entry::Directory(_) | Entry::Link(..)) => {
                let fields = [vec![(0, FOREVER_SECONDS)], entry.attributes(16, node)];
                return Ok(structure(104, &fields.concat()));
            }
            (ACCESS, _) if thread == WARDEN => return Ok(Vec::new()),
            (ACCESS, Entry::Directory(it)) => {
                let is_granted = (&body[..]).get_u32_ne() & !it.access == 0;
                return is_granted.then(Vec::new).ok_or(Errno::ACCESS);
            }
            (READLINK, Entry::Link(target, _)) => return Ok(target.as_os_str().as_bytes().into()),
            // A directory is also opened just to walk on from it.
            (OPENDIR, _) => return Ok(structure(16, &[])),
            (RELEASEDIR, _) => return Ok(Vec::new()),
            (STATFS, _) => return Ok(structure(80, &[(44, libc::NAME_MAX as u32)])),
            (ACCESS | GETATTR | SETATTR | OPEN | READDIR, _) => path.clone(),
            _ => return Err(Errno::NOSYS),
        };
        deny(thread, denied);
        // With most other errors, a search of `PATH` would not go on to the next directory.
        Err(Errno::ACCESS)
    }
}

impl Entry {
    /// The fields of a `fuse_attr` that begins at this offset.
    fn attributes(&self, offset: usize, node: u32) -> Vec<(usize, u32)> {
        match self {
            Self::Directory(Directory { attributes, .. }) | Self::Link(_, attributes) => {
                attributes.fields(offset, node)
            }
            Self::Hidden(kind) => vec![(offset, node), (offset + 60, *kind), (offset + 64, 1)],
        }
    }
}

/// The path that the thread's call wants to find, of which the kernel has come as far as `denied`. For a call that
/// makes a file, that is the file's directory. If the call shows no such path, as when a link has led here, `denied` stands for it.
fn complete(denied: &Path, thread: Thread, call: &SystemCall) -> Option<PathBuf> {
    let name = denied.file_name()?;
    let rest = |path: PathBuf| {
        let after_name = || {
            let mut parts = path.iter();
            parts.find(|it| *it == name).map(|_| parts.as_path())
        };
        path.strip_prefix(denied).ok().or_else(after_name).map(|it| denied.join(it))
    };
    let path = call.arguments.iter().find_map(|&it| rest(string_at(thread, it)?));
    let path = PathBuf::from_iter(path.as_deref().unwrap_or(denied).components());
    let directory = path.parent().filter(|_| makes_a_file(call)).map(PathBuf::from);
    Some(directory.unwrap_or(path))
}

fn makes_a_file(&SystemCall { number, arguments }: &SystemCall) -> bool {
    let creates = |index: usize| arguments[index] & libc::O_CREAT as u64 != 0;
    match number {
        libc::SYS_openat => creates(2),
        libc::SYS_mkdirat | libc::SYS_mknodat | libc::SYS_symlinkat => true,
        libc::SYS_renameat | libc::SYS_renameat2 | libc::SYS_linkat => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => creates(1),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_creat | libc::SYS_mkdir | libc::SYS_mknod => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename | libc::SYS_link | libc::SYS_symlink => true,
        _ => false,
    }
}
