//! The requests of `ptrace`, and what `/proc` says about a thread.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use serde::{Deserialize, Serialize};

use crate::procfs::{self, field};

/// How a stop at the start or the end of a system call is reported.
pub const CALL_STOP: i32 = libc::SIGTRAP | 0x80;
/// Its number on x86-64. Other processors do not have this call.
pub const SYS_PAUSE: i64 = 34;
const OPTIONS: i32 = libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_TRACEEXEC;
/// Where the seventh debug register is in the kernel's `struct user`.
const DEBUG_CONTROL_AT: usize = 904;
const NT_X86_XSTATE: i32 = 0x202;
const FXSAVE_BYTES: usize = 512;
const XSAVE_BYTES_MAX: usize = 32 << 10;
const GET_RSEQ_CONFIGURATION: libc::c_uint = 0x420f;
const GET_DISPATCH_CONFIG: libc::c_uint = 0x4211;
const GET_THREAD_AREA: libc::c_uint = 25;
const OWN_SEGMENTS: [usize; 3] = [12, 13, 14];
const GET_SYSCALL_INFO: libc::c_uint = 0x420e;
const SYSCALL_INFO_ENTRY: u8 = 1;
const AUDIT_ARCH_X86_64: u64 = 0xc000_003e;

/// `user_regs_struct` of x86-64, the only processor on which programs move.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registers([u64; 27]);

impl Registers {
    const RESULT: usize = 10;
    /// The instruction that makes a call puts the address of the next one here, in `rcx`.
    const RETURN: usize = 11;
    const ARGUMENTS: [usize; 6] = [14, 13, 12, 7, 9, 8];
    const CALL: usize = 15;
    const INSTRUCTION: usize = 16;
    const FLAGS: usize = 18;
    const BASE: usize = 4;
    const STACK: usize = 19;
    const TRAP_FLAG: u64 = 1 << 8;

    /// Negative unless the thread is on its way out of a system call.
    pub fn call(&self) -> i64 {
        (self.whole_call() as i32).into()
    }

    /// With the upper half, which the kernel ignores.
    pub fn whole_call(&self) -> i64 {
        self.0[Self::CALL] as i64
    }

    pub fn result(&self) -> i64 {
        self.0[Self::RESULT] as i64
    }

    /// Whether the kernel has set the thread back to make its `call` again, and it has yet to leave the kernel
    /// for that. Its `result` is then a call's number.
    pub fn is_wound_back(&self) -> bool {
        self.call() >= 0 && self.0[Self::RETURN] == self.instruction().wrapping_add(2)
    }

    pub fn arguments(&self) -> [u64; 6] {
        Self::ARGUMENTS.map(|it| self.0[it])
    }

    pub fn instruction(&self) -> u64 {
        self.0[Self::INSTRUCTION]
    }

    pub fn stack(&self) -> u64 {
        self.0[Self::STACK]
    }

    pub fn base(&self) -> u64 {
        self.0[Self::BASE]
    }

    pub fn set_call(&mut self, number: i64) {
        self.0[Self::CALL] = number as u64;
    }

    pub fn set_result(&mut self, result: i64) {
        self.0[Self::RESULT] = result as u64;
    }

    pub fn set_instruction(&mut self, address: u64) {
        self.0[Self::INSTRUCTION] = address;
    }

    pub fn without_stack(mut self) -> Self {
        self.0[Self::STACK] = 0;
        self
    }

    /// The thread gets a `SIGTRAP` after its next instruction, unless that makes a system call.
    pub fn trapping(mut self) -> Self {
        self.0[Self::FLAGS] |= Self::TRAP_FLAG;
        self
    }

    /// The registers of a thread that is about to make this call with the instruction at `address`.
    pub fn calling(mut self, address: u64, number: i64, arguments: [u64; 6]) -> Self {
        Self::ARGUMENTS.into_iter().zip(arguments).for_each(|(at, it)| self.0[at] = it);
        self.set_instruction(address);
        self.set_result(number);
        // The kernel would otherwise look at the result, and might wind the thread back once more.
        self.set_call(-1);
        self
    }
}

/// A thread by its id. Most requests fail unless it is traced and stopped, as when it is dying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Thread(pub i32);

impl Thread {
    pub fn seize(self) -> bool {
        self.ask(libc::PTRACE_SEIZE, OPTIONS)
    }

    /// It stops once more as it ends, even if it is killed, and is still a tracer itself then.
    pub fn seize_until_exit(self) -> bool {
        self.ask(libc::PTRACE_SEIZE, libc::PTRACE_O_TRACEEXIT)
    }

    /// At that last stop, this is its status.
    pub fn event_message(self) -> u64 {
        let mut message = 0_u64;
        // SAFETY: the kernel writes one word.
        unsafe { libc::ptrace(libc::PTRACE_GETEVENTMSG, self.0, 0_usize, &raw mut message) };
        message
    }

