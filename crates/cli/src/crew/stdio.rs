//! Copying between this command's own descriptors and streams.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use driftline_client::{Cause, Direction, Stream};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

const CHUNK_BYTES: usize = 256 << 10;

/// Until standard input ends, or nobody reads `to`. A failure loses `to`, so its reader hears of it.
pub fn feed(to: Stream) -> io::Result<()> {
    let (stdin, mut buffer) = (io::stdin(), vec![0; CHUNK_BYTES]);
    loop {
        match patiently(stdin.as_fd(), PollFlags::IN, || rustix::io::read(&stdin, &mut buffer[..]))
        {
            Ok(0) => return Ok(()),
            Ok(count) if to.send(&buffer[..count]).is_ok() => {}
            Ok(_) => return Ok(()),
            // As `nohup` leaves it, when it was a terminal.
            Err(error) if error.raw_os_error() == Some(Errno::BADF.raw_os_error()) => return Ok(()),
            Err(error) => {
                to.abort();
                return Err(error);
            }
        }
    }
}

/// Until `from` ends, or nobody reads `to`; then its writer gets the broken pipe. The loss of a
/// writer is not reported here, as that is a stage, and is missed anyway.
pub fn drain(from: Stream, to: impl AsFd) -> Result<()> {
    let (done, _running) = io::pipe()?;
    let (from, watched) = (Arc::new(from), to.as_fd().try_clone_to_owned()?);
    let stream = from.clone();
    // A stage that writes nothing is still to learn from `poll` that nobody reads.
    thread::spawn(move || {
        let mut both = [watched.as_fd(), done.as_fd()]
            .map(|it| PollFd::from_borrowed_fd(it, PollFlags::empty()));
        if rustix::io::retry_on_intr(|| poll(&mut both, None)).is_ok()
            && both[1].revents().is_empty()
        {
            stream.half_close(Direction::Read).ok();
        }
    });
    loop {
        let data = match from.receive(CHUNK_BYTES) {
            Err(error) if matches!(error.cause(), Cause::Cancelled | Cause::BadDescriptor) => {
                return Ok(());
            }
            Ok(Some(message)) => message.data,
            Ok(None) => return Ok(()),
            Err(error) if error.cause() == Cause::WriterLost => continue,
            Err(error) => return Err(error).context("the output is cut short"),
        };
        let mut rest = &data[..];
        while !rest.is_empty() {
            match patiently(to.as_fd(), PollFlags::OUT, || rustix::io::write(&to, rest)) {
                Ok(count) => rest = &rest[count..],
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                Err(error) => return Err(error).context("cannot write the output"),
            }
        }
    }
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
