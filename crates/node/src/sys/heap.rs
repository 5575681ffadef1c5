//! When the daemon's heap gives memory back. With any allocator but glibc's, this does nothing.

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

/// Gives the kernel back what has been kept, and the holes that a burst has left.
pub(crate) fn return_freed_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this call takes and returns only numbers.
    unsafe {
        libc::malloc_trim(0);
    }
}
