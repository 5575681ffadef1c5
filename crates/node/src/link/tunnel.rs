//! Tunnels, by which a control client of one node becomes a control client of another.
//!
//! A tunnel is a connection like a link's, whose greeting names the user for whom it is made. After the
//! welcome it carries the bytes of a Unix socket at each end, unread. Tunnels have a few threads of
//! their own, started as they are needed, so that a listing of 2,000 nodes costs the daemon's loop no handshakes.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Write};
use std::mem::{self, MaybeUninit};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use driftline_arbiter::{Entry, Ration};
use driftline_core::NodeId;
use mio::net::UnixStream;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use socket2::{SockRef, TcpKeepalive};
use tracing::{debug, error};

use super::connection::Connection;
use super::fault::Fault;
use super::handshake::{Errand, Handshake, Introduction, Progress};
use super::places::{Place, Places, TUNNELS_MAX};
use super::session::{Received, Scratch, TURN_BYTES};
use crate::control::{Departing, Refusal};
use crate::liveness::Interrupter;
use crate::rota::Rota;
use crate::sys;
use crate::tcp::unless_blocked;
use crate::users::Owner;

/// A tunnel costs its thread four times what it costs the loop, so more threads would only wait for that.
const THREADS_MAX: usize = 4;
/// Another is started once each has this many tunnels.
const TUNNELS_OF_A_BUSY_THREAD: usize = 4;
/// Each handshake takes time from the loop of the node that is dialled.
const DIALS_AT_ONCE: u32 = 100;
const DIAL_GAP: Duration = Duration::from_millis(10);
const SWEEP: Duration = Duration::from_millis(100);
/// A machine that has gone is noticed though nothing is being said.
const KEEPALIVE: Duration = Duration::from_secs(1);
/// A command would rather hear soon that a node does not answer than wait for it.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// After an error the node is mostly dead, and a silent relay must not hold that news up.
const DETOUR_AFTER_ERROR_MAX: Duration = Duration::from_secs(1);
const RETRIES_MAX: u8 = 2;
const WAKE: Token = Token(0);
/// What one tunnel may carry each way before the others have their turns.
const READS_PER_TURN: usize = 4;
/// The memory of a moving program comes this way too.
const READ_BYTES: usize = TURN_BYTES;
const NEAR_BUFFER_BYTES: usize = 1 << 20;

/// The daemon's hold on the threads, which end with it.
#[derive(Default)]
pub(super) struct Tunnels {
    threads: Vec<Thread>,
    places: Places,
    /// Of each user who has a quota, to each node.
    dials: HashMap<(u32, NodeId), Ration>,
}

struct Thread {
    orders: Sender<Tunnel>,
    waker: Waker,
    /// Each of its tunnels has a weak reference to this.
    tally: Arc<()>,
}

