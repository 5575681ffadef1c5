//! How the true ends of a TCP connection travel from a door to whoever accepts it.
//!
//! A door that was asked to do so starts each connection with one header of version 2 of HAProxy's
//! PROXY protocol. It comes before any byte of the client's, so a client cannot forge it.

use std::io;
use std::net::SocketAddr;

use proxy_header::{Error, ParseConfig, ProxiedAddress, ProxyHeader};

/// The two ends of a TCP connection at a door.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peers {
    pub client: SocketAddr,
    pub door: SocketAddr,
}

pub fn header(client: SocketAddr, door: SocketAddr) -> Vec<u8> {
    let mut bytes = Vec::new();
    let header = ProxyHeader::with_address(ProxiedAddress::stream(client, door));
    header.encode_v2(&mut bytes).expect("both ends of a connection are of one family");
    bytes
}

/// Reads the header at the start of `bytes`, and gives its length too. `None` means that more bytes
/// are needed. A header may name no peers.
pub fn parse(bytes: &[u8]) -> io::Result<Option<(Option<Peers>, usize)>> {
    let config = ParseConfig { include_tlvs: false, allow_v1: false, allow_v2: true };
    match ProxyHeader::parse(bytes, config) {
        Ok((header, length)) => {
            let peers = |it: &ProxiedAddress| Peers { client: it.source, door: it.destination };
            Ok(Some((header.proxied_address().map(peers), length)))
        }
        Err(Error::BufferTooShort) => Ok(None),
        Err(error) => Err(io::Error::new(io::ErrorKind::InvalidData, error)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_is_read_only_once_it_is_whole() {
        for (client, door) in [("10.1.2.3:4567", "10.0.0.1:80"), ("[fe80::1]:9", "[::1]:443")] {
            let (client, door) = (client.parse().unwrap(), door.parse().unwrap());
            let mut bytes = header(client, door);
            let length = bytes.len();
            assert!((0..length).all(|cut| parse(&bytes[..cut]).unwrap().is_none()));
            bytes.extend(b"GET /");
            assert_eq!(parse(&bytes).unwrap(), Some((Some(Peers { client, door }), length)));
        }
        assert!(parse(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n").is_err());
    }
}
