//! The blocking library: each method runs its namesake in [`crate::asynchronous`] on the calling
//! thread, with no runtime. Any number of threads may use one node, or one endpoint.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use driftline_local::{DATA_BYTES_MAX, Kind};
use serde::{Deserialize, Serialize};

use crate::endpoint::is_an_endpoint;
use crate::greeting::{Greeting, Which};
use crate::session::{Landing, Mode, Portion, Session};
use crate::{
    Cause, Direction, Endpoint, Error, Framing, Interest, Message, ProcessId, Result, SetAside,
    Status, asynchronous,
};

/// One Driftline process. [`asynchronous::Node`] describes the methods.
#[derive(Clone)]
pub struct Node(pub(crate) asynchronous::Node);

/// One end of a pipe, a FIFO or a socket. [`asynchronous::Stream`] describes the methods.
///
/// As a `Write`, each write is saved when it returns. As a `Read`, it closes what is passed to it,
/// and keeps the part of a message that does not fit for the next read.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stream {
    inner: asynchronous::Stream,
}

/// One sharer's hold on a listener. [`asynchronous::Listener`] describes the methods.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listener {
    inner: asynchronous::Listener,
}

is_an_endpoint!(Stream, inner.endpoint, |it: Endpoint| Self { inner: it.into() });
is_an_endpoint!(Listener, inner.endpoint, |it: Endpoint| Self { inner: it.into() });

impl Node {
    pub fn connect() -> Result<Self> {
        Self::open(Greeting::exchange(&Which::Default, false)?)
    }

    pub fn connect_named(name: &str) -> Result<Self> {
        Self::open(Greeting::exchange(&Which::Named(name.into()), false)?)
    }

    pub fn connect_at(socket: impl AsRef<Path>) -> Result<Self> {
        Self::open(Greeting::exchange(&Which::At(socket.as_ref().into()), false)?)
    }

    /// Through a socket that is connected to a node already.
    pub fn connect_over(socket: UnixStream) -> Result<Self> {
        Self::open(Greeting::exchange_over(socket, false)?)
    }

    /// Leaves at once, as if the process had died. Calls in progress fail, even if the node is paused.
    pub fn disconnect(&self) {
        self.0.0.disconnect();
    }

    pub fn process(&self) -> ProcessId {
        self.0.process()
    }

    pub fn name(&self) -> &str {
        self.0.name()
    }

    pub fn inherited(&self) -> Vec<Endpoint> {
        self.0.inherited()
    }

    /// From now on any endpoint that is dropped is lost, also one that only reads or accepts.
    pub fn require_close(&self) {
        self.0.require_close();
    }

    /// From now on a drop is a clean close. See [`asynchronous::Node::close_on_drop`] for the risk.
    pub fn close_on_drop(&self) {
        self.0.close_on_drop();
    }

    pub fn pipe(&self) -> Result<(Stream, Stream)> {
        self.block_on(self.0.pipe()).map(streams)
    }

    pub fn socket_pair(&self, framing: Framing) -> Result<(Stream, Stream)> {
        self.block_on(self.0.socket_pair(framing)).map(streams)
    }

    pub fn open_fifo(&self, name: &str, end: Direction) -> Result<Stream> {
        self.block_on(self.0.open_fifo(name, end)).map(stream)
    }

    pub fn bind_datagram(&self, name: &str) -> Result<Stream> {
        self.block_on(self.0.bind_datagram(name)).map(stream)
    }

    pub fn listen(&self, name: &str, framing: Framing, backlog: u32) -> Result<Listener> {
        self.block_on(self.0.listen(name, framing, backlog)).map(listener)
    }

    pub fn join_listener(&self, name: &str) -> Result<Listener> {
        self.block_on(self.0.join_listener(name)).map(listener)
    }

    pub fn connect_to(&self, name: &str, timeout: Option<Duration>) -> Result<Stream> {
        self.block_on(self.0.connect_to(name, timeout)).map(stream)
    }

    pub fn dial(&self, door: &str, server: SocketAddr) -> io::Result<Stream> {
        self.block_on(self.0.dial(door, server)).map(stream)
    }

    pub fn spawn(
        &self,
        command: &Command,
        give: Vec<Endpoint>,
        on: Option<&str>,
    ) -> Result<ProcessId> {
        self.block_on(self.0.spawn(command, give, on))
    }

    pub fn launch(
        &self,
        kind: &str,
        title: &str,
        arguments: &[u8],
        give: Vec<Endpoint>,
        on: u64,
    ) -> Result<ProcessId> {
        self.block_on(self.0.launch(kind, title, arguments, give, on))
    }

    pub fn reserve(&self) -> Result<()> {
        self.block_on(self.0.reserve())
    }

    pub fn nodes(&self) -> Result<Vec<u64>> {
        self.block_on(self.0.nodes())
    }

    pub fn wait(
        &self,
        interests: &[(&Endpoint, Interest)],
        timeout: Option<Duration>,
    ) -> Result<Vec<usize>> {
        self.block_on(self.0.wait(interests, timeout))
    }

    /// Unlike `thread::sleep`, this does not hold up a move.
    pub fn sleep(&self, duration: Duration) -> Result<()> {
        self.wait(&[], Some(duration)).map(drop)
    }

    pub fn exit(&self) -> Result<()> {
        self.block_on(self.0.exit())
    }

    fn open(greeting: Greeting) -> Result<Self> {
        Session::open(greeting, Mode::Blocking).map(|session| Self(asynchronous::Node(session)))
    }

