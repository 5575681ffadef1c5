//! The way out: a listener, each of whose connections names a TCP server and is joined to it.
//!
//! The request is the server's address and a newline. The answer is one byte: zero, or `errno`.
//! Each connection counts against the user who made it, from the moment that it is accepted.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_arbiter::complain;
use driftline_core::{CallError, CallId, Descriptor, Framing, Opened, Reply, Request};
use mio::net::TcpStream;

use super::bridge::{self, Bridge};
use super::parking::{self, Packed, Parkable};
use super::{Doors, RETRY, Share};
use crate::control::{Destination, allows};
use crate::program::{Anchor, Context, Program};
use crate::tcp;

const BACKLOG: u32 = 1024;
const REQUEST_BYTES_MAX: usize = 80;
/// Time for two lost SYNs, within the five seconds that any error may take.
const DIAL_FOR_MAX: Duration = Duration::from_secs(4);
/// The first and only descriptor of a connection's process.
const INSIDE: Descriptor = Descriptor(0);

/// The servers that a door reaches in the node's name. With no list it reaches any, in its owner's.
type Allowed = Option<Rc<[Destination]>>;

pub(crate) struct OutboundDoor {
    name: String,
    allowed: Allowed,
    doors: Rc<Doors>,
    listener: Option<Descriptor>,
    accepting: Option<CallId>,
    /// The socket that each spawn is to hand over.
    spawning: Vec<(CallId, Descriptor)>,
}

impl OutboundDoor {
    pub fn new(name: String, allowed: Option<Vec<Destination>>, doors: Rc<Doors>) -> Self {
        Self {
            name,
            allowed: allowed.map(Rc::from),
            doors,
            listener: None,
            accepting: None,
            spawning: Vec::new(),
        }
    }

    /// For a process that has such a door among its other work, and opens the listener itself. With
    /// no listener, it stops accepting.
    pub fn accept_from(&mut self, cx: &mut Context, listener: Option<Opened>) {
        self.listener = listener.map(|it| it.descriptor);
        match (self.accepting, self.listener) {
            (None, _) => self.accept(cx),
            (Some(call), None) => cx.cancel(call),
            (Some(_), Some(_)) => {}
        }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.accepting == Some(call) || self.spawning.iter().any(|(spawn, _)| *spawn == call)
    }

    /// Says whether an accept has failed, so that another must be made after a while.
    pub fn on_completion(
        &mut self,
        cx: &mut Context,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> bool {
        let was_accept = self.accepting.take_if(|it| *it == call).is_some();
        if let Ok(Reply::Opened(socket)) = result {
            self.on_accepted(cx, socket);
            self.accept(cx);
            return false;
        }
        for (_, socket) in self.spawning.extract_if(.., |(spawn, _)| *spawn == call) {
            if result.is_err() {
                turn_away(cx, socket, libc::EAGAIN);
            }
        }
        was_accept
    }

    fn on_accepted(&mut self, cx: &mut Context, Opened { descriptor, account, .. }: Opened) {
        let payer = account.unwrap_or_default();
        let Some(share) = self.doors.outbound.take(payer, cx.tenants.users.quota) else {
            complain!(
                user = payer.0,
                "the door `{}` has no room for another connection",
                self.name
            );
            return turn_away(cx, descriptor, libc::EDQUOT);
        };
        let connection = OutboundConnection::Asking {
            request: Vec::new(),
            allowed: self.allowed.clone(),
            share,
        };
        let command = format!("connection from {} for user {}", self.name, payer.0);
        let spawn =
            cx.spawn_pinned(vec![descriptor], command, parking::wrap(&self.doors, connection));
        self.spawning.push((spawn, descriptor));
    }

    fn accept(&mut self, cx: &mut Context) {
        self.accepting = self.listener.map(|listener| cx.call(Request::Accept(listener)));
    }
}

impl Program for OutboundDoor {
    fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::Door)
    }

    fn start(&mut self, cx: &mut Context) {
        let name = self.name.clone();
        cx.call(Request::Listen { name, framing: Framing::Bytes, backlog: BACKLOG });
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        match (result, self.listener) {
            (Ok(Reply::Opened(listener)), None) => {
                cx.opened(Ok(()));
                self.listener = Some(listener.descriptor);
                self.accept(cx);
            }
            (Err(error), None) => {
                cx.opened(Err(error.to_string()));
                cx.abort();
            }
            (result, _) => {
                if self.on_completion(cx, call, result) {
                    cx.set_timer(0, Instant::now() + RETRY);
                }
            }
        }
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        self.accept(cx);
    }
}

