//! The way in: a real TCP port, each of whose connections becomes a `Connect` to a listener.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::rc::Rc;
use std::time::Instant;

use driftline_core::{CallError, CallId, Reply, Request};
use driftline_node::program::{Anchor, Context, Program};
use driftline_node::sys;
use driftline_node::tcp::{self, unless_blocked};
use mio::net::{TcpListener, TcpStream};
use tracing::warn;

use super::visitor::{Tally, Visitor};
use super::{Doors, Label, RETRY, Route, Share, bridge, parking};

/// This many new connections are taken on each time that all the others have been served. Any
/// faster, and a busy door would have ever more under way, and finish none.
const CONNECTS_PER_ROUND: usize = 8;
/// A strained node lets only so many of a door's connections wait for a sharer. One that moved here
/// could accept them all in an instant, and the node's other streams would wait behind their work.
const UNACCEPTED_MAX: usize = 64;

pub(crate) struct InboundDoor {
    listener: TcpListener,
    address: SocketAddr,
    route: Rc<Route>,
    doors: Rc<Doors>,
    /// Connections that have left the kernel's backlog, and that the node has no time for yet.
    taken: VecDeque<(TcpStream, SocketAddr, Share)>,
    connected_at: Instant,
    has_handed_over: bool,
    tally: Rc<Tally>,
}

impl InboundDoor {
    pub fn bind(listen: SocketAddr) -> Result<TcpListener, String> {
        let bind = || {
            let listener = tcp::listen(listen)?;
            // Connections inherit it, and so are reset even if the node dies before it has seen them.
            tcp::set_reset_on_close(&listener, true).map(|()| listener)
        };
        bind()
            .map_err(|source| driftline_node::Error::Listen { address: listen, source }.to_string())
    }

    /// It holds `route` for exactly as long as it is open.
    pub fn new(
        listener: TcpListener,
        route: Rc<Route>,
        doors: Rc<Doors>,
    ) -> Result<(Self, SocketAddr), String> {
        let address = listener.local_addr().map_err(|error| error.to_string())?;
        let (taken, connected_at, tally) = (VecDeque::new(), Instant::now(), Rc::default());
        Ok((
            Self {
                listener,
                address,
                has_handed_over: false,
                route,
                doors,
                taken,
                connected_at,
                tally,
            },
            address,
        ))
    }

    /// Returns when to look again, unless no connection waits. At the node's limits, they wait in
    /// the kernel's backlog.
    fn accept(&mut self, cx: &mut Context) -> Option<Instant> {
        let again = self.empty_backlog(cx);
        // A refusal can take seconds, so those that are to be refused must not wait for it in turns.
        let is_crowded = Rc::strong_count(&self.tally.unaccepted) > UNACCEPTED_MAX
            && self.doors.inbound.is_strained()
            && !self.tally.was_refused.get();
        // Those that have found the listener's backlog full came first.
        if is_crowded || Rc::strong_count(&self.tally.crowded_out) > 1 {
            return Some(Instant::now() + RETRY);
        }
        if self.doors.inbound.has_served(self.connected_at) {
            self.connected_at = Instant::now();
            self.let_in(cx, self.taken.len().min(CONNECTS_PER_ROUND));
        }
        if self.taken.is_empty() { again } else { Some(Instant::now()) }
    }

    fn let_in(&mut self, cx: &mut Context, count: usize) {
        for (socket, client, share) in self.taken.drain(..count) {
            let command = format!("connection {client} to {}", self.route.name);
            let (doors, route) = (self.doors.clone(), Route::clone(&self.route));
            let visitor = Visitor::new(doors, route, (socket, share), self.tally.clone());
            cx.spawn_pinned(Vec::new(), command, parking::wrap(&self.doors, visitor));
        }
    }

    /// A service's port stays open for the next daemon, so that connections wait in its backlog.
    fn hand_over(&mut self, cx: &mut Context) {
        self.let_in(cx, self.taken.len());
        if let (true, Ok(port)) =
            (self.route.is_service, self.listener.as_fd().try_clone_to_owned())
        {
            self.doors.kept.borrow_mut().put(Label::Port(cx.owner.uid, self.address), port);
        }
        cx.call(Request::Exit);
    }

    /// A backlog that overflows drops packets, and the clients' kernels then wait for minutes or give
    /// up. So however seldom a busy node gets here, it leaves the backlog at least half empty.
    fn empty_backlog(&mut self, cx: &Context) -> Option<Instant> {
        // What these two fields mean for a socket that listens.
        let libc::tcp_info { tcpi_unacked: waiting, tcpi_sacked: room, .. } =
            sys::tcp_info(&self.listener);
        let excess = waiting.saturating_sub(room / 2) as usize;
        for _ in 0..CONNECTS_PER_ROUND.saturating_sub(self.taken.len()).max(excess) {
            let later = Some(Instant::now() + RETRY);
            let users = &cx.tenants.users;
            let Some(share) = self.doors.inbound.take(users.account_of(cx.owner), users.quota)
            else {
                return later;
            };
            let Ok(accepted) = unless_blocked(self.listener.accept()) else { return later };
            let (socket, client) = accepted?;
            if bridge::prepare(&socket).is_ok() {
                self.taken.push_back((socket, client, share));
            }
        }
        Some(Instant::now())
    }
}

impl Program for InboundDoor {
    fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::Door)
    }

    fn service(&self) -> Option<&str> {
        self.route.is_service.then_some(&self.route.name)
    }

    fn start(&mut self, cx: &mut Context) {
        if let Err(error) = cx.watch(&self.listener) {
            warn!("cannot open the door to `{}`: {error}", self.route.name);
            cx.abort();
        } else if self.doors.is_handing_over.get() {
            self.ready(cx);
        }
    }

    /// If a spawn fails, its visitor is dropped, which resets the connection.
    fn completed(&mut self, _: &mut Context, _: CallId, _: Result<Reply, CallError>) {}

    fn ready(&mut self, cx: &mut Context) {
        if self.doors.is_handing_over.get() {
            if !std::mem::replace(&mut self.has_handed_over, true) {
                self.hand_over(cx);
            }
        } else if let Some(at) = self.accept(cx) {
            cx.set_timer(0, at);
        }
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        self.ready(cx);
    }
}