    fn block_on<T>(&self, operation: impl Future<Output = T>) -> T {
        self.0.0.block_on(operation)
    }
}

impl Stream {
    pub fn receive(&self, max: usize) -> Result<Option<Message>> {
        self.session().block_on(self.inner.receive(max))
    }

    /// A read for one program that is all of the stream's readers, and has had its first `offset` bytes.
    /// The bytes stay in the stream until an offset past them is asked for, so a call that fails can be
    /// made again through any duplicate.
    pub fn receive_at(&self, offset: u64, max: usize) -> Result<Option<Bytes>> {
        self.read_at(&[self.inner.endpoint.descriptor, offset, max as u64])
    }

    /// For `run`, whose stages cannot be told to try again. From then on the stream waits for a verdict
    /// of the arbiter even while it is empty, and so do its writes.
    #[doc(hidden)]
    pub fn receive_patiently_at(&self, offset: u64, max: usize) -> Result<Option<Bytes>> {
        self.read_at(&[self.inner.endpoint.descriptor, offset, max as u64, 1])
    }

    fn read_at(&self, numbers: &[u64]) -> Result<Option<Bytes>> {
        let offset = numbers[1];
        // The first reply is empty if the stream held only the bytes before the offset.
        for _ in 0..2 {
            let reply = self.session().block_on(self.session().call(Kind::ReadAt, numbers, &[]))?;
            if reply.is_end || !reply.data.is_empty() {
                return Ok((!reply.is_end).then_some(reply.data));
            }
        }
        Err(Error::new(Cause::Lost, format!("the stream has no byte at offset {offset}")))
    }

    /// Has another thread's read return soon, with what it has taken or else as `Cancelled`, and later
    /// ones too. A close or an exit would throw those bytes away, so first wait for that thread.
    pub fn refuse_reads(&self) {
        self.session().with(|books| books.refuse_reads(self.inner.endpoint.descriptor));
    }

    pub fn send(&self, data: &[u8]) -> Result<()> {
        self.send_with(data, &[])
    }

    pub fn send_with(&self, data: &[u8], pass: &[&Endpoint]) -> Result<()> {
        self.session().block_on(self.inner.send_with(data, pass))
    }

    pub fn write_ahead(&self, data: impl Into<Bytes>) -> Result<()> {
        self.session().block_on(self.inner.write_ahead(data))
    }

    pub fn saved(&self) -> Result<()> {
        self.session().block_on(self.inner.saved())
    }

    pub fn half_close(&self, direction: Direction) -> Result<()> {
        self.session().block_on(self.inner.half_close(direction))
    }

    pub fn recover(&self) -> Result<Option<SetAside>> {
        self.session().block_on(self.inner.recover())
    }

    pub fn status(&self) -> Result<Status> {
        self.session().block_on(self.inner.status())
    }

    pub fn set_read_timeout(&mut self, timeout: Option<Duration>) {
        self.inner.set_read_timeout(timeout);
    }

    pub fn set_write_timeout(&mut self, timeout: Option<Duration>) {
        self.inner.set_write_timeout(timeout);
    }

    pub fn duplicate(&self) -> Result<Self> {
        self.session().block_on(self.inner.duplicate()).map(stream)
    }

    pub fn close(self) -> Result<()> {
        self.inner.endpoint.session.clone().block_on(self.inner.close())
    }

    pub fn abort(self) {
        self.inner.endpoint.session.clone().block_on(self.inner.abort());
    }

    fn session(&self) -> &Session {
        &self.inner.endpoint.session
    }
}

impl Listener {
    pub fn accept(&self) -> Result<Stream> {
        self.inner.endpoint.session.block_on(self.inner.accept()).map(stream)
    }

    pub fn set_timeout(&mut self, timeout: Option<Duration>) {
        self.inner.set_timeout(timeout);
    }

    pub fn duplicate(&self) -> Result<Self> {
        self.inner.endpoint.session.block_on(self.inner.duplicate()).map(listener)
    }

    pub fn close(self) -> Result<()> {
        self.inner.endpoint.session.clone().block_on(self.inner.close())
    }
}

impl Read for &Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if buffer.is_empty() {
            return Ok(0);
        }
        let read = self.inner.read_at_most(buffer.len(), Portion::UpTo(buffer.len()));
        let mut landing =
            Landing { descriptor: self.inner.endpoint.descriptor, buffer, filled: None };
        let message = self.session().block_on_read(read, Some(&mut landing)).transpose()?;
        let Some(Message { data, passed }) = message.flatten() else {
            return Ok(landing.filled.unwrap_or(0));
        };
        passed.into_iter().for_each(Endpoint::discard);
        buffer[..data.len()].copy_from_slice(&data);
        Ok(data.len())
    }
}

impl Write for &Stream {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let data = &data[..data.len().min(DATA_BYTES_MAX)];
        if !data.is_empty() {
            self.send(data)?;
        }
        Ok(data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(self.saved()?)
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self).read(buffer)
    }
}

impl Write for Stream {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        (&*self).write(data)
    }

    fn flush(&mut self) -> io::Result<()> {
        (&*self).flush()
    }
}

fn stream(inner: asynchronous::Stream) -> Stream {
    Stream { inner }
}

fn streams((one, other): (asynchronous::Stream, asynchronous::Stream)) -> (Stream, Stream) {
    (stream(one), stream(other))
}

fn listener(inner: asynchronous::Listener) -> Listener {
    Listener { inner }
}
