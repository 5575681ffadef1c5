//! The authentication of datagrams.
//!
//! Each run of a node draws an X25519 key, and publishes the public half in the roster. So any two
//! members of a cluster share a secret without having spoken, and no third node has it.
//!
//! A datagram is its kind, the sender's id, the receiver's id, a rising number, the body, and the 128-bit
//! SipHash-2-4 of all those. Each number is accepted once, and only if few later ones came before it.
//!
//! The epoch in a probe or an answer may pass through third nodes, so it has a tag of its own, with the
//! key of its two ends. To replay it does no harm, since epochs only rise.

use std::collections::hash_map;
use std::net::SocketAddr;
use std::sync::Arc;

use aws_lc_rs::hkdf;
use driftline_arbiter::Entry;
use driftline_core::NodeId;
use driftline_mesh::{Datagram, Statement};
use rustc_hash::FxHashMap;
use siphasher::sip128::SipHasher24;
use subtle::ConstantTimeEq;

use super::datagrams::Batch;
use super::from_mesh;
use crate::crypto::KeyPair;

/// Three sockets share the port, and the kernel chooses one by the first byte. Channels have that with its top bit
/// set, and each kind here is the number of its socket.
const URGENT: u8 = 0;
const CAN_WAIT: u8 = 2;
const TAG_BYTES: usize = 16;
pub(super) const OVERHEAD_BYTES: usize = 1 + 3 * size_of::<u64>() + TAG_BYTES;
/// A datagram that this many have overtaken cannot be told from a replay. Heartbeats overtake probes in a queue.
const NUMBERS_KEPT: usize = 16;
/// Set in the number of a datagram that goes by TCP. UDP overtakes those, and knocks overtake each
/// other, so they are counted apart and more of them are kept.
const BY_TCP: u64 = 1 << 63;
const TCP_NUMBERS_KEPT: usize = 64;

pub(crate) struct Keys {
    pub(super) me: NodeId,
    secret: KeyPair,
    nodes: FxHashMap<NodeId, Arc<Entry>>,
    /// A key takes tens of microseconds to derive, so that waits until it is needed.
    pairs: FxHashMap<NodeId, Pair>,
    sent: u64,
}

struct Pair {
    key: [u8; 16],
    entry: Arc<Entry>,
    /// The highest numbers that have been accepted.
    heard: [u64; NUMBERS_KEPT],
    /// The same by TCP, which few pairs ever use.
    heard_by_tcp: Vec<u64>,
}

impl Pair {
    fn new(key: [u8; 16], entry: Arc<Entry>) -> Self {
        Self { key, entry, heard: [0; NUMBERS_KEPT], heard_by_tcp: Vec::new() }
    }

    fn seal(
        &self,
        kind: u8,
        header: [u64; 3],
        bytes: &mut Vec<u8>,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = bytes.len();
        bytes.push(kind);
        bytes.extend(header.map(u64::to_le_bytes).as_flattened());
        encode(bytes);
        bytes.extend(tag(&self.key, &bytes[start..]));
    }

    /// Notes the number, unless it has been accepted before or may have been.
    fn accept(&mut self, number: u64) -> Option<()> {
        let heard = if number & BY_TCP == 0 {
            &mut self.heard[..]
        } else {
            self.heard_by_tcp.resize(TCP_NUMBERS_KEPT, 0);
            &mut self.heard_by_tcp[..]
        };
        let is_new = !heard.contains(&number);
        *heard.iter_mut().min().filter(|lowest| is_new && **lowest < number)? = number;
        Some(())
    }
}

impl Keys {
    pub fn new(me: NodeId, secret: [u8; 32]) -> Self {
        let (nodes, pairs) = Default::default();
        Self { me, secret: KeyPair::new(secret), nodes, pairs, sent: 0 }
    }

    pub fn public_key(&self) -> [u8; 32] {
        self.secret.public
    }

    /// Learns of a node, or forgets it.
    pub fn update(&mut self, node: NodeId, entry: Option<Arc<Entry>>) {
        if let Some(entry) = entry {
            // A caller may have claimed this id, with a key of its own, before the roster named it.
            if self.pairs.get(&node).is_some_and(|pair| pair.entry.sign_key != entry.sign_key) {
                self.pairs.remove(&node);
            }
            self.nodes.insert(node, entry);
        } else {
            self.nodes.remove(&node);
            self.pairs.remove(&node);
        }
    }

