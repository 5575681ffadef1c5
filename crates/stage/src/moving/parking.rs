//! Keeping a thread from running while the warden cannot trace it, because CRIU must.
//!
//! `SIGSTOP` would not do: any `SIGCONT` undoes it, and the program and its parent can see both. So
//! the thread is *parked*. Its registers and its signal mask are put aside, and it is left in `pause`
//! with every signal blocked. CRIU dumps and restores it like that, and only a warden, which has what
//! was put aside, can make either copy go on.

use std::os::unix::fs::MetadataExt;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::calls::Rest;
use driftline_twin::trace::{Registers, SYS_PAUSE, Thread};

const SYSCALL: [u8; 2] = [0x0f, 0x05];
const JUMP_TO_ITSELF: [u8; 2] = [0xeb, 0xfe];
const SEARCH_BYTES: u64 = 64 << 10;

/// All that a stopped thread needs in order to go on.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Context {
    pub registers: Registers,
    pub mask: u64,
    pub rest: Rest,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Parked {
    pub context: Context,
    /// The address of the instruction at which it waits.
    pub place: u64,
}

impl Context {
    /// Prepares a held thread for an `Injector`. Returns where it can make calls, and whether it has a sandbox.
    pub fn aim(&mut self, thread: Thread) -> io::Result<(u64, bool)> {
        let place = find_call(thread, self)?;
        self.leave_sequence(thread);
        Ok((place, is_filtered(thread)))
    }

    /// A restartable sequence must be abandoned when its thread is interrupted. The kernel would see
    /// to that, but not once the thread has been somewhere else.
    pub fn leave_sequence(&mut self, thread: Thread) {
        if let Some(address) = abort_address(thread, self.registers.instruction()) {
            self.registers.set_instruction(address);
        }
    }
}

impl Parked {
    /// Changes nothing yet. The thread must be stopped.
    pub fn plan(thread: Thread, context: &Context) -> io::Result<Self> {
        // A sandbox may forbid `pause`, so a thread that has one spins.
        let code = if is_filtered(thread) { JUMP_TO_ITSELF } else { SYSCALL };
        let parked = Self::nowhere(thread, context)?;
        Ok(Self { place: find_place(thread, context, code)?, ..parked })
    }

    pub fn nowhere(thread: Thread, context: &Context) -> io::Result<Self> {
        if matches!(context.rest, Rest::Unknown) {
            return Err(io::Error::other(
                "it was stopped twice in one wait, whose end only this kernel knows; it can move \
                 once it has been continued",
            ));
        }
        let mut context = context.clone();
        context.leave_sequence(thread);
        Ok(Self { context, place: 0 })
    }

    /// Parks the thread, and stops tracing it.
    pub fn leave(&self, thread: Thread) {
        let registers = self.context.registers;
        thread.set_mask(u64::MAX);
        thread.set_registers(registers.calling(self.place, SYS_PAUSE, registers.arguments()));
        thread.detach(0);
    }

    pub fn is_in_place(&self, registers: &Registers) -> bool {
        [0, 2].contains(&registers.instruction().wrapping_sub(self.place))
    }
}

/// Whether the thread has anything that this user and group could not get at with a debugger. The warden
/// must never give such a thread registers that its user or another node has chosen.
///
/// `AT_SECURE` marks a set-user-ID program, but not the programs that such a one starts.
pub(crate) fn is_privileged(thread: Thread, [uid, gid]: [u32; 2]) -> bool {
    // These files are root's if the process may not be dumped.
    let file = fs::metadata(format!("/proc/{}/auxv", thread.0));
    !(file.is_ok_and(|it| it.uid() == uid) && has_only(thread, [uid, gid]))
}

/// Whether the thread has these ids and no capability, and its program did not begin with more.
pub(crate) fn has_only(thread: Thread, [uid, gid]: [u32; 2]) -> bool {
    let status = thread.text("status");
    let are_all = |name: &str, id: u32| {
        let ids = status.lines().find_map(|line| line.strip_prefix(name));
        ids.is_some_and(|ids| ids.split_whitespace().all(|it| it.parse() == Ok(id)))
    };
    are_all("Uid:", uid)
        && are_all("Gid:", gid)
        && are_all("CapPrm:", 0)
        && thread.auxiliary(libc::AT_SECURE) == Some(0)
}

pub(crate) fn is_filtered(thread: Thread) -> bool {
    crate::supervisor::filter::is_sandboxed(&thread.text("status"))
}

/// The address of an instruction that makes a system call.
pub(crate) fn find_call(thread: Thread, context: &Context) -> io::Result<u64> {
    find_place(thread, context, SYSCALL)
}

/// The address of an instruction that jumps to itself.
pub(crate) fn find_spin(thread: Thread) -> Option<u64> {
    find_code(thread, JUMP_TO_ITSELF)
}

fn find_place(thread: Thread, context: &Context, code: [u8; 2]) -> io::Result<u64> {
    let last = context.registers.instruction().wrapping_sub(2);
    let is_there = context.registers.call() >= 0 && thread.read(last, 2) == Some(code.into());
    let place = if is_there { Some(last) } else { find_code(thread, code) };
    place.ok_or_else(|| io::Error::other("it has no code in which it could wait"))
}

/// The vDSO is left out, as another kernel has other bytes there.
fn find_code(thread: Thread, code: [u8; 2]) -> Option<u64> {
    let maps = thread.text("maps");
    let is_code = |line: &&str| line.contains(" r-xp ") && line.contains('/');
    maps.lines().rev().filter(is_code).find_map(|line| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap_or(0));
        (start..end).step_by(SEARCH_BYTES as usize).find_map(|address| {
            let bytes = thread.read(address, SEARCH_BYTES.min(end - address) as usize)?;
            Some(address + bytes.windows(2).position(|it| it == code)? as u64)
        })
    })
}

fn abort_address(thread: Thread, instruction: u64) -> Option<u64> {
    let [_, sequence] = thread.words(thread.rseq()?)?;
    let [_, start, length, abort] = thread.words(sequence)?;
    (instruction.wrapping_sub(start) < length).then_some(abort)
}
