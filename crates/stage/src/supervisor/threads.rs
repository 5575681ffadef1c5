//! Tracing a thread for a moment, so that its system call ends as the program expects.
//!
//! A pipe raises `SIGPIPE` before it says `EPIPE`, and when it is interrupted it lets the kernel
//! decide whether the call starts again. FUSE can only say `EINTR`, on which most programs give up,
//! so that answer is exchanged for the pipe's.
//!
//! Stopping a thread also cuts a long write to a FUSE file short, while its next part may be on its way
//! already. So that write is made again from its start. `short_calls` sees to all other files.
//!
//! The kernel calls a FUSE file regular, and programs choose their ways by that: `tail -f` does not
//! look whether its reader has gone, `cp` seeks over holes, and event loops refuse the descriptor. So
//! what `stat` has put in the program's memory is changed to say "pipe".

use std::collections::HashMap;
use std::fs::{self, File};
use std::mem::offset_of;
use std::os::unix::fs::FileExt;

use rustix::process::{Pid, WaitStatus};
use serde::{Deserialize, Serialize};

use crate::preload::MARK_NANOSECONDS;
use crate::supervisor_socket::{Cause, CutShortWrite, Failure};

/// The kernel's own answers: start again unless a handler forbids it, and start again in any case.
const ERESTARTSYS: i64 = 512;
const ERESTARTNOINTR: i64 = 513;

#[derive(Default)]
pub(super) struct Threads {
    traced: HashMap<i32, Purpose>,
    /// Interruptions are ours, and must not show.
    pub stopping: bool,
}

enum Purpose {
    Restart {
        stream: usize,
        is_read: bool,
        cause: Cause,
    },
    Disguise,
    /// It waits for the node to hear of its `CutShortWrite`, and is then to get this signal.
    Held(i32),
}

impl Threads {
    pub fn is_idle(&self) -> bool {
        self.traced.is_empty()
    }

    /// A thread that cannot be traced is dying, or has a debugger, and gets the plain `EINTR`.
    pub fn prepare(&mut self, Failure { stream, is_read, thread, cause, .. }: Failure) {
        if cause == Cause::BrokenPipe {
            // SAFETY: the call takes two numbers.
            unsafe { libc::syscall(libc::SYS_tkill, thread, libc::SIGPIPE) };
        } else {
            self.seize(thread, Purpose::Restart { stream, is_read, cause });
        }
    }

    /// The thread must be waiting for the attributes of a FUSE file.
    pub fn disguise(&mut self, thread: i32) {
        self.seize(thread, Purpose::Disguise);
    }

    /// What this returns must reach the node before the thread is released.
    pub fn on_change(&mut self, thread: Pid, status: WaitStatus) -> Option<CutShortWrite> {
        let thread = thread.as_raw_pid();
        let (purpose, signal) = (self.traced.remove(&thread)?, status.stopping_signal()?);
        let was_taking_signal = status.as_raw() >> 16 == 0;
        self.traced.insert(thread, Purpose::Held(if was_taking_signal { signal } else { 0 }));
        let mend = self.treat(thread, purpose);
        if mend.is_none() {
            self.release(thread);
        }
        mend
    }

    pub fn release(&mut self, thread: i32) {
        if let Some(Purpose::Held(signal)) = self.traced.remove(&thread) {
            trace(libc::PTRACE_DETACH, thread, 0, signal.into());
        }
    }

    fn treat(&self, thread: i32, purpose: Purpose) -> Option<CutShortWrite> {
        if let Purpose::Disguise = purpose {
            call_it_a_pipe(thread);
        }
        let register = RESULT_REGISTER?;
        let result = trace(libc::PTRACE_PEEKUSER, thread, register, 0);
        let set_result = |value| trace(libc::PTRACE_POKEUSER, thread, register, value);
        let done = usize::try_from(result).ok().filter(|&done| done > 0);
        match purpose {
            Purpose::Restart { cause, .. } if result == -i64::from(libc::EINTR) => {
                set_result(if cause == Cause::Move { -ERESTARTNOINTR } else { -ERESTARTSYS });
                None
            }
            // Calls such as `splice` have used up what they wrote, and their callers expect a short count.
            Purpose::Restart { .. } if is_in_a_transfer(thread) => None,
            Purpose::Restart { stream, is_read: false, .. } if self.stopping => {
                let saved = done?;
                set_result(-ERESTARTNOINTR);
                Some(CutShortWrite { stream, thread, saved })
            }
            Purpose::Restart { .. } | Purpose::Disguise | Purpose::Held(_) => None,
        }
    }

