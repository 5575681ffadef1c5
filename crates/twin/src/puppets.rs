//! The threads of an unfinished twin. They are traced and stopped, and run nothing but scripts.

use std::collections::BTreeMap;
use std::io::{self, IoSlice, Read};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{Pid, WaitId, WaitIdOptions, WaitOptions, waitid, waitpid};

use crate::injection::Injector;
use crate::procfs::duplicate;
use crate::script::{self, Data, Outcome, Running, Script};
use crate::trace::{CALL_STOP, Registers, Thread};
use crate::{Site, args};

/// Where each process has its scripts. The kernel puts nothing near it unless it is asked to.
pub const ROOM: Range<u64> = 0x4200_0000_0000..0x4200_0400_0000;
/// What comes before this is for moving the vDSO.
const SCRIPT: u64 = ROOM.start + (1 << 20);
/// The last word of the room is an instruction that makes a system call.
const PLACE: u64 = ROOM.end - 8;
const SYSCALL: u64 = 0x050f;
/// The kernel's limit for one message.
const PASSED_MAX: usize = 253;
const HEAD_BYTES: usize = size_of::<libc::cmsghdr>();
const CACHE_LINE_BYTES: u64 = 64;
const ANSWER_EVERY: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 100_000 };
/// A script waits for nothing but a processor and the files that it opens.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Puppets {
    /// Each thread, and the first of its process.
    threads: BTreeMap<Thread, Thread>,
    /// The processes that have been made since `take_newborn` was last called.
    newborn: Vec<Thread>,
    /// The pair of sockets through which each process is given descriptors, by its numbers there.
    channels: BTreeMap<Thread, [i32; 2]>,
    /// Those with which a program begins.
    registers: Registers,
}

/// Scripts that run at the same time, each in another thread.
#[derive(Default)]
pub(crate) struct Wave {
    scripts: Vec<(Script, Running)>,
    /// How much of each process's room they take.
    taken: BTreeMap<Thread, u64>,
}

/// Descriptors that a script receives: the control data of each message, and how many are in that.
pub(crate) struct Parcel(Vec<(Data, usize)>);

impl Puppets {
    /// The command's program is stopped before its first instruction. The caller must have one thread.
    pub(crate) fn spawn(mut command: Command, pid: i32) -> io::Result<Self> {
        let (mut gate, latch) = io::pipe()?;
        let arguments = clone_arguments(0, libc::SIGCHLD, &raw const pid as u64);
        // SAFETY: without a stack this is `fork`, and the process has one thread.
        match unsafe { libc::syscall(libc::SYS_clone3, &arguments, size_of_val(&arguments)) } {
            -1 => return Err(io::Error::last_os_error()),
            0 => {
                drop(latch);
                let _ = (gate.read_exact(&mut [0]), command.exec());
                // SAFETY: the call takes a number.
                unsafe { libc::_exit(1) }
            }
            _ => {}
        }
        let first = Thread(pid);
        if !first.seize() {
            first.send(libc::SIGKILL);
        }
        drop(latch);
        let registers = catch_after_exec(first).ok_or_else(|| {
            first.send(libc::SIGKILL);
            io::Error::other("its twin could not be started")
        })?;
        Ok(Self {
            threads: [(first, first)].into(),
            newborn: vec![first],
            channels: BTreeMap::new(),
            registers,
        })
    }

    pub fn run(&self, thread: Thread, script: &Script, site: &mut dyn Site) -> io::Result<Outcome> {
        script.await_end(self.start_at(thread, script, SCRIPT)?, || attend(thread, site))
    }

    /// Nothing else may be run until the wave has ended.
    pub(crate) fn start(&self, wave: &mut Wave, thread: Thread, script: Script) -> io::Result<()> {
        let taken = wave.taken.entry(*self.threads.get(&thread).ok_or(Errno::SRCH)?).or_default();
        let running = self.start_at(thread, &script, SCRIPT + *taken)?;
        *taken += script.size().next_multiple_of(CACHE_LINE_BYTES);
        wave.scripts.push((script, running));
        Ok(())
    }

    /// The child has its parent's descriptors and handlers. Its memory is replaced later.
    pub fn fork(
        &mut self,
        parent: Thread,
        pid: i32,
        exit_signal: i32,
        site: &mut dyn Site,
    ) -> io::Result<()> {
        self.make_task(parent, clone_arguments(libc::CLONE_PTRACE, exit_signal, 0), pid, site)?;
        self.threads.insert(Thread(pid), Thread(pid));
        self.newborn.push(Thread(pid));
        Ok(())
    }

    pub fn add_thread(&mut self, process: Thread, tid: i32, site: &mut dyn Site) -> io::Result<()> {
        let shared = libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND;
        let flags = shared | libc::CLONE_SYSVSEM | libc::CLONE_THREAD | libc::CLONE_PTRACE;
        self.make_task(process, clone_arguments(flags, 0, 0), tid, site)?;
        self.threads.insert(Thread(tid), self.threads[&process]);
        Ok(())
    }

