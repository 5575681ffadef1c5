//! Signs of life, as authenticated datagrams.
//!
//! Each run of a node draws an X25519 key, and publishes the public half in the roster. So any two
//! members of a cluster share a secret without having spoken, and no third node has it.
//!
//! A datagram is the sender's id, the receiver's id, a rising number, the sign, and the 128-bit
//! SipHash-2-4 of all those. A number no greater than the last is a replay, or late, and is dropped.

use std::collections::hash_map::Entry;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};

use driftline_core::NodeId;
use ring::hkdf;
use rustc_hash::FxHashMap;
use siphasher::sip128::SipHasher24;
use socket2::SockRef;
use subtle::ConstantTimeEq;
use x25519_dalek::{PublicKey, StaticSecret};

use crate::datagrams::{self, Batch};
use crate::peers::Peers;

const TAG_BYTES: usize = 16;
/// So that a flood cannot hold up the tick.
const BATCHES_MAX: usize = 512;
/// Room for a tick's worth from thousands of peers. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub(crate) struct Signs {
    me: NodeId,
    secret: StaticSecret,
    socket: UdpSocket,
    pairs: FxHashMap<NodeId, Pair>,
    sent: u64,
    unsent: Batch,
}

/// All that a sign needs, so that it costs one lookup.
struct Pair {
    key: [u8; 16],
    address: SocketAddr,
    heard: u64,
    /// Since the roster last changed.
    used: bool,
}

impl Signs {
    pub fn bind(me: NodeId, secret: [u8; 32], address: SocketAddr) -> io::Result<Self> {
        let socket = datagrams::bind(address)?;
        SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let (secret, pairs) = (secret.into(), FxHashMap::default());
        Ok(Self { me, secret, socket, pairs, sent: 0, unsent: Batch::default() })
    }

    pub fn public_key(&self) -> [u8; 32] {
        PublicKey::from(&self.secret).to_bytes()
    }

    /// Sends what `encode` appends by the next `flush`, unless `to` is unknown.
    pub fn send(&mut self, to: NodeId, peers: &mut Peers, encode: impl FnOnce(&mut Vec<u8>)) {
        let Some(&mut Pair { key, address, .. }) = self.pair(to, peers) else { return };
        if self.unsent.is_full() {
            self.flush();
        }
        self.sent += 1;
        let header = [self.me.0, to.0, self.sent].map(u64::to_le_bytes);
        self.unsent.push(address, |bytes| {
            let start = bytes.len();
            bytes.extend(header.as_flattened());
            encode(bytes);
            bytes.extend(tag(&key, &bytes[start..]));
        });
    }

    pub fn flush(&mut self) {
        self.unsent.send(&self.socket);
    }

    /// Passes on every genuine sign that is waiting.
    pub fn drain(&mut self, peers: &mut Peers, mut each: impl FnMut(NodeId, &[u8])) {
        let mut buffers = datagrams::Buffers::default();
        for _ in 0..BATCHES_MAX {
            match buffers.receive(&self.socket) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(_) => continue,
            }
            for datagram in buffers.iter() {
                if let Some((from, sign)) = self.verify(datagram, peers) {
                    each(from, sign);
                }
            }
            if !buffers.is_full() {
                return;
            }
        }
    }

    /// Lets `change` update the peers, having told them which are in use, and follows suit.
    pub fn follow<T>(&mut self, peers: &mut Peers, change: impl FnOnce(&mut Peers) -> T) -> T {
        for (&node, pair) in &mut self.pairs {
            if std::mem::take(&mut pair.used) {
                peers.find(node);
            }
        }
        let result = change(peers);
        self.pairs.retain(|&node, _| peers.knows(node));
        result
    }

    fn verify<'a>(&mut self, datagram: &'a [u8], peers: &mut Peers) -> Option<(NodeId, &'a [u8])> {
        let (signed, their_tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
        let (from, rest) = signed.split_first_chunk()?;
        let (to, rest) = rest.split_first_chunk()?;
        let (number, sign) = rest.split_first_chunk()?;
        let [from, to, number] = [*from, *to, *number].map(u64::from_le_bytes);
        if NodeId(to) != self.me {
            return None;
        }
        let pair = self.pair(NodeId(from), peers)?;
        let [ours, theirs] = [tag(&pair.key, signed), *their_tag].map(u128::from_le_bytes);
        if !bool::from(ours.ct_eq(&theirs)) || number <= pair.heard {
            return None;
        }
        pair.heard = number;
        Some((NodeId(from), sign))
    }

    fn pair(&mut self, node: NodeId, peers: &mut Peers) -> Option<&mut Pair> {
        let pair = match self.pairs.entry(node) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(vacant) => {
                let entry = peers.find(node)?;
                let shared = self.secret.diffie_hellman(&entry.sign_key.into());
                let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, &[]).extract(shared.as_bytes());
                let mut key = [0; 32];
                let expanded = secret.expand(&[b"driftline signs of life"], hkdf::HKDF_SHA256);
                expanded.ok()?.fill(&mut key).ok()?;
                let key = *key.first_chunk()?;
                vacant.insert(Pair { key, address: entry.address, heard: 0, used: true })
            }
        };
        pair.used = true;
        Some(pair)
    }
}

