//! The dialler's side of channels' handshakes. The transport says when each datagram goes.
//!
//! A hello shows its receiver that one direction works, which is enough for it to open the link. If
//! the other direction is cut, each new hello would so win against the detour that is needed. A dial
//! that follows a link's end is therefore *tested*: its hello waits until a padded test has been echoed.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use driftline_arbiter::Entry;
use driftline_codec::Version;
use driftline_core::NodeId;
use driftline_transport::PACKET_BYTES_MIN;
use rustc_hash::FxHashMap;

use super::header::{ChannelId, Header, Kind, Preface, read_words};
use super::keys::{Call, Hello, Keyring, Keys, SEAL_BYTES};
use crate::link::fault::Fault;
use crate::link::handshake::Introduction;

#[derive(Default)]
pub(super) struct Dials {
    dials: FxHashMap<NodeId, Dial>,
    attempts: FxHashMap<ChannelId, Attempt>,
}

struct Dial {
    call: Call,
    /// `None` until the budget has let it send, so that a dial which waits costs next to nothing.
    attempt: Option<ChannelId>,
}

struct Attempt {
    peer: NodeId,
    address: SocketAddr,
    began: Instant,
    awaits_echo: bool,
    hello: Option<Box<Hello>>,
}

pub(super) struct Welcomed {
    pub peer: NodeId,
    pub address: SocketAddr,
    pub call: Call,
    pub keys: Keys,
    /// When the answered hello left, and how long it waited at the peer.
    pub hello_sent: Instant,
    pub hello_held: Duration,
}

impl Dials {
    pub fn begin(&mut self, peer: NodeId, call: Call) {
        self.end(peer);
        self.dials.insert(peer, Dial { call, attempt: None });
    }

    /// Says whether the peer was being dialled.
    pub fn end(&mut self, peer: NodeId) -> bool {
        let Some(dial) = self.dials.remove(&peer) else { return false };
        dial.attempt.and_then(|channel| self.attempts.remove(&channel));
        if self.dials.is_empty() {
            *self = Self::default();
        }
        true
    }

    /// What `begin` was given.
    pub fn order(&self, peer: NodeId) -> Option<Call> {
        self.dials.get(&peer).map(|dial| dial.call)
    }

    /// The test or the hello to send now.
    pub fn next_datagram(
        &mut self,
        keyring: &mut Keyring,
        us: &Introduction,
        peer: &Entry,
        packet_bytes: impl FnOnce() -> usize,
    ) -> Result<Vec<u8>, Fault> {
        let dial = self.dials.get_mut(&peer.id).ok_or(Fault::Stale)?;
        let channel = *dial.attempt.insert(dial.attempt.map_or_else(draw_id, Ok)?);
        let attempt = self.attempts.entry(channel).or_insert_with(|| Attempt {
            peer: peer.id,
            address: peer.address,
            began: Instant::now(),
            awaits_echo: dial.call.is_tested,
            hello: None,
        });
        let version = Version::spoken();
        if attempt.awaits_echo {
            let preface = Preface::new(version, us.me.id, peer.id);
            let mut test =
                Header { kind: Kind::Test, channel, number: 0 }.with_body(&preface.to_vec());
            test.resize(PACKET_BYTES_MIN + SEAL_BYTES, 0);
            return Ok(test);
        }
        let hello = match &mut attempt.hello {
            Some(hello) => hello,
            none => {
                let hello =
                    keyring.say_hello(us, peer, (version, channel), dial.call, packet_bytes());
                none.insert(hello?.into())
            }
        };
        let number = attempt.began.elapsed().as_micros() as u64;
        Ok(Header { kind: Kind::Hello, channel, number }.with_body(&hello.body))
    }

    /// Returns the peer whose test has passed.
    pub fn on_echo(&mut self, channel: ChannelId) -> Result<NodeId, Fault> {
        let attempt = self.attempts.get_mut(&channel).filter(|attempt| attempt.awaits_echo);
        let attempt = attempt.ok_or(Fault::Stale)?;
        attempt.awaits_echo = false;
        Ok(attempt.peer)
    }

    /// The dial goes on with a fresh handshake until it is ended, since the mesh may refuse this one.
    pub fn on_welcome(
        &mut self,
        us: &Introduction,
        Header { channel, number, .. }: Header,
        body: &[u8],
    ) -> Result<Welcomed, Fault> {
        let ([held], body) = read_words(body).ok_or(Fault::Malformed("a short welcome"))?;
        let attempt = self.attempts.get_mut(&channel).filter(|attempt| attempt.hello.is_some());
        let Attempt { peer, address, began, ref mut hello, .. } = *attempt.ok_or(Fault::Stale)?;
        let dial = self.dials.get_mut(&peer).expect("an attempt ends with its dial");
        let keys = Hello::finish(hello, us, peer, channel, body);
        if hello.is_none() {
            dial.attempt = None;
            self.attempts.remove(&channel);
        }
        let hello_sent = began + Duration::from_micros(number).min(began.elapsed());
        let hello_held = Duration::from_micros(held).min(hello_sent.elapsed());
        Ok(Welcomed { peer, address, call: dial.call, keys: keys?, hello_sent, hello_held })
    }
}

fn draw_id() -> io::Result<ChannelId> {
    Ok(ChannelId(u64::from_le_bytes(crate::crypto::random()?)))
}
