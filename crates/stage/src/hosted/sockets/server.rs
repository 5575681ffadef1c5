//! A program's share of a listener: taking connections from that, and dialling the program for each.
//!
//! Its own listening socket is in a network where every address is local, so the node dials from the
//! client's. It accepts only while the program listens and has room, and leaves the rest to other sharers.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_service::door::proxy::{self, Peers};
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::{bind, connect};
use serde::{Deserialize, Serialize};

use super::allowance::{Allowance, Charge};
use super::relay::Relay;
use super::socket::Socket;
use super::table::Table;
use crate::Report;
use crate::hosted::turn::{DIAL, Turn};
use crate::protocol::leash::{Entrance, Listening, SocketOrder, ToWarden};
use crate::sockets::socket_calls::{readiness, tcp_info};

/// How many connections may have been taken and have yet to reach the program's backlog.
const ARRIVALS_MAX: usize = 8;
const HEADER_READ_BYTES: u32 = 4 << 10;
/// The kernel does not announce room in a backlog, so a dial is repeated, ever more rarely.
const DIAL_GAP_MIN: Duration = Duration::from_micros(500);
const DIAL_GAP_MAX: Duration = Duration::from_millis(50);
/// What the program sees in place of an address that its socket could not have. No machine has these.
const UNKNOWN_V4: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const UNKNOWN_V6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1);

#[derive(Serialize, Deserialize)]
pub(super) struct Server {
    listener: Descriptor,
    accepting: Option<CallId>,
    pub is_stopped: bool,
    has_told_listening: bool,
    /// The program's sockets, until they are closed or refuse a connection.
    listening: Vec<Listening>,
    arrivals: VecDeque<Arrival>,
    failure: Option<String>,
    #[serde(skip)]
    pub is_deserted: bool,
    /// Sockets of that network with which to dial, for IPv4 and IPv6, and whether more are on their way.
    #[serde(skip)]
    blanks: [(Vec<OwnedFd>, bool); 2],
    /// For the first arrival.
    #[serde(skip)]
    dial: Option<Dial>,
    #[serde(skip)]
    gap: Duration,
}

#[derive(Serialize, Deserialize)]
struct Arrival {
    stream: Descriptor,
    /// The door's header, and perhaps the client's first bytes.
    bytes: Vec<u8>,
    reading: Option<CallId>,
    has_failed: bool,
}

struct Dial {
    socket: OwnedFd,
    to: Listening,
    charge: Charge,
    until: Instant,
}

impl Arrival {
    /// With the header's length.
    fn peers(&self) -> Option<(Peers, usize)> {
        let (peers, length) = proxy::parse(&self.bytes).ok()??;
        let unknown = SocketAddr::from((UNKNOWN_V4, 0));
        Some((peers.unwrap_or(Peers { client: unknown, door: unknown }), length))
    }
}

impl Server {
    pub fn new(listener: Descriptor) -> Self {
        Self {
            listener,
            accepting: None,
            is_stopped: false,
            has_told_listening: false,
            listening: Vec::new(),
            arrivals: VecDeque::new(),
            failure: None,
            is_deserted: false,
            blanks: Default::default(),
            dial: None,
            gap: Duration::ZERO,
        }
    }

    pub fn is_accepting(&self) -> bool {
        self.accepting.is_some()
    }

    /// Whether a connection may be on its way to the program.
    pub fn is_busy(&self) -> bool {
        self.accepting.is_some() || !self.arrivals.is_empty()
    }

    pub fn on_listening(&mut self, listening: Listening) {
        self.listening.retain(|it| *it != listening);
        self.listening.push(listening);
    }

    pub fn on_census(&mut self, open: &[Entrance]) {
        self.listening.retain(|&it| open.contains(&Entrance::Port(it)));
    }

    pub fn on_blanks(&mut self, is_v6: bool, sockets: Vec<OwnedFd>) {
        let (blanks, is_asked) = &mut self.blanks[usize::from(is_v6)];
        blanks.extend(sockets);
        *is_asked = false;
    }

    /// No byte has been sent on a dial, so it can be made again wherever the stage goes on.
    pub fn on_frozen(&mut self) {
        self.dial = None;
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.accepting == Some(call) || self.arrivals.iter().any(|it| it.reading == Some(call))
    }

    pub fn completed(&mut self, call: CallId, result: Result<Reply, CallError>) {
        let arrival = self.arrivals.iter_mut().find(|it| it.reading == Some(call));
        self.accepting.take_if(|it| *it == call);
        match (arrival, result) {
            (None, Ok(Reply::Opened(opened))) => {
                let (stream, bytes) = (opened.descriptor, Vec::new());
                self.arrivals.push_back(Arrival {
                    stream,
                    bytes,
                    reading: None,
                    has_failed: false,
                });
            }
            (None, Err(error)) if !error.may_be_retried() && error != CallError::Cancelled => {
                self.failure = Some(format!("its listener failed: {error}"));
            }
            (None, _) => {}
            (Some(arrival), Ok(Reply::Data { chunks, .. })) => {
                arrival.bytes.extend(chunks.iter().flatten());
                (arrival.reading, arrival.has_failed) =
                    (None, proxy::parse(&arrival.bytes).is_err());
            }
            (Some(arrival), result) => {
                (arrival.reading, arrival.has_failed) =
                    (None, !result.is_err_and(|it| it.may_be_retried()));
            }
        }
    }