    fn seize(&mut self, thread: i32, purpose: Purpose) {
        if trace(libc::PTRACE_SEIZE, thread, 0, 0) == 0 {
            trace(libc::PTRACE_INTERRUPT, thread, 0, 0);
            self.traced.insert(thread, purpose);
        }
    }
}

/// The system call in which a thread has stopped.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SystemCall {
    pub number: i64,
    pub arguments: [u64; 6],
    /// The thread's two pointers.
    pub stack: u64,
    pub instruction: u64,
}

impl SystemCall {
    pub fn of(thread: i32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        let mut words = text.split_whitespace();
        let number = words.next()?.parse().ok()?;
        let words = words.map(|it| u64::from_str_radix(it.strip_prefix("0x")?, 16).ok());
        let words: [u64; 8] = words.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let [arguments @ .., stack, instruction] = words;
        Some(Self { number, arguments, stack, instruction })
    }
}

/// Whether the thread is stopped in a call that copies from one descriptor to another.
fn is_in_a_transfer(thread: i32) -> bool {
    SystemCall::of(thread).is_some_and(|SystemCall { number, .. }| {
        [libc::SYS_splice, libc::SYS_sendfile, libc::SYS_copy_file_range].contains(&number)
    })
}

/// Does nothing unless the thread is returning from a `stat` of one of our FUSE files.
fn call_it_a_pipe(thread: i32) -> Option<()> {
    // The offsets of the nanoseconds of modification, the mode and the size.
    let stat = [
        offset_of!(libc::stat, st_mtime_nsec),
        offset_of!(libc::stat, st_mode),
        offset_of!(libc::stat, st_size),
    ];
    let statx = [
        offset_of!(libc::statx, stx_mtime.tv_nsec),
        offset_of!(libc::statx, stx_mode),
        offset_of!(libc::statx, stx_size),
    ];
    let SystemCall { number, arguments, .. } = SystemCall::of(thread)?;
    let (address, offsets) = match number {
        #[cfg(target_arch = "x86_64")]
        libc::SYS_stat => (arguments[1], stat),
        libc::SYS_fstat => (arguments[1], stat),
        libc::SYS_newfstatat => (arguments[2], stat),
        libc::SYS_statx => (arguments[4], statx),
        _ => return None,
    };
    let [mark, mode, size] = offsets.map(|offset| address.wrapping_add(offset as u64));
    let memory = File::options().read(true).write(true).open(format!("/proc/{thread}/mem")).ok()?;
    let mut nanoseconds = [0; 4];
    memory.read_exact_at(&mut nanoseconds, mark).ok()?;
    (u32::from_le_bytes(nanoseconds) == MARK_NANOSECONDS).then_some(())?;
    memory.write_all_at(&(libc::S_IFIFO as u16 | 0o600).to_le_bytes(), mode).ok()?;
    memory.write_all_at(&[0; 8], size).ok()
}

#[cfg(target_arch = "x86_64")]
const RESULT_REGISTER: Option<usize> = Some(offset_of!(libc::user_regs_struct, rax));
#[cfg(not(target_arch = "x86_64"))]
const RESULT_REGISTER: Option<usize> = None;

pub(super) fn trace(request: libc::c_uint, thread: i32, register: usize, data: i64) -> i64 {
    // SAFETY: none of the requests that are made here touches our own memory.
    unsafe { libc::ptrace(request, thread, register, data) }
}
