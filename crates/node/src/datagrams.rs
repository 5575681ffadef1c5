//! Small datagrams, sent and received many to a system call, without allocating.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;

use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery};
use socket2::SockAddr;

use crate::sys;

/// Enough to spread the cost of a call, and few enough to stay in the cache.
const BATCH: usize = 32;
const DATAGRAM_BYTES_MAX: usize = 160;

pub(crate) fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    if address.is_ipv4() {
        // What is never fragmented needs no identifier, which all cores would draw from one table.
        sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
    }
    Ok(socket)
}

/// Datagrams that wait to be sent.
#[derive(Default)]
pub(crate) struct Batch {
    bytes: Vec<u8>,
    datagrams: Vec<(SockAddr, Range<usize>)>,
}

impl Batch {
    pub fn is_full(&self) -> bool {
        self.datagrams.len() >= BATCH
    }

    /// Adds what `encode` appends.
    pub fn push(&mut self, to: SocketAddr, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        encode(&mut self.bytes);
        self.datagrams.push((to.into(), start..self.bytes.len()));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&SockAddr, &[u8])> {
        self.datagrams.iter().map(|(to, range)| (to, &self.bytes[range.clone()]))
    }

    pub fn send(&mut self, socket: &UdpSocket) {
        let mut done = 0;
        while done < self.datagrams.len() {
            // One peer's error, such as a missing route, must not silence us to the others.
            done +=
                sys::send_datagrams::<BATCH>(socket, self.iter().skip(done)).unwrap_or(1).max(1);
        }
        self.bytes.clear();
        self.datagrams.clear();
    }
}

/// Datagrams that have come.
pub(crate) struct Buffers {
    bytes: [[u8; DATAGRAM_BYTES_MAX]; BATCH],
    lengths: [usize; BATCH],
    count: usize,
}

impl Default for Buffers {
    fn default() -> Self {
        Self { bytes: [[0; DATAGRAM_BYTES_MAX]; BATCH], lengths: [0; BATCH], count: 0 }
    }
}

impl Buffers {
    /// Replaces what they hold with what is waiting.
    pub fn receive(&mut self, socket: &UdpSocket) -> io::Result<()> {
        self.count = sys::receive_datagrams(socket, &mut self.bytes, &mut self.lengths)?;
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.count == BATCH
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.iter().zip(self.lengths).take(self.count).map(|(bytes, length)| &bytes[..length])
    }
}
