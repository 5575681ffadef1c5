//! Hints to the processor's caches.

use std::collections::VecDeque;

const LINE_BYTES: usize = 64;

/// Begins to load all of `value`, and does not wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Begins to load the first place of a queue, which is the next to be filled if the queue is empty.
#[inline]
pub fn prefetch_front<T>(queue: &VecDeque<T>) {
    prefetch_bytes(queue.as_slices().0.as_ptr().cast(), queue.capacity().min(1) * size_of::<T>());
}

/// Begins to load the first `count` items, or as many as there are.
#[inline]
pub fn prefetch_first<T>(items: &[T], count: usize) {
    prefetch(&items[..count.min(items.len())]);
}

/// As `prefetch` for any address, whether or not anything lies there.
#[inline]
pub fn prefetch_bytes(start: *const u8, bytes: usize) {
    // The count does not depend on the address, so a value of a known size needs no branch.
    for line in 0..bytes.div_ceil(LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * LINE_BYTES));
    }
    if bytes > 1 {
        prefetch_line(start.wrapping_add(bytes - 1));
    }
}

#[inline]
#[allow(unused_unsafe, unused_variables, reason = "both depend on the compiler and the processor")]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch changes nothing that a program can see, and never faults.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
}
