//! The bulk of a move, on the tunnel between two wardens: CRIU's files or a twin's messages, and `TMPDIR`.
//!
//! After a mark come parts, each a 32-bit length and its postcard encoding. The bytes that a part
//! announces follow it. No warden holds more than a pipeful of them.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, tee};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What the kernel lets any user have in a pipe.
pub(crate) const PIPE_BYTES: usize = 1 << 20;
/// Anything else at the start is a node's refusal of the tunnel.
const MARK: [u8; 4] = *b"PAGE";
const PART_BYTES_MAX: usize = 16 << 10;
const VALUE_BYTES_MAX: u32 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Part {
    /// So many bytes follow, to be appended to this file of the image.
    Bytes(String, u64),
    /// So many bytes follow, which are for the twin.
    Twin(usize),
    /// A round of `scratch_copy` follows.
    Files,
    /// So many bytes follow, which encode what the reader expects at this point.
    Value(u32),
    /// The last. Only an `Ok` says that what came is whole.
    End(Result<(), String>),
}

/// Returns when the socket may be ready. Fails if the move is off.
pub(crate) trait Wait {
    fn until(&mut self, socket: BorrowedFd, ready: PollFlags) -> io::Result<()>;

    /// Does what a running program cannot wait for, in the middle of long work.
    fn attend(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Around a socket that does not block.
pub(crate) struct Tunnel {
    socket: OwnedFd,
    /// What is to be sent before anything else.
    queued: Vec<u8>,
    has_seen_mark: bool,
    /// `splice` needs a pipe on one side.
    through: (OwnedFd, OwnedFd),
}

impl Tunnel {
    pub fn new(socket: OwnedFd) -> io::Result<Self> {
        let through = pipe_with(PipeFlags::CLOEXEC)?;
        fcntl_setpipe_size(&through.0, PIPE_BYTES).ok();
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, PIPE_BYTES).ok();
        Ok(Self { socket, queued: MARK.into(), has_seen_mark: false, through })
    }

    pub fn queue(&mut self, part: &Part) -> io::Result<()> {
        let encoded = driftline_codec::encode(part).map_err(io::Error::other)?;
        self.queued.extend((encoded.len() as u32).to_le_bytes().into_iter().chain(encoded));
        Ok(())
    }

    pub fn queue_value(&mut self, value: &impl Serialize) -> io::Result<()> {
        let encoded = driftline_codec::encode(value).map_err(io::Error::other)?;
        self.queue(&Part::Value(encoded.len() as u32)).map(|()| self.queued.extend(encoded))
    }

    pub fn send(&mut self, part: &Part, wait: &mut impl Wait) -> io::Result<()> {
        self.queue(part).and_then(|()| self.write(&[], wait))
    }

    pub fn send_value(&mut self, value: &impl Serialize, wait: &mut impl Wait) -> io::Result<()> {
        self.queue_value(value).and_then(|()| self.write(&[], wait))
    }

    pub fn receive_value<T: DeserializeOwned>(&mut self, wait: &mut impl Wait) -> io::Result<T> {
        let Part::Value(count @ ..VALUE_BYTES_MAX) = self.receive(wait)? else {
            return Err(io::Error::other("its description is too long, or malformed"));
        };
        let mut encoded = vec![0; count as usize];
        self.read(&mut encoded, wait)?;
        driftline_codec::decode(&encoded).map_err(io::Error::other)
    }

    /// Takes at least one of the bytes that a part announced.
    pub fn read_some(&self, into: &mut [u8], wait: &mut impl Wait) -> io::Result<usize> {
        let mut count = 0;
        let least = into.len().min(1);
        let step = |_| rustix::io::read(&self.socket, &mut *into).inspect(|&it| count = it);
        self.repeat(least, PollFlags::IN, wait, step).map(|()| count)
    }

    pub fn send_bytes(&mut self, to: &str, bytes: &[u8], wait: &mut impl Wait) -> io::Result<()> {
        self.send(&Part::Bytes(to.into(), bytes.len() as u64), wait)?;
        self.write(bytes, wait)
    }

    /// The pipe must hold at least so many bytes. Nothing is sent for none.
    pub fn send_piped(
        &mut self,
        to: &str,
        pipe: &OwnedFd,
        count: usize,
        wait: &mut impl Wait,
    ) -> io::Result<()> {
        if count > 0 {
            self.send(&Part::Bytes(to.into(), count as u64), wait)?;
        }
        let step =
            |done| splice(pipe, None, &self.socket, None, count - done, SpliceFlags::empty());
        self.repeat(count, PollFlags::OUT, wait, step)
    }

    pub fn send_file(&mut self, to: &str, file: &OwnedFd, wait: &mut impl Wait) -> io::Result<()> {
        let size = rustix::fs::fstat(file)?.st_size as usize;
        self.send(&Part::Bytes(to.into(), size as u64), wait)?;
        let step = |done| rustix::fs::sendfile(&self.socket, file, None, size - done);
        self.repeat(size, PollFlags::OUT, wait, step)
    }

    pub fn receive(&mut self, wait: &mut impl Wait) -> io::Result<Part> {
        let mut word = [0; 4];
        self.read(&mut word, wait)?;
        let is_refusal = !std::mem::replace(&mut self.has_seen_mark, true) && word != MARK;
        if word == MARK {
            self.read(&mut word, wait)?;
        }
        let mut encoded = vec![0; PART_BYTES_MAX.min(u32::from_le_bytes(word) as usize)];
        self.read(&mut encoded, wait)?;
        if is_refusal {
            let why = driftline_node::control::refusal_in(&encoded);
            return Err(io::Error::other(format!("its memory could not be fetched: {why}")));
        }
        driftline_codec::decode(&encoded).map_err(io::Error::other)
    }

    /// Takes the bytes that a part announced.
    pub fn receive_into(&self, to: BorrowedFd, count: u64, wait: &mut impl Wait) -> io::Result<()> {
        let (count, (reader, writer), flags) =
            (count as usize, &self.through, SpliceFlags::empty());
        self.repeat(count, PollFlags::IN, wait, |done| {
            let taken = splice(&self.socket, None, writer, None, count - done, flags)?;
            let mut left = taken;
            while left > 0 {
                left -= rustix::io::retry_on_intr(|| splice(reader, None, to, None, left, flags))?;
            }
            Ok(taken)
        })
    }

    pub fn write(&mut self, bytes: &[u8], wait: &mut impl Wait) -> io::Result<()> {
        let queued = std::mem::take(&mut self.queued);
        let step = |done: usize| {
            let first = done.min(queued.len());
            rustix::io::writev(
                &self.socket,
                &[&queued[first..], &bytes[done - first..]].map(IoSlice::new),
            )
        };
        self.repeat(queued.len() + bytes.len(), PollFlags::OUT, wait, step)
    }

    pub fn read(&self, into: &mut [u8], wait: &mut impl Wait) -> io::Result<()> {
        let count = into.len();
        self.repeat(count, PollFlags::IN, wait, |done| {
            rustix::io::read(&self.socket, &mut into[done..])
        })
    }

    /// Until `step`, which is told how many bytes are done, has done them all.
    fn repeat(
        &self,
        count: usize,
        ready: PollFlags,
        wait: &mut impl Wait,
        mut step: impl FnMut(usize) -> Result<usize, Errno>,
    ) -> io::Result<()> {
        let mut done = 0;
        while done < count {
            match step(done) {
                Ok(0) | Err(Errno::CONNRESET) => {
                    let why = "the connection between the two nodes ended before all had crossed";
                    return Err(io::Error::new(ErrorKind::ConnectionAborted, why));
                }
                Ok(more) => done += more,
                Err(Errno::AGAIN | Errno::INTR) => wait.until(self.socket.as_fd(), ready)?,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// Copies bytes out of pipes whose contents are sure only for as long as the writer has them open.
pub(crate) struct Copier {
    peephole: (File, OwnedFd),
    sink: File,
    copy: Vec<u8>,
}

impl Copier {
    pub fn new() -> io::Result<Self> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
        fcntl_setpipe_size(&reader, PIPE_BYTES).ok();
        let sink = File::options().write(true).open("/dev/null")?;
        Ok(Self { peephole: (reader.into(), writer), sink, copy: vec![0; PIPE_BYTES] })
    }

    /// The pipe must be ready. If it has lost its writer, this returns `None` and takes nothing.
    pub fn take_while_open(&mut self, pipe: &OwnedFd) -> io::Result<Option<&[u8]>> {
        fcntl_setpipe_size(pipe, PIPE_BYTES).ok();
        let count = tee(pipe, &self.peephole.1, PIPE_BYTES, SpliceFlags::NONBLOCK)?;
        self.peephole.0.read_exact(&mut self.copy[..count])?;
        let mut hangup = [PollFd::new(pipe, PollFlags::empty())];
        if rustix::io::retry_on_intr(|| poll(&mut hangup, Some(&Timespec::default())))? > 0 {
            return Ok(None);
        }
        let mut left = count;
        while left > 0 {
            left -= splice(pipe, None, &self.sink, None, left, SpliceFlags::NONBLOCK)?;
        }
        Ok(Some(&self.copy[..count]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_left_when_the_writer_closes_is_read_later() {
        let ((reader, writer), mut copier) =
            (pipe_with(PipeFlags::CLOEXEC).unwrap(), Copier::new().unwrap());
        rustix::io::write(&writer, b"early").unwrap();
        assert_eq!(copier.take_while_open(&reader).unwrap(), Some(&b"early"[..]));
        rustix::io::write(&writer, b"late").unwrap();
        drop(writer);
        // Another test's child has a copy of it between its `fork` and its `execve`.
        poll(&mut [PollFd::new(&reader, PollFlags::empty())], None).unwrap();
        assert_eq!(copier.take_while_open(&reader).unwrap(), None);
        assert_eq!(rustix::io::ioctl_fionread(&reader), Ok(4));
    }
}
