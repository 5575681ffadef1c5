//! Noticing that one of a program's processes has crashed, as a server's worker may while its master goes on.
//!
//! The kernel closes its connections as if it had finished, and only its parent is told otherwise. So the
//! warden looks at each process as it exits. Since Linux 6.15 it can also ask once the parent has reaped it.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::event::epoll;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::warden::cell::Cell;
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

pub(super) struct Crashes {
    /// `None` for one that has been seen to exit.
    processes: BTreeMap<i32, Option<OwnedFd>>,
    last_pid: i32,
    /// Readable once one of them has exited.
    exits: OwnedFd,
}

impl Crashes {
    pub fn new() -> io::Result<Self> {
        let exits = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        Ok(Self { processes: BTreeMap::new(), last_pid: 0, exits })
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

    /// Says whether one has crashed since the last look.
    pub fn look(&mut self, cell: &Cell) -> io::Result<bool> {
        self.follow_new(cell)?;
        let mut has_crashed = false;
        for (&pid, file) in &mut self.processes {
            if let Some(status) = file.as_ref().and_then(|file| exit_status(pid, file)) {
                has_crashed |=
                    libc::WIFSIGNALED(status) && SIGNALS.contains(&libc::WTERMSIG(status));
                file.take().map(|file| epoll::delete(&self.exits, file));
            }
        }
        Ok(has_crashed)
    }
}

impl AsFd for Crashes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.exits.as_fd()
    }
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