    pub fn send(self, signal: i32) {
        // SAFETY: the call takes two numbers.
        unsafe { libc::syscall(libc::SYS_tkill, self.0, signal) };
    }

    /// Those of the processor's own, which outlast the tracer that has set them.
    pub fn clear_breakpoints(self) -> bool {
        // SAFETY: the request takes only numbers.
        unsafe { libc::ptrace(libc::PTRACE_POKEUSER, self.0, DEBUG_CONTROL_AT, 0_usize) == 0 }
    }

    /// All the registers that `XSAVE` keeps, or `FXSAVE` on a processor without that, as some virtual ones are.
    pub fn vector_registers(self) -> Vec<u8> {
        let mut bytes = vec![0_u8; XSAVE_BYTES_MAX];
        let size = [NT_X86_XSTATE, libc::NT_PRFPREG]
            .into_iter()
            .find_map(|set| self.exchange_set(libc::PTRACE_GETREGSET, set, &mut bytes));
        bytes[..size.unwrap_or(0)].to_vec()
    }

    pub fn set_vector_registers(self, bytes: &mut [u8]) -> bool {
        let set = if bytes.len() == FXSAVE_BYTES { libc::NT_PRFPREG } else { NT_X86_XSTATE };
        self.exchange_set(libc::PTRACE_SETREGSET, set, bytes).is_some()
    }

    /// The threads that it starts are traced from their beginning, until it is let go.
    pub fn trace_new_threads(self) -> bool {
        self.ask(libc::PTRACE_SETOPTIONS, OPTIONS | libc::PTRACE_O_TRACECLONE)
    }

    /// Only root may suspend it.
    pub fn suspend_seccomp(self, is_suspended: bool) -> bool {
        let more = if is_suspended { libc::PTRACE_O_SUSPEND_SECCOMP } else { 0 };
        self.ask(libc::PTRACE_SETOPTIONS, OPTIONS | more)
    }

