//! The sealing of a channel's packets, with keys that need no handshake.
//!
//! Each run of a node draws an X25519 key, publishes the public half in the roster, and endorses it
//! with its certificate. As in NaCl's `box`, two nodes agree on a secret from those keys alone. HKDF
//! makes of that one key for each epoch of the pair, under which packets are sealed with AES-GCM.
//!
//! The roster alone is not believed. Nothing of a link's stream is sent or taken under a key until the
//! peer's endorsement of the public half has been checked, which for a first contact takes a round trip.
//!
//! A nonce is the sender's side of the pair and a number that its node uses once in its run.
//!
//! | bytes | |
//! | --- | --- |
//! | 1 | `Kind`, by which the kernel also tells these from the mesh's own datagrams |
//! | 8, 8, 8 | The sender, the epoch and the number |
//! | | The body, encrypted |
//! | 16 | The tag, which covers all of the above |

use driftline_arbiter::Entry;
use driftline_core::NodeId;
use driftline_mesh::{Epoch, PACKET_BYTES_MAX};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce};
use ring::{digest, hkdf};
use rustc_hash::FxHashMap;
use x25519_dalek::StaticSecret;

const HEADER_BYTES: usize = 25;
const TAG_BYTES: usize = 16;
pub(super) const SEALED_BYTES_MAX: usize = HEADER_BYTES + PACKET_BYTES_MAX + TAG_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// The body is the sender's `Endorsement`.
    Introduction = 0xd0,
    Packet = 0xd1,
}

/// What a sealed datagram claims.
#[derive(Clone, Copy)]
pub(super) struct Envelope {
    pub kind: Kind,
    pub from: NodeId,
    pub epoch: Epoch,
    number: u64,
}

pub(super) struct Keyring {
    me: NodeId,
    secret: StaticSecret,
    /// None is ever dropped. A peer that the mesh has forgotten starts again from the first epoch,
    /// and its old packets could then be replayed.
    pairs: FxHashMap<NodeId, Pair>,
    sealed: u64,
}

struct Pair {
    /// A run has one key. If the roster later shows another, one of the two is forged.
    public: [u8; 32],
    /// It takes tens of microseconds to work out.
    secret: [u8; 32],
    /// The digest of an endorsement of `public` that has been checked, which takes longer still.
    endorsement: Option<[u8; 16]>,
    /// The latest epoch that has had a channel.
    spent: Option<Epoch>,
}

/// The key of one link.
pub(super) struct Key {
    cipher: LessSafeKey,
    pub epoch: Epoch,
    /// The peer's public key was already known to be its own when this one was made.
    pub is_endorsed: bool,
    is_lower: bool,
}

impl Envelope {
    pub fn read(datagram: &[u8]) -> Option<Self> {
        let ([kind], rest) = datagram.split_first_chunk()?;
        let kind = [Kind::Introduction, Kind::Packet].into_iter().find(|&it| it as u8 == *kind)?;
        let [from, epoch, number] = rest.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let epoch = Epoch { session: (epoch >> 32) as u32, link: epoch as u32 };
        Some(Self { kind, from: NodeId(from), epoch, number })
    }
}

impl Keyring {
    pub fn new(me: NodeId, secret: [u8; 32]) -> Self {
        Self { me, secret: secret.into(), pairs: FxHashMap::default(), sealed: 0 }
    }

    /// `None` if that epoch has had its channel, or the peer's public key is worthless.
    pub fn key(&mut self, peer: &Entry, epoch: Epoch) -> Option<Key> {
        if !self.pairs.contains_key(&peer.id) {
            let shared = self.secret.diffie_hellman(&peer.sign_key.into());
            let secret = shared.was_contributory().then(|| shared.to_bytes())?;
            let pair = Pair { public: peer.sign_key, secret, endorsement: None, spent: None };
            self.pairs.insert(peer.id, pair);
        }
        let pair = Some(&self.pairs[&peer.id]).filter(|pair| pair.spent < Some(epoch))?;
        let (lower, higher) = (self.me.min(peer.id), self.me.max(peer.id));
        let context = [lower.0, higher.0, packed(epoch)].map(u64::to_le_bytes);
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, &[]).extract(&pair.secret);
        let info = [b"driftline channel", context.as_flattened()];
        let cipher = LessSafeKey::new(secret.expand(&info, &AES_128_GCM).ok()?.into());
        let (is_endorsed, is_lower) = (pair.endorsement.is_some(), self.me == lower);
        (lower != higher).then_some(Key { cipher, epoch, is_endorsed, is_lower })
    }

    /// Whether these bytes endorse the public key from which the peer's keys are made. `holds` is
    /// asked that, unless it has said so before.
    pub fn is_endorsed_by(
        &mut self,
        peer: NodeId,
        endorsement: &[u8],
        holds: impl FnOnce(&[u8; 32]) -> bool,
    ) -> bool {
        let Some(pair) = self.pairs.get_mut(&peer) else { return false };
        let digest = digest::digest(&digest::SHA256, endorsement).as_ref().first_chunk().copied();
        if pair.endorsement != digest && holds(&pair.public) {
            pair.endorsement = digest;
        }
        pair.endorsement == digest
    }

    /// Some certificates may no longer hold.
    pub fn doubt_endorsements(&mut self) {
        self.pairs.values_mut().for_each(|pair| pair.endorsement = None);
    }

    /// A channel has begun with this key, and no other may.
    pub fn spend(&mut self, peer: NodeId, key: &Key) {
        self.pairs.get_mut(&peer).expect("the key came from here").spent = Some(key.epoch);
    }

    /// Appends a datagram whose body `encode` appends, unless that says that there is none.
    pub fn seal(
        &mut self,
        key: &Key,
        kind: Kind,
        into: &mut Vec<u8>,
        encode: impl FnOnce(&mut Vec<u8>) -> bool,
    ) -> bool {
        let start = into.len();
        into.push(kind as u8);
        into.extend(
            [self.me.0, packed(key.epoch), self.sealed].map(u64::to_le_bytes).as_flattened(),
        );
        if !encode(into) {
            into.truncate(start);
            return false;
        }
        let (header, body) = into[start..].split_at_mut(HEADER_BYTES);
        let nonce = nonce(key.is_lower, self.sealed);
        self.sealed += 1;
        let tag = key.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        into.extend_from_slice(tag.expect("a packet is not too long to seal").as_ref());
        true
    }
}

