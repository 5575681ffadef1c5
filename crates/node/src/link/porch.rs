//! Every connection that is not yet a link: whom we are dialling, and who is dialling us.
//!
//! Both are bounded in number and in time, and nothing here has carried a frame of ours.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use driftline_arbiter::{Ration, complain};
use driftline_core::NodeId;
use mio::net::TcpListener;
use mio::{Interest, Registry};
use tracing::debug;

use super::fault::Fault;
use super::handshake::{Greeted, Handshake, Introduction, Progress};
use super::session::{Received, Scratch};
use crate::peers::Peers;
use crate::token::Source;
use crate::{sys, tcp};

/// TCP would wait a second and more after a lost SYN. We make a fresh attempt instead.
const REDIAL: Duration = Duration::from_millis(200);
/// Earlier attempts stay in the race, or a long round trip could never finish.
const ATTEMPTS_MAX: usize = 5;
/// After an answer that another try is unlikely to change, and that cost a handshake.
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(2);
const CALLERS_MAX: usize = 512;
/// Callers from addresses that no known node has: so many at once, and then one in each gap. A node
/// that has only just joined is among them, and dials again.
const STRANGERS_AT_ONCE: u32 = 64;
const STRANGER_GAP: Duration = Duration::from_millis(5);
const ACCEPTS_PER_TURN: usize = 16;
const SWEEP: Duration = Duration::from_millis(50);

pub(super) struct Porch {
    pub us: Introduction,
    listener: TcpListener,
    registry: Registry,
    handshakes: HashMap<usize, Handshake>,
    numbers_used: usize,
    dials: HashMap<NodeId, Dial>,
    /// The handshakes that others began, oldest first.
    callers: BTreeSet<usize>,
    strangers: Ration,
    /// When to look at the listener without being told to.
    accept_at: Option<Instant>,
    sweep_at: Instant,
    pub rejected: u64,
}

struct Dial {
    attempts: Vec<usize>,
    again_at: Instant,
}

impl Porch {
    pub fn new(
        us: Introduction,
        mut listener: TcpListener,
        registry: Registry,
    ) -> io::Result<Self> {
        registry.register(&mut listener, Source::LinkListener.into(), Interest::READABLE)?;
        let now = Instant::now();
        Ok(Self {
            us,
            listener,
            registry,
            handshakes: HashMap::new(),
            numbers_used: 0,
            dials: HashMap::new(),
            callers: BTreeSet::new(),
            strangers: Ration::new(STRANGERS_AT_ONCE, STRANGER_GAP),
            accept_at: None,
            sweep_at: now,
            rejected: 0,
        })
    }

    /// Dials until `stop_dialling`.
    pub fn dial(&mut self, peer: NodeId, peers: &mut Peers) {
        self.dials.insert(peer, Dial { attempts: Vec::new(), again_at: Instant::now() });
        self.attempt(peer, peers);
    }

    pub fn stop_dialling(&mut self, peer: NodeId) {
        for number in self.dials.remove(&peer).into_iter().flat_map(|dial| dial.attempts) {
            self.handshakes.remove(&number);
        }
    }

    /// Takes a greeted connection out of the daemon's poll set.
    pub fn release(&self, socket: &mut mio::net::TcpStream) -> io::Result<()> {
        self.registry.deregister(socket)
    }

    pub fn has_said_hello(&self, peer: NodeId) -> bool {
        let mut attempts = self.dials.get(&peer).into_iter().flat_map(|dial| &dial.attempts);
        attempts.any(|number| self.handshakes[number].has_said_hello())
    }

    /// Drops the attempts on `peer` that are waiting to retransmit, and makes a fresh one soon.
    pub fn hurry(&mut self, peer: NodeId) {
        let Some(dial) = self.dials.get_mut(&peer) else { return };
        dial.again_at = Instant::now();
        for number in dial.attempts.clone() {
            if self
                .handshakes
                .get_mut(&number)
                .is_some_and(|it| sys::unanswered_retries(it.socket()) > 0)
            {
                self.give_up(number, &Fault::BackingOff);
            }
        }
    }

    /// Each was begun with credentials that have changed since. Our own dials start again.
    pub fn drop_handshakes(&mut self) {
        for number in self.handshakes.keys().copied().collect::<Vec<_>>() {
            self.give_up(number, &Fault::Closed);
        }
    }

    pub fn on_listener_event(&mut self) {
        self.accept_at = Some(Instant::now());
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        let busy = !self.dials.is_empty() || !self.callers.is_empty();
        self.accept_at.into_iter().chain(busy.then_some(self.sweep_at)).min()
    }

