//! Seeing every name that a program uses at the top of its own `TMPDIR`, however it is linked.
//!
//! The kernel reports no failed lookup, but an overlay asks its lower layer for each name that the upper
//! one lacks, and again before it removes one. So the stage's tmpfs is laid over an empty directory on FUSE.
//! No other path costs anything, and neither does a read or a write. The warden uses the directory itself,
//! so the process outside the stage serves that layer. It writes what it is asked to a log that never makes it wait.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{
    AtFlags, CWD, FallocateFlags, MemfdFlags, Mode, OFlags, SealFlags, fallocate, fcntl_add_seals,
    memfd_create, open, statat,
};
use rustix::io::Errno;
use rustix::mount::{MountFlags, MoveMountFlags, mount, move_mount};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::emptied;
use super::safekeeping::Safekeeping;
use crate::fuse_wire::{self, *};
use crate::protocol::leash::{KeepSwitch, Leash};
use crate::protocol::tmpdir::{LINKS, WAY_BACK};
use crate::supervisor::cell::{self, Cell};
use crate::supervisor::plumbing::mount_fuse;
use crate::supervisor::user::User;
use crate::{NameUse, TemporaryNames, Tmpdir};

/// The lower layer has its root and these. Any other node is a link, and has the number of a stage's directory.
const TMPDIR_NODE: u32 = 2;
const WAY_BACK_NODE: u32 = 3;
/// A link in the place of another stage's directory, which the program could otherwise make where nobody would find it.
const OTHERS_NODE: u32 = 4;
/// The same, if that directory or this stage's does not stand for this stage's caller's.
const DEAD_END_NODE: u32 = 5;
const DEAD_END: &str = "/proc/another-stage";
/// Of the log, which counts against no quota.
const REPORT_BYTES: u64 = 128 << 10;
const BACKLOG_BYTES_MAX: u64 = 32 << 20;
const FOREVER_SECONDS: u32 = i32::MAX as u32;

/// The warden's end of the log.
pub(crate) struct Lookups {
    log: File,
    read_bytes: u64,
    /// The last `take` has left some.
    pub is_behind: bool,
    /// What every report starts from.
    blank: TemporaryNames,
    pub keep_switch: KeepSwitch,
}

/// The server.
pub(crate) struct LowerLayer {
    device: OwnedFd,
    /// Of the stage's directory.
    name: Vec<u8>,
    /// Where the path of another stage's leads. Each stands for the caller's.
    for_others: Vec<u8>,
    uid: u32,
    /// The same directory in the upper layer.
    upper: OwnedFd,
    log: File,
}

#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    Absent(&'a [u8]),
    Present(&'a [u8]),
    Listed,
}

