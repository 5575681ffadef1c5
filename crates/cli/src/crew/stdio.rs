//! Copying between this command's own descriptors and streams.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use driftline_codec::{New, Version};
use driftline_stage::numbered::Message;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, fstat, open};
use rustix::io::Errno;
use rustix::pipe::{SpliceFlags, tee};
use rustix::process::{getpgrp, getsid};
use rustix::termios::{tcgetpgrp, tcgetsid};

use super::Portable;

pub const CHUNK_BYTES: usize = 256 << 10;

/// No signal tells a job that is running that it has come to the foreground.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// Sends what each `read` gives, until that is nothing or nobody reads `to`. The reader hears of a failure.
/// `UnexpectedEof` is an end after which more may come.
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
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                if New::<51>::if_known_to(Version::spoken()).is_none() {
                    break;
                } else if to.send(Message::EndForNow).is_err() {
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

/// The same for the controlling terminal, whose input the shell may take while this command is stopped.
pub fn nonblocking_terminal(file: impl AsFd) -> Option<OwnedFd> {
    (tcgetsid(file).ok()? == getsid(None).ok()?).then_some(())?;
    open("/dev/tty", OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()
}

/// Whether it is an empty pipe with no writer. `poll` does not show that until a writer has come and gone.
pub fn is_spent_pipe(file: impl AsFd) -> bool {
    let look = |(_reader, writer)| tee(&file, writer, 1, SpliceFlags::NONBLOCK) == Ok(0);
    rustix::io::ioctl_fionread(&file) == Ok(0) && io::pipe().is_ok_and(look)
}

pub fn read(file: impl AsFd, buffer: &mut [u8]) -> io::Result<usize> {
    patiently(file.as_fd(), PollFlags::IN, || rustix::io::read(&file, &mut *buffer))
}

/// As `read`, but the file counts as ended once `stop` is readable. What is typed while this command is in the
/// background is left to the shell, since no stage may want it.
pub fn read_until(file: impl AsFd, stop: impl AsFd, buffer: &mut [u8]) -> io::Result<usize> {
    let mut both = [PollFd::new(&file, PollFlags::IN), PollFd::new(&stop, PollFlags::IN)];
    while !is_spent_pipe(&file) {
        rustix::io::retry_on_intr(|| poll(&mut both, None))?;
        if !both[1].revents().is_empty() {
            break;
        } else if tcgetpgrp(&file).is_ok_and(|it| it != getpgrp())
            && tcgetsid(&file) == getsid(None)
        {
            rustix::io::retry_on_intr(|| poll(&mut both[1..], Some(&LOOK_EVERY)))?;
        } else {
            return read(&file, buffer);
        }
    }
    Ok(0)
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
