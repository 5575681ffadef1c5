//! Tracing a thread for a moment, so that its system call ends as the program expects.
//!
//! A pipe raises `SIGPIPE` before it says `EPIPE`, and when it is interrupted it lets the kernel
//! decide whether the call starts again. FUSE can only say `EINTR`, on which most programs give up,
//! so that answer is exchanged for the pipe's.
//!
//! Stopping a thread also cuts a long write short, and a program that handles no signals may never
//! look at the count. So that a move loses it nothing, a write to a FUSE file is made again from its
//! start, and the rest of a write to a pipe is taken from the program's memory.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use bytes::Buf;
use rustix::process::{Pid, WaitStatus};

use crate::leash::{Cause, Failure, Mend, Remedy};

/// The kernel's own answers: start again unless a handler forbids it, and start again in any case.
const ERESTARTSYS: i64 = 512;
const ERESTARTNOINTR: i64 = 513;
/// The node must hold the rest of a write, so one that has more left than this stays short.
const WRITE_BYTES_MAX: u64 = 192 << 20;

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
    Finish {
        stream: usize,
        call: WriteCall,
    },
    /// It waits for the node to take its remedy, and is then to get this signal.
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

    /// If the thread was stopped in a write to one of these pipes.
    pub fn finish_write(&mut self, thread: i32, stream_names: &[String]) {
        let Some(call) = WriteCall::of(thread) else { return };
        let file = fs::read_link(format!("/proc/{thread}/fd/{}", call.descriptor));
        let is_it = |&stream: &usize| {
            file.as_ref().is_ok_and(|it| it.as_os_str() == &*stream_names[stream])
        };
        if let Some(stream) = (1..stream_names.len()).find(is_it) {
            self.seize(thread, Purpose::Finish { stream, call });
        }
    }

    /// What this returns must reach the node before the thread is released.
    pub fn on_change(&mut self, thread: Pid, status: WaitStatus) -> Option<Mend> {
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

    fn treat(&self, thread: i32, purpose: Purpose) -> Option<Mend> {
        let register = RESULT_REGISTER?;
        let result = trace(libc::PTRACE_PEEKUSER, thread, register, 0);
        let set_result = |value| trace(libc::PTRACE_POKEUSER, thread, register, value);
        let done = usize::try_from(result).ok().filter(|&done| done > 0);
        match purpose {
            Purpose::Restart { cause, .. } if result == -i64::from(libc::EINTR) => {
                set_result(if cause == Cause::Move { -ERESTARTNOINTR } else { -ERESTARTSYS });
                None
            }
            // These have used up what they wrote, and their callers expect a short count.
            Purpose::Restart { .. } if is_in_a_transfer(thread) => None,
            Purpose::Restart { stream, is_read: false, .. } if self.stopping => {
                let remedy = Remedy::Skip(done?);
                set_result(-ERESTARTNOINTR);
                Some(Mend { stream, thread, remedy })
            }
            Purpose::Finish { stream, call } => {
                let rest =
                    call.bytes_after(thread, done? as u64).filter(|rest| !rest.is_empty())?;
                set_result(result + rest.len() as i64);
                Some(Mend { stream, thread, remedy: Remedy::Append(rest.into()) })
            }
            Purpose::Restart { .. } | Purpose::Held(_) => None,
        }
    }

    fn seize(&mut self, thread: i32, purpose: Purpose) {
        if trace(libc::PTRACE_SEIZE, thread, 0, 0) == 0 {
            trace(libc::PTRACE_INTERRUPT, thread, 0, 0);
            self.traced.insert(thread, purpose);
        }
    }
}

/// Whether the thread is stopped in a call that copies from one descriptor to another.
fn is_in_a_transfer(thread: i32) -> bool {
    let text = fs::read_to_string(format!("/proc/{thread}/syscall")).unwrap_or_default();
    let number = text.split_whitespace().next().and_then(|it| it.parse().ok());
    number.is_some_and(|it| {
        [libc::SYS_splice, libc::SYS_sendfile, libc::SYS_copy_file_range].contains(&it)
    })
}

/// A `write` or a `writev`.
struct WriteCall {
    descriptor: u64,
    address: u64,
    count: u64,
    is_vectored: bool,
}

impl WriteCall {
    fn of(thread: i32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        let mut words = text.split_whitespace();
        let number = words
            .next()?
            .parse()
            .ok()
            .filter(|it| [libc::SYS_write, libc::SYS_writev].contains(it))?;
        let mut argument = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
        let is_vectored = number == libc::SYS_writev;
        Some(Self {
            descriptor: argument()?,
            address: argument()?,
            count: argument()?,
            is_vectored,
        })
    }

    fn bytes_after(&self, thread: i32, mut done: u64) -> Option<Vec<u8>> {
        let memory = File::open(format!("/proc/{thread}/mem")).ok()?;
        let append = |bytes: &mut Vec<u8>, address, count: u64| {
            let start = bytes.len();
            bytes.resize(
                count.checked_add(start as u64).filter(|&it| it <= WRITE_BYTES_MAX)? as usize,
                0,
            );
            memory.read_exact_at(&mut bytes[start..], address).ok()
        };
        let mut spans = vec![(self.address, self.count)];
        if self.is_vectored {
            let mut list = Vec::new();
            append(&mut list, self.address, self.count.checked_mul(16)?)?;
            spans = list.chunks(16).map(|mut it| (it.get_u64_ne(), it.get_u64_ne())).collect();
        }
        let mut rest = Vec::new();
        for (address, count) in spans {
            let skipped = done.min(count);
            done -= skipped;
            append(&mut rest, address.checked_add(skipped)?, count - skipped)?;
        }
        Some(rest)
    }
}

#[cfg(target_arch = "x86_64")]
const RESULT_REGISTER: Option<usize> = Some(std::mem::offset_of!(libc::user_regs_struct, rax));
#[cfg(not(target_arch = "x86_64"))]
const RESULT_REGISTER: Option<usize> = None;

fn trace(request: libc::c_uint, thread: i32, register: usize, data: i64) -> i64 {
    // SAFETY: none of the requests that are made here touches our own memory.
    unsafe { libc::ptrace(request, thread, register, data) }
}
