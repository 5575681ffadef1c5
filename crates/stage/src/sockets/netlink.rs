//! The few requests to the kernel that saving and making sockets need.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use bytes::Buf;
use rustix::net::{
    AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, socket_with,
};

const HEADER_BYTES: usize = 16;
const LOOPBACK_INDEX: u32 = 1;
/// A question about one Unix socket, the size of its answer, and the attributes of that.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const UDIAG_SHOW_VFS: u32 = 2;
const UDIAG_SHOW_PEER: u32 = 4;
const UDIAG_SHOW_RQLEN: u32 = 16;
const UDIAG_SHOW_MEMINFO: u32 = 32;
const UNIX_DIAG_BYTES: usize = 16;
const UNIX_DIAG_VFS: u16 = 1;
const UNIX_DIAG_PEER: u16 = 2;
const UNIX_DIAG_RQLEN: u16 = 4;
const UNIX_DIAG_MEMINFO: u16 = 5;
/// The most that the kernel sends of a listing at a time.
const LISTING_BYTES: usize = 32 << 10;
const TCP_STATES: u16 = 0xffe;

/// Changes the network in which it was opened.
pub(super) struct Routing(OwnedFd);

/// Asks about the sockets of the network in which it was opened.
pub(super) struct Diagnostics(OwnedFd);

pub(super) struct TcpSocket {
    pub state: u8,
    pub local: SocketAddr,
    pub peer: SocketAddr,
    pub cookie: u64,
    pub inode: u64,
}

impl TcpSocket {
    /// From a `struct inet_diag_msg`.
    fn parse(bytes: &[u8]) -> Self {
        let address = |side: usize| {
            let mut ip = &bytes[8 + 16 * side..];
            let ip = match i32::from(bytes[0]) {
                libc::AF_INET => IpAddr::V4(ip.get_u32().into()),
                _ => IpAddr::V6(ip.get_u128().into()),
            };
            SocketAddr::new(ip.to_canonical(), (&bytes[4 + 2 * side..]).get_u16())
        };
        let (cookie, inode) = (cookie_at(&bytes[44..]), (&bytes[68..]).get_u32_ne().into());
        Self { state: bytes[1], local: address(0), peer: address(1), cookie, inode }
    }
}

fn cookie_at(mut bytes: &[u8]) -> u64 {
    u64::from(bytes.get_u32_ne()) | u64::from(bytes.get_u32_ne()) << 32
}

impl From<OwnedFd> for Diagnostics {
    fn from(socket: OwnedFd) -> Self {
        Self(socket)
    }
}

impl From<Diagnostics> for OwnedFd {
    fn from(diagnostics: Diagnostics) -> Self {
        diagnostics.0
    }
}

impl AsFd for Diagnostics {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Diagnostics {
    pub fn open() -> io::Result<Self> {
        open(Some(netlink::SOCK_DIAG)).map(Self)
    }

    /// The inode of the socket to which this one is connected, if a descriptor leads to that.
    pub fn peer(&self, inode: u64) -> io::Result<Option<u64>> {
        let peer = self.ask(inode, UDIAG_SHOW_PEER, UNIX_DIAG_PEER)?;
        Ok(peer.map(|[peer, _]| peer.into()).filter(|&peer| peer != 0))
    }

    /// The device and the inode of the file to which the socket is bound.
    pub fn file(&self, inode: u64) -> io::Result<Option<(u64, u64)>> {
        let file = self.ask(inode, UDIAG_SHOW_VFS, UNIX_DIAG_VFS)?;
        Ok(file.map(|[inode, device]| {
            (rustix::fs::makedev(device >> 20, device & 0xf_ffff), inode.into())
        }))
    }

    /// For a socket that listens.
    pub fn backlog(&self, inode: u64) -> io::Result<Option<u32>> {
        Ok(self.ask(inode, UDIAG_SHOW_RQLEN, UNIX_DIAG_RQLEN)?.map(|[_, backlog]| backlog))
    }

