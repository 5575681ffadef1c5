//! The client's side of the control API.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use mio::net::UnixStream;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::pipe::Pipe;
use super::{Incoming, Refusal, Request, RequestId, Response};

const REPLY_BYTES_MAX: usize = 1 << 30;

/// A connection to one node.
///
/// `call` and `wait` block. `send`, `flush` and `receive` never do, so that one thread can serve
/// thousands of clients: register each one's descriptor for both kinds of edge, and on any edge
/// `flush`, then `receive` until there is nothing.
pub struct Client {
    path: PathBuf,
    pipe: Pipe,
    requests_made: u64,
    /// What came while `call` waited for something else.
    set_aside: VecDeque<Incoming>,
}

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("cannot reach a node at {} ({source}); is it running?", path.display())]
    Unreachable { path: PathBuf, source: io::Error },
    /// Requests without a reply may have taken effect.
    #[error("lost the node at {}: {source}", path.display())]
    Lost { path: PathBuf, source: io::Error },
    /// The request may yet take effect.
    #[error("the node at {} did not answer within {timeout:?}", path.display())]
    TimedOut { path: PathBuf, timeout: Duration },
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Client {
    /// Never blocks, even if the node is paused.
    pub fn connect(path: &Path) -> Result<Self, ClientError> {
        let path = path.to_owned();
        match UnixStream::connect(&path) {
            Ok(socket) => {
                let pipe = Pipe::new(socket, REPLY_BYTES_MAX);
                Ok(Self { path, pipe, requests_made: 0, set_aside: VecDeque::new() })
            }
            Err(source) => Err(ClientError::Unreachable { path, source }),
        }
    }

    /// Sends `request` and waits for its reply. What else comes is kept for `receive` and `wait`.
    pub fn call(&mut self, request: Request, timeout: Duration) -> Result<Response, ClientError> {
        let deadline = Instant::now() + timeout;
        let asked = self.send(request);
        loop {
            match self.read_until(deadline)? {
                Some(Incoming::Reply(id, result)) if id == asked => return Ok(result?),
                Some(other) => self.set_aside.push_back(other),
                None => return Err(ClientError::TimedOut { path: self.path.clone(), timeout }),
            }
        }
    }

    /// Flushes, and waits for whatever comes next. `None` means that the time ran out.
    pub fn wait(&mut self, timeout: Duration) -> Result<Option<Incoming>, ClientError> {
        match self.set_aside.pop_front() {
            Some(incoming) => Ok(Some(incoming)),
            None => self.read_until(Instant::now() + timeout),
        }
    }

    /// Queues `request` for the next `flush`.
    pub fn send(&mut self, request: Request) -> RequestId {
        let id = RequestId(self.requests_made);
        self.requests_made += 1;
        self.pipe.queue(&(id, request));
        id
    }

    /// Writes as much of what is queued as the socket takes.
    pub fn flush(&mut self) -> Result<(), ClientError> {
        self.pipe.flush().map_err(|source| self.lost(source))
    }

    pub fn receive(&mut self) -> Result<Option<Incoming>, ClientError> {
        match self.set_aside.pop_front() {
            Some(incoming) => Ok(Some(incoming)),
            None => self.pipe.receive().map_err(|source| self.lost(source)),
        }
    }

    fn read_until(&mut self, deadline: Instant) -> Result<Option<Incoming>, ClientError> {
        loop {
            // A node that has hung up may have left its reason to be read.
            let flushed = self.flush();
            if let Some(incoming) = self.pipe.receive().map_err(|source| self.lost(source))? {
                return Ok(Some(incoming));
            }
            flushed?;
            let Some(left) = deadline.checked_duration_since(Instant::now()) else {
                return Ok(None);
            };
            let mut flags = PollFlags::IN;
            flags.set(PollFlags::OUT, self.pipe.unsent_bytes() > 0);
            let left = Timespec::try_from(left).ok();
            match poll(&mut [PollFd::new(&self.pipe.socket, flags)], left.as_ref()) {
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => return Err(self.lost(error.into())),
            }
        }
    }

    fn lost(&self, source: io::Error) -> ClientError {
        ClientError::Lost { path: self.path.clone(), source }
    }
}

impl AsFd for Client {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.pipe.socket.as_fd()
    }
}

impl AsRawFd for Client {
    fn as_raw_fd(&self) -> RawFd {
        self.pipe.socket.as_raw_fd()
    }
}
