//! What the source of a move does before the freeze, while the program still runs.
//!
//! CRIU takes a third of a small dump to load itself and to look at the processor. So it is started at
//! the first word of a move, and waits. Nothing here is needed: a dump that finds no CRIU waiting, or
//! one with other arguments than it wants, starts its own.

use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use super::Supervisor;
use super::criu::{Criu, Gate};

/// The source is not told if the target refuses the move before the freeze.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct WaitingDumper {
    pub criu: Criu,
    pub pid: Pid,
    pub gate: Gate,
    pub until: Instant,
}

impl Supervisor {
    /// A failure here is met again in the dump, which reports it.
    pub(super) fn expect_dump(&mut self) -> io::Result<()> {
        self.dismiss_dumper();
        self.namespaces.check_movable()?;
        let criu = self.criu(super::arrival::memory_available()?)?;
        let holdings = self.check()?;
        let Some(root) = self.root.filter(|root| !root.exited) else { return Ok(()) };
        if !holdings.deleted.is_empty() || !criu.can_wait() {
            return Ok(());
        }
        let mut dump = criu.dump(root.pid, &self.plumbing.names(), &holdings.deleted)?;
        let gate = Gate::before(&mut dump)?;
        let pid = Pid::from_child(&dump.spawn()?);
        drop(dump);
        self.namespaces.guest = Some(pid);
        // Until then it may have children, which would be taken for the program's.
        while self.watch(&[(gate.as_fd(), PollFlags::IN)], None)?.is_empty() {}
        let until = Instant::now() + PATIENCE;
        self.dumper = self.namespaces.guest.map(|pid| WaitingDumper { criu, pid, gate, until });
        Ok(())
    }

    /// It has not touched the program yet, so it may be killed.
    pub(super) fn dismiss_dumper(&mut self) {
        self.dumper = None;
        if let Some(pid) = self.namespaces.guest.take() {
            kill_process(pid, Signal::KILL).ok();
            rustix::io::retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty())).ok();
        }
    }
}