pub(super) enum Way<'a> {
    /// If no connection can be made, it is also dialled through the `spare`.
    Direct { spare: Option<&'a Entry> },
    /// Direct, in large packets. If those vanish, it is dialled again with small ones.
    Wide,
    /// Through this relay, for as long as the link that has taken that.
    Detour(&'a Entry, Weak<NodeId>),
}

/// How a direct dial may yet go round a cut.
enum Spare {
    None,
    Ready {
        to: Box<Entry>,
        through: Box<Entry>,
        user: Owner,
    },
    /// Round a cut of large packets, by the same path.
    Narrow {
        to: Box<Entry>,
        user: Owner,
    },
    /// With the error of the direct dial, unless that met only silence.
    Taken(Option<String>),
}

impl Spare {
    fn dial(&mut self, us: &Introduction, error: Option<String>) -> Result<Handshake, String> {
        match mem::replace(self, Self::Taken(error.clone())) {
            Self::Ready { to, through, user } => {
                Handshake::dial(us.me.address.ip(), &to, Some(&through), Errand::Tunnel(user))
                    .map_err(|its| error.unwrap_or_else(|| its.to_string()))
            }
            Self::Narrow { to, user } if error.is_none() => {
                *self = Self::None;
                Handshake::dial(us.me.address.ip(), &to, None, Errand::Tunnel(user))
                    .map_err(|it| it.to_string())
            }
            Self::Taken(first) => Err(first.or(error).unwrap_or_default()),
            Self::None | Self::Narrow { .. } => Err(error.unwrap_or_default()),
        }
    }
}

struct Tunnel {
    /// The uid against which it counts. Administrators have no bound but the total, and the control
    /// server bounds visitors.
    user: Option<u32>,
    /// The relay of the link whose detour it takes. The kernel of a relay that has stopped keeps the
    /// connection open, so the tunnel ends when that link does.
    relay: Option<Weak<NodeId>>,
    tally: Weak<()>,
    /// Once its thread has admitted it.
    place: Option<Place>,
    state: State,
}

#[allow(clippy::large_enum_variant, reason = "the tunnels are few")]
enum State {
    Dialling { handshake: Handshake, us: Box<Introduction>, client: Departing, spare: Spare },
    Open(Splice),
}

struct Splice {
    near: UnixStream,
    far: Box<Connection>,
    for_near: Vec<u8>,
    for_far: Vec<u8>,
    /// Its turn ended before its sockets were drained, so no event will tell of the rest.
    has_more: bool,
}

impl Tunnels {
    pub fn dial(
        &mut self,
        us: &Introduction,
        to: &Entry,
        way: Way,
        client: Departing,
        user: &Owner,
        is_admin: bool,
    ) {
        if !is_admin && !self.may_dial(user.uid, to.id) {
            return client.put_off();
        }
        let ready = |through: &Entry| Spare::Ready {
            to: to.clone().into(),
            through: through.clone().into(),
            user: user.clone(),
        };
        let errand = if matches!(way, Way::Wide) { Errand::WideTunnel } else { Errand::Tunnel };
        let (through, relay, mut spare) = match way {
            Way::Wide => (None, None, Spare::Narrow { to: to.clone().into(), user: user.clone() }),
            Way::Direct { spare } => (None, None, spare.map_or(Spare::None, ready)),
            Way::Detour(through, link) => (Some(through), Some(link), Spare::None),
        };
        let dialled = Handshake::dial(us.me.address.ip(), to, through, errand(user.clone()));
        match dialled.or_else(|error| spare.dial(us, Some(error.to_string()))) {
            Ok(handshake) => {
                let us = Box::new(us.clone());
                let state = State::Dialling { handshake, us, client, spare };
                self.add((!is_admin).then_some(user.uid), relay, state);
            }
            Err(error) => client.turn_back(error),
        }
    }

    /// Returns the socket at which the visitor's requests come out.
    pub fn accept(&mut self, far: Box<Connection>) -> io::Result<UnixStream> {
        let (ours, theirs) = UnixStream::pair()?;
        self.add(None, None, State::Open(Splice::new(ours, far, Vec::new())?));
        Ok(theirs)
    }

    fn may_dial(&mut self, uid: u32, to: NodeId) -> bool {
        if self.dials.len() > TUNNELS_MAX {
            self.dials.clear();
        }
        self.dials.entry((uid, to)).or_insert(Ration::new(DIALS_AT_ONCE, DIAL_GAP)).allows_one()
    }

    fn add(&mut self, user: Option<u32>, relay: Option<Weak<NodeId>>, state: State) {
        let mut tunnel = Tunnel { user, relay, tally: Weak::new(), place: None, state };
        let load = |thread: &Thread| Arc::weak_count(&thread.tally);
        let are_busy = self.threads.iter().all(|it| load(it) >= TUNNELS_OF_A_BUSY_THREAD);
        if are_busy && self.threads.len() < THREADS_MAX {
            match Digger::start(self.places.clone()) {
                Ok(started) => self.threads.push(started),
                Err(error) if self.threads.is_empty() => return tunnel.refuse(error),
                Err(_) => {}
            }
        }
        self.threads.sort_by_cached_key(load);
        let Thread { orders, waker, tally } = &self.threads[0];
        tunnel.tally = Arc::downgrade(tally);
        if orders.send(tunnel).is_err() || waker.wake().is_err() {
            self.threads.remove(0);
        }
    }
}

impl Drop for Tunnels {
    fn drop(&mut self) {
        for Thread { orders, waker, .. } in self.threads.drain(..) {
            drop(orders);
            waker.wake().ok();
        }
    }
}

/// A thread's side.
struct Digger {
    poll: Poll,
    orders: Receiver<Tunnel>,
    tunnels: HashMap<Token, Tunnel>,
    places: Places,
    tokens_used: usize,
    ready: Rota<Token>,
    scratch: Scratch,
    interrupter: Option<Interrupter>,
}

impl Digger {
    fn start(places: Places) -> io::Result<Thread> {
        let (poll, (sender, orders)) = (Poll::new()?, mpsc::channel());
        let waker = Waker::new(poll.registry(), WAKE)?;
        let (tunnels, scratch) = Default::default();
        let digger = Self {
            poll,
            orders,
            tunnels,
            places,
            tokens_used: 0,
            ready: Rota::default(),
            scratch,
            interrupter: None,
        };
        thread::Builder::new().name("tunnels".into()).spawn(move || {
            digger.run().unwrap_or_else(|error| error!("lost a thread's tunnels: {error}"));
        })?;
        Ok(Thread { orders: sender, waker, tally: Arc::new(()) })
    }

    fn run(mut self) -> io::Result<()> {
        self.interrupter = Interrupter::start()?;
        let mut events = Events::with_capacity(256);
        let mut sweep_at = Instant::now();
        loop {
            let timeout = if self.ready.is_empty() { SWEEP } else { Duration::ZERO };
            match self.poll.poll(&mut events, (!self.tunnels.is_empty()).then_some(timeout)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            events.iter().for_each(|event| self.ready.push(event.token()));
            for _ in 0..self.ready.len() {
                self.ready.pop().into_iter().for_each(|token| self.advance(token));
            }
            loop {
                match self.orders.try_recv() {
                    Ok(tunnel) => self.admit(tunnel),
                    Err(mpsc::TryRecvError::Empty) => break,
                    Err(mpsc::TryRecvError::Disconnected) => return Ok(()),
                }
            }
            let now = Instant::now();
            if sweep_at <= now {
                sweep_at = now + SWEEP;
                self.go_round_silent_dials(now);
                self.give_up_slow_dials(now);
                self.give_up_ended_detours();
            }
        }
    }

    fn admit(&mut self, mut tunnel: Tunnel) {
        self.beware_of(tunnel.user);
        tunnel.place = tunnel.place.or_else(|| self.places.take(tunnel.user));
        if tunnel.place.is_none() {
            return tunnel.refuse("this node has too many tunnels open");
        }
        self.tokens_used += 1;
        let token = Token(self.tokens_used);
        let (near, far) = match &mut tunnel.state {
            State::Dialling { handshake, client, .. } => (&mut client.socket, handshake.socket()),
            State::Open(splice) => (&mut splice.near, &mut splice.far.session.socket),
        };
        let (registry, both) = (self.poll.registry(), Interest::READABLE | Interest::WRITABLE);
        match registry.register(near, token, both).and(registry.register(far, token, both)) {
            Ok(()) => drop(self.tunnels.insert(token, tunnel)),
            Err(error) => tunnel.refuse(error),
        }
    }

    /// Any read or close of a user's socket may close one that they have passed.
    fn beware_of(&self, user: Option<u32>) {
        if let (Some(_), Some(interrupter)) = (user, &self.interrupter) {
            interrupter.raise();
        }
    }

    fn advance(&mut self, token: Token) {
        self.beware_of(self.tunnels.get(&token).and_then(|tunnel| tunnel.user));
        if let Some(Tunnel { user, relay, tally, place, state }) = self.tunnels.remove(&token)
            && let Some(state) = state.advance(&mut self.scratch, (self.poll.registry(), token))
        {
            if matches!(&state, State::Open(splice) if splice.has_more) {
                self.ready.push(token);
            }
            self.tunnels.insert(token, Tunnel { user, relay, tally, place, state });
        }
    }

    fn give_up_ended_detours(&mut self) {
        let has_ended = |relay: &Weak<_>| relay.strong_count() == 0;
        let ended = self.tunnels.extract_if(|_, it| it.relay.as_ref().is_some_and(has_ended));
        ended.for_each(|(_, tunnel)| tunnel.refuse("the way round a cut has ended; try again"));
    }

    /// A dial that has reached no machine keeps its deadline, so that a dead node is called so no later.
    fn go_round_silent_dials(&mut self, now: Instant) {
        let silent = self.tunnels.extract_if(|_, tunnel| match &mut tunnel.state {
            State::Dialling { handshake, spare: Spare::Ready { .. }, .. } => {
                !handshake.is_connected() && sys::unanswered_retries(handshake.socket()) > 0
            }
            State::Dialling { handshake, spare: Spare::Narrow { .. }, .. } => {
                handshake.is_connected()
                    && (handshake.is_overdue(now)
                        || sys::unanswered_retries(handshake.socket()) > 0)
            }
            _ => false,
        });
        for (_, mut tunnel) in Vec::from_iter(silent) {
            if let State::Dialling { handshake, us, client, spare } = &mut tunnel.state {
                let began = if handshake.is_connected() { now } else { handshake.began };
                match spare.dial(us, None) {
                    Ok(detour) => *handshake = detour,
                    Err(error) => {
                        tunnel.refuse(error);
                        continue;
                    }
                }
                handshake.began = began;
                self.poll.registry().deregister(&mut client.socket).ok();
            }
            self.admit(tunnel);
        }
    }

    fn give_up_slow_dials(&mut self, now: Instant) {
        let slow = self.tunnels.extract_if(|_, tunnel| match &mut tunnel.state {
            State::Dialling { handshake, spare: Spare::Taken(Some(_)), .. } => {
                now > handshake.began + DETOUR_AFTER_ERROR_MAX
            }
            State::Dialling { handshake, .. } => {
                now > handshake.began + SILENCE_MAX
                    || sys::unanswered_retries(handshake.socket()) >= RETRIES_MAX
            }
            State::Open(_) => false,
        });
        for (_, Tunnel { state, .. }) in slow {
            let State::Dialling { mut handshake, client, spare, .. } = state else { continue };
            match spare {
                Spare::Taken(Some(error)) => client.turn_back(error),
                // A machine that takes the connection has the node, which is paused or very busy.
                Spare::None | Spare::Ready { .. } | Spare::Narrow { .. }
                    if handshake.socket().peer_addr().is_ok() =>
                {
                    client.turn_back_with(Refusal::Overloaded)
                }
                _ => client.turn_back("its machine does not answer"),
            }
        }
    }
}

impl Tunnel {
    fn refuse(self, why: impl ToString) {
        match self.state {
            State::Dialling { client, .. } => client.turn_back(why),
            State::Open(_) => debug!("ended a tunnel: {}", why.to_string()),
        }
    }
}

impl State {
    /// Does all that can be done without waiting. `None` means that the tunnel has ended.
    fn advance(
        mut self,
        scratch: &mut Scratch,
        (registry, token): (&Registry, Token),
    ) -> Option<Self> {
        loop {
            self = match self {
                Self::Open(mut splice) => {
                    return splice.pump(scratch).ok().map(|()| Self::Open(splice));
                }
                Self::Dialling { handshake, us, client, mut spare } => {
                    if handshake.is_connected() && matches!(spare, Spare::Ready { .. }) {
                        spare = Spare::None;
                    }
                    match handshake.advance(&us, scratch) {
                        Ok(Progress::Pending { handshake, received: Received::Nothing }) => {
                            return Some(Self::Dialling { handshake, us, client, spare });
                        }
                        Ok(Progress::Pending { handshake, .. }) => {
                            Self::Dialling { handshake, us, client, spare }
                        }
                        Ok(Progress::Greeted(greeted)) => Self::Open(
                            Splice::new(client.socket, greeted.connection, client.said).ok()?,
                        ),
                        Err(fault) => match spare.dial(&us, Some(fault.to_string())) {
                            Ok(mut handshake) => {
                                let both = Interest::READABLE | Interest::WRITABLE;
                                registry.register(handshake.socket(), token, both).ok()?;
                                Self::Dialling { handshake, us, client, spare }
                            }
                            Err(why) => {
                                client.turn_back(why);
                                return None;
                            }
                        },
                    }
                }
            }
        }
    }
}

impl Splice {
    fn new(near: UnixStream, far: Box<Connection>, for_far: Vec<u8>) -> io::Result<Self> {
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        SockRef::from(&far.session.socket).set_tcp_keepalive(&keepalive)?;
        SockRef::from(&far.session.socket).set_tcp_user_timeout(Some(SILENCE_MAX))?;
        SockRef::from(&near).set_send_buffer_size(NEAR_BUFFER_BYTES)?;
        sys::let_buffers_grow(&far.session.socket);
        Ok(Self { near, far, for_near: Vec::new(), for_far, has_more: false })
    }

    /// Neither side is read until the other has taken what came before.
    fn pump(&mut self, scratch: &mut Scratch) -> Result<(), Fault> {
        for _ in 0..READS_PER_TURN {
            self.has_more = self.carry_out(scratch)? | self.carry_back(scratch)?;
            if !self.has_more {
                break;
            }
        }
        Ok(())
    }

    fn carry_out(&mut self, scratch: &mut Scratch) -> Result<bool, Fault> {
        let session = &mut self.far.session;
        session.flush()?;
        if session.is_blocked() {
            return Ok(false);
        }
        if !self.for_far.is_empty() {
            let rest = self.for_far.split_off(self.for_far.len().min(READ_BYTES));
            return session.send(&mem::replace(&mut self.for_far, rest), scratch).map(|()| true);
        }
        let mut buffer = [MaybeUninit::uninit(); READ_BYTES];
        match unless_blocked(rustix::io::read(&self.near, &mut buffer).map_err(io::Error::from))? {
            None => Ok(false),
            Some(([], _)) => Err(Fault::Closed),
            Some((read, _)) => session.send(read, scratch).map(|()| true),
        }
    }

    fn carry_back(&mut self, scratch: &mut Scratch) -> Result<bool, Fault> {
        if self.for_near.is_empty() {
            let received = self.far.session.receive(scratch, &mut |plain| {
                self.for_near.extend_from_slice(plain);
                Ok(())
            })?;
            if received == Received::Nothing {
                self.for_near = Vec::new();
            }
            return Ok(received != Received::Nothing);
        }
        let written = unless_blocked(self.near.write(&self.for_near))?;
        self.for_near.drain(..written.unwrap_or(0));
        Ok(written.is_some())
    }
}