/// SipHash is a MAC made for short messages, and its key takes a twentieth of the room of HMAC's.
fn tag(key: &[u8; 16], message: &[u8]) -> [u8; TAG_BYTES] {
    SipHasher24::new_with_key(key).hash(message).as_bytes()
}

/// Lets a fuzzer send node 0 a datagram, which must be heard only if node 1 has signed it.
pub fn datagram(bytes: &[u8]) {
    let (me, peer, address) = (NodeId(0), NodeId(1), ([127, 0, 0, 1], 0).into());
    let mut signs = Signs::bind(me, [1; 32], address).expect("loopback has a free port");
    let key = *b"a secret for two";
    let signed = [bytes, &tag(&key, bytes)].concat();
    signs.pairs.insert(peer, Pair { key, address, heard: 0, used: true });
    let peers = &mut Peers::default();
    assert_eq!(signs.verify(bytes, peers), None);
    if let Some((from, sign)) = signs.verify(&signed, peers) {
        assert_eq!(from, peer);
        _ = driftline_core::Sign::decode(sign);
        assert_eq!(signs.verify(&signed, peers), None, "it was replayed");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: usize = 128;

    fn node(id: u64, secret: u8, peers: &mut Peers) -> Signs {
        let signs = Signs::bind(NodeId(id), [secret; 32], ([127, 0, 0, 1], 0).into()).unwrap();
        peers.meet(driftline_arbiter::Entry {
            duty: Default::default(),
            id: NodeId(id),
            name: format!("n{id}"),
            zone: String::new(),
            address: signs.socket.local_addr().unwrap(),
            sign_key: signs.public_key(),
        });
        signs
    }

    fn datagram(from: &mut Signs, to: u64, peers: &mut Peers) -> Vec<u8> {
        from.send(NodeId(to), peers, |into| into.extend(b"alive"));
        std::mem::take(&mut from.unsent).iter().next().unwrap().1.to_vec()
    }

    #[test]
    fn only_a_genuine_sign_is_heard_and_only_once() {
        let peers = &mut Peers::default();
        let [mut a, mut b, mut c] = [1, 2, 3].map(|id| node(id, id as u8 * 8, peers));
        let mut impostor = node(1, 99, &mut Peers::default());
        let genuine = datagram(&mut a, 2, peers);

        assert_eq!(b.verify(&datagram(&mut impostor, 2, peers), peers), None);
        assert_eq!(c.verify(&genuine, peers), None, "it was meant for another");
        assert_eq!(a.verify(&genuine, peers), None, "it was reflected");
        for index in 0..genuine.len() {
            let mut altered = genuine.clone();
            altered[index] ^= 1;
            assert_eq!(b.verify(&altered, peers), None);
            assert_eq!(b.verify(&genuine[..index], peers), None);
        }
        assert_eq!(b.verify(&genuine, peers), Some((NodeId(1), &b"alive"[..])));
        assert_eq!(b.verify(&genuine, peers), None, "it was replayed");
    }

    #[test]
    fn an_unsendable_sign_does_not_stop_the_rest() {
        let peers = &mut Peers::default();
        let [mut a, mut b] = [1, 2].map(|id| node(id, id as u8 * 8, peers));
        a.unsent.push(SocketAddr::from(([127, 0, 0, 1], 0)), |bytes| bytes.push(0));
        for _ in 0..=BATCH {
            a.send(NodeId(2), peers, |into| into.push(7));
        }
        a.flush();

        let (mut heard, started) = (0, std::time::Instant::now());
        while heard <= BATCH {
            assert!(started.elapsed().as_secs() < 10, "heard only {heard}");
            b.drain(peers, |_, _| heard += 1);
        }
    }
}
