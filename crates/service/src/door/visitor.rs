//! One connection that has come in at a door: finding a sharer of the listener, perhaps a loan to it, and then its bridge.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_arbiter::complain;
use driftline_core::{CallError, CallId, Descriptor, Framing, Opened, Reply, Request};
use driftline_node::program::{Anchor, Context, Program};
use mio::net::TcpStream;
use tracing::debug;

use super::bridge::Bridge;
use super::loan::{Loan, NextWorker, Outcome};
use super::offer::Peers;
use super::parking::{Packed, Parkable};
use super::{Doors, Route, Share};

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
    Lent((TcpStream, Share), Loan),
    Joined(Bridge),
    Failed,
}

struct Connecting {
    outside: (TcpStream, Share),
    since: Instant,
    /// Without one it waits for its next try.
    call: Option<CallId>,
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
        let connecting = Connecting { outside, since: Instant::now(), call: None, was_refused };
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
                State::Connecting(Connecting { call: None, ..connecting })
            }
            result => {
                debug!("reset a connection to `{name}`: {result:?}");
                State::Failed
            }
        }
    }

    fn join(&self, cx: &mut Context, outside: (TcpStream, Share), inside: Descriptor) -> State {
        if !self.route.tells_peers {
            return State::Joined(Bridge::start(cx, outside, inside, None, None, Bytes::new()));
        }
        match (outside.0.peer_addr(), outside.0.local_addr()) {
            (Ok(client), Ok(door)) => {
                self.lend(cx, outside, Loan::new(inside, Peers { client, door }))
            }
            // The client has reset it while it waited.
            _ => State::Failed,
        }
    }

    fn lend(&self, cx: &mut Context, outside: (TcpStream, Share), mut loan: Loan) -> State {
        let call = match loan.pump(cx, &outside.0, &self.route.name) {
            None => return State::Lent(outside, loan),
            Some(Outcome::Accepted { inside, outward, prefix }) => {
                let outward = Some(outward).filter(|it| !it.is_empty());
                return State::Joined(Bridge::start(cx, outside, inside, outward, None, prefix));
            }
            Some(Outcome::Failed) => return State::Failed,
            Some(Outcome::Returned(NextWorker::Found(inside))) => {
                return self.join(cx, outside, inside);
            }
            Some(Outcome::Returned(NextWorker::Calling(call))) => call,
            Some(Outcome::Returned(NextWorker::None)) => {
                cx.call(Request::Connect { name: self.route.name.clone() })
            }
        };
        let (since, was_refused) = (Instant::now(), Rc::default());
        State::Connecting(Connecting { outside, since, call: Some(call), was_refused })
    }

    /// For one that is not joined yet. `completion` is that of one of its calls, if that is the news.
    fn go_on(&mut self, cx: &mut Context, completion: Option<(CallId, Result<Reply, CallError>)>) {
        self.state = match (std::mem::replace(&mut self.state, State::Failed), completion) {
            (State::Connecting(it), Some((call, result))) if it.call == Some(call) => {
                self.on_answer(cx, it, result)
            }
            (State::Lent(outside, mut loan), completion) => {
                completion.into_iter().for_each(|(call, result)| loan.completed(call, result));
                self.lend(cx, outside, loan)
            }
            (state, _) => state,
        };
        if let State::Failed = self.state {
            cx.abort();
        }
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
        let is_cut_off = self.is_cut_off();
        match &mut self.state {
            State::Connecting(it) if !is_cut_off && cx.watch(&it.outside.0).is_ok() => {
                it.call = Some(cx.call(Request::Connect { name: self.route.name.clone() }));
            }
            _ => cx.abort(),
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        if let State::Joined(bridge) = &mut self.state {
            return bridge.completed(cx, call, result);
        }
        self.go_on(cx, Some((call, result)));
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
            _ => self.go_on(cx, None),
        }
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        match &mut self.state {
            State::Joined(bridge) => bridge.timer(cx, key),
            State::Connecting(Connecting { since, call: call @ None, .. }) => {
                let left = VACANCY_PATIENCE.saturating_sub(since.elapsed());
                let connect = Request::Connect { name: self.route.name.clone() };
                *call = Some(cx.call_within(connect, Some(left)));
            }
            _ => self.go_on(cx, None),
        }
    }
}

impl Parkable for Visitor {
    fn pack(&self) -> Option<(&Share, Packed)> {
        let route = self.route.clone();
        match &self.state {
            State::Connecting(it) => Some((&it.outside.1, Packed::Connecting(route, it.call))),
            State::Lent(outside, loan) => Some((&outside.1, Packed::Lent(route, loan.clone()))),
            State::Joined(bridge) => Some((&bridge.share, Packed::Joined(route, bridge.flow()?))),
            State::Failed => None,
        }
    }

    fn into_socket(self: Box<Self>) -> Option<TcpStream> {
        match self.state {
            State::Connecting(it) => Some(it.outside.0),
            State::Lent(outside, _) => Some(outside.0),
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
        Packed::Lent(route, loan) => (route, State::Lent(outside, loan)),
        Packed::Connecting(route, call) => {
            let (since, was_refused) = (Instant::now(), Rc::default());
            if call.is_none() {
                cx.set_timer(0, since);
            }
            (route, State::Connecting(Connecting { outside, since, call, was_refused }))
        }
    };
    Box::new(Visitor { doors: doors.clone(), route, state })
}
