//! What both halves of a stage know of its private network, and of the sockets in that.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The program's own addresses, which are the same on every node.
pub(crate) const OWN_V4: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);
pub(crate) const OWN_V6: Ipv6Addr = Ipv6Addr::new(0xfdd1, 0x1f71, 0x1e00, 0, 0, 0, 0, 2);
pub(crate) const LOOPBACK: Ipv4Addr = Ipv4Addr::LOCALHOST;
/// What the program sees of a client whose true address it cannot be shown.
pub(crate) const GATEWAY_V4: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
pub(crate) const GATEWAY_V6: Ipv6Addr = Ipv6Addr::new(0xfdd1, 0x1f71, 0x1e00, 0, 0, 0, 0, 1);

/// How many packets may wait for the node. It is more than a stage may have connections.
pub(crate) const QUEUE_PACKETS: u32 = 8192;

/// The two ends of a TCP connection, or of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ends {
    pub program: SocketAddr,
    pub peer: SocketAddr,
}

/// The TCP connections that a stopped program has accepted or made.
pub(crate) type OpenConnections = std::collections::BTreeMap<Ends, Hold>;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Hold {
    /// CRIU carries the socket, with what is in its buffers.
    Open,
    /// The program has closed it, and the kernel is still sending what it wrote. CRIU knows nothing of it.
    Closed,
}

/// A program's end of a Unix connection to its node, which the target makes anew.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnixSocket {
    pub inode: u64,
    /// The inode of the node's end.
    pub far: u64,
    pub unread: Bytes,
    pub is_nonblocking: bool,
    /// For receiving, and for sending.
    pub timeouts: [Option<Duration>; 2],
}

impl Ends {
    /// As the peer sees them.
    pub fn mirrored(self) -> Self {
        Self { program: self.peer, peer: self.program }
    }
}

/// Whether a packet that the program sends to this address may be meant for the stage itself.
pub(crate) fn is_own(address: IpAddr) -> bool {
    address.is_loopback() || address == OWN_V4
}
