//! The few requests to the kernel that a stage's network needs.

use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;

use bytes::Buf;
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, socket_with,
};

const HEADER_BYTES: usize = 16;
const NEW: u16 = libc::NLM_F_CREATE as u16;
/// The attributes of a rule, and what it does.
const FRA_IIFNAME: u16 = 3;
const FRA_PRIORITY: u16 = 6;
const FRA_FWMARK: u16 = 10;
const FR_ACT_TO_TBL: u8 = 1;
/// A question about one Unix socket, the size of its answer, and the attribute with its peer.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const UDIAG_SHOW_PEER: u32 = 4;
const UNIX_DIAG_BYTES: usize = 16;
const UNIX_DIAG_PEER: u16 = 2;

pub(super) struct Routing(OwnedFd);

/// The packets that a rule is for.
pub(super) enum Packets<'a> {
    From(&'a std::ffi::CStr),
    Marked(u32),
}

/// Asks about the Unix sockets of the network in which it was opened.
pub(super) struct Diagnostics(pub OwnedFd);

impl Diagnostics {
    pub fn open() -> io::Result<Self> {
        let (kind, flags) = (SocketType::RAW, SocketFlags::CLOEXEC);
        Ok(Self(socket_with(AddressFamily::NETLINK, kind, flags, Some(netlink::SOCK_DIAG))?))
    }

    /// The inode of the socket to which this one is connected, if a descriptor leads to that.
    pub fn unix_peer(&self, inode: u64) -> io::Result<Option<u64>> {
        let (any, family) = (u32::MAX, u32::from_ne_bytes([libc::AF_UNIX as u8, 0, 0, 0]));
        let body = [family, any, inode as u32, UDIAG_SHOW_PEER, any, any].map(u32::to_ne_bytes);
        let answer = exchange(&self.0, &message(SOCK_DIAG_BY_FAMILY, 0, &body.concat(), &[]))?;
        let mut attributes = &answer[HEADER_BYTES + UNIX_DIAG_BYTES..];
        while let (size @ 4.., kind) = (attributes.get_u16_ne() as usize, attributes.get_u16_ne()) {
            if kind == UNIX_DIAG_PEER {
                return Ok(Some(attributes.get_u32_ne().into()).filter(|&peer| peer != 0));
            }
            attributes.advance(size.next_multiple_of(4) - 4);
        }
        Ok(None)
    }
}

impl Routing {
    pub fn open() -> io::Result<Self> {
        Ok(Self(socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, None)?))
    }

    /// With the size of its packets, and how many may wait.
    pub fn bring_up(&self, device: u32, packet_bytes: u32, packets: u32) -> io::Result<()> {
        let up = libc::IFF_UP as u32;
        let link = [0, device, up, up].map(u32::to_ne_bytes).concat();
        let (size, length) = (packet_bytes.to_ne_bytes(), packets.to_ne_bytes());
        let attributes = [(libc::IFLA_MTU, &size[..]), (libc::IFLA_TXQLEN, &length)];
        self.ask(libc::RTM_NEWLINK, 0, &link, &attributes)
    }

    pub fn add_address(&self, device: u32, address: IpAddr) -> io::Result<()> {
        let (family, bytes) = parts(address);
        let head = [family, bytes.len() as u8 * 8, libc::IFA_F_NODAD as u8, 0];
        let message = [head, device.to_ne_bytes()].concat();
        self.ask(libc::RTM_NEWADDR, NEW, &message, &[(libc::IFA_LOCAL, &bytes)])
    }

    /// What is sent to the network `to` goes through the device, and comes from `source`.
    pub fn add_route(&self, device: u32, to: (IpAddr, u8), source: IpAddr) -> io::Result<()> {
        let ((family, network), source) = (parts(to.0), parts(source).1);
        let (table, scope) = (libc::RT_TABLE_MAIN, libc::RT_SCOPE_LINK);
        let head = [family, to.1, 0, 0, table, libc::RTPROT_BOOT, scope, libc::RTN_UNICAST];
        let device = device.to_ne_bytes();
        let attributes =
            [(libc::RTA_DST, &network[..]), (libc::RTA_OIF, &device), (libc::RTA_PREFSRC, &source)];
        // IPv6 chooses its only address anyway, and may not yet count it as usable.
        let count = if to.0.is_ipv4() { 3 } else { 2 };
        self.ask(libc::RTM_NEWROUTE, NEW, &[&head[..], &[0; 4]].concat(), &attributes[..count])
    }

    /// From now on only these IPv4 packets are delivered here. Any other follows the routes, even if
    /// it is to an address of our own.
    pub fn deliver_only(&self, packets: &[Packets]) -> io::Result<()> {
        let family = libc::AF_INET as u8;
        let rule = [family, 0, 0, 0, libc::RT_TABLE_LOCAL, 0, 0, FR_ACT_TO_TBL, 0, 0, 0, 0];
        self.ask(libc::RTM_DELRULE, 0, &rule, &[])?;
        packets.iter().try_for_each(|packets| {
            let (kind, value) = match packets {
                Packets::From(device) => (FRA_IIFNAME, device.to_bytes_with_nul().to_vec()),
                Packets::Marked(mark) => (FRA_FWMARK, mark.to_ne_bytes().to_vec()),
            };
            let attributes = [(FRA_PRIORITY, &1_u32.to_ne_bytes()[..]), (kind, &value)];
            self.ask(libc::RTM_NEWRULE, NEW, &rule, &attributes)
        })
    }

    fn ask(
        &self,
        kind: u16,
        flags: u16,
        body: &[u8],
        attributes: &[(u16, &[u8])],
    ) -> io::Result<()> {
        let request = message(kind, flags | libc::NLM_F_ACK as u16, body, attributes);
        exchange(&self.0, &request).map(drop)
    }
}

/// The answer is followed by zeros.
fn exchange(socket: &OwnedFd, request: &[u8]) -> io::Result<[u8; 512]> {
    rustix::net::send(socket, request, SendFlags::empty())?;
    let mut answer = [0; 512];
    rustix::net::recv(socket, &mut answer, RecvFlags::empty())?;
    let is_status = i32::from((&answer[4..]).get_u16_ne()) == libc::NLMSG_ERROR;
    match (&answer[HEADER_BYTES..]).get_i32_ne() {
        code @ ..0 if is_status => Err(io::Error::from_raw_os_error(-code)),
        _ => Ok(answer),
    }
}

fn message(kind: u16, flags: u16, body: &[u8], attributes: &[(u16, &[u8])]) -> Vec<u8> {
    let flags = flags | libc::NLM_F_REQUEST as u16;
    let mut bytes =
        [&[0; 4][..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], body].concat();
    for (kind, value) in attributes {
        bytes.extend([4 + value.len() as u16, *kind].map(u16::to_ne_bytes).concat());
        bytes.extend(*value);
        bytes.resize(bytes.len().next_multiple_of(4), 0);
    }
    let length = bytes.len() as u32;
    bytes[..4].copy_from_slice(&length.to_ne_bytes());
    bytes
}

fn parts(address: IpAddr) -> (u8, Vec<u8>) {
    match address {
        IpAddr::V4(address) => (libc::AF_INET as u8, address.octets().into()),
        IpAddr::V6(address) => (libc::AF_INET6 as u8, address.octets().into()),
    }
}
