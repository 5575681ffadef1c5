//! Having a held thread make system calls, for what only the thread itself can ask or change.
//!
//! The thread runs none of its program's code meanwhile. Its own registers and signal mask are in its
//! `Context`, from which it gets them back when it is released.
//!
//! The instruction that makes the calls is in the program's memory, where its user can replace it at any
//! moment. So each call is checked once the thread has entered it. Another could escape the thread's
//! seccomp sandbox, or begin a set-user-ID program that would then be given the thread's registers.
//! And any other instruction traps at once, or it could keep the warden waiting for ever.

use std::cell::Cell;
use std::io;

use rustix::io::Errno;

use crate::huddle::Huddle;
use crate::script::{self, Outcome, Script};
use crate::trace::{CALL_STOP, Registers, SYS_PAUSE, Thread};

pub struct Injector {
    pub thread: Thread,
    registers: Registers,
    /// The address of an instruction that makes a system call.
    place: u64,
    is_sandboxed: bool,
    huddle: Cell<Option<Huddle>>,
}

impl Injector {
    /// The thread must be held, and is so again only after `finish`.
    pub fn begin(
        thread: Thread,
        registers: Registers,
        place: u64,
        is_sandboxed: bool,
    ) -> io::Result<Self> {
        if is_sandboxed && !thread.suspend_seccomp(true) {
            return Err(io::Error::other(
                "it has a seccomp sandbox, with which it moves only from a node that runs as root",
            ));
        }
        thread.set_mask(u64::MAX);
        let huddle = Some(Huddle::with([thread])).into();
        // The kernel lets no thread change the signal stack that it is on.
        Ok(Self { thread, registers: registers.without_stack(), place, is_sandboxed, huddle })
    }

    /// Must come before any call that asks for the thread's processors, or chooses them.
    pub fn give_processors_back(&self) {
        self.huddle.take();
    }

    pub fn call(&self, number: i64, given: &[u64]) -> Result<u64, Errno> {
        let mut arguments = [0; 6];
        arguments[..given.len()].copy_from_slice(given);
        self.thread.set_registers(self.registers.calling(self.place, number, arguments).trapping());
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

    /// Costs about as much as three calls. A script's calls are not checked one by one, so every thread of
    /// the stage must be held, and this one must have no sandbox.
    pub fn run(&self, script: &Script) -> io::Result<Outcome> {
        if self.is_sandboxed {
            return Err(io::Error::other("it has a seccomp sandbox"));
        }
        let size = script.size();
        let room = self.call(libc::SYS_mmap, &script::room(0, size))?;
        let outcome = script.run(self.thread, self.registers, room, || self.thread.await_stop());
        self.call(libc::SYS_munmap, &[room, size])?;
        outcome
    }

    /// For calls that may be made twice. They are made one by one in a thread that cannot run a script,
    /// as one with a sandbox or a ban on writable code cannot.
    pub fn ask(&self, script: &Script) -> io::Result<Outcome> {
        self.run(script).or_else(|_| {
            let mut arguments = script::room(0, script.size());
            arguments[2] &= !(libc::PROT_EXEC as u64);
            let room = self.call(libc::SYS_mmap, &arguments)?;
            let outcome = script.run_singly(self.thread, room, |it, given| self.call(it, &given));
            self.call(libc::SYS_munmap, &[room, script.size()])?;
            outcome
        })
    }

    /// Says whether a signal has stopped the thread's process, which may have changed meanwhile.
    pub fn finish(self) -> bool {
        self.thread.suspend_seccomp(false);
        self.thread.set_registers(self.registers.calling(self.place, SYS_PAUSE, [0; 6]));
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
                // Every other signal is blocked, so this is a fault or that trap.
                (_, 0) => return Err(Errno::NOEXEC),
                _ => self.thread.step(0),
            }
        }
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::process::Command;
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_instruction_that_has_turned_into_an_endless_loop_fails_the_call() {
        let mut sleeper = Command::new("sleep").arg("600").spawn().unwrap();
        let (thread, (sender, results)) = (Thread(sleeper.id() as i32), mpsc::channel());
        let tracer = std::thread::spawn(move || {
            while !thread.text("wchan").contains("nanosleep") {
                std::thread::yield_now();
            }
            assert!(thread.seize() && thread.interrupt() && thread.await_stop().is_some());
            let registers = thread.registers().unwrap();
            let place = registers.instruction() - 2;
            let injector = Injector::begin(thread, registers, place, false).unwrap();
            let before = injector.call(libc::SYS_getpid, &[]);
            thread.write(injector.place, &[0xfeeb]).unwrap();
            sender.send([before, injector.call(libc::SYS_getpid, &[])]).ok();
        });
        let results = results.recv_timeout(Duration::from_secs(60));
        sleeper.kill().unwrap();
        tracer.join().unwrap();
        sleeper.wait().unwrap();
        assert_eq!(results, Ok([Ok(thread.0 as u64), Err(Errno::NOEXEC)]));
    }
}