    /// The signal and the event with which it stops next, or `None` if it dies. Its end is left for
    /// the warden's own `wait`.
    pub fn await_stop(self) -> Option<(i32, i32)> {
        let pid = Pid::from_raw(self.0)?;
        let status = retry_on_intr(|| waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED)).ok()??;
        status.trapping_signal().map(|code| (code & 0xff, code >> 8))
    }

    /// The thread stops before it takes another signal or runs any more of its own code. Any other
    /// kind of stop uses the request up.
    pub fn interrupt(self) -> bool {
        self.ask(libc::PTRACE_INTERRUPT, 0)
    }

    pub fn go_on(self, signal: i32) {
        self.ask(libc::PTRACE_CONT, signal);
    }

    /// It stops again when it enters or leaves a system call.
    pub fn step(self, signal: i32) {
        self.ask(libc::PTRACE_SYSCALL, signal);
    }

    /// It stays stopped with its process, and reports when that is continued.
    pub fn listen(self) {
        self.ask(libc::PTRACE_LISTEN, 0);
    }

    pub fn detach(self, signal: i32) -> bool {
        self.ask(libc::PTRACE_DETACH, signal)
    }

    /// `None` for a 32-bit thread too, whose calls have other numbers.
    pub fn registers(self) -> Option<Registers> {
        let mut registers = Registers::default();
        self.exchange(libc::PTRACE_GETREGSET, &mut registers).then_some(registers)
    }

    pub fn set_registers(self, mut registers: Registers) -> bool {
        self.exchange(libc::PTRACE_SETREGSET, &mut registers)
    }

    /// The signals that it blocks, apart from any that a call such as `ppoll` blocks for a while.
    pub fn mask(self) -> Option<u64> {
        let mut mask = 0_u64;
        // SAFETY: the kernel writes eight bytes.
        (unsafe { libc::ptrace(libc::PTRACE_GETSIGMASK, self.0, 8_usize, &raw mut mask) } == 0)
            .then_some(mask)
    }

    pub fn set_mask(self, mask: u64) -> bool {
        // SAFETY: the kernel reads eight bytes.
        unsafe { libc::ptrace(libc::PTRACE_SETSIGMASK, self.0, 8_usize, &raw const mask) == 0 }
    }

    /// The `siginfo_t` of each signal that waits for its whole process, or else for this thread.
    pub fn pending(self, is_shared: bool) -> Vec<Vec<u8>> {
        let peek = |off| {
            let flags = if is_shared { libc::PTRACE_PEEKSIGINFO_SHARED } else { 0 };
            let which = libc::ptrace_peeksiginfo_args { off, flags, nr: 1 };
            let mut info = vec![0_u8; size_of::<libc::siginfo_t>()];
            // SAFETY: the kernel writes one `siginfo_t` at most.
            let count = unsafe {
                libc::ptrace(libc::PTRACE_PEEKSIGINFO, self.0, &raw const which, info.as_mut_ptr())
            };
            (count == 1).then_some(info)
        };
        (0..).map_while(peek).collect()
    }

    /// Takes a pending signal from a thread that is held where it was parked, and holds it again.
    /// Fails if the thread has died.
    pub fn discard(self, signal: i32) -> bool {
        self.set_mask(!(1 << (signal - 1)));
        self.go_on(0);
        let mut is_taken = false;
        while let Some((stopper, event)) = self.await_stop() {
            let is_event = event != 0;
            if is_event && is_taken {
                return true;
            }
            is_taken |= !is_event && stopper == signal;
            if is_taken {
                self.set_mask(u64::MAX);
                self.interrupt();
            }
            self.go_on(if is_event || stopper == signal { 0 } else { stopper });
        }
        false
    }

    /// The number and the arguments of the 64-bit system call at whose start it has stopped.
    pub fn entered_call(self) -> Option<(i64, [u64; 6])> {
        let mut words = [0_u64; 10];
        // SAFETY: the kernel writes no more than the size that it is given.
        unsafe { libc::ptrace(GET_SYSCALL_INFO, self.0, size_of_val(&words), &raw mut words) };
        let [kind, _instruction, _stack, number, arguments @ ..] = words;
        let is_entry = kind as u8 == SYSCALL_INFO_ENTRY && kind >> 32 == AUDIT_ARCH_X86_64;
        is_entry.then_some((number as i64, arguments))
    }

    /// The address of its `struct rseq`.
    pub fn rseq(self) -> Option<u64> {
        Some(self.rseq_registration()[0]).filter(|&address| address != 0)
    }

    /// Whether it has turned on syscall user dispatch, which shows only since Linux 6.4.
    pub fn dispatches_calls(self) -> bool {
        let mut words = [0_u64; 4];
        // SAFETY: the kernel writes no more than the size that it is given.
        unsafe { libc::ptrace(GET_DISPATCH_CONFIG, self.0, size_of_val(&words), &raw mut words) };
        words[0] != 0
    }

    /// Whether it has used `set_thread_area`, as only 32-bit code does.
    pub fn has_segments(self) -> bool {
        OWN_SEGMENTS.into_iter().any(|index| {
            let mut entry = [0_u32; 4];
            // SAFETY: the kernel writes one `user_desc`.
            unsafe { libc::ptrace(GET_THREAD_AREA, self.0, index, &raw mut entry) };
            entry[1..3] != [0, 0]
        })
    }

    /// The address, the size and the signature that it has given to `rseq`, or zeroes.
    pub fn rseq_registration(self) -> [u64; 3] {
        let mut words = [0_u64; 3];
        // SAFETY: the kernel writes no more than the size that it is given.
        unsafe {
            libc::ptrace(GET_RSEQ_CONFIGURATION, self.0, size_of_val(&words), &raw mut words)
        };
        [words[0], words[1] & u64::from(u32::MAX), words[1] >> 32]
    }

    /// One of its files in `/proc`, or nothing if it has gone.
    pub fn text(self, file: &str) -> String {
        let bytes = procfs::read(format!("/proc/{0}/task/{0}/{file}", self.0)).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    /// The letter by which `ps` knows its state.
    pub fn state(self) -> Option<char> {
        self.text("stat").rsplit(')').next()?.chars().nth(1)
    }

    /// A set of signals from its `status`.
    pub fn signals(self, name: &str) -> u64 {
        let status = self.text("status");
        field(&status, name).and_then(|it| u64::from_str_radix(it, 16).ok()).unwrap_or(0)
    }

    pub fn read(self, address: u64, count: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; count];
        File::open(format!("/proc/{}/mem", self.0))
            .ok()?
            .read_exact_at(&mut bytes, address)
            .ok()?;
        Some(bytes)
    }

    pub fn words<const COUNT: usize>(self, address: u64) -> Option<[u64; COUNT]> {
        let bytes = self.read(address, 8 * COUNT)?;
        Some(std::array::from_fn(|at| u64::from_ne_bytes(bytes.as_chunks().0[at])))
    }

    /// Not through `/proc`, where the id may be a set-user-ID program's by now, after an `execve` in
    /// another thread.
    pub fn write(self, address: u64, words: &[u64]) -> Option<()> {
        words.iter().zip(0..).try_for_each(|(&word, index)| {
            let place = address.wrapping_add(8 * index);
            // SAFETY: the request takes only numbers.
            (unsafe { libc::ptrace(libc::PTRACE_POKEDATA, self.0, place, word) } == 0).then_some(())
        })
    }

    /// Reads these places of a held thread's memory in one call. They must be readable to it.
    pub fn gather(
        self,
        places: impl Iterator<Item = Range<u64>>,
        into: &mut [u8],
    ) -> io::Result<()> {
        // SAFETY: the kernel writes only to that slice.
        unsafe { self.transfer(libc::SYS_process_vm_readv, places, &raw mut *into) }
    }

    /// Reads from this address until the first page that the held thread cannot read, and so many bytes at most.
    pub fn gather_some(self, address: u64, most: usize) -> Vec<u8> {
        let mut bytes = Vec::<u8>::with_capacity(most);
        let [ours, theirs] = [bytes.as_mut_ptr() as u64, address].map(|it| [it, most as u64]);
        // SAFETY: each array is an `iovec`, and the kernel says how much of the room it has filled.
        unsafe {
            let call = libc::SYS_process_vm_readv;
            let count = libc::syscall(call, self.0, &ours, 1_u64, &theirs, 1_u64, 0_u64);
            bytes.set_len(count.max(0) as usize);
        }
        bytes
    }

    /// The reverse of `gather`, for places that it may write.
    pub fn scatter(self, places: impl Iterator<Item = Range<u64>>, bytes: &[u8]) -> io::Result<()> {
        // SAFETY: the kernel only reads that slice.
        unsafe { self.transfer(libc::SYS_process_vm_writev, places, bytes) }
    }

    /// The first thread of its process.
    pub fn first(self) -> Option<Self> {
        if self.is_alone() {
            return Some(self);
        }
        field(&self.text("status"), "Tgid:")?.parse().ok().map(Self)
    }

    /// Whether its process has no other thread. Unlike `status`, this borrows no memory, and so keeps no file busy.
    pub fn is_alone(self) -> bool {
        let threads = std::fs::metadata(format!("/proc/{}/task", self.0));
        threads.is_ok_and(|it| std::os::unix::fs::MetadataExt::nlink(&it) == 3)
    }

    /// The threads of its process, with itself.
    pub fn siblings(self) -> Vec<Self> {
        let entries = fs::read_dir(format!("/proc/{}/task", self.0)).into_iter().flatten();
        entries.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok().map(Self)).collect()
    }

    /// Whether a signal waits for which it would run a handler.
    pub fn has_caught_signal(self) -> bool {
        self.has_caught(!self.signals("SigBlk:"))
    }

    /// Whether one of these signals waits, and has a handler.
    pub fn has_caught(self, signals: u64) -> bool {
        let pending = self.signals("SigPnd:") | self.signals("ShdPnd:");
        pending & self.signals("SigCgt:") & signals != 0
    }

    /// A value that the kernel gave its program at the start, such as `AT_BASE`.
    pub fn auxiliary(self, kind: libc::c_ulong) -> Option<u64> {
        let vector = procfs::read(format!("/proc/{}/auxv", self.0)).ok()?;
        let words: Vec<_> = vector.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect();
        words.chunks_exact(2).find(|pair| pair[0] == kind).map(|pair| pair[1])
    }

    unsafe fn transfer(
        self,
        call: i64,
        places: impl Iterator<Item = Range<u64>>,
        bytes: *const [u8],
    ) -> io::Result<()> {
        let ours = [bytes.cast::<u8>() as u64, bytes.len() as u64];
        let theirs = Vec::from_iter(places.map(|it| [it.start, it.end.saturating_sub(it.start)]));
        // SAFETY: each array is an `iovec`, and the caller vouches for `bytes`.
        let count = unsafe {
            libc::syscall(call, self.0, &ours, 1_u64, theirs.as_ptr(), theirs.len(), 0_u64)
        };
        if count == bytes.len() as i64 { Ok(()) } else { Err(rustix::io::Errno::FAULT.into()) }
    }

    fn ask(self, request: libc::c_uint, data: i32) -> bool {
        // SAFETY: these requests take only numbers.
        unsafe { libc::ptrace(request, self.0, 0_usize, data as usize) == 0 }
    }

    fn exchange(self, request: libc::c_uint, registers: &mut Registers) -> bool {
        self.exchange_set(request, libc::NT_PRSTATUS, &mut registers.0)
            == Some(size_of::<Registers>())
    }

    /// Returns the size in bytes of that set of registers.
    fn exchange_set(
        self,
        request: libc::c_uint,
        kind: i32,
        set: &mut [impl Copy],
    ) -> Option<usize> {
        let mut buffer =
            libc::iovec { iov_len: size_of_val(set), iov_base: set.as_mut_ptr().cast() };
        // SAFETY: the kernel touches no more than the buffer's length, and the callers pass integers.
        let is_done = cfg!(target_arch = "x86_64")
            && unsafe { libc::ptrace(request, self.0, kind as usize, &raw mut buffer) } == 0;
        is_done.then_some(buffer.iov_len)
    }
}
