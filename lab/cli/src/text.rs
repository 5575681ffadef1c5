//! Maps this binary's code in huge pages.
//!
//! The bench's `binary.rs` says why. On a disk its copy is enough, and in `tmpfs` it takes this advice too.

const HUGE_PAGE_BYTES: usize = 2 << 20;

unsafe extern "C" {
    /// The linker puts these at the start of the binary and at the end of its code.
    static __executable_start: u8;
    static etext: u8;
}

/// Where the kernel or the file system cannot do it, the nodes are merely slower.
pub fn use_huge_pages() {
    let (start, end) = (&raw const __executable_start, &raw const etext);
    for page in (start.addr()..end.addr()).step_by(HUGE_PAGE_BYTES) {
        for advice in [libc::MADV_HUGEPAGE, libc::MADV_COLLAPSE] {
            // SAFETY: neither advice changes what any memory holds.
            unsafe { libc::madvise(page as _, HUGE_PAGE_BYTES.min(end.addr() - page), advice) };
        }
    }
}