    /// Of a Unix socket.
    pub fn cookie(&self, inode: u64) -> io::Result<Option<u64>> {
        Ok(self.describe(inode, 0)?.map(|answer| cookie_at(&answer[HEADER_BYTES + 8..])))
    }

    /// The one with this address and this peer, or else a listener at that address.
    pub fn tcp_socket(&self, ends: [SocketAddr; 2]) -> io::Result<Option<TcpSocket>> {
        let family = if ends[0].is_ipv6() { libc::AF_INET6 } else { libc::AF_INET };
        let mut body = vec![family as u8, libc::IPPROTO_TCP as u8, 0, 0, 0xff, 0xff, 0xff, 0xff];
        body.extend(ends.iter().flat_map(|it| it.port().to_be_bytes()));
        body.extend(ends.iter().flat_map(|it| match it.ip() {
            IpAddr::V4(it) => (u128::from(it.to_bits()) << 96).to_be_bytes(),
            IpAddr::V6(it) => it.octets(),
        }));
        // Any interface, and any cookie.
        body.extend([0, u32::MAX, u32::MAX].into_iter().flat_map(u32::to_ne_bytes));
        Ok(self.find(&body)?.map(|answer| TcpSocket::parse(&answer[HEADER_BYTES..])))
    }

    /// `states` has a bit for each state that is wanted.
    pub fn tcp_sockets(&self, states: u16) -> io::Result<Vec<TcpSocket>> {
        let (mut all, mut buffer) = (Vec::new(), vec![0; LISTING_BYTES]);
        'families: for family in [libc::AF_INET, libc::AF_INET6] {
            let kind = [family as u8, libc::IPPROTO_TCP as u8, 0, 0];
            let body =
                [&kind[..], &u32::from(states & TCP_STATES).to_ne_bytes(), &[0; 48]].concat();
            let request = message(SOCK_DIAG_BY_FAMILY, libc::NLM_F_DUMP as u16, &body, &[]);
            rustix::net::send(&self.0, &request, SendFlags::empty())?;
            loop {
                let (size, _) = rustix::net::recv(&self.0, &mut buffer[..], RecvFlags::empty())?;
                let mut rest = &buffer[..size];
                while !rest.is_empty() {
                    let (size, kind) = ((&rest[..]).get_u32_ne(), (&rest[4..]).get_u16_ne());
                    if kind != SOCK_DIAG_BY_FAMILY {
                        check_status(rest)?;
                        continue 'families;
                    }
                    all.push(TcpSocket::parse(&rest[HEADER_BYTES..]));
                    rest.advance(size.next_multiple_of(4) as usize);
                }
            }
        }
        Ok(all)
    }

    /// The start of one attribute. `None` too if the socket is in another network.
    fn ask<const N: usize>(
        &self,
        inode: u64,
        show: u32,
        wanted: u16,
    ) -> io::Result<Option<[u32; N]>> {
        let Some(answer) = self.describe(inode, show)? else { return Ok(None) };
        let mut attributes = &answer[HEADER_BYTES + UNIX_DIAG_BYTES..];
        while let (size @ 4.., kind) = (attributes.get_u16_ne() as usize, attributes.get_u16_ne()) {
            if kind == wanted {
                return Ok(Some(std::array::from_fn(|_| attributes.get_u32_ne())));
            }
            attributes.advance(size.next_multiple_of(4) - 4);
        }
        Ok(None)
    }

    fn describe(&self, inode: u64, show: u32) -> io::Result<Option<[u8; 512]>> {
        let (any, family) = (u32::MAX, u32::from_ne_bytes([libc::AF_UNIX as u8, 0, 0, 0]));
        self.find(&[family, any, inode as u32, show, any, any].map(u32::to_ne_bytes).concat())
    }

    fn find(&self, question: &[u8]) -> io::Result<Option<[u8; 512]>> {
        match exchange(&self.0, &message(SOCK_DIAG_BY_FAMILY, 0, question, &[])) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            answer => answer.map(Some),
        }
    }
}

/// Whether the peer of a Unix socket may not count as writable, which takes three quarters of its buffer.
pub(crate) fn is_peer_blocked(socket: &OwnedFd) -> bool {
    peers_memory(socket).is_none_or(|[_, _, used, size]| used >= size / 4)
}

