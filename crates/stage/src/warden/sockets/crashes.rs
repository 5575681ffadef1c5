//! Noticing that one of a program's processes has crashed, as a server's worker may while its master goes on.
//!
//! The kernel closes its connections as if it had finished, and only its parent is told otherwise. But just
//! before that it adds to the accounts of the stage's pid namespace, if root has asked it to keep those. A node
//! that is not root can only look at each process as it exits, or since Linux 6.15 afterwards, and so misses
//! one that has lived for only a moment.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use bytes::Buf;
use rustix::event::epoll;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use super::description::Name;
use crate::leash::{FromWarden, SocketNews};
use crate::warden::Warden;
use crate::warden::cell::{self, Cell};
use crate::warden::holdings::duplicate;
use crate::warden::plumbing::mount_detached;
use crate::warden::trace::Thread;

const SIGNALS: [i32; 7] = [
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGILL,
    libc::SIGKILL,
    libc::SIGSEGV,
    libc::SIGSYS,
];
/// For the first version of `struct pidfd_info`, which has a mask first and the exit status last.
const PIDFD_GET_INFO: libc::Ioctl = 0xc040_ff0b;
const PIDFD_INFO_EXIT: i32 = 8;
/// A record of the accounts, and where its exit status is in version 3 and before.
const RECORD_BYTES: usize = 64;
const STATUS_PLACE: usize = 4;
const OLD_STATUS_PLACE: usize = 32;
/// A process that exits frees its memory before it closes its files.
const EXIT_PATIENCE: Duration = Duration::from_secs(2);
/// A crash can be seen before it is in the accounts, and is to be reported once.
const LOOKS_MAX: usize = 2;

pub(super) struct Crashes {
    /// `None` for one that has been seen to exit.
    processes: BTreeMap<i32, Option<OwnedFd>>,
    last_pid: i32,
    /// With how much of it has been read.
    accounts: Option<(File, u64)>,
    /// Readable once one of them has exited.
    exits: OwnedFd,
}

impl Crashes {
    /// It knows of no earlier exit. It goes on with the accounts of an `old` one, since ending those waits for the kernel.
    pub fn new(cell: &Cell, mut old: Option<Self>) -> io::Result<Self> {
        old.iter_mut().try_for_each(Self::skip_accounts)?;
        // Without namespaces this would take over the machine's own accounts.
        cell.factory()?;
        let exits = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        Ok(Self {
            processes: BTreeMap::new(),
            last_pid: 0,
            accounts: old.map_or_else(|| keep_accounts().ok().map(|it| (it, 0)), |it| it.accounts),
            exits,
        })
    }

    pub fn follow_new(&mut self, cell: &Cell) -> io::Result<()> {
        if std::mem::replace(&mut self.last_pid, cell.last_pid()?) != self.last_pid {
            let all = Vec::from_iter(cell.processes()?);
            self.processes.retain(|pid, file| file.is_some() || all.contains(pid));
            for pid in all {
                self.processes.entry(pid).or_insert_with(|| follow(pid, &self.exits));
            }
        }
        Ok(())
    }

    /// For the time in which the program was held. The tools that move it kill children of their own.
    pub fn skip_accounts(&mut self) -> io::Result<()> {
        self.accounts
            .iter_mut()
            .try_for_each(|(file, offset)| file.metadata().map(|it| *offset = it.len()))
    }

    /// Says whether one has crashed since the last look.
    pub fn look(&mut self, cell: &Cell) -> io::Result<bool> {
        self.follow_new(cell)?;
        let mut has_crashed = false;
        for (&pid, file) in &mut self.processes {
            if let Some(status) = file.as_ref().and_then(|file| exit_status(pid, file)) {
                has_crashed |= is_crash(status);
                file.take().map(|file| epoll::delete(&self.exits, file));
            }
        }
        let Some((accounts, offset)) = &mut self.accounts else { return Ok(has_crashed) };
        let (mut record, was) = ([0; RECORD_BYTES], *offset);
        while accounts.read_exact_at(&mut record, *offset).is_ok() {
            *offset += RECORD_BYTES as u64;
            let place = if record[1] == 3 { STATUS_PLACE } else { OLD_STATUS_PLACE };
            has_crashed |= is_crash((&record[place..]).get_i32_ne());
        }
        if *offset > was {
            fallocate(
                accounts,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                0,
                *offset,
            )?;
        }
        Ok(has_crashed)
    }
}

