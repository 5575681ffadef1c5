//! One connection that has come in at a door: finding a sharer of the listener, and then its bridge.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use driftline_arbiter::complain;
use driftline_core::{CallError, CallId, Descriptor, Framing, Opened, Reply, Request};
use driftline_node::program::{Anchor, Context, Program};
use mio::net::TcpStream;
use tracing::debug;

use super::bridge::Bridge;
use super::parking::{Packed, Parkable};
use super::{Doors, Route, Share, proxy};

/// How long a connection waits for a service that has no worker at all, as one is being replaced.
/// That is within the five seconds in which it must be served or reset.
const VACANCY_PATIENCE: Duration = Duration::from_secs(4);
const CONNECT_GAP: Duration = Duration::from_millis(100);

pub(super) struct Visitor {
    doors: Rc<Doors>,
    route: Route,
    state: State,
}

enum State {
    Connecting(Connecting),
    Joined(Bridge),
    Failed,
}

struct Connecting {
    outside: (TcpStream, Share),
    since: Instant,
    /// Otherwise it waits for its next try.
    is_calling: bool,
    /// Its door's.
    was_refused: Rc<Cell<bool>>,
}

impl Visitor {
    pub fn new(
        doors: Rc<Doors>,
        route: Route,
        outside: (TcpStream, Share),
        was_refused: Rc<Cell<bool>>,
    ) -> Self {
        let connecting =
            Connecting { outside, since: Instant::now(), is_calling: true, was_refused };
        Self { doors, route, state: State::Connecting(connecting) }
    }

    fn on_answer(
        &self,
        cx: &mut Context,
        connecting: Connecting,
        result: Result<Reply, CallError>,
    ) -> State {
        let Route { name, is_service, .. } = &self.route;
        connecting.was_refused.set(result.is_err());
        match result {
            // A message is read whole, so each connection could hold megabytes that no quota counts.
            Ok(Reply::Opened(Opened { framing: Some(Framing::Messages), .. })) => {
                complain!("reset a connection to `{name}`: a door carries bytes, not messages");
                State::Failed
            }
            Ok(Reply::Opened(opened)) => self.join(cx, connecting.outside, opened.descriptor),
            Err(CallError::NoSuchName(_) | CallError::ConnectionRefused)
                if *is_service && connecting.since.elapsed() + CONNECT_GAP < VACANCY_PATIENCE =>
            {
                cx.set_timer(0, Instant::now() + CONNECT_GAP);
                State::Connecting(Connecting { is_calling: false, ..connecting })
            }
            result => {
                debug!("reset a connection to `{name}`: {result:?}");
                State::Failed
            }
        }
    }

    fn join(&self, cx: &mut Context, outside: (TcpStream, Share), inside: Descriptor) -> State {
        let ends = self.route.tells_peers.then(|| (outside.0.peer_addr(), outside.0.local_addr()));
        let header = match ends {
            None => None,
            Some((Ok(client), Ok(door))) => Some(proxy::header(client, door).into()),
            // The client has reset it while it waited.
            Some(_) => return State::Failed,
        };
        State::Joined(Bridge::start(cx, outside, inside, None, header))
    }

    /// A worker on this very node would take the connection, and then wait for ever in its first write.
    fn is_cut_off(&self) -> bool {
        self.route.is_service && self.doors.is_cut_off.get()
    }
}

impl Program for Visitor {
    fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::Connection)
    }

    fn start(&mut self, cx: &mut Context) {
        match &self.state {
            State::Connecting(it) if !self.is_cut_off() && cx.watch(&it.outside.0).is_ok() => {
                cx.call(Request::Connect { name: self.route.name.clone() });
            }
            _ => cx.abort(),
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        if let State::Joined(bridge) = &mut self.state {
            return bridge.completed(cx, call, result);
        }
        if let State::Connecting(connecting) = std::mem::replace(&mut self.state, State::Failed) {
            self.state = self.on_answer(cx, connecting, result);
        }
        if let State::Failed = self.state {
            cx.abort();
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        let is_cut_off = self.is_cut_off();
        match &mut self.state {
            State::Joined(bridge) => {
                if is_cut_off {
                    bridge.doom(cx);
                }
                bridge.pump(cx);
            }
            _ if is_cut_off => cx.abort(),
            _ => {}
        }
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        match &mut self.state {
            State::Joined(bridge) => bridge.timer(cx, key),
            State::Connecting(Connecting { since, is_calling, .. }) => {
                *is_calling = true;
                let left = VACANCY_PATIENCE.saturating_sub(since.elapsed());
                cx.call_within(Request::Connect { name: self.route.name.clone() }, Some(left));
            }
            State::Failed => {}
        }
    }
}

impl Parkable for Visitor {
    fn pack(&self) -> Option<(&Share, Packed)> {
        let route = self.route.clone();
        match &self.state {
            State::Connecting(it) => {
                Some((&it.outside.1, Packed::Connecting(route, it.is_calling)))
            }
            State::Joined(bridge) => Some((&bridge.share, Packed::Joined(route, bridge.flow()?))),
            State::Failed => None,
        }
    }

    fn into_socket(self: Box<Self>) -> Option<TcpStream> {
        match self.state {
            State::Connecting(it) => Some(it.outside.0),
            State::Joined(bridge) => Some(bridge.into_socket()),
            State::Failed => None,
        }
    }
}

/// See [`super::parking::Unpack`]. A connection that has been joined is the same whichever side made it.
pub(super) fn unpack(
    doors: &Rc<Doors>,
    cx: &mut Context,
    packed: Packed,
    outside: (TcpStream, Share),
) -> Box<dyn Parkable> {
    let (route, state) = match packed {
        Packed::Joined(route, flow) => (route, State::Joined(Bridge::resume(cx, outside, flow))),
        Packed::Connecting(route, is_calling) => {
            let (since, was_refused) = (Instant::now(), Rc::default());
            if !is_calling {
                cx.set_timer(0, since);
            }
            (route, State::Connecting(Connecting { outside, since, is_calling, was_refused }))
        }
    };
    Box::new(Visitor { doors: doors.clone(), route, state })
}
