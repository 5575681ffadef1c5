//! Keeping the tracing of one thread from showing in the others of its process.
//!
//! The kernel drops a signal that a process ignores, unless the thread to which it is addressed is traced.
//! If that thread is also stopped, the signal wakes another, whose `epoll_wait` then says `EINTR`. A
//! process's signals are addressed to its first thread, and a `SIGCHLD` to the thread that has the child.
//!
//! So while such an *addressee* does the rest of its call, the other threads are *escorted*: they stop at
//! each system call, and one that was cut short for no handler is finished too. That is slow. So an
//! addressee's sleep, `poll` or futex is *handed over* to the kernel, which can resume those untraced, and
//! its other long waits are ended from outside (`alarms`).

use std::collections::BTreeMap;
use std::time::Duration;

use super::calls::{self, Rest};
use super::holdings::field;
use super::parking::Context;
use driftline_twin::trace::{Registers, Thread};

/// The kernel ignores the upper half of a call's number.
const TAG: i64 = 1 << 40;

/// The traced addressees of processes that have other threads, each with its process.
#[derive(Default)]
pub(crate) struct Addressees(BTreeMap<Thread, Thread>);

/// What the warden is doing with a thread that it traces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Tracing {
    /// It has been kept from the rest of its call, or is doing that.
    Needed,
    /// It could be let go at its next stop.
    Idle,
}

/// The waits that have been handed over. The kernel does not tell their deadlines.
#[derive(Default)]
pub(crate) struct HandedOver(BTreeMap<Thread, Wait>);

struct Wait {
    registers: Registers,
    deadline: Duration,
    /// How many times the thread had gone to sleep or stopped.
    switches: u64,
}

impl Addressees {
    /// Takes note of a traced thread, if it is one.
    pub fn consider(&mut self, thread: Thread) {
        match addressed_through(thread) {
            Some(process) => self.0.insert(thread, process),
            None => self.0.remove(&thread),
        };
    }

    pub fn retain(&mut self, is_traced: impl Fn(Thread) -> bool) {
        self.0.retain(|&thread, _| is_traced(thread));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn process_of(&self, addressee: Thread) -> Option<Thread> {
        self.0.get(&addressee).copied()
    }

    /// Whether a signal for another thread of `process` could wake this one. Addressees do not wait for
    /// each other to be let go, or none would be.
    pub fn endanger(
        &self,
        thread: Thread,
        process: Thread,
        tracing: impl Fn(Thread) -> Option<Tracing>,
    ) -> bool {
        let mut others = self.0.iter().filter(|&(&other, &its)| its == process && other != thread);
        others.any(|(&other, _)| {
            tracing(other).is_some_and(|it| it == Tracing::Needed || !self.0.contains_key(&thread))
        })
    }
}

impl HandedOver {
    /// The thread is stopped, and is given the registers of this wait. They are tagged, as for `alarms`, so that
    /// no later call is taken for this one. The kernel makes no call by that number.
    pub fn insert(&mut self, thread: Thread, context: &Context) {
        self.0.retain(|thread, _| thread.state().is_some());
        let mut registers = context.registers;
        registers.set_call(registers.call() | TAG);
        thread.set_registers(registers);
        if let (Rest::Until(deadline), Some(switches)) = (&context.rest, switches(thread)) {
            self.0.insert(thread, Wait { registers, deadline: *deadline, switches });
        }
    }

    /// The thread has just been stopped. If it is in such a wait, its registers are given the number of
    /// that call again. Returns the deadline, if it is sure to be the very same wait.
    pub fn take_back(&mut self, thread: Thread, registers: &mut Registers) -> Option<Duration> {
        let wait = self.0.remove(&thread)?;
        let has_slept = calls::is_resuming(registers, &wait.registers)?;
        // It may be a later wait that looks alike, so the program's own registers must stay as they are.
        registers.set_call(wait.registers.call());
        registers.set_result(wait.registers.result());
        registers.set_instruction(wait.registers.instruction());
        // This stop is one more. Any other may have come between two waits that look alike.
        (switches(thread)? <= wait.switches + 1 + u64::from(has_slept)).then_some(wait.deadline)
    }
}

/// The thread's process, if the thread is an addressee and that has others.
pub(crate) fn addressed_through(thread: Thread) -> Option<Thread> {
    if thread.is_alone() {
        return None;
    }
    let status = thread.text("status");
    let process = Thread(field(&status, "Tgid:")?.parse().ok()?);
    let has_others = field(&status, "Threads:")? != "1";
    (has_others && (process == thread || !thread.text("children").is_empty())).then_some(process)
}

fn switches(thread: Thread) -> Option<u64> {
    field(&thread.text("status"), "voluntary_ctxt_switches:")?.parse().ok()
}
