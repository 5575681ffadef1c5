//! The way in: a real TCP port, each of whose connections becomes a `Connect` to a listener.

use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use driftline_arbiter::complain;
use driftline_core::{CallError, CallId, Framing, Opened, Reply, Request};
use mio::net::{TcpListener, TcpStream};
use tracing::{debug, warn};

use super::bridge::{self, Bridge};
use super::{Pool, RETRY, Share};
use crate::program::{Anchor, Context, Program};
use crate::tcp::{self, unless_blocked};

const ACCEPTS_PER_TURN: usize = 32;

pub(crate) struct InboundDoor {
    listener: TcpListener,
    name: String,
    pool: Pool,
}

impl InboundDoor {
    pub fn bind(listen: SocketAddr, name: String, pool: Pool) -> io::Result<(Self, SocketAddr)> {
        let listener = tcp::listen(listen)?;
        // Connections inherit it, and so are reset even if the node dies before it has seen them.
        tcp::set_reset_on_close(&listener, true)?;
        let address = listener.local_addr()?;
        Ok((Self { listener, name, pool }, address))
    }

    /// Returns when to look again, unless the listener is drained. At the node's limits,
    /// connections wait in the kernel's backlog.
    fn accept(&mut self, cx: &mut Context) -> Option<Instant> {
        for _ in 0..ACCEPTS_PER_TURN {
            let later = Some(Instant::now() + RETRY);
            let users = &cx.tenants.users;
            let Some(share) = self.pool.take(users.account_of(cx.owner), users.quota) else {
                return later;
            };
            let Ok(accepted) = unless_blocked(self.listener.accept()) else { return later };
            let (socket, client) = accepted?;
            if bridge::prepare(&socket).is_ok() {
                let command = format!("connection {client} to {}", self.name);
                let (name, outside) = (self.name.clone(), Some((socket, share)));
                cx.spawn_pinned(
                    Vec::new(),
                    command,
                    Box::new(Visitor::Connecting { name, outside }),
                );
            }
        }
        Some(Instant::now())
    }
}

impl Program for InboundDoor {
    fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::Door)
    }

    fn start(&mut self, cx: &mut Context) {
        if let Err(error) = cx.watch(&self.listener) {
            warn!("cannot open the door to `{}`: {error}", self.name);
            cx.abort();
        }
    }

    /// If a spawn fails, its visitor is dropped, which resets the connection.
    fn completed(&mut self, _: &mut Context, _: CallId, _: Result<Reply, CallError>) {}

    fn ready(&mut self, cx: &mut Context) {
        if let Some(at) = self.accept(cx) {
            cx.set_timer(0, at);
        }
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        self.ready(cx);
    }
}

/// One connection from outside.
enum Visitor {
    Connecting { name: String, outside: Option<(TcpStream, Share)> },
    Joined(Bridge),
}

impl Program for Visitor {
    fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::Connection)
    }

    fn start(&mut self, cx: &mut Context) {
        match self {
            Self::Connecting { name, outside: Some((socket, _)) } if cx.watch(socket).is_ok() => {
                cx.call(Request::Connect { name: name.clone() });
            }
            _ => cx.abort(),
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        match self {
            Self::Joined(bridge) => bridge.completed(cx, call, result),
            Self::Connecting { name, outside } => match (outside.take(), result) {
                // A message is read whole, so each connection could hold megabytes that no quota counts.
                (_, Ok(Reply::Opened(Opened { framing: Some(Framing::Messages), .. }))) => {
                    complain!("reset a connection to `{name}`: a door carries bytes, not messages");
                    cx.abort();
                }
                (Some(outside), Ok(Reply::Opened(opened))) => {
                    *self = Self::Joined(Bridge::start(cx, outside, opened.descriptor, None, None));
                }
                (_, result) => {
                    debug!("reset a connection to `{name}`: {result:?}");
                    cx.abort();
                }
            },
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        if let Self::Joined(bridge) = self {
            bridge.pump(cx);
        }
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        if let Self::Joined(bridge) = self {
            bridge.timer(cx, key);
        }
    }
}
