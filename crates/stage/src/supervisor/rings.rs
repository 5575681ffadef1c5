//! The warden's part in stdio's ring (`hosted/ring.rs`). It makes the memory that a process shares with the node, takes
//! that away for a move, and tells the library when its process enters a sandbox.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;

use driftline_twin::trace::Thread;
use rustix::fs::{
    AtFlags, CWD, MemfdFlags, SealFlags, StatxFlags, fcntl_add_seals, memfd_create, statx,
};
use rustix::io::Errno;

use super::filter::{self, Call, Listener, Rule, When};
use super::preload::layout::ring::{AREA_BYTES, CONFINED_MARK, DESCRIPTOR, HAND_OVER, MAKE};
use super::{Warden, preload};
use crate::moving::mapping::Mapping;
use crate::protocol::leash::FromWarden;
use crate::{Plan, RingUse};

pub(super) const RULES: [Rule; 3] = [
    (libc::SYS_close, When::Is(0, DESCRIPTOR)),
    (libc::SYS_seccomp, When::Is(0, libc::SECCOMP_SET_MODE_FILTER)),
    (libc::SYS_prctl, When::Is(0, libc::PR_SET_SECCOMP as u32)),
];
const NAME: &str = "driftline-ring";
/// The library's data is far smaller.
const DATA_BYTES_MAX: u64 = 1 << 20;

pub(crate) struct Rings {
    allowed: RingUse,
    /// Some process may have the memory of one.
    may_exist: bool,
    /// None is given until this attempt to move has been called off.
    closed_for: u64,
    /// The memory that was made last, until its thread has mapped it. The node maps none but this.
    made: Option<(Thread, OwnedFd)>,
}

impl Rings {
    pub fn new(plan: &Plan) -> Self {
        Self { allowed: plan.ring, may_exist: false, closed_for: 0, made: None }
    }
}

pub(super) fn includes(call: &Call) -> bool {
    let is_question = call.number == libc::SYS_close && call.arguments[0] as u32 == DESCRIPTOR;
    !call.is_32_bit && (is_question || [libc::SYS_seccomp, libc::SYS_prctl].contains(&call.number))
}

impl Warden {
    /// Returns the answer, as `Listener::answer_with` takes it.
    pub(super) fn on_ring_call(
        &mut self,
        call: &Call,
        calls: &Listener,
    ) -> io::Result<Option<io::Result<i64>>> {
        let ([_, request, device, is_for_writes, ..], thread) = (call.arguments, call.thread);
        let refuse = |error: Errno| Ok(Some(Err(error.into())));
        if call.number != libc::SYS_close {
            mark_confined(call);
            return Ok(None);
        } else if self.rings.allowed == RingUse::Never
            || filter::is_sandboxed(&thread.text("status"))
        {
            return refuse(Errno::PERM);
        } else if is_for_writes != 0 && self.rings.allowed != RingUse::Always {
            // A file may take part of a write, and only a real one can return that count.
            return refuse(Errno::NOTSUP);
        } else if self.rings.closed_for > self.called_off {
            return refuse(Errno::AGAIN);
        }
        self.rings.may_exist = true;
        match request as usize {
            0 => Ok(Some(Ok(0))),
            MAKE => Ok(Some(make_memory().and_then(|memory| {
                let number = calls.give(call, &memory)?;
                self.rings.made = Some((thread, memory));
                Ok(number.into())
            }))),
            HAND_OVER
                if let Some((_, memory)) = self.rings.made.take_if(|it| it.0 == thread)
                    && self.has_stdout(thread, device)
                    && call.is_waiting() =>
            {
                self.leash.send_now(&FromWarden::Ring { thread: thread.0 }, &[memory.as_fd()])?;
                Ok(Some(Ok(0)))
            }
            _ => refuse(Errno::AGAIN),
        }
    }

    /// Whether the thread's descriptor 1 is the stage's standard output, and is on this device.
    fn has_stdout(&self, thread: Thread, device: u64) -> bool {
        let wanted = StatxFlags::MNT_ID | StatxFlags::INO;
        statx(CWD, format!("/proc/{}/fd/1", thread.0), AtFlags::STATX_DONT_SYNC, wanted).is_ok_and(
            |it| {
                let name = format!("file[{:x}:{:x}]", it.stx_mnt_id, it.stx_ino);
                u64::from(it.stx_dev_major) << 32 | u64::from(it.stx_dev_minor) == device
                    && self.plumbing.names().get(1) == Some(&name)
            },
        )
    }

    /// The node has emptied them. A thread in the middle of a commit finds zeros, and writes instead.
    pub(crate) fn remove_rings(&mut self, attempt: u64) -> io::Result<()> {
        self.rings.closed_for = attempt;
        if !self.rings.may_exist || self.read_processes(Self::find_rings)?.is_empty() {
            return Ok(());
        }
        let was_held = self.threads.is_holding();
        self.hold()?;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
        let (access, size) = ((libc::PROT_READ | libc::PROT_WRITE) as u64, AREA_BYTES as u64);
        let removed = self.find_rings().and_then(|rings| {
            rings.into_iter().try_for_each(|(process, at)| {
                let arguments = [at, size, access, flags as u64, u64::MAX, 0];
                self.threads
                    .inject(process, |it| Ok(it.call(libc::SYS_mmap, &arguments)?))
                    .map(drop)
            })
        });
        if !was_held {
            self.release()?;
        }
        removed
    }

    fn find_rings(&self) -> io::Result<Vec<(Thread, u64)>> {
        let mut rings = Vec::new();
        for process in self.cell.processes()?.map(Thread) {
            let maps = fs::read(format!("/proc/{}/maps", process.0)).unwrap_or_default();
            let is_ring = |it: &Mapping| {
                it.is_shared()
                    && it.range.end - it.range.start == AREA_BYTES as u64
                    && it.path.as_os_str() == &*format!("/memfd:{NAME}")
            };
            rings
                .extend(Mapping::all_in(&maps).filter(is_ring).map(|it| (process, it.range.start)));
        }
        Ok(rings)
    }
}

/// The daemon would die of `SIGBUS` if the program could shrink it.
fn make_memory() -> io::Result<OwnedFd> {
    let memory = File::from(memfd_create(NAME, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    memory.set_len(AREA_BYTES as u64)?;
    fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(memory.into())
}

/// The file `mem` stays with the memory that it was opened for, so a program that another thread begins meanwhile is safe.
fn mark_confined(call: &Call) -> Option<()> {
    let place = |name| format!("/proc/{}/{name}", call.thread.0);
    let memory = File::options().read(true).write(true).open(place("mem")).ok()?;
    let maps = fs::read(place("maps")).ok().filter(|_| call.is_waiting())?;
    let is_data = |it: &Mapping| it.access == "rw-p" && it.path.ends_with(preload::FILE_NAME);
    for Mapping { range, .. } in Mapping::all_in(&maps).filter(is_data) {
        let mut data = vec![0; (range.end - range.start).min(DATA_BYTES_MAX) as usize];
        memory.read_exact_at(&mut data, range.start).ok()?;
        if let Some(at) = memchr::memmem::find(&data, &CONFINED_MARK) {
            memory.write_all_at(&[1], range.start + (at + CONFINED_MARK.len()) as u64).ok()?;
        }
    }
    Some(())
}
