//! The TCP port at which a program serves a shared listener. It takes connections only while the program
//! listens, so that one which is starting or stopping leaves them to the other sharers.

use std::net::{IpAddr, SocketAddr};

use driftline_core::Descriptor;
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

use super::acceptor::Acceptor;
use crate::network::{Ends, GATEWAY_V4, GATEWAY_V6, LOOPBACK, OWN_V6};

#[derive(Serialize, Deserialize)]
pub(super) struct Server {
    pub acceptor: Acceptor,
    port: u16,
    /// Whether the program is known to listen for IPv4, and for IPv6.
    listens: (bool, bool),
}

impl Server {
    pub fn new(listener: Descriptor, port: u16) -> Self {
        Self { acceptor: Acceptor::new(listener), port, listens: (false, false) }
    }

    pub fn is_listening(&self) -> bool {
        self.listens.0 || self.listens.1
    }

    /// The connections to try, in order to learn whether the program listens.
    pub fn probes(&self) -> Vec<Ends> {
        let is_wanted = !self.is_listening() && !self.acceptor.is_stopped();
        if is_wanted { vec![self.probe(false), self.probe(true)] } else { Vec::new() }
    }

    /// The program has taken a connection with these ends, which may be those of a probe.
    pub fn on_taken(&mut self, ends: Ends) {
        self.listens.0 |= ends == self.probe(false);
        self.listens.1 |= ends == self.probe(true);
    }

    /// The program has stopped listening, so that further connections are left to other sharers.
    pub fn on_refused(&mut self, cx: &mut Context, ends: Ends) {
        if ends.program.port() == self.port && self.is_listening() {
            self.listens = (false, false);
            self.acceptor.cancel(cx);
        }
    }

    /// The ends of a connection from `client`, who is shown as the gateway if the program's socket
    /// could not have that address for a peer.
    pub fn ends_for(&self, client: Option<SocketAddr>) -> Ends {
        let address = client.map(|it| it.ip().to_canonical());
        let wants_v6 = address.is_some_and(|it| it.is_ipv6()) || !self.listens.0;
        let mut ends = self.probe(wants_v6 && self.listens.1);
        let fits = |address: &IpAddr| match *address {
            _ if address.is_unspecified() || address.is_multicast() => false,
            IpAddr::V4(it) => ends.peer.is_ipv4() && !it.is_broadcast(),
            IpAddr::V6(it) => {
                ends.peer.is_ipv6() && !it.is_loopback() && !it.is_unicast_link_local()
            }
        };
        let address = address.filter(fits).unwrap_or(ends.peer.ip());
        ends.peer = SocketAddr::new(address, client.map_or(u16::MAX, |it| it.port().max(2)));
        ends
    }

    fn probe(&self, is_v6: bool) -> Ends {
        let (own, gateway): (IpAddr, IpAddr) = match is_v6 {
            false => (LOOPBACK.into(), GATEWAY_V4.into()),
            true => (OWN_V6.into(), GATEWAY_V6.into()),
        };
        Ends { program: SocketAddr::new(own, self.port), peer: SocketAddr::new(gateway, 1) }
    }
}
