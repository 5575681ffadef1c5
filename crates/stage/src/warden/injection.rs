//! Having a held thread make system calls, for what only the thread itself can ask or change.
//!
//! The thread runs none of its program's code meanwhile. Its own registers and signal mask are in its
//! `Context`, from which it gets them back when it is released.
//!
//! The instruction that makes the calls is in the program's memory, where its user can replace it at any
//! moment. So each call is checked once the thread has entered it. Another could escape the thread's
//! seccomp sandbox, or begin a set-user-ID program that would then be given the thread's registers.

use std::io;

use rustix::io::Errno;

use super::parking::{self, Context};
use super::trace::{CALL_STOP, Registers, Thread};

pub(super) struct Injector {
    pub thread: Thread,
    registers: Registers,
    /// The address of an instruction that makes a system call.
    place: u64,
}

impl Injector {
    /// The thread must be held, and is so again only after `finish`.
    pub fn begin(thread: Thread, context: &mut Context) -> io::Result<Self> {
        let place = parking::find_call(thread, context)?;
        if parking::is_filtered(thread) && !thread.suspend_seccomp(true) {
            return Err(io::Error::other(
                "it has a seccomp sandbox, with which it moves only from a node that runs as root",
            ));
        }
        context.leave_sequence(thread);
        thread.set_mask(u64::MAX);
        // The kernel lets no thread change the signal stack that it is on.
        Ok(Self { thread, registers: context.registers.without_stack(), place })
    }

    pub fn call(&self, number: i64, given: &[u64]) -> Result<u64, Errno> {
        let mut arguments = [0; 6];
        arguments[..given.len()].copy_from_slice(given);
        self.thread.set_registers(self.registers.calling(self.place, number, arguments));
        self.run_to_call_stop()?;
        if self.thread.entered_call() != Some((number, arguments)) {
            // The next registers that it is given make the kernel skip that call.
            return Err(Errno::NOEXEC);
        }
        self.run_to_call_stop()?;
        match self.thread.registers().ok_or(Errno::SRCH)?.result() {
            error @ -4095..0 => Err(Errno::from_raw_os_error(-error as i32)),
            result => Ok(result as u64),
        }
    }

    /// Says whether a signal has stopped the thread's process, which may have changed meanwhile.
    pub fn finish(self) -> bool {
        self.thread.suspend_seccomp(false);
        self.thread.set_registers(self.registers.calling(self.place, parking::SYS_PAUSE, [0; 6]));
        self.thread.interrupt();
        self.thread.go_on(0);
        self.thread.await_stop().is_some_and(|(signal, _)| signal != libc::SIGTRAP)
    }

    /// It stops as it enters a call, and as it leaves it.
    fn run_to_call_stop(&self) -> Result<(), Errno> {
        self.thread.step(0);
        loop {
            match self.thread.await_stop().ok_or(Errno::SRCH)? {
                (CALL_STOP, 0) => return Ok(()),
                (libc::SIGSTOP, 0) => self.thread.step(libc::SIGSTOP),
                // Every other signal is blocked, so this is a fault of our own making.
                (_, 0) => return Err(Errno::NOEXEC),
                _ => self.thread.step(0),
            }
        }
    }
}
