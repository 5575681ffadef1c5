//! Keeping a program alive if CRIU ends in the middle of a dump.
//!
//! CRIU runs code of its own in each thread, which ends with a trap that only a tracer expects. Once
//! the tracer has gone, the trap kills the process. So for the length of a move each process has a
//! *guard*: a handler for `SIGTRAP` that only spins, on a stack of its own. The warden traces CRIU, so
//! that it sees CRIU end before the threads are let go, and sends each of them into that handler. It
//! then holds them again, and takes out what CRIU has left (`Tracks`).
//!
//! What a guard replaces is kept in the guard's memory, which moves with the program.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::{fs, io};

use rustix::io::Errno;
use rustix::process::WaitStatus;
use serde::{Deserialize, Serialize};

use super::holdings::field;
use super::mapping::{Mapping, area};
use super::parking;
use super::threads::Threads;
use driftline_twin::injection::Injector;
use driftline_twin::trace::Thread;

/// A guard's memory has the new and the old handler, the new stack, each thread's old one, and then
/// the stack itself, which all threads share since the handler never returns.
const OLD_ACTION_AT: u64 = 32;
const NEW_STACK_AT: u64 = 64;
const STACK_ENTRY_BYTES: u64 = 24;
const STACK_BYTES: u64 = 64 << 10;
const SA_RESTORER: u64 = 0x0400_0000;
const SIGTRAP: u64 = libc::SIGTRAP as u64;
const SIGNAL_SET_BYTES: u64 = 8;

/// By process.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Guards(BTreeMap<i32, Guard>);

#[derive(Clone, Serialize, Deserialize)]
struct Guard {
    memory: Range<u64>,
    /// Those that have been given its stack, in the order of their old ones.
    threads: Vec<Thread>,
}

impl Guards {
    /// The threads must be held, and each comes after its process. After a failure too, `remove` undoes it.
    pub(crate) fn add(&mut self, threads: &mut Threads, all: &[(i32, i32)]) -> io::Result<()> {
        let held = threads.all_held();
        let living: Vec<_> =
            all.iter().filter(|it| held.binary_search(&Thread(it.1)).is_ok()).collect();
        for process in living.chunk_by(|one, other| one.0 == other.0) {
            let (pid, first) = (process[0].0, Thread(process[0].1));
            let Some(guard) = threads.inject(first, |it| Guard::make(it, process.len()))? else {
                continue;
            };
            let guard = self.0.entry(pid).or_insert(guard);
            for &&(_, thread) in process {
                let stacks =
                    [guard.memory.start + NEW_STACK_AT, guard.old_stack(guard.threads.len())];
                threads
                    .inject(Thread(thread), |it| Ok(it.call(libc::SYS_sigaltstack, &stacks)?))?;
                guard.threads.push(Thread(thread));
            }
        }
        Ok(())
    }

    /// The threads that live must be held.
    pub(crate) fn remove(&mut self, threads: &mut Threads) -> io::Result<()> {
        for (pid, guard) in std::mem::take(&mut self.0) {
            let removed = guard.remove(threads, Thread(pid));
            if removed.is_err() && Thread(pid).mask().is_some() {
                return removed;
            }
        }
        Ok(())
    }

    /// Lets CRIU go on from a stop. If it is ending, the threads that it still traces are sent into
    /// their handlers, since the code that it has left them in may no longer even be mapped.
    pub(crate) fn on_stop(&self, criu: Thread, status: WaitStatus) {
        let signal = status.stopping_signal().unwrap_or(0);
        match status.as_raw() >> 16 {
            0 => criu.go_on(signal),
            libc::PTRACE_EVENT_EXIT => {
                let tracer = criu.0.to_string();
                let has_failed = criu.event_message() != 0;
                for thread in self.0.values().flat_map(|it| &it.threads).filter(|_| has_failed) {
                    if field(&thread.text("status"), "TracerPid:") == Some(&tracer) {
                        thread.send(libc::SIGTRAP);
                    }
                }
                criu.detach(0);
            }
            _ if signal == libc::SIGTRAP => criu.go_on(0),
            _ => criu.listen(),
        }
    }
}

impl Guard {
    /// A process that has no room for one, or no code that spins, is dumped without.
    fn make(injector: &Injector, threads: usize) -> io::Result<Option<Self>> {
        let Some(handler) = parking::find_spin(injector.thread) else { return Ok(None) };
        let size = NEW_STACK_AT + STACK_ENTRY_BYTES * (1 + threads as u64) + STACK_BYTES;
        let access = (libc::PROT_READ | libc::PROT_WRITE) as u64;
        let kind = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as u64;
        let Ok(start) = injector.call(libc::SYS_mmap, &[0, size, access, kind, u64::MAX]) else {
            return Ok(None);
        };
        let action = [handler, libc::SA_ONSTACK as u64 | SA_RESTORER, handler, u64::MAX];
        let stack = [start + size - STACK_BYTES, 0, STACK_BYTES];
        injector.thread.write(start, &action).ok_or(Errno::SRCH)?;
        injector.thread.write(start + NEW_STACK_AT, &stack).ok_or(Errno::SRCH)?;
        let exchange = [SIGTRAP, start, start + OLD_ACTION_AT, SIGNAL_SET_BYTES];
        injector.call(libc::SYS_rt_sigaction, &exchange)?;
        Ok(Some(Self { memory: start..start + size, threads: Vec::new() }))
    }

