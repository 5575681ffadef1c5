//! The cryptography that channels and heartbeats share: X25519, and the kernel's random numbers.

use std::io;

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};

pub(crate) const KEY_BYTES: usize = 32;

pub(crate) struct KeyPair {
    private: PrivateKey,
    pub public: [u8; KEY_BYTES],
}

impl KeyPair {
    pub fn new(secret: [u8; KEY_BYTES]) -> Self {
        let private = PrivateKey::from_private_key(&X25519, &secret).expect("any bytes are a key");
        let public = private.compute_public_key().expect("every key has a public half");
        Self { public: public.as_ref().try_into().expect("it is as long as the secret"), private }
    }

    /// The secret that the two share. A key of low order has none, since anyone could compute it.
    pub fn agree(&self, theirs: &[u8; KEY_BYTES]) -> Option<[u8; KEY_BYTES]> {
        let theirs = UnparsedPublicKey::new(&X25519, theirs);
        agreement::agree(&self.private, theirs, (), |shared| shared.try_into().map_err(drop)).ok()
    }
}

pub(crate) fn random<const BYTES: usize>() -> io::Result<[u8; BYTES]> {
    let mut drawn = [0; BYTES];
    getrandom::fill(&mut drawn).map_err(|_| io::Error::other("no source of random numbers"))?;
    Ok(drawn)
}