    /// Adds a datagram whose body `encode` appends, unless `to` is unknown.
    pub(super) fn seal(
        &mut self,
        to: NodeId,
        can_wait: bool,
        batch: &mut Batch,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        self.sent += 1;
        let header = [self.me.0, to.0, self.sent];
        let Some(pair) = self.pair(to) else { return };
        let kind = if can_wait { CAN_WAIT } else { URGENT };
        batch.push(pair.entry.address, |bytes| pair.seal(kind, header, bytes, encode));
    }

    /// The node's address, and the datagram as it is sent there by TCP.
    pub(super) fn seal_for_tcp(
        &mut self,
        to: NodeId,
        datagram: &Datagram,
    ) -> Option<(SocketAddr, Vec<u8>)> {
        self.sent += 1;
        let (header, mut bytes) = ([self.me.0, to.0, self.sent | BY_TCP], Vec::new());
        let pair = self.pair(to)?;
        pair.seal(URGENT, header, &mut bytes, |into| datagram.encode(into));
        Some((pair.entry.address, bytes))
    }

    /// The sender and the body, if the datagram is genuine and new.
    pub(super) fn open<'a>(&mut self, datagram: &'a [u8]) -> Option<(NodeId, &'a [u8])> {
        let (signed, their_tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
        let [URGENT | CAN_WAIT, rest @ ..] = signed else { return None };
        let (from, rest) = rest.split_first_chunk()?;
        let (to, rest) = rest.split_first_chunk()?;
        let (number, body) = rest.split_first_chunk()?;
        let [from, to, number] = [*from, *to, *number].map(u64::from_le_bytes);
        if NodeId(to) != self.me {
            return None;
        }
        let pair = self.pair(NodeId(from))?;
        let [ours, theirs] = [tag(&pair.key, signed), *their_tag].map(u128::from_le_bytes);
        if !bool::from(ours.ct_eq(&theirs)) {
            return None;
        }
        pair.accept(number)?;
        Some((NodeId(from), body))
    }

    /// Tags the datagram's statement, if this node is its author.
    pub(super) fn vouch_for(&mut self, datagram: &mut Datagram) {
        if let Some(statement) = datagram.statement().filter(|it| from_mesh(it.author) == self.me)
            && let Some(pair) = self.pair(from_mesh(statement.addressee))
        {
            *statement.tag = statement_tag(&pair.key, &statement);
        }
    }

    /// Voids the epoch of a statement for this node that `from` has passed on and its author has not tagged.
    pub(super) fn verify(&mut self, from: NodeId, datagram: &mut Datagram) {
        let Some(statement) = datagram.statement() else { return };
        let author = from_mesh(statement.author);
        let is_genuine =
            |pair: &mut Pair| statement_tag(&pair.key, &statement).ct_eq(statement.tag).into();
        let is_passed_on = from_mesh(statement.addressee) == self.me && author != from;
        if is_passed_on && !self.pair(author).is_some_and(is_genuine) {
            datagram.ignore_epoch();
        }
    }

    fn pair(&mut self, node: NodeId) -> Option<&mut Pair> {
        Some(match self.pairs.entry(node) {
            hash_map::Entry::Occupied(known) => known.into_mut(),
            hash_map::Entry::Vacant(vacant) => {
                let entry = self.nodes.get(&node)?.clone();
                let shared = self.secret.agree(&entry.sign_key)?;
                let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, &[]).extract(&shared);
                let mut key = [0; 32];
                let expanded = secret.expand(&[b"driftline heartbeats"], hkdf::HKDF_SHA256);
                expanded.ok()?.fill(&mut key).ok()?;
                vacant.insert(Pair::new(*key.first_chunk()?, entry))
            }
        })
    }
}

/// SipHash is a MAC made for short messages, and its key takes a twentieth of the room of HMAC's.
fn tag(key: &[u8; 16], message: &[u8]) -> [u8; TAG_BYTES] {
    SipHasher24::new_with_key(key).hash(message).as_bytes()
}

/// The zero stands where a datagram has its number, which is never that, so neither passes for the other.
fn statement_tag(key: &[u8; 16], statement: &Statement) -> [u8; TAG_BYTES] {
    let Statement { author, addressee, epoch, .. } = statement;
    let words = [author.0, addressee.0, 0, epoch.session.into(), epoch.link.into()];
    tag(key, words.map(u64::to_le_bytes).as_flattened())
}

/// Lets a fuzzer send node 0 a datagram, which must be heard only if node 1 has signed it.
pub fn datagram(bytes: &[u8]) {
    let (mut keys, peer) = (Keys::new(NodeId(0), [1; 32]), NodeId(1));
    let key = *b"a secret for two";
    let signed = [bytes, &tag(&key, bytes)].concat();
    keys.pairs.insert(peer, Pair::new(key, sample_entry(&keys)));
    assert_eq!(keys.open(bytes), None);
    if let Some((from, body)) = keys.open(&signed) {
        assert_eq!(from, peer);
        _ = driftline_mesh::Datagram::decode(body);
        assert_eq!(keys.open(&signed), None, "it was replayed");
    }
}

