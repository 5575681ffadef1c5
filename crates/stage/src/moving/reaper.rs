//! Reaping traced threads while the warden is busy attaching to others.
//!
//! `execve` kills the other threads of its process, and waits until their tracer has reaped them.
//! `PTRACE_SEIZE` waits for that `execve`, and starts again after any signal. So the two would wait for
//! each other for ever, unless a signal handler does the reaping.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::{SigId, low_level};

use driftline_twin::trace::Thread;

pub(crate) struct Reaper {
    handler: SigId,
    /// Each thread, and whether it has been reaped.
    threads: Arc<[(Thread, AtomicBool)]>,
}

impl Reaper {
    pub fn start<'a>(threads: impl Iterator<Item = &'a Thread>) -> io::Result<Self> {
        let threads: Arc<[_]> = threads.map(|&it| (it, AtomicBool::new(false))).collect();
        let shared = threads.clone();
        let sweep = move || {
            for (thread, is_reaped) in shared.iter() {
                is_reaped.fetch_or(reap(*thread), Ordering::SeqCst);
            }
        };
        // SAFETY: the handler makes only system calls and atomic stores.
        let handler = unsafe { low_level::register(libc::SIGCHLD, sweep.clone()) }?;
        sweep();
        Ok(Self { handler, threads })
    }

    /// Returns the threads that it has reaped.
    pub fn finish(self) -> BTreeSet<Thread> {
        low_level::unregister(self.handler);
        let reaped = self.threads.iter().filter(|(_, is_reaped)| is_reaped.load(Ordering::SeqCst));
        reaped.map(|&(thread, _)| thread).collect()
    }
}

/// A stop is left for the warden's own `wait`, and so is the end of a process's first thread, which
/// carries an exit status and holds up no `execve`.
fn reap(Thread(id): Thread) -> bool {
    let has_ended = |flags| {
        // SAFETY: zeroes are a valid `siginfo_t`, and the kernel writes no more than one.
        unsafe {
            let mut info: libc::siginfo_t = std::mem::zeroed();
            let flags = flags | libc::WEXITED | libc::WNOHANG;
            libc::waitid(libc::P_PID, id.cast_unsigned(), &raw mut info, flags) == 0
                && [libc::CLD_EXITED, libc::CLD_KILLED, libc::CLD_DUMPED].contains(&info.si_code)
        }
    };
    // SAFETY: the call takes three numbers.
    let is_first = || unsafe { libc::syscall(libc::SYS_tgkill, id, id, 0) } == 0;
    has_ended(libc::WNOWAIT) && !is_first() && has_ended(0)
}
