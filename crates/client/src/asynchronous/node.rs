//! A process's connection to its node: all the ways of making endpoints.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use driftline_local::{Cause, Kind, dial_request, dial_result, encode_timeout};
use tokio::runtime::Handle;

use super::{Listener, Stream};
use crate::endpoint::values;
use crate::greeting::{Greeting, Which, describe};
use crate::session::{Books, Mode, OnDrop, Session};
use crate::{Direction, Endpoint, Error, Framing, Interest, ProcessId, Result};

/// One Driftline process. It exits when its last clone and its last endpoint are dropped; if the
/// program dies before that, its peers see a loss.
#[derive(Clone)]
pub struct Node(pub(crate) Arc<Session>);

impl Node {
    /// Joins the node that started this program; or else the one at `$DRIFTLINE_SOCKET`; or else
    /// `$DRIFTLINE_NODE`, by default the first, of the cluster in `$DRIFTLINE_DIR`.
    pub async fn connect() -> Result<Self> {
        Self::greet(Which::Default).await
    }

    /// Joins the node of this machine that has this name, in the cluster that `connect` would look in.
    pub async fn connect_named(name: &str) -> Result<Self> {
        Self::greet(Which::Named(name.into())).await
    }

    /// `socket` is a node's socket for clients: `sockets/NAME.clients` in its directory.
    pub async fn connect_at(socket: impl AsRef<Path>) -> Result<Self> {
        Self::greet(Which::At(socket.as_ref().into())).await
    }

    /// As `driftline ps` and `driftline move` know this process.
    pub fn process(&self) -> ProcessId {
        self.0.process
    }

    pub fn name(&self) -> &str {
        &self.0.node
    }

    /// What the parent gave to `spawn`, in order. Only the first call gets them.
    pub fn inherited(&self) -> Vec<Endpoint> {
        let count = self.0.inherited.swap(0, Ordering::Relaxed);
        (0..count).map(|descriptor| Endpoint::new(&self.0, descriptor)).collect()
    }

    /// From now on any endpoint that is dropped is lost, also one that only reads or accepts.
    pub fn require_close(&self) {
        self.0.with(|books| books.on_drop = OnDrop::Lose);
    }

    /// From now on a drop closes an endpoint cleanly, after its writes in flight, unless it comes from a
    /// panic or from the runtime's shutdown.
    ///
    /// The output of a function that returns an error then looks whole to its reader. So this is for programs
    /// whose peers can tell by other means, or that `abort` their streams when they fail.
    pub fn close_on_drop(&self) {
        self.0.with(|books| books.on_drop = OnDrop::Close);
    }

    /// The reading end and the writing end.
    pub async fn pipe(&self) -> Result<(Stream, Stream)> {
        let (reader, writer) = self.open_two(Kind::Pipe, &[]).await?;
        Ok((Endpoint::from(reader).writing_if(false).into(), writer))
    }

    pub async fn socket_pair(&self, framing: Framing) -> Result<(Stream, Stream)> {
        self.open_two(Kind::SocketPair, &[framing as u64]).await
    }

    /// One end of a named pipe, which is made if need be. Each byte goes to one of its readers.
    pub async fn open_fifo(&self, name: &str, end: Direction) -> Result<Stream> {
        let opened: Endpoint = self.open(Kind::OpenFifo, &[end as u64], name).await?;
        Ok(opened.writing_if(end == Direction::Write).into())
    }

    /// A named socket that many may send messages to, and that never ends.
    pub async fn bind_datagram(&self, name: &str) -> Result<Stream> {
        let opened: Endpoint = self.open(Kind::BindDatagram, &[], name).await?;
        Ok(opened.writing_if(false).into())
    }

    /// `backlog` bounds the connections that wait on each connecting node.
    pub async fn listen(&self, name: &str, framing: Framing, backlog: u32) -> Result<Listener> {
        self.open(Kind::Listen, &[framing as u64, backlog.into()], name).await
    }

    /// Becomes one more sharer of a listener. Each connection goes to one of them.
    pub async fn join_listener(&self, name: &str) -> Result<Listener> {
        self.open(Kind::JoinListener, &[], name).await
    }

    /// Connects to a listener, once it accepts, or to a datagram socket.
    pub async fn connect_to(&self, name: &str, timeout: Option<Duration>) -> Result<Stream> {
        self.open(Kind::Connect, &[encode_timeout(timeout)], name).await
    }

    /// A TCP connection to `server`, made by the outbound door with the name `door`. It stays at the
    /// door wherever this process moves. What the door's `connect(2)` met is returned as it is.
    pub async fn dial(&self, door: &str, server: SocketAddr) -> io::Result<Stream> {
        let stream = self.connect_to(door, None).await?;
        match stream.send_with(&dial_request(server), &[]).await {
            // A door that has no room says so, and hangs up.
            Err(error) if error.cause() == Cause::BrokenPipe => {}
            sent => sent?,
        }
        let answer = stream.receive(1).await?.and_then(|message| message.data.first().copied());
        let stranger = || Error::new(Cause::WrongKind, format!("`{door}` is not an outbound door"));
        dial_result(answer.ok_or_else(stranger)?)?;
        Ok(stream)
    }

