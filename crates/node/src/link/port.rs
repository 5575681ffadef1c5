//! The one socket by which all of a node's channels send and receive.
//!
//! It shares its port with the heartbeat thread's sockets, and the kernel sorts what comes by its first
//! byte. A run of packets for one peer passes through the kernel as one piece, in both directions.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::Instant;

use mio::unix::SourceFd;
use mio::{Interest, Registry};
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery};
use socket2::{Domain, Socket, Type};

use super::sealing::SEALED_BYTES_MAX;
use crate::sys::udp;
use crate::token::Source;

/// The most that the kernel passes as one piece.
const RUN_BYTES_MAX: usize = 65_000 / SEALED_BYTES_MAX * SEALED_BYTES_MAX;
const BUFFER_BYTES: usize = 1 << 16;
/// More than this is sent without waiting for the end of the turn.
pub(super) const OUTPUT_BYTES_MAX: usize = 64 << 10;
const OUTPUT_BYTES_KEPT: usize = 4 * OUTPUT_BYTES_MAX;
/// This many runs of datagrams are read in one call. Only a node that is busy ever touches the later buffers.
const BUFFERS: usize = 4;
/// A socket does not say how old its input is. What has waited is taken to have been read after two
/// rounds of so many calls, or a node that only just keeps up would seem ever further behind.
const CALLS_PER_ROUND: u32 = 128;
/// Room for a large write from each of many peers.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

pub(super) struct Port {
    socket: UdpSocket,
    /// Sealed datagrams that wait for `flush`, and the runs that they make.
    pub output: Vec<u8>,
    runs: Vec<Run>,
    /// The kernel or the interface may be unable to cut a run up.
    sends_runs: bool,
    input: Vec<u8>,
    /// What is left of each buffer that was filled, and the size of its datagrams.
    unread: [(Range<usize>, usize); BUFFERS],
    /// Since when the socket may have had input that has not been read.
    ready_since: Option<Instant>,
    /// The value that `ready_since` had for what has been read into `input`.
    read_since: Option<Instant>,
    /// While the socket is never found empty: when this round of reading began, and its calls so far.
    round: Option<(Instant, u32)>,
}

struct Run {
    to: SocketAddr,
    bytes: Range<usize>,
}

impl Port {
    /// Joins the port of `heartbeats`, as its third socket.
    pub fn beside(heartbeats: &UdpSocket, registry: &Registry) -> io::Result<Self> {
        let address = heartbeats.local_addr()?;
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_port(true)?;
        udp::enlarge_buffers(&socket, SOCKET_BUFFER_BYTES)?;
        if address.is_ipv4() {
            sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
        }
        udp::accept_runs(&socket).ok();
        socket.bind(&address.into())?;
        let source = &mut SourceFd(&socket.as_raw_fd());
        registry.register(source, Source::Channels.into(), Interest::READABLE)?;
        Ok(Self {
            socket: socket.into(),
            output: Vec::new(),
            runs: Vec::new(),
            sends_runs: true,
            input: vec![0; BUFFERS * BUFFER_BYTES],
            unread: Default::default(),
            ready_since: None,
            read_since: None,
            round: None,
        })
    }

    /// Takes the next datagram in `output`, which ends there. If it `may_join` the one before, it is
    /// for the same peer.
    pub fn post(&mut self, to: SocketAddr, end: usize, may_join: bool) {
        let start = self.runs.last().map_or(0, |run| run.bytes.end);
        let has_room = |run: &&mut Run| {
            run.bytes.len().is_multiple_of(SEALED_BYTES_MAX) && run.bytes.len() < RUN_BYTES_MAX
        };
        match self.runs.last_mut().filter(|_| may_join && self.sends_runs).filter(has_room) {
            Some(run) => run.bytes.end = end,
            None => self.runs.push(Run { to, bytes: start..end }),
        }
    }

    /// What the kernel refuses is lost, and will be sent again like any other packet.
    pub fn flush(&mut self) {
        let mut done = 0;
        while done < self.runs.len() {
            let runs = self.runs[done..].iter().map(|it| (it.to, &self.output[it.bytes.clone()]));
            done += udp::send_runs(&self.socket, runs, SEALED_BYTES_MAX).unwrap_or_else(|error| {
                self.sends_runs &= !matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL))
                    || self.runs[done].bytes.len() <= SEALED_BYTES_MAX;
                1
            });
        }
        self.output.clear();
        self.output.shrink_to(OUTPUT_BYTES_KEPT);
        self.runs.clear();
    }

    pub fn on_readable(&mut self, now: Instant) {
        self.ready_since.get_or_insert(now);
    }

    /// Since when input has waited.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.read_since.or(self.ready_since)
    }

    /// The next datagram that has come, and whether it is the last of its run.
    pub fn next(&mut self) -> Option<(&mut [u8], bool)> {
        if self.read_since.is_none() {
            self.fill()?;
        }
        let (rest, size) = self.unread.iter_mut().find(|(rest, _)| !Range::is_empty(rest))?;
        let datagram = rest.start..rest.end.min(rest.start + *size);
        rest.start = datagram.end;
        let is_last = Range::is_empty(rest);
        if is_last && self.unread.iter().all(|(rest, _)| rest.is_empty()) {
            self.read_since = None;
        }
        Some((&mut self.input[datagram], is_last))
    }

    fn fill(&mut self) -> Option<()> {
        let (since, round) = (self.ready_since.take()?, self.round.take());
        let mut runs = [udp::Received::default(); BUFFERS];
        let count = udp::receive_runs(&self.socket, &mut self.input, &mut runs).ok()?;
        for (index, run) in runs[..count].iter().enumerate() {
            let start = index * BUFFER_BYTES;
            self.unread[index] = (start..start + run.bytes, run.datagram_bytes);
        }
        if count == BUFFERS {
            (self.ready_since, self.round) = match round.unwrap_or((since, 0)) {
                (began, CALLS_PER_ROUND) => (Some(began), Some((Instant::now(), 0))),
                (began, calls) => (Some(since), Some((began, calls + 1))),
            };
        }
        self.read_since = Some(since).filter(|_| runs.iter().any(|run| run.bytes > 0));
        self.read_since.map(drop)
    }
}