    pub fn pump(&mut self, turn: &mut Turn, table: &mut Table, all: &Allowance) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), |why| Err(io::Error::other(why)))?;
        while self.go_on_dialling(turn, table, all)? {}
        let is_listening = !self.listening.is_empty() && !self.is_deserted;
        self.arrivals.retain_mut(|arrival| {
            if arrival.reading.is_none() && (arrival.has_failed || !is_listening) {
                table.insert(Relay::turned_away(arrival.stream));
                return false;
            } else if arrival.reading.is_none() && turn.may_call && arrival.peers().is_none() {
                let read = Request::Read { from: arrival.stream, max: HEADER_READ_BYTES };
                arrival.reading = Some(turn.cx.call(read));
            }
            true
        });
        if !is_listening || self.is_stopped {
            self.accepting.inspect(|&call| turn.cx.cancel(call));
        } else if self.accepting.is_none() && self.arrivals.len() < ARRIVALS_MAX && turn.may_call {
            self.accepting = Some(turn.cx.call(Request::Accept(self.listener)));
            if !std::mem::replace(&mut self.has_told_listening, true) {
                turn.line.tell(Report::Listening);
            }
        }
        Ok(())
    }

    /// Says whether there is more to do now.
    fn go_on_dialling(
        &mut self,
        turn: &mut Turn,
        table: &mut Table,
        allowance: &Allowance,
    ) -> io::Result<bool> {
        let Some(dial) = self.dial.take() else { return self.begin_dial(turn, table, allowance) };
        let ready = readiness(&dial.socket);
        let is_answered = || tcp_info(&dial.socket).tcpi_bytes_acked > 0;
        if ready.contains(PollFlags::ERR) && !is_answered() {
            self.listening.retain(|it| *it != dial.to);
        } else if !ready.is_empty()
            && let Some(arrival) = self.arrivals.pop_front()
        {
            let early = &arrival.bytes[arrival.peers().map_or(0, |(_, length)| length)..];
            let mut relay = Relay::plain(arrival.stream, early);
            (relay.charge, self.gap) = (Some(dial.charge), Duration::ZERO);
            let id = table.insert(relay);
            table.join(id, Socket::new(dial.socket, None)?)?;
        } else if Instant::now() < dial.until {
            turn.cx.set_timer(DIAL, self.dial.insert(dial).until);
            return Ok(false);
        }
        Ok(true)
    }

    fn begin_dial(
        &mut self,
        turn: &mut Turn,
        table: &mut Table,
        allowance: &Allowance,
    ) -> io::Result<bool> {
        let mut headed =
            self.arrivals.iter().enumerate().filter_map(|(at, it)| Some((at, it.peers()?)));
        let Some((index, (peers, _))) = headed.next() else { return Ok(false) };
        let is_v6 = peers.client.ip().to_canonical().is_ipv6();
        let misfit = |it: &&Listening| (!it.takes(is_v6), unlikeness(it.address, peers.door));
        let Some(&to) = self.listening.iter().min_by_key(misfit) else { return Ok(false) };
        let is_v6 = if to.takes(is_v6) { is_v6 } else { !is_v6 };
        let (blanks, is_asked) = &mut self.blanks[usize::from(is_v6)];
        if blanks.len() < ARRIVALS_MAX && !std::mem::replace(is_asked, true) {
            turn.leash.send(&ToWarden::Sockets(SocketOrder::Blanks { is_v6 }), &[])?;
        }
        let (true, Ok(charge)) = (blanks.len() >= 2, allowance.admit()) else {
            turn.cx.set_timer(DIAL, Instant::now() + DIAL_GAP_MAX);
            return Ok(false);
        };
        let bound = Some(to.address.ip().to_canonical()).filter(|it| !it.is_unspecified());
        let program = SocketAddr::new(bound.unwrap_or(shown(peers.door, is_v6)), to.address.port());
        let mut from = |port| {
            let socket = blanks.pop().expect("there are two");
            bind(&socket, &SocketAddr::new(shown(peers.client, is_v6), port))?;
            match connect(&socket, &program) {
                Ok(()) | Err(Errno::INPROGRESS) => Ok(socket),
                Err(error) => Err(error),
            }
        };
        // Two doors can have clients with the same address and port.
        match from(peers.client.port()).or_else(|_| from(0)) {
            Ok(socket) => {
                self.arrivals.swap(0, index);
                self.gap = (2 * self.gap).clamp(DIAL_GAP_MIN, DIAL_GAP_MAX);
                self.dial = Some(Dial { socket, to, charge, until: Instant::now() + self.gap });
            }
            Err(Errno::CONNREFUSED) => self.listening.retain(|it| *it != to),
            Err(_) => {
                let arrival = self.arrivals.remove(index);
                arrival.map(|it| table.insert(Relay::turned_away(it.stream)));
            }
        }
        Ok(true)
    }
}

/// The kernel's order, in which the very address beats a wildcard. Beyond that, a listener for the machine's own
/// callers is the last choice for a door that others reach.
fn unlikeness(listener: SocketAddr, door: SocketAddr) -> [bool; 3] {
    let [listener, door] = [listener, door].map(|it| it.ip().to_canonical());
    [listener != door, !listener.is_unspecified(), listener.is_loopback() != door.is_loopback()]
}

fn shown(address: SocketAddr, is_v6: bool) -> IpAddr {
    match (address.ip().to_canonical(), is_v6) {
        (IpAddr::V4(it), false) => it.into(),
        (IpAddr::V6(it), true) if !it.is_unicast_link_local() => it.into(),
        (_, false) => UNKNOWN_V4.into(),
        (_, true) => UNKNOWN_V6.into(),
    }
}