    /// Starts a program as this user, and gives it endpoints, which it gets from `inherited`. It has
    /// this program's directory and environment, with `command`'s changes to them.
    ///
    /// It starts on the node named `on`, or here if that node cannot take it. If it cannot be
    /// started, its endpoints are lost and the node's log says why. Its output goes to that log.
    /// They are lost too if this fails, or if the future is dropped before the node has taken them.
    pub fn spawn(
        &self,
        command: &Command,
        give: Vec<Endpoint>,
        on: Option<&str>,
    ) -> impl Future<Output = Result<ProcessId>> {
        let command = describe(command);
        let mut data = [on.unwrap_or("").replace('\0', " ").as_bytes(), &[0]].concat();
        let data = match command.encode(&mut data) {
            Ok(()) => Ok(data),
            Err(error) => Err(Error::new(Cause::Invalid, error.to_string())),
        };
        self.bear(Kind::Spawn, command.arguments.len() as u64, give, data)
    }

    /// As `spawn`, for a `kind` of program that runs inside the nodes, such as the stages of
    /// `driftline run`. `title` is what `ps` shows, and `on` is one of `nodes`.
    pub fn launch(
        &self,
        kind: &str,
        title: &str,
        arguments: &[u8],
        give: Vec<Endpoint>,
        on: u64,
    ) -> impl Future<Output = Result<ProcessId>> {
        let [kind, title] = [kind, title].map(|text| text.replace('\0', " "));
        let data = [kind.as_bytes(), title.as_bytes(), arguments].join(&0);
        let data = Some(data).filter(|it| it.len() <= driftline_local::DATA_BYTES_MAX);
        let too_long = || Error::new(Cause::TooLarge, "the arguments are too long");
        self.bear(Kind::Launch, on, give, data.ok_or_else(too_long))
    }

    /// Sets one of its user's processes on this node aside, so that the quota cannot refuse the next
    /// `spawn` or `launch`. That lasts until this program moves.
    pub async fn reserve(&self) -> Result<()> {
        self.0.call(Kind::Reserve, &[], &[]).await.map(drop)
    }

    /// The identifier of each node of the cluster, this program's own first.
    pub async fn nodes(&self) -> Result<Vec<u64>> {
        Ok(self.0.call(Kind::Nodes, &[], &[]).await?.values)
    }

    fn bear(
        &self,
        kind: Kind,
        first: u64,
        mut give: Vec<Endpoint>,
        data: Result<Vec<u8>>,
    ) -> impl Future<Output = Result<ProcessId>> {
        // To close them would pass for a child that had run, and had nothing to say.
        give.iter_mut().for_each(Endpoint::doom);
        async move {
            let child = self.start_child(kind, first, &give, &data?).await?;
            give.iter_mut().for_each(Endpoint::disown);
            Ok(child)
        }
    }

    async fn start_child(
        &self,
        kind: Kind,
        first: u64,
        give: &[Endpoint],
        data: &[u8],
    ) -> Result<ProcessId> {
        let mut numbers = vec![first];
        for endpoint in give {
            numbers.push(endpoint.number_in(&self.0)?);
            self.0.settle(endpoint.descriptor, Books::poll_turn, None).await?;
            if self.0.holds_anything(endpoint.descriptor).await {
                return Err(Error::untaken());
            }
        }
        let [birth, serial] = values(self.0.call(kind, &numbers, data).await?)?;
        Ok(ProcessId(birth, serial))
    }

    /// Waits until one of `interests` is ready, and returns the places of those that are: none if
    /// the time runs out.
    pub async fn wait(
        &self,
        interests: &[(&Endpoint, Interest)],
        timeout: Option<Duration>,
    ) -> Result<Vec<usize>> {
        let mut numbers = vec![encode_timeout(timeout)];
        for &(endpoint, interest) in interests {
            numbers.extend([endpoint.number_in(&self.0)?, interest as u64]);
        }
        let ready = match self.0.wait(&numbers).await {
            Err(error) if matches!(error.cause(), Cause::TimedOut | Cause::WouldBlock) => {
                Vec::new()
            }
            reply => reply?.values,
        };
        // They come in the order that they were asked for.
        let mut ready = ready.chunks(2).peekable();
        let asked = numbers[1..].chunks(2).enumerate();
        Ok(asked.filter_map(|(at, pair)| ready.next_if_eq(&pair).map(|_| at)).collect())
    }

    /// Closes every endpoint, and waits until all that was written and the closes are saved.
    pub async fn exit(&self) -> Result<()> {
        self.0.exit().await
    }

    async fn greet(which: Which) -> Result<Self> {
        let runtime = Handle::current();
        let greeting = runtime.spawn_blocking(move || Greeting::exchange(&which, false));
        let greeting =
            greeting.await.map_err(|it| Error::new(Cause::Disconnected, it.to_string()))?;
        Session::open(greeting?, Mode::Tokio(runtime)).map(Self)
    }

    async fn open<T: From<Endpoint>>(&self, kind: Kind, numbers: &[u64], name: &str) -> Result<T> {
        let [opened] =
            Endpoint::opened(&self.0, self.0.call(kind, numbers, name.as_bytes()).await?)?;
        Ok(opened.into())
    }

    async fn open_two(&self, kind: Kind, numbers: &[u64]) -> Result<(Stream, Stream)> {
        let [one, other] = Endpoint::opened(&self.0, self.0.call(kind, numbers, &[]).await?)?;
        Ok((one.into(), other.into()))
    }
}