/// One connection to the outside.
enum OutboundConnection {
    Asking { request: Vec<u8>, allowed: Allowed, share: Share },
    Dialling { outside: (TcpStream, Share), early: Bytes },
    Joined(Bridge),
    Leaving,
}

impl OutboundConnection {
    fn on_request(&mut self, cx: &mut Context, chunks: &[Bytes]) -> io::Result<()> {
        let Self::Asking { request, allowed, share } = self else { return Ok(()) };
        request.extend(chunks.iter().flatten());
        let invalid = || io::Error::from_raw_os_error(libc::EINVAL);
        let Some(end) = request.iter().position(|&byte| byte == b'\n') else {
            if request.len() > REQUEST_BYTES_MAX {
                return Err(invalid());
            }
            self.start(cx);
            return Ok(());
        };
        let server = String::from_utf8_lossy(&request[..end]).parse().map_err(|_| invalid())?;
        let socket = match allowed {
            None => connect_as_owner(cx, server)?,
            Some(list) if allows(list, server) => TcpStream::connect(server)?,
            Some(_) => {
                complain!(user = share.payer().0, "a door's caller may not reach {server}");
                return Err(io::Error::from_raw_os_error(libc::EACCES));
            }
        };
        bridge::prepare(&socket)?;
        cx.watch(&socket)?;
        cx.set_timer(0, Instant::now() + DIAL_FOR_MAX);
        let early = Bytes::copy_from_slice(&request[end + 1..]);
        if let Self::Asking { share, .. } = std::mem::replace(self, Self::Leaving) {
            *self = Self::Dialling { outside: (socket, share), early };
        }
        Ok(())
    }

    fn leave(&mut self, cx: &mut Context, error: &io::Error) {
        answer_with_error(cx, INSIDE, error.raw_os_error().unwrap_or(libc::EIO));
        cx.call(Request::Exit);
        *self = Self::Leaving;
    }
}

impl Program for OutboundConnection {
    fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::Connection)
    }

    fn start(&mut self, cx: &mut Context) {
        cx.call(Request::Read { from: INSIDE, max: REQUEST_BYTES_MAX as u32 });
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        match (&mut *self, result) {
            (Self::Joined(bridge), result) => bridge.completed(cx, call, result),
            // Whatever was passed would count against the door's owner, and not against its sender.
            (Self::Asking { .. }, Ok(Reply::Data { chunks, passed })) if passed.is_empty() => {
                if let Err(error) = self.on_request(cx, &chunks) {
                    self.leave(cx, &error);
                }
            }
            (Self::Asking { .. }, _) => cx.abort(),
            (Self::Dialling { .. } | Self::Leaving, _) => {}
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        match std::mem::replace(self, Self::Leaving) {
            Self::Dialling { outside, early } => match tcp::is_connected(&outside.0) {
                Ok(true) => {
                    cx.clear_timer(0);
                    let connected = Some(Bytes::from_static(&[0]));
                    *self =
                        Self::Joined(Bridge::start(cx, outside, INSIDE, Some(early), connected));
                }
                Ok(false) => *self = Self::Dialling { outside, early },
                Err(error) => self.leave(cx, &error),
            },
            Self::Joined(mut bridge) => {
                bridge.pump(cx);
                *self = Self::Joined(bridge);
            }
            other => *self = other,
        }
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        if let Self::Joined(bridge) = self {
            return bridge.timer(cx, key);
        }
        self.ready(cx);
        if let Self::Dialling { .. } = self {
            self.leave(cx, &io::Error::from_raw_os_error(libc::ETIMEDOUT));
        }
    }
}

fn connect_as_owner(cx: &Context, server: SocketAddr) -> io::Result<TcpStream> {
    let socket = cx.socket_for(server, socket2::Type::STREAM)?;
    match socket.connect(&server.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

impl Parkable for OutboundConnection {
    fn pack(&self) -> Option<Packed> {
        if let Self::Joined(bridge) = self {
            bridge.pack().map(|(seat, flow)| Packed::Joined { seat, flow })
        } else {
            None
        }
    }

    fn into_socket(self: Box<Self>) -> Option<OwnedFd> {
        if let Self::Joined(bridge) = *self { Some(bridge.into_socket()) } else { None }
    }
}

fn turn_away(cx: &mut Context, socket: Descriptor, errno: i32) {
    answer_with_error(cx, socket, errno);
    cx.call(Request::Close(socket));
}

fn answer_with_error(cx: &mut Context, to: Descriptor, errno: i32) {
    let data = vec![u8::try_from(errno).unwrap_or(libc::EIO as u8)].into();
    cx.call(Request::Write { to, data, pass: Vec::new(), chained: false });
}
