//! The least kernel on which a node runs.

use std::io;

/// Fails on a kernel that cannot keep a node's descriptors from the programs that it starts.
///
/// The kernel is asked for the feature and not for its version, which distributions and sandboxes
/// report as they please.
pub fn check_kernel() -> io::Result<()> {
    // SAFETY: the call takes three numbers, and no descriptor has this one.
    let result = unsafe {
        libc::syscall(libc::SYS_close_range, u32::MAX, u32::MAX, libc::CLOSE_RANGE_CLOEXEC)
    };
    if result == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    Err(io::Error::other(format!(
        "a node needs Linux 5.11 or later, and this kernel refuses `close_range` ({error})"
    )))
}
