//! Real arbiters of both kinds and real clients, on loopback addresses that no other test uses.

mod contest;
mod delay;
mod members;
mod node;

use std::net::{Ipv4Addr, SocketAddr};
use std::thread::sleep;
use std::time::{Duration, Instant};

use driftline_arbiter::{CERTIFICATE_NAME, Embedded, Survey, survey};
use driftline_pki::{Authority, Credentials};

pub use contest::Contest;
pub use delay::Delay;
pub use members::{Members, become_member_if_asked};
pub use node::{Node, question};

/// For anything that must happen. Generous, because these are not tests of speed.
const PATIENCE: Duration = Duration::from_secs(40);

pub struct Rig {
    pub authority: Authority,
    pub addresses: Vec<SocketAddr>,
    credentials: Credentials,
    server: Server,
}

enum Server {
    Embedded(Option<Embedded>),
    Etcd(Members),
}

impl Rig {
    pub fn embedded() -> Self {
        Self::start(1, |addresses, credentials| {
            Server::Embedded(Some(Embedded::start(addresses[0], credentials).unwrap()))
        })
    }

    pub fn etcd(count: u8) -> Self {
        let mut rig = Self::start(count, |addresses, credentials| {
            Server::Etcd(Members::start(addresses, credentials))
        });
        rig.await_members(0..count.into());
        rig
    }

    fn start(count: u8, serve: impl FnOnce(&[SocketAddr], &Credentials) -> Server) -> Self {
        let [b, c, low, high] = getrandom::u32().unwrap().to_be_bytes();
        // Below the ephemeral ports.
        let port = 10_000 + u16::from_be_bytes([high, low]) % 20_000;
        let addresses: Vec<SocketAddr> =
            (1..=count).map(|d| (Ipv4Addr::new(127, b, c, d), port).into()).collect();
        let authority = Authority::generate().unwrap();
        let credentials = authority.issue(CERTIFICATE_NAME, &[]).unwrap();
        let server = serve(&addresses, &credentials);
        Self { authority, addresses, credentials, server }
    }

    pub fn members(&mut self) -> &mut Members {
        match &mut self.server {
            Server::Etcd(members) => members,
            Server::Embedded(_) => panic!("the embedded arbiter has no members"),
        }
    }

    pub fn stop(&mut self) {
        match &mut self.server {
            Server::Embedded(server) => *server = None,
            Server::Etcd(members) => (0..self.addresses.len()).for_each(|seat| members.kill(seat)),
        }
    }

    pub fn start_again(&mut self) {
        match &mut self.server {
            Server::Embedded(server) => {
                *server = Some(Embedded::start(self.addresses[0], &self.credentials).unwrap());
            }
            Server::Etcd(members) => (0..self.addresses.len()).for_each(|seat| members.run(seat)),
        }
    }

    pub fn survey(&self) -> Survey {
        eventually("the arbiter serves", || survey(&self.addresses, &self.credentials).ok())
    }

    /// The generation that this member serves now, if any.
    pub fn generation_at(&self, seat: usize) -> Option<u64> {
        let survey = survey(&self.addresses[seat..=seat], &self.credentials);
        survey.ok().map(|survey| survey.era.generation)
    }

    /// Waits until all these members serve one generation, and returns it.
    pub fn await_members(&mut self, seats: impl IntoIterator<Item = usize> + Clone) -> u64 {
        eventually("the members serve one generation", || {
            self.members().assert_running();
            let mut generations = seats.clone().into_iter().map(|seat| self.generation_at(seat));
            let first = generations.next().flatten()?;
            generations.all(|generation| generation == Some(first)).then_some(first)
        })
    }

    /// A node that is in the roster.
    pub fn node(&self, name: &str) -> Node {
        let mut node = Node::start(&self.authority, &self.addresses, name);
        node.wait("it is registered", |node| node.era.is_some());
        node
    }
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        sleep(Duration::from_millis(10));
    }
}
