//! AWS-LC's AES-256-GCM, with a context that takes one key after another.
//!
//! `aws_lc_rs` allocates a context for each key, and wipes and frees the last. Nearly every packet of a large cluster
//! has another key, and finds all of that memory cold.

use std::ptr::{null, null_mut};

use aws_lc_sys::{
    EVP_AEAD, EVP_AEAD_CTX, EVP_AEAD_CTX_init, EVP_AEAD_CTX_open_gather, EVP_AEAD_CTX_seal_scatter,
    EVP_aead_aes_256_gcm,
};

const TAG_BYTES: usize = 16;

/// The context of this cipher owns no other memory, so it needs no cleaning up. It is boxed since it must not move.
pub(crate) struct Gcm {
    cipher: *const EVP_AEAD,
    context: Box<EVP_AEAD_CTX>,
}

impl Gcm {
    pub fn new(key: &[u8; 32]) -> Self {
        // SAFETY: it takes nothing, and returns a table that lasts for ever.
        let mut gcm = Self { cipher: unsafe { EVP_aead_aes_256_gcm() }, context: Box::default() };
        gcm.set_key(key);
        gcm
    }

    pub fn set_key(&mut self, key: &[u8; 32]) {
        // SAFETY: it reads the key, whose length is given, and fills the context.
        let is_set = unsafe {
            EVP_AEAD_CTX_init(&mut *self.context, self.cipher, key.as_ptr(), key.len(), TAG_BYTES, null_mut())
        };
        assert_eq!(is_set, 1, "the key has 256 bits");
    }

    /// Encrypts in place, and returns the tag.
    pub fn seal(&self, nonce: &[u8; 12], bytes: &mut [u8]) -> [u8; TAG_BYTES] {
        let (mut tag, mut tag_bytes, start) = ([0; TAG_BYTES], 0, bytes.as_mut_ptr());
        // SAFETY: each pointer comes with its length, and the output may be the input.
        let is_sealed = unsafe {
            EVP_AEAD_CTX_seal_scatter(&*self.context, start, tag.as_mut_ptr(), &mut tag_bytes, TAG_BYTES, nonce.as_ptr(), nonce.len(), start, bytes.len(), null(), 0, null(), 0)
        };
        assert_eq!((is_sealed, tag_bytes), (1, TAG_BYTES), "no packet is too long for AES-GCM");
        tag
    }

    /// Decrypts in place what ends with its tag, unless that is wrong.
    pub fn open<'a>(&self, nonce: &[u8; 12], sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        let (bytes, tag) = sealed.split_last_chunk_mut::<TAG_BYTES>()?;
        let start = bytes.as_mut_ptr();
        // SAFETY: as in `seal`.
        let is_genuine = unsafe {
            EVP_AEAD_CTX_open_gather(&*self.context, start, nonce.as_ptr(), nonce.len(), start, bytes.len(), tag.as_ptr(), TAG_BYTES, null(), 0)
        };
        (is_genuine == 1).then_some(bytes)
    }
}
