//! Hints to the processor's caches.
//!
//! A node that has slept finds its data in none of them. A miss then costs as much as a thousand instructions,
//! but a few dozen at once cost hardly more than one.

use std::collections::VecDeque;

const LINE_BYTES: usize = 64;

/// Begins to load all of `value`, and does not wait for it.
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Begins to load the first place of a queue, which is the next to be filled if the queue is empty.
pub(crate) fn prefetch_front<T>(queue: &VecDeque<T>) {
    prefetch_bytes(queue.as_slices().0.as_ptr().cast(), size_of::<T>());
}

/// As `prefetch` for any address, whether or not anything lies there.
pub(crate) fn prefetch_bytes(start: *const u8, bytes: usize) {
    let skipped = start.addr() % LINE_BYTES;
    for offset in (0..skipped + bytes).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset).wrapping_sub(skipped));
    }
}

#[allow(unused_unsafe, unused_variables, reason = "both depend on the compiler and the processor")]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch changes nothing that a program can see, and never faults.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
}