impl Warden {
    pub(in crate::warden) fn report_crashes(&mut self) -> io::Result<()> {
        let is_closing = |(process, thread)| {
            Pid::from_raw(process).is_some_and(cell::is_exiting)
                && Thread(thread).state() != Some('Z')
        };
        let mut has_crashed = false;
        for _ in 0..LOOKS_MAX {
            if !self.sockets.crashes.as_mut().map_or(Ok(false), |it| it.look(&self.cell))? {
                break;
            }
            has_crashed = true;
            self.wait_until(EXIT_PATIENCE, |it| Ok(!it.cell.threads()?.any(is_closing)))?;
        }
        if !has_crashed {
            return Ok(());
        }
        let held = self.cell.processes()?.flat_map(connections_of).collect();
        self.tell(&FromWarden::Sockets(SocketNews::Crashed(held)))
    }
}

impl AsFd for Crashes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.exits.as_fd()
    }
}

fn is_crash(status: i32) -> bool {
    libc::WIFSIGNALED(status) && SIGNALS.contains(&libc::WTERMSIG(status))
}

/// The warden must be in a pid namespace of the stage's own.
fn keep_accounts() -> io::Result<File> {
    let root = mount_detached("tmpfs", &[("mode", "700"), ("size", "16m")])?;
    let path = format!("/proc/self/fd/{}/accounts", root.as_raw_fd());
    let file = File::create_new(&path)?;
    // SAFETY: the path is a C string.
    match unsafe { libc::acct(CString::new(path)?.as_ptr()) } {
        0 => Ok(file),
        _ => Err(io::Error::last_os_error()),
    }
}

fn connections_of(pid: i32) -> impl Iterator<Item = [SocketAddr; 2]> {
    let numbers = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flat_map(cell::numbers);
    numbers.filter_map(move |number| {
        let name = fs::read_link(format!("/proc/{pid}/fd/{number}")).ok()?;
        let socket = name.to_str()?.starts_with("socket:").then(|| duplicate(pid, number))?.ok()?;
        match (Name::of(&socket).canonical(), Name::of_peer(&socket).canonical()) {
            (Name::Ip(ours), Name::Ip(peer)) => Some([ours, peer]),
            _ => None,
        }
    })
}

fn follow(pid: i32, exits: &OwnedFd) -> Option<OwnedFd> {
    let file = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
    epoll::add(exits, &file, epoll::EventData::new_u64(0), epoll::EventFlags::IN).ok()?;
    Some(file)
}

/// `None` until the process has begun to exit, and zero if it is too late to tell.
fn exit_status(pid: i32, file: &OwnedFd) -> Option<i32> {
    let stat = Thread(pid).text("stat");
    let fields = Vec::from_iter(stat.rsplit(')').next()?.split_whitespace());
    if let (Some(flags), Some(status)) = (fields.get(6), fields.get(49)) {
        let is_exiting = flags.parse::<u32>().ok()? & libc::PF_EXITING as u32 != 0;
        return is_exiting.then(|| status.parse().unwrap_or(0));
    }
    let mut info = [0; 16];
    info[0] = PIDFD_INFO_EXIT;
    // SAFETY: the kernel reads and writes as many bytes as the request says, which is all of these.
    unsafe { libc::ioctl(file.as_raw_fd(), PIDFD_GET_INFO, &raw mut info) };
    Some(info[15])
}
