//! The one socket by which all of a node's channels send and receive.
//!
//! It shares its port with the heartbeat thread's socket, and the kernel sorts what comes by its first
//! byte. So a firewall cannot let one through and not the other, and no heartbeat waits behind data.
//! A *run* of datagrams of one size for one peer passes through the kernel as one piece, both ways.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::{Instant, SystemTime};

use mio::unix::SourceFd;
use mio::{Interest, Registry};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::net::sockopt;
use socket2::{Domain, SockRef, Socket, Type};
use tracing::warn;

use crate::sys;
use crate::token::Source;

/// The most that the kernel passes as one piece.
const RUN_BYTES_MAX: usize = 65_487;
const BUFFER_BYTES: usize = 1 << 16;
/// So many runs are read in one call. After any burst they all take memory.
const BUFFERS: usize = 4;
/// The transport lets peers send only what this holds, so it bounds a long link's rate.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// In a large cluster it holds this much for each member, half of which that one may send unasked. So a
/// write of 64 KiB needs no round trip for credit. It takes memory only while datagrams wait.
const MEMBER_BUFFER_BYTES: usize = 136 << 10;
const SOCKET_BUFFER_BYTES_MAX: usize = 256 << 20;
const SOCKET_BUFFER_BYTES_MIN: usize = 1 << 20;

pub(crate) struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
    address: SocketAddr,
    /// The run that is being made up: its datagrams, their receiver and their size.
    output: Vec<u8>,
    run: (SocketAddr, usize),
}

/// Datagrams that have been taken from the socket.
pub(super) struct Intake {
    bytes: Vec<u8>,
    runs: VecDeque<Run>,
    /// Unless the socket is known to be empty, when the oldest datagram in it may have come.
    ready_since: Option<Instant>,
}

struct Run {
    bytes: Range<usize>,
    datagram_bytes: usize,
    arrival: Arrival,
}

#[derive(Clone, Copy)]
pub(super) struct Arrival {
    /// Anyone can forge it.
    pub from: SocketAddr,
    /// When it reached the machine.
    pub at: Instant,
}

impl Port {
    pub fn beside(heartbeats: &UdpSocket, registry: &Registry) -> io::Result<Self> {
        let address = heartbeats.local_addr()?;
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        // The first socket was bound without this, so it would have failed on a port that was in use.
        SockRef::from(heartbeats).set_reuse_port(true)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())?;
        sys::sort_datagrams_by_top_bit(&socket)?;
        enlarge_buffers(&socket)?;
        let state = UdpSocketState::new((&socket).into())?;
        let source = &mut SourceFd(&socket.as_raw_fd());
        registry.register(source, Source::Channels.into(), Interest::READABLE)?;
        Ok(Self { socket: socket.into(), state, address, output: Vec::new(), run: (address, 0) })
    }

    pub(super) fn ip(&self) -> IpAddr {
        self.address.ip()
    }

    /// Sizes the socket for so many members, as far as the kernel allows, and returns how many bytes of
    /// datagrams can wait in it. The kernel keeps as much for their overhead.
    pub(super) fn make_room(&self, members: usize) -> io::Result<usize> {
        set_receive_buffer(&SockRef::from(&self.socket), receive_buffer_bytes(members))
    }

    /// The largest datagram that the kernel believes the route to carry.
    pub(super) fn datagram_bytes(from: IpAddr, to: SocketAddr) -> io::Result<usize> {
        let socket = UdpSocket::bind((from, 0))?;
        socket.connect(to)?;
        let (mtu, header_bytes) = match to {
            SocketAddr::V4(_) => (sockopt::ip_mtu(&socket)?, 28),
            SocketAddr::V6(_) => (sockopt::ipv6_mtu(&socket)?, 48),
        };
        Ok((mtu as usize).saturating_sub(header_bytes))
    }

    /// Sends a datagram at once, after any that wait.
    pub(super) fn send(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.flush();
        self.post(|into| {
            into.extend(datagram);
            Some(to)
        });
        self.flush();
    }

    /// Sends what `append` appends to the address that it returns, by the next `flush` at the latest.
    /// With no address, that is dropped.
    pub(super) fn post(&mut self, append: impl FnOnce(&mut Vec<u8>) -> Option<SocketAddr>) {
        let ((receiver, size), filled) = (self.run, self.output.len());
        let Some(to) = append(&mut self.output) else { return self.output.truncate(filled) };
        let length = self.output.len() - filled;
        if filled == 0 || receiver != to || length > size {
            self.send_run(filled);
            self.run = (to, length);
        }
        // A run that is complete goes now, so that the next datagram need not be moved to the front.
        let room = RUN_BYTES_MAX.min(self.run.1 * self.state.max_gso_segments());
        if length < self.run.1 || self.output.len() + length > room {
            self.flush();
        }
    }

    pub(super) fn flush(&mut self) {
        self.send_run(self.output.len());
    }

    /// What the kernel refuses is lost, and the transport sends it again like any other packet.
    fn send_run(&mut self, bytes: usize) {
        if bytes > 0 {
            let (destination, segment_size) = (self.run.0, Some(self.run.1));
            let contents = &self.output[..bytes];
            let run = Transmit { destination, contents, segment_size, ecn: None, src_ip: None };
            self.state.try_send((&self.socket).into(), &run).ok();
            self.output.drain(..bytes);
        }
    }
}

