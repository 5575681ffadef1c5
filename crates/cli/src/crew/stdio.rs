//! Copying between this command's own descriptors and streams.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use driftline_stage::numbered::Message;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, fstat, open};
use rustix::io::Errno;

use super::Portable;

pub const CHUNK_BYTES: usize = 256 << 10;

/// Sends what each `read` gives, until that is nothing or nobody reads `to`. The reader hears of a failure.
pub fn feed(
    mut read: impl FnMut(&mut [u8]) -> io::Result<Option<usize>>,
    to: Portable,
) -> io::Result<()> {
    let mut buffer = vec![0; CHUNK_BYTES];
    loop {
        match read(&mut buffer) {
            Ok(None) => break,
            Ok(Some(count)) if to.send(Message::Data(&buffer[..count])).is_ok() => {}
            Ok(_) => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                if to.send(Message::Dry).is_err() {
                    return Ok(());
                }
            }
            // As `nohup` leaves standard input, when it was a terminal.
            Err(error) if error.raw_os_error() == Some(Errno::BADF.raw_os_error()) => break,
            Err(error) => {
                to.send(Message::CutShort).ok();
                return Err(error);
            }
        }
    }
    to.send(Message::End).ok();
    Ok(())
}

/// Opened anew, a pipe can be non-blocking without being so for the others who have it.
pub fn nonblocking_pipe(file: impl AsFd) -> Option<OwnedFd> {
    (FileType::from_raw_mode(fstat(&file).ok()?.st_mode) == FileType::Fifo).then_some(())?;
    let flags = fcntl_getfl(&file).ok()? | OFlags::NONBLOCK | OFlags::CLOEXEC;
    open(format!("/proc/self/fd/{}", file.as_fd().as_raw_fd()), flags, Mode::empty()).ok()
}

pub fn read(file: impl AsFd, buffer: &mut [u8]) -> io::Result<usize> {
    patiently(file.as_fd(), PollFlags::IN, || rustix::io::read(&file, &mut *buffer))
}

/// As `read`, but the file counts as ended once `stop` is readable.
pub fn read_until(file: impl AsFd, stop: impl AsFd, buffer: &mut [u8]) -> io::Result<usize> {
    let mut both = [PollFd::new(&file, PollFlags::IN), PollFd::new(&stop, PollFlags::IN)];
    rustix::io::retry_on_intr(|| poll(&mut both, None))?;
    if both[1].revents().is_empty() { read(&file, buffer) } else { Ok(0) }
}

pub fn write_all(file: impl AsFd, mut data: &[u8]) -> io::Result<()> {
    while !data.is_empty() {
        data = &data[patiently(file.as_fd(), PollFlags::OUT, || rustix::io::write(&file, data))?..];
    }
    Ok(())
}

/// A descriptor that we share with the caller may have been made non-blocking.
fn patiently(
    file: BorrowedFd,
    until: PollFlags,
    mut call: impl FnMut() -> rustix::io::Result<usize>,
) -> io::Result<usize> {
    loop {
        match call() {
            Err(Errno::INTR | Errno::AGAIN) => drop(poll(&mut [PollFd::new(&file, until)], None)),
            result => return Ok(result?),
        }
    }
}