    /// Has the thread make a call that ends it: `exit`, `exit_group`, or a `kill` of its own process. A
    /// first thread takes the others along, and is left as a zombie for its parent.
    pub fn end(&mut self, thread: Thread, number: i64, given: &[u64]) -> io::Result<()> {
        self.threads.remove(&thread).ok_or(Errno::SRCH)?;
        self.newborn.retain(|&it| it != thread);
        self.channels.remove(&thread);
        while let Some((&other, _)) = self.threads.iter().find(|(_, first)| **first == thread) {
            self.end(other, libc::SYS_exit, &[0])?;
        }
        let arguments = std::array::from_fn(|at| given.get(at).copied().unwrap_or(0));
        if number == libc::SYS_kill {
            thread.set_mask(!1_u64.rotate_left(arguments[1].wrapping_sub(1) as u32));
        }
        thread.set_registers(self.registers.calling(PLACE, number, arguments));
        let mut next = Some(0);
        while let Some(signal) = next {
            thread.go_on(signal);
            let news = retry_on_intr(|| waitpid(Pid::from_raw(thread.0), WaitOptions::empty()))?;
            next = news.and_then(|(_, status)| status.stopping_signal());
        }
        Ok(())
    }

    /// Gives each process that lacks one the means by which it is sent descriptors.
    pub(crate) fn open_channels(&mut self, site: &mut dyn Site) -> io::Result<()> {
        let new = Vec::from_iter(self.processes().filter(|it| !self.channels.contains_key(it)));
        let (mut wave, mut script) = (Wave::default(), Script::default());
        let pair = script.room(8);
        script.call(libc::SYS_socketpair, args![libc::AF_UNIX, libc::SOCK_DGRAM, 0, pair]);
        new.iter().try_for_each(|&it| self.start(&mut wave, it, script.clone()))?;
        for (process, done) in new.into_iter().zip(wave.await_end(site)?) {
            self.channels.insert(process, [0, 4].map(|at| done.integer(pair.at(at))));
        }
        Ok(())
    }

    /// As `send`, but the process first closes all that it has. So the files get the numbers from zero on, and it
    /// has only one more, which is no higher than the number that is returned.
    pub(crate) fn send_instead(
        &self,
        process: Thread,
        files: &[BorrowedFd],
        script: &mut Script,
    ) -> io::Result<(Parcel, i32)> {
        let &[near, far] = self.channels.get(&process).ok_or(Errno::SRCH)?;
        let aside = (far + 1).max(files.len() as i32);
        script.call(libc::SYS_dup3, args![far, aside, 0]);
        script.call(libc::SYS_close_range, args![0, aside - 1, 0]);
        script.call(libc::SYS_close_range, args![aside + 1, i32::MAX, 0]);
        Ok((Parcel::send(process, [near, aside], files, script)?, aside))
    }

    /// Sends the process these descriptors, and has the script receive them. That must be the next which it runs.
    pub(crate) fn send(
        &self,
        process: Thread,
        files: &[BorrowedFd],
        script: &mut Script,
    ) -> io::Result<Parcel> {
        Parcel::send(process, *self.channels.get(&process).ok_or(Errno::SRCH)?, files, script)
    }

    pub(crate) fn processes(&self) -> impl Iterator<Item = Thread> {
        self.threads.iter().filter(|(thread, first)| thread == first).map(|(&it, _)| it)
    }

    pub(crate) fn take_newborn(&mut self) -> Vec<Thread> {
        std::mem::take(&mut self.newborn)
    }

    /// Takes the rooms away. The threads are still stopped.
    pub(crate) fn cut_strings(self) -> io::Result<()> {
        let arguments = [ROOM.start, ROOM.end - ROOM.start, 0, 0, 0, 0];
        for process in self.processes() {
            process.set_registers(self.registers.calling(PLACE, libc::SYS_munmap, arguments));
            process.step(0);
        }
        let expect = |it: Thread, stop| (it.await_stop() == Some(stop)).then_some(());
        for process in self.processes() {
            expect(process, (CALL_STOP, 0)).ok_or(Errno::SRCH)?;
            process.interrupt();
            process.go_on(0);
        }
        for process in self.processes() {
            expect(process, (libc::SIGTRAP, libc::PTRACE_EVENT_STOP)).ok_or(Errno::SRCH)?;
        }
        Ok(())
    }

    fn start_at(&self, thread: Thread, script: &Script, room: u64) -> io::Result<Running> {
        if !self.threads.contains_key(&thread) {
            return Err(Errno::SRCH.into());
        } else if room + script.size() > PLACE {
            return Err(io::Error::other("it has too much state in the kernel"));
        }
        script.start(thread, self.registers, room)
    }

