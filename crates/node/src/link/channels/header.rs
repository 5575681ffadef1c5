//! What every datagram of a channel begins with, in the clear.
//!
//! | kind | its number | its body |
//! | --- | --- | --- |
//! | test | Zero. | A `Preface`, and padding. |
//! | echo | Zero. | That of the test. |
//! | hello | When it was sent, in microseconds since the dial's first. | A `Preface`, and the handshake's first message. |
//! | welcome | That of the hello. | How long the hello waited, and the second message. |
//! | packet | The nonce. | One of the transport's packets, sealed. An empty one is a goodbye, and one of a single byte says why too: see `goodbyes.rs`. |

use bytes::BufMut;
use driftline_codec::Version;
use driftline_core::NodeId;

use crate::link::fault::Fault;

/// The kernel tells these datagrams from heartbeats by the top bit of their first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Test = 0xd0,
    Echo,
    Hello,
    Welcome,
    Packet,
}

/// The dialler draws it at random for each handshake, and both sides then use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct ChannelId(pub u64);

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub kind: Kind,
    pub channel: ChannelId,
    pub number: u64,
}

/// What a test or a hello says before its receiver has done any costly work. The handshake authenticates it.
#[derive(Clone, Copy)]
pub(super) struct Preface {
    pub version: Version,
    pub from: NodeId,
    pub to: NodeId,
}

impl Header {
    pub const BYTES: usize = 17;

    /// Also returns the body.
    pub fn read(datagram: &[u8]) -> Option<(Self, &[u8])> {
        use Kind::*;
        let (&first, rest) = datagram.split_first()?;
        let kind =
            [Packet, Test, Echo, Hello, Welcome].into_iter().find(|&it| it as u8 == first)?;
        let ([channel, number], body) = read_words(rest)?;
        Some((Self { kind, channel: ChannelId(channel), number }, body))
    }

    pub fn write(self, mut into: impl BufMut) {
        into.put_u8(self.kind as u8);
        into.put_slice([self.channel.0, self.number].map(u64::to_le_bytes).as_flattened());
    }

    pub fn with_body(self, body: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(Self::BYTES + body.len());
        self.write(&mut datagram);
        datagram.extend(body);
        datagram
    }
}

impl Preface {
    pub fn new(version: Version, from: NodeId, to: NodeId) -> Self {
        Self { version, from, to }
    }

    /// Also returns what follows it.
    pub fn read(body: &[u8]) -> Result<(Self, &[u8]), Fault> {
        let ([version, from, to], rest) =
            read_words(body).ok_or(Fault::Malformed("a short hello"))?;
        let version =
            Version::new(version.try_into().unwrap_or(u32::MAX)).map_err(Fault::Version)?;
        Ok((Self { version, from: NodeId(from), to: NodeId(to) }, rest))
    }

    pub fn to_vec(self) -> Vec<u8> {
        [self.version.number().into(), self.from.0, self.to.0].map(u64::to_le_bytes).concat()
    }
}

pub(super) fn read_words<const N: usize>(bytes: &[u8]) -> Option<([u64; N], &[u8])> {
    let words = bytes.as_chunks().0.first_chunk::<N>()?;
    Some((words.map(u64::from_le_bytes), &bytes[size_of_val(words)..]))
}
