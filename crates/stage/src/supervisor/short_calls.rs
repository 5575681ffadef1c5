//! Finishing the system calls that stopping a program has cut short.
//!
//! A long write to a pipe or a socket returns early when its thread is stopped, and so does a long read
//! of `/dev/zero`. A program that handles no signals may never look at the count: GNU parallel then
//! drops bytes, and `dd` writes a shorter file. So when the program goes on, here or on another node,
//! each such thread is traced and made to do the rest, and only then returns, with the whole count.
//! The same goes for a sleep or a `poll`, which CRIU ends with `EINTR` as it cannot carry the time left.
//! A signal that the program handles ends the call early, as it would have in any case.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use bytes::Buf;
use rustix::fs::OFlags;
use rustix::process::WaitStatus;
use serde::{Deserialize, Serialize};

use super::holdings::field;
use super::threads::{SystemCall, trace};

/// These devices give as many bytes as are asked for, unless they are interrupted.
const ENDLESS: [&str; 4] = ["/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];
const WALL_CLOCKS: [i32; 3] = [libc::CLOCK_REALTIME, libc::CLOCK_MONOTONIC, libc::CLOCK_BOOTTIME];
/// The kernel's own results for a call that it would start again.
const RESTARTS: std::ops::RangeInclusive<i64> = -516..=-512;
const RESTART_UNLESS_HANDLED: i64 = -514;
const INTERRUPTED: i64 = -(libc::EINTR as i64);
/// How a stop at the start or the end of a system call is reported, with `PTRACE_O_TRACESYSGOOD`.
const CALL_STOP: i32 = libc::SIGTRAP | 0x80;

/// `user_regs_struct` of x86-64, the only processor on which programs move.
type Registers = [u64; 27];
const RESULT: usize = 10;
const ARGUMENTS: [usize; 3] = [14, 13, 12];
const CALL_NUMBER: usize = 15;
const INSTRUCTION: usize = 16;
const STACK: usize = 19;
const POLL: i64 = 7;
const SYSCALL_BYTES: u64 = 2;

#[derive(Default)]
pub(super) struct ShortCalls {
    /// What each stopped thread was in, if that may have been cut short. It moves with the program.
    pub noted: Noted,
    finishing: HashMap<i32, Finishing>,
}

/// Each call comes with the time that it has left to wait, if that is known.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Noted(HashMap<i32, (SystemCall, Option<Duration>)>);

impl Noted {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

struct Finishing {
    call: SystemCall,
    /// As the call left them, but for its result.
    registers: Registers,
    rest: Rest,
    is_in_call: bool,
}

enum Rest {
    /// How many are done, and the address and the length of each buffer that is left.
    Bytes(u64, VecDeque<(u64, u64)>),
    /// A `poll` without a timeout has no deadline.
    Time(Option<Instant>),
    /// A `connect` that starts again on a restored socket may find its own work done, and would fail.
    Connection,
}

impl ShortCalls {
    pub fn is_idle(&self) -> bool {
        self.finishing.is_empty()
    }

    /// The thread must be stopped. One that has not run since it was restored keeps its earlier note.
    pub fn note(&mut self, thread: i32) {
        if let Some(call) = SystemCall::of(thread).filter(|call| waits_for_all(thread, call)) {
            let known = self.noted.0.get(&thread).filter(|(earlier, _)| *earlier == call);
            self.noted.0.insert(thread, (call, known.and_then(|it| it.1)));
        }
    }

    /// `wake` must continue the threads that `is_woken` picks.
    pub fn resume(&mut self, is_woken: impl Fn(i32) -> bool, wake: impl FnOnce()) {
        let noted = self.noted.0.extract_if(|&thread, _| is_woken(thread));
        let seize = |(thread, (call, left))| Some((thread, Finishing::seize(thread, call, left)?));
        let seized: Vec<_> = noted.filter_map(seize).collect();
        wake();
        for (thread, finishing) in seized {
            finishing.call_again(thread);
            self.finishing.insert(thread, finishing);
        }
    }

    pub fn on_change(&mut self, thread: i32, status: WaitStatus) {
        let Some((mut finishing, signal)) =
            self.finishing.remove(&thread).zip(status.stopping_signal())
        else {
            return;
        };
        let is_event = status.as_raw() >> 16 != 0;
        match signal {
            CALL_STOP if std::mem::replace(&mut finishing.is_in_call, false) => {
                let result = read_registers(thread).map_or(0, |it| it[RESULT] as i64);
                if !finishing.count(result) {
                    return finishing.end(thread, result, 0);
                }
                finishing.call_again(thread);
            }
            CALL_STOP => {
                finishing.is_in_call = true;
                go_on(thread, 0);
            }
            // The `SIGCONT` is ours, and comes both as an event and as a signal.
            libc::SIGTRAP if is_event => go_on(thread, 0),
            libc::SIGCONT => go_on(thread, 0),
            _ if is_event => {
                self.noted.0.insert(thread, (finishing.call, finishing.time_left()));
                return finishing.end(thread, RESTART_UNLESS_HANDLED, 0);
            }
            signal if has_handler(thread, signal) => {
                return finishing.end(thread, INTERRUPTED, signal);
            }
            signal => go_on(thread, signal),
        }
        self.finishing.insert(thread, finishing);
    }
}

impl Finishing {
    /// `None`, and the thread is left alone, unless it is just returning early from that call.
    fn seize(thread: i32, call: SystemCall, left: Option<Duration>) -> Option<Self> {
        // A thread that something else has continued might not stop again, and the wait below would never end.
        (super::namespaces::state(thread) == Some(b'T')).then_some(())?;
        let options = libc::PTRACE_O_TRACESYSGOOD.into();
        (trace(libc::PTRACE_SEIZE, thread, 0, options) == 0).then_some(())?;
        // SAFETY: `info` is as large as the kernel expects. A death is left for `reap` to collect.
        unsafe {
            let (mut info, flags) =
                (std::mem::zeroed(), libc::WSTOPPED | libc::WEXITED | libc::__WALL);
            libc::waitid(libc::P_PID, thread as u32, &mut info, flags | libc::WNOWAIT);
        }
        let inspect = || {
            let mut registers = read_registers(thread)?;
            // CRIU winds back a call that the kernel would start again.
            if registers[INSTRUCTION] == call.instruction.wrapping_sub(SYSCALL_BYTES) {
                (registers[INSTRUCTION], registers[RESULT]) =
                    (call.instruction, INTERRUPTED as u64);
            }
            let is_there =
                (registers[INSTRUCTION], registers[STACK]) == (call.instruction, call.stack);
            let (rest, result) = (Rest::of(thread, &call, left)?, registers[RESULT] as i64);
            let is_cut =
                if let Rest::Bytes(..) = rest { result > 0 } else { was_interrupted(result) };
            let mut finishing = Self { call, registers, rest, is_in_call: false };
            (is_there && is_cut && finishing.count(result)).then_some(finishing)
        };
        inspect().or_else(|| {
            trace(libc::PTRACE_DETACH, thread, 0, 0);
            None
        })
    }

    /// Takes in the result of a call, and says whether to make another.
    fn count(&mut self, result: i64) -> bool {
        let Rest::Bytes(done, buffers) = &mut self.rest else {
            let is_early =
                matches!(self.rest, Rest::Time(_)) && self.time_left() != Some(Duration::ZERO);
            return was_interrupted(result) || result == 0 && is_early;
        };
        let mut count = result.max(0) as u64;
        *done += count;
        buffers.retain_mut(|(address, length)| {
            let part = count.min(*length);
            (*address, *length, count) = (*address + part, *length - part, count - part);
            *length > 0
        });
        !buffers.is_empty() && (result > 0 || was_interrupted(result))
    }

    fn time_left(&self) -> Option<Duration> {
        let Rest::Time(deadline) = self.rest else { return None };
        deadline.map(|it| it.saturating_duration_since(Instant::now()))
    }

    fn call_again(&self, thread: i32) {
        let (mut number, mut arguments) = (self.call.number, self.call.arguments);
        if let Rest::Bytes(_, buffers) = &self.rest {
            let first = buffer_argument(&self.call);
            (arguments[first], arguments[first + 1]) = buffers[0];
            number = if number == libc::SYS_writev { libc::SYS_write } else { number };
        } else if let Rest::Time(_) = self.rest {
            // A sleep goes on as a `poll` of nothing, which needs no memory for its time.
            arguments[1] = if number == POLL { arguments[1] } else { 0 };
            let milliseconds =
                |left: Duration| left.as_micros().div_ceil(1000).min(i32::MAX as u128) as u64;
            (number, arguments[2]) = (POLL, self.time_left().map_or(u64::MAX, milliseconds));
        }
        let mut registers = self.registers;
        ARGUMENTS.iter().zip(arguments).for_each(|(&register, it)| registers[register] = it);
        (registers[RESULT], registers[CALL_NUMBER]) = (number as u64, u64::MAX);
        registers[INSTRUCTION] -= SYSCALL_BYTES;
        write_registers(thread, &registers);
        go_on(thread, 0);
    }

    /// A call that has moved bytes returns their count, whatever ended it.
    fn end(mut self, thread: i32, result: i64, signal: i32) {
        let result = match self.rest {
            Rest::Bytes(done, _) => done,
            Rest::Connection if result == -i64::from(libc::EISCONN) => 0,
            Rest::Connection | Rest::Time(_) => result as u64,
        };
        (self.registers[RESULT], self.registers[CALL_NUMBER]) = (result, self.call.number as u64);
        write_registers(thread, &self.registers);
        trace(libc::PTRACE_DETACH, thread, 0, signal.into());
    }
}

impl Rest {
    /// A wait that does not say how long it had left starts anew, but only at its first move.
    fn of(thread: i32, call: &SystemCall, left: Option<Duration>) -> Option<Self> {
        let [first, second, third, fourth, ..] = call.arguments;
        let time_at = |asked, remaining| {
            let [(seconds, nanoseconds)] =
                pairs(thread, if remaining == 0 { asked } else { remaining }, 1)?[..]
            else {
                return None;
            };
            Some(Duration::new(seconds.min(u32::MAX.into()), (nanoseconds % 1_000_000_000) as u32))
        };
        let whole = match call.number {
            POLL => u64::try_from(third as i32).ok().map(Duration::from_millis),
            libc::SYS_nanosleep => Some(time_at(first, second)?),
            libc::SYS_clock_nanosleep => Some(time_at(third, fourth)?),
            libc::SYS_connect => return Some(Self::Connection),
            libc::SYS_writev => return Some(Self::Bytes(0, pairs(thread, second, third)?.into())),
            _ => {
                let at = buffer_argument(call);
                return Some(Self::Bytes(0, [(call.arguments[at], call.arguments[at + 1])].into()));
            }
        };
        Some(Self::Time(left.or(whole).and_then(|it| Instant::now().checked_add(it))))
    }
}

fn was_interrupted(result: i64) -> bool {
    result == INTERRUPTED || RESTARTS.contains(&result)
}

/// Whether only a signal or an error makes the call return before it has done all that it was asked.
fn waits_for_all(thread: i32, call: &SystemCall) -> bool {
    let [descriptor, _, _, flags, ..] = call.arguments;
    let file = || fs::read_link(format!("/proc/{thread}/fd/{descriptor}")).unwrap_or_default();
    let blocks = || {
        let info = fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?;
        let flags = u32::from_str_radix(field(&info, "flags:")?, 8).ok()?;
        Some(!OFlags::from_bits_retain(flags).contains(OFlags::NONBLOCK))
    };
    let has = |flag: i32| flags & flag as u64 != 0;
    match call.number {
        libc::SYS_getrandom | libc::SYS_nanosleep | POLL => true,
        // A sleep until a given time starts again by itself.
        libc::SYS_clock_nanosleep => {
            call.arguments[1] == 0 && WALL_CLOCKS.contains(&(call.arguments[0] as i32))
        }
        libc::SYS_read => ENDLESS.iter().any(|it| file().as_os_str() == *it),
        libc::SYS_write | libc::SYS_writev | libc::SYS_connect => blocks() == Some(true),
        libc::SYS_sendto => !has(libc::MSG_DONTWAIT) && blocks() == Some(true),
        libc::SYS_recvfrom => {
            has(libc::MSG_WAITALL)
                && !has(libc::MSG_DONTWAIT | libc::MSG_PEEK)
                && is_a_stream(thread, descriptor)
                && blocks() == Some(true)
        }
        _ => false,
    }
}

/// A short datagram is whole, whatever the flags of the call that received it.
fn is_a_stream(thread: i32, descriptor: u64) -> bool {
    let status = fs::read_to_string(format!("/proc/{thread}/status")).unwrap_or_default();
    let process = field(&status, "Tgid:").and_then(|it| it.parse().ok());
    let socket = process.and_then(|pid| super::holdings::duplicate(pid, descriptor as i32).ok());
    socket.is_some_and(|it| {
        rustix::net::sockopt::socket_type(it) == Ok(rustix::net::SocketType::STREAM)
    })
}

/// Which argument is the address. The one after it is the length.
fn buffer_argument(call: &SystemCall) -> usize {
    usize::from(call.number != libc::SYS_getrandom)
}

/// Reads `iovec`s or a `timespec`, each of which is two words.
fn pairs(thread: i32, address: u64, count: u64) -> Option<Vec<(u64, u64)>> {
    let mut list = vec![0; 16 * count.min(libc::UIO_MAXIOV as u64) as usize];
    File::open(format!("/proc/{thread}/mem")).ok()?.read_exact_at(&mut list, address).ok()?;
    Some(list.chunks(16).map(|mut it| (it.get_u64_ne(), it.get_u64_ne())).collect())
}

fn has_handler(thread: i32, signal: i32) -> bool {
    let status = fs::read_to_string(format!("/proc/{thread}/status")).unwrap_or_default();
    let caught = field(&status, "SigCgt:").and_then(|it| u64::from_str_radix(it, 16).ok());
    caught.is_none_or(|caught| caught >> (signal - 1) & 1 == 1)
}

/// Until the thread next enters or leaves a system call, or gets a signal.
fn go_on(thread: i32, signal: i32) {
    trace(libc::PTRACE_SYSCALL, thread, 0, signal.into());
}

fn read_registers(thread: i32) -> Option<Registers> {
    let mut registers = Registers::default();
    exchange(libc::PTRACE_GETREGSET, thread, &mut registers).then_some(registers)
}

fn write_registers(thread: i32, registers: &Registers) {
    exchange(libc::PTRACE_SETREGSET, thread, &mut registers.clone());
}

/// Fails for a 32-bit thread too, whose calls have other numbers.
fn exchange(request: libc::c_uint, thread: i32, registers: &mut Registers) -> bool {
    let iov_len = size_of_val(registers);
    let mut buffer = libc::iovec { iov_base: registers.as_mut_ptr().cast(), iov_len };
    // SAFETY: the kernel touches no more than the buffer's length.
    let result =
        unsafe { libc::ptrace(request, thread, libc::NT_PRSTATUS as usize, &raw mut buffer) };
    result == 0 && buffer.iov_len == iov_len
}
