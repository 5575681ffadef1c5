//! Noticing that one of a program's processes has crashed or failed, as a server's worker may while its master goes on.
//!
//! The kernel closes its connections as if it had finished, and only its parent is told otherwise. Root learns
//! exactly which those are from the `accounts`. Any other node relies on the preloaded library, which announces an
//! exit with a failure while the process still has them. Nothing announces a crash, so such a node can only look at
//! each process as it exits, or since Linux 6.15 afterwards.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;
use std::{fs, io};

use driftline_node::users::Warrant;
use rustix::event::epoll;
use rustix::process::{Pid, PidfdFlags, geteuid, pidfd_open};
use serde::{Deserialize, Serialize};

use super::accounts::Accounts;
use super::queue::has_shut_writing;
use super::socket_calls::{Ends, readiness};
use crate::moving::holdings::duplicate;
use crate::protocol::leash::{Connections, FromWarden, SocketNews};
use crate::supervisor::Warden;
use crate::supervisor::cell::{self, Cell};
use crate::supervisor::filter::{Call, Rule, When};
use crate::supervisor::preload::layout::FAILURE_DESCRIPTOR;
use driftline_twin::trace::Thread;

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
/// A process that exits frees its memory before it closes its files.
pub(super) const EXIT_PATIENCE: Duration = Duration::from_secs(2);
/// A parent that has computed for this long without closing its copy of a child's connection means to keep it.
const CLOSING_TIME: Duration = Duration::from_millis(10);
/// Another process may crash while the first is waited for.
const LOOKS_MAX: usize = 2;

/// The calls that `note_process` is to hear. A child of the GNU C library's `fork` begins with the second, and so
/// is followed before it can crash.
pub(super) fn rules() -> impl Iterator<Item = Rule> {
    let birth = (libc::SYS_set_robust_list, When::IsNoTwins);
    let failure = (libc::SYS_close, When::Is(0, FAILURE_DESCRIPTOR));
    [failure].into_iter().chain((!geteuid().is_root()).then_some(birth))
}

/// The ends of a process that reset the connections which only it has. Each kind includes those before it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Failures {
    Crashes,
    Signals,
    Statuses,
}

/// The running threads of some processes, each with its processor time at the first look. A child can die before its
/// parent has had a core on which to close its copy of their connection, so they first get one.
pub(super) struct Closers(Vec<(i32, Duration)>);

pub(super) struct Crashes {
    /// `None` for one that has been seen to exit.
    processes: BTreeMap<i32, Option<OwnedFd>>,
    last_pid: i32,
    /// With these, no process is followed.
    accounts: Option<Accounts>,
    /// Readable once one of them has exited.
    exits: OwnedFd,
    /// The program is being restored. The accounts then have the tools' children, and its zombies are old news.
    pub is_arriving: bool,
}

impl Failures {
    pub fn include(self, status: i32) -> bool {
        match self {
            Self::Crashes => libc::WIFSIGNALED(status) && SIGNALS.contains(&libc::WTERMSIG(status)),
            Self::Signals => libc::WIFSIGNALED(status),
            Self::Statuses => status != 0,
        }
    }
}

impl Closers {
    pub fn among(processes: &[i32]) -> Self {
        let lists = processes.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")));
        let threads = lists.flat_map(cell::numbers);
        Self(threads.filter_map(|it| Some((it, time_if_running(it)?))).collect())
    }

    pub fn are_done(&mut self) -> bool {
        self.0
            .retain(|&(it, then)| time_if_running(it).is_some_and(|now| now < then + CLOSING_TIME));
        self.0.is_empty()
    }
}

impl Crashes {
    pub fn new(cell: &Cell, warrant: &Warrant, failures: Failures) -> io::Result<Self> {
        let exits = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        Ok(Self {
            processes: BTreeMap::new(),
            last_pid: 0,
            accounts: Accounts::keep(cell.factory()?, warrant, failures).ok(),
            exits,
            is_arriving: false,
        })
    }

