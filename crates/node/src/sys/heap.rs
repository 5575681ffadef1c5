//! How the daemon's heap takes memory and gives it back. With any allocator but glibc's, this does nothing.
#![cfg_attr(not(target_env = "gnu"), allow(unused))]

use std::sync::OnceLock;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Any node of a large cluster fills most of these. Of a further one it would use half, on average.
const HUGE_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// With fewer, a node's heap is a few megabytes, and one huge page would be a large part of it.
const HUGE_MEMBERS_MIN: usize = 100;

/// A heap that has huge pages is not trimmed until it has grown by this much.
const UNTRIMMED_BYTES: usize = 16 << 20;

/// Where it ends by then.
static UNTRIMMED_END: OnceLock<usize> = OnceLock::new();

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
    #[cfg(target_env = "gnu")]
    if members >= HUGE_MEMBERS_MIN {
        // SAFETY: the advice changes no contents, and is for memory that this owns. The block is never used again.
        UNTRIMMED_END.get_or_init(|| unsafe {
            // It is the last trim for a long time, and a node that has just decoded the roster has much to give.
            libc::malloc_trim(0);
            let block = libc::malloc(HUGE_BYTES + HUGE_PAGE_BYTES);
            let skipped = HUGE_PAGE_BYTES - block.addr() % HUGE_PAGE_BYTES;
            // Only the main thread's heap grows by `sbrk`.
            if block.is_null() || block > libc::sbrk(0) {
                libc::free(block);
                return 0;
            }
            libc::madvise(block.byte_add(skipped), HUGE_BYTES, libc::MADV_HUGEPAGE);
            // What lies before the first huge page stays allocated and untouched, and the rest is free again.
            std::hint::black_box(libc::realloc(block, skipped));
            block.addr() + UNTRIMMED_BYTES
        });
    }
}

/// Gives the kernel back what has been kept, and the holes that a burst has left. A hole would split a huge
/// page, so a heap that has those is left alone until it outgrows them.
pub(crate) fn return_freed_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: these calls take and return only numbers.
    unsafe {
        if UNTRIMMED_END.get().is_none_or(|&end| libc::sbrk(0).addr() > end) {
            libc::malloc_trim(0);
        }
    }
}