    fn make_task(
        &self,
        maker: Thread,
        arguments: [u64; 10],
        id: i32,
        site: &mut dyn Site,
    ) -> io::Result<()> {
        let mut script = Script::default();
        let (given, wanted) = (script.words(&arguments), script.bytes(&id.to_ne_bytes()));
        script.point(given.at(std::mem::offset_of!(libc::clone_args, set_tid)), wanted);
        script.call(libc::SYS_clone3, args![given, size_of_val(&arguments)]);
        self.run(maker, &script, site)?;
        Ok(Thread(id).await_stop().map(drop).ok_or(Errno::SRCH)?)
    }
}

impl Wave {
    /// The outcomes are in the order in which the scripts were started.
    pub fn await_end(self, site: &mut dyn Site) -> io::Result<Vec<Outcome>> {
        let end = |(script, running): (Script, Running)| {
            let thread = running.thread;
            script.await_end(running, || attend(thread, site))
        };
        self.scripts.into_iter().map(end).collect()
    }
}

impl Parcel {
    /// The process has the ends of its channel under these numbers: the first now, and the second when the script runs.
    fn send(
        process: Thread,
        [near, far]: [i32; 2],
        files: &[BorrowedFd],
        script: &mut Script,
    ) -> io::Result<Self> {
        let sender = duplicate(process.0, near)?;
        let send = |files: &[BorrowedFd]| {
            let mut space =
                vec![MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(files.len()))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(files));
            sendmsg(&sender, &[IoSlice::new(&[])], &mut control, SendFlags::DONTWAIT)?;
            let size = HEAD_BYTES + size_of_val(files);
            let (control, message) =
                (script.room(size), script.words(&[0, 0, 0, 0, 0, size as u64, 0]));
            script.point(message.at(std::mem::offset_of!(libc::msghdr, msg_control)), control);
            script.call(libc::SYS_recvmsg, args![far, message, libc::MSG_DONTWAIT]);
            Ok((control, files.len()))
        };
        files.chunks(PASSED_MAX).map(send).collect::<io::Result<_>>().map(Self)
    }

    /// Fails unless all have come.
    pub fn numbers(&self, done: &Outcome) -> io::Result<Vec<i32>> {
        if self.0.iter().any(|&(it, count)| done.words(it) != [(HEAD_BYTES + 4 * count) as u64]) {
            return Err(Errno::MFILE.into());
        }
        Ok(self.places().map(|it| done.integer(it)).collect())
    }

    fn places(&self) -> impl Iterator<Item = Data> {
        self.0.iter().flat_map(|&(it, count)| (0..count).map(move |at| it.at(HEAD_BYTES + 4 * at)))
    }
}

/// A `clone_args` that asks for the id at this address.
fn clone_arguments(flags: i32, exit_signal: i32, id_at: u64) -> [u64; 10] {
    [flags as u64, 0, 0, 0, exit_signal as u64, 0, 0, 0, id_at, 1]
}

/// Gives the process its room, and returns the registers with which it was to begin.
fn catch_after_exec(first: Thread) -> Option<Registers> {
    while first.await_stop()?.1 != libc::PTRACE_EVENT_EXEC {
        first.go_on(0);
    }
    first.step(0);
    first.await_stop().filter(|_| first.auxiliary(libc::AT_SECURE) == Some(0))?;
    let registers = first.registers()?.without_stack();
    first.write(registers.instruction(), &[SYSCALL])?;
    let injector = Injector::begin(first, registers, registers.instruction(), false).ok()?;
    let room = injector.call(libc::SYS_mmap, &script::room(ROOM.start, ROOM.end - ROOM.start));
    injector.call(libc::SYS_close_range, &[0, u32::MAX.into()]).ok()?;
    first.write(PLACE, &[SYSCALL])?;
    (room == Ok(ROOM.start)).then_some(registers)
}

/// Like `Thread::await_stop`, for a thread whose calls may wait for the site's answer.
fn attend(thread: Thread, site: &mut dyn Site) -> Option<(i32, i32)> {
    let (pid, began) = (Pid::from_raw(thread.0)?, Instant::now());
    let [mut child, mut usual] = [MaybeUninit::<libc::sigset_t>::zeroed(); 2];
    // The `SIGCHLD` of the stop is let in only by `ppoll`, which it so cannot fail to end.
    // SAFETY: a set of zeroes is empty.
    unsafe {
        libc::sigaddset(child.as_mut_ptr(), libc::SIGCHLD);
        libc::pthread_sigmask(libc::SIG_BLOCK, child.as_ptr(), usual.as_mut_ptr());
    }
    let status = loop {
        match waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::NOHANG) {
            Ok(None) if began.elapsed() < PATIENCE => {}
            news => break news.ok().flatten(),
        }
        // SAFETY: it watches no file, and reads the time and the set.
        if unsafe { libc::ppoll(std::ptr::null_mut(), 0, &ANSWER_EVERY, usual.as_ptr()) } == 0 {
            site.answer_calls();
        }
    };
    // SAFETY: it reads the set.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, usual.as_ptr(), std::ptr::null_mut()) };
    status?.trapping_signal().map(|code| (code & 0xff, code >> 8))
}
