//! The process that serves `/proc/PID/stat` of each process that has moved: the kernel's own line, with the
//! start time that `start_times` has brought along.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::Path;

use bytes::Buf;
use driftline_twin::procfs;
use driftline_twin::trace::Thread;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Access, AtFlags, Mode, OFlags, Stat, accessat, open, openat, statat};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{
    CapabilitySet, CapabilitySets, LinkNameSpaceType, capabilities, move_into_link_name_space,
    set_capabilities,
};

use crate::FileAttributes;
use crate::fuse_wire::{self, *};
use crate::protocol::leash::Leash;
use crate::supervisor::user::User;

/// The start time's place among the fields that follow the process's name.
const FIELD: usize = 19;
const ROOT: u32 = 1;

struct Server<'a> {
    /// A `/proc` in which nothing is covered.
    bare: &'a Path,
    user: &'a User,
    /// The warden sends the start times here before any process runs, and does not wait until they are read.
    warden: &'a Leash,
    start_times: BTreeMap<i32, u64>,
    /// By pid, which is also the number of the file.
    covered: BTreeMap<u32, Covered>,
    /// For each opening, the line as it was when that was last read from its start.
    lines: BTreeMap<u32, Vec<u8>>,
    openings: u32,
}

struct Covered {
    /// The process's own in the bare `/proc`. It never comes to mean a later one with the same pid.
    directory: OwnedFd,
    /// Of the kernel's file, when that was last found.
    attributes: Stat,
}

/// Only the warden looks names up. The kernel keeps each, so a later process with the same pid needs another `number`.
pub(super) fn name(pid: i32, number: u64) -> String {
    format!("{pid}.{number}")
}

/// Where it is in a line of that file.
pub(super) fn start_time(line: &[u8]) -> Option<Range<usize>> {
    let name_end = memchr::memrchr(b')', line)?;
    let mut blanks = (name_end..line.len()).filter(|&at| line[at] == b' ');
    Some(blanks.nth(FIELD)? + 1..blanks.next()?)
}

pub(super) fn serve(device: &OwnedFd, warden: &Leash, bare: &Path, user: &User) -> io::Result<()> {
    if let Some(namespace) = user.namespace() {
        move_into_link_name_space(namespace, Some(LinkNameSpaceType::User))?;
    }
    // It has a descriptor for each process.
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    let (start_times, covered, lines) = Default::default();
    let mut server = Server { bare, user, warden, start_times, covered, lines, openings: 0 };
    loop {
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(device, PollFlags::IN)], None))?;
        fuse_wire::serve_one(device, |it| server.answer(it))?;
    }
}

impl Server<'_> {
    fn answer(&mut self, request: Request) -> Result<Vec<u8>, Errno> {
        let Request { opcode, node, thread, mut body, .. } = request;
        Ok(match opcode {
            INIT => structure(64, &[(0, 7), (4, 31)]),
            LOOKUP if thread == crate::supervisor::cell::WARDEN => {
                let name = str::from_utf8(body).map_err(|_| Errno::NOENT)?.trim_end_matches('\0');
                let (pid, _) = name.split_once('.').ok_or(Errno::NOENT)?;
                let pid = pid.parse().map_err(|_| Errno::NOENT)?;
                let directory =
                    open(self.bare.join(format!("{pid}")), OFlags::PATH, Mode::empty())?;
                let attributes = statat(&directory, "stat", AtFlags::empty())?;
                self.covered.insert(pid, Covered { directory, attributes });
                let lasting = vec![(0, pid), (16, FOREVER_SECONDS)];
                structure(
                    128,
                    &[lasting, FileAttributes::from(attributes).fields(40, pid)].concat(),
                )
            }
            GETATTR if node == ROOT => structure(
                104,
                &[(0, FOREVER_SECONDS), (16, node), (76, libc::S_IFDIR | 0o111), (80, 1)],
            ),
            // The kernel is not to keep these, since the owner follows the process's ids.
            GETATTR => {
                let it = self.covered.get_mut(&node).ok_or(Errno::NOENT)?;
                it.attributes =
                    statat(&it.directory, "stat", AtFlags::empty()).unwrap_or(it.attributes);
                structure(104, &FileAttributes::from(it.attributes).fields(16, node))
            }
            ACCESS => {
                let (it, wanted) =
                    (self.covered.get(&node).ok_or(Errno::NOENT)?, body.get_u32_ne());
                let ask = || {
                    accessat(
                        &it.directory,
                        "stat",
                        Access::from_bits_retain(wanted),
                        AtFlags::EACCESS,
                    )
                };
                self.with_rights_of(thread, ask).ok_or(Errno::ACCESS)?.map(|()| Vec::new())?
            }
            STATFS => structure(80, &[(44, libc::NAME_MAX as u32)]),
            OPEN if body.get_i32_ne() & libc::O_ACCMODE == libc::O_RDONLY => {
                self.openings = self.openings.wrapping_add(1);
                structure(16, &[(0, self.openings), (8, DIRECT_IO)])
            }
            READ => {
                let (opening, offset) = (body.get_u64_ne() as u32, body.get_u64_ne() as usize);
                if offset == 0 || !self.lines.contains_key(&opening) {
                    if let Some((times, _)) = self.warden.receive().map_err(|_| Errno::IO)? {
                        self.start_times = times;
                    }
                    self.lines.insert(opening, self.line(node, thread).ok_or(Errno::SRCH)?);
                }
                let rest = self.lines[&opening].iter().skip(offset);
                rest.take(body.get_u32_ne() as usize).copied().collect()
            }
            RELEASE => {
                self.lines.remove(&(body.get_u64_ne() as u32));
                Vec::new()
            }
            LOOKUP | OPEN | OPENDIR | SETATTR => return Err(Errno::ACCESS),
            _ => return Err(Errno::NOSYS),
        })
    }

    fn line(&self, pid: u32, reader: i32) -> Option<Vec<u8>> {
        let covered = self.covered.get(&pid)?;
        let read =
            || procfs::read_all(openat(&covered.directory, "stat", OFlags::RDONLY, Mode::empty())?);
        let mut line = self.with_rights_of(reader, read)?.ok()?;
        if let Some(shown) = self.start_times.get(&pid.cast_signed()) {
            line.splice(start_time(&line)?, shown.to_string().into_bytes());
        }
        Some(line)
    }

    /// The kernel shows a process's addresses only to a reader that may trace it.
    fn with_rights_of<T>(&self, reader: i32, work: impl FnOnce() -> T) -> Option<T> {
        let status = Thread(reader).text("status");
        let last = |name| status.lines().find(|it| it.starts_with(name))?.rsplit('\t').next();
        let id = |name| last(name).and_then(|it| it.parse().ok());
        let (uid, gid) = id("Uid:").zip(id("Gid:"))?;
        let its = CapabilitySet::from_bits_retain(u64::from_str_radix(last("CapEff:")?, 16).ok()?);
        let its = if self.user.has_in_namespace(reader) { its } else { CapabilitySet::empty() };
        let ours = capabilities(None).ok()?;
        // SAFETY: each call takes a number, and returns the one before.
        let (gid, uid) = unsafe { (libc::setfsgid(gid), libc::setfsuid(uid)) };
        let lowered = CapabilitySets { effective: its & ours.permitted, ..ours };
        let result = set_capabilities(None, lowered).ok().map(|()| work());
        set_capabilities(None, ours).ok();
        // SAFETY: as above.
        unsafe { (libc::setfsuid(uid.cast_unsigned()), libc::setfsgid(gid.cast_unsigned())) };
        result
    }
}
