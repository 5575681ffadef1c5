//! The daemon's heap, arranged for a process that sleeps between any two events.
//!
//! On a shared machine such a process wakes to find nothing of its own in the caches, not even its page
//! tables. Every page that it touches then costs several reads of memory, and more under a hypervisor.
//! With any allocator but glibc's, this does nothing.

/// A few of the largest writes. By default glibc gives every large buffer back to the kernel, and
/// faults the next one in again.
const FREED_BYTES_KEPT: usize = 16 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// This much of the heap takes huge pages as it is used. It holds the tables and streams of most nodes.
const HUGE_BYTES: usize = 6 * HUGE_PAGE_BYTES;

pub(crate) struct Heap {
    /// Where its huge pages begin, if the daemon's thread has the process's main heap.
    start: Option<usize>,
}

#[cfg(target_env = "gnu")]
impl Heap {
    /// Call it on the daemon's thread, before that has allocated much.
    pub fn arrange() -> Self {
        // SAFETY: `mallopt` and `sbrk(0)` take and return only numbers, and the advice changes no
        // contents. The block is this function's own.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, FREED_BYTES_KEPT as i32);
            libc::mallopt(libc::M_TRIM_THRESHOLD, FREED_BYTES_KEPT as i32);
            let block = std::hint::black_box(libc::malloc(HUGE_PAGE_BYTES + HUGE_BYTES));
            if block.is_null() || block > libc::sbrk(0) {
                libc::free(block);
                return Self { start: None };
            }
            let start = (block.addr() + 1).next_multiple_of(HUGE_PAGE_BYTES);
            libc::madvise(block.with_addr(start), HUGE_BYTES, libc::MADV_HUGEPAGE);
            // What stays of the block takes no memory, and makes the next allocation begin at `start`.
            std::hint::black_box(libc::realloc(block, start - block.addr()));
            Self { start: Some(start) }
        }
    }

    /// Gives the kernel back what has been kept, and the holes that a burst has left. That takes
    /// milliseconds and splits the huge pages, so a heap that has stayed small is left alone.
    pub fn trim(&self) {
        // SAFETY: these calls take and return only numbers.
        unsafe {
            if self.start.is_none_or(|start| libc::sbrk(0).addr() > start + FREED_BYTES_KEPT) {
                libc::malloc_trim(0);
            }
        }
    }
}

#[cfg(not(target_env = "gnu"))]
impl Heap {
    pub fn arrange() -> Self {
        Self { start: None }
    }

    pub fn trim(&self) {}
}