impl Default for Intake {
    fn default() -> Self {
        Self { bytes: vec![0; BUFFERS * BUFFER_BYTES], runs: VecDeque::new(), ready_since: None }
    }
}

impl Intake {
    pub fn on_readable(&mut self) {
        self.ready_since.get_or_insert_with(Instant::now);
    }

    /// Since when a datagram has waited to be taken.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.runs.front().map(|run| run.arrival.at).or(self.ready_since)
    }

    /// The datagrams of the next run that has come.
    pub fn next(&mut self, port: &Port) -> Option<(Arrival, std::slice::ChunksMut<'_, u8>)> {
        if self.runs.is_empty() && self.ready_since.take().is_some() {
            self.fill(port);
        }
        let Run { bytes, datagram_bytes, arrival } = self.runs.pop_front()?;
        Some((arrival, self.bytes[bytes].chunks_mut(datagram_bytes.max(1))))
    }

    fn fill(&mut self, port: &Port) {
        let mut chunks = self.bytes.chunks_mut(BUFFER_BYTES);
        let mut buffers =
            [(); BUFFERS].map(|()| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut runs = [RecvMeta::default(); BUFFERS];
        let count = port.state.recv((&port.socket).into(), &mut buffers, &mut runs).unwrap_or(0);
        // The kernel stamps datagrams by the wall clock.
        let (now, date) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        for (run, start) in runs[..count].iter().zip((0..).step_by(BUFFER_BYTES)) {
            let age = date.saturating_sub(run.timestamp.unwrap_or(date));
            let arrival = Arrival { from: run.addr, at: now.checked_sub(age).unwrap_or(now) };
            let bytes = start..start + run.len;
            self.runs.push_back(Run { bytes, datagram_bytes: run.stride, arrival });
        }
        self.ready_since = self.runs.get(BUFFERS - 1).map(|run| run.arrival.at);
    }
}

/// Fails if the kernel would give a node less buffer than it asks for in a cluster of so many members.
pub fn check_socket_buffers(members: usize) -> io::Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    enlarge_buffers(&socket)?;
    let wanted = receive_buffer_bytes(members);
    let (receive, send) = (set_receive_buffer(&socket, wanted)?, socket.send_buffer_size()? / 2);
    if receive >= wanted && send >= SOCKET_BUFFER_BYTES {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "a socket gets {receive} bytes to receive and {send} to send, and a node wants \
         net.core.rmem_max={wanted} and net.core.wmem_max={SOCKET_BUFFER_BYTES}"
    )))
}

fn receive_buffer_bytes(members: usize) -> usize {
    (members * MEMBER_BUFFER_BYTES).clamp(SOCKET_BUFFER_BYTES, SOCKET_BUFFER_BYTES_MAX)
}

/// Returns what the kernel has granted.
fn set_receive_buffer(socket: &Socket, bytes: usize) -> io::Result<usize> {
    socket.set_recv_buffer_size(bytes)?;
    sockopt::set_socket_recv_buffer_size_force(socket, bytes).ok();
    Ok(socket.recv_buffer_size()? / 2)
}

fn enlarge_buffers(socket: &Socket) -> io::Result<()> {
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    // The kernel cuts those down to its limits, which do not bind a node that has `CAP_NET_ADMIN`.
    sockopt::set_socket_recv_buffer_size_force(socket, SOCKET_BUFFER_BYTES).ok();
    sockopt::set_socket_send_buffer_size_force(socket, SOCKET_BUFFER_BYTES).ok();
    let granted = socket.recv_buffer_size()?.min(socket.send_buffer_size()?) / 2;
    if granted < SOCKET_BUFFER_BYTES_MIN {
        warn!(
            "the kernel grants socket buffers of only {granted} bytes, which slows large streams; \
             raise net.core.rmem_max and net.core.wmem_max to {SOCKET_BUFFER_BYTES}"
        );
    }
    Ok(())
}
