//! What the source and the target say through the tunnel. Each message is a 32-bit length and its encoding.

use std::io::{self, Read, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::memory::{Layout, Ranges};

/// The most pages behind one order. Both ends' buffers then stay in a processor's cache.
pub(crate) const CHUNK_PAGES: u64 = 64;
const MESSAGE_BYTES_MAX: u32 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// The first. A program keeps addresses in the vDSO, so the target's must have the same digest.
    Vdso(u64),
    /// A message with a `State` follows.
    State,
    Layout(i32, Box<Layout>),
    /// All the processes together own so many pages.
    Size(u64),
    /// Their bytes follow.
    Pages(i32, Ranges),
    /// The target is to give an `Answer` once it has done all that came before.
    Confirm,
    /// The last. A message with a `Moment` follows.
    Finish,
}

/// An error may come unasked.
pub(crate) type Answer = Result<(), String>;

/// Gathers messages, so that they take one write.
#[derive(Default)]
pub(crate) struct Outbox(Vec<u8>);

impl Outbox {
    pub fn post(&mut self, message: &impl Serialize) -> io::Result<()> {
        let encoded = driftline_codec::encode(message).map_err(io::Error::other)?;
        self.0.extend((encoded.len() as u32).to_le_bytes());
        self.append(&encoded);
        Ok(())
    }

    pub fn append(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    pub fn flush(&mut self, tunnel: &mut impl Write) -> io::Result<()> {
        tunnel.write_all(self.0.drain(..).as_slice())
    }
}

pub(crate) fn receive<T: DeserializeOwned>(tunnel: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    tunnel.read_exact(&mut length)?;
    if u32::from_le_bytes(length) > MESSAGE_BYTES_MAX {
        return Err(io::Error::other("it has too much state in the kernel"));
    }
    let mut encoded = vec![0; u32::from_le_bytes(length) as usize];
    tunnel.read_exact(&mut encoded)?;
    driftline_codec::decode(&encoded).map_err(io::Error::other)
}
