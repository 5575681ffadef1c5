//! The client's side of the control API.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::path::Path;
use std::time::{Duration, Instant};

use driftline_core::{Id, InboxView, ProcessId, ReferenceView};
use driftline_pki::AdminProof;
use mio::net::UnixStream;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::pipe::Pipe;
use super::{Incoming, Info, NodeUsage, Page, ProcessInfo, Refusal, Request, RequestId, Response};
use crate::Identity;

const CONNECT_TRIES: usize = 10_000;
const REPLY_BYTES_MAX: usize = 1 << 30;

/// A connection to one node.
///
/// `call` and `wait` block. `send`, `flush` and `receive` never do, so that one thread can serve
/// thousands of clients: register each one's descriptor for both kinds of edge, and on any edge
/// `flush`, then `receive` until there is nothing.
pub struct Client {
    /// For errors: the path of the node's socket, or its name.
    node: String,
    pipe: Pipe,
    requests_made: u64,
    /// What came while `call` waited for something else.
    set_aside: VecDeque<Incoming>,
}

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("cannot reach {node} ({source}); is it running?")]
    Unreachable { node: String, source: io::Error },
    /// Requests without a reply may have taken effect.
    #[error("lost {node}: {source}")]
    Lost { node: String, source: io::Error },
    /// The request may yet take effect.
    #[error("{node} did not answer within {timeout:?}")]
    TimedOut { node: String, timeout: Duration },
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl ClientError {
    /// Whether the node speaks another protocol.
    pub fn is_mismatch(&self) -> bool {
        let Self::Lost { source, .. } = self else { return false };
        source.get_ref().is_some_and(|it| it.is::<driftline_codec::Mismatch>())
    }
}

impl Client {
    /// Never blocks, even if the node is paused.
    pub fn connect(path: &Path) -> Result<Self, ClientError> {
        let node = format!("the node at {}", path.display());
        let tries = std::iter::repeat_with(|| UnixStream::connect(path));
        // A user who floods the socket keeps its backlog full, though the node goes on emptying it.
        let is_final = |it: &io::Result<_>| {
            !it.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
        };
        let connected = tries.take(CONNECT_TRIES).find(is_final);
        match connected.unwrap_or_else(|| UnixStream::connect(path)) {
            Ok(socket) => Ok(Self::over(socket, node)),
            Err(source) => Err(ClientError::Unreachable { node, source }),
        }
    }

    pub(crate) fn over(socket: UnixStream, node: String) -> Self {
        let mut pipe = Pipe::new(socket, REPLY_BYTES_MAX);
        pipe.queue_version();
        Self { node, pipe, requests_made: 0, set_aside: VecDeque::new() }
    }

    /// For a daemon, which must not hold as much for another node as a command may.
    pub(crate) fn with_replies_of(mut self, bytes_max: usize) -> Self {
        self.pipe.message_bytes_max = bytes_max;
        self
    }

    /// To the node `name`, through the one at `gateway`. If that fails, so does the first wait.
    pub fn connect_through(gateway: &Path, name: &str) -> Result<Self, ClientError> {
        let mut client = Self { node: format!("node {name}"), ..Self::connect(gateway)? };
        client.pipe.queue(&(RequestId::REACH, Request::Reach(name.to_owned())));
        Ok(client)
    }

    /// Call it at once after `connect_through`. If the node does not accept it, the first wait fails.
    pub fn prove(&mut self, proof: AdminProof) {
        self.pipe.queue(&(RequestId::REACH, Request::Prove(proof)));
    }

    pub fn info(&mut self, timeout: Duration) -> Result<Info, ClientError> {
        match self.call(Request::Info, timeout)? {
            Response::Info(info) => Ok(info),
            _ => Err(self.unexpected()),
        }
    }

    /// The nodes that it has lately seen leave the roster.
    pub fn departed(&mut self, timeout: Duration) -> Result<Vec<Identity>, ClientError> {
        match self.call(Request::Departed, timeout)? {
            Response::Roster(nodes) => Ok(nodes),
            _ => Err(self.unexpected()),
        }
    }

