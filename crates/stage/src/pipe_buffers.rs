//! Where a kernel pipe's contents can be cut without cutting a small write.

use std::os::fd::AsFd;

use rustix::io::Errno;
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, tee};

/// How many bytes are in those buffers at the front of `pipe` that a pipe of `pipe_bytes` has room for.
///
/// A write of up to `PIPE_BUF` lies in one buffer, so a read of that many bytes cuts none.
pub(crate) fn whole_buffers(pipe: impl AsFd, pipe_bytes: usize) -> Result<usize, Errno> {
    let (_reader, gauge) = pipe_with(PipeFlags::CLOEXEC)?;
    // A user who is over the kernel's allowance keeps a smaller pipe, which takes fewer buffers.
    fcntl_setpipe_size(&gauge, pipe_bytes).ok();
    tee(pipe, gauge, i32::MAX as usize, SpliceFlags::NONBLOCK)
}