    pub fn follow_new(&mut self, cell: &Cell) -> io::Result<()> {
        if self.accounts.is_none()
            && std::mem::replace(&mut self.last_pid, crate::supervisor::cell::last_pid()?)
                != self.last_pid
        {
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

    /// The program is about to go on, after a dump or an arrival.
    pub fn resume(&mut self, cell: &Cell) -> io::Result<()> {
        self.follow_new(cell)?;
        if std::mem::take(&mut self.is_arriving) {
            self.accounts.as_mut().map(Accounts::take).transpose()?;
        }
        Ok(())
    }

    /// Says whether one has crashed since the last look. Other signals cannot count, since nothing says whose
    /// connections have ended, and a healthy server ends its helpers by `SIGTERM` and `SIGPIPE` all the time.
    fn look(&mut self, cell: &Cell) -> io::Result<bool> {
        self.follow_new(cell)?;
        let mut has_crashed = false;
        for (&pid, file) in &mut self.processes {
            if let Some(status) = file.as_ref().and_then(|file| exit_status(pid, file)) {
                has_crashed |= Failures::Crashes.include(status);
                file.take().map(|file| epoll::delete(&self.exits, file));
            }
        }
        Ok(has_crashed)
    }
}

impl Warden {
    /// The thread waits in one of the calls of the `rules`.
    pub(super) fn note_process(&mut self, call: &Call) -> io::Result<()> {
        if self.sockets.crashes.as_ref().is_some_and(|it| it.accounts.is_some()) {
            return Ok(());
        } else if call.number != libc::SYS_close || call.arguments[1] == 0 {
            let Some(crashes) = &mut self.sockets.crashes else { return Ok(()) };
            // A child has its number before it is listed, so the search that this set off may have missed it.
            if let Some(Thread(pid)) = call.thread.first() {
                crashes.processes.entry(pid).or_insert_with(|| follow(pid, &crashes.exits));
            }
            return crashes.follow_new(&self.cell);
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

    /// This must come before the node takes any end for a clean one, or leaves that to another node.
    pub(super) fn report_accounts(&mut self) -> io::Result<()> {
        let crashes = self.sockets.crashes.as_mut().filter(|it| !it.is_arriving);
        match crashes.and_then(|it| it.accounts.as_mut()).map(Accounts::take).transpose()? {
            Some(far_ends) if !far_ends.is_empty() => {
                self.tell(&FromWarden::Sockets(SocketNews::Failed { far_ends }))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn report_crashes(&mut self) -> io::Result<()> {
        self.report_accounts()?;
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

    /// The connections of those processes that have one that `matters`.
    fn kept_by(
        &mut self,
        mut processes: Vec<i32>,
        matters: impl Fn(&Ends) -> bool,
    ) -> io::Result<Connections> {
        let connections = |&pid: &i32| sockets_of(pid).filter_map(Ends::of);
        processes.retain(|it| connections(it).any(|it| matters(&it)));
        let mut closers = Closers::among(&processes);
        self.wait_until(EXIT_PATIENCE, |_| Ok(closers.are_done()))?;
        Ok(processes.iter().flat_map(connections).collect())
    }
}

impl AsFd for Crashes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.exits.as_fd()
    }
}

/// The thread's processor time, unless it waits for something else than a core. After `vfork` that is its child's exit.
fn time_if_running(thread: i32) -> Option<Duration> {
    let times = (Thread(thread).state()? == 'R').then(|| Thread(thread).text("schedstat"))?;
    Some(Duration::from_nanos(times.split_whitespace().next()?.parse().ok()?))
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

/// `None` once the thread has gone, and `Some(None)` until it has begun to exit.
pub(super) fn status_if_exiting(thread: i32) -> Option<Option<i32>> {
    let stat = Thread(thread).text("stat");
    let fields = Vec::from_iter(stat.rsplit(')').next()?.split_whitespace());
    let is_exiting = fields.get(6)?.parse::<u32>().ok()? & libc::PF_EXITING as u32 != 0;
    Some(is_exiting.then_some(fields.get(49)?.parse().unwrap_or(0)))
}

/// `None` until the process has begun to fail or has ended, and zero if it is too late to tell. A thread shows zero
/// for a moment after it has begun to exit.
fn exit_status(pid: i32, file: &OwnedFd) -> Option<i32> {
    let has_ended = !readiness(file).is_empty();
    if let Some(status) = status_if_exiting(pid) {
        return status.filter(|&it| it != 0 || has_ended);
    }
    let mut info = [0; 16];
    info[0] = PIDFD_INFO_EXIT;
    // SAFETY: the kernel reads and writes as many bytes as the request says, which is all of these.
    unsafe { libc::ioctl(file.as_raw_fd(), PIDFD_GET_INFO, &raw mut info) };
    Some(info[15])
}