impl Key {
    /// The body, if the datagram is genuine. `envelope` is what was read from it.
    pub fn open<'a>(&self, envelope: Envelope, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (header, sealed) = datagram.split_at_mut(HEADER_BYTES);
        let nonce = nonce(!self.is_lower, envelope.number);
        self.cipher.open_in_place(nonce, Aad::from(header), sealed).ok().map(|body| &*body)
    }
}

fn packed(epoch: Epoch) -> u64 {
    u64::from(epoch.session) << 32 | u64::from(epoch.link)
}

fn nonce(is_lower: bool, number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[0] = is_lower.into();
    bytes[4..].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use x25519_dalek::PublicKey;

    use super::*;

    fn node(id: u64, secret: u8) -> (Keyring, Entry) {
        let keyring = Keyring::new(NodeId(id), [secret; 32]);
        let (name, zone, duty, certificate, protocol) = Default::default();
        let (address, sign_key) =
            (([127, 0, 0, 1], 1).into(), PublicKey::from(&keyring.secret).to_bytes());
        (
            keyring,
            Entry { id: NodeId(id), name, zone, address, sign_key, certificate, duty, protocol },
        )
    }

    fn sealed(from: &mut Keyring, to: &Entry, epoch: Epoch) -> Vec<u8> {
        let (key, mut datagram) = (from.key(to, epoch).unwrap(), Vec::new());
        from.seal(&key, Kind::Packet, &mut datagram, |into| {
            into.extend(b"a secret");
            true
        });
        datagram
    }

    fn opens(key: &Key, datagram: &[u8]) -> bool {
        let envelope = Envelope::read(datagram);
        envelope.is_some_and(|it| key.open(it, &mut datagram.to_vec()) == Some(b"a secret"))
    }

    #[test]
    fn only_a_genuine_packet_opens_and_only_for_its_receiver_and_epoch() {
        let [(mut a, entry_a), (mut b, entry_b), (mut c, _), (mut impostor, _)] =
            [node(1, 8), node(2, 16), node(3, 24), node(1, 32)];
        let (epoch, next) = (Epoch::default(), Epoch { session: 0, link: 1 });
        let (genuine, key) = (sealed(&mut a, &entry_b, epoch), b.key(&entry_a, epoch).unwrap());
        assert!(opens(&key, &genuine) && !genuine.windows(6).any(|bytes| bytes == b"secret"));
        assert_ne!(sealed(&mut a, &entry_b, epoch)[HEADER_BYTES..], genuine[HEADER_BYTES..]);

        assert!(!opens(&key, &sealed(&mut impostor, &entry_b, epoch)));
        assert!(!opens(&c.key(&entry_a, epoch).unwrap(), &genuine), "it was meant for another");
        assert!(!opens(&a.key(&entry_b, epoch).unwrap(), &genuine), "it was reflected");
        assert!(!opens(&b.key(&entry_a, next).unwrap(), &genuine), "it is of another link");
        for index in 0..genuine.len() {
            let mut altered = genuine.clone();
            altered[index] ^= 1;
            assert!(!opens(&key, &altered) && !opens(&key, &genuine[..index]));
        }
        b.spend(a.me, &key);
        assert!(b.key(&entry_a, epoch).is_none() && b.key(&entry_a, next).is_some());
    }

    #[test]
    fn a_key_that_the_roster_once_showed_cannot_borrow_the_endorsement_of_the_true_one() {
        let [(_, genuine), (_, forged), (mut ours, _)] = [node(1, 8), node(1, 32), node(2, 16)];
        let epoch = Epoch::default();
        assert!(!ours.key(&forged, epoch).unwrap().is_endorsed);
        assert!(!ours.is_endorsed_by(genuine.id, b"genuine", |key| *key == genuine.sign_key));
        assert!(!ours.key(&genuine, epoch).unwrap().is_endorsed);
    }

    #[test]
    fn an_endorsement_is_checked_once_until_it_is_doubted() {
        let [(_, peer), (mut ours, _)] = [node(1, 8), node(2, 16)];
        let is_endorsed =
            |ours: &mut Keyring| ours.key(&peer, Epoch::default()).unwrap().is_endorsed;
        assert!(!is_endorsed(&mut ours) && ours.is_endorsed_by(peer.id, b"good", |_| true));
        assert!(is_endorsed(&mut ours) && ours.is_endorsed_by(peer.id, b"good", |_| false));
        assert!(!ours.is_endorsed_by(peer.id, b"another", |_| false));
        ours.doubt_endorsements();
        assert!(!is_endorsed(&mut ours) && !ours.is_endorsed_by(peer.id, b"good", |_| false));
    }
}
