//! A real TCP port, each of whose connections becomes a process that connects to a listener.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Reply, Request};
use mio::net::{TcpListener, TcpStream};
use socket2::{SockFilter, SockRef};
use tracing::debug;

use super::bridge::{self, Bridge};
use super::parking::{self, Packed, Parkable};
use super::{Doors, RETRY, Share, proxy};
use crate::program::{Anchor, Context, Program};
use crate::sys;
use crate::tcp::{self, unless_blocked};

/// This many new connections are taken on each time that all the others have been served. Any
/// faster, and a busy door would have ever more under way, and finish none.
const ACCEPTS_PER_TURN: usize = 8;

pub(crate) struct Acceptor {
    doors: Rc<Doors>,
    socket: TcpListener,
    pub address: SocketAddr,
    /// Of the listener.
    pub name: String,
    /// Each connection starts with a [`proxy`] header.
    pub tells_peers: bool,
    /// Connections that have left the kernel's backlog, and that the node has no time for yet.
    taken: RefCell<VecDeque<(TcpStream, SocketAddr, Share)>>,
    connected_at: Cell<Option<Instant>>,
}

impl Acceptor {
    pub fn bind(listen: SocketAddr) -> Result<OwnedFd, String> {
        let bind = || {
            let socket = tcp::listen(listen)?;
            // Connections inherit it, and so are reset even if the node dies before it has seen them.
            tcp::set_reset_on_close(&socket, true).map(|()| socket.into())
        };
        bind().map_err(|source| crate::Error::Listen { address: listen, source }.to_string())
    }

    pub fn new(
        doors: Rc<Doors>,
        socket: OwnedFd,
        name: String,
        tells_peers: bool,
    ) -> io::Result<Self> {
        let (socket, (taken, connected_at)) = (TcpListener::from(socket), Default::default());
        let address = socket.local_addr()?;
        Ok(Self { address, doors, socket, name, tells_peers, taken, connected_at })
    }

    pub fn watch(&self, cx: &mut Context) -> io::Result<()> {
        cx.watch(&self.socket)
    }

    pub fn into_socket(self) -> OwnedFd {
        self.socket.into()
    }

    /// Closing a port resets the connections that wait in its backlog. So first it drops every SYN,
    /// which lets the handshakes that have begun finish, and those connections be accepted.
    pub fn refuse_handshakes(&self) -> io::Result<()> {
        const TCP_FLAGS_AT: u32 = 13;
        const SYN: u32 = 2;
        let step = |code: u32, if_so, if_not, k| SockFilter::new(code as u16, if_so, if_not, k);
        SockRef::from(&self.socket).attach_filter(&[
            step(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, 0, 0, TCP_FLAGS_AT),
            step(libc::BPF_JMP | libc::BPF_JSET | libc::BPF_K, 0, 1, SYN),
            step(libc::BPF_RET | libc::BPF_K, 0, 0, 0),
            step(libc::BPF_RET | libc::BPF_K, 0, 0, u32::MAX),
        ])
    }

    /// Returns when to look again, unless the backlog is empty. At the node's limits, and while the
    /// daemon restarts, connections wait in the kernel's backlog.
    pub fn accept(&self, cx: &mut Context) -> Option<Instant> {
        let is_handing_over = self.doors.is_handing_over.get();
        let again = if is_handing_over { None } else { self.empty_backlog(cx) };
        let mut taken = self.taken.borrow_mut();
        let waiting_since = self.doors.waiting_since.get();
        let count = if is_handing_over {
            taken.len()
        } else if waiting_since.is_none() || waiting_since > self.connected_at.get() {
            self.connected_at.set(Some(Instant::now()));
            taken.len().min(ACCEPTS_PER_TURN)
        } else {
            0
        };
        for (socket, client, share) in taken.drain(..count) {
            let Ok(door) = bridge::prepare(&socket).and_then(|()| socket.local_addr()) else {
                continue;
            };
            let header = self.tells_peers.then(|| proxy::header(client, door).into());
            let visitor = Visitor::connecting(self.name.clone(), header, (socket, share));
            let command = format!("connection {client} to {}", self.name);
            cx.spawn_pinned(Vec::new(), command, parking::wrap(&self.doors, visitor));
        }
        if taken.is_empty() { again } else { Some(Instant::now()) }
    }

    /// A backlog that overflows drops packets, and the clients' kernels then wait for minutes or give
    /// up. So however seldom a busy node gets here, it leaves the backlog at least half empty.
    fn empty_backlog(&self, cx: &Context) -> Option<Instant> {
        let libc::tcp_info { tcpi_unacked: waiting, tcpi_sacked: room, .. } =
            sys::tcp_info(&self.socket);
        let mut taken = self.taken.borrow_mut();
        let excess = waiting.saturating_sub(room / 2) as usize;
        for _ in 0..ACCEPTS_PER_TURN.saturating_sub(taken.len()).max(excess) {
            let later = Some(Instant::now() + RETRY);
            let users = &cx.tenants.users;
            let Some(share) = self.doors.inbound.take(users.account_of(cx.owner), users.quota)
            else {
                return later;
            };
            let Ok(accepted) = unless_blocked(self.socket.accept()) else { return later };
            let (socket, client) = accepted?;
            taken.push_back((socket, client, share));
        }
        Some(Instant::now())
    }
}

/// One connection from outside.
pub(super) enum Visitor {
    Connecting { name: String, header: Option<Bytes>, outside: Option<(TcpStream, Share)> },
    Joined(Bridge),
}

impl Visitor {
    pub fn connecting(name: String, header: Option<Bytes>, outside: (TcpStream, Share)) -> Self {
        Self::Connecting { name, header, outside: Some(outside) }
    }
}

impl Program for Visitor {
    fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::Connection)
    }

    fn start(&mut self, cx: &mut Context) {
        match self {
            Self::Connecting { name, outside: Some((socket, _)), .. }
                if cx.watch(socket).is_ok() =>
            {
                cx.call(Request::Connect { name: name.clone() });
            }
            _ => cx.abort(),
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        match self {
            Self::Joined(bridge) => bridge.completed(cx, call, result),
            Self::Connecting { name, header, outside } => match (outside.take(), result) {
                (Some(outside), Ok(Reply::Opened(opened))) => {
                    let bridge = Bridge::start(cx, outside, opened.descriptor, None, header.take());
                    *self = Self::Joined(bridge);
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

impl Parkable for Visitor {
    fn pack(&self) -> Option<Packed> {
        match self {
            Self::Joined(bridge) => bridge.pack().map(|(seat, flow)| Packed::Joined { seat, flow }),
            Self::Connecting { name, header, outside } => Some(Packed::Connecting {
                seat: outside.as_ref()?.1.seat(),
                name: name.clone(),
                header: header.clone(),
            }),
        }
    }

    fn into_socket(self: Box<Self>) -> Option<OwnedFd> {
        match *self {
            Self::Joined(bridge) => Some(bridge.into_socket()),
            Self::Connecting { outside, .. } => Some(outside?.0.into()),
        }
    }
}