/// The size of the buffer for sending that the peer of a Unix socket has.
pub(super) fn peers_buffer_bytes(socket: &OwnedFd) -> Option<usize> {
    peers_memory(socket).map(|[.., size]| size as usize)
}

/// A peer that has yet to be accepted looks the same. False for a socket of another network.
pub(crate) fn has_peer_closed(socket: &OwnedFd) -> bool {
    let ask = || {
        let (kernel, inode) = (Diagnostics::open()?, rustix::fs::fstat(socket)?.st_ino);
        io::Result::Ok(kernel.peer(inode)?.is_none() && kernel.cookie(inode)?.is_some())
    };
    ask().unwrap_or(false)
}

/// What is used of its buffer for receiving, that buffer's size, and the same for sending.
fn peers_memory(socket: &OwnedFd) -> Option<[u32; 4]> {
    let kernel = Diagnostics::open().ok()?;
    let peer = kernel.peer(rustix::fs::fstat(socket).ok()?.st_ino).ok()??;
    kernel.ask(peer, UDIAG_SHOW_MEMINFO, UNIX_DIAG_MEMINFO).ok()?
}

impl Routing {
    pub fn open() -> io::Result<Self> {
        open(None).map(Self)
    }

    pub fn bring_up_loopback(&self, packet_bytes: u32) -> io::Result<()> {
        let up = libc::IFF_UP as u32;
        let link = [0, LOOPBACK_INDEX, up, up].map(u32::to_ne_bytes).concat();
        self.ask(libc::RTM_NEWLINK, 0, &link, &[(libc::IFLA_MTU, packet_bytes)])
    }

    /// Every address of this family becomes the network's own.
    pub fn own_all(&self, family: i32) -> io::Result<()> {
        let (table, scope) = (libc::RT_TABLE_LOCAL, libc::RT_SCOPE_HOST);
        let route = [family as u8, 0, 0, 0, table, libc::RTPROT_BOOT, scope, libc::RTN_LOCAL];
        let (route, flags) = ([&route[..], &[0; 4]].concat(), libc::NLM_F_CREATE as u16);
        self.ask(libc::RTM_NEWROUTE, flags, &route, &[(libc::RTA_OIF, LOOPBACK_INDEX)])
    }

    fn ask(&self, kind: u16, flags: u16, body: &[u8], attributes: &[(u16, u32)]) -> io::Result<()> {
        let request = message(kind, flags | libc::NLM_F_ACK as u16, body, attributes);
        exchange(&self.0, &request).map(drop)
    }
}

fn open(protocol: Option<Protocol>) -> io::Result<OwnedFd> {
    Ok(socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, protocol)?)
}

/// The answer is followed by zeros.
fn exchange(socket: &OwnedFd, request: &[u8]) -> io::Result<[u8; 512]> {
    rustix::net::send(socket, request, SendFlags::empty())?;
    let mut answer = [0; 512];
    rustix::net::recv(socket, &mut answer, RecvFlags::empty())?;
    check_status(&answer).map(|()| answer)
}

fn check_status(answer: &[u8]) -> io::Result<()> {
    let kind = i32::from((&answer[4..]).get_u16_ne());
    match (&answer[HEADER_BYTES..]).get_i32_ne() {
        code @ ..0 if [libc::NLMSG_ERROR, libc::NLMSG_DONE].contains(&kind) => {
            Err(io::Error::from_raw_os_error(-code))
        }
        _ => Ok(()),
    }
}

fn message(kind: u16, flags: u16, body: &[u8], attributes: &[(u16, u32)]) -> Vec<u8> {
    let flags = flags | libc::NLM_F_REQUEST as u16;
    let mut bytes =
        [&[0; 4][..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], body].concat();
    for (kind, value) in attributes {
        bytes.extend([8, *kind].map(u16::to_ne_bytes).concat());
        bytes.extend(value.to_ne_bytes());
    }
    let length = bytes.len() as u32;
    bytes[..4].copy_from_slice(&length.to_ne_bytes());
    bytes
}
