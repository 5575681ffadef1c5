//! Small datagrams, sent and received many to a system call, without allocating.
//!
//! Several sockets share the node's port, and the kernel sorts what comes by its first byte. Evidence
//! has one to itself. It then never queues behind the probes that the lack of it sets off, and the
//! heartbeat thread can leave it unread while it still wakes for each probe.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;

use driftline_codec::Version;
use driftline_mesh::Datagram;
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery};
use socket2::{Domain, SockAddr, SockFilter, Socket, Type};

use crate::sys;

pub(super) const TAG_BYTES: usize = 16;

pub(super) const OVERHEAD_BYTES: usize = 1 + 3 * size_of::<u64>() + TAG_BYTES;

/// Enough to spread the cost of a call, and few enough to stay in the cache.
pub(super) const BATCH: usize = 16;
/// One byte is the version of the protocol.
const DATAGRAM_BYTES_MAX: usize = 1 + driftline_mesh::DATAGRAM_BYTES_MAX + OVERHEAD_BYTES;
/// Room for a probe from each of thousands of peers. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// A datagram's first byte, which is also the index of its socket. Any other goes to the third
/// socket, which is that of the channels.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    Probes = 0,
    Evidence = 1,
}

pub(crate) struct Sockets {
    pub(crate) probes: UdpSocket,
    pub(super) evidence: UdpSocket,
}

pub(crate) fn bind(address: SocketAddr) -> io::Result<Sockets> {
    let new = || Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None);
    let (probes, evidence) = (new()?, new()?);
    // The port is shared only once it is ours, so that another daemon's is still found to be in use.
    probes.bind(&address.into())?;
    for socket in [&probes, &evidence] {
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    }
    evidence.bind(&probes.local_addr()?)?;
    sys::udp::steer(&probes, &steering())?;
    if address.is_ipv4() {
        // What is never fragmented needs no identifier, which all cores would draw from one table.
        sockopt::set_ip_mtu_discover(&probes, Ipv4PathMtuDiscovery::DO)?;
    }
    Ok(Sockets { probes: probes.into(), evidence: evidence.into() })
}

/// A program for the kernel that picks a datagram's socket.
fn steering() -> [SockFilter; 4] {
    use libc::{BPF_A, BPF_ABS, BPF_B, BPF_JGT, BPF_JMP, BPF_K, BPF_LD, BPF_RET};
    let step = |code: u32, if_so, operand| SockFilter::new(code as u16, if_so, 0, operand);
    [
        step(BPF_LD | BPF_B | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JGT | BPF_K, 1, Lane::Evidence as u32),
        step(BPF_RET | BPF_A, 0, 0),
        step(BPF_RET | BPF_K, 0, Lane::Evidence as u32 + 1),
    ]
}

pub(crate) fn encode(datagram: &Datagram, into: &mut Vec<u8>) {
    driftline_codec::write(Version::spoken(), into, |into| datagram.encode(into));
}

pub(crate) fn decode(bytes: &[u8]) -> Option<Datagram> {
    driftline_codec::read(bytes, Datagram::decode).ok()?.ok()
}

/// Datagrams that wait to be sent.
#[derive(Default)]
pub(super) struct Batch {
    bytes: Vec<u8>,
    datagrams: Vec<(SockAddr, Range<usize>)>,
}

impl Batch {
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

/// Room for datagrams that come.
pub(super) struct Buffers(Box<[[u8; DATAGRAM_BYTES_MAX]; BATCH]>);

impl Default for Buffers {
    fn default() -> Self {
        Self(Box::new([[0; DATAGRAM_BYTES_MAX]; BATCH]))
    }
}

impl Buffers {
    /// As many as fit of those that are waiting.
    pub fn receive(&mut self, socket: &UdpSocket) -> impl Iterator<Item = &[u8]> + use<'_> {
        let mut lengths = [0; BATCH];
        let count = sys::receive_datagrams(socket, &mut self.0, &mut lengths).unwrap_or(0);
        self.0.iter().zip(lengths).take(count).map(|(bytes, length)| &bytes[..length])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evidence_does_not_wait_behind_probes() {
        let [a, b] = [(); 2].map(|()| bind(([127, 0, 0, 1], 0).into()).unwrap());
        let (mut batch, to) = (Batch::default(), b.probes.local_addr().unwrap());
        for lane in [Lane::Probes; 100].into_iter().chain([Lane::Evidence]) {
            batch.push(to, |bytes| bytes.push(lane as u8));
        }
        batch.send(&a.probes);

        let mut first = [0];
        b.evidence.set_nonblocking(false).unwrap();
        b.evidence.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
        b.evidence.recv(&mut first).unwrap();
        assert_eq!(first, [Lane::Evidence as u8]);
        assert_eq!(bind(to).err().map(|error| error.kind()), Some(io::ErrorKind::AddrInUse));
    }

    #[test]
    fn an_unsendable_datagram_does_not_stop_the_rest() {
        let [a, b] = [(); 2].map(|()| bind(([127, 0, 0, 1], 0).into()).unwrap().probes);
        let (mut batch, mut buffers) = (Batch::default(), Buffers::default());
        batch.push(SocketAddr::from(([127, 0, 0, 1], 0)), |bytes| bytes.push(0));
        (0..=4 * BATCH).for_each(|_| batch.push(b.local_addr().unwrap(), |bytes| bytes.push(0)));
        batch.send(&a);

        let (mut heard, started) = (0, std::time::Instant::now());
        while heard <= 4 * BATCH {
            assert!(started.elapsed().as_secs() < 10, "heard only {heard}");
            heard += buffers.receive(&b).count();
        }
    }
}
