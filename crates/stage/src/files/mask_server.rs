//! The process that answers for a stage's masked directories, by what the caller has described of them.
//!
//! A name that the caller lacked is absent, and any other that leads to nothing in sight is denied. A program may
//! take either for a file's absence, so each is logged, and the caller checks it against its own files.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use bytes::Buf;
use driftline_twin::trace::Thread;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use crate::files::sought::Sought;
use crate::fuse_wire::{self, *};
use crate::moving::criu::Criu;
use crate::moving::mapping::Mapping;
use crate::moving::parking::has_only;
use crate::protocol::activity::Miss;
use crate::protocol::description::{ATTRIBUTE, Link};
use crate::supervisor::cell::WARDEN;
use crate::supervisor::inquiry::await_call;
use crate::{Denials, Directory, Plan};

/// The requests that need the file itself.
const USES: [u32; 9] =
    [ACCESS, GETATTR, SETATTR, OPEN, READDIR, READLINK, STATFS, SETXATTR, REMOVEXATTR];
/// Those that change the names in a directory.
const CHANGES: [u32; 10] =
    [CREATE, TMPFILE, MKNOD, MKDIR, SYMLINK, LINK, UNLINK, RMDIR, RENAME, RENAME2];

pub(super) enum Entry {
    Directory(Directory),
    /// The node has the same.
    Link(Link),
    /// Only the caller's word says where it leads, so nothing follows it that has more than the user's rights.
    CallersLink(Link),
    /// Of this one the mask knows only the kind, which lets something be mounted on it.
    Hidden(u32),
}

/// All that one file system has, in order. So its root comes first, and has the number 1.
pub(super) struct Outline(Vec<(PathBuf, Entry)>);

struct Server<'a> {
    plan: &'a Plan,
    log: &'a File,
    logged: Denials,
    /// Those of the stage's user, unless that is root.
    ids: Option<[u32; 2]>,
}

pub(super) fn serve(
    outlines: &[(OwnedFd, Outline)],
    plan: &Plan,
    log: &File,
    ids: Option<[u32; 2]>,
) -> io::Result<()> {
    let mut server = Server { plan, log, logged: Denials::default(), ids };
    let mut served = Vec::from_iter(outlines);
    while !served.is_empty() {
        let mut watched = Vec::from_iter(served.iter().map(|it| PollFd::new(&it.0, PollFlags::IN)));
        rustix::io::retry_on_intr(|| poll(&mut watched, None))?;
        let mut is_ready =
            Vec::from_iter(watched.iter().map(|it| !it.revents().is_empty())).into_iter();
        served.retain(|(device, outline)| {
            is_ready.next() == Some(false)
                || fuse_wire::serve_one(device, |it| server.answer(outline, &it)).is_ok()
        });
    }
    Ok(())
}

impl Outline {
    /// Of two entries for one path, the later counts.
    pub fn new(entries: impl Iterator<Item = (PathBuf, Entry)>) -> Self {
        Self(Vec::from_iter(BTreeMap::from_iter(entries)))
    }

    pub fn has_callers_link(&self) -> bool {
        self.0.iter().any(|it| matches!(it.1, Entry::CallersLink(_)))
    }
}

