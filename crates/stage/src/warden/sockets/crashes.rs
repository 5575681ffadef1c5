//! Noticing that one of a program's processes has crashed or failed, as a server's worker may while its master goes on.
//!
//! The kernel closes its connections as if it had finished, and only its parent is told otherwise. The preloaded
//! library announces an exit with a failure, while the process still has them. Nothing announces a crash. But just
//! before the closes the kernel adds to the accounts of the stage's pid namespace, if root has asked it to keep
//! those. A node that is not root can only look at each process as it exits, or since Linux 6.15 afterwards.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use bytes::Buf;
use rustix::event::epoll;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::{Pid, PidfdFlags, geteuid, pidfd_open};

use super::queue::has_shut_writing;
use crate::leash::{Connections, FromWarden, SocketNews};
use crate::preload::layout::FAILURE_DESCRIPTOR;
use crate::socket_calls::Ends;
use crate::warden::Warden;
use crate::warden::cell::{self, Cell};
use crate::warden::filter::{Call, Rule, When};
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
/// A parent that has computed for this long without closing its copy of a child's connection means to keep it.
const CLOSING_TIME: Duration = Duration::from_millis(10);
/// A crash can be seen before it is in the accounts, and is to be reported once.
const LOOKS_MAX: usize = 2;

/// The calls that `note_process` is to hear. A child of the GNU C library's `fork` begins with the second, and so
/// is followed before it can crash.
pub(super) fn rules() -> impl Iterator<Item = Rule> {
    let birth = (libc::SYS_set_robust_list, When::IsNoTwins);
    let failure = (libc::SYS_close, When::Is(0, FAILURE_DESCRIPTOR));
    [failure].into_iter().chain((!geteuid().is_root()).then_some(birth))
}

pub(super) struct Crashes {
    /// `None` for one that has been seen to exit.
    processes: BTreeMap<i32, Option<OwnedFd>>,
    last_pid: i32,
    /// With how much of it has been read.
    accounts: Option<(File, u64)>,
    /// Readable once one of them has exited.
    exits: OwnedFd,
    /// The program is being restored. The accounts then have the tools' children, and its zombies are old news.
    pub is_arriving: bool,
}

impl Crashes {
    pub fn new(cell: &Cell) -> io::Result<Self> {
        // Without namespaces this would take over the machine's own accounts.
        cell.factory()?;
        let exits = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        Ok(Self {
            processes: BTreeMap::new(),
            last_pid: 0,
            accounts: keep_accounts().ok().map(|it| (it, 0)),
            exits,
            is_arriving: false,
        })
    }

    pub fn follow_new(&mut self, cell: &Cell) -> io::Result<()> {
        if std::mem::replace(&mut self.last_pid, cell.last_pid()?) != self.last_pid {
            let all = Vec::from_iter(cell.processes()?);
            self.processes.retain(|pid, file| file.is_some() || all.contains(pid));
            for pid in all {
                let is_old =
                    || self.is_arriving && Pid::from_raw(pid).is_some_and(cell::is_exiting);
                self.processes
                    .entry(pid)
                    .or_insert_with(|| if is_old() { None } else { follow(pid, &self.exits) });
            }
        }
        Ok(())
    }

    /// For the time in which the program was held. The tools that move it kill children of their own.
    fn skip_accounts(&mut self) -> io::Result<()> {
        self.accounts
            .iter_mut()
            .try_for_each(|(file, offset)| file.metadata().map(|it| *offset = it.len()))
    }

    /// The program is about to go on, after a dump or an arrival.
    pub fn resume(&mut self, cell: &Cell) -> io::Result<()> {
        self.follow_new(cell)?;
        self.is_arriving = false;
        self.skip_accounts()
    }

    /// Says whether one has crashed since the last look.
    pub fn look(&mut self, cell: &Cell) -> io::Result<bool> {
        self.follow_new(cell)?;
        if self.is_arriving {
            self.skip_accounts()?;
        }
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
    /// The thread waits in one of the calls of the `rules`.
    pub(super) fn note_process(&mut self, call: &Call) -> io::Result<()> {
        if call.number != libc::SYS_close || call.arguments[1] == 0 {
            return self.sockets.crashes.iter_mut().try_for_each(|it| it.follow_new(&self.cell));
        }
        let Some(failing) = call.thread.first() else { return Ok(()) };
        let open = sockets_of(failing.0).filter(|it| !has_shut_writing(it));
        let mut abandoned: Connections = open.filter_map(Ends::of).collect();
        if abandoned.is_empty() {
            return Ok(());
        }
        let lives = |&it: &i32| it != failing.0 && !Pid::from_raw(it).is_some_and(cell::is_exiting);
        let others = Vec::from_iter(self.cell.processes()?.filter(lives));
        let kept = self.kept_by(others, |it| abandoned.contains(it))?;
        abandoned.retain(|it| !kept.contains(it));
        self.tell(&FromWarden::Sockets(SocketNews::Abandoned(abandoned)))
    }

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
        let all = Vec::from_iter(self.cell.processes()?);
        let held = self.kept_by(all, |_| true)?;
        self.tell(&FromWarden::Sockets(SocketNews::Crashed(held)))
    }

    /// The connections of those processes that have one that `matters`. A child can die before its parent has had a
    /// core on which to close its copy, so the threads that are running first get one.
    fn kept_by(
        &mut self,
        mut processes: Vec<i32>,
        matters: impl Fn(&Ends) -> bool,
    ) -> io::Result<Connections> {
        let connections = |&pid: &i32| sockets_of(pid).filter_map(Ends::of);
        processes.retain(|it| connections(it).any(|it| matters(&it)));
        let threads = self.cell.threads()?.filter(|it| processes.contains(&it.0));
        let mut running =
            Vec::from_iter(threads.filter_map(|it| Some((it.1, time_if_running(it.1)?))));
        self.wait_until(EXIT_PATIENCE, |_| {
            running.retain(|&(it, then)| {
                time_if_running(it).is_some_and(|now| now < then + CLOSING_TIME)
            });
            Ok(running.is_empty())
        })?;
        Ok(processes.iter().flat_map(connections).collect())
    }
}

impl AsFd for Crashes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.exits.as_fd()
    }
}

/// A healthy server ends its helpers by such signals as `SIGTERM` and `SIGPIPE` all the time.
fn is_crash(status: i32) -> bool {
    libc::WIFSIGNALED(status) && SIGNALS.contains(&libc::WTERMSIG(status))
}

/// The thread's processor time, unless it waits for something else than a core. After `vfork` that is its child's exit.
fn time_if_running(thread: i32) -> Option<Duration> {
    let times = (Thread(thread).state()? == 'R').then(|| Thread(thread).text("schedstat"))?;
    Some(Duration::from_nanos(times.split_whitespace().next()?.parse().ok()?))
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

pub(super) fn sockets_of(pid: i32) -> impl Iterator<Item = OwnedFd> {
    let numbers = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flat_map(cell::numbers);
    numbers.filter_map(move |number| {
        let name = fs::read_link(format!("/proc/{pid}/fd/{number}")).ok()?;
        name.to_str()?.starts_with("socket:").then(|| duplicate(pid, number))?.ok()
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
