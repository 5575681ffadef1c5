//! Letting a thread have a busy processor as soon as it wakes.
//!
//! In a stop, the tracer and its threads wake each other dozens of times, and each could wait for the end of some
//! rival's time slice. Since Linux 6.12 a thread that asks for a shorter slice goes first. It gets no greater
//! share by that, and needs no right. Older kernels ignore the wish.

use crate::trace::Thread;

/// The shortest that the kernel allows.
const SLICE_NANOSECONDS: u64 = 100_000;

/// The thread has its old slice again when this is dropped. Any that it starts meanwhile keeps the short one.
pub(crate) struct Haste(Thread, u64);

impl Haste {
    pub fn of(thread: Thread) -> Self {
        Self(thread, exchange_slice(thread, SLICE_NANOSECONDS))
    }

    pub fn of_caller() -> Self {
        Self::of(Thread(0))
    }
}

impl Drop for Haste {
    fn drop(&mut self) {
        exchange_slice(self.0, self.1);
    }
}

fn exchange_slice(thread: Thread, slice: u64) -> u64 {
    // SAFETY: the structure is plain numbers, and the kernel touches no more than its size.
    unsafe {
        let mut settings: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&settings);
        let is_known =
            libc::syscall(libc::SYS_sched_getattr, thread.0, &raw mut settings, size, 0) == 0;
        let old = std::mem::replace(&mut settings.sched_runtime, slice);
        if is_known && settings.sched_policy != libc::SCHED_DEADLINE as u32 {
            libc::syscall(libc::SYS_sched_setattr, thread.0, &raw const settings, 0);
        }
        old
    }
}