    pub fn usage(&mut self, timeout: Duration) -> Result<NodeUsage, ClientError> {
        match self.call(Request::Usage, timeout)? {
            Response::Usage(usage) => Ok(*usage),
            _ => Err(self.unexpected()),
        }
    }

    /// Every page of them; `timeout` is for each.
    pub fn processes(&mut self, timeout: Duration) -> Result<Vec<ProcessInfo>, ClientError> {
        let open = |it| if let Response::Processes(page) = it { Some(page) } else { None };
        self.list(|after| Request::Processes { after }, open, timeout)
    }

    pub fn locate(&mut self, id: ProcessId, timeout: Duration) -> Result<ProcessInfo, ClientError> {
        match self.call(Request::Locate(id), timeout)? {
            Response::Process(process) => Ok(*process),
            _ => Err(self.unexpected()),
        }
    }

    pub fn inboxes(&mut self, timeout: Duration) -> Result<Vec<InboxView>, ClientError> {
        let open = |it| if let Response::Inboxes(page) = it { Some(page) } else { None };
        self.list(|after| Request::Inboxes { after }, open, timeout)
    }

    pub fn references(&mut self, timeout: Duration) -> Result<Vec<ReferenceView>, ClientError> {
        let open = |it| if let Response::References(page) = it { Some(page) } else { None };
        self.list(|after| Request::References { after }, open, timeout)
    }

    /// The error for a reply of the wrong kind.
    pub fn unexpected(&self) -> ClientError {
        self.lost(io::Error::other("it answered another question; do versions match?"))
    }

    /// Sends `request` and waits for its reply. What else comes is kept for `receive` and `wait`.
    pub fn call(&mut self, request: Request, timeout: Duration) -> Result<Response, ClientError> {
        let deadline = Instant::now() + timeout;
        let asked = self.send(request);
        loop {
            match self.read_until(deadline)? {
                Some(Incoming::Reply(id, result)) if id == asked => return Ok(result?),
                Some(other) => self.set_aside.push_back(other),
                None => return Err(ClientError::TimedOut { node: self.node.clone(), timeout }),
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

    pub fn is_flushed(&self) -> bool {
        self.pipe.unsent_bytes() == 0
    }

    pub fn receive(&mut self) -> Result<Option<Incoming>, ClientError> {
        match self.set_aside.pop_front() {
            Some(incoming) => Ok(Some(incoming)),
            None => self.read(),
        }
    }

    fn list<T>(
        &mut self,
        ask: fn(Option<Id>) -> Request,
        open: fn(Response) -> Option<Page<T>>,
        timeout: Duration,
    ) -> Result<Vec<T>, ClientError> {
        let (mut rows, mut after) = (Vec::new(), None);
        loop {
            let page = open(self.call(ask(after), timeout)?).ok_or_else(|| self.unexpected())?;
            rows.extend(page.rows);
            if page.next <= after {
                return Ok(rows);
            }
            after = page.next;
        }
    }

    fn read(&mut self) -> Result<Option<Incoming>, ClientError> {
        match self.pipe.receive().map_err(|source| self.lost(source))? {
            Some(Incoming::Reply(RequestId::REACH, Err(Refusal::Overloaded))) => {
                Err(self.lost(io::Error::other("it takes connections, and does not answer")))
            }
            Some(Incoming::Reply(RequestId::REACH, Err(why @ Refusal::Denied(_)))) => {
                Err(why.into())
            }
            Some(Incoming::Reply(RequestId::REACH, Err(why))) => Err(ClientError::Unreachable {
                node: self.node.clone(),
                source: io::Error::other(why),
            }),
            incoming => Ok(incoming),
        }
    }

    fn read_until(&mut self, deadline: Instant) -> Result<Option<Incoming>, ClientError> {
        loop {
            // A node that has hung up may have left its reason to be read.
            let flushed = self.flush();
            if let Some(incoming) = self.read()? {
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
        ClientError::Lost { node: self.node.clone(), source }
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
