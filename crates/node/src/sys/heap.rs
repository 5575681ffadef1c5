//! How the daemon's heap takes memory and gives it back. With any allocator but glibc's, this does nothing.
#![cfg_attr(not(target_env = "gnu"), allow(unused))]

use std::hint::black_box;
use std::sync::Once;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Any node of a large cluster fills most of these. Of a further one it would use half, on average.
const HUGE_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// With fewer, a node's heap is a few megabytes, and one huge page would be a large part of it.
const HUGE_MEMBERS_MIN: usize = 100;

/// By default glibc gives every large buffer back to the kernel, and faults the next one in again.
pub(crate) fn keep_freed_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: these calls take and return only numbers.
    unsafe {
        /// A few of the largest writes.
        const FREED_BYTES_KEPT: i32 = 16 << 20;
        libc::mallopt(libc::M_MMAP_THRESHOLD, FREED_BYTES_KEPT);
        libc::mallopt(libc::M_TRIM_THRESHOLD, FREED_BYTES_KEPT);
    }
}

/// In a large cluster, puts what is allocated next in huge pages. Each packet there is for another peer and
/// another stream, and with small pages the walk of the page tables would miss the cache as well.
pub(crate) fn suit_heap_to(members: usize) {
    static SUITED: Once = Once::new();
    #[cfg(target_env = "gnu")]
    if members >= HUGE_MEMBERS_MIN {
        // SAFETY: the advice and the lock change no contents, and are for memory that this owns. Neither block is
        // used again.
        SUITED.call_once(|| unsafe {
            let [block, fence] = [(); 2].map(|()| libc::malloc(HUGE_BYTES + HUGE_PAGE_BYTES));
            // Only the main thread's heap grows by `sbrk`.
            if block.is_null() || fence < block || fence > libc::sbrk(0) {
                return [block, fence].into_iter().for_each(|it| libc::free(it));
            }
            let skipped = HUGE_PAGE_BYTES - block.addr() % HUGE_PAGE_BYTES;
            libc::madvise(block.byte_add(skipped), HUGE_BYTES, libc::MADV_HUGEPAGE);
            // A hole would split a huge page, and a trim can make none in memory that is locked.
            libc::mlock2(block.byte_add(skipped), HUGE_BYTES, libc::MLOCK_ONFAULT);
            // What lies before the first huge page stays allocated and untouched, and the rest is free again. One
            // byte after it keeps the heap's end from falling back that far.
            black_box([libc::realloc(fence, 1), libc::realloc(block, skipped)]);
        });
    }
}

/// Gives the kernel back what has been kept, and the holes that a burst has left.
pub(crate) fn return_freed_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this call takes and returns only numbers.
    unsafe {
        libc::malloc_trim(0);
    }
}
