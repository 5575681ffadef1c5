//! A movable program's standard input, which a move leaves behind.

use std::io::{self, IsTerminal};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{fstat, stat};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};

const READS: &str = "it has input on its stdin, which cannot move; \
                     read from a stream, or start it with </dev/null";

/// Bytes that have left the kernel may still lie in the program's buffer.
static HAS_HAD_BYTES: AtomicBool = AtomicBool::new(false);

/// Whether a read could give anything but the end.
pub(super) fn exists() -> bool {
    let nothing = stat("/dev/null").ok().map(|it| (it.st_dev, it.st_ino));
    fstat(io::stdin()).is_ok_and(|it| Some((it.st_dev, it.st_ino)) != nothing)
}

/// Notes whether bytes wait. What is typed at a terminal may be meant for the shell.
pub(super) fn watch() {
    if rustix::io::ioctl_fionread(io::stdin()).is_ok_and(|it| it != 0) && !io::stdin().is_terminal()
    {
        HAS_HAD_BYTES.store(true, Ordering::Relaxed);
    }
}

/// An error is the reason why the program has to stay.
pub(super) fn check() -> Result<(), &'static str> {
    watch();
    if HAS_HAD_BYTES.load(Ordering::Relaxed) && exists() { Err(READS) } else { Ok(()) }
}

/// A read fails from now on, and so is not taken for the end of the input that was left behind. To
/// close it would not do, since the standard library takes `EBADF` for the end.
pub(super) fn sever() -> io::Result<()> {
    let unconnected =
        socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    Ok(rustix::stdio::dup2_stdin(unconnected)?)
}