impl Server<'_> {
    fn answer(&mut self, outline: &Outline, request: &Request) -> Result<Vec<u8>, Errno> {
        let &Request { opcode, node, thread, mut body, .. } = request;
        if opcode == INIT {
            return Ok(structure(64, &[(0, 7), (4, 31)]));
        }
        let (path, entry) = outline.0.get((node as usize).wrapping_sub(1)).ok_or(Errno::NOSYS)?;
        match (opcode, entry) {
            (LOOKUP, _) => {
                let name = OsStr::from_bytes(body.strip_suffix(&[0]).unwrap_or(body));
                let path = path.join(name);
                let Ok(index) = outline.0.binary_search_by(|it| it.0.cmp(&path)) else {
                    return Err(self.miss(request, path));
                };
                let found = index as u32 + 1;
                let lasting = [(0, found), (16, FOREVER_SECONDS), (24, FOREVER_SECONDS)];
                let attributes = outline.0[index].1.attributes(40, found);
                Ok(structure(128, &[&lasting[..], &attributes].concat()))
            }
            (GETATTR, Entry::Directory(_) | Entry::Link(_) | Entry::CallersLink(_)) => {
                let fields = [vec![(0, FOREVER_SECONDS)], entry.attributes(16, node)];
                Ok(structure(104, &fields.concat()))
            }
            (ACCESS, _) if thread == WARDEN => Ok(Vec::new()),
            (ACCESS, Entry::Directory(it)) => {
                it.grants(body.get_i32_ne()).then(Vec::new).ok_or(Errno::ACCESS)
            }
            (READLINK, Entry::Link(it)) => Ok(it.target.as_bytes().into()),
            (READLINK, Entry::CallersLink(it)) if self.has_only_users_rights(request) => {
                Ok(it.target.as_bytes().into())
            }
            (GETXATTR, _) => self.pass_on_description(body),
            // A directory is also opened just to walk on from it.
            (OPENDIR, _) => Ok(structure(16, &[])),
            (RELEASEDIR, _) => Ok(Vec::new()),
            // CRIU asks that of each process's root.
            (STATFS, _) if is_wardens(thread) => Ok(structure(80, &[(44, libc::NAME_MAX as u32)])),
            // The caller's kernel refuses that too.
            (_, Entry::Directory(it)) if CHANGES.contains(&opcode) && !it.grants(libc::W_OK) => {
                Err(Errno::ACCESS)
            }
            _ if USES.contains(&opcode) || CHANGES.contains(&opcode) => {
                Err(self.deny(thread, path.clone()))
            }
            _ => Err(Errno::NOSYS),
        }
    }

    /// The kernel asks for one name at a time. What the thread wants with it is in the call in which it waits.
    fn miss(&mut self, request: &Request, path: PathBuf) -> Errno {
        let thread = Thread(request.thread);
        // The user must not learn what a set-user-ID program looks for, nor make it believe that a file is absent.
        let is_users = thread.0 != WARDEN && self.has_only_users_rights(request);
        let call = is_users.then(|| await_call(thread)).flatten();
        let sought =
            call.map_or_else(|| Sought::unknown(&path), |it| Sought::by(thread, &it, &path));
        let is_present = self.plan.callers_description.has(&path);
        // A call that makes a file goes on to ask for that.
        if is_present == Some(false) && self.has_users_ids(request) && !sought.is_linked {
            self.log(thread.0, Miss::Absent, path);
            return Errno::NOENT;
        }
        if !is_users && is_wardens(thread.0) {
            return Errno::ACCESS;
        }
        let needed = sought.needed((is_present == Some(true)).then_some(&path));
        // It goes on to the next directory after either error, so a denial would protect nothing.
        if is_users && is_in_loader(thread) == Some(true) {
            self.log(thread.0, Miss::Absent, needed);
            return Errno::NOENT;
        }
        self.deny(thread.0, needed)
    }

    fn deny(&mut self, thread: i32, path: PathBuf) -> Errno {
        self.log(thread, Miss::Refused, path);
        // With most other errors, a search of `PATH` would not go on to the next directory.
        Errno::ACCESS
    }

    fn log(&mut self, thread: i32, miss: Miss, path: PathBuf) {
        if let Some(new) = (thread != WARDEN).then(|| self.logged.add(miss, path.into())).flatten()
        {
            let entry = driftline_codec::encode(&new).expect("a path can be encoded");
            self.log.write_all(&entry).ok();
        }
    }

    fn has_users_ids(&self, request: &Request) -> bool {
        self.ids.is_none_or(|it| it == request.ids)
    }

    /// The warden takes the user's ids to follow a path of the program's. Its tools have capabilities besides.
    fn has_only_users_rights(&self, request: &Request) -> bool {
        match request.thread {
            WARDEN => self.has_users_ids(request),
            thread => self.ids.is_none_or(|ids| has_only(Thread(thread), ids)),
        }
    }

    /// See [`ATTRIBUTE`].
    fn pass_on_description(&self, mut body: &[u8]) -> Result<Vec<u8>, Errno> {
        let (room, _padding) = (body.get_u32_ne(), body.get_u32_ne());
        if body.strip_suffix(&[0]) != Some(ATTRIBUTE.as_bytes()) {
            return Err(Errno::OPNOTSUPP);
        }
        let all = (&self.plan.callers_directories, &self.plan.callers_description);
        driftline_codec::encode(&all)
            .ok()
            .filter(|it| it.len() <= room as usize)
            .ok_or(Errno::RANGE)
    }
}

/// Whether it is the warden, or the CRIU that moves the program. A process that is being restored still runs that.
fn is_wardens(thread: i32) -> bool {
    // The node may start it by way of a script.
    let is_criu = |it: PathBuf| {
        it.ends_with("criu") || Criu::find().and_then(fs::canonicalize).is_ok_and(|ours| ours == it)
    };
    thread == WARDEN || fs::read_link(format!("/proc/{thread}/exe")).is_ok_and(is_criu)
}

/// Whether the dynamic loader has made the call in which the thread sleeps.
fn is_in_loader(thread: Thread) -> Option<bool> {
    let shown = thread.text("syscall");
    let counter = u64::from_str_radix(shown.trim_end().rsplit_once(" 0x")?.1, 16).ok()?;
    let maps = fs::read(format!("/proc/{}/maps", thread.0)).ok()?;
    let file_at = |address| Mapping::all_in(&maps).find(|it| it.range.contains(&address));
    let loader = file_at(thread.auxiliary(libc::AT_BASE)?)?;
    // The loader of musl is its C library too, and so makes all calls.
    let is_only_loader = loader.path.file_name()?.as_bytes().starts_with(b"ld-linux");
    Some(is_only_loader && file_at(counter)?.identity() == loader.identity())
}

impl Entry {
    /// The fields of a `fuse_attr` that begins at this offset.
    fn attributes(&self, offset: usize, node: u32) -> Vec<(usize, u32)> {
        match self {
            Self::Directory(Directory { attributes, .. })
            | Self::Link(Link { attributes, .. })
            | Self::CallersLink(Link { attributes, .. }) => attributes.fields(offset, node),
            Self::Hidden(kind) => vec![(offset, node), (offset + 60, *kind), (offset + 64, 1)],
        }
    }
}