impl Lookups {
    /// Covers the tmpfs at `top`, which holds only the empty `tmpdir`, with an overlay that looks the same.
    /// The program may have the `callers` directory all the same.
    pub fn watch(
        top: &Path,
        tmpdir: &Path,
        callers: Option<&Path>,
        flags: MountFlags,
        cell: &Cell,
        user: &User,
        blank: TemporaryNames,
    ) -> io::Result<Self> {
        let name =
            tmpdir.strip_prefix(top).ok().and_then(|it| it.iter().next()).ok_or(Errno::INVAL)?;
        let [lower, upper, work] = ["lower", "upper", "work"].map(|it| top.join(it));
        [&lower, &upper, &work].into_iter().try_for_each(fs::create_dir)?;
        fs::set_permissions(&upper, fs::Permissions::from_mode(0o755))?;
        let directory = open(tmpdir, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        fs::rename(top.join(name), upper.join(name))?;
        let places = [
            tmpdir,
            callers.unwrap_or(if blank.is_asked_for { DEAD_END.as_ref() } else { tmpdir }),
        ];
        let lookups = Self::mount_layer(&lower, places, directory, cell, user, blank)?;
        let [lower, upper, work] = [&lower, &upper, &work].map(|it| it.display());
        let rights = if geteuid().is_root() { "" } else { ",userxattr" };
        // With `xino`, all files have one device, and the inode numbers of the tmpfs.
        let options =
            format!("lowerdir={lower},upperdir={upper},workdir={work},xino=on,index=off{rights}");
        mount("overlay", top, "overlay", flags, &*std::ffi::CString::new(options)?)?;
        Ok(lookups)
    }

    /// For a stage that has its caller's directory, and so can miss only those of other stages.
    pub fn watch_way_back(
        way_back: &Path,
        callers: &Path,
        cell: &Cell,
        user: &User,
        blank: TemporaryNames,
    ) -> io::Result<Self> {
        fs::create_dir(way_back)?;
        let directory = open(way_back, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        // It has nothing to hand over.
        let blank = TemporaryNames { is_asked_for: true, ..blank };
        Self::mount_layer(way_back, [way_back, callers], directory, cell, user, blank)
    }

    /// `directory` is `tmpdir` in the upper layer.
    fn mount_layer(
        at: &Path,
        [tmpdir, for_others]: [&Path; 2],
        directory: OwnedFd,
        cell: &Cell,
        user: &User,
        blank: TemporaryNames,
    ) -> io::Result<Self> {
        let log = memfd_create("lookups", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        let (device, root) = mount_fuse(libc::S_IFDIR)?;
        let keep_switch = KeepSwitch::new(&(&user.warrant, blank.directory))?;
        cell.serve_lower_layer(
            [tmpdir.file_name().ok_or(Errno::INVAL)?, for_others.as_os_str()].map(OsStr::as_bytes),
            user.warrant.owner.uid,
            &[directory.as_fd(), keep_switch.0.as_fd(), device.as_fd(), log.as_fd()],
        )?;
        // What follows waits for the server, and must fail if that dies.
        drop(device);
        move_mount(&root, "", CWD, at, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?;
        Ok(Self { log: log.into(), read_bytes: 0, is_behind: false, blank, keep_switch })
    }

    /// What has happened since the last call. If the rest `may_wait`, that is only what a report has room for.
    pub fn take(&mut self, may_wait: bool) -> io::Result<Option<TemporaryNames>> {
        let unread = self.log.metadata()?.len().saturating_sub(self.read_bytes);
        self.is_behind = may_wait && (REPORT_BYTES + 1..BACKLOG_BYTES_MAX).contains(&unread);
        let mut bytes = vec![0; if self.is_behind { REPORT_BYTES } else { unread } as usize];
        if bytes.is_empty() {
            return Ok(None);
        }
        self.log.read_exact_at(&mut bytes, self.read_bytes)?;
        let (mut report, mut unread) = (self.blank.clone(), &bytes[..]);
        // The last entry may be half written.
        while let Ok((entry, rest)) = postcard::take_from_bytes(unread) {
            unread = rest;
            match entry {
                Entry::Absent(name) => {
                    report.names.insert((OsStr::from_bytes(name).into(), NameUse::Sought));
                }
                Entry::Present(name) => {
                    report.names.insert((OsStr::from_bytes(name).into(), NameUse::Made));
                    report.names.remove(&(OsStr::from_bytes(name).into(), NameUse::Sought));
                }
                Entry::Listed => report.is_listed = true,
            }
        }
        self.read_bytes += (bytes.len() - unread.len()) as u64;
        let free = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.log, free, 0, self.read_bytes).ok();
        Ok(Some(report))
    }

    /// A report with nothing in it.
    pub fn blank(&self) -> TemporaryNames {
        self.blank.clone()
    }

    /// Nobody will read the log any more.
    pub fn close(&self) -> io::Result<()> {
        Ok(fcntl_add_seals(&self.log, SealFlags::GROW)?)
    }
}

impl LowerLayer {
    /// Returns once `other` has news. The layer's files come from the `warden`, if it wants one.
    pub fn serve_until(
        layer: &mut Option<Self>,
        safekeeping: &mut Option<Safekeeping>,
        warden: &Leash,
        other: &OwnedFd,
    ) -> io::Result<()> {
        loop {
            let ours = layer.as_ref().map_or(warden.as_fd(), |it| it.device.as_fd());
            let mut watched =
                [other.as_fd(), ours].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            rustix::io::retry_on_intr(|| poll(&mut watched, None))?;
            if !watched[0].revents().is_empty() {
                return Ok(());
            } else if layer.is_some() {
                layer.take_if(|it| {
                    fuse_wire::serve_one(&it.device, |asked| it.answer(asked)).is_err()
                });
            } else {
                let (([name, for_others], uid), files) = warden.await_message()?;
                let mut files = files.into_iter();
                let (upper, switch) = files.next().zip(files.next()).ok_or(Errno::MFILE)?;
                *safekeeping =
                    Some(Safekeeping { tmpdir: upper.try_clone()?, switch: switch.into() });
                let rest = files.next().zip(files.next());
                *layer = rest.map(|(device, log)| Self {
                    device,
                    name,
                    for_others,
                    uid,
                    upper,
                    log: log.into(),
                });
            }
        }
    }

    fn answer(&self, Request { opcode, node, thread, body }: Request) -> Result<Vec<u8>, Errno> {
        let is_programs = node == TMPDIR_NODE && thread != cell::WARDEN;
        let mode =
            |node| if node > WAY_BACK_NODE { libc::S_IFLNK | 0o777 } else { libc::S_IFDIR | 0o755 };
        match opcode {
            INIT => Ok(structure(64, &[(0, 7), (4, 31)])),
            LOOKUP if node != TMPDIR_NODE => {
                let found = self.find_above(body.strip_suffix(&[0]).unwrap_or(body))?;
                let lasting = [(0, found), (16, FOREVER_SECONDS), (24, FOREVER_SECONDS)];
                Ok(structure(128, &[lasting, [(40, found), (100, mode(found)), (104, 2)]].concat()))
            }
            LOOKUP => {
                if let (true, [name @ .., 0]) = (is_programs, body) {
                    self.record(&match statat(&self.upper, name, AtFlags::SYMLINK_NOFOLLOW) {
                        Ok(_) => Entry::Present(name),
                        Err(_) => Entry::Absent(name),
                    });
                }
                Err(Errno::NOENT)
            }
            GETATTR => {
                Ok(structure(104, &[(0, FOREVER_SECONDS), (16, node), (76, mode(node)), (80, 2)]))
            }
            READLINK if node == OTHERS_NODE => Ok(self.for_others.clone()),
            READLINK if node == DEAD_END_NODE => Ok(DEAD_END.into()),
            READLINK => Ok(Tmpdir::link_of(node).into_os_string().into_encoded_bytes()),
            OPENDIR => {
                if is_programs {
                    self.record(&Entry::Listed);
                }
                Ok(structure(16, &[]))
            }
            READDIR | RELEASEDIR => Ok(Vec::new()),
            STATFS => Ok(structure(80, &[(44, libc::NAME_MAX as u32)])),
            _ => Err(Errno::NOSYS),
        }
    }

    /// Another stage's directory is reported by the whole path of its link, which no name in a directory can be.
    fn find_above(&self, name: &[u8]) -> Result<u32, Errno> {
        if name == self.name {
            return Ok(TMPDIR_NODE);
        } else if name == WAY_BACK.as_bytes() {
            return Ok(WAY_BACK_NODE);
        }
        let number = Tmpdir::number_of(OsStr::from_bytes(name)).ok_or(Errno::NOENT)?;
        let for_others = Path::new(OsStr::from_bytes(&self.for_others));
        let has_callers = self.name == WAY_BACK.as_bytes()
            || for_others != Path::new(DEAD_END) && !Tmpdir::is_a_stages(for_others);
        // A directory that was asked for has never stood for the caller's.
        let is_on_way_back = name == Tmpdir::name_of(number).as_bytes();
        // Only a stage that has its caller's directory can follow the way back.
        if has_callers
            && is_on_way_back
            && number > DEAD_END_NODE
            && Tmpdir::link_of(number).is_symlink()
        {
            return Ok(number);
        }
        // The client's verdict would come too late for what the program does to the caller's own files.
        let is_dead_end = for_others == Path::new(DEAD_END)
            || has_callers && !(is_on_way_back && emptied::includes(self.uid, number, for_others));
        // A program that meets a dead end may have meant to make a file.
        let entry = if is_dead_end { Entry::Present } else { Entry::Absent };
        self.record(&entry(&[LINKS.as_bytes(), b"/", name].concat()));
        Ok(if is_dead_end { DEAD_END_NODE } else { OTHERS_NODE })
    }

    /// This fails only once the log is closed.
    fn record(&self, entry: &Entry) {
        (&self.log).write_all(&postcard::to_stdvec(entry).expect("entries can be encoded")).ok();
    }
}
