//! Carries other nodes' links, when they cannot reach each other directly.
//!
//! The caller has proved in a handshake that it belongs to the cluster, and has named a node of the
//! roster. The relay connects to that node, says welcome, and from then on copies bytes unread: the
//! two ends make their own handshake through it. Relaying has a thread of its own, started for the
//! first link, so that other nodes' bytes never wait for this node's work or hold it up.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token, Waker};
use socket2::{SockRef, TcpKeepalive};
use tracing::{debug, error};

use super::congestion;
use super::connection::Connection;
use super::fault::Fault;
use super::greeting::Greeting;
use super::session::Scratch;
use crate::rota::Rota;
use crate::tcp::{self, unless_blocked};

const LINKS_MAX: usize = 256;
/// What one direction of a link may carry in its turn, and hold in each of its buffers. A small
/// frame cannot overtake what waits here.
const BUFFER_BYTES: usize = 32 << 10;
/// Ends that vanish without a word must not keep their place for ever.
const KEEPALIVE: Duration = Duration::from_secs(30);
const WAKE: Token = Token(0);

/// The daemon's hold on the thread, which ends with it.
#[derive(Default)]
pub(super) struct Relay {
    thread: Option<(Sender<Splice>, Waker)>,
    /// Each link holds a clone, so that they can be counted.
    places: Arc<()>,
}

struct Splice {
    caller: Caller,
    target: TcpStream,
    to_caller: Direction,
    to_target: Direction,
    _place: Arc<()>,
}

struct Caller {
    connection: Box<Connection>,
    /// It is once the target has taken our connection. The welcome is the last thing that we encrypt.
    is_welcomed: bool,
}

#[derive(Default)]
struct Direction {
    /// What was read, and not yet taken by the other socket. No more is read until it has been.
    held: Vec<u8>,
}

impl Relay {
    pub fn link_count(&self) -> usize {
        Arc::strong_count(&self.places) - 1
    }

    /// `connect` begins the connection to the target.
    pub fn carry(
        &mut self,
        connection: Box<Connection>,
        connect: impl FnOnce() -> io::Result<TcpStream>,
    ) -> Result<(), Fault> {
        if self.link_count() >= LINKS_MAX {
            return Err(Fault::RelayFull);
        }
        let target = connect()?;
        prepare(&target).and(prepare(&connection.session.socket))?;
        let caller = Caller { connection, is_welcomed: false };
        let (to_caller, to_target) = Default::default();
        let splice = Splice { caller, target, to_caller, to_target, _place: self.places.clone() };
        let (sender, waker) = match &mut self.thread {
            Some(running) => running,
            none => none.insert(Carrier::start()?),
        };
        if sender.send(splice).is_err() || waker.wake().is_err() {
            self.thread = None;
        }
        Ok(())
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        if let Some((sender, waker)) = self.thread.take() {
            drop(sender);
            waker.wake().ok();
        }
    }
}

fn prepare(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // Other nodes' bytes must not crowd out this node's own links.
    congestion::give_way_to_loss(socket);
    // The kernel would otherwise go on trying to deliver for a link that has ended.
    tcp::set_reset_on_close(socket, true)?;
    let options = SockRef::from(socket);
    options
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
    options.set_tcp_notsent_lowat(BUFFER_BYTES as u32)?;
    options.set_recv_buffer_size(2 * BUFFER_BYTES)
}

/// The thread's side.
struct Carrier {
    poll: Poll,
    orders: Receiver<Splice>,
    splices: HashMap<Token, Splice>,
    ready: Rota<Token>,
    tokens_used: usize,
}

impl Carrier {
    fn start() -> io::Result<(Sender<Splice>, Waker)> {
        let (poll, (sender, orders)) = (Poll::new()?, mpsc::channel());
        let waker = Waker::new(poll.registry(), WAKE)?;
        let (splices, ready) = Default::default();
        let carrier = Self { poll, orders, splices, ready, tokens_used: 0 };
        thread::Builder::new().name("relay".into()).spawn(move || {
            carrier.run().unwrap_or_else(|error| error!("lost every relayed link: {error}"));
        })?;
        Ok((sender, waker))
    }

    fn run(mut self) -> io::Result<()> {
        let (mut events, mut buffer) = (Events::with_capacity(256), vec![0; BUFFER_BYTES]);
        loop {
            match self.poll.poll(&mut events, (!self.ready.is_empty()).then_some(Duration::ZERO)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            events.iter().for_each(|event| self.ready.push(event.token()));
            loop {
                match self.orders.try_recv() {
                    Ok(splice) => self.admit(splice),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return Ok(()),
                }
            }
            (0..self.ready.len()).for_each(|_| self.serve_next(&mut buffer));
        }
    }

    fn admit(&mut self, mut splice: Splice) {
        self.tokens_used += 1;
        let (token, both) = (Token(self.tokens_used), Interest::READABLE | Interest::WRITABLE);
        let mut sockets = [&mut splice.caller.connection.session.socket, &mut splice.target];
        match sockets.iter_mut().try_for_each(|it| self.poll.registry().register(*it, token, both))
        {
            Ok(()) => drop(self.splices.insert(token, splice)),
            Err(error) => debug!("cannot relay a link: {error}"),
        }
    }

    fn serve_next(&mut self, buffer: &mut [u8]) {
        let Some(token) = self.ready.pop() else { return };
        match self.splices.get_mut(&token).map(|splice| splice.advance(buffer)) {
            None | Some(Ok(false)) => {}
            Some(Ok(true)) => self.ready.push(token),
            Some(Err(fault)) => {
                debug!("stopped relaying a link: {fault}");
                self.splices.remove(&token);
            }
        }
    }
}

impl Splice {
    /// Says whether there may be more to do without waiting.
    fn advance(&mut self, buffer: &mut [u8]) -> Result<bool, Fault> {
        let Caller { connection, is_welcomed } = &mut self.caller;
        if !*is_welcomed {
            if !tcp::is_connected(&self.target)? {
                // The caller sends nothing before the welcome, so this is to notice its hanging up.
                return match unless_blocked(connection.session.socket.peek(buffer))? {
                    None => Ok(false),
                    Some(_) => Err(Fault::Closed),
                };
            }
            connection.greet(&Greeting::Welcome, &mut Scratch::default())?;
            *is_welcomed = true;
        }
        let session = &mut connection.session;
        session.flush()?;
        Ok(!session.is_blocked()
            && self.to_target.copy(&session.socket, &self.target, buffer)?
                | self.to_caller.copy(&self.target, &session.socket, buffer)?)
    }
}

impl Direction {
    /// Says whether anything moved.
    fn copy(
        &mut self,
        mut from: &TcpStream,
        to: &TcpStream,
        buffer: &mut [u8],
    ) -> Result<bool, Fault> {
        let held = std::mem::take(&mut self.held);
        let bytes = if held.is_empty() {
            match unless_blocked(from.read(buffer))? {
                None => return Ok(false),
                Some(0) => {
                    // A tunnel ends so, and its last bytes may still be in this node's kernel.
                    tcp::set_reset_on_close(to, false)?;
                    return Err(Fault::Closed);
                }
                Some(count) => &buffer[..count],
            }
        } else {
            &held[..]
        };
        let written = unless_blocked(tcp::write_apart(to, bytes))?;
        self.held = bytes[written.unwrap_or(0)..].to_vec();
        Ok(written.is_some())
    }
}
