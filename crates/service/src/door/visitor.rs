//! One connection that has come in at a door: finding a sharer of the listener, perhaps a loan to it, and then its bridge.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use driftline_arbiter::complain;
use driftline_core::{CallError, CallId, Descriptor, Framing, Opened, Reply, Request};
use driftline_node::program::{Anchor, Context, Program};
use driftline_node::sys;
use mio::net::TcpStream;
use tracing::debug;

use super::bridge::Bridge;
use super::loan::{Loan, NextWorker, Outcome};
use super::offer::Peers;
use super::parking::{Packed, Parkable};
use super::vacancy::{CONNECT_GAP, Vacancy};
use super::{Doors, Route, Share};

/// What the connections of one door have met.
#[derive(Default)]
pub(super) struct Tally {
    /// Whether the last connection to be answered was refused.
    pub was_refused: Cell<bool>,
    /// Each that waits for room in the listener's backlog holds a clone.
    pub crowded_out: Rc<()>,
    /// Each that waits for its first sharer holds a clone.
    pub unaccepted: Rc<()>,
    accepted: Cell<u64>,
}

pub(super) struct Visitor {
    doors: Rc<Doors>,
    route: Route,
    tally: Rc<Tally>,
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
    vacancy: Vacancy,
    /// Without one it waits for its next try.
    call: Option<CallId>,
    /// By which its door's `Tally` counts it.
    _unaccepted: Option<Rc<()>>,
    crowded_out: Option<Rc<()>>,
}

impl Connecting {
    fn new(outside: (TcpStream, Share), call: Option<CallId>, unaccepted: Option<Rc<()>>) -> Self {
        Self {
            outside,
            vacancy: Vacancy::new(Instant::now()),
            call,
            _unaccepted: unaccepted,
            crowded_out: None,
        }
    }
}

impl Visitor {
    pub fn new(
        doors: Rc<Doors>,
        route: Route,
        outside: (TcpStream, Share),
        tally: Rc<Tally>,
    ) -> Self {
        let connecting = Connecting::new(outside, None, Some(tally.unaccepted.clone()));
        Self { doors, route, tally, state: State::Connecting(connecting) }
    }

    fn on_answer(
        &self,
        cx: &mut Context,
        mut connecting: Connecting,
        result: Result<Reply, CallError>,
    ) -> State {
        let Route { name, is_service, .. } = &self.route;
        self.tally.was_refused.set(result.is_err());
        let (accepted, loss) = (self.tally.accepted.get(), self.doors.missed_a_node_at.get());
        match result {
            // A message is read whole, so each connection could hold megabytes that no quota counts.
            Ok(Reply::Opened(Opened { framing: Some(Framing::Messages), .. })) => {
                complain!("reset a connection to `{name}`: a door carries bytes, not messages");
                State::Failed
            }
            Ok(Reply::Opened(opened)) => self.join(cx, connecting.outside, opened.descriptor),
            Err(CallError::NoSuchName(_) | CallError::ConnectionRefused)
                if *is_service && connecting.vacancy.on_refused(Instant::now(), accepted, loss) =>
            {
                cx.set_timer(0, Instant::now() + CONNECT_GAP);
                State::Connecting(Connecting { call: None, ..connecting })
            }
            Err(CallError::TimedOut) if connecting.vacancy.on_timed_out(accepted) => {
                cx.set_timer(0, Instant::now());
                State::Connecting(Connecting { call: None, ..connecting })
            }
            Err(CallError::BacklogFull | CallError::Overloaded | CallError::OverQuota(_)) => {
                cx.set_timer(0, Instant::now() + CONNECT_GAP);
                let crowded_out = Some(self.tally.crowded_out.clone());
                State::Connecting(Connecting { call: None, crowded_out, ..connecting })
            }
            result => {
                debug!("reset a connection to `{name}`: {result:?}");
                State::Failed
            }
        }
    }

    fn join(&self, cx: &mut Context, outside: (TcpStream, Share), inside: Descriptor) -> State {
        if !self.route.tells_peers {
            self.tally.accepted.update(|it| it + 1);
            return State::Joined(Bridge::start(cx, outside, inside, None, None, Bytes::new()));
        }
        // One that was reset while it waited still has what it had received, as in the kernel's backlog.
        let peers = |door| Some(Peers { client: sys::last_peer(&outside.0, door)?, door });
        match outside.0.local_addr().ok().and_then(peers) {
            Some(peers) => self.lend(cx, outside, Loan::new(inside, peers)),
            None => State::Failed,
        }
    }

    fn lend(&self, cx: &mut Context, outside: (TcpStream, Share), mut loan: Loan) -> State {
        let call = match loan.pump(cx, &outside.0, &self.route.name) {
            None => return State::Lent(outside, loan),
            Some(Outcome::Accepted { inside, outward, prefix }) => {
                self.tally.accepted.update(|it| it + 1);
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
        State::Connecting(Connecting::new(outside, Some(call), None))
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
            State::Connecting(Connecting { vacancy, call: call @ None, crowded_out, .. }) => {
                *crowded_out = None;
                let connect = Request::Connect { name: self.route.name.clone() };
                *call = Some(cx.call_within(connect, vacancy.timeout(Instant::now())));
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
            if call.is_none() {
                cx.set_timer(0, Instant::now());
            }
            (route, State::Connecting(Connecting::new(outside, call, None)))
        }
    };
    Box::new(Visitor { doors: doors.clone(), route, tally: Rc::default(), state })
}
