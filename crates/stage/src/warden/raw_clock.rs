//! Keeping `CLOCK_MONOTONIC_RAW` in step across machines, however a process reads it.
//!
//! Nothing is done while a program has been on one machine only. After that each process gets a patch in its vDSO
//! (`driftline_twin::vdso`), and the warden answers the system call for one that makes it directly.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;

use driftline_twin::vdso;
use rustix::io::Errno;
use rustix::time::ClockId;
use serde::{Deserialize, Serialize};

use super::filter::{Call, Listener, Rule, When};
use super::parking::Context;
use super::trace::Thread;
use super::{Warden, clocks, signal_frames};

/// The boot id of the only machine on which a program has run, or `None` if it has been on several.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Home(Option<String>);

/// How many nanoseconds the raw clock of each process is ahead of its monotonic one.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RawLeads(BTreeMap<Thread, i64>);

impl Home {
    pub(super) fn here() -> io::Result<Self> {
        fs::read_to_string("/proc/sys/kernel/random/boot_id").map(Some).map(Self)
    }

    pub(super) fn take_in(&mut self, programs: &Self) {
        self.0.take_if(|ours| programs.0.as_ref() != Some(ours));
    }

    fn is_left(&self) -> bool {
        self.0.is_none()
    }
}

impl Warden {
    pub(super) fn raw_clock_rule(&self) -> Option<Rule> {
        let when = When::Is(0, libc::CLOCK_MONOTONIC_RAW.cast_unsigned());
        self.home.is_left().then_some((libc::SYS_clock_gettime, when))
    }

    /// The processes must be held.
    pub(super) fn raw_leads(&self, processes: &[i32]) -> RawLeads {
        let shift = |process| if self.home.is_left() { vdso::raw_shift(process) } else { 0 };
        RawLeads(processes.iter().map(|&it| (Thread(it), lead_with(shift(Thread(it))))).collect())
    }

    /// The program has been restored, and is held.
    pub(super) fn restore_raw_leads(&self, leads: &RawLeads) -> io::Result<()> {
        if !self.home.is_left() {
            return Ok(());
        }
        if self.threads.contexts().any(|(thread, context)| is_reading_clock(thread, context)) {
            return Err(io::Error::other("one of its threads was reading a clock; try again"));
        }
        let held = self.threads.all_held();
        for (&process, &lead) in leads.0.iter().filter(|(it, _)| held.contains(it)) {
            let shift = shift_for(lead);
            if shift > 0 && self.calls.is_none() {
                return Err(io::Error::other(
                    "its raw clock would run backwards, since the target can have no seccomp filter",
                ));
            }
            vdso::set_raw_shift(process, shift)?;
        }
        Ok(())
    }

    /// `None` leaves the call to the kernel.
    pub(super) fn tell_raw_time(&self, call: &Call, calls: &Listener) -> Option<io::Result<()>> {
        const CODE_BYTES: usize = 32;
        let shift = Some(vdso::raw_shift(call.thread)).filter(|&it| it != 0)?;
        // The vDSO makes this call too where it cannot read the hardware, and then adds the shift itself.
        let code = call.thread.read(call.place.wrapping_sub(CODE_BYTES as u64), CODE_BYTES);
        code.is_none_or(|it| memchr::memmem::find(vdso::image(), &it).is_none()).then_some(())?;
        // If the thread still waits after this opening, the memory is not that of a set-user-ID successor.
        let memory = OpenOptions::new().write(true).open(format!("/proc/{}/mem", call.thread.0));
        calls.is_waiting(call).then_some(())?;
        let now = self.threads.clocks.read_raw().saturating_add(shift);
        let time = [now / 1_000_000_000, now % 1_000_000_000].map(i64::to_ne_bytes);
        let written = memory.and_then(|it| it.write_all_at(time.as_flattened(), call.arguments[1]));
        Some(written.map_err(|_| Errno::FAULT.into()))
    }
}

/// Such a thread may have one machine's time in its registers, and be about to add the other's offset. It may also
/// be in the handler of a signal that has interrupted it there.
fn is_reading_clock(thread: Thread, context: &Context) -> bool {
    let Some(code) = vdso::area(thread) else { return false };
    code.contains(&context.registers.instruction())
        || signal_frames::interrupted_places(thread, context).iter().any(|it| code.contains(it))
}

/// How far a raw clock with this shift is ahead of the monotonic one, on this machine.
pub(super) fn lead_with(shift: i64) -> i64 {
    // A delay between these readings, or between those in `shift_for`, can only set the clock forward.
    let [monotonic, raw] = [ClockId::Monotonic, ClockId::MonotonicRaw].map(clocks::now);
    shift.saturating_add((raw - monotonic) as i64)
}

/// What gives the raw clock this lead on this machine.
pub(super) fn shift_for(lead: i64) -> i64 {
    let [raw, monotonic] = [ClockId::MonotonicRaw, ClockId::Monotonic].map(clocks::now);
    lead.saturating_sub((raw - monotonic) as i64)
}
