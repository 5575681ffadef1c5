//! The node's end of a stage's network: a TUN device, and the packets that cross it.
//!
//! Each packet has a virtio header before it. With that the kernel neither cuts TCP into small segments
//! nor asks for checksums. Everything that is read comes from an untrusted program.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::icmpv6::DestUnreachableCode;
use etherparse::{
    Icmpv4Type, Icmpv6Type, IpHeaders, IpNumber, Ipv4Header, Ipv6Header, NetSlice, PacketBuilder,
    PacketBuilderStep, SlicedPacket, TcpHeader, TcpOptionElement, TransportSlice,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use crate::network::Ends;

/// The size of segment that a program is told to use. A window is never opened by less.
pub(super) const SEGMENT_BYTES: usize = 4000;
/// What fits in one IP packet, with room for its headers.
pub(super) const PAYLOAD_BYTES_MAX: usize = 16 * SEGMENT_BYTES;

const VIRTIO_BYTES: usize = 10;
const VIRTIO_NEEDS_CHECKSUM: u8 = 1;
const TCP_CHECKSUM_OFFSET: u16 = 16;
const HOPS: u8 = 64;

pub(super) type Buffer = [MaybeUninit<u8>; VIRTIO_BYTES + (66 << 10)];

pub(super) struct Device(pub OwnedFd);

pub(super) enum Packet<'a> {
    Tcp(Segment<'a>),
    Udp(Ends, &'a [u8]),
    /// Of another protocol, and to this address.
    Other(IpAddr),
}

#[derive(Clone, Copy)]
pub(super) struct Segment<'a> {
    pub ends: Ends,
    pub kind: Kind,
    pub sequence: u32,
    pub acknowledges: Option<u32>,
    pub window: u16,
    pub data: &'a [u8],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// With the power of two by which its sender scales its windows.
    Syn(u8),
    Plain,
    Fin,
    Reset,
}

impl Device {
    /// The next packet with its virtio header, if there is one.
    pub fn receive<'a>(&self, buffer: &'a mut Buffer) -> io::Result<Option<&'a [u8]>> {
        match rustix::io::read(self, buffer) {
            Ok((frame, _)) => Ok(Some(frame)),
            Err(Errno::AGAIN) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    pub fn is_readable(&self) -> bool {
        let mut watched = [PollFd::new(self, PollFlags::IN)];
        poll(&mut watched, Some(&Timespec::default())).is_ok_and(|count| count > 0)
    }

    pub fn send(&self, segment: Segment) {
        let headers = segment.headers();
        let start = if segment.ends.program.is_ipv4() { 20 } else { 40 };
        // The kernel trusts a packet whose checksum is said to be still to come.
        let mut virtio = vec![VIRTIO_NEEDS_CHECKSUM, 0];
        let fields = [headers.len() as u16, 0, start, TCP_CHECKSUM_OFFSET];
        virtio.extend(fields.iter().flat_map(|field| field.to_ne_bytes()));
        self.write(&[&virtio, &headers, segment.data]);
    }

    /// Gives a packet that was received back, for the stage itself is its destination.
    pub fn reflect(&self, frame: &[u8]) {
        self.write(&[frame, &[], &[]]);
    }

    pub fn send_datagram(&self, ends: Ends, data: &[u8]) {
        let (mut packet, ports) = (Vec::new(), (ends.peer.port(), ends.program.port()));
        if to_program(ends).udp(ports.0, ports.1).write(&mut packet, data).is_ok() {
            self.write(&[&[0; VIRTIO_BYTES], &packet, &[]]);
        }
    }

    /// Makes the `connect` that sent this SYN fail with `ENETUNREACH`, or else with `EHOSTUNREACH`.
    pub fn send_unreachable(&self, ends: Ends, sequence: u32, is_network: bool) {
        let (mut packet, ip) = (Vec::new(), to_program(ends));
        let quoted = Segment::bare(ends.mirrored(), Kind::Plain, sequence, None).headers();
        let written = if ends.program.is_ipv4() {
            use DestUnreachableHeader::{Host, Network};
            let code = if is_network { Network } else { Host };
            ip.icmpv4(Icmpv4Type::DestinationUnreachable(code)).write(&mut packet, &quoted)
        } else {
            use DestUnreachableCode::{Address, NoRoute};
            let code = if is_network { NoRoute } else { Address };
            ip.icmpv6(Icmpv6Type::DestinationUnreachable(code)).write(&mut packet, &quoted)
        };
        if written.is_ok() {
            self.write(&[&[0; VIRTIO_BYTES], &packet, &[]]);
        }
    }

    /// This never waits, not even for a socket that the program has locked. If it fails the packet is
    /// lost, which TCP repairs.
    fn write(&self, parts: &[&[u8]; 3]) {
        rustix::io::writev(self, &parts.map(IoSlice::new)).ok();
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl<'a> Packet<'a> {
    pub fn parse(frame: &'a [u8]) -> Option<Self> {
        let packet = SlicedPacket::from_ip(frame.get(VIRTIO_BYTES..)?).ok()?;
        let (from, to): (IpAddr, IpAddr) = match packet.net? {
            NetSlice::Ipv4(ip) => (ip.header().source().into(), ip.header().destination().into()),
            NetSlice::Ipv6(ip) => (ip.header().source().into(), ip.header().destination().into()),
            NetSlice::Arp(_) => return None,
        };
        let ends = |source, destination| Ends {
            program: SocketAddr::new(from, source),
            peer: SocketAddr::new(to, destination),
        };
        Some(match packet.transport {
            Some(TransportSlice::Tcp(tcp)) => {
                let scale = |option| match option {
                    Ok(TcpOptionElement::WindowScale(scale)) => Some(scale.min(14)),
                    _ => None,
                };
                let kind = match (tcp.rst(), tcp.syn(), tcp.fin()) {
                    (true, ..) => Kind::Reset,
                    (_, true, _) => Kind::Syn(tcp.options_iterator().find_map(scale)?),
                    (.., true) => Kind::Fin,
                    _ => Kind::Plain,
                };
                Self::Tcp(Segment {
                    ends: ends(tcp.source_port(), tcp.destination_port()),
                    kind,
                    sequence: tcp.sequence_number(),
                    acknowledges: tcp.ack().then(|| tcp.acknowledgment_number()),
                    window: tcp.window_size(),
                    data: tcp.payload(),
                })
            }
            Some(TransportSlice::Udp(udp)) => {
                Self::Udp(ends(udp.source_port(), udp.destination_port()), udp.payload())
            }
            _ => Self::Other(to),
        })
    }
}

impl Segment<'_> {
    /// With no data, and no window.
    pub fn bare(ends: Ends, kind: Kind, sequence: u32, acknowledges: Option<u32>) -> Self {
        Self { ends, kind, sequence, acknowledges, window: 0, data: &[] }
    }

    /// As it goes from the peer to the program.
    fn headers(&self) -> Vec<u8> {
        let Ends { program, peer } = self.ends;
        let mut tcp = TcpHeader::new(peer.port(), program.port(), self.sequence, self.window);
        (tcp.ack, tcp.psh) = (self.acknowledges.is_some(), !self.data.is_empty());
        tcp.acknowledgment_number = self.acknowledges.unwrap_or(0);
        (tcp.fin, tcp.rst) = (self.kind == Kind::Fin, self.kind == Kind::Reset);
        if let Kind::Syn(scale) = self.kind {
            let size = TcpOptionElement::MaximumSegmentSize(SEGMENT_BYTES as u16);
            tcp.set_options(&[size, TcpOptionElement::WindowScale(scale)]).expect("two fit");
            tcp.syn = true;
        }
        let length = (tcp.header_len() + self.data.len()) as u16;
        let mut bytes = Vec::with_capacity(Ipv6Header::LEN + tcp.header_len());
        match (peer.ip(), program.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                let ip = Ipv4Header::new(length, HOPS, IpNumber::TCP, from.octets(), to.octets());
                ip.expect("the payload is bounded").write(&mut bytes).expect("it is in memory");
            }
            (from, to) => bytes.extend(
                Ipv6Header {
                    payload_length: length,
                    next_header: IpNumber::TCP,
                    hop_limit: HOPS,
                    source: octets(from),
                    destination: octets(to),
                    ..Default::default()
                }
                .to_bytes(),
            ),
        }
        bytes.extend(tcp.to_bytes());
        bytes
    }
}

fn to_program(ends: Ends) -> PacketBuilderStep<IpHeaders> {
    match (ends.peer.ip(), ends.program.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => PacketBuilder::ipv4(from.octets(), to.octets(), HOPS),
        (from, to) => PacketBuilder::ipv6(octets(from), octets(to), HOPS),
    }
}

fn octets(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
        IpAddr::V6(address) => address.octets(),
    }
}