    /// `is_ready` tells which connections have input waiting: that they are slow is our own fault.
    pub fn on_time(&mut self, now: Instant, peers: &mut Peers, is_ready: impl Fn(usize) -> bool) {
        if self.accept_at.is_some_and(|at| at <= now) {
            self.accept(now, peers);
        }
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + SWEEP;
        let unready = self.handshakes.iter_mut().filter(|(number, _)| !is_ready(**number));
        let failed = unready.filter_map(|(&number, it)| Some((number, it.has_failed_by(now)?)));
        for (number, fault) in failed.collect::<Vec<_>>() {
            self.give_up(number, &fault);
        }
        let answered =
            |&number: &usize| self.handshakes[&number].is_connected() || is_ready(number);
        let due = |dial: &Dial| dial.again_at <= now && !dial.attempts.iter().any(answered);
        let due = self.dials.iter().filter(|(_, dial)| due(dial)).map(|(&peer, _)| peer);
        for peer in due.collect::<Vec<_>>() {
            self.attempt(peer, peers);
        }
    }

    /// Takes one step. Also says how reading went.
    pub fn advance(&mut self, number: usize, scratch: &mut Scratch) -> (Received, Option<Greeted>) {
        let Some(handshake) = self.handshakes.remove(&number) else {
            return (Received::Nothing, None);
        };
        let (dialled, address) = (handshake.dialled, handshake.address);
        match handshake.advance(&mut self.us, scratch) {
            Ok(Progress::Pending { handshake, received }) => {
                if let Some(dial) = dialled.and_then(|peer| self.dials.get_mut(&peer))
                    && handshake.is_connected()
                {
                    for loser in dial.attempts.extract_if(.., |other| *other != number) {
                        self.handshakes.remove(&loser);
                    }
                }
                self.handshakes.insert(number, handshake);
                (received, None)
            }
            Ok(Progress::Greeted(greeted)) => {
                self.callers.remove(&number);
                (Received::Full, Some(greeted))
            }
            Err(fault) => {
                self.on_fault(number, dialled, address, &fault);
                (Received::Nothing, None)
            }
        }
    }

    fn attempt(&mut self, peer: NodeId, peers: &mut Peers) {
        // If the roster lacks it yet, the next sweep looks again.
        let Some(entry) = peers.find(peer) else { return };
        let attempt = Handshake::dial(self.us.me.address.ip(), entry).and_then(|it| self.admit(it));
        let Some(dial) = self.dials.get_mut(&peer) else { return };
        dial.again_at = Instant::now() + REDIAL;
        match attempt {
            Ok(number) => dial.attempts.push(number),
            Err(error) => debug!("cannot dial {} at {}: {error}", entry.name, entry.address),
        }
        if dial.attempts.len() > ATTEMPTS_MAX {
            self.handshakes.remove(&dial.attempts.remove(0));
        }
    }

    fn accept(&mut self, now: Instant, peers: &Peers) {
        for _ in 0..ACCEPTS_PER_TURN {
            let (socket, address) = match tcp::unless_blocked(self.listener.accept()) {
                Ok(Some(accepted)) => accepted,
                Ok(None) => return self.accept_at = None,
                Err(error) => {
                    complain!("cannot accept a connection: {error}");
                    return self.accept_at = Some(now + SWEEP);
                }
            };
            // A handshake costs a signature, and a crowd of them would put the node behind.
            if !peers.has_one_at(address.ip()) && !self.strangers.allows_one() {
                self.rejected += 1;
                continue;
            }
            // Making room, where refusing would let idle connections lock the real ones out.
            if self.callers.len() >= CALLERS_MAX
                && let Some(&oldest) = self.callers.first()
            {
                self.give_up(oldest, &Fault::Slow);
            }
            match Handshake::accept(socket, address, &self.us).and_then(|it| Ok(self.admit(it)?)) {
                Ok(number) => drop(self.callers.insert(number)),
                Err(fault) => debug!("dropped the connection from {address}: {fault}"),
            }
        }
    }

    fn admit(&mut self, mut handshake: Handshake) -> io::Result<usize> {
        self.numbers_used += 1;
        let number = self.numbers_used;
        let both = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(handshake.socket(), Source::Connection(number).into(), both)?;
        self.handshakes.insert(number, handshake);
        Ok(number)
    }

    fn give_up(&mut self, number: usize, fault: &Fault) {
        if let Some(handshake) = self.handshakes.remove(&number) {
            self.on_fault(number, handshake.dialled, handshake.address, fault);
        }
    }

    fn on_fault(&mut self, number: usize, dialled: Option<NodeId>, at: SocketAddr, fault: &Fault) {
        self.callers.remove(&number);
        if let Some(dial) = dialled.and_then(|peer| self.dials.get_mut(&peer)) {
            dial.attempts.retain(|&other| other != number);
            if matches!(
                fault,
                Fault::Restarted(_) | Fault::Tls(_) | Fault::Revoked | Fault::Version(_)
            ) {
                dial.again_at = Instant::now() + REDIAL_AFTER_REFUSAL;
            }
        }
        let direction = if dialled.is_some() { "to" } else { "from" };
        if fault.is_routine() {
            debug!("dropped the connection {direction} {at}: {fault}");
        } else {
            self.rejected += 1;
            complain!(rejected = self.rejected, "dropped the connection {direction} {at}: {fault}");
        }
    }
}
