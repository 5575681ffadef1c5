//! The way out: a listener, each of whose connections names a TCP server and is joined to it.
//!
//! The request is the server's address and a newline. The answer is one byte: zero, or `errno`.
//! Each connection counts against the user who made it, from the moment that it is accepted.

use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_arbiter::complain;
use driftline_core::{CallError, CallId, Descriptor, Framing, Opened, Reply, Request};
use driftline_node::control::{Destination, allows};
use driftline_node::program::{Anchor, Context, Program};
use driftline_node::tcp;
use mio::net::TcpStream;

use super::bridge::{self, Bridge};
use super::parking::{self, Packed, Parkable};
use super::{Doors, RETRY, Route, Share};

const BACKLOG: u32 = 1024;
const REQUEST_BYTES_MAX: usize = 80;
/// Time for two lost SYNs, within the five seconds that any error may take.
const DIAL_FOR_MAX: Duration = Duration::from_secs(4);
/// The first and only descriptor of a connection's process.
const INSIDE: Descriptor = Descriptor(0);

pub(crate) struct OutboundDoor {
    name: String,
    allowed: Rc<[Destination]>,
    doors: Rc<Doors>,
    listener: Option<Descriptor>,
    accepting: Option<CallId>,
    /// The socket that each spawn is to hand over.
    spawning: Vec<(CallId, Descriptor)>,
}

impl OutboundDoor {
    pub fn new(name: String, allowed: Vec<Destination>, doors: Rc<Doors>) -> Self {
        Self {
            name,
            allowed: allowed.into(),
            doors,
            listener: None,
            accepting: None,
            spawning: Vec::new(),
        }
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
        let traveller =
            Traveller::Asking { request: Vec::new(), allowed: self.allowed.clone(), share };
        let command = format!("connection from {} for user {}", self.name, payer.0);
        let spawn =
            cx.spawn_pinned(vec![descriptor], command, parking::wrap(&self.doors, traveller));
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
            (Ok(Reply::Opened(socket)), Some(_)) => {
                self.on_accepted(cx, socket);
                self.accept(cx);
            }
            // No caller will ever come again. The connections that it has made go on without it.
            (Err(CallError::Lost), Some(_)) if self.accepting == Some(call) => {
                complain!("the door `{}` closes, as its name has gone to another", self.name);
                cx.abort();
            }
            (Err(_), Some(_)) if self.accepting == Some(call) => {
                cx.set_timer(0, Instant::now() + RETRY);
            }
            (result, _) => {
                for (_, socket) in self.spawning.extract_if(.., |(spawn, _)| *spawn == call) {
                    if result.is_err() {
                        turn_away(cx, socket, libc::EAGAIN);
                    }
                }
            }
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        if self.doors.is_handing_over.get() {
            cx.abort();
        }
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        self.accept(cx);
    }
}

/// One connection to the outside.
enum Traveller {
    Asking { request: Vec<u8>, allowed: Rc<[Destination]>, share: Share },
    Dialling { outside: (TcpStream, Share), early: Bytes },
    Joined(Bridge),
    Leaving,
}

impl Traveller {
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
        if !allows(allowed, server) {
            complain!(user = share.payer().0, "a door's caller may not reach {server}");
            return Err(io::Error::from_raw_os_error(libc::EACCES));
        }
        let socket = TcpStream::connect(server)?;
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

impl Program for Traveller {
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
            (Self::Asking { .. }, Ok(Reply::Data { chunks, passed, .. })) if passed.is_empty() => {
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
                    *self = Self::Joined(Bridge::start(
                        cx,
                        outside,
                        INSIDE,
                        Some(early),
                        connected,
                        Bytes::new(),
                    ));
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

impl Parkable for Traveller {
    fn pack(&self) -> Option<(&Share, Packed)> {
        let Self::Joined(bridge) = self else { return None };
        Some((&bridge.share, Packed::Joined(Route::default(), bridge.flow()?)))
    }

    fn into_socket(self: Box<Self>) -> Option<TcpStream> {
        let Self::Joined(bridge) = *self else { return None };
        Some(bridge.into_socket())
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