fn sample_entry(keys: &Keys) -> Arc<Entry> {
    let (name, zone, duty) = Default::default();
    let (address, sign_key) = (([127, 0, 0, 1], 1).into(), keys.public_key());
    Arc::new(Entry {
        id: keys.me,
        name,
        zone,
        address,
        sign_key,
        give_up: Default::default(),
        certificate: Default::default(),
        duty,
    })
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn nodes() -> [Keys; 3] {
        let mut nodes = [1, 2, 3].map(|id| Keys::new(NodeId(id), [id as u8 * 8; 32]));
        for entry in nodes.each_ref().map(sample_entry) {
            nodes.iter_mut().for_each(|node| node.update(entry.id, Some(entry.clone())));
        }
        nodes
    }

    fn datagram(from: &mut Keys, to: u64) -> Vec<u8> {
        let mut batch = Batch::default();
        from.seal(NodeId(to), false, &mut batch, |into| into.extend(b"alive"));
        batch.iter().next().unwrap().1.to_vec()
    }

    #[test]
    fn only_a_genuine_datagram_is_heard_and_only_once() {
        let [mut a, mut b, mut c] = nodes();
        let mut impostor = Keys::new(a.me, [99; 32]);
        impostor.update(b.me, Some(sample_entry(&b)));
        let genuine = datagram(&mut a, 2);

        assert_eq!(b.open(&datagram(&mut impostor, 2)), None);
        assert_eq!(c.open(&genuine), None, "it was meant for another");
        assert_eq!(a.open(&genuine), None, "it was reflected");
        for index in 0..genuine.len() {
            let mut altered = genuine.clone();
            altered[index] ^= 1;
            assert_eq!(b.open(&altered), None);
            assert_eq!(b.open(&genuine[..index]), None);
        }
        assert_eq!(b.open(&genuine), Some((NodeId(1), &b"alive"[..])));
        assert_eq!(b.open(&genuine), None, "it was replayed");
    }

    #[test]
    fn the_key_of_an_impostor_gives_way_to_that_of_the_node() {
        let [mut a, mut b, _] = nodes();
        let mut impostor = Keys::new(a.me, [99; 32]);
        impostor.update(b.me, Some(sample_entry(&b)));
        b.update(a.me, Some(sample_entry(&impostor)));
        assert!(b.open(&datagram(&mut impostor, 2)).is_some());

        b.update(a.me, Some(sample_entry(&a)));
        assert_eq!(b.open(&datagram(&mut impostor, 2)), None);
        assert!(b.open(&datagram(&mut a, 2)).is_some());
    }

    /// The probe with which node 1 tells node 2 that their link has ended.
    pub fn news_of_a_reset() -> Datagram {
        let [me, peer] = [1, 2].map(driftline_mesh::NodeId);
        let (now, roster) = (driftline_mesh::Time(0), driftline_mesh::Roster::new([]));
        let mut mesh = driftline_mesh::Mesh::new(now, me, roster.into(), driftline_mesh::DEADLINE);
        mesh.use_link(now, peer);
        mesh.release(now, peer);
        mesh.on_time(now);
        mesh.poll_datagram().unwrap().1
    }

    #[test]
    fn a_relay_can_pass_an_epoch_on_but_cannot_make_one_up() {
        let [mut origin, mut target, mut relay] = nodes();
        let mut is_believed = |mut probe: Datagram| {
            target.verify(NodeId(3), &mut probe);
            probe.statement().unwrap().epoch != Default::default()
        };
        let (mut genuine, mut forged) = (news_of_a_reset(), news_of_a_reset());
        origin.vouch_for(&mut genuine);
        relay.me = origin.me;
        relay.vouch_for(&mut forged);

        assert!(is_believed(genuine));
        assert!(!is_believed(forged) && !is_believed(news_of_a_reset()));
    }

    #[test]
    fn a_datagram_may_be_overtaken_but_never_replayed() {
        let [mut a, mut b, _] = nodes();
        let sent: Vec<_> = (0..9).map(|_| datagram(&mut a, 2)).collect();
        assert!([2, 1, 0, 3, 5, 4, 8, 7, 6].iter().all(|&index| b.open(&sent[index]).is_some()));
        assert!(sent.iter().all(|datagram| b.open(datagram).is_none()));
    }
}
