//! Ending a long wait on time from outside, so that no thread need be traced while it lasts.
//!
//! The kernel cannot resume a timed `epoll_wait` or `sigtimedwait`, and to make one with the time that is
//! left takes a tracer, which puts the argument back afterwards. For an addressee that would slow all the
//! other threads down (`escort`). So such a wait begins anew, untraced, and the warden sets an *alarm* for
//! its true deadline. The call is *tagged*, so that it cannot be confused with a later one that looks
//! alike: the kernel ignores the upper half of a call's number, and overwrites it with the result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::calls::{self, EINTR, ERESTARTNOHAND, Rest, SYSCALL_BYTES};
use super::parking::Context;
use driftline_twin::trace::{Registers, Thread};

const TAG: i64 = 1 << 40;
/// An alarm stops every thread of the process once more, which a shorter escort is not worth.
const ESCORT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Alarms {
    /// The registers of each wait, without the tag, and its deadline by the program's clock.
    set: BTreeMap<Thread, (Registers, Duration)>,
    /// An alarm can interrupt a later wait. If that got one too, they might never end.
    rung: BTreeSet<Thread>,
}

impl Alarms {
    /// Returns the registers with which the stopped thread is to go on, if its wait gets an alarm.
    pub fn set(&mut self, thread: Thread, context: &Context, now: Duration) -> Option<Registers> {
        let (Rest::Until(deadline), mut registers) = (&context.rest, context.registers) else {
            return None;
        };
        let is_needed =
            !calls::keeps_deadline(registers.call()) && deadline.saturating_sub(now) > ESCORT_MAX;
        (is_needed && !self.rung.contains(&thread) && are_tags_ignored()).then_some(())?;
        self.set.insert(thread, (registers, *deadline));
        registers.set_call(registers.call() | TAG);
        Some(registers)
    }

    /// The thread has just been stopped. If it is in a wait that has an alarm, this returns the deadline,
    /// and the registers are made those of an untagged call.
    pub fn take_back(&mut self, thread: Thread, now: &mut Registers) -> Option<Duration> {
        let (then, deadline) = self.set.remove(&thread)?;
        let tagged = then.call() | TAG;
        let is_in_it = match then.instruction().wrapping_sub(now.instruction()) {
            0 => now.whole_call() == tagged && [EINTR, ERESTARTNOHAND].contains(&now.result()),
            SYSCALL_BYTES => now.result() == tagged,
            _ => false,
        };
        is_in_it.then(|| *now = then).map(|()| deadline)
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.waiting().map(|(_, &(_, deadline))| deadline).min()
    }

    /// Returns the threads that are to be stopped, as they may still be in a wait whose time is up.
    pub fn ring(&mut self, now: Duration) -> Vec<Thread> {
        let due = self.waiting().filter(|(_, (_, deadline))| *deadline <= now);
        let (due, over): (Vec<_>, Vec<_>) =
            due.map(|(&thread, _)| thread).partition(|&it| may_be_in(it, &self.set[&it].0));
        over.iter().for_each(|thread| _ = self.set.remove(thread));
        self.rung.extend(&due);
        due
    }

    /// Each thread has been held for a move, and may have an alarm again afterwards.
    pub fn reset(&mut self) {
        self.rung.clear();
    }

    fn waiting(&self) -> impl Iterator<Item = (&Thread, &(Registers, Duration))> {
        self.set.iter().filter(|(thread, _)| !self.rung.contains(thread))
    }
}

/// `/proc` shows the call in which a thread sleeps, but not its tag.
fn may_be_in(thread: Thread, wait: &Registers) -> bool {
    let arguments = wait.arguments().map(|it| format!("{it:#x}")).join(" ");
    let shown = thread.text("syscall");
    shown.starts_with("running") || shown.starts_with(&format!("{} {arguments} ", wait.call()))
}

/// They are since Linux 5.14.
fn are_tags_ignored() -> bool {
    // SAFETY: the call takes nothing.
    unsafe { libc::syscall(libc::SYS_getpid | TAG) > 0 }
}
