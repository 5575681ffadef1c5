//! Having a held thread make system calls, for what only the thread itself can ask or change.
//!
//! The thread runs none of its program's code meanwhile. Its own registers and signal mask are in its
//! `Context`, from which it gets them back when it is released.
//!
//! The instruction that makes the calls is in the program's memory, where its user can replace it at any
//! moment. So each call is checked once the thread has entered it. Another could escape the thread's
//! seccomp sandbox, or begin a set-user-ID program that would then be given the thread's registers.
//! And any other instruction traps at once, or it could keep the warden waiting for ever.
//!
//! Most of a stop's cost is the wait for two processors to wake. So threads that have the same to do take
//! each step together, and share that wait.

use std::io;

use rustix::io::Errno;

use crate::script::{self, Outcome, Script};
use crate::trace::{CALL_STOP, Registers, SYS_PAUSE, Thread};

pub struct Injector {
    pub thread: Thread,
    registers: Registers,
    /// The address of an instruction that makes a system call.
    place: u64,
    is_sandboxed: bool,
}

impl Injector {
    /// The thread must be held, and is so again only after `finish_all`.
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
        // The kernel lets no thread change the signal stack that it is on.
        Ok(Self { thread, registers: registers.without_stack(), place, is_sandboxed })
    }

    pub fn call(&self, number: i64, given: &[u64]) -> Result<u64, Errno> {
        Self::call_all([(self, number, given)]).remove(0)
    }

    /// Each call must be another thread's.
    pub fn call_all<'a>(
        calls: impl IntoIterator<Item = (&'a Self, i64, impl AsRef<[u64]>)>,
    ) -> Vec<Result<u64, Errno>> {
        let begun = Vec::from_iter(calls.into_iter().map(|(it, number, given)| {
            let arguments = std::array::from_fn(|at| given.as_ref().get(at).copied().unwrap_or(0));
            it.thread.set_registers(it.registers.calling(it.place, number, arguments).trapping());
            it.thread.step(0);
            (it, (number, arguments))
        }));
        let entered = Vec::from_iter(begun.into_iter().map(|(it, call)| {
            it.await_call_stop()?;
            if it.thread.entered_call() != Some(call) {
                // The next registers that it is given make the kernel skip that call.
                return Err(Errno::NOEXEC);
            }
            it.thread.step(0);
            Ok(it)
        }));
        let result = |it: &Self| {
            it.await_call_stop()?;
            match it.thread.registers().ok_or(Errno::SRCH)?.result() {
                error @ -4095..0 => Err(Errno::from_raw_os_error(-error as i32)),
                result => Ok(result as u64),
            }
        };
        entered.into_iter().map(|it| it.and_then(result)).collect()
    }

    /// Costs about as much as three calls. A script's calls are not checked one by one, so every thread of
    /// the stage must be held, and this one must have no sandbox.
    pub fn run(&self, script: &Script) -> io::Result<Outcome> {
        Self::run_all(std::slice::from_ref(self), &[script]).remove(0)
    }

    /// Each thread runs the script in its place.
    pub fn run_all(all: &[Self], scripts: &[&Script]) -> Vec<io::Result<Outcome>> {
        if all.iter().any(|it| it.is_sandboxed) {
            return all.iter().map(|_| Err(io::Error::other("it has a seccomp sandbox"))).collect();
        }
        let each = || all.iter().zip(scripts);
        let rooms = Self::call_all(
            each().map(|(it, script)| (it, libc::SYS_mmap, script::room(0, script.size()))),
        );
        let running = Vec::from_iter(
            (each().zip(&rooms))
                .map(|((it, script), &room)| script.start(it.thread, it.registers, room?)),
        );
        let outcomes =
            Vec::from_iter((each().zip(running)).map(|((it, script), running)| {
                script.await_end(running?, || it.thread.await_stop())
            }));
        let mut removals = Self::call_all(each().zip(&rooms).filter_map(|((it, script), room)| {
            Some((it, libc::SYS_munmap, [room.ok()?, script.size()]))
        }))
        .into_iter();
        let result = |(room, outcome): (Result<u64, Errno>, _)| {
            room.and_then(|_| removals.next().expect("each room has one"))?;
            outcome
        };
        rooms.into_iter().zip(outcomes).map(result).collect()
    }

    /// For calls that may be made twice. They are made one by one in a thread that cannot run a script,
    /// as one with a sandbox or a ban on writable code cannot.
    pub fn ask_all(all: &[Self], scripts: &[&Script]) -> io::Result<Vec<Outcome>> {
        let outcomes = Self::run_all(all, scripts).into_iter().zip(all.iter().zip(scripts));
        outcomes.map(|(outcome, (it, script))| outcome.or_else(|_| it.run_singly(script))).collect()
    }

    /// Says for each whether a signal has stopped the thread's process, which may have changed meanwhile.
    pub fn finish_all(all: Vec<Self>) -> Vec<bool> {
        for Self { thread, registers, place, .. } in &all {
            thread.suspend_seccomp(false);
            thread.set_registers(registers.calling(*place, SYS_PAUSE, [0; 6]));
            thread.interrupt();
            thread.go_on(0);
        }
        let stops = all.iter().map(|it| it.thread.await_stop());
        stops.map(|it| it.is_some_and(|(signal, _)| signal != libc::SIGTRAP)).collect()
    }

    fn run_singly(&self, script: &Script) -> io::Result<Outcome> {
        let mut arguments = script::room(0, script.size());
        arguments[2] &= !(libc::PROT_EXEC as u64);
        let room = self.call(libc::SYS_mmap, &arguments)?;
        let outcome = script.run_singly(self.thread, room, |it, given| self.call(it, &given));
        self.call(libc::SYS_munmap, &[room, script.size()])?;
        outcome
    }

    /// It stops as it enters a call, and as it leaves it.
    fn await_call_stop(&self) -> Result<(), Errno> {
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
