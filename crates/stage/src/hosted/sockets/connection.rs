//! One of a program's connections: how it begins, and its two sides.

use driftline_node::door::{dial_request, dial_result, proxy};
use serde::{Deserialize, Serialize};

use super::device::{Device, Kind, Segment};
use super::relay::Relay;
use super::tcp::{State, Tcp};
use crate::network::{Ends, is_own};

/// For how long a connection is offered to a program that has stopped listening.
const REFUSED_TICKS_MAX: u32 = 40;

#[derive(Serialize, Deserialize)]
pub(super) struct Connection {
    pub relay: Relay,
    /// `None` until the header has said who the peer is.
    pub tcp: Option<Tcp>,
    phase: Phase,
    /// When its connections were last listed, the program had not accepted it, so that CRIU has left it behind.
    pub is_unaccepted: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    /// From a listener. The door's header comes first.
    Header,
    /// To the program, which has refused it so many times.
    Offering(u32),
    /// From the program to an address of its own, at which it may or may not listen.
    Probing,
    /// It does, so the connection is a pair of sockets.
    Pairing,
    /// From the program. The door's answer comes first.
    Dialling,
    Joined,
}

impl Connection {
    pub fn from_listener(relay: Relay) -> Self {
        Self { relay, tcp: None, phase: Phase::Header, is_unaccepted: false }
    }

    pub fn to_program(relay: Relay, ends: Ends) -> Self {
        Self { tcp: Some(Tcp::dial(ends)), phase: Phase::Offering(0), ..Self::from_listener(relay) }
    }

    pub fn from_program(tcp: Tcp, door: Option<&str>) -> Self {
        let (ends, relay) = (tcp.ends, Relay::default());
        let mut connection =
            Self { relay, tcp: Some(tcp), phase: Phase::Probing, is_unaccepted: false };
        if !is_own(ends.peer.ip()) || ends == ends.mirrored() {
            connection.on_probed(false, door);
        }
        connection
    }

    /// Whether it has been taken from a listener, and has yet to reach the program's backlog.
    pub fn is_arriving(&self) -> bool {
        matches!(self.phase, Phase::Header | Phase::Offering(_))
    }

    /// Whether it has no socket in the program's kernel, nor will have.
    pub fn is_closed(&self) -> bool {
        self.tcp.as_ref().is_some_and(|tcp| tcp.state() == State::Closed)
    }

    pub fn is_refused(&self) -> bool {
        self.tcp.as_ref().is_some_and(|tcp| tcp.state() == State::Refused)
    }

    /// What the stage does not listen for at a loopback address is looked for on the door's machine.
    pub fn on_probed(&mut self, is_inside: bool, door: Option<&str>) {
        let (Phase::Probing, Some(tcp)) = (self.phase, &self.tcp) else { return };
        if is_inside {
            self.phase = Phase::Pairing;
            return self.relay.pair();
        }
        self.phase = Phase::Dialling;
        match door.filter(|_| tcp.ends.peer.ip() != crate::network::OWN_V4) {
            Some(door) => {
                self.relay.connect(door);
                self.relay.push(&dial_request(tcp.ends.peer));
            }
            None => self.relay.fail(),
        }
    }

    /// Returns who the client is, once the header has come. `offer` must follow.
    pub fn take_header(&mut self) -> Option<Option<std::net::SocketAddr>> {
        if self.phase != Phase::Header {
            return None;
        }
        match proxy::parse(self.relay.inward()) {
            Ok(Some((peers, length))) => {
                self.relay.skip(length);
                return Some(peers.map(|it| it.client));
            }
            Ok(None) if self.relay.ending().is_none() => {}
            Ok(None) | Err(_) => self.close(),
        }
        None
    }

    /// Dials the program, which is to get every byte from the first.
    pub fn offer(&mut self, ends: Ends) {
        self.relay.replay();
        (self.tcp, self.phase) = (Some(Tcp::dial(ends)), Phase::Offering(0));
    }

    /// It has moved, and the program's end with it unless that was still to be accepted.
    pub fn on_restored(&mut self) {
        match &mut self.tcp {
            Some(Tcp { ends, .. }) if self.is_unaccepted => {
                let ends = *ends;
                self.offer(ends);
            }
            Some(tcp) => tcp.on_restored(),
            None => {}
        }
    }

    /// The program's end is gone, or will never be.
    pub fn close(&mut self) {
        self.phase = Phase::Joined;
        match &mut self.tcp {
            Some(tcp) => tcp.close(&mut self.relay),
            None => self.relay.on_closed(),
        }
    }

    /// The program has ended, and so have the connections that it was still making.
    pub fn close_if_opening(&mut self) {
        if self.phase != Phase::Joined {
            self.close();
        }
    }

    pub fn needs_ticks(&self) -> bool {
        matches!(self.phase, Phase::Offering(_) | Phase::Probing)
            || self.relay.is_retrying()
            || self.tcp.as_ref().is_some_and(|tcp| tcp.needs_ticks(&self.relay))
    }

    pub fn tick(&mut self) {
        let Some(tcp) = &mut self.tcp else { return };
        match (self.phase, tcp.state()) {
            (Phase::Offering(REFUSED_TICKS_MAX), State::Refused) => self.close(),
            (Phase::Offering(refusals), State::Refused) => {
                (*tcp, self.phase) = (Tcp::dial(tcp.ends), Phase::Offering(refusals + 1));
            }
            _ => tcp.tick(&self.relay),
        }
    }

    /// Sends the program what is due.
    pub fn transmit(&mut self, device: &Device, capacity: usize) {
        let Self { relay, tcp: Some(tcp), phase, .. } = self else { return };
        let failure =
            if is_own(tcp.ends.peer.ip()) { libc::ECONNREFUSED } else { libc::ENETUNREACH };
        let outcome = match (*phase, relay.inward().first()) {
            (Phase::Probing, _) => return probe(device, tcp.ends.mirrored()),
            (Phase::Offering(_), _) if matches!(tcp.state(), State::SynSent | State::Refused) => {
                return tcp.transmit(device, relay, capacity);
            }
            (Phase::Header | Phase::Offering(_) | Phase::Joined, _) => None,
            (Phase::Pairing, _) if relay.is_open() => Some(Ok(())),
            (Phase::Dialling, Some(&answer)) => {
                relay.skip(1);
                Some(dial_result(answer).map_err(|it| it.raw_os_error().unwrap_or(failure)))
            }
            (Phase::Pairing | Phase::Dialling, _) if relay.ending().is_some() => Some(Err(failure)),
            (Phase::Pairing | Phase::Dialling, _) => return,
        };
        *phase = Phase::Joined;
        match outcome {
            Some(Ok(())) => tcp.answer(),
            Some(Err(errno)) => {
                tcp.refuse(device, errno);
                relay.on_half_closed();
                relay.on_closed();
            }
            None => {}
        }
        tcp.transmit(device, relay, capacity);
    }
}

/// Asks whether the program listens. The answer belongs to no connection, and is reset before the
/// program has seen anything.
pub(super) fn probe(device: &Device, ends: Ends) {
    device.send(Segment::bare(ends, Kind::Syn(0), 0, None));
}
