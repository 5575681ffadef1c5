//! Copying both ways between a TLS connection and a Unix socket, on the calling thread.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustls::Connection;
use socket2::{SockRef, TcpKeepalive};

use crate::sys;
use crate::tcp::unless_blocked;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// That many take about five seconds. `TCP_USER_TIMEOUT` would be simpler, but it also ends the
/// connection of a command that has been stopped with its buffer full, though its machine answers.
const UNANSWERED_MAX: u8 = 5;
/// A connection whose pass is no longer good carries nothing for so many checks, and then ends.
/// Its command may be about to show a new one.
const CHECKS_FAILED_MAX: usize = 4;
const READ_BYTES: usize = 64 << 10;

struct Splice {
    tls: Connection,
    far: TcpStream,
    near: UnixStream,
    buffer: Vec<u8>,
    /// TLS holds bytes for which the Unix socket has no room.
    is_near_full: bool,
}

/// Runs until either side ends, the other machine falls silent, or `may_go_on` keeps saying no, and says which.
pub(super) fn run(
    mut tls: Connection,
    far: TcpStream,
    near: UnixStream,
    may_go_on: impl Fn() -> bool,
) -> io::Error {
    // Nothing is given to TLS until it has sent what it had.
    tls.set_buffer_limit(None);
    let mut splice = Splice { tls, far, near, buffer: vec![0; READ_BYTES], is_near_full: false };
    let Err(why) = splice.run(may_go_on);
    why
}

impl Splice {
    fn run(&mut self, may_go_on: impl Fn() -> bool) -> io::Result<std::convert::Infallible> {
        let keepalive = TcpKeepalive::new().with_time(CHECK_EVERY).with_interval(CHECK_EVERY);
        SockRef::from(&self.far).set_tcp_keepalive(&keepalive)?;
        self.far.set_nonblocking(true)?;
        self.near.set_nonblocking(true)?;
        let mut checked = Instant::now();
        loop {
            if checked.elapsed() >= CHECK_EVERY {
                checked = Instant::now();
                if sys::unanswered_retries(&self.far) >= UNANSWERED_MAX {
                    return Err(ErrorKind::TimedOut.into());
                }
                for failed in (1..).take_while(|_| !may_go_on()) {
                    if failed == CHECKS_FAILED_MAX {
                        return Err(ErrorKind::PermissionDenied.into());
                    }
                    std::thread::sleep(CHECK_EVERY);
                }
            }
            if !(self.carry_out()? | self.carry_in()?) {
                self.wait()?;
            }
        }
    }

    /// Like `carry_in`, it says whether it got anywhere.
    fn carry_out(&mut self) -> io::Result<bool> {
        if self.tls.wants_write() {
            return Ok(unless_blocked(self.tls.write_tls(&mut self.far))?.is_some());
        }
        match unless_blocked(self.near.read(&mut self.buffer))? {
            None => Ok(false),
            Some(0) => Err(ErrorKind::UnexpectedEof.into()),
            Some(count) => self.tls.writer().write_all(&self.buffer[..count]).map(|()| true),
        }
    }

    fn carry_in(&mut self) -> io::Result<bool> {
        let mut reader = self.tls.reader();
        match unless_blocked(reader.fill_buf())? {
            Some([]) => Err(ErrorKind::UnexpectedEof.into()),
            Some(plain) => {
                let written = unless_blocked(self.near.write(plain))?;
                reader.consume(written.unwrap_or(0));
                self.is_near_full = written.is_none();
                Ok(written.is_some())
            }
            None => {
                let read = unless_blocked(self.tls.read_tls(&mut self.far))?;
                self.tls.process_new_packets().map_err(io::Error::other)?;
                Ok(read.is_some())
            }
        }
    }

    fn wait(&self) -> io::Result<()> {
        let (mut near, mut far) = (PollFlags::empty(), PollFlags::empty());
        near.set(PollFlags::IN, !self.tls.wants_write());
        far.set(PollFlags::OUT, self.tls.wants_write());
        far.set(PollFlags::IN, !self.is_near_full);
        near.set(PollFlags::OUT, self.is_near_full);
        let mut both = [PollFd::new(&self.near, near), PollFd::new(&self.far, far)];
        let timeout = Timespec::try_from(CHECK_EVERY).map_err(io::Error::other)?;
        rustix::io::retry_on_intr(|| poll(&mut both, Some(&timeout)))?;
        // A side that is neither read nor written just now shows its end in no other way.
        let has_ended =
            |at: usize, asked: PollFlags| asked.is_empty() && !both[at].revents().is_empty();
        if has_ended(0, near) || has_ended(1, far) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        Ok(())
    }
}
