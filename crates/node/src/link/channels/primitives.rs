//! The handshake's primitives, from AWS-LC. The curve is most of a first contact's cost, and `snow`'s own
//! is several times slower.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::digest::{self, SHA256};
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};

use crate::crypto::{KEY_BYTES, KeyPair};

pub(super) struct Primitives;

struct Kernel;

#[derive(Default)]
struct Curve {
    secret: [u8; KEY_BYTES],
    pair: Option<KeyPair>,
}

/// It gathers its input. A handshake takes forty hashes, and AWS-LC allocates for each that it takes in parts.
#[derive(Default)]
struct Sha256(Vec<u8>);

#[derive(Default)]
struct AesGcm([u8; KEY_BYTES]);

pub(super) fn expand(key: &[u8; KEY_BYTES]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("it has 256 bits"))
}

pub(super) fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[NONCE_LEN - size_of::<u64>()..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

impl CryptoResolver for Primitives {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Kernel))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        matches!(choice, DHChoice::Curve25519).then(|| Box::new(Curve::default()) as _)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        matches!(choice, HashChoice::SHA256).then(|| Box::new(Sha256::default()) as _)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        matches!(choice, CipherChoice::AESGCM).then(|| Box::new(AesGcm::default()) as _)
    }
}

impl Random for Kernel {
    fn try_fill_bytes(&mut self, into: &mut [u8]) -> Result<(), Error> {
        getrandom::fill(into).map_err(|_| Error::Rng)
    }
}

impl Dh for Curve {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, secret: &[u8]) {
        self.secret.copy_from_slice(secret);
        self.pair = Some(KeyPair::new(self.secret));
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut secret = [0; KEY_BYTES];
        random.try_fill_bytes(&mut secret)?;
        self.set(&secret);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        self.pair.as_ref().map_or(&[0; KEY_BYTES], |pair| &pair.public)
    }

    fn privkey(&self) -> &[u8] {
        &self.secret
    }

    fn dh(&self, theirs: &[u8], into: &mut [u8]) -> Result<(), Error> {
        let keys = self.pair.as_ref().zip(theirs.first_chunk());
        let shared = keys.and_then(|(ours, theirs)| ours.agree(theirs)).ok_or(Error::Dh)?;
        into[..KEY_BYTES].copy_from_slice(&shared);
        Ok(())
    }
}

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        SHA256.block_len()
    }

    fn hash_len(&self) -> usize {
        SHA256.output_len()
    }

    fn reset(&mut self) {
        self.0.clear();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.extend(data);
    }

    fn result(&mut self, into: &mut [u8]) {
        into[..SHA256.output_len()].copy_from_slice(digest::digest(&SHA256, &self.0).as_ref());
    }
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &[u8; KEY_BYTES]) {
        self.0 = *key;
    }

    fn encrypt(&self, number: u64, context: &[u8], plain: &[u8], into: &mut [u8]) -> usize {
        let mut sealed = plain.to_vec();
        expand(&self.0)
            .seal_in_place_append_tag(nonce(number), Aad::from(context), &mut sealed)
            .expect("no message is too long for AES-GCM");
        into[..sealed.len()].copy_from_slice(&sealed);
        sealed.len()
    }

    fn decrypt(
        &self,
        number: u64,
        context: &[u8],
        sealed: &[u8],
        into: &mut [u8],
    ) -> Result<usize, Error> {
        let mut bytes = sealed.to_vec();
        let opened = expand(&self.0).open_in_place(nonce(number), Aad::from(context), &mut bytes);
        let plain = opened.map_err(|_| Error::Decrypt)?;
        into.get_mut(..plain.len()).ok_or(Error::Decrypt)?.copy_from_slice(plain);
        Ok(plain.len())
    }
}