    fn remove(&self, threads: &mut Threads, first: Thread) -> io::Result<()> {
        for (index, &thread) in self.threads.iter().enumerate() {
            let old = [self.old_stack(index)];
            threads.inject(thread, |it| Ok(it.call(libc::SYS_sigaltstack, &old)?))?;
        }
        let Range { start, end } = self.memory;
        threads.inject(self.threads.first().copied().unwrap_or(first), |it| {
            let old = [SIGTRAP, start.wrapping_add(OLD_ACTION_AT), 0, SIGNAL_SET_BYTES];
            it.call(libc::SYS_rt_sigaction, &old)?;
            Ok(it.call(libc::SYS_munmap, &[start, end.wrapping_sub(start)]).map(drop)?)
        })
    }

    fn old_stack(&self, index: usize) -> u64 {
        self.memory.start.wrapping_add(NEW_STACK_AT + STACK_ENTRY_BYTES * (1 + index as u64))
    }
}

/// What CRIU or a guard's handler changes in a thread, as it was before the dump.
pub(crate) struct Tracks {
    thread: Thread,
    pending: u64,
    /// The kernel clears these for a handler.
    vector_registers: Vec<u8>,
    /// Only a process's first thread has this.
    process: Option<ProcessTracks>,
}

struct ProcessTracks {
    /// CRIU makes its first system calls from the start of the process's code, and puts a name there.
    code: Option<(u64, [u64; 8])>,
    descriptors: BTreeSet<u64>,
    /// CRIU makes these readable. Each has its access.
    unreadable: Vec<(Range<u64>, u64)>,
}

impl Tracks {
    /// The thread must be held.
    pub fn of((pid, thread): (i32, i32)) -> Self {
        let (is_first, thread) = (pid == thread, Thread(thread));
        Self {
            thread,
            pending: thread.signals("SigPnd:"),
            vector_registers: thread.vector_registers(),
            process: is_first.then(|| ProcessTracks::of(thread)),
        }
    }

    /// For a dump that has succeeded. CRIU then puts back only the registers that it knows of.
    pub fn restore_registers(&mut self) {
        self.thread.set_vector_registers(&mut self.vector_registers);
    }

    /// Says whether the thread can go on. It must be held again, unless it has died.
    pub fn clean_up(&mut self, threads: &mut Threads) -> bool {
        let thread = self.thread;
        // CRIU's code may also have written to a CRIU that had gone.
        let new = thread.signals("SigPnd:") & !self.pending;
        let mut drawn = [libc::SIGTRAP, libc::SIGPIPE].into_iter();
        let is_clean = drawn.all(|signal| new >> (signal - 1) & 1 == 0 || thread.discard(signal))
            && thread.clear_breakpoints()
            && thread.set_vector_registers(&mut self.vector_registers)
            && self.process.iter().all(|it| it.clean_up(thread, threads).is_ok());
        is_clean || matches!(thread.state(), None | Some('Z' | 'X'))
    }
}

impl ProcessTracks {
    fn of(process: Thread) -> Self {
        let areas = areas(process);
        let code = areas.iter().find(|(_, access)| access & libc::PROT_EXEC as u64 != 0);
        let code = code.and_then(|(range, _)| Some((range.start, process.words(range.start)?)));
        let unreadable = areas.into_iter().filter(|(_, it)| it & libc::PROT_READ as u64 == 0);
        Self { code, descriptors: descriptors(process), unreadable: unreadable.collect() }
    }

    fn clean_up(&self, process: Thread, threads: &mut Threads) -> io::Result<()> {
        if let Some((address, code)) = self.code.filter(|it| process.words(it.0) != Some(it.1)) {
            process.write(address, &code).ok_or(Errno::SRCH)?;
        }
        let (maps, now) = (process.text("maps"), areas(process));
        threads.inject(process, |injector| {
            for &number in descriptors(process).difference(&self.descriptors) {
                injector.call(libc::SYS_close, &[number])?;
            }
            for Mapping { range, .. } in Mapping::all_in(maps.as_bytes()).filter(Mapping::is_crius)
            {
                injector.call(libc::SYS_munmap, &[range.start, range.end - range.start])?;
            }
            for (range, access) in self.unreadable.iter().filter(|it| !now.contains(it)) {
                injector
                    .call(libc::SYS_mprotect, &[range.start, range.end - range.start, *access])?;
            }
            Ok(())
        })
    }
}

/// Each area of the process's memory, with its access as `mprotect` takes it.
fn areas(process: Thread) -> Vec<(Range<u64>, u64)> {
    process.text("maps").lines().filter_map(area).collect()
}

fn descriptors(process: Thread) -> BTreeSet<u64> {
    let entries = fs::read_dir(format!("/proc/{}/fd", process.0)).into_iter().flatten();
    entries.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok()).collect()
}
