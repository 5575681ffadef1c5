//! What a door and a worker that listens for itself say to each other, until its program has accepted a connection.
//!
//! Until then the connection is only lent. The door's *offer* is a series of frames, each a length of two bytes and
//! that many bytes. The first has the [`Peers`], the next have copies of the client's first bytes, and an empty one
//! ends the offer. The worker answers with [`Word`]s of one byte each. After the empty frame, and after `Accepted`,
//! the stream has only the connection's own bytes.
//!
//! An offer that ends before the program has accepted is a recall.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// The most of a client's bytes that an offer has. The rest waits in the door's socket.
pub(super) const EARLY_BYTES_MAX: usize = 8 << 10;
pub(super) const END: [u8; 2] = [0; 2];

/// The two ends of a TCP connection at a door.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peers {
    pub client: SocketAddr,
    pub door: SocketAddr,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Word {
    /// The program leaves the connection in its backlog, so the door should look for another worker.
    Overdue,
    Accepted,
    /// The program has not accepted it, and never will.
    Returned,
}

/// Takes an offer apart, wherever its stream is cut.
#[derive(Default, Serialize, Deserialize)]
pub struct Reader {
    pub peers: Option<Peers>,
    pub has_ended: bool,
    early_bytes: usize,
    /// The start of a frame.
    partial: Vec<u8>,
}

impl Word {
    pub(super) fn parse(byte: u8) -> Option<Self> {
        [Self::Overdue, Self::Accepted, Self::Returned].into_iter().find(|&it| it as u8 == byte)
    }
}

impl Peers {
    pub(super) fn frame(&self) -> Vec<u8> {
        frame(&driftline_codec::encode(self).expect("addresses are plain data"))
    }
}

pub(super) fn frame(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

impl Reader {
    /// Returns the client's bytes that these complete, or `None` if they are no offer.
    pub fn read(&mut self, bytes: &[u8]) -> Option<Vec<u8>> {
        let mut clients = Vec::new();
        self.partial.extend(bytes);
        while !self.has_ended
            && let Some((&length, rest)) = self.partial.split_first_chunk()
        {
            let length = usize::from(u16::from_be_bytes(length));
            (self.early_bytes + length <= EARLY_BYTES_MAX).then_some(())?;
            match (rest.get(..length), self.peers) {
                (None, _) => break,
                (Some(frame), None) => self.peers = Some(driftline_codec::decode(frame).ok()?),
                (Some([]), _) => self.has_ended = true,
                (Some(frame), _) => {
                    self.early_bytes += length;
                    clients.extend(frame);
                }
            }
            self.partial.drain(..END.len() + length);
        }
        if self.has_ended {
            clients.extend(std::mem::take(&mut self.partial));
        }
        Some(clients)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_is_the_same_wherever_its_stream_is_cut() {
        let [client, door] = ["[::1]:4567", "[::1]:80"].map(|it| it.parse().unwrap());
        let peers = Peers { client, door };
        let stream = [peers.frame(), frame(b"GET"), frame(b" /"), END.into(), b"\0\0x".into()];
        let stream = stream.concat();
        for size in 1..=stream.len() {
            let mut reader = Reader::default();
            let clients = stream.chunks(size).flat_map(|part| reader.read(part).unwrap());
            assert_eq!(Vec::from_iter(clients), b"GET /\0\0x");
            assert_eq!((reader.peers, reader.has_ended), (Some(peers), true));
        }
        assert_eq!(Reader::default().read(b"GET / HTTP/1.1\r\n"), None);
    }
}
