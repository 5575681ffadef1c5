//! Where a note goes, also once a line has closed the pipe that is this command's stderr.
//!
//! The reader of that may have stopped at its end. So an error then goes to the caller's own stderr too, where a
//! shell would say that its child was killed.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::OnceLock;

use rustix::fs::{FileType, Mode, OFlags, fcntl_setfl, fstat, open};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, getppid, pidfd_getfd, pidfd_open};
use rustix::stdio::dup2_stderr;

/// A path to the pipe, which counts as no writer.
static RELEASED: OnceLock<OwnedFd> = OnceLock::new();
static CALLER: OnceLock<Caller> = OnceLock::new();

struct Caller {
    pid: Pid,
    process: OwnedFd,
    /// A path to its stderr, if that is a pipe. It serves where the kernel lends no process's descriptors.
    pipe: Option<OwnedFd>,
}

/// For the process that the caller has started, before it forks.
pub fn remember_caller() {
    let find = |pid: Pid| {
        let process = pidfd_open(pid, PidfdFlags::empty()).ok()?;
        let pipe = path_to_pipe(&format!("/proc/{pid}/fd/2")).filter(|_| has_stderr(pid));
        Some(Caller { pid, process, pipe })
    };
    getppid().and_then(find).into_iter().for_each(|it| _ = CALLER.set(it));
}

/// If stderr is a pipe, this process no longer keeps that from ending.
pub fn release() -> io::Result<()> {
    if path_to_pipe("/proc/self/fd/2").is_some_and(|it| RELEASED.set(it).is_ok()) {
        dup2_stderr(File::options().write(true).open("/dev/null")?)?;
    }
    Ok(())
}

/// In one write, so that commands which share a stderr do not tear each other's lines.
pub fn write(line: &str, is_error: bool) {
    let Some(path) = RELEASED.get() else { return drop(io::stderr().write_all(line.as_bytes())) };
    let other = is_error.then(callers).flatten().filter(|it| identity(it) != identity(path));
    for file in reopen(path).into_iter().chain(other) {
        File::from(file).write_all(line.as_bytes()).ok();
    }
}

fn callers() -> Option<OwnedFd> {
    let caller = CALLER.get()?;
    let lent = pidfd_getfd(&caller.process, 2, PidfdGetfdFlags::empty()).ok();
    let terminal = || File::options().write(true).open("/dev/tty").ok().map(Into::into);
    lent.filter(|_| has_stderr(caller.pid))
        .or_else(|| reopen(caller.pipe.as_ref()?))
        .or_else(terminal)
}

/// A process that has closed its stderr may have a file of its own under that number, which no child would inherit.
fn has_stderr(pid: Pid) -> bool {
    let info = fs::read_to_string(format!("/proc/{pid}/fdinfo/2")).unwrap_or_default();
    let flags =
        info.lines().find_map(|it| u32::from_str_radix(it.strip_prefix("flags:")?.trim(), 8).ok());
    flags.is_some_and(|it| it & OFlags::CLOEXEC.bits() == 0)
}

fn identity(file: impl AsFd) -> Option<(u64, u64)> {
    fstat(file).ok().map(|it| (it.st_dev, it.st_ino))
}

fn path_to_pipe(link: &str) -> Option<OwnedFd> {
    let path = open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    (FileType::from_raw_mode(fstat(&path).ok()?.st_mode) == FileType::Fifo).then_some(path)
}

fn reopen(path: &OwnedFd) -> Option<OwnedFd> {
    let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let pipe = open(format!("/proc/self/fd/{}", path.as_raw_fd()), flags, Mode::empty()).ok()?;
    fcntl_setfl(&pipe, OFlags::empty()).ok().map(|()| pipe)
}
