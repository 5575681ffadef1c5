//! What parents have yet to hear of their children's stops and continuations.
//!
//! CRIU stops a stopped child anew, so that its parent would hear of that twice, and it forgets that a child
//! was continued.

use std::io;

use driftline_twin::{Outcome, Script, args};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::holdings::field;
use super::threads::Threads;
use driftline_twin::injection::Injector;
use driftline_twin::trace::Thread;

const NEWS: i32 = libc::WSTOPPED | libc::WCONTINUED | libc::WNOWAIT;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct JobControl(Vec<Correction>);

#[derive(Serialize, Deserialize)]
struct Correction {
    parent: Thread,
    child: Thread,
    kind: Kind,
    /// A `SIGCHLD` was waiting for the parent. Any other is the doing of the move.
    was_signalled: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    CollectedStop,
    UncollectedContinuation,
}

impl JobControl {
    /// Adds a question to a script that every thread runs. The result says whether its process may have such news.
    pub(crate) fn ask_for_news(script: &mut Script) -> impl Fn(&Outcome) -> bool + use<> {
        let info = script.room(size_of::<libc::siginfo_t>());
        let options = NEWS | libc::WNOHANG | libc::__WALL;
        let call = script.try_call(libc::SYS_waitid, args![libc::P_ALL, 0, info, options, 0]);
        move |done| {
            let (result, [_, code]) = (done.result(call), done.words(info));
            result != -i64::from(libc::ECHILD) && (result != 0 || code as i32 != 0)
        }
    }

    /// The threads must be held. `with_news` has those for which `ask_for_news` has said yes.
    pub(crate) fn of(threads: &mut Threads, with_news: &[Thread]) -> io::Result<Self> {
        let (held, mut corrections) = (threads.all_held(), Vec::new());
        for &child in &held {
            if with_news.is_empty() && !threads.is_paused(child) {
                continue;
            }
            let status = child.text("status");
            let id = |name| field(&status, name).and_then(|it| it.parse().ok()).map(Thread);
            let parent = id("PPid:").filter(|it| held.binary_search(it).is_ok());
            let Some(parent) = parent.filter(|_| id("Tgid:") == Some(child)) else { continue };
            let mut ask = || {
                threads.inject_with_room(parent, |it, memory| ask_about(it, child, NEWS, memory))
            };
            let kind = match if with_news.contains(&parent) { ask()? } else { 0 } {
                0 if threads.is_paused(child) => Kind::CollectedStop,
                libc::CLD_CONTINUED => Kind::UncollectedContinuation,
                _ => continue,
            };
            let was_signalled = is_pending(parent, libc::SIGCHLD);
            corrections.push(Correction { parent, child, kind, was_signalled });
        }
        Ok(Self(corrections))
    }

    /// The threads must be held.
    pub(crate) fn restore(&self, threads: &mut Threads) -> io::Result<()> {
        for &Correction { parent, child, kind, was_signalled } in &self.0 {
            if kind == Kind::UncollectedContinuation && !threads.is_paused(child) {
                threads.inject_with_room(child, stop_and_continue)?;
            }
            threads.inject_with_room(parent, |it, memory| {
                if kind == Kind::CollectedStop {
                    ask_about(it, child, libc::WSTOPPED, memory)?;
                }
                if was_signalled { Ok(()) } else { discard(it, libc::SIGCHLD, memory) }
            })?;
        }
        Ok(())
    }
}

/// The `si_code` that `waitid` gives for the child, or zero if there is nothing to report.
fn ask_about(parent: &Injector, child: Thread, options: i32, memory: u64) -> io::Result<i32> {
    let options = (options | libc::WNOHANG | libc::__WALL) as u64;
    parent.call(libc::SYS_waitid, &[libc::P_PID.into(), child.0 as u64, memory, options])?;
    let [_, code] = parent.thread.words(memory).ok_or(Errno::SRCH)?;
    Ok(code as i32)
}

fn stop_and_continue(child: &Injector, memory: u64) -> io::Result<()> {
    // A `SIGCONT` would cancel such a signal, and the stop that it brings replaces the report anyway.
    let stops = [libc::SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU];
    if stops.into_iter().any(|signal| is_pending(child.thread, signal)) {
        return Ok(());
    }
    let was_signalled = is_pending(child.thread, libc::SIGCONT);
    for signal in [libc::SIGSTOP, libc::SIGCONT] {
        child.call(libc::SYS_kill, &[child.thread.0 as u64, signal as u64])?;
    }
    if was_signalled { Ok(()) } else { discard(child, libc::SIGCONT, memory) }
}

/// Takes the signal from the process, if it is waiting.
fn discard(process: &Injector, signal: i32, memory: u64) -> io::Result<()> {
    process.thread.write(memory, &[1 << (signal - 1), 0, 0]).ok_or(Errno::SRCH)?;
    match process.call(libc::SYS_rt_sigtimedwait, &[memory, 0, memory.wrapping_add(8), 8]) {
        Ok(_) | Err(Errno::AGAIN) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn is_pending(process: Thread, signal: i32) -> bool {
    process.signals("ShdPnd:") >> (signal - 1) & 1 == 1
}
